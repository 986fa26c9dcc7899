//! A wrapper after it has handed the rank over. Its calls are the kernel's, as a child's are, and the job stops where that
//! would lose a write or make one twice.

use holdfast_files::wire::FileId;
use libc::{c_int, c_long};
use rustix::fs::{FileType, MemfdFlags, Mode, OFlags, SeekFrom};
use rustix::io::{Errno, Result};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use super::processes::{self, Written};
use super::{nap, own_id, put_at, wrapper};
use crate::files::children::{self, set_aside};
use crate::files::decode::{Call, decode};
use crate::files::descriptors::{Backing, Description};
use crate::files::names::{NameOperation, shown};
use crate::files::places::{is_bytecode, is_within};
use crate::files::{Files, borrowed, installed, strays, write_all};
use crate::kernel::{self, Arguments};

/// In the folder: why the wrapper must stop the job.
const PROBLEM: &str = "problem";
const ADVICE: &str = "Use a shell script, which runs exactly once, at the launcher";

pub(super) struct State {
    wrapper: i32,
    program: i32,
    /// Names the wrapper and its rank.
    subject: String,
    folder: PathBuf,
    /// This machine's files for those that children have pipes for.
    outputs: BTreeMap<FileId, OwnedFd>,
    /// What stands in for a file that must not or cannot be written here, with its size and a name for the user.
    substitutes: Vec<(OwnedFd, i64, String)>,
}

static STATE: OnceLock<State> = OnceLock::new();
/// A replay has looked at one of the job's files, which the first run may have changed since it did so.
static HAS_LOOKED: AtomicBool = AtomicBool::new(false);

/// Also true in the wrapper's forked children.
#[inline]
pub(crate) fn has_resigned() -> bool {
    STATE.get().is_some()
}

impl State {
    /// Makes the process's descriptors the kernel's. Children write to the `shared` ones too, and have the `common` ones with the program.
    pub fn new(files: &mut Files, program: i32, shared: &[Rc<RefCell<Description>>], common: &[Written]) -> State {
        let subject =
            format!("{}, which has started the program of rank {},", processes::name_of(own_id()), files.rank);
        let (outputs, substitutes) = Default::default();
        let mut state = State { wrapper: own_id(), program, subject, folder: super::folder(), outputs, substitutes };
        for (link, _) in common {
            let file = holdfast_rank::open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
            file.and_then(|file| state.watch(&file, "the file that the program's output is redirected to".into())).ok();
        }
        let mut all = Vec::from_iter(files.descriptors.values().chain(shared).cloned());
        while let Some(description) = all.pop() {
            all.retain(|it| !Rc::ptr_eq(it, &description));
            let is_shared = shared.iter().any(|it| Rc::ptr_eq(it, &description));
            if let Err(error) = state.give_to_kernel(files, &description, is_shared) {
                holdfast_rank::abort(1, &format!("{} cannot keep its files open: {error}. {ADVICE}", state.subject));
            }
        }
        state
    }

    pub fn begin(self) {
        STATE.get_or_init(|| self);
    }

    fn watch(&mut self, file: &OwnedFd, name: String) -> Result<()> {
        self.substitutes.push((set_aside(file)?, rustix::fs::fstat(file)?.st_size, name));
        Ok(())
    }

