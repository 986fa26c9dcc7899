//! Which process is the rank.
//!
//! The first one joins as it is loaded. Unless it is seen to be the MPI program, it is *provisional* until `MPI_Init`: its place
//! passes on through any `exec`, at its exit, or to a descendant that proves to be the program. `journal/joining.md` has the reasons.

pub(crate) mod before_libc;
pub(crate) mod changes;
pub(crate) mod constructors;
pub(crate) mod first_input;
mod open_files;
pub(super) mod processes;
pub(crate) mod program;
mod resigned;
pub(crate) mod second_run;
pub(crate) mod unlinked;
mod wrapper;

use rustix::fs::{Mode, OFlags};
use rustix::io::{FdFlags, Result};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use super::descriptors::on_placeholder;
use super::{borrowed, enter, write_all};

pub(crate) use open_files::{note_running_unjoined, unserved_inputs};
pub(super) use resigned::{append, is_unguarded, stop_if_resigned};
pub(crate) use resigned::{dispatch, has_resigned};
pub(crate) use wrapper::{before_determinant, before_poll};
pub(super) use wrapper::{has_run_before, is_written_again};

/// In [`folder`]. It exists once a process has joined, and has that one's id while it is provisional.
const JOINED: &str = "joined";
/// In [`folder`]: the exec state of a provisional process that has exited.
const VACATED: &str = "vacated";
/// For which either side of a handover waits for the other. It is counted in naps, so that a pause of the job uses none.
const PATIENCE: Duration = Duration::from_secs(30);

static IS_PROVISIONAL: AtomicBool = AtomicBool::new(false);

pub(crate) fn is_provisional() -> bool {
    IS_PROVISIONAL.load(Relaxed) && holdfast_rank::under_agent()
}

/// Whether the process may also use files that are only its machine's, and map files for writing.
pub(super) fn is_early() -> bool {
    is_provisional() || constructors::are_running()
}

/// Where the rank's processes leave word for each other.
pub(crate) fn folder() -> PathBuf {
    let folder = folder_in(&holdfast_rank::scratch_dir());
    rustix::io::retry_on_intr(|| holdfast_rank::marked::mkdir(&folder, Mode::RWXU)).ok();
    folder
}

fn folder_in(scratch: &Path) -> PathBuf {
    scratch.join("joining")
}

/// Where the program waits for its wrapper's answer.
fn address(folder: &Path, wrapper: i32) -> Result<rustix::net::SocketAddrUnix> {
    let name = format!("holdfast-joining-{:x}", crate::random::mix((folder, wrapper)));
    rustix::net::SocketAddrUnix::new_abstract_name(name.as_bytes())
}

fn socket() -> Result<OwnedFd> {
    use rustix::net::{AddressFamily, SocketFlags, SocketType};
    rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)
}

fn nap(time: Duration) {
    let _ = rustix::thread::nanosleep(&time.try_into().expect("it is short"));
}

pub(crate) fn write_file(path: &Path, flags: OFlags, bytes: &[u8]) -> Result<()> {
    let flags = flags | OFlags::WRONLY | OFlags::CREATE | OFlags::CLOEXEC;
    write_all(holdfast_rank::open(path, flags, Mode::RUSR | Mode::WUSR)?, bytes)
}

fn own_id() -> i32 {
    rustix::process::getpid().as_raw_pid()
}

/// As `dup2`, but an `exec` treats `number` as before.
pub(super) fn put_at(file: &impl AsRawFd, number: i32) -> Result<()> {
    let closes = borrowed(number).and_then(rustix::io::fcntl_getfd).is_ok_and(|it| !it.is_empty());
    on_placeholder(libc::SYS_dup3, [file.as_raw_fd(), number, if closes { libc::O_CLOEXEC } else { 0 }]).map(drop)
}

/// Whether none of its processes has joined yet.
pub(crate) fn is_rank_new() -> bool {
    !has_file(JOINED)
}

