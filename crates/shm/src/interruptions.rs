//! Whether the agent may signal a process to ask for a snapshot. A signal that was still pending at an `exec` would kill it.

use std::sync::atomic::{AtomicU8, Ordering::SeqCst};

const BARRED: u8 = 0;
const ALLOWED: u8 = 1;
const UNDER_WAY: u8 = 2;

/// They are barred at first.
#[repr(C)]
pub struct Interruptions(AtomicU8);

impl Interruptions {
    /// The process has its handler.
    pub fn allow(&self) {
        let _ = self.0.compare_exchange(BARRED, ALLOWED, SeqCst, SeqCst);
    }

    /// Once this returns, every signal has been sent, and so is taken at the end of the next system call.
    pub fn bar(&self) {
        while self.0.compare_exchange(ALLOWED, BARRED, SeqCst, SeqCst) == Err(UNDER_WAY) {
            rustix::thread::sched_yield();
        }
    }

    /// For the agent: runs `send`, if that is allowed.
    pub fn interrupt(&self, send: impl FnOnce()) {
        if self.0.compare_exchange(ALLOWED, UNDER_WAY, SeqCst, SeqCst).is_ok() {
            send();
            self.0.store(ALLOWED, SeqCst);
        }
    }
}
