//! The signal that stops a thread for a snapshot, or has it resume a wait that a pause has ended.
//!
//! The kernel does not tell a handler which call it has interrupted. It does tell others, while the thread sleeps or is stopped.
//! So the sender looks, and the signal carries what it saw.

use crate::kernel::Errno;
use crate::syscall;

/// glibc keeps this signal for `setuid`, and leaves it out of every mask that a program sets. So it reaches threads
/// that block all signals, and takes none away from the program.
pub const STOP_SIGNAL: i32 = 33;
/// In place of a [`Request::entry`]: no snapshot is under way.
pub const AFTER_PAUSE: u32 = u32::MAX;
/// Likewise: the agent has waited long for a snapshot, which the thread may take where it is.
pub const OVERDUE: u32 = u32::MAX - 1;
const SYS_IO_PGETEVENTS: i64 = 333;

/// What a thread was doing just before it was sent a signal.
#[repr(C)]
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Sighting {
    /// That of its system call, unless it is negative.
    pub number: i32,
    digest: u32,
}

impl Sighting {
    /// Nobody has looked, or the kernel does not say.
    pub const NONE: Sighting = Sighting { number: -1, digest: 0 };

    /// Of a call with these `words`: the arguments, the stack pointer and the place.
    pub fn new(number: i32, words: [i64; 8]) -> Sighting {
        Sighting { number, digest: crate::sample_identity(words.map(i64::to_le_bytes).as_flattened()) as u32 }
    }

    /// From a thread's file `syscall` in `/proc`. Also gives the call's first argument.
    pub fn parse(line: &[u8]) -> Option<(Sighting, i64)> {
        let (mut fields, mut words) = (str::from_utf8(line).ok()?.split_ascii_whitespace(), [0; 8]);
        let number = fields.next()?.parse().ok()?;
        for word in &mut words {
            *word = u64::from_str_radix(fields.next()?.strip_prefix("0x")?, 16).ok()? as i64;
        }
        Some((Sighting::new(number, words), words[0]))
    }

    /// Whether a thread with these `words` is known to have been in no call. It may just have returned from a handler.
    pub fn is_outside_calls(self, words: [i64; 8]) -> bool {
        self == Sighting::new(-1, words)
    }

    /// Its number, if it is the call with these `words`.
    pub fn number_if_same(self, words: [i64; 8]) -> Option<i64> {
        (self.number >= 0 && self == Sighting::new(self.number, words)).then_some(self.number.into())
    }
}

/// Where a wait has its time limit, of those that the kernel never resumes, not even after `SIGSTOP`.
#[derive(Clone, Copy)]
pub enum Forgotten {
    /// It has none.
    Unlimited,
    /// In the fourth argument.
    Milliseconds,
    /// This register is null or points to a `timespec`.
    At(i32),
    /// In this option of the first argument. Without a limit there, the kernel does resume it.
    OfSocket(i32),
}

impl Forgotten {
    /// For the system call of this number.
    pub fn of(number: i64) -> Option<Forgotten> {
        Some(match number {
            libc::SYS_semop => Forgotten::Unlimited,
            libc::SYS_epoll_wait | libc::SYS_epoll_pwait => Forgotten::Milliseconds,
            libc::SYS_rt_sigtimedwait => Forgotten::At(libc::REG_RDX),
            libc::SYS_epoll_pwait2 | libc::SYS_semtimedop => Forgotten::At(libc::REG_R10),
            libc::SYS_io_getevents | SYS_IO_PGETEVENTS => Forgotten::At(libc::REG_R8),
            libc::SYS_read | libc::SYS_readv | libc::SYS_preadv2 => Forgotten::OfSocket(libc::SO_RCVTIMEO),
            libc::SYS_recvfrom | libc::SYS_recvmsg | libc::SYS_recvmmsg => Forgotten::OfSocket(libc::SO_RCVTIMEO),
            libc::SYS_accept | libc::SYS_accept4 => Forgotten::OfSocket(libc::SO_RCVTIMEO),
            libc::SYS_write | libc::SYS_writev | libc::SYS_pwritev2 => Forgotten::OfSocket(libc::SO_SNDTIMEO),
            libc::SYS_sendto | libc::SYS_sendmsg | libc::SYS_sendmmsg => Forgotten::OfSocket(libc::SO_SNDTIMEO),
            libc::SYS_connect | libc::SYS_sendfile => Forgotten::OfSocket(libc::SO_SNDTIMEO),
            _ => return None,
        })
    }
}

/// `siginfo_t`, as `sigqueue` fills it.
#[repr(C)]
#[derive(Default)]
pub struct Request {
    signal: i32,
    errno: i32,
    /// `SI_QUEUE`, unless the signal is glibc's.
    pub code: i32,
    padding: i32,
    /// In place of the sender.
    pub seen: Sighting,
    /// The thread's place in the snapshot's list.
    pub entry: u32,
    /// Counts snapshots.
    pub round: u32,
    unused: [u64; 12],
}

impl Request {
    /// For a `signal` that belongs to no snapshot.
    pub fn new(signal: i32, seen: Sighting) -> Request {
        Request { signal, code: libc::SI_QUEUE, seen, ..Request::default() }
    }
}

/// Sends the signal to a thread of that process.
pub fn send(process: i32, thread: i32, seen: Sighting, entry: u32, round: u32) -> Result<(), Errno> {
    let request = Request { entry, round, ..Request::new(STOP_SIGNAL, seen) };
    // SAFETY: the kernel reads one `siginfo_t`.
    unsafe { syscall!(libc::SYS_rt_tgsigqueueinfo, process, thread, STOP_SIGNAL, &raw const request) }.map(drop)
}
