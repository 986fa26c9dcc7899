//! What a process reads of the job's directory before it joins the job, if it ever does.
//!
//! Nothing can be recorded yet, but the launcher's replies replay. So the process borrows the rank's streams for each call.
//! It may be a wrapper, whose child or successor joins. So all that it gets is the kernel's: a file is a copy in memory.

pub(crate) mod appends;
mod folders;
mod writes;

use holdfast_files::client::{Client, Direct, Link};
use holdfast_files::wire::{Answer, Entry, Grant, Request, Status};
use holdfast_rank::Borrowed;
use libc::c_int;
use rustix::fs::{FileType, MemfdFlags, Mode, OFlags, Timespec, Timestamps, memfd_create};
use rustix::io::{DupFlags, Errno, Result};
use rustix::process::{WaitId, WaitIdOptions};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd};
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use super::decode::Call;
use super::names::{Name, NameOperation, put_link};
use super::places::{Places, is_bytecode, is_within, tidy};
use super::{borrowed, write_all};
use crate::kernel::{self, Plain};
use folders::{Folder, Listed};
use writes::{has_written_outputs, is_output};

/// A longer file is read on the machine.
const COPIED_MAX: u64 = 256 << 20;
const PIECE: u64 = 1 << 20;
/// A process that looks for a name so often waits for another to make it.
const LOOKS_MAX: u32 = 16;

/// The thread whose calls are served: the process's first. Scheduling would decide the order of any other's.
static SERVED: AtomicI32 = AtomicI32::new(0);

thread_local! {
    static EARLY: RefCell<Option<Box<Early>>> = const { RefCell::new(None) };
    static STREAMS: RefCell<Option<Box<Borrowed>>> = const { RefCell::new(None) };
}

struct Streams;

impl Link for Streams {
    fn send(&mut self, bytes: &[u8]) {
        STREAMS.with_borrow_mut(|streams| streams.as_mut().expect("borrowed").to_launcher(bytes));
    }

    fn receive(&mut self, into: &mut [u8]) {
        STREAMS.with_borrow_mut(|streams| streams.as_mut().expect("borrowed").await_launcher(into));
    }

    fn heard(&self) -> u64 {
        0
    }

    fn events(&self) -> Option<u64> {
        None
    }

    fn claim_next_grant(&mut self) {}

    fn write_directly(&mut self, _: &Grant, _: u64, _: &[u8]) -> Direct {
        unreachable!("nothing is written")
    }

    fn end_grant(&mut self) {}
}

struct Early {
    client: Client<Streams>,
    places: Places,
    launched_in: Vec<u8>,
    /// What the agent has in place of the job's directory, on a machine that lacks it.
    substitute: Option<Vec<u8>>,
    /// The agent's folders, whose names differ from machine to machine.
    agents: [Vec<u8>; 2],
    /// What the process has changed on its machine, and so must find there.
    changed: BTreeSet<Vec<u8>>,
    /// What it has been told is not there.
    absent: BTreeSet<Vec<u8>>,
    /// What it has not found in a listing, and how often a replay has looked for each such name.
    unlisted: BTreeSet<Vec<u8>>,
    looks: BTreeMap<Vec<u8>, u32>,
    /// What a replay has removed, or left to the job, which may have made it again; and what it has made there since.
    removed: BTreeSet<Vec<u8>>,
    remade: BTreeSet<Vec<u8>>,
    is_replay: Option<bool>,
    /// The job's start, in nanoseconds.
    launched: i64,
    folders: BTreeMap<Vec<u8>, Folder>,
    stand_ins: Vec<Vec<u8>>,
    code_changes: i64,
    /// The name of the last `stat`.
    looked_at: Vec<u8>,
    /// What each descriptor of a folder gives.
    listings: BTreeMap<c_int, (Vec<u8>, Vec<Entry>)>,
}

