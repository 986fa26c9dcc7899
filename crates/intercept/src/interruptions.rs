//! Lets a signal end a wait that is made of many short sleeps, at the same point on a replay.

use holdfast_rank::signals;
pub(crate) use holdfast_rank::signals::mask;
use libc::c_int;
use std::time::Duration;

use crate::{Kind, kernel};

/// The signals with which a system call would fail with `EINTR`. Their handlers run when this is dropped.
pub(crate) struct Interruptions(u64);

/// A signal's handler, and its flags.
pub(crate) fn action(signal: c_int) -> (usize, c_int) {
    let mut action = [0usize; 4];
    // SAFETY: that is the size of the kernel's structure, and without a new one nothing changes.
    unsafe { kernel::call(libc::SYS_rt_sigaction, [signal as usize, 0, action.as_mut_ptr() as usize, 8, 0, 0]) }.ok();
    (action[0], action[1] as c_int)
}

impl Interruptions {
    /// None can end the wait of a thread whose determinants are not recorded.
    pub fn hold_back() -> Interruptions {
        let interrupts = |signal: &c_int| matches!(action(*signal), (2.., flags) if flags & libc::SA_RESTART == 0);
        let signals = (1..32).filter(|_| holdfast_rank::recording()).filter(interrupts).map(|it| 1 << (it - 1)).sum();
        Interruptions(signals & !mask(libc::SIG_BLOCK, signals))
    }

    /// True if a signal has come.
    pub fn sleep(&self, time: Duration) -> bool {
        if self.0 == 0 {
            std::thread::sleep(time);
            return false;
        }
        let (mut details, mut is_replay) = ([0u64; 16], true);
        let time = libc::timespec { tv_sec: time.as_secs() as i64, tv_nsec: time.subsec_nanos().into() };
        let arguments = [&raw const self.0 as usize, details.as_mut_ptr() as usize, &raw const time as usize, 8, 0, 0];
        // SAFETY: the set, the room for a `siginfo_t` and the time are valid.
        let came = unsafe { kernel::call(libc::SYS_rt_sigtimedwait, arguments) }.unwrap_or(0) as u8;
        let [signal] = holdfast_rank::outcome(Kind::Signal as u8, || {
            is_replay = false;
            [came]
        });
        if is_replay && came != signal && c_int::from(signal) == libc::SIGALRM {
            signals::skip_timer(libc::SIGALRM);
        }
        (signal != 0).then(|| signals::let_through(signal.into()));
        // One that comes too early for a replay stays pending. Those that are pending twice are delivered once.
        for (signal, details) in [(came, details), (signal, [0; 16])].into_iter().filter(|it| it.0 != 0) {
            let (process, thread) = (rustix::process::getpid().as_raw_pid(), rustix::thread::gettid().as_raw_pid());
            let arguments = [process as usize, thread as usize, signal.into(), details.as_ptr() as usize, 0, 0];
            // SAFETY: the details are as long as a `siginfo_t`.
            unsafe { kernel::call(libc::SYS_rt_tgsigqueueinfo, arguments) }.ok();
        }
        signal != 0
    }
}

impl Drop for Interruptions {
    fn drop(&mut self) {
        mask(libc::SIG_UNBLOCK, self.0);
    }
}
