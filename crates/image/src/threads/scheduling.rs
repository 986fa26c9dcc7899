//! A thread's nice value and scheduling policy. Like its [limits](crate::limits), they are kept through a restore.

use holdfast_image_format::syscall;
use rustix::io::{Errno, Result};
use rustix::process::{getpriority_process, setpriority_process};
use std::cell::Cell;

/// With its priority.
pub type Policy = [i32; 2];

/// Where the machine has not granted a value: what the kernel has, and what that stands for.
#[derive(Clone, Copy)]
pub(super) struct Refused {
    niceness: Option<[i32; 2]>,
    policy: Option<[Policy; 2]>,
}

thread_local! {
    /// A new thread inherits it, as it does the values.
    pub(super) static REFUSED: Cell<Refused> = const { Cell::new(Refused { niceness: None, policy: None }) };
}

fn as_known<T: PartialEq>(real: T, refused: Option<[T; 2]>) -> T {
    refused.filter(|[granted, _]| *granted == real).map_or(real, |[_, wanted]| wanted)
}

fn real_niceness() -> i32 {
    getpriority_process(None).unwrap_or(0)
}

fn real_policy() -> Policy {
    let mut priority = 0;
    // SAFETY: the kernel writes one integer.
    let policy = unsafe {
        syscall!(libc::SYS_sched_getparam, 0, &raw mut priority).and(syscall!(libc::SYS_sched_getscheduler, 0))
    };
    [policy.unwrap_or(0) as i32, priority]
}

/// The calling thread's, as the program knows it.
pub fn niceness() -> i32 {
    as_known(real_niceness(), REFUSED.get().niceness)
}

/// Likewise.
pub fn policy() -> Policy {
    as_known(real_policy(), REFUSED.get().policy)
}

/// Allows all that the kernel would if [`niceness`] were true.
pub fn set_niceness(wanted: i32) -> Result<()> {
    let niceness = match setpriority_process(None, wanted) {
        Err(Errno::ACCESS) if wanted >= niceness() => Some([real_niceness(), wanted]),
        result => result.map(|()| None)?,
    };
    REFUSED.set(Refused { niceness, ..REFUSED.get() });
    Ok(())
}

/// The program has set the calling thread's.
pub fn note_new_policy() {
    REFUSED.set(Refused { policy: None, ..REFUSED.get() });
}

pub(super) fn restore(niceness: i32, policy: Policy) {
    // It must not get ahead of this machine's agent, even if it could.
    setpriority_process(None, niceness.max(getpriority_process(None).unwrap_or(0))).ok();
    // SAFETY: the kernel reads one integer.
    let _ = unsafe { syscall!(libc::SYS_sched_setscheduler, 0, policy[0], &raw const policy[1]) };
    let niceness = getpriority_process(None).ok().map(|real| [real, niceness]);
    REFUSED.set(Refused { niceness, policy: Some([real_policy(), policy]) });
}