/// Serves the calling thread from now on, once libc's calls on names are redirected.
pub(crate) fn start() {
    let variable = |name| std::env::var_os(name).unwrap_or_default().as_bytes().to_vec();
    let launched_in = tidy(&variable("HOLDFAST_DIR"));
    let agents = [holdfast_rank::scratch_dir(), holdfast_rank::staged_dir().unwrap_or_default()];
    let agents = agents.map(|folder| tidy(folder.as_os_str().as_bytes()));
    let here = rustix::process::getcwd([]).unwrap_or_default().into_bytes();
    EARLY.set(Some(Box::new(Early {
        client: Client::new(Streams),
        places: Places::new(&launched_in, &variable("HOLDFAST_LOCAL_PATHS")),
        launched_in,
        substitute: is_within(&here, &agents[0]).then_some(here),
        agents,
        changed: BTreeSet::new(),
        absent: BTreeSet::new(),
        unlisted: BTreeSet::new(),
        looks: BTreeMap::new(),
        removed: BTreeSet::new(),
        remade: BTreeSet::new(),
        is_replay: None,
        launched: (holdfast_rank::launched().unwrap_or_default() * 1e9) as i64,
        folders: BTreeMap::new(),
        stand_ins: Vec::new(),
        code_changes: 0,
        looked_at: Vec::new(),
        listings: BTreeMap::new(),
    })));
    SERVED.store(rustix::thread::gettid().as_raw_nonzero().get(), Relaxed);
    if EARLY.with_borrow_mut(|early| early.as_mut().is_some_and(|early| early.is_replay())) {
        appends::mark_replay();
        appends::watch();
    }
}

/// For a later process of a replay: no thread is served, but its [`appends`] are checked.
pub(crate) fn start_checks() {
    SERVED.store(-1, Relaxed);
}

/// For a process that is about to join.
pub(crate) fn stop() {
    SERVED.store(0, Relaxed);
}

pub(crate) fn is_on() -> bool {
    SERVED.load(Relaxed) != 0
}

/// The result of the call, unless it is the kernel's.
pub(super) fn serve(call: Call) -> Option<Result<usize>> {
    let opening =
        if let Call::OnName(name, NameOperation::Open { flags, .. }) = call { Some((name, flags)) } else { None };
    serve_thread(call).or_else(|| opening.and_then(|(name, flags)| appends::check(name, flags).err()).map(Err))
}

fn serve_thread(call: Call) -> Option<Result<usize>> {
    if SERVED.load(Relaxed) != rustix::thread::gettid().as_raw_nonzero().get() {
        return None;
    }
    let serve = |early: &mut Early| match call {
        Call::OnName(name, operation) => early.on_name(name, operation),
        Call::LocalListing(descriptor, into) => early.list(descriptor, into),
        _ => None,
    };
    EARLY.try_with(|early| serve(early.try_borrow_mut().ok()?.as_mut()?)).ok()?
}

fn folder_of(name: Name) -> Result<BorrowedFd<'static>> {
    if name.folder < 0 { Ok(rustix::fs::CWD) } else { borrowed(name.folder) }
}

fn on_machine(name: Name) -> Result<rustix::fs::Stat> {
    rustix::fs::statat(folder_of(name)?, name.text, rustix::fs::AtFlags::SYMLINK_NOFOLLOW)
}

fn open_on_machine(name: Name, flags: c_int, mode: u32) -> Result<usize> {
    appends::check(name, flags)?;
    let (flags, mode) = (OFlags::from_bits_retain(flags as u32), Mode::from_bits_retain(mode & 0o7777));
    Ok(rustix::fs::openat(folder_of(name)?, name.text, flags, mode)?.into_raw_fd() as usize)
}

fn remove_on_machine(name: Name, is_folder: bool) -> Result<()> {
    let flags = if is_folder { rustix::fs::AtFlags::REMOVEDIR } else { rustix::fs::AtFlags::empty() };
    rustix::fs::unlinkat(folder_of(name)?, name.text, flags)
}

/// Such a child may have made files on this machine.
fn has_had_child() -> bool {
    let mut usage = libc::rusage::zeroed();
    // SAFETY: the call fills that structure.
    unsafe { kernel::call(libc::SYS_getrusage, [libc::RUSAGE_CHILDREN as usize, &raw mut usage as usize, 0, 0, 0, 0]) }
        .is_ok_and(|_| usage.ru_minflt > 0)
}

