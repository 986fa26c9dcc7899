//! Other libraries' constructors, which the loader runs before this one's.
//!
//! The MPI program joins sooner if one of them names a file of the job's, or starts a program. No replay can repeat the clocks and random bytes that
//! they have read until then.

use std::ffi::{c_char, c_int, c_long};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::files::decode::{Call, decode};
use crate::files::{installed, places};
use crate::kernel::Arguments;
use crate::{loaded, redirect};

type Strings = *const *const c_char;
type Constructor = unsafe extern "C" fn(c_int, Strings, Strings);

static IS_EARLY: AtomicBool = AtomicBool::new(true);
static ARE_RUNNING: AtomicBool = AtomicBool::new(true);
static HAS_RUN_UNRECORDED: AtomicBool = AtomicBool::new(false);
/// libc's last, and this library's.
static CONSTRUCTORS: OnceLock<(Constructor, fn(Strings))> = OnceLock::new();
/// The first thread's id, and the address of the command line.
static PROCESS: OnceLock<(i32, usize)> = OnceLock::new();

/// Has `own`, this library's constructor, run in time. libc's must not have run yet, so that little can be done here.
pub(crate) fn watch(own: fn(Strings)) {
    let Some((entry, libcs)) = loaded::last_constructor(b"/libc.so.6") else { return };
    // SAFETY: the loader calls each entry so, and the new one calls the old.
    unsafe {
        CONSTRUCTORS.get_or_init(|| (std::mem::transmute::<usize, Constructor>(libcs), own));
        entry.rebind(after_libcs as *const () as usize);
    }
}

/// # Safety
/// Only the loader may call it.
unsafe extern "C" fn after_libcs(count: c_int, command_line: Strings, variables: Strings) {
    let (libcs, own) = CONSTRUCTORS.get().expect("it was set before this was entered in the list");
    // SAFETY: the loader would have made this call.
    unsafe { libcs(count, command_line, variables) };
    // A script's program only stands in, and its rank runs the constructors.
    if std::env::var_os(holdfast_files::wire::script::SOCKET_VARIABLE).is_some() {
        return own(command_line);
    }
    PROCESS.get_or_init(|| (super::own_id(), command_line as usize));
    redirect::install_for_names();
}

/// # Safety
/// The arguments must be valid for the call.
#[inline]
pub(crate) unsafe fn before_call(number: c_long, arguments: Arguments) {
    // SAFETY: the caller says so.
    IS_EARLY.load(Relaxed).then(|| unsafe { join_for(number, arguments) });
}

/// # Safety
/// As for [`before_call`].
#[cold]
unsafe fn join_for(number: c_long, arguments: Arguments) -> Option<()> {
    PROCESS.get()?;
    // SAFETY: the caller says so.
    let Call::OnName(name, _) = (unsafe { decode(number, arguments) })? else { return None };
    let is_jobs = match name.text {
        [] => false,
        // That may be `shm_open`, whose file must stay the machine's.
        [b'/', ..] => installed::is_jobs(name.text) && !places::is_within(name.text, b"/dev/shm"),
        _ => name.folder == libc::AT_FDCWD,
    };
    is_jobs.then(join)?
}

/// Runs this library's constructor now, if the caller is another's.
pub(crate) fn join() -> Option<()> {
    let is_due = |first: i32| IS_EARLY.load(Relaxed) && first == rustix::thread::gettid().as_raw_pid();
    let ((_, command_line), (_, own)) = PROCESS.get().filter(|it| is_due(it.0)).zip(CONSTRUCTORS.get())?;
    // The call may hold a process id.
    HAS_RUN_UNRECORDED.store(true, Relaxed);
    own(*command_line as Strings);
    Some(())
}

/// Whether the reading of a clock or of random bytes that is being made is left to libc.
#[inline]
pub(crate) fn passes_through() -> bool {
    let passes = !crate::from_program();
    if passes && IS_EARLY.load(Relaxed) {
        HAS_RUN_UNRECORDED.store(true, Relaxed);
    }
    passes
}

/// For this library's constructor. False if that has run already.
pub(crate) fn end() -> bool {
    IS_EARLY.swap(false, Relaxed)
}

/// The loader has come to this library's.
pub(crate) fn note_over() {
    ARE_RUNNING.store(false, Relaxed);
}

pub(super) fn are_running() -> bool {
    ARE_RUNNING.load(Relaxed)
}

/// Says once whether a replay from the start may differ.
pub(crate) fn take_unrecorded() -> bool {
    HAS_RUN_UNRECORDED.swap(false, Relaxed)
}
