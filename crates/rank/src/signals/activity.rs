//! What a signal has found its thread doing.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use libc::{REG_R10, REG_RAX, REG_RDI, REG_RSI, ucontext_t};

/// The last that the first thread has waited for. A signal may end that wait, and so may its handler.
pub(super) static SEMAPHORE: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Activity {
    Computing,
    /// For other threads and without a limit, as at a barrier. A signal does not end that, and a replay need not wait there at all.
    Blocked,
    /// In any other system call.
    Waiting,
}

impl Activity {
    /// # Safety
    /// `interrupted` must be the context of the handler that is running.
    pub unsafe fn of(interrupted: &mut ucontext_t) -> Activity {
        // SAFETY: the caller's promise.
        if !unsafe { holdfast_image::is_waiting(interrupted) } {
            return Activity::Computing;
        }
        let [number, word, operation, limit] =
            [REG_RAX, REG_RDI, REG_RSI, REG_R10].map(|name| interrupted.uc_mcontext.gregs[name as usize]);
        // A call that has failed no longer has its number. But libc's flags tell it from a sleep.
        let has_flags = operation as i32 & !libc::FUTEX_CMD_MASK != 0;
        let is_futex = number == libc::SYS_futex || number == -i64::from(libc::EINTR) && has_flags;
        let is_wait = matches!(operation as i32 & libc::FUTEX_CMD_MASK, libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET);
        let is_semaphore = (word as usize).wrapping_sub(SEMAPHORE.load(Relaxed)) < size_of::<libc::sem_t>();
        match number {
            // A thread that is about to repeat a call has the registers of one whose call is restarted.
            libc::SYS_sched_yield => Activity::Computing,
            libc::SYS_futex if operation as i32 & libc::FUTEX_CMD_MASK == libc::FUTEX_WAKE => Activity::Computing,
            _ if is_futex && is_wait && limit == 0 && !is_semaphore => Activity::Blocked,
            _ => Activity::Waiting,
        }
    }
}
