//! What event loops are made of: `epoll` sets, `eventfd`s, and pairs of sockets whose ends the process has both.
//!
//! The image has `/dev/null` in the place of each. The steps that make them again reach a restored process as part of its memory.

use std::ffi::c_int;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use holdfast_image_format::syscall;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, epoll};
use rustix::io::{Errno, Result};

use crate::error::{Context, Failure};
use crate::procfs::{self, NumberedPath};

/// The options of a socket that change what its calls do. All must be off.
const OPTIONS: [c_int; 3] = [libc::SO_RCVTIMEO, libc::SO_SNDTIMEO, libc::SO_PASSCRED];
const UNREAD_MAX: usize = 4096;

#[derive(Clone, Copy, PartialEq)]
#[repr(u32)]
enum Kind {
    Set,
    /// With its count, and whether it is a semaphore.
    Counter,
    /// With the other end.
    Pair,
    /// Of that descriptor.
    Duplicate,
    /// A socket's buffer has that size.
    Room,
    /// So many bytes have been written to a socket: the words of the steps that follow.
    Unread,
    Word,
    /// A set has that descriptor, with those events and data.
    Watch,
}

#[derive(Clone, Copy)]
struct Step(Kind, RawFd, [u64; 3]);

/// Only the capturing thread takes the lock.
static STEPS: Mutex<(usize, [Step; 1 << 14])> = Mutex::new((0, [Step(Kind::Set, 0, [0; 3]); _]));
/// The inodes of the last pair whose first end had each number.
static PAIRS: [[AtomicU64; 2]; 1024] = [const { [const { AtomicU64::new(0) }; _] }; _];

fn borrowed(number: RawFd) -> BorrowedFd<'static> {
    // SAFETY: a call on one that is not open only fails.
    unsafe { BorrowedFd::borrow_raw(number) }
}

fn inode(number: RawFd) -> Option<u64> {
    rustix::fs::fstat(borrowed(number)).ok().map(|status| status.st_ino)
}

/// # Safety
/// As for libc's.
#[unsafe(no_mangle)]
unsafe extern "C" fn socketpair(domain: c_int, kind: c_int, protocol: c_int, ends: *mut [c_int; 2]) -> c_int {
    // SAFETY: the caller gives room for both ends, and every thread has an `errno`.
    unsafe {
        if let Err(errno) = syscall!(libc::SYS_socketpair, domain, kind, protocol, ends) {
            *libc::__errno_location() = errno.0;
            return -1;
        }
        if (domain, kind & !(libc::SOCK_CLOEXEC | libc::SOCK_NONBLOCK)) == (libc::AF_UNIX, libc::SOCK_STREAM) {
            let noted = &PAIRS[(*ends)[0] as usize % PAIRS.len()];
            noted.iter().zip(*ends).for_each(|(noted, end)| noted.store(inode(end).unwrap_or(0), Relaxed));
        }
    }
    0
}

/// The inode of a socket's other end.
pub fn peer_of(socket: u64) -> Option<u64> {
    let mut pairs = PAIRS.iter().map(|pair| pair.each_ref().map(|end| end.load(Relaxed)));
    pairs.find(|pair| pair.contains(&socket)).map(|[first, second]| first ^ second ^ socket)
}

fn add(kind: Kind, number: RawFd, values: [u64; 3]) -> Option<()> {
    let (count, steps) = &mut *STEPS.lock().ok()?;
    *steps.get_mut(*count)? = Step(kind, number, values);
    *count += 1;
    Some(())
}

pub fn begin_survey() {
    STEPS.lock().expect("a panic aborts").0 = 0;
}

pub fn note_duplicate(number: RawFd, original: RawFd) -> Option<()> {
    let is_object = STEPS.lock().is_ok_and(|noted| noted.1[..noted.0].iter().any(|step| step.1 == original));
    if is_object { add(Kind::Duplicate, number, [original as u64, 0, 0]) } else { Some(()) }
}

/// For the anonymous inode of that `name`. None if it cannot be made again. A set may watch only what `is_saved`.
pub fn note(number: RawFd, name: &[u8], is_saved: impl Fn(RawFd) -> bool, room: &mut [u8]) -> Option<()> {
    let length = room.len();
    let text = procfs::read(NumberedPath::of_details(number).get(), room).ok().filter(|it| it.len() < length)?;
    let text = str::from_utf8(text).ok()?;
    let field = |text: &str, name: &str, radix| {
        u64::from_str_radix(text.split_once(name)?.1.split_ascii_whitespace().next()?, radix).ok()
    };
    if name == b"anon_inode:[eventfd]" {
        let values = [field(text, "eventfd-count:", 16)?, field(text, "eventfd-semaphore:", 10)?, 0];
        return add(Kind::Counter, number, values);
    }
    (name == b"anon_inode:[eventpoll]").then(|| add(Kind::Set, number, [0; 3]))??;
    text.lines().filter(|line| line.starts_with("tfd:")).try_for_each(|line| {
        let watched = field(line, "tfd:", 10)?;
        (is_saved(watched as RawFd) && inode(watched as RawFd)? == field(line, "ino:", 16)?).then_some(())?;
        add(Kind::Watch, number, [watched, field(line, "events:", 16)?, field(line, "data:", 16)?])
    })
}

