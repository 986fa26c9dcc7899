//! Sleeps and pauses, which a signal ends in a replay just if it did at first; and the waits that a scheduler's suspension would end.
//!
//! They stay on the program's stack, since a handler runs within them and may never return.

use holdfast_rank::entry_point;
use holdfast_rank::signals::{Sleep, handled, keeps_from_program};
use holdfast_rank::stack::{self, EntryPoint};
use libc::{CLOCK_REALTIME, EINTR, c_int, c_uint, clockid_t, siginfo_t, sigset_t, timespec};

use crate::clocks::{from_timespec, to_timespec, unrecorded};
use crate::files::children;
use crate::interruptions::mask;
use crate::kernel::{hidden, last_error};
use crate::{from_program, waits};

/// Evaluates `$body` on the second stack, and gives its result as `$result`. It must be used in an `unsafe` block.
macro_rules! aside {
    ($result:ty, $body:expr) => {
        std::mem::transmute::<EntryPoint, unsafe extern "C" fn(usize) -> $result>(entry_point!(|_none: usize| {
            $body
        }))(0)
    };
}

/// As `hidden!`, without leaving the loader's traces on the program's stack.
macro_rules! libcs {
    ($name:expr, $type:ty) => {
        aside!($type, {
            // SAFETY: only its address is used.
            unsafe { hidden!($name, $type) as usize }
        })
    };
}

type ClockSleep = unsafe extern "C" fn(clockid_t, c_int, *const timespec, *mut timespec) -> c_int;

/// Passes on the `result` of a wait in which a child may have told the program something.
#[inline]
fn after_wait(result: c_int) -> c_int {
    if result >= 0 && children::maps_beside_children() && !stack::is_on_second() {
        // SAFETY: the entry point has the type of its closure.
        unsafe {
            aside!(c_int, {
                children::after_wait();
                0
            })
        };
    }
    result
}

/// Repeats `wait`, which gives an error number, while only signals that are held end it. Also gives the nanoseconds after
/// which a recorded signal came, or -1.
fn until_handled(mut wait: impl FnMut() -> c_int) -> (c_int, i64) {
    // SAFETY: each entry point has the type of its closure.
    unsafe {
        // The library sleeps too, and not as often in a replay.
        if stack::is_on_second() || aside!(c_int, c_int::from(Sleep::begin())) == 0 {
            return (wait(), -1);
        }
        let mut error = EINTR;
        while error == EINTR && !Sleep::is_interrupted() {
            error = wait();
            if error == EINTR && !Sleep::is_interrupted() {
                aside!(c_int, {
                    Sleep::resume();
                    0
                });
            }
        }
        (error, aside!(i64, Sleep::end().map_or(-1, |slept| slept as i64)))
    }
}

fn with_errno(error: c_int) -> c_int {
    crate::kernel::returned(if error == 0 { Ok(0) } else { Err(rustix::io::Errno::from_raw_os_error(error)) }) as c_int
}

static SLEEP_UNTIL: EntryPoint = entry_point!(|clock: clockid_t,
                                               flags: c_int,
                                               end: *const timespec,
                                               left: *mut timespec| {
    // SAFETY: the caller keeps the contract of `clock_nanosleep`.
    unsafe {
        waits::until(clock, end.as_ref(), |clock, end| hidden!("clock_nanosleep", ClockSleep)(clock, flags, end, left))
    }
});

/// # Safety
/// As for libc's.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_nanosleep(
    clock: clockid_t,
    flags: c_int,
    time: *const timespec,
    left: *mut timespec,
) -> c_int {
    // SAFETY: the caller keeps the contract, and the functions have those types.
    unsafe {
        if flags & libc::TIMER_ABSTIME != 0 {
            return until_handled(|| {
                std::mem::transmute::<EntryPoint, ClockSleep>(SLEEP_UNTIL)(clock, flags, time, left)
            })
            .0;
        }
        let Some(&whole) = time.as_ref() else { return libc::EFAULT };
        let real = libcs!("clock_nanosleep", ClockSleep);
        let mut rest = whole;
        let (error, slept) = until_handled(|| real(clock, flags, &raw const rest, &raw mut rest));
        if let Some(left) = left.as_mut().filter(|_| error == EINTR) {
            *left = if slept < 0 { rest } else { to_timespec((from_timespec(whole) - slept).max(0)) };
        }
        error
    }
}

/// # Safety
/// As for libc's.
#[unsafe(no_mangle)]
unsafe extern "C" fn nanosleep(time: *const timespec, left: *mut timespec) -> c_int {
    // SAFETY: the caller says so.
    with_errno(unsafe { clock_nanosleep(CLOCK_REALTIME, 0, time, left) })
}

#[unsafe(no_mangle)]
extern "C" fn usleep(microseconds: c_uint) -> c_int {
    // SAFETY: the time is valid.
    unsafe { nanosleep(&to_timespec(i64::from(microseconds) * 1000), std::ptr::null_mut()) }
}

#[unsafe(no_mangle)]
extern "C" fn sleep(seconds: c_uint) -> c_uint {
    let mut left = to_timespec(0);
    // SAFETY: both times are valid.
    unsafe { nanosleep(&timespec { tv_sec: seconds.into(), tv_nsec: 0 }, &raw mut left) };
    left.tv_sec as c_uint
}

/// # Safety
/// As for libc's.
#[unsafe(no_mangle)]
unsafe extern "C" fn sigsuspend(blocked: *const sigset_t) -> c_int {
    type Suspend = unsafe extern "C" fn(*const sigset_t) -> c_int;
    // SAFETY: the caller keeps the contract, and the function has that type. It always fails.
    unsafe {
        let real = libcs!("sigsuspend", Suspend);
        with_errno(until_handled(|| -real(blocked) * *libc::__errno_location()).0)
    }
}

