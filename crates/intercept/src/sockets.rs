//! A blocking send on a stream, a receive with `MSG_WAITALL` and a batch of messages are whole. A checkpoint or a pause would end them after a part.

use holdfast_rank::signals::handled;
use holdfast_rank::times_stopped;
use libc::{MSG_DONTWAIT, MSG_NOSIGNAL, MSG_OOB, MSG_PEEK, MSG_WAITALL, c_int, c_void, msghdr, timespec};
use rustix::fs::OFlags;
use rustix::net::SocketType;
use rustix::net::sockopt::{self, Timeout};
use std::os::fd::BorrowedFd;

use crate::clocks::{SECOND, from_timespec, real_time_of_day as now, to_timespec};
use crate::kernel::{Arguments, hidden, interpose};
use crate::network;
use crate::sharing::note_rights;

type Poll = unsafe extern "C" fn(*mut libc::pollfd, libc::nfds_t, c_int) -> c_int;

/// Its type, if the descriptor is a socket whose calls wait.
fn blocking_type(socket: c_int) -> Option<SocketType> {
    // SAFETY: it is only asked about.
    let socket = (socket >= 0).then(|| unsafe { BorrowedFd::borrow_raw(socket) })?;
    let blocks = rustix::fs::fcntl_getfl(socket).is_ok_and(|flags| !flags.contains(OFlags::NONBLOCK));
    sockopt::socket_type(socket).ok().filter(|_| blocks)
}

/// For a call that `began` then, and has transferred something. It is -1 without a limit.
fn milliseconds_left(way: Timeout, socket: c_int, began: i64) -> c_int {
    // SAFETY: it has just taken or given bytes.
    match sockopt::socket_timeout(unsafe { BorrowedFd::borrow_raw(socket) }, way) {
        Ok(Some(limit)) => {
            (limit.as_millis() as i64 - (now() - began) / 1_000_000).clamp(0, c_int::MAX.into()) as c_int
        }
        Ok(None) => -1,
        Err(_) => 0,
    }
}

/// Waits until such a call can go on. Another call would use up the socket's error, which the program's next must get.
fn becomes_ready(way: Timeout, socket: c_int, began: i64) -> bool {
    let events = if way == Timeout::Recv { libc::POLLIN } else { libc::POLLOUT };
    let (mut wait, left) = (libc::pollfd { fd: socket, events, revents: 0 }, milliseconds_left(way, socket, began));
    // SAFETY: that is one entry.
    left != 0 && unsafe { hidden!("poll", Poll)(&raw mut wait, 1, left) } == 1 && wait.revents & libc::POLLERR == 0
}

/// Also says whether a checkpoint or a pause has come amid the `call`, and none of the program's handlers.
fn noting_stop<T>(call: impl FnOnce() -> T) -> (T, bool) {
    let (stops, before) = (times_stopped(), handled());
    (call(), times_stopped() != stops && handled() == before)
}

/// Calls `transfer` with the count of bytes so far and the flags, until all are done or the kernel would have stopped too.
pub(crate) fn whole(
    way: Timeout,
    socket: c_int,
    length: usize,
    flags: c_int,
    mut transfer: impl FnMut(usize, c_int) -> isize,
) -> isize {
    let is_receive = way == Timeout::Recv;
    if !is_receive {
        network::before_send(socket);
    }
    if flags & (MSG_DONTWAIT | MSG_OOB) != 0 || is_receive && flags & MSG_WAITALL == 0 {
        return transfer(0, flags);
    }
    if is_receive && flags & MSG_PEEK != 0 {
        return peek_at_all(socket, length, |done| transfer(done, flags));
    }
    let (began, before, mut done) = (now(), handled(), transfer(0, flags));
    let would_wait = || blocking_type(socket) == Some(SocketType::STREAM) && becomes_ready(way, socket, began);
    while (1..length as isize).contains(&done) && handled() == before && would_wait() {
        let more @ 1.. = transfer(done as usize, flags | MSG_NOSIGNAL) else { break };
        done += more;
    }
    done
}

/// A peek begins again, unless the socket keeps its position.
fn peek_at_all(socket: c_int, length: usize, mut peek: impl FnMut(usize) -> isize) -> isize {
    let (began, mut passed) = (now(), 0);
    loop {
        let (count, was_stopped) = noting_stop(|| peek(passed as usize));
        let done = if passed == 0 { count } else { passed + count.max(0) };
        let is_cut = was_stopped && count > 0 && (done as usize) < length;
        if !is_cut
            || blocking_type(socket) != Some(SocketType::STREAM)
            || milliseconds_left(Timeout::Recv, socket, began) == 0
        {
            return done;
        }
        let (mut position, mut size) = (-1 as c_int, size_of::<c_int>() as libc::socklen_t);
        // SAFETY: that option is an `int`.
        unsafe {
            libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEEK_OFF, (&raw mut position).cast(), &raw mut size)
        };
        passed = if position < 0 { 0 } else { done };
    }
}

