//! Keeps a launcher that has been replaced from touching the job's files or printing its output.
//!
//! The pool's epoch keeps new bytes from it, but it may wake with megabytes in hand. So it owns a marker file beside its
//! records, which its successor renames, and it writes only under a [`Guard`]. That looks for the marker when it is made,
//! and then from a timer's signal. The kernel delivers a pending signal before the thread's next instruction, so even a
//! thread that was stopped just before a write looks again first.
#![expect(unsafe_code, reason = "no crate offers a timer's signal to one thread without it")]

use std::ffi::{CString, c_int};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::time::Duration;

use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, getpid, getppid};

use crate::{lease, records};

/// `EX_TEMPFAIL`: a script must not take the job to be done.
pub const TAKEN_OVER: i32 = 75;
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// After this long, a launcher whose marker has been renamed begins no more writes.
pub const FENCING_TIME: Duration = LOOK_EVERY.saturating_mul(3);
const MARKER: &str = "launcher-";

/// The right to be a job's launcher.
pub struct Marker {
    folder: File,
    name: CString,
    file: File,
    /// Each launcher adds a byte.
    size: u64,
    process: Pid,
}

static OWN: OnceLock<Marker> = OnceLock::new();

impl Marker {
    /// Takes it from the last launcher of the job whose records are in `folder`. Of several that try at once, one at most
    /// is left with it. Unless the last one is known to be dead, the caller must then wait for [`FENCING_TIME`].
    pub fn take(folder: &Path) -> io::Result<Marker> {
        let name = format!("{MARKER}{:016x}", holdfast_wire::random_id());
        let mut names = fs::read_dir(folder)?.flatten().map(|entry| entry.file_name());
        let last = names.find(|name| name.as_encoded_bytes().starts_with(MARKER.as_bytes()));
        last.iter().try_for_each(|last| fs::rename(folder.join(last), folder.join(&name)))?;
        let file = records::open(&folder.join(&name), File::options().write(true).create(last.is_none()))?;
        let size = file.metadata()?.len() + 1;
        file.set_len(size)?;
        Ok(Marker { folder: File::open(folder)?, name: CString::new(name)?, file, size, process: getpid() })
    }

    /// From now on each [`Guard`] of this process looks for it.
    pub fn heed(self) -> io::Result<()> {
        OWN.set(self).map_err(|_| io::Error::other("a process launches one job"))?;
        // SAFETY: the handler makes only system calls.
        unsafe { signal_hook_registry::register(libc::SIGRTMIN(), look) }.map(drop)
    }
}

/// Runs `work` under a [`Guard`], in a process that shares the launcher's memory. It may have been frozen since its start.
pub(crate) fn run_guarded(work: &mut dyn FnMut()) {
    let _guard = Guard::enter();
    look();
    work();
}

fn look() {
    exit_if_replaced();
    if let Err((text, code)) = lease::wait(exit_if_waiting_in_vain) {
        exit(text, code.unwrap_or(TAKEN_OVER));
    }
}

/// Nobody renews the lease for a process of [`run_guarded`] whose launcher is gone, and a successor waits for that process.
fn exit_if_waiting_in_vain() {
    exit_if_replaced();
    if OWN.get().is_some_and(|it| getpid() != it.process && getppid() != Some(it.process)) {
        exit("", TAKEN_OVER);
    }
}

fn exit(text: &str, code: i32) -> ! {
    rustix::io::write(rustix::stdio::stderr(), text.as_bytes()).ok();
    // SAFETY: it has no preconditions.
    unsafe { libc::_exit(code) }
}

fn exit_if_replaced() {
    let Some(Marker { folder, name, file, size, .. }) = OWN.get() else { return };
    // Unlike `stat`, an `open` is not answered from a cache of a network file system's.
    let missing = rustix::fs::openat(folder, name.as_c_str(), OFlags::CLOEXEC, Mode::empty()).err();
    // A user who has cleaned out the job's directory has not asked for another launcher.
    let is_only_deleted = || file.metadata().is_ok_and(|found| found.nlink() == 0 && found.len() == *size);
    if matches!(missing, Some(rustix::io::Errno::NOENT | rustix::io::Errno::STALE)) && !is_only_deleted() {
        exit("holdfast: another launcher has taken over the job\n", TAKEN_OVER);
    }
}

/// While it lasts, this thread does nothing later than [`FENCING_TIME`] after its launcher was replaced.
#[must_use]
pub struct Guard(Option<c_int>);

impl Guard {
    /// Ends the process if it has been replaced. Neither allocates nor locks.
    pub fn enter() -> Guard {
        if OWN.get().is_none() {
            return Guard(None);
        }
        let period = libc::timespec { tv_sec: 0, tv_nsec: LOOK_EVERY.as_nanos() as _ };
        let (setting, mut timer) = (libc::itimerspec { it_interval: period, it_value: period }, 0);
        // SAFETY: all zeros are a valid event and an empty set, and each pointer is to a local of the right type.
        let is_set = unsafe {
            let (mut event, mut signals): (libc::sigevent, libc::sigset_t) = std::mem::zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGRTMIN());
            event.sigev_notify_thread_id = libc::syscall(libc::SYS_gettid) as c_int;
            libc::sigaddset(&raw mut signals, libc::SIGRTMIN());
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &raw const signals, null_mut());
            libc::syscall(libc::SYS_timer_create, libc::CLOCK_BOOTTIME, &raw mut event, &raw mut timer) == 0
                && libc::syscall(libc::SYS_timer_settime, timer, 0, &raw const setting, null_mut::<()>()) == 0
        };
        exit_if_replaced();
        Guard(is_set.then_some(timer))
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        // SAFETY: the timer is this guard's own.
        self.0.inspect(|timer| _ = unsafe { libc::syscall(libc::SYS_timer_delete, *timer) });
    }
}