/// Runs `ask` with the rank's streams, unless a child may want them or has taken them.
fn with_streams<T>(ask: impl FnOnce() -> Option<T>) -> Option<T> {
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    if !matches!(rustix::process::waitid(WaitId::All, options), Err(Errno::CHILD)) {
        return None;
    }
    STREAMS.try_with(|streams| streams.replace(Borrowed::new().map(Box::new))).ok()?;
    let answer = STREAMS.with_borrow(Option::is_some).then(ask).flatten();
    STREAMS.take();
    answer
}

fn ask_runtime<T>(ask: impl FnOnce(&Borrowed) -> Option<T>) -> Option<T> {
    with_streams(|| STREAMS.with_borrow(|streams| ask(streams.as_ref()?)))
}

/// Python reads a module's source or its bytecode, whichever is there; and the loader reads the machine's libraries.
fn is_code(name: &[u8]) -> bool {
    is_bytecode(name) || [&b".py"[..], b".pyc", b".so"].iter().any(|end| name.ends_with(end))
}

impl Early {
    /// The launcher's path for it, if it is in the job's directory.
    fn job_path(&self, name: Name) -> Option<Vec<u8>> {
        let base = match name.folder {
            _ if name.text.starts_with(b"/") => Vec::new(),
            libc::AT_FDCWD => rustix::process::getcwd([]).ok()?.into_bytes(),
            folder => rustix::fs::readlink(format!("/proc/self/fd/{folder}"), []).ok()?.into_bytes(),
        };
        let base = self.stood_in_for(&base).unwrap_or(base);
        let given =
            if name.text.starts_with(b"/") { name.text.to_vec() } else { [&base, &b"/"[..], name.text].concat() };
        let path = match self.substitute.as_ref().filter(|folder| is_within(&given, folder)) {
            Some(folder) => [&self.launched_in, &given[folder.len()..]].concat(),
            None if base.is_empty() || is_within(&given, &self.launched_in) => given,
            None => self.places.respell(given),
        };
        let name = tidy(&path);
        let is_in = |folder: &Vec<u8>| !folder.is_empty() && is_within(&name, folder);
        (self.places.is_in_directory(&name) && !self.agents.iter().any(is_in)).then_some(path)
    }

    fn is_replay(&mut self) -> bool {
        self.is_replay = self.is_replay.or_else(|| ask_runtime(|runtime| Some(runtime.may_be_repeating())));
        self.is_replay == Some(true)
    }

    fn is_changed(&self, name: &[u8]) -> bool {
        self.changed.iter().any(|changed| is_within(name, changed))
    }

    fn is_gone(&self, name: &[u8]) -> bool {
        let is_removed = |it: &Vec<u8>| is_within(name, it);
        self.removed.iter().any(is_removed) && !self.remade.contains(name) && !has_had_child()
    }

