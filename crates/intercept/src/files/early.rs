//! What a process reads of the job's directory before it joins the job, if it ever does.
//!
//! Nothing can be recorded yet, but the launcher's replies replay. So the process borrows the rank's streams for each call.
//! It may be a wrapper, whose child or successor joins. So all that it gets is the kernel's: a file is a copy in memory.

use holdfast_files::client::{Client, Direct, Link};
use holdfast_files::wire::{Answer, Entry, FileId, Grant, Request, Status};
use holdfast_rank::Borrowed;
use libc::c_int;
use rustix::fs::{FileType, MemfdFlags, Mode, OFlags, SeekFrom, Timespec, Timestamps, memfd_create};
use rustix::io::{DupFlags, Errno, Result};
use rustix::process::{WaitId, WaitIdOptions};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd};
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use super::decode::Call;
use super::names::{Name, NameOperation, put_link};
use super::places::{Places, is_bytecode, is_within, tidy};
use super::{borrowed, structures, write_all};
use crate::Kind;
use crate::kernel::{self, Plain};

/// A longer file is read on the machine.
const COPIED_MAX: u64 = 256 << 20;
const PIECE: u64 = 1 << 20;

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
    /// The folder that was listed last.
    listing: (Vec<u8>, Vec<Entry>),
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
        listing: Default::default(),
    })));
    SERVED.store(rustix::thread::gettid().as_raw_nonzero().get(), Relaxed);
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
    let (flags, mode) = (OFlags::from_bits_retain(flags as u32), Mode::from_bits_retain(mode & 0o7777));
    Ok(rustix::fs::openat(folder_of(name)?, name.text, flags, mode)?.into_raw_fd() as usize)
}

