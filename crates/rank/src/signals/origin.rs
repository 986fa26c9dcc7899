//! Where a signal comes from, which decides whether its moment is recorded.

use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use holdfast_image_format::supervision::{IS_WRAPPER, SIGNALLED, WAS_SENT};
use holdfast_shm::Mail;
use rustix::process::{Pid, WaitId, WaitIdOptions, getpgid, getpgrp, getpid, getppid, waitid};

use super::{kernel, reminder};

/// By signal: the details of the last that was held.
static KEPT: [[AtomicU64; 4]; 65] = [const { [const { AtomicU64::new(0) }; _] }; _];
/// The value of an [`Origin::OtherThread`].
const PASSED: u64 = u64::from_le_bytes(*b"passed  ");

static IS_COLLECTING: AtomicBool = AtomicBool::new(false);

/// Whether the supervisor's answer for a signal that has come has this bit. None without a supervisor.
fn ask_supervisor(signal: c_int, bit: u64) -> Option<bool> {
    // SAFETY: the request takes no pointer.
    let ask = || unsafe { holdfast_image_format::syscall!(libc::SYS_seccomp, SIGNALLED, signal) };
    let answer = std::iter::repeat_with(ask).find(|answer| !matches!(answer, Err(error) if error.0 == libc::EINTR));
    answer?.ok().map(|answer| answer & bit != 0)
}

/// Runs a `wait` for a child. The kernel may collect the last before it delivers that one's signal.
pub fn collecting<T>(wait: impl FnOnce() -> T) -> T {
    IS_COLLECTING.store(holdfast_image::has_children(), Relaxed);
    let result = wait();
    IS_COLLECTING.store(false, Relaxed);
    result
}

fn has_had_children() -> bool {
    IS_COLLECTING.load(Relaxed) || holdfast_image::has_children()
}

/// True for a stranger's request to end, in a protected job. No replay would repeat what the handler does, and a flag that it sets
/// could stop every rank early. The rank dies of the signal, unless a wrapper or a child might not outlast that.
pub(super) fn keeps_from_handler(details: Details) -> bool {
    let is_kept = crate::link::IS_PROTECTED.load(Relaxed) && details.is_strangers_shutdown();
    let agent = crate::runtime::process_slot().and_then(|slot| Pid::from_raw(slot.agent.load(Relaxed) as i32));
    if is_kept && getppid() == agent && !has_had_children() {
        super::die_of(details.signal());
    }
    is_kept
}

/// Likewise for a signal that the program has waited for, or that a wrapper gets. What that passes on would seem to be its own.
pub fn keeps_from_program(details: &libc::siginfo_t) -> bool {
    // SAFETY: those are its first words.
    let details = unsafe { std::ptr::from_ref(details).cast::<Details>().read() };
    match may_be_shutdowns(details.signal()) && details.origin() == Origin::Machine {
        true if crate::runtime::under_agent() => keeps_from_handler(details),
        true => details.is_strangers_shutdown() && ask_supervisor(details.signal(), IS_WRAPPER) == Some(true),
        false => false,
    }
}

/// Whether that process is the rank, a wrapper around it, or one that it has started. Only a supervisor knows of those that
/// have left the rank's group, and whether one that has ended since it sent the `signal` can have been a child.
fn is_family(process: Pid, signal: c_int) -> bool {
    let is_child =
        || waitid(WaitId::Pid(process), WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT).is_ok();
    let was_child = |_| has_had_children() && ask_supervisor(signal, WAS_SENT) != Some(false);
    getppid() == Some(process)
        || getpgid(Some(process)).map_or_else(was_child, |group| group == getpgrp() || is_child())
}

/// What timers, users and scripts send. A profiler's `SIGPROF` is of no use at another moment.
pub(super) fn may_be_recorded(signal: c_int) -> bool {
    matches!(signal, libc::SIGALRM | libc::SIGVTALRM | libc::SIGUSR1 | libc::SIGUSR2 | libc::SIGQUIT | libc::SIGABRT)
        || may_be_shutdowns(signal)
        || is_schedulers(signal)
}

/// Only those that the launcher passes on are recorded, since the kernel and Go's runtime send them too.
fn is_schedulers(signal: c_int) -> bool {
    matches!(signal, libc::SIGURG | libc::SIGXCPU | libc::SIGPWR)
}