    fn on_name(&mut self, given: Name, operation: NameOperation) -> Option<Result<usize>> {
        let source = match operation {
            NameOperation::Rename { from, .. } => self.job_path(from).map(|path| tidy(&path)),
            _ => None,
        };
        self.changed.extend(source);
        let path = self.job_path(given);
        let name = path.as_deref().map(tidy);
        if let Some(name) = &name {
            self.is_replay();
            if is_code(name) {
                return self.on_code(given, name, &operation);
            }
            if self.is_gone(name) {
                let NameOperation::Open { flags, .. } = operation else {
                    return self.on_gone(given, name, &operation);
                };
                if flags & libc::O_CREAT == 0 {
                    return Some(Err(Errno::NOENT));
                }
                self.remade.insert(name.clone());
                if !is_output(flags) || !has_written_outputs() {
                    // All of it will be written again.
                    remove_on_machine(given, false).ok();
                }
            }
        }
        if let NameOperation::Open { flags, mode } = operation
            && is_output(flags)
        {
            let temporary =
                || Some(tidy(given.text)).filter(|it| given.text.starts_with(b"/") && self.places.is_workspace(it));
            let is_shared_memory = |name| flags & libc::O_RDWR != 0 && self.places.is_in_memory(name);
            let name = name.or_else(temporary)?;
            (!is_bytecode(&name) && !is_shared_memory(&name)).then_some(())?;
            self.changed.insert(name.clone());
            return Some(self.open_output(given, name, flags, mode));
        }
        let (path, name) = path.zip(name)?;
        let is_changed = self.is_changed(&name);
        if let NameOperation::Remove { folder } = operation {
            let found = if is_changed { None } else { self.look(given, &path, NameOperation::Access(0)) };
            return self.remove(given, name, folder, found);
        }
        if operation.changes_something() {
            // Programs make sure of folders that are there, and may hold their inputs.
            let is_there =
                matches!(operation, NameOperation::MakeFolder(_)) && !is_changed && self.walk(&name) == Listed::Old;
            self.changed.extend((!is_there).then(|| name.clone()));
            return self.repeat_change(given, &name, &operation);
        }
        if let NameOperation::Status { follow: true, .. } = operation {
            // Before Python stores bytecode it looks at the folder, and a replay finds that stored.
            if std::mem::replace(&mut self.looked_at, name.clone()) == [&name[..], b"/__pycache__"].concat() {
                return None;
            }
            // A child may have made a module.
            if self.folders.contains_key(&name) && has_had_child() && on_machine(given).is_ok() {
                return None;
            }
        }
        if is_changed { None } else { self.look(given, &path, operation) }
    }

    fn on_code(&mut self, given: Name, name: &[u8], operation: &NameOperation) -> Option<Result<usize>> {
        if is_bytecode(name) {
            let is_look = matches!(operation, NameOperation::Status { .. }) && name.ends_with(b"/__pycache__");
            let error = is_look.then(|| on_machine(given).err()).flatten()?;
            self.looked_at = name.into();
            return Some(Err(error));
        }
        self.note_code(name.into(), operation.changes_something());
        let NameOperation::Remove { .. } = operation else {
            self.remade.extend(operation.changes_something().then(|| name.into()));
            return None;
        };
        // The launcher's listing has named it.
        (self.is_replay() && on_machine(given).is_err()).then_some(Ok(0))
    }

    fn on_gone(&mut self, given: Name, name: &[u8], operation: &NameOperation) -> Option<Result<usize>> {
        use NameOperation::*;
        if !matches!(operation, MakeFolder(_) | MakeSpecial | Rename { .. } | Link { .. } | Symlink(_)) {
            return Some(Err(Errno::NOENT));
        }
        self.remade.insert(name.into());
        self.changed.insert(name.into());
        if let Rename { .. } = operation {
            // Whatever a folder holds has come with it.
            self.removed.retain(|it| !is_within(it, name));
        }
        self.repeat_change(given, name, operation)
    }

    /// Carries out a call that changes nothing, on a name that the process has not changed.
    fn look(&mut self, given: Name, path: &[u8], operation: NameOperation) -> Option<Result<usize>> {
        let name = tidy(path);
        match self.seek(&name) {
            Listed::Old => {}
            Listed::New => return None,
            Listed::Not => {
                *self.looks.entry(name).or_default() += 1;
                let has_waited = self.looks.values().any(|looks| *looks > LOOKS_MAX);
                return (self.is_replay() && !has_waited && !has_had_child()).then_some(Err(Errno::NOENT));
            }
        }
        with_streams(|| match self.ask(given, path, operation) {
            Ok(result) => result.map(Ok),
            Err(error @ (Errno::NOENT | Errno::NOTDIR)) if !has_had_child() => {
                self.absent.insert(name);
                Some(Err(error))
            }
            Err(_) => None,
        })
    }

