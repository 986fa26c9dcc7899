//! Finishing a transfer that the stop signal has ended after a part, if the program has made it by its own instruction.
//!
//! Undisturbed, a blocking write to a pipe or stream is whole, and so is a receive with `MSG_WAITALL`. For calls through libc,
//! `holdfast_intercept` sees to that. Here the handler makes the rest, and takes signals only while it waits.

use holdfast_image_format::kernel::Errno;
use holdfast_image_format::syscall;
use libc::{
    MSG_DONTWAIT, MSG_NOSIGNAL, MSG_WAITALL, REG_R9, REG_R10, REG_RAX, REG_RDI, REG_RDX, REG_RSI, iovec, msghdr,
};

use super::calls::Registers;
use super::time_limit::socket_option;
use super::times_stopped;

#[derive(Clone, Copy)]
enum Bytes {
    Buffer(iovec),
    Pieces(*const iovec, usize),
    /// The arguments of `sendfile` after the first.
    OfFile([usize; 3]),
}

/// A transfer of which a part is done.
#[derive(Clone, Copy)]
pub struct Transfer {
    descriptor: i64,
    is_socket: bool,
    is_receive: bool,
    flags: i32,
    bytes: Bytes,
    done: usize,
}

/// One whose rest would not give what the whole does: a batch of messages, a peek, or a receive that takes control data.
pub struct Indivisible;

/// If calls on it wait until all is transferred: whether it is a socket. A batch's may be of any type.
fn is_blocking_socket(descriptor: i64, is_batch: bool) -> Option<bool> {
    // SAFETY: the structure consists of integers, and only that is written.
    let (flags, mode) = unsafe {
        let mut status: libc::stat = std::mem::zeroed();
        syscall!(libc::SYS_fstat, descriptor, &raw mut status).ok()?;
        (syscall!(libc::SYS_fcntl, descriptor, libc::F_GETFL).ok()? as i32, status.st_mode)
    };
    match mode & libc::S_IFMT {
        _ if flags & libc::O_NONBLOCK != 0 => None,
        libc::S_IFIFO => Some(false),
        _ => socket_option(descriptor, libc::SO_TYPE)
            .filter(|it| is_batch || it[0] == libc::SOCK_STREAM.into())
            .map(|_| true),
    }
}

/// Whether a call of which only these `registers` are known may be a transfer that has ended after a part.
pub fn may_be_cut(registers: &Registers) -> bool {
    let [descriptor, length, result] = [REG_RDI, REG_RDX, REG_RAX].map(|name| registers[name as usize]);
    result > 0 && result != length && is_blocking_socket(descriptor, true).is_some()
}

/// # Safety
/// The kernel must just have sent or filled so many `messages`.
unsafe fn is_last_cut(messages: *const libc::mmsghdr, count: usize) -> bool {
    // SAFETY: the caller says so.
    unsafe {
        let last = messages.add(count - 1).read();
        Bytes::Pieces(last.msg_hdr.msg_iov, last.msg_hdr.msg_iovlen).after(last.msg_len as usize).is_some()
    }
}

impl Bytes {
    /// The next piece after so many, if there is one.
    ///
    /// # Safety
    /// The kernel must have accepted them for a call that has not returned.
    unsafe fn after(&self, mut done: usize) -> Option<iovec> {
        let of_file;
        let pieces = match *self {
            Bytes::Buffer(ref only) => std::slice::from_ref(only),
            Bytes::Pieces(_, 0) => &[],
            // SAFETY: the caller says so.
            Bytes::Pieces(first, count) => unsafe { std::slice::from_raw_parts(first, count) },
            Bytes::OfFile([.., length]) => {
                of_file = [iovec { iov_base: std::ptr::null_mut(), iov_len: length }];
                &of_file
            }
        };
        for piece in pieces {
            if done < piece.iov_len {
                return Some(iovec { iov_base: piece.iov_base.wrapping_byte_add(done), iov_len: piece.iov_len - done });
            }
            done -= piece.iov_len;
        }
        None
    }
}