    fn give_to_kernel(&mut self, files: &mut Files, shared: &Rc<RefCell<Description>>, appends: bool) -> Result<()> {
        let position = files.position(&mut shared.borrow_mut())?;
        let description = shared.borrow();
        let flags = OFlags::from_bits_retain(description.flags as u32) | OFlags::CLOEXEC;
        let flags = if appends { flags | OFlags::APPEND } else { flags };
        let open = |path: &[u8]| crate::supervisor::open_seen(path, flags);
        let file = match &description.backing {
            Backing::Random => open(b"/dev/urandom")?,
            Backing::Changing { path, .. } => open(path)?,
            Backing::Job { handle, path, .. } if files.client.was_locked(*handle) => {
                holdfast_rank::abort(1, &format!("{} cannot keep its lock on {}. {ADVICE}", self.subject, shown(path)))
            }
            Backing::Job { handle, path, .. } => {
                let status = files.client.status(*handle)?;
                let is_same = |file: &OwnedFd| rustix::fs::fstat(file).is_ok_and(|it| it.st_ino == status.id.inode);
                let (here, is_input) = (open(path).ok().filter(is_same), flags & OFlags::ACCMODE == OFlags::RDONLY);
                let is_file = FileType::from_raw_mode(status.mode).is_file();
                let is_copied = is_file && (status.links == 0 || is_input && !crate::files::recorded(here.is_some()));
                let file = match here {
                    _ if is_copied => files.copy_in_memory(*handle, status.size)?.into(),
                    Some(file) => file,
                    None if is_input && is_file => return Err(Errno::NOENT),
                    None => rustix::fs::memfd_create(c"missing", MemfdFlags::CLOEXEC).and_then(|file| {
                        self.watch(&file, format!("{}, which its machine lacks,", shown(path))).map(|()| file)
                    })?,
                };
                if appends {
                    rustix::fs::fcntl_setfl(&file, OFlags::APPEND)?;
                    self.outputs.insert(status.id, set_aside(&file)?);
                }
                file
            }
            Backing::Input(_) | Backing::Pipe(..) | Backing::Filter(_) | Backing::Copy(_) => return Ok(()),
        };
        holdfast_rank::marked::seek(&file, SeekFrom::Start(position)).ok();
        files.descriptors.iter().filter(|(_, it)| Rc::ptr_eq(it, shared)).try_for_each(|(it, _)| put_at(&file, *it))
    }

    /// False if something that the wrapper or its children have written is lost, which is then said.
    fn finish(&self, ends_well: bool) -> bool {
        let is_whole = children::finish(ends_well);
        let has_grown = |file, size| rustix::fs::fstat(file).is_ok_and(|it| it.st_nlink == 0 && it.st_size != size);
        let grown = self.substitutes.iter().find(|(file, size, _)| has_grown(file, *size)).map(|it| it.2.clone());
        let stray = Some(strays::look()).filter(|it| !it.is_empty());
        let lost = grown.or(stray.map(|it| format!("{}, on a machine without the job's directory,", shown(&it))));
        lost.iter().for_each(|name| {
            children::say(&format!("holdfast: what {} has written to {name} is lost. {ADVICE}\n", self.subject))
        });
        is_whole && lost.is_none()
    }
}

/// Passes a child's output on.
pub(in crate::files) fn append(file: FileId, bytes: &[u8]) -> Result<()> {
    write_all(STATE.get().and_then(|state| state.outputs.get(&file)).ok_or(Errno::BADF)?, bytes)
}

/// Whether a guard must let this call pass. The program is the rank now, and no earlier process has come beyond its end.
pub(in crate::files) fn is_unguarded(process: u32, path: &[u8]) -> bool {
    let is_new = |it: &State| {
        processes::has_ended(it.program) || holdfast_rank::ancestry(process as i32).any(|id| id == it.program)
    };
    is_within(path, super::folder_in(&holdfast_rank::scratch_dir()).as_os_str().as_bytes())
        || STATE.get().is_some_and(is_new)
}

/// Has the wrapper end with this line, since it can no longer speak to the agent. Calls nothing of libc's.
pub(in crate::files) fn stop_if_resigned(problem: &str) {
    let Some(state) = STATE.get() else { return };
    super::write_file(&state.folder.join(PROBLEM), OFlags::EXCL, format!("holdfast: {problem}\n").as_bytes()).ok();
    while !processes::has_ended(state.wrapper) {
        holdfast_rank::request(state.wrapper);
        nap(Duration::from_millis(10));
        // The parent of libc's child takes no signal until that has gone.
        (!wrapper_takes_signals(state)).then(exit);
    }
    exit();
}

