//! A thread's signal mask, set without the C library, which would leave out its own signals.

use holdfast_image_format::syscall;

/// Puts the thread's signal mask back when it is dropped.
pub struct SignalMask(u64);

impl SignalMask {
    pub fn block_all() -> SignalMask {
        SignalMask(swap_mask(u64::MAX))
    }
}

impl Drop for SignalMask {
    fn drop(&mut self) {
        swap_mask(self.0);
    }
}

pub fn swap_mask(mask: u64) -> u64 {
    let mut old = 0;
    // SAFETY: both sets are eight bytes long.
    let _ = unsafe { syscall!(libc::SYS_rt_sigprocmask, libc::SIG_SETMASK, &raw const mask, &raw mut old, 8) };
    old
}