impl Transfer {
    /// None unless the call of this `number` has been cut short.
    ///
    /// # Safety
    /// The `registers` must be those with which the calling thread has just left that call.
    pub unsafe fn find(number: i64, registers: &Registers) -> Option<Result<Transfer, Indivisible>> {
        use libc::{SYS_recvfrom, SYS_recvmmsg, SYS_recvmsg, SYS_sendmmsg};
        let [descriptor, second, third, fourth, sixth, result] =
            [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R9, REG_RAX].map(|name| registers[name as usize]);
        let done = usize::try_from(result).ok().filter(|it| *it > 0)?;
        let buffer = Bytes::Buffer(iovec { iov_base: second as _, iov_len: third as usize });
        let (pieces, mut takes_control) = (Bytes::Pieces(second as _, third as u32 as usize), false);
        let (bytes, flags) = match number {
            libc::SYS_write => (buffer, 0),
            libc::SYS_writev => (pieces, 0),
            libc::SYS_pwritev2 if sixth as i32 & libc::RWF_NOWAIT == 0 => (pieces, 0),
            libc::SYS_sendto | libc::SYS_recvfrom | libc::SYS_sendmmsg | libc::SYS_recvmmsg => (buffer, fourth as i32),
            libc::SYS_sendfile => (Bytes::OfFile([second, third, fourth].map(|it| it as usize)), 0),
            libc::SYS_sendmsg | libc::SYS_recvmsg => {
                // SAFETY: the kernel has just read it.
                let message = unsafe { (second as *const msghdr).read_unaligned() };
                takes_control = number == SYS_recvmsg && !message.msg_control.is_null();
                (Bytes::Pieces(message.msg_iov, message.msg_iovlen), third as i32)
            }
            _ => return None,
        };
        let (is_batch, is_receive) = (
            [SYS_sendmmsg, SYS_recvmmsg].contains(&number),
            [SYS_recvfrom, SYS_recvmsg, SYS_recvmmsg].contains(&number),
        );
        let is_socket =
            is_blocking_socket(descriptor, is_batch).filter(|_| flags & (MSG_DONTWAIT | libc::MSG_OOB) == 0)?;
        let waits_for_all = !is_receive || flags & MSG_WAITALL != 0;
        if is_batch {
            let lacks_messages = done < third as u32 as usize && flags & libc::MSG_WAITFORONE == 0;
            // SAFETY: the caller says so.
            return (lacks_messages || waits_for_all && unsafe { is_last_cut(second as _, done) })
                .then_some(Err(Indivisible));
        }
        // SAFETY: likewise.
        unsafe { bytes.after(done) }.filter(|_| waits_for_all && (is_socket || number != libc::SYS_sendfile))?;
        if takes_control || flags & libc::MSG_PEEK != 0 {
            return Some(Err(Indivisible));
        }
        Some(Ok(Transfer { descriptor, is_socket, is_receive, flags, bytes, done }))
    }

    /// Gives the count in all, once that is whole or the kernel would have stopped too. The program blocks the signals of this `mask`.
    ///
    /// # Safety
    /// The call must not have returned to the program.
    pub unsafe fn finish(mut self, mask: u64) -> usize {
        let option = if self.is_receive { libc::SO_RCVTIMEO } else { libc::SO_SNDTIMEO };
        let limit = socket_option(self.descriptor, option).filter(|it| *it != [0; 2]);
        let mut left = limit.map(|[seconds, microseconds]| [seconds, microseconds * 1000]);
        // SAFETY: the caller says so.
        while let Some(piece) = unsafe { self.bytes.after(self.done) }.filter(|_| self.becomes_ready(&mut left, mask)) {
            // SAFETY: likewise.
            match unsafe { self.move_some(piece) } {
                Ok(count @ 1..) => self.done += count as usize,
                Err(Errno(libc::EAGAIN)) => {}
                _ => break,
            }
        }
        self.done
    }

    /// False if the time that is `left` runs out, one of the program's handlers runs, or the program's next call is to get an error.
    fn becomes_ready(&self, left: &mut Option<[i64; 2]>, mask: u64) -> bool {
        let events = if self.is_receive { libc::POLLIN } else { libc::POLLOUT };
        let mut wait = libc::pollfd { fd: self.descriptor as i32, events, revents: 0 };
        let limit = left.as_mut().map_or(std::ptr::null_mut(), std::ptr::from_mut);
        loop {
            let stops = times_stopped();
            // SAFETY: the kernel uses one of each.
            match unsafe { syscall!(libc::SYS_ppoll, &raw mut wait, 1, limit, &raw const mask, 8) } {
                Err(Errno(libc::EINTR)) if times_stopped() != stops => {}
                ready => return ready == Ok(1) && wait.revents & libc::POLLERR == 0,
            }
        }
    }

    /// No more than the descriptor takes or gives at once.
    ///
    /// # Safety
    /// The `piece` must be of this transfer.
    unsafe fn move_some(&self, iovec { iov_base, iov_len }: iovec) -> Result<u64, Errno> {
        let (to, flags, little) =
            (self.descriptor, self.flags & !MSG_WAITALL | MSG_DONTWAIT, iov_len.min(libc::PIPE_BUF));
        // SAFETY: the caller says so.
        unsafe {
            match self.bytes {
                Bytes::OfFile([from, position, _]) => syscall!(libc::SYS_sendfile, to, from, position, little),
                _ if self.is_receive => syscall!(libc::SYS_recvfrom, to, iov_base, iov_len, flags, 0, 0),
                _ if self.is_socket => {
                    syscall!(libc::SYS_sendto, to, iov_base, iov_len, flags & !libc::MSG_FASTOPEN | MSG_NOSIGNAL, 0, 0)
                }
                _ => syscall!(libc::SYS_write, to, iov_base, little),
            }
        }
    }
}
