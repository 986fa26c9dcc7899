//! `poll` and `select` of standard input, of which the kernel has only a placeholder that is always readable; and of children's pipes.

use libc::{POLLIN, POLLRDNORM, c_int, fd_set, nfds_t, pollfd, timeval};

use super::children::{is_transcribed, observe_call};
use super::descriptors::is_ours;
use super::enter;
use crate::kernel::{interpose, last_error, returned};

/// A longer wait asks the launcher again after so many microseconds.
const SLICE: i64 = 50_000;

fn would_wait(descriptor: c_int) -> bool {
    is_ours(descriptor) && enter().is_some_and(|mut files| files.would_wait(descriptor))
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

fn as_result(returned: c_int) -> rustix::io::Result<usize> {
    usize::try_from(returned).map_err(|_| last_error())
}

interpose! {
    fn poll(list: *mut pollfd, count: nfds_t, timeout: c_int) -> c_int = |real| {
        let entries = || (0..count as usize).map(|index| &mut *list.add(index));
        if entries().any(|entry| is_transcribed(entry.fd)) {
            let places = |_| vec![(list as usize, count as usize * size_of::<pollfd>())];
            return returned(observe_call((libc::SYS_poll, 0), places, || as_result(real(list, count, timeout)))) as c_int;
        }
        if !entries().any(|entry| is_ours(entry.fd)) {
            return real(list, count, timeout);
        }
        in_slices(&mut if timeout < 0 { i64::MAX } else { i64::from(timeout) * 1000 }, |slice| {
            let without_input = |entry: &mut pollfd| {
                let hidden = if would_wait(entry.fd) { POLLIN | POLLRDNORM } else { 0 };
                pollfd { events: entry.events & !hidden, ..*entry }
            };
            let mut asked: Vec<_> = entries().map(without_input).collect();
            let found = real(asked.as_mut_ptr(), count, (slice / 1000) as c_int);
            entries().zip(asked).for_each(|(entry, answer)| entry.revents = answer.revents);
            found
        })
    };

    fn select(count: c_int, reads: *mut fd_set, writes: *mut fd_set, errors: *mut fd_set, timeout: *mut timeval) -> c_int = |real| {
        let is_asked = |it| [reads, writes].into_iter().any(|set| !set.is_null() && libc::FD_ISSET(it, set));
        if (0..count.min(libc::FD_SETSIZE as c_int)).any(|it| is_asked(it) && is_transcribed(it)) {
            let sets = [reads, writes, errors].map(|set| (set as usize, (count as usize).div_ceil(8)));
            let places = |_| [&sets[..], &[(timeout as usize, size_of::<timeval>())]].concat();
            let live = || as_result(real(count, reads, writes, errors, timeout));
            return returned(observe_call((libc::SYS_select, 0), places, live)) as c_int;
        }
        let is_whole = !reads.is_null() && count as usize <= libc::FD_SETSIZE;
        let ours = || (0..count).filter(|&descriptor| is_ours(descriptor) && libc::FD_ISSET(descriptor, reads));
        if !is_whole || ours().next().is_none() {
            return real(count, reads, writes, errors, timeout);
        }
        // A set may end with its last descriptor.
        let sets = || [reads, writes, errors].into_iter().filter(|set| !set.is_null()).map(|set| {
            std::slice::from_raw_parts_mut(set.cast::<u8>(), (count as usize).div_ceil(8))
        });
        let asked: Vec<_> = sets().map(|set| set.to_vec()).collect();
        let micros = |time: &timeval| time.tv_sec.saturating_mul(1_000_000).saturating_add(time.tv_usec);
        let time = |micros: i64| timeval { tv_sec: micros / 1_000_000, tv_usec: micros % 1_000_000 };
        let mut left = timeout.as_ref().map_or(i64::MAX, micros);
        let found = in_slices(&mut left, |slice| {
            sets().zip(&asked).for_each(|(set, asked)| set.copy_from_slice(asked));
            ours().filter(|&descriptor| would_wait(descriptor)).for_each(|descriptor| libc::FD_CLR(descriptor, reads));
            real(count, reads, writes, errors, &mut time(slice))
        });
        timeout.as_mut().into_iter().for_each(|timeout| *timeout = time(left));
        found
    };
}