/// # Safety
/// As for libc's.
#[unsafe(no_mangle)]
unsafe extern "C" fn sem_wait(semaphore: *mut libc::sem_t) -> c_int {
    holdfast_rank::signals::note_semaphore(semaphore as usize);
    // SAFETY: the caller keeps the contract, and the function has that type.
    unsafe { take_from(semaphore, libcs!("sem_wait", Take)) }
}

type Take = unsafe extern "C" fn(*mut libc::sem_t) -> c_int;

/// # Safety
/// As for libc's.
#[unsafe(no_mangle)]
unsafe extern "C" fn sem_trywait(semaphore: *mut libc::sem_t) -> c_int {
    // SAFETY: the caller keeps the contract, and the function has that type.
    unsafe { take_from(semaphore, libcs!("sem_trywait", Take)) }
}

/// # Safety
/// As for `real`.
#[inline]
unsafe fn take_from(semaphore: *mut libc::sem_t, real: Take) -> c_int {
    // SAFETY: the caller says so.
    match unsafe { (children::is_shared(semaphore), real(semaphore)) } {
        (true, 0) => after_wait(0),
        (_, result) => result,
    }
}

/// # Safety
/// As for libc's.
#[unsafe(no_mangle)]
unsafe extern "C" fn sigwait(set: *const sigset_t, signal: *mut c_int) -> c_int {
    loop {
        // SAFETY: the caller keeps the contract.
        unsafe {
            match take_signal(set, std::ptr::null_mut(), std::ptr::null()) {
                -1 if last_error() == rustix::io::Errno::INTR => {}
                -1 => return last_error().raw_os_error(),
                taken => {
                    signal.write(taken);
                    return after_wait(0);
                }
            }
        }
    }
}

/// libc's `sigtimedwait`, which passes over a stranger's request to end.
///
/// # Safety
/// As for that.
unsafe fn take_signal(set: *const sigset_t, details: *mut siginfo_t, limit: *const timespec) -> c_int {
    // SAFETY: the caller keeps the contract, the function has that type, and the details consist of integers.
    unsafe {
        let real =
            libcs!("sigtimedwait", unsafe extern "C" fn(*const sigset_t, *mut siginfo_t, *const timespec) -> c_int);
        let mut own = std::mem::zeroed();
        let details = if details.is_null() { &raw mut own } else { details };
        loop {
            let taken = real(set, details, limit);
            if taken < 0 || !keeps_from_program(&*details) {
                return taken;
            }
        }
    }
}

#[unsafe(no_mangle)]
extern "C" fn pause() -> c_int {
    let blocked = [mask(libc::SIG_BLOCK, 0); size_of::<sigset_t>() / 8];
    // SAFETY: the kernel reads only the first word of the set.
    unsafe { sigsuspend(blocked.as_ptr().cast()) }
}

/// The nanoseconds of a clock that goes on across a restore, or -1 unless the caller is the program.
fn programs_time() -> i64 {
    // SAFETY: the entry point has the type of its closure.
    unsafe { aside!(i64, if from_program() { unrecorded(libc::CLOCK_MONOTONIC).unwrap_or(-1) } else { -1 }) }
}

/// For the waits that Linux fails after a `SIGSTOP` that is not the agent's. `wait` is given what is left of the `limit`, if it is repeated.
fn through_pauses(limit: Option<i64>, wait: impl Fn(Option<i64>) -> c_int) -> c_int {
    let (began, before) = (if limit == Some(0) { -1 } else { programs_time() }, handled());
    let mut result = wait(None);
    while result < 0 && last_error() == rustix::io::Errno::INTR && began >= 0 && handled() == before {
        result = wait(limit.map(|limit| (limit - (programs_time() - began).max(0)).max(0)));
    }
    result
}

/// # Safety
/// As for libc's.
#[unsafe(no_mangle)]
unsafe extern "C" fn sigtimedwait(set: *const sigset_t, details: *mut siginfo_t, limit: *const timespec) -> c_int {
    // SAFETY: the caller keeps the contract.
    unsafe {
        after_wait(through_pauses(limit.as_ref().copied().map(from_timespec), |left| {
            take_signal(set, details, left.map(to_timespec).as_ref().map_or(limit, std::ptr::from_ref))
        }))
    }
}

/// # Safety
/// As for libc's.
#[unsafe(no_mangle)]
unsafe extern "C" fn sigwaitinfo(set: *const sigset_t, details: *mut siginfo_t) -> c_int {
    // SAFETY: the caller says so.
    unsafe { sigtimedwait(set, details, std::ptr::null()) }
}

/// # Safety
/// As for libc's.
#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_pwait(set: c_int, events: usize, count: c_int, limit: c_int, blocked: usize) -> c_int {
    const MILLISECOND: i64 = 1_000_000;
    // SAFETY: the caller keeps the contract, and the function has that type.
    unsafe {
        let real = libcs!("epoll_pwait", unsafe extern "C" fn(c_int, usize, c_int, c_int, usize) -> c_int);
        through_pauses((limit >= 0).then(|| i64::from(limit) * MILLISECOND), |left| {
            real(
                set,
                events,
                count,
                left.map_or(limit, |left| ((left + MILLISECOND - 1) / MILLISECOND) as c_int),
                blocked,
            )
        })
    }
}

/// # Safety
/// As for libc's.
#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(set: c_int, events: usize, count: c_int, limit: c_int) -> c_int {
    // SAFETY: the caller says so.
    unsafe { epoll_pwait(set, events, count, limit, 0) }
}
