//! A blocking send on a stream, and a receive with `MSG_WAITALL`, are whole. A checkpoint or a pause would end them after a part.

use holdfast_rank::signals::handled;
use libc::{MSG_DONTWAIT, MSG_NOSIGNAL, MSG_OOB, MSG_PEEK, MSG_WAITALL, c_int, c_void, msghdr};
use rustix::fs::OFlags;
use rustix::net::SocketType;
use rustix::net::sockopt::{self, Timeout};
use std::os::fd::{AsRawFd, BorrowedFd};

use crate::kernel::{hidden, interpose};
use crate::sharing::note_rights;

type Poll = unsafe extern "C" fn(*mut libc::pollfd, libc::nfds_t, c_int) -> c_int;

/// Calls `transfer` with the count of bytes so far and the flags, until all are done or the kernel would have stopped too.
pub(crate) fn whole(
    way: Timeout,
    socket: c_int,
    length: usize,
    flags: c_int,
    mut transfer: impl FnMut(usize, c_int) -> isize,
) -> isize {
    let is_receive = way == Timeout::Recv;
    if flags & (MSG_DONTWAIT | MSG_OOB) != 0 || is_receive && flags & (MSG_WAITALL | MSG_PEEK) != MSG_WAITALL {
        return transfer(0, flags);
    }
    let now = || crate::clocks::real_time_of_day();
    let (began, before, mut done) = (now(), handled(), transfer(0, flags));
    let would_wait = || {
        // SAFETY: it has just taken or given bytes.
        let socket = unsafe { BorrowedFd::borrow_raw(socket) };
        // Another call would use up the socket's error, which the program's next must get.
        let is_ready = |limit: Option<std::time::Duration>| {
            let left =
                limit.map(|it| (it.as_millis() as i64 - (now() - began) / 1_000_000).clamp(0, c_int::MAX.into()));
            let events = if is_receive { libc::POLLIN } else { libc::POLLOUT };
            let mut wait = libc::pollfd { fd: socket.as_raw_fd(), events, revents: 0 };
            // SAFETY: that is one entry.
            left != Some(0)
                && unsafe { hidden!("poll", Poll)(&raw mut wait, 1, left.unwrap_or(-1) as c_int) } == 1
                && wait.revents & libc::POLLERR == 0
        };
        rustix::fs::fcntl_getfl(socket).is_ok_and(|flags| !flags.contains(OFlags::NONBLOCK))
            && sockopt::socket_type(socket) == Ok(SocketType::STREAM)
            && sockopt::socket_timeout(socket, way).is_ok_and(is_ready)
    };
    while (1..length as isize).contains(&done) && handled() == before && would_wait() {
        let more @ 1.. = transfer(done as usize, flags | MSG_NOSIGNAL) else { break };
        done += more;
    }
    done
}

/// As [`whole`], for `sendmsg` or `recvmsg`. Control data go with the first part, and a receive ends with the part that has some.
///
/// # Safety
/// As for those.
unsafe fn whole_message(
    way: Timeout,
    socket: c_int,
    message: *mut msghdr,
    flags: c_int,
    real: impl Fn(*mut msghdr, c_int) -> isize,
) -> isize {
    // SAFETY: the caller says so.
    unsafe {
        let Some(given) =
            message.as_ref().copied().filter(|it| !it.msg_iov.is_null() && it.msg_iovlen <= libc::UIO_MAXIOV as usize)
        else {
            return real(message, flags);
        };
        let pieces = std::slice::from_raw_parts(given.msg_iov, given.msg_iovlen);
        let room = if way == Timeout::Recv { given.msg_controllen } else { 0 };
        whole(way, socket, pieces.iter().fold(0, |sum, it| it.iov_len.saturating_add(sum)), flags, |done, flags| {
            if done == 0 {
                return real(message, flags);
            }
            let Some(mut next) =
                crate::pipes::next_piece(pieces, done).filter(|_| room == 0 || (*message).msg_controllen == 0)
            else {
                return 0;
            };
            let mut rest = msghdr { msg_iov: &raw mut next, msg_iovlen: 1, msg_controllen: room, ..given };
            let more = real(&raw mut rest, flags);
            if way == Timeout::Recv && more > 0 {
                ((*message).msg_controllen, (*message).msg_flags) =
                    (rest.msg_controllen, (*message).msg_flags | rest.msg_flags);
            }
            more
        })
    }
}

/// Gives `count`.
///
/// # Safety
/// The kernel must just have accepted or filled so many `messages`.
unsafe fn note_all_rights(messages: *mut libc::mmsghdr, count: c_int) -> c_int {
    // SAFETY: the caller says so.
    (0..count).for_each(|at| _ = unsafe { note_rights(&raw const (*messages.add(at as usize)).msg_hdr, 0) });
    count
}

interpose! {
    fn sendto(socket: c_int, bytes: *const c_void, length: usize, flags: c_int, to: usize, size: u32) -> isize = |real| {
        whole(Timeout::Send, socket, length, flags, |at, flags| real(socket, bytes.byte_add(at), length - at, flags, to, size))
    };

    fn recvfrom(socket: c_int, bytes: *mut c_void, length: usize, flags: c_int, from: usize, size: usize) -> isize = |real| {
        whole(Timeout::Recv, socket, length, flags, |at, flags| real(socket, bytes.byte_add(at), length - at, flags, from, size))
    };

    fn __recv_chk(socket: c_int, bytes: *mut c_void, length: usize, room: usize, flags: c_int) -> isize =
        |real| if length > room { real(socket, bytes, length, room, flags) } else { libc::recv(socket, bytes, length, flags) };

    fn __recvfrom_chk(socket: c_int, bytes: *mut c_void, length: usize, room: usize, flags: c_int, from: usize, size: usize) -> isize =
        |real| match length > room {
            true => real(socket, bytes, length, room, flags, from, size),
            false => recvfrom(socket, bytes, length, flags, from, size),
        };

    fn sendmsg(socket: c_int, message: *mut msghdr, flags: c_int) -> isize =
        |real| note_rights(message, whole_message(Timeout::Send, socket, message, flags, |it, flags| real(socket, it, flags)));

    fn recvmsg(socket: c_int, message: *mut msghdr, flags: c_int) -> isize =
        |real| note_rights(message, whole_message(Timeout::Recv, socket, message, flags, |it, flags| real(socket, it, flags)));

    fn sendmmsg(socket: c_int, messages: *mut libc::mmsghdr, count: u32, flags: c_int) -> c_int =
        |real| note_all_rights(messages, real(socket, messages, count, flags));

    fn recvmmsg(socket: c_int, messages: *mut libc::mmsghdr, count: u32, flags: c_int, limit: usize) -> c_int =
        |real| note_all_rights(messages, real(socket, messages, count, flags, limit));
}