pub(crate) fn is_place_free() -> bool {
    is_rank_new() || has_file(VACATED) || holdfast_rank::caller_state().is_some()
}

/// Whether a descendant of the rank's first process could still become the rank, in `MPI_Init`.
pub(crate) fn is_place_offered() -> bool {
    let is_taken = |scratch: PathBuf| {
        holdfast_rank::marked::stat(folder_in(&scratch).join(JOINED)).is_ok_and(|joined| joined.st_size == 0)
    };
    holdfast_rank::scratch_dir_of_ancestors().is_some_and(|scratch| !is_taken(scratch))
}

fn has_file(name: &str) -> bool {
    holdfast_rank::marked::stat(folder_in(&holdfast_rank::scratch_dir()).join(name)).is_ok()
}

/// True for only one of the processes that find the place free.
pub(crate) fn reserve() -> bool {
    holdfast_rank::serve_requests(wrapper::on_request);
    take_exec_state() || write_file(&folder().join(JOINED), OFlags::EXCL, own_id().to_string().as_bytes()).is_ok()
}

/// True if this process has one through an `exec`, or gets that of a provisional one that has exited.
fn take_exec_state() -> bool {
    let take = || {
        let exec_state = holdfast_rank::open(folder().join(VACATED), OFlags::CLOEXEC, Mode::empty())?;
        rustix::io::retry_on_intr(|| holdfast_rank::marked::unlink(folder().join(VACATED)))?;
        put_at(&exec_state, holdfast_rank::EXEC_STATE)
    };
    holdfast_rank::caller_state().is_some()
        || holdfast_rank::launched().is_some() && has_file(VACATED) && take().is_ok()
}

/// For a process that has just joined.
pub(crate) fn become_provisional() {
    IS_PROVISIONAL.store(true, Relaxed);
    offer_place();
}

/// Before each child too, since a restored process has another folder and other records. The ticket tells a child that it may be the program.
pub(super) fn offer_place() {
    if is_provisional() {
        wrapper::look_ahead();
        write_file(&folder().join(JOINED), OFlags::empty(), own_id().to_string().as_bytes()).ok();
        borrowed(holdfast_rank::TICKET).and_then(|it| rustix::io::fcntl_setfd(it, FdFlags::empty())).ok();
    }
}

/// No other process can have the place from now on. True if this one was provisional.
pub(crate) fn withdraw_offer() -> bool {
    write_file(&folder().join(JOINED), OFlags::TRUNC, &[]).ok();
    borrowed(holdfast_rank::TICKET).and_then(|it| rustix::io::fcntl_setfd(it, FdFlags::CLOEXEC)).ok();
    IS_PROVISIONAL.swap(false, Relaxed)
}

/// Runs in `MPI_Init`. True if the process was provisional.
pub(crate) fn confirm() -> bool {
    if has_resigned() {
        holdfast_rank::abort(
            1,
            "holdfast: this rank has already run an MPI program; start each with its own `holdfast run`",
        );
    }
    if IS_PROVISIONAL.load(Relaxed) && !holdfast_rank::under_agent() {
        let advice =
            "Call it in the parent, or have the child execute the MPI program (in Python, by the `spawn` method)";
        holdfast_rank::abort(1, &format!("holdfast: a rank calls MPI_Init in a forked child. {advice}"));
    }
    second_run::finish();
    is_provisional() && withdraw_offer()
}

/// At the exit. This process may be only a helper of a tool's, which starts the program next.
pub(super) fn vacate() {
    if let Some(mut files) = is_provisional().then(enter).flatten() {
        let caller_state =
            super::exec::CallerState { environment: None, masks: None, folder: None, ..files.pack(Vec::new()) };
        holdfast_rank::note_vacancy();
        write_file(&folder().join(VACATED), OFlags::TRUNC, &files.resign(&caller_state)).ok();
    }
}