fn throwaway() -> Result<usize> {
    memfd_create(c"repeated", MemfdFlags::CLOEXEC).map(|file| file.into_raw_fd() as usize)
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

impl Early {
    /// The launcher's path for it, if it is data in the job's directory.
    fn job_path(&self, name: Name) -> Option<Vec<u8>> {
        let base = match name.folder {
            _ if name.text.starts_with(b"/") => Vec::new(),
            libc::AT_FDCWD => rustix::process::getcwd([]).ok()?.into_bytes(),
            folder => rustix::fs::readlink(format!("/proc/self/fd/{folder}"), []).ok()?.into_bytes(),
        };
        let given =
            if name.text.starts_with(b"/") { name.text.to_vec() } else { [&base, &b"/"[..], name.text].concat() };
        let path = match self.substitute.as_ref().filter(|folder| is_within(&given, folder)) {
            Some(folder) => [&self.launched_in, &given[folder.len()..]].concat(),
            None if base.is_empty() || is_within(&given, &self.launched_in) => given,
            None => self.places.respell(given),
        };
        let name = tidy(&path);
        // Python reads a module's source or its bytecode, whichever is there; and the loader reads the machine's libraries.
        let is_code = is_bytecode(&name) || [&b".py"[..], b".pyc", b".so"].iter().any(|end| name.ends_with(end));
        let is_in = |folder: &Vec<u8>| !folder.is_empty() && is_within(&name, folder);
        let is_jobs = self.places.is_in_directory(&name) && !self.agents.iter().any(is_in);
        (is_jobs && !is_code).then_some(path)
    }

    fn on_name(&mut self, given: Name, operation: NameOperation) -> Option<Result<usize>> {
        if let NameOperation::Rename { from, .. } = operation {
            self.changed.extend(self.job_path(from).map(|path| tidy(&path)));
        }
        let path = self.job_path(given);
        if let NameOperation::Open { flags, mode } = operation
            && flags & (libc::O_ACCMODE | libc::O_TMPFILE) == libc::O_WRONLY
        {
            let temporary =
                || Some(tidy(given.text)).filter(|it| given.text[0] == b'/' && self.places.is_workspace(it));
            let name = path.as_deref().map(tidy).or_else(temporary).filter(|name| !is_bytecode(name))?;
            self.changed.insert(name.clone());
            return Some(self.open_output(given, name, flags, mode));
        }
        let path = path?;
        let name = tidy(&path);
        let is_changed = self.changed.iter().any(|changed| is_within(&name, changed));
        if operation.changes_something() {
            // Programs make sure of folders that are there, and may hold their inputs.
            let is_there = matches!(operation, NameOperation::MakeFolder(_)) && !is_changed && self.is_listed(&name);
            self.changed.extend((!is_there).then(|| name.clone()));
            return self.repeat_change(given, &name, &operation);
        }
        if is_changed {
            return None;
        }
        with_streams(|| match self.ask(given, &path, operation) {
            Ok(result) => result.map(Ok),
            Err(error @ (Errno::NOENT | Errno::NOTDIR)) if !has_had_child() => {
                self.absent.insert(name);
                Some(Err(error))
            }
            Err(_) => None,
        })
    }

    /// Opens the machine's file, unless an earlier process has written all of that which does not go through the launcher.
    fn open_output(&mut self, given: Name, name: Vec<u8>, flags: c_int, mode: u32) -> Result<usize> {
        let is_plain = on_machine(given).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file());
        let recorded = || STREAMS.with_borrow(|streams| streams.as_ref()?.first_outcome(Kind::EarlyOutputs as u8));
        let opened = if is_plain && self.places.is_in_directory(&name) && with_streams(recorded) == Some(vec![1]) {
            throwaway()
        } else {
            let repeated = self.repeat_change(given, &name, &NameOperation::Open { flags, mode });
            repeated.unwrap_or_else(|| open_on_machine(given, flags, mode))
        }?;
        super::outputs::note(opened as c_int, name, flags);
        Ok(opened)
    }

    /// Asks without the name, which may hold a time or a process id.
    fn is_listed(&mut self, name: &[u8]) -> bool {
        let (folder, last) = name.split_at(name.iter().rposition(|&byte| byte == b'/').unwrap_or(0));
        name == self.launched_in
            || self.entries(folder).is_some_and(|all| all.iter().any(|it| it.name[..] == last[1..]))
    }

    /// A replay is told what its first process found, and so goes on to make the changes that this has made already.
    fn repeat_change(&self, given: Name, name: &[u8], operation: &NameOperation) -> Option<Result<usize>> {
        let was_absent = self.absent.iter().any(|absent| is_within(name, absent));
        let is_done = match *operation {
            NameOperation::Remove { .. } => on_machine(given).is_err(),
            NameOperation::Rename { from, .. } => on_machine(from).is_err(),
            _ => was_absent && on_machine(given).is_ok(),
        };
        with_streams(|| {
            STREAMS.with_borrow(|streams| streams.as_ref()?.may_be_repeating().then_some(())).filter(|()| is_done)
        })?;
        Some(match *operation {
            NameOperation::Open { flags, .. } if flags & libc::O_APPEND != 0 && self.absent.contains(name) => {
                throwaway()
            }
            // The same bytes again do no harm to what the job has added since.
            NameOperation::Open { flags, mode } => {
                open_on_machine(given, flags & !(libc::O_TRUNC | libc::O_EXCL), mode)
            }
            _ => Ok(0),
        })
    }

    fn entries(&mut self, folder: &[u8]) -> Option<Vec<Entry>> {
        with_streams(|| {
            let handle = self.client.open(folder, libc::O_DIRECTORY as u32, 0).ok()?;
            let answer = self.client.request(&Request::List { handle });
            self.client.close(handle);
            if let Ok(Answer::Entries(entries)) = answer { Some(entries) } else { None }
        })
    }

    fn ask(&mut self, given: Name, path: &[u8], operation: NameOperation) -> Result<Option<usize>> {
        Ok(match operation {
            NameOperation::Status { follow, into } => {
                let status = self.client.status_at(path, follow)?;
                // A folder is opened on the machine, and programs check that it is the one that they have looked at.
                let own = on_machine(given).ok().filter(|own| status.is_folder() && own.st_mode == status.mode);
                Some(into.put(Status {
                    id: own.map_or(status.id, |it| FileId { device: it.st_dev, inode: it.st_ino }),
                    ..status
                }))
            }
            NameOperation::Access(0) => self.client.status_at(path, true).map(|_| Some(0))?,
            NameOperation::Access(mode) => self.client.request(&Request::Access { path, mode }).map(|_| Some(0))?,
            NameOperation::ReadLink(into) => match self.client.request(&Request::ReadLink { path })? {
                Answer::Bytes(text) => Some(put_link(&text, into)),
                other => unreachable!("{other:?} is no link"),
            },
            NameOperation::Open { flags, .. } if flags & libc::O_PATH == 0 => {
                let Status { mode, size, .. } = self.client.status_at(path, true)?;
                let is_copied = FileType::from_raw_mode(mode).is_file() && size <= COPIED_MAX;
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

    /// The descriptor's position counts the entries.
    fn list(&mut self, descriptor: c_int, into: &mut [u8]) -> Option<Result<usize>> {
        let path = tidy(&self.job_path(Name { folder: descriptor, text: b"", argument: 0 })?);
        let folder = borrowed(descriptor).ok()?;
        let mut position = rustix::fs::tell(folder).ok()?;
        if position == 0 || self.listing.0 != path {
            self.listing = Default::default();
            let is_concerned = |changed: &Vec<u8>| is_within(changed, &path) || is_within(&path, changed);
            if self.changed.iter().any(is_concerned) || has_had_child() {
                return None;
            }
            let entries = self.entries(&path)?;
            self.listing = (path, entries);
        }
        let filled = structures::put_entries(&self.listing.1, &mut position, into);
        Some(rustix::fs::seek(folder, SeekFrom::Start(position)).and(filled))
    }
}
