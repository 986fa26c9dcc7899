//! Stops for good the threads that a real `exec` would have ended.
//!
//! A thread that is amid a call of this library's may have a lock that the rank needs to end. It stops as that call returns.

use holdfast_rank::stack;
use libc::c_int;
use rustix::io::{Errno, Result};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};

use super::swap_action;
use crate::files::joining::processes;
use crate::interruptions::mask;
use crate::kernel;

/// glibc lets no thread block this one, by which it changes their user ids.
const SIGNAL: c_int = 33;
/// On x86-64 the kernel runs no handler without that flag.
const SA_RESTORER: usize = 0x0400_0000;
/// They add up to over half a minute.
const NAPS_MAX: u32 = 150_000;

/// The last thread that has stopped, or is certain to.
static STOPPED: AtomicI32 = AtomicI32::new(0);

pub(super) fn nap() {
    let _ = rustix::thread::nanosleep(&rustix::thread::Timespec { tv_sec: 0, tv_nsec: 200_000 });
}

/// Fails if a thread takes no signal.
pub(super) fn stop() -> Result<()> {
    let flags = (libc::SA_SIGINFO | libc::SA_ONSTACK) as usize | SA_RESTORER;
    // SAFETY: the handler makes only system calls.
    unsafe { swap_action(SIGNAL, [on_signal as *const () as usize, flags, resume as *const () as usize, !0]) }?;
    let mut done = BTreeSet::from([rustix::thread::gettid().as_raw_pid()]);
    // One may start another before it stops.
    loop {
        let rest = Vec::from_iter(processes::numbers_in("/proc/self/task").into_iter().filter(|it| done.insert(*it)));
        if rest.is_empty() {
            return Ok(());
        }
        rest.into_iter().try_for_each(stop_one)?;
    }
}

fn stop_one(thread: i32) -> Result<()> {
    let process = rustix::process::getpid().as_raw_pid();
    for naps in 0..NAPS_MAX {
        if STOPPED.load(SeqCst) == thread || processes::has_ended(thread) {
            return Ok(());
        }
        // These signals queue up, so they come ever more rarely.
        if naps == 0 || naps.is_power_of_two() {
            // SAFETY: the call takes no pointer.
            unsafe { kernel::call(libc::SYS_tgkill, [process as usize, thread as usize, SIGNAL as usize, 0, 0, 0]) }
                .ok();
        }
        nap();
    }
    Err(Errno::TIMEDOUT)
}

extern "C" fn on_signal(_: c_int, _: usize, context: &libc::ucontext_t) {
    let pointer = context.uc_mcontext.gregs[libc::REG_RSP as usize] as usize;
    let is_in_call = stack::is_in_call();
    // SAFETY: the thread was interrupted with that stack pointer, and `park` needs nothing of its caller's.
    if !is_in_call || unsafe { stack::divert_return(pointer, park_on_return) } {
        STOPPED.store(rustix::thread::gettid().as_raw_pid(), SeqCst);
    }
    if !is_in_call {
        park();
    }
}

extern "C" fn park() -> ! {
    mask(libc::SIG_BLOCK, !0);
    loop {
        // SAFETY: the call takes no pointer.
        unsafe { kernel::call(libc::SYS_pause, [0; 6]) }.ok();
    }
}

/// # Safety
/// It must be reached by a return.
#[unsafe(naked)]
unsafe extern "C" fn park_on_return() {
    std::arch::naked_asm!("and rsp, -16", "call {}", sym park)
}

/// # Safety
/// It must be reached by a handler's return.
#[unsafe(naked)]
unsafe extern "C" fn resume() {
    std::arch::naked_asm!("mov eax, {}", "syscall", const libc::SYS_rt_sigreturn)
}