pub(super) fn may_be_shutdowns(signal: c_int) -> bool {
    matches!(signal, libc::SIGTERM | libc::SIGINT | libc::SIGHUP)
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Origin {
    /// `alarm` or `setitimer`, which a replay has too.
    Timer,
    Launcher,
    /// Another process, or a timer of `timer_create`.
    Other,
    /// The rank or its child, which send it again in a replay. Its handler runs at once.
    Family,
    /// `SIGTERM` or its like, which concerns one machine, and must not follow the rank to the next. Its handler runs at once,
    /// or not at all if it [is a stranger's](keeps_from_handler).
    Machine,
    /// `abort`, or another process's `SIGABRT`. Its handler runs at once.
    Abort,
    /// It is none of the program's.
    Reminder,
    /// Another thread has taken the signal, and has held it for the first.
    OtherThread,
}

/// The beginning of a `siginfo_t`: the signal, the code, the sender's process and user, and a value.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(super) struct Details(pub [u64; 4]);

impl Details {
    pub fn of_launcher(signal: c_int, stamp: u64) -> Details {
        Details([signal as u64, (libc::SI_QUEUE as u32).into(), 0, Mail::STAMPED | stamp])
    }

    pub fn of_other_thread(signal: c_int) -> Details {
        Details([signal as u64, (libc::SI_QUEUE as u32).into(), 0, PASSED])
    }

    pub fn signal(self) -> c_int {
        self.0[0] as c_int
    }

    pub fn origin(self) -> Origin {
        let [_, code, sender, value] = self.0;
        match code as c_int {
            libc::SI_TIMER if value == reminder::VALUE => Origin::Reminder,
            libc::SI_QUEUE if value == PASSED => Origin::OtherThread,
            libc::SI_QUEUE if value >> 48 == Mail::STAMPED >> 48 => Origin::Launcher,
            _ if may_be_shutdowns(self.signal()) || is_schedulers(self.signal()) => Origin::Machine,
            _ if self.signal() == libc::SIGABRT => Origin::Abort,
            // Fortran's handler ends the rank, which a signal to one process must not do for good.
            _ if self.signal() == libc::SIGQUIT => Origin::Family,
            libc::SI_KERNEL => Origin::Timer,
            libc::SI_TIMER => Origin::Other,
            _ if sender as i32 == getpid().as_raw_pid() || has_had_children() => Origin::Family,
            _ => Origin::Other,
        }
    }

    /// Whether a process outside the job asks the rank to end, as at its machine's shutdown.
    fn is_strangers_shutdown(self) -> bool {
        let [_, code, sender, _] = self.0;
        may_be_shutdowns(self.signal())
            && matches!(code as c_int, libc::SI_USER | libc::SI_QUEUE | libc::SI_TKILL)
            && !Pid::from_raw(sender as i32).is_some_and(|sender| is_family(sender, self.signal()))
            && match crate::runtime::process_slot() {
                Some(slot) => !slot.has_had_familys_signal(self.signal()),
                None => ask_supervisor(self.signal(), WAS_SENT) != Some(true),
            }
    }

    /// For one of the launcher's.
    pub fn stamp(self) -> u64 {
        self.0[3] & !Mail::STAMPED
    }

    pub fn keep(self) {
        KEPT[self.signal() as usize].iter().zip(self.0).for_each(|(kept, word)| kept.store(word, Relaxed));
    }

    pub fn kept(signal: c_int) -> Details {
        Details(KEPT[signal as usize].each_ref().map(|word| word.load(Relaxed)))
    }

    /// To the process, so that any thread may wait for it. Only the first may give it the kernel's own codes.
    pub fn send_again(self) {
        let (whole, process) = ([self.0, [0; 4], [0; 4], [0; 4]], getpid().as_raw_pid() as usize);
        // SAFETY: the details are as long as a `siginfo_t`.
        unsafe { kernel(libc::SYS_rt_sigqueueinfo, [process, self.signal() as usize, whole.as_ptr() as usize, 0]) }
    }

    pub fn send_to(self, thread: Pid) {
        let (whole, process) = ([self.0, [0; 4], [0; 4], [0; 4]], getpid().as_raw_pid() as usize);
        let arguments = [process, thread.as_raw_pid() as usize, self.signal() as usize, whole.as_ptr() as usize];
        // SAFETY: the details are as long as a `siginfo_t`.
        unsafe { kernel(libc::SYS_rt_tgsigqueueinfo, arguments) }
    }

    /// Takes that signal, if it is pending.
    pub fn take_pending(signal: c_int) -> Option<Details> {
        let (mut whole, set, no_time) = ([[0; 4]; 4], super::bit(signal), [0_i64; 2]);
        let arguments = [&raw const set as usize, whole.as_mut_ptr() as usize, no_time.as_ptr() as usize, 8];
        // SAFETY: the details are as long as a `siginfo_t`.
        unsafe { kernel(libc::SYS_rt_sigtimedwait, arguments) };
        Some(Details(whole[0])).filter(|details| details.signal() == signal)
    }
}

/// Moves the timer that sends `signal` on, as if it had just expired.
pub fn skip_timer(signal: c_int) {
    let which = if signal == libc::SIGVTALRM { libc::ITIMER_VIRTUAL } else { libc::ITIMER_REAL } as usize;
    let mut timer = [[0i64; 2]; 2];
    // SAFETY: that is an `itimerval`: the interval, and the time that is left.
    unsafe {
        kernel(libc::SYS_getitimer, [which, timer.as_mut_ptr() as usize, 0, 0]);
        let next = [timer[0]; 2];
        kernel(libc::SYS_setitimer, [which, next.as_ptr() as usize, 0, 0]);
    }
}