/// `sendfile` between two of the kernel's descriptors, which keeps the position itself.
///
/// # Safety
/// As for that.
pub(crate) unsafe fn send_file([to, from, position, length, ..]: Arguments) -> rustix::io::Result<usize> {
    let (socket, began, mut done) = (to as c_int, now(), 0);
    network::before_send(socket);
    let would_wait = || blocking_type(socket).is_some() && becomes_ready(Timeout::Send, socket, began);
    loop {
        let rest = [to, from, position, length - done, 0, 0];
        // SAFETY: the caller says so.
        match noting_stop(|| unsafe { crate::files::dispatch(libc::SYS_sendfile, rest) }) {
            (Ok(more @ 1..), true) if done + more < length && would_wait() => done += more,
            (Err(error), _) if done == 0 => return Err(error),
            (last, _) => return Ok(done + last.unwrap_or(0)),
        }
    }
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
                // A peek that begins again has the room that it had.
                if way == Timeout::Recv {
                    *message = given;
                }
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

/// `sendmmsg` or `recvmmsg`, by a call for each message for as long as it `goes_on` after one. A stop would end the kernel's
/// batch, and leave an error for the socket's next call.
///
/// # Safety
/// As for those.
unsafe fn one_by_one(
    messages: *mut libc::mmsghdr,
    count: u32,
    transfer: impl Fn(*mut msghdr) -> isize,
    mut goes_on: impl FnMut(&libc::mmsghdr) -> bool,
) -> c_int {
    for at in 0..count {
        // SAFETY: the caller says so.
        let message = unsafe { &mut *messages.add(at as usize) };
        match transfer(&raw mut message.msg_hdr) {
            length @ 0.. => message.msg_len = length as u32,
            _ => return if at == 0 { -1 } else { at as c_int },
        }
        if at + 1 < count && !goes_on(message) {
            return at as c_int + 1;
        }
    }
    count as c_int
}

/// # Safety
/// As for `sendmmsg`.
unsafe fn send_batch(socket: c_int, messages: *mut libc::mmsghdr, count: u32, flags: c_int) -> c_int {
    // SAFETY: the caller says so, and the kernel has read the pieces of a message that is sent.
    unsafe {
        one_by_one(
            messages,
            count.min(libc::UIO_MAXIOV as u32),
            |it| sendmsg(socket, it, flags | (*it).msg_flags & libc::MSG_EOR),
            |sent| {
                let lengths = (0..sent.msg_hdr.msg_iovlen).map(|at| (*sent.msg_hdr.msg_iov.add(at)).iov_len);
                sent.msg_len as usize == lengths.sum::<usize>()
            },
        )
    }
}

/// As in Linux, the `limit` is looked at only when a message has come, and gets the time that is left.
///
/// # Safety
/// As for `recvmmsg`.
unsafe fn receive_batch(
    socket: c_int,
    messages: *mut libc::mmsghdr,
    count: u32,
    flags: c_int,
    limit: Option<&mut timespec>,
) -> c_int {
    let end = limit.as_deref().map_or(i64::MAX, |limit| now().saturating_add(from_timespec(*limit)));
    let goes_on = |last: &libc::mmsghdr| {
        last.msg_hdr.msg_flags & MSG_OOB == 0 && now() < end && becomes_ready(Timeout::Recv, socket, now())
    };
    // SAFETY: the caller says so.
    let received = unsafe { one_by_one(messages, count, |it| recvmsg(socket, it, flags), goes_on) };
    if let Some(limit) = limit.filter(|_| received > 0) {
        *limit = to_timespec((end - now()).max(0));
    }
    received
}

interpose! {
    fn sendto(socket: c_int, bytes: *const c_void, length: usize, flags: c_int, to: usize, size: u32) -> isize = |real| {
        network::before_send_to(socket, to as _, size);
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

    fn sendmsg(socket: c_int, message: *mut msghdr, flags: c_int) -> isize = |real| {
        message.as_ref().inspect(|it| network::before_send_to(socket, it.msg_name.cast(), it.msg_namelen));
        note_rights(message, whole_message(Timeout::Send, socket, message, flags, |it, flags| real(socket, it, flags)))
    };

    fn recvmsg(socket: c_int, message: *mut msghdr, flags: c_int) -> isize =
        |real| note_rights(message, whole_message(Timeout::Recv, socket, message, flags, |it, flags| real(socket, it, flags)));

    fn sendmmsg(socket: c_int, messages: *mut libc::mmsghdr, count: u32, flags: c_int) -> c_int = |real| {
        if flags & MSG_DONTWAIT != 0 || messages.is_null() || blocking_type(socket).is_none() {
            network::before_send(socket);
            for at in (0..count.min(libc::UIO_MAXIOV as u32) as usize).take_while(|_| !messages.is_null()) {
                let header = (*messages.add(at)).msg_hdr;
                network::before_send_to(socket, header.msg_name.cast(), header.msg_namelen);
            }
            return note_all_rights(messages, real(socket, messages, count, flags));
        }
        send_batch(socket, messages, count, flags)
    };

    fn recvmmsg(socket: c_int, messages: *mut libc::mmsghdr, count: u32, flags: c_int, limit: *mut timespec) -> c_int = |real| {
        let waits_for_all = flags & (MSG_DONTWAIT | libc::MSG_WAITFORONE | libc::MSG_ERRQUEUE) == 0;
        let is_valid = !messages.is_null() && limit.as_ref().is_none_or(|it| it.tv_sec >= 0 && (0..SECOND).contains(&it.tv_nsec));
        if !waits_for_all || !is_valid || blocking_type(socket).is_none() {
            return note_all_rights(messages, real(socket, messages, count, flags, limit));
        }
        receive_batch(socket, messages, count, flags, limit.as_mut())
    };
}