/// For one end of a pair, with the lowest number of the other. None if it cannot be made again.
pub fn note_socket(number: RawFd, peer: RawFd) -> Option<()> {
    let option = |name: c_int| {
        let (mut value, mut length) = ([0_u64; 2], 16_u32);
        // SAFETY: the kernel writes at most so many bytes.
        unsafe { syscall!(libc::SYS_getsockopt, number, libc::SOL_SOCKET, name, value.as_mut_ptr(), &raw mut length) }
            .ok()
            .map(|_| value)
    };
    let mut watched = [PollFd::from_borrowed_fd(borrowed(number), PollFlags::RDHUP | PollFlags::PRI)];
    let is_whole = rustix::event::poll(&mut watched, Some(&Timespec::default())) == Ok(0);
    (is_whole && OPTIONS.into_iter().all(|name| option(name) == Some([0; 2]))).then_some(())?;
    if number < peer {
        add(Kind::Pair, number, [peer as u64, 0, 0])?;
    }
    add(Kind::Room, number, [option(libc::SO_SNDBUF)?[0], 0, 0])?;
    let (mut words, length) = ([0; UNREAD_MAX / 8], rustix::io::ioctl_fionread(borrowed(number)).ok()?);
    if length > 0 {
        (peek(number, &mut words)? == length).then(|| add(Kind::Unread, peer, [length, 0, 0]))??;
        words[..length.div_ceil(8) as usize].iter().try_for_each(|&word| add(Kind::Word, peer, [word, 0, 0]))?;
    }
    Some(())
}

/// None if descriptors come with the bytes.
fn peek(socket: RawFd, into: &mut [u64]) -> Option<u64> {
    let mut piece = libc::iovec { iov_base: into.as_mut_ptr().cast(), iov_len: size_of_val(into) };
    // SAFETY: a message may be all zeros, and the kernel writes only that piece.
    unsafe {
        let mut message = libc::msghdr { msg_iov: &raw mut piece, msg_iovlen: 1, ..std::mem::zeroed() };
        let length = syscall!(libc::SYS_recvmsg, socket, &raw mut message, libc::MSG_PEEK | libc::MSG_DONTWAIT).ok()?;
        (message.msg_flags & libc::MSG_CTRUNC == 0).then_some(length)
    }
}

/// The placeholder has the flags.
fn put_at(object: BorrowedFd, number: RawFd) -> Result<()> {
    let flags = rustix::io::fcntl_getfd(borrowed(number))?;
    rustix::io::retry_on_intr(|| rustix::fs::fcntl_setfl(object, rustix::fs::fcntl_getfl(borrowed(number))?))?;
    // SAFETY: only the placeholder is closed.
    unsafe { syscall!(libc::SYS_dup2, object.as_raw_fd(), number) }.or(Err(Errno::BADF))?;
    rustix::io::fcntl_setfd(borrowed(number), flags)
}

fn take(Step(kind, number, [first, second, third]): Step, following: &[Step]) -> Result<()> {
    let put = |object: OwnedFd, number| put_at(borrowed(object.as_raw_fd()), number);
    match kind {
        Kind::Set => put(epoll::create(epoll::CreateFlags::empty())?, number),
        Kind::Counter => {
            put(rustix::event::eventfd(0, EventfdFlags::from_bits_retain(second as u32))?, number)?;
            rustix::io::write(borrowed(number), &first.to_ne_bytes()).map(drop)
        }
        // SAFETY: there is room for both ends, which are new.
        Kind::Pair => unsafe {
            let mut ends = [0; 2];
            (socketpair(libc::AF_UNIX, libc::SOCK_STREAM, 0, &raw mut ends) == 0).then_some(()).ok_or(Errno::MFILE)?;
            ends.into_iter().zip([number, first as RawFd]).try_for_each(|(end, at)| put(OwnedFd::from_raw_fd(end), at))
        },
        Kind::Duplicate => put_at(borrowed(first as RawFd), number),
        Kind::Room => {
            // The kernel doubles it.
            let half = (first / 2) as c_int;
            // SAFETY: it reads one integer.
            let _ = unsafe {
                syscall!(libc::SYS_setsockopt, number, libc::SOL_SOCKET, libc::SO_SNDBUF, &raw const half, 4)
            };
            Ok(())
        }
        Kind::Unread => {
            let mut bytes = [[0; 8]; UNREAD_MAX / 8];
            bytes.iter_mut().zip(following).for_each(|(to, step)| *to = step.2[0].to_ne_bytes());
            rustix::io::write(borrowed(number), &bytes.as_flattened()[..first as usize]).map(drop)
        }
        Kind::Word => Ok(()),
        Kind::Watch => {
            let (data, events) = (epoll::EventData::new_u64(third), epoll::EventFlags::from_bits_retain(second as u32));
            epoll::add(borrowed(number), borrowed(first as RawFd), data, events)
        }
    }
}

pub fn restore() -> std::result::Result<(), Failure> {
    let (count, steps) = &*STEPS.lock().expect("a panic aborts");
    let those = |are_watches| (0..*count).filter(move |&at| (steps[at].0 == Kind::Watch) == are_watches);
    those(false)
        .chain(those(true))
        .try_for_each(|at| take(steps[at], &steps[at + 1..]))
        .to("make an event loop's descriptors")
}
