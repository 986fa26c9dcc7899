//! `poll` and `select` of standard input, of which the kernel has only a placeholder that is always readable; and of children's pipes.

use libc::{POLLIN, POLLRDNORM, c_int, fd_set, nfds_t, pollfd, sigset_t, timespec, timeval};
use std::time::Duration;

use super::children::{has_started, is_transcribed, note_other_channel, observe_call};
use super::descriptors::is_ours;
use super::order::{enter_for_input, enter_out_of_turn};
use crate::clocks::{from_timespec, to_timespec};
use crate::kernel::{interpose, last_error, returned};

/// A longer wait asks the launcher again after so many microseconds.
const SLICE: i64 = 50_000;

fn would_wait(descriptor: c_int) -> bool {
    is_ours(descriptor) && enter_for_input().is_some_and(|mut files| files.would_wait(descriptor))
}

/// Before a read in a program that has threads. One that waited for the launcher's answer would keep the others from files and MPI.
pub(super) fn await_input(descriptor: c_int) {
    if is_ours(descriptor) && enter_out_of_turn().is_some_and(|files| files.is_blocking_input(descriptor)) {
        while would_wait(descriptor) {
            std::thread::sleep(Duration::from_micros(SLICE as u64));
        }
    }
}

/// Calls `wait` with slices of the time that is `left`, in microseconds, until it finds something or none is left.
fn in_slices(left: &mut i64, mut wait: impl FnMut(i64) -> c_int) -> c_int {
    loop {
        let slice = SLICE.min(*left);
        let found = wait(slice);
        *left -= if found == 0 { slice } else { 0 };
        if found != 0 || *left == 0 {
            return found;
        }
    }
}

/// None if no descriptor is ours. `real` polls a list for so many microseconds.
///
/// # Safety
/// The list must have so many entries.
unsafe fn poll_in_slices(
    list: *mut pollfd,
    count: nfds_t,
    mut left: i64,
    real: impl Fn(*mut pollfd, i64) -> c_int,
) -> Option<c_int> {
    // SAFETY: the caller says so.
    let entries = || (0..count as usize).map(|index| unsafe { &mut *list.add(index) });
    entries().any(|entry| is_ours(entry.fd)).then(|| {
        in_slices(&mut left, |slice| {
            let without_input = |entry: &mut pollfd| {
                let hidden = if would_wait(entry.fd) { POLLIN | POLLRDNORM } else { 0 };
                pollfd { events: entry.events & !hidden, ..*entry }
            };
            let mut asked: Vec<_> = entries().map(without_input).collect();
            let found = real(asked.as_mut_ptr(), slice);
            entries().zip(asked).for_each(|(entry, answer)| entry.revents = answer.revents);
            found
        })
    })
}

/// Likewise. The first of the `sets` is for reading.
///
/// # Safety
/// Each set must be null, or have room for so many descriptors.
unsafe fn select_in_slices(
    count: c_int,
    sets: [*mut fd_set; 3],
    left: &mut i64,
    real: impl Fn(i64) -> c_int,
) -> Option<c_int> {
    let [reads, ..] = sets;
    // SAFETY: the caller says so.
    unsafe {
        let is_whole = !reads.is_null() && count as usize <= libc::FD_SETSIZE;
        let ours = || (0..count).filter(|&descriptor| is_ours(descriptor) && libc::FD_ISSET(descriptor, reads));
        if !is_whole || ours().next().is_none() {
            return None;
        }
        // A set may end with its last descriptor.
        let bytes = |set: *mut fd_set| std::slice::from_raw_parts_mut(set.cast::<u8>(), (count as usize).div_ceil(8));
        let sets = || sets.into_iter().filter(|set| !set.is_null()).map(bytes);
        let asked: Vec<_> = sets().map(|set| set.to_vec()).collect();
        Some(in_slices(left, |slice| {
            sets().zip(&asked).for_each(|(set, asked)| set.copy_from_slice(asked));
            ours().filter(|&descriptor| would_wait(descriptor)).for_each(|descriptor| libc::FD_CLR(descriptor, reads));
            real(slice)
        }))
    }
}

/// # Safety
/// Each set must be null, or have room for so many descriptors.
unsafe fn is_any_transcribed(count: c_int, sets: [*mut fd_set; 2]) -> bool {
    // SAFETY: the caller says so.
    let is_asked = |it| sets.into_iter().any(|set| !set.is_null() && unsafe { libc::FD_ISSET(it, set) });
    (0..count.min(libc::FD_SETSIZE as c_int)).any(|it| is_asked(it) && is_transcribed(it))
}

