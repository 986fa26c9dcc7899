//! Signals that have been sent and not yet taken, mostly because the program blocks them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use holdfast_image_format::syscall;
use rustix::io::Errno;

use super::STOP_SIGNAL;
use crate::error::{Context, Failure};
use crate::procfs::{self, NumberedPath};

/// From this one on a signal may be queued several times, with values that cannot be read without taking it.
const FIRST_QUEUED: i32 = 34;

const NOT_KEPT: u64 = bit(STOP_SIGNAL) | bit(libc::SIGSTOP) | bit(libc::SIGKILL);
/// These come when the machine shuts down, and then must not follow the rank to another.
const OF_SHUTDOWN: u64 = bit(libc::SIGTERM) | bit(libc::SIGHUP);

/// The signals that the program has sent itself, and that may still be pending.
static OWN: AtomicU64 = AtomicU64::new(0);
/// Those that it has caught otherwise. If it sends one of these, its handler may be passing that on.
static CAUGHT: AtomicU64 = AtomicU64::new(0);

/// The list of the user's groups comes first, and may be long.
const STATUS_BYTES: usize = 16 << 10;

/// Sets of signals, one bit each.
#[derive(Clone, Copy)]
pub struct Pending {
    pub for_thread: u64,
    pub for_process: u64,
}

const fn bit(signal: i32) -> u64 {
    1 << (signal - 1)
}

/// The program sends itself a signal that it blocks.
pub fn note_blocked_signal(signal: i32) {
    OWN.fetch_or(bit(signal) & !CAUGHT.load(Relaxed), Relaxed);
}

/// A signal has come for one of the program's handlers.
pub fn note_caught_signal(signal: i32) {
    CAUGHT.fetch_or(bit(signal) & !OWN.fetch_and(!bit(signal), Relaxed), Relaxed);
}

/// The program may have taken the others without a handler.
pub fn forget_all_but(pending: u64) {
    OWN.fetch_and(pending, Relaxed);
}

impl Pending {
    pub fn of(tid: i32) -> Result<Pending, Failure> {
        const ACTION: &str = "read a thread's status";
        let mut buffer = [0; STATUS_BYTES];
        let status = procfs::read(NumberedPath::of_thread(tid, "status").get(), &mut buffer).to(ACTION)?;
        let set = |name: &[u8]| {
            let digits = status.split(|&byte| byte == b'\n').find_map(|line| line.strip_prefix(name));
            let set = digits.and_then(|digits| u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok());
            Ok(set.ok_or(Errno::INVAL).to(ACTION)? & !NOT_KEPT & (!OF_SHUTDOWN | OWN.load(Relaxed)))
        };
        let pending = Pending { for_thread: set(b"SigPnd:\t")?, for_process: set(b"ShdPnd:\t")? };
        if pending.for_thread | pending.for_process >= bit(FIRST_QUEUED) {
            Err(Failure::QueuedSignal)
        } else {
            Ok(pending)
        }
    }
}

/// Sends each of `signals` to a thread of this process, or to the whole of it.
pub fn send_again(signals: u64, tid: Option<i32>) {
    let pid = rustix::process::getpid().as_raw_pid();
    for signal in (1..FIRST_QUEUED).filter(|&signal| signals & bit(signal) != 0) {
        // A timer's must not pass for one that the program has sent itself, whose moment is not recorded.
        let mut details = [0; size_of::<libc::siginfo_t>() / 4];
        (details[0], details[2]) = (signal, libc::SI_KERNEL);
        let is_timers =
            matches!(signal, libc::SIGALRM | libc::SIGVTALRM) && rustix::thread::gettid().as_raw_pid() == pid;
        // SAFETY: the kernel only reads the details.
        let _ = unsafe {
            match tid {
                Some(tid) => syscall!(libc::SYS_tgkill, pid, tid, signal),
                None if is_timers => syscall!(libc::SYS_rt_sigqueueinfo, pid, signal, details.as_ptr()),
                None => syscall!(libc::SYS_kill, pid, signal),
            }
        };
    }
}