fn wrapper_takes_signals(state: &State) -> bool {
    processes::state_of(&state.wrapper.to_string()) != Some(b'D')
}

pub(super) fn stop_if_told() {
    if let Some(problem) = STATE.get().map(|it| processes::read(it.folder.join(PROBLEM))).filter(|it| !it.is_empty()) {
        children::say(&shown(&problem));
        exit();
    }
}

fn exit() {
    // SAFETY: the call takes no pointer.
    unsafe { kernel::call(libc::SYS_exit_group, [1, 0, 0, 0, 0, 0]) }.ok();
}

/// Whether a call may leave the job's files otherwise if it is made twice.
///
/// # Safety
/// The arguments must be valid for it.
unsafe fn is_unrepeatable(number: c_long, arguments: Arguments) -> bool {
    let file = arguments[0] as c_int;
    let appends = |file| rustix::fs::fcntl_getfl(file).is_ok_and(|it| it.contains(OFlags::APPEND));
    let is_named =
        |file| rustix::fs::fstat(file).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file() && it.st_nlink > 0);
    // SAFETY: the caller says so.
    match unsafe { decode(number, arguments) } {
        Some(Call::OnName(name, _)) if is_bytecode(name.text) => false,
        Some(Call::OnName(name, _)) if name.text.starts_with(b"/") && !installed::is_jobs(name.text) => false,
        Some(Call::OnName(name, operation)) if !operation.changes_something() => {
            // Without a name it is `fstat`.
            HAS_LOOKED.fetch_or(!name.text.is_empty(), Relaxed);
            false
        }
        Some(Call::OnName(_, NameOperation::Open { flags, .. })) => {
            HAS_LOOKED.load(Relaxed)
                || flags & libc::O_EXCL != 0
                || flags & (libc::O_RDWR | libc::O_TRUNC) == libc::O_RDWR
        }
        Some(Call::OnName(..)) => true,
        _ if matches!(number, libc::SYS_read | libc::SYS_readv | libc::SYS_pread64) => {
            HAS_LOOKED.fetch_or(borrowed(file).is_ok_and(is_named), Relaxed);
            false
        }
        _ if matches!(number, libc::SYS_write | libc::SYS_writev | libc::SYS_pwrite64) => {
            borrowed(file).is_ok_and(|file| is_named(file) && (HAS_LOOKED.load(Relaxed) || appends(file)))
        }
        _ => number == libc::SYS_execve,
    }
}

/// Carries out any system call of a process that [has resigned](has_resigned).
///
/// # Safety
/// The arguments must be valid for the call.
#[cold]
pub(crate) unsafe fn dispatch(number: c_long, mut arguments: Arguments) -> Result<usize> {
    let state = STATE.get().expect("it has resigned");
    // SAFETY: the caller says so.
    unsafe {
        // A replay of the program may end before the wrapper has caught up. Only having collected it shows that it has.
        let is_collected = || processes::state_of(&state.program.to_string()).is_none();
        if wrapper::is_repeated() && is_unrepeatable(number, arguments) && !is_collected() {
            stop_if_resigned(&format!(
                "{} runs again for a replay, and may change a file twice. {ADVICE}",
                state.subject
            ));
        }
        match number {
            libc::SYS_exit_group if own_id() == state.wrapper && arguments[0] as c_int != 0 => _ = state.finish(false),
            libc::SYS_exit_group if own_id() == state.wrapper => arguments[0] = (!state.finish(true)).into(),
            libc::SYS_wait4 | libc::SYS_waitid if own_id() == state.wrapper => {
                return children::dispatch(number, arguments).unwrap_or_else(|| kernel::call(number, arguments));
            }
            _ => {}
        }
        kernel::call(number, arguments)
    }
}