fn micros(timeout: Option<&timespec>) -> i64 {
    timeout.map_or(i64::MAX, |time| from_timespec(*time).saturating_add(999) / 1000)
}

fn as_result(returned: c_int) -> rustix::io::Result<usize> {
    usize::try_from(returned).map_err(|_| last_error())
}

interpose! {
    fn poll(list: *mut pollfd, count: nfds_t, timeout: c_int) -> c_int = |real| {
        let entries = || (0..count as usize).map(|index| &mut *list.add(index));
        if entries().any(|entry| is_transcribed(entry.fd)) {
            let places = |_| entries().map(|entry| (&raw mut entry.revents as usize, size_of_val(&entry.revents))).collect();
            return returned(observe_call((libc::SYS_poll, 0), places, || as_result(real(list, count, timeout)))) as c_int;
        }
        let left = if timeout < 0 { i64::MAX } else { i64::from(timeout) * 1000 };
        poll_in_slices(list, count, left, |asked, slice| real(asked, count, (slice / 1000) as c_int))
            .unwrap_or_else(|| real(list, count, timeout))
    };

    fn ppoll(list: *mut pollfd, count: nfds_t, timeout: *const timespec, mask: *const sigset_t) -> c_int = |real| {
        if (0..count as usize).any(|index| is_transcribed((*list.add(index)).fd)) {
            note_other_channel();
        }
        poll_in_slices(list, count, micros(timeout.as_ref()), |asked, slice| real(asked, count, &to_timespec(slice * 1000), mask))
            .unwrap_or_else(|| real(list, count, timeout, mask))
    };

    // What `_FORTIFY_SOURCE` makes of those two. libc's own end the program if the list is too short.
    fn __poll_chk(list: *mut pollfd, count: nfds_t, timeout: c_int, bytes: usize) -> c_int = |real| {
        if bytes / size_of::<pollfd>() < count as usize { real(list, count, timeout, bytes) } else { poll(list, count, timeout) }
    };

    fn __ppoll_chk(list: *mut pollfd, count: nfds_t, timeout: *const timespec, mask: *const sigset_t, bytes: usize) -> c_int = |real| {
        let is_short = bytes / size_of::<pollfd>() < count as usize;
        if is_short { real(list, count, timeout, mask, bytes) } else { ppoll(list, count, timeout, mask) }
    };

    fn select(count: c_int, reads: *mut fd_set, writes: *mut fd_set, errors: *mut fd_set, timeout: *mut timeval) -> c_int = |real| {
        if is_any_transcribed(count, [reads, writes]) {
            let sets = [reads, writes, errors].map(|set| (set as usize, (count as usize).div_ceil(8)));
            let places = |_| [&sets[..], &[(timeout as usize, size_of::<timeval>())]].concat();
            let live = || as_result(real(count, reads, writes, errors, timeout));
            return returned(observe_call((libc::SYS_select, 0), places, live)) as c_int;
        }
        let time = |micros: i64| timeval { tv_sec: micros / 1_000_000, tv_usec: micros % 1_000_000 };
        let mut left = timeout.as_ref().map_or(i64::MAX, |time| time.tv_sec.saturating_mul(1_000_000).saturating_add(time.tv_usec));
        select_in_slices(count, [reads, writes, errors], &mut left, |slice| real(count, reads, writes, errors, &mut time(slice)))
            .inspect(|_| timeout.as_mut().into_iter().for_each(|timeout| *timeout = time(left)))
            .unwrap_or_else(|| real(count, reads, writes, errors, timeout))
    };

    fn pselect(
        count: c_int, reads: *mut fd_set, writes: *mut fd_set, errors: *mut fd_set, timeout: *const timespec, mask: *const sigset_t
    ) -> c_int = |real| {
        if is_any_transcribed(count, [reads, writes]) {
            note_other_channel();
        }
        let for_slice = |slice: i64| real(count, reads, writes, errors, &to_timespec(slice * 1000), mask);
        select_in_slices(count, [reads, writes, errors], &mut micros(timeout.as_ref()), for_slice)
            .unwrap_or_else(|| real(count, reads, writes, errors, timeout, mask))
    };

    fn epoll_ctl(set: c_int, operation: c_int, descriptor: c_int, event: *mut libc::epoll_event) -> c_int = |real| {
        if is_transcribed(descriptor) {
            note_other_channel();
        }
        if holdfast_rank::recording() && crate::python::is_found() && has_started() {
            crate::python::let_waits_vary();
        }
        real(set, operation, descriptor, event)
    };
}
