//! What a process reads of the job's directory before it joins the job, if it ever does.
//!
//! Nothing can be recorded yet, but the launcher's replies replay. So the process borrows the rank's streams for each call.
//! It may be a wrapper, whose child or successor joins. So all that it gets is the kernel's: a file is a copy in memory.

pub(crate) mod changes;
mod folders;
mod reads;
mod updates;
mod writers;
mod writes;

use holdfast_files::client::{Client, Direct, Link};
use holdfast_files::wire::{Entry, Grant};
use holdfast_rank::Borrowed;
use libc::c_int;
use rustix::fs::FileType;
use rustix::io::{Errno, Result};
use rustix::process::{WaitId, WaitIdOptions};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CString;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use super::borrowed;
use super::decode::Call;
use super::names::{Name, NameOperation, Verdict};
use super::places::{Place, Places, is_bytecode, is_within, last_part, tidy};
use crate::Kind;
use crate::kernel::{self, Plain};
use changes::Use;
use folders::{Folder, Listed};
pub(super) use writes::is_output;
use writes::{has_written_outputs, is_for_writing};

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
    /// What was not there when it last looked.
    missing: BTreeSet<Vec<u8>>,
    /// What a replay makes in the agent's folder, since the job has gone on with the first process's.
    repeated: BTreeMap<Vec<u8>, Vec<u8>>,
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
        missing: BTreeSet::new(),
        repeated: BTreeMap::new(),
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
        changes::mark_replay(ask_runtime(|runtime| runtime.first_outcome(Kind::Joining as u8)));
        changes::watch();
    }
}

/// For a later process of a replay: no thread is served, but its [`changes`] are checked.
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

pub(super) fn serve(call: Call) -> Result<Verdict> {
    if let Call::Mask(mask) = call {
        return Ok(Verdict::Done(super::masks::set_early(mask)));
    }
    let checked =
        if let Call::OnName(name, operation) = &call { Use::of(operation).map(|it| (*name, it)) } else { None };
    match (serve_thread(call), checked) {
        (Some(result), _) => result.map(Verdict::Done),
        (None, Some((name, what))) => changes::check(name, what),
        (None, None) => Ok(Verdict::Kernel),
    }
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
    let path = match changes::check(name, Use::Open(flags))? {
        Verdict::KernelAt { path, .. } => path,
        _ => CString::new(name.text).or(Err(Errno::INVAL))?,
    };
    let folder = folder_of(name)?.as_raw_fd() as usize;
    let arguments = [folder, path.as_ptr() as usize, flags as usize, mode as usize, 0, 0];
    // SAFETY: the path is a C string.
    unsafe { crate::kernel::call(libc::SYS_openat, arguments) }
}

fn remove_on_machine(name: Name, is_folder: bool) -> Result<()> {
    if !is_folder {
        changes::check(name, Use::Remove)?;
    }
    let flags = if is_folder { rustix::fs::AtFlags::REMOVEDIR } else { rustix::fs::AtFlags::empty() };
    rustix::io::retry_on_intr(|| rustix::fs::unlinkat(folder_of(name)?, name.text, flags))
}

/// Such a child may have made files on this machine.
fn has_had_child() -> bool {
    let mut usage = libc::rusage::zeroed();
    // SAFETY: the call fills that structure.
    unsafe { kernel::call(libc::SYS_getrusage, [libc::RUSAGE_CHILDREN as usize, &raw mut usage as usize, 0, 0, 0, 0]) }
        .is_ok_and(|_| usage.ru_minflt > 0)
}

/// Whether it has one that it has not collected.
pub(super) fn has_child() -> bool {
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    !matches!(rustix::process::waitid(WaitId::All, options), Err(Errno::CHILD))
}

/// Runs `ask` with the rank's streams, unless a child may want them or has taken them, or the replay has failed.
fn with_streams<T>(ask: impl FnOnce() -> Option<T>) -> Option<T> {
    if has_child() || changes::has_refused() {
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

/// What Python may import.
fn is_code(name: &[u8]) -> bool {
    is_bytecode(name) || [&b".py"[..], b".pyc", b".so"].iter().any(|end| name.ends_with(end))
}

impl Early {
    /// The launcher's path for it, if it is in the job's directory.
    fn job_path(&self, name: Name) -> Option<Vec<u8>> {
        self.launchers_path(name).filter(|path| self.places.is_in_directory(path))
    }

    /// The launcher's path for it, if the launcher would serve that after joining.
    fn launchers_path(&self, name: Name) -> Option<Vec<u8>> {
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
        (self.places.of(&name) == Place::Job && !self.agents.iter().any(is_in)).then_some(path)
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

    fn on_name(&mut self, given: Name, mut operation: NameOperation) -> Option<Result<usize>> {
        if self.is_import_of_bytecode(given.text, &operation) {
            return Some(Err(Errno::NOENT));
        }
        let source = match operation {
            NameOperation::Rename { from, .. } => self.job_path(from).map(|path| tidy(&path)),
            _ => None,
        };
        source.iter().for_each(|source| _ = self.repeated.remove(source));
        self.changed.extend(source);
        let anywhere = self.launchers_path(given)?;
        let whole = tidy(&anywhere);
        if let Some(result) = self.on_repeated(&whole, &mut operation) {
            return Some(result);
        }
        let is_look = !operation.changes_something();
        let result = self.on_path(given, anywhere, operation);
        if is_look && result == Some(Err(Errno::NOENT)) {
            self.missing.insert(whole);
        } else {
            self.missing.remove(&whole);
        }
        result
    }

    fn on_path(&mut self, given: Name, anywhere: Vec<u8>, operation: NameOperation) -> Option<Result<usize>> {
        let (whole, path) = (tidy(&anywhere), self.places.is_in_directory(&anywhere).then_some(anywhere));
        let name = path.as_deref().map(tidy);
        if let Some(name) = &name {
            self.is_replay();
            // The loader reads the machine's libraries.
            let is_read = !operation.changes_something() && !is_bytecode(name) && !name.ends_with(b".so");
            if is_code(name) && is_read {
                self.note_code(name.clone(), false);
            } else if is_code(name) {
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
                self.missing.insert(name.clone());
                if !has_written_outputs() {
                    // All of it will be written again.
                    remove_on_machine(given, false).ok();
                }
            }
        }
        if let NameOperation::Open { flags, mode } = operation
            && is_for_writing(flags)
        {
            let is_shared_memory = flags & libc::O_RDWR != 0 && self.places.is_in_memory(&whole);
            (!is_bytecode(&whole) && !is_shared_memory).then_some(())?;
            self.changed.insert(whole.clone());
            return Some(self.open_output(given, whole, flags, mode));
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

    /// Python looks at a module's source, and reads that unless it finds bytecode. But a replay must make the same requests.
    fn is_import_of_bytecode(&mut self, text: &[u8], operation: &NameOperation) -> bool {
        // An import opens nothing in between, and its name for the bytecode has a tag, as in `name.cpython-311.pyc`.
        let is_open = matches!(operation, NameOperation::Open { .. });
        // A look at a folder must outlast its opening, for the listing.
        if !(text.ends_with(b".pyc") || is_open && self.looked_at.ends_with(b".py")) {
            return false;
        }
        let source = std::mem::take(&mut self.looked_at);
        let has_tag = text.strip_suffix(b".pyc").is_some_and(|rest| last_part(rest).contains(&b'.'));
        let module = |path| last_part(path).split(|&byte| byte == b'.').next();
        is_open
            && !operation.changes_something()
            && has_tag
            && source.ends_with(b".py")
            && module(&source) == module(text)
            && !crate::python::is_outside_import()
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
}
