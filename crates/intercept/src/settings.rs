//! The calls on the program's own limits, nice value and scheduling policy, which a machine may not have granted after a restore.

use holdfast_rank::limits::{self, Limit};
use holdfast_rank::scheduling;
use libc::{c_int, c_long, c_uint};
use rustix::io::Result;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use crate::identity::to_kernel;
use crate::kernel::{self, Arguments};

/// The kernel gives this less the nice value, which is then never negative.
pub(crate) const NICENESS_BASE: usize = 20;

/// A bit for each resource whose limit the program has set.
pub(crate) static CHANGED: AtomicU16 = AtomicU16::new(0);

/// Those of the resources that have a bit in `set`.
pub(crate) fn limits(set: u16) -> Vec<(u32, Limit)> {
    let resources = (0..u16::BITS).filter(|resource| set >> resource & 1 == 1);
    resources.filter_map(|resource| Some((resource, limits::get(resource as usize).ok()?))).collect()
}

pub(crate) fn changed_limits() -> Vec<(u32, Limit)> {
    limits(CHANGED.load(Relaxed))
}

pub(crate) fn is_concerned(number: c_long) -> bool {
    let is_scheduling = (libc::SYS_getpriority..=libc::SYS_sched_getscheduler).contains(&number);
    is_scheduling || matches!(number, libc::SYS_getrlimit | libc::SYS_setrlimit | libc::SYS_prlimit64)
}

/// # Safety
/// The arguments must be valid for the call.
pub(crate) unsafe fn carry_out(number: c_long, mut arguments: Arguments) -> Result<usize> {
    let [first, second, third, fourth, ..] = arguments;
    // SAFETY: each arm uses the arguments as the kernel would.
    unsafe {
        let id_at = match number {
            libc::SYS_getrlimit => return exchange_limit(first, 0, second),
            libc::SYS_setrlimit => return exchange_limit(first, second, 0),
            libc::SYS_getpriority | libc::SYS_setpriority if first as c_uint != libc::PRIO_USER => 1,
            libc::SYS_getpriority | libc::SYS_setpriority => return kernel::call(number, arguments),
            _ => 0,
        };
        let id = to_kernel(arguments[id_at] as c_int);
        arguments[id_at] = id as usize;
        match number {
            libc::SYS_prlimit64 if [0, rustix::process::getpid().as_raw_pid()].contains(&id) => {
                exchange_limit(second, third, fourth)
            }
            _ if ![0, rustix::thread::gettid().as_raw_pid()].contains(&id) => kernel::call(number, arguments),
            libc::SYS_getpriority => Ok(NICENESS_BASE.wrapping_sub(scheduling::niceness() as usize)),
            libc::SYS_setpriority => scheduling::set_niceness(third as c_int).map(|()| 0),
            libc::SYS_sched_getscheduler => Ok(scheduling::policy()[0] as usize),
            libc::SYS_sched_getparam => {
                kernel::call(number, arguments).inspect(|_| (second as *mut c_int).write(scheduling::policy()[1]))
            }
            libc::SYS_sched_setscheduler => kernel::call(number, arguments).inspect(|_| scheduling::note_new_policy()),
            _ => kernel::call(number, arguments),
        }
    }
}

/// # Safety
/// `new` and `old` must each be null or the address of a limit.
unsafe fn exchange_limit(resource: usize, new: usize, old: usize) -> Result<usize> {
    let resource = resource as c_uint as usize;
    let before = limits::get(resource)?;
    // SAFETY: the caller says so.
    unsafe {
        (new as *const Limit).as_ref().map_or(Ok(()), |new| limits::set(resource, *new))?;
        (old as *mut Limit).as_mut().into_iter().for_each(|old| *old = before);
    }
    CHANGED.fetch_or(u16::from(new != 0).unbounded_shl(resource as u32), Relaxed);
    Ok(0)
}
