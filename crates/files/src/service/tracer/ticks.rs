//! Keeps a fast timer from starving a tracee.
//!
//! Each signal stops a thread three times. If that takes as long as the timer's period, the next signal is due as the handler
//! returns, and the program never gets on. So such a signal stays blocked for a moment, as it would on a busy machine.

use std::time::{Duration, Instant};

use libc::c_int;
use rustix::io::Result;

use super::calls::is_interruption;
use super::thread::{Thread, bit};

const DELAY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Ticks {
    /// When the handler of a timer's signal was entered, until it returns.
    entered: Option<Instant>,
    /// Until then the program has had less time than that handler took.
    early_until: Option<Instant>,
    /// The thread's own mask, while a signal is put off.
    mask: Option<u64>,
    /// When the thread must be stopped to get that signal.
    pub deadline: Option<Instant>,
}

impl Ticks {
    /// If this blocks the signal, the kernel queues it again.
    pub fn before_signal(&mut self, thread: Thread, signal: c_int) -> Result<()> {
        self.release(thread)?;
        let (is_tick, now) = (matches!(signal, libc::SIGALRM | libc::SIGPROF | libc::SIGVTALRM), Instant::now());
        if !is_tick && thread.signal_info()?.si_code != libc::SI_TIMER {
            return Ok(());
        }
        if self.early_until.take().is_none_or(|it| it <= now) || has_been_woken(thread)? {
            self.entered = Some(now);
            return Ok(());
        }
        self.deadline = Some(now + DELAY);
        thread.set_mask(*self.mask.insert(thread.mask()?) | bit(signal))
    }

    pub fn after_handler(&mut self) {
        self.early_until = self.entered.take().map(|entered| Instant::now() + entered.elapsed());
    }

    /// For before anything that could show the mask, pass it on, or wait for that signal.
    pub fn release(&mut self, thread: Thread) -> Result<()> {
        self.deadline = None;
        self.mask.take().map_or(Ok(()), |mask| thread.set_mask(mask))
    }
}

/// Such a thread lacks no time, and may have a mask just for its wait.
fn has_been_woken(thread: Thread) -> Result<bool> {
    let registers = thread.registers()?;
    let result = i64::from(registers.rax as i32);
    Ok(registers.orig_rax as i32 >= 0 && (is_interruption(result) || result == -i64::from(libc::EINTR)))
}