    /// `found` is what the launcher says of the name, if it was asked.
    fn remove(
        &mut self,
        given: Name,
        name: Vec<u8>,
        folder: bool,
        found: Option<Result<usize>>,
    ) -> Option<Result<usize>> {
        let is_there = found == Some(Ok(0));
        self.changed.insert(name.clone());
        if !self.is_replay() {
            return (is_there && self.substitute.is_some() && on_machine(given).is_err()).then_some(Ok(0));
        }
        let kind = on_machine(given).map(|it| FileType::from_raw_mode(it.st_mode));
        let has_joined = ask_runtime(|runtime| Some(runtime.has_joined_before())) == Some(true);
        let result = match found {
            // It may be a link that leads nowhere, or the call may be for the other kind of file.
            _ if kind == Ok(FileType::Symlink) || kind.is_ok_and(|kind| kind.is_dir() != folder) => return None,
            Some(Err(error)) => return Some(Err(error)),
            // What is there now is the job's.
            _ if is_there && has_joined && (!folder || self.is_emptied(&name)) => Ok(()),
            _ => remove_on_machine(given, folder).or_else(|error| match error {
                Errno::NOENT => Ok(()),
                Errno::NOTEMPTY if self.is_emptied(&name) => Ok(()),
                _ => Err(error),
            }),
        };
        if result.is_ok() {
            self.remade.retain(|it| !is_within(it, &name));
            self.absent.insert(name.clone());
            self.removed.insert(name);
        }
        Some(result.map(|()| 0))
    }

    fn status(&mut self, path: &[u8], follow: bool) -> Result<Status> {
        self.known_status(&tidy(path)).filter(|_| follow).map_or_else(|| self.client.status_at(path, follow), Ok)
    }

    fn ask(&mut self, given: Name, path: &[u8], operation: NameOperation) -> Result<Option<usize>> {
        Ok(match operation {
            NameOperation::Status { follow, into } => {
                let status = self.status(path, follow)?;
                Some(into.put(self.as_opened(given, &tidy(path), status)))
            }
            NameOperation::Access(0) => self.status(path, true).map(|_| Some(0))?,
            NameOperation::Access(mode) => self.client.request(&Request::Access { path, mode }).map(|_| Some(0))?,
            NameOperation::ReadLink(into) => match self.client.request(&Request::ReadLink { path })? {
                Answer::Bytes(text) => Some(put_link(&text, into)),
                other => unreachable!("{other:?} is no link"),
            },
            NameOperation::Open { flags, .. } if flags & libc::O_PATH == 0 => {
                let status = self.status(path, true)?;
                if status.is_folder() && on_machine(given).is_err() {
                    let text = &self.stand_in(&tidy(path));
                    return Ok(open_on_machine(Name { text, ..given }, flags, 0).ok());
                }
                let is_copied = FileType::from_raw_mode(status.mode).is_file() && status.size <= COPIED_MAX;
                is_copied.then(|| self.copy(path, flags)).transpose()?
            }
            _ => None,
        })
    }

    fn copy(&mut self, path: &[u8], flags: c_int) -> Result<usize> {
        // It takes the number that the program expects.
        let mut file = memfd_create(c"input", MemfdFlags::CLOEXEC)?;
        let handle = self.client.open(path, flags as u32, 0)?;
        let status = self.client.status(handle).and_then(|status| {
            for offset in (0..status.size).step_by(PIECE as usize) {
                let mut piece = vec![0; PIECE.min(status.size - offset) as usize];
                let length = self.client.read(handle, offset, &mut piece)?;
                write_all(&file, &piece[..length])?;
            }
            Ok(status)
        });
        self.client.close(handle);
        let Status { mode, modified: (tv_sec, tv_nsec), .. } = status?;
        let time = Timespec { tv_sec, tv_nsec };
        rustix::fs::futimens(&file, &Timestamps { last_access: time, last_modification: time })?;
        rustix::fs::fchmod(&file, Mode::from_raw_mode(mode) | Mode::RUSR)?;
        let for_reading =
            rustix::fs::open(format!("/proc/self/fd/{}", file.as_raw_fd()), OFlags::CLOEXEC, Mode::empty())?;
        let kept = if flags & libc::O_CLOEXEC == 0 { DupFlags::empty() } else { DupFlags::CLOEXEC };
        rustix::io::dup3(for_reading, &mut file, kept)?;
        Ok(file.into_raw_fd() as usize)
    }
}
