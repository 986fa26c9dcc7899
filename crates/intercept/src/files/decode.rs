//! From a system call's registers to what it means. Past this module, file calls are safe Rust.

use holdfast_files::wire::Timestamp;
use libc::{AT_FDCWD, c_char, c_int, c_long};
use rustix::io::Errno;
use std::ffi::CStr;
use std::ops::RangeInclusive;

use super::descriptors::{Operation, is_ours};
use super::locks::LockCall;
use super::names::{Name, NameOperation};
use super::structures::StatusInto;
use crate::kernel::Arguments;

pub(super) enum Call<'a> {
    OnDescriptor(c_int, Operation<'a>),
    OnName(Name<'a>, NameOperation<'a>),
    Lock(c_int, LockCall<'a>),
    WorkingFolder(&'a mut [u8]),
    /// The kernel is about to close these descriptors, some of which may be ours.
    Replacing(RangeInclusive<u32>),
    /// `fchdir` to a descriptor of the kernel's.
    LocalFolder(c_int),
    /// `getdents64` on one.
    LocalListing(c_int, &'a mut [u8]),
    /// `sync`, or `syncfs` of a job file.
    Sync,
    /// `umask`.
    Mask(u32),
    Fails(Errno),
}

/// What the call means, unless it is certainly the kernel's alone.
///
/// # Safety
/// The arguments must be valid for the call, and the result must not outlive it.
#[inline]
pub(super) unsafe fn decode<'a>(number: c_long, arguments: Arguments) -> Option<Call<'a>> {
    let [a, b, c, ..] = arguments;
    let ours = |argument: usize| is_ours(argument as c_int);
    // SAFETY: the caller says so.
    unsafe {
        match number {
            libc::SYS_mmap => on_mapping(arguments),
            libc::SYS_getcwd => Some(Call::WorkingFolder(bytes(a, b))),
            libc::SYS_fchdir if !ours(a) => Some(Call::LocalFolder(a as c_int)),
            libc::SYS_getdents64 if !ours(a) => Some(Call::LocalListing(a as c_int, bytes(b, c))),
            libc::SYS_dup2 | libc::SYS_dup3 if !ours(a) && ours(b) => Some(Call::Replacing(b as u32..=b as u32)),
            libc::SYS_close_range if c as u32 & libc::CLOSE_RANGE_CLOEXEC == 0 => {
                Some(Call::Replacing(a as u32..=b as u32))
            }
            libc::SYS_flock | libc::SYS_fcntl
                if ours(a)
                    && let Some(call) = LockCall::decode(number, arguments) =>
            {
                Some(Call::Lock(a as c_int, call))
            }
            libc::SYS_umask => Some(Call::Mask(a as u32)),
            libc::SYS_sync => Some(Call::Sync),
            libc::SYS_syncfs if ours(a) => Some(Call::Sync),
            // On these errors callers fall back to reading and writing.
            libc::SYS_splice if ours(a) || ours(c) => Some(Call::Fails(Errno::INVAL)),
            libc::SYS_ioctl
                if b as u32 == libc::FICLONE as u32 && (ours(a) || ours(c))
                    || b as u32 == libc::FICLONERANGE as u32 && ours(a) =>
            {
                Some(Call::Fails(Errno::OPNOTSUPP))
            }
            _ => match ours(a).then(|| on_descriptor(number, arguments)).flatten() {
                Some(operation) => Some(Call::OnDescriptor(a as c_int, operation)),
                None => on_name(number, arguments),
            },
        }
    }
}

fn on_mapping<'a>([address, length, access, flags, descriptor, offset]: Arguments) -> Option<Call<'a>> {
    let (access, flags, descriptor) = (access as c_int, flags as c_int, descriptor as c_int);
    let operation = Operation::Map { address, length, access, flags, offset: offset as u64 };
    (flags & libc::MAP_ANONYMOUS == 0 && is_ours(descriptor)).then_some(Call::OnDescriptor(descriptor, operation))
}

/// # Safety
/// As for [`decode`].
unsafe fn on_descriptor<'a>(number: c_long, [_, b, c, d, e, f]: Arguments) -> Option<Operation<'a>> {
    use Operation::*;
    let unless_current = (d as i64 != -1).then_some(d as i64);
    // SAFETY: each arm uses the arguments as the kernel would.
    Some(unsafe {
        let is_empty = |path: usize| path == 0 || *(path as *const u8) == 0;
        let pieces = || list(b, c).map(|piece| bytes(piece.iov_base as usize, piece.iov_len)).collect();
        let pieces_out = || list(b, c).map(|piece| view(piece.iov_base as usize, piece.iov_len)).collect();
        match number {
            libc::SYS_read => Read { into: vec![bytes(b, c)], at: None },
            libc::SYS_pread64 => Read { into: vec![bytes(b, c)], at: Some(d as i64) },
            libc::SYS_readv => Read { into: pieces(), at: None },
            libc::SYS_preadv | libc::SYS_preadv2 => Read { into: pieces(), at: unless_current },
            libc::SYS_write => Write { from: vec![view(b, c)], at: None, flags: 0 },
            libc::SYS_pwrite64 => Write { from: vec![view(b, c)], at: Some(d as i64), flags: 0 },
            libc::SYS_writev => Write { from: pieces_out(), at: None, flags: 0 },
            libc::SYS_pwritev => Write { from: pieces_out(), at: Some(d as i64), flags: 0 },
            libc::SYS_pwritev2 => Write { from: pieces_out(), at: unless_current, flags: f as c_int },
            libc::SYS_lseek => Seek { offset: b as i64, from: c as c_int },
            libc::SYS_close => Close,
            libc::SYS_fstat => Status(stat(b)),
            libc::SYS_newfstatat if is_empty(b) && d as c_int & libc::AT_EMPTY_PATH != 0 => Status(stat(c)),
            libc::SYS_statx if is_empty(b) && c as c_int & libc::AT_EMPTY_PATH != 0 => Status(statx(e)),
            libc::SYS_fstatfs => Space(&mut *(b as *mut libc::statfs)),
            libc::SYS_getdents64 => List(bytes(b, c)),
            libc::SYS_ftruncate => Resize { size: b as i64, grow_only: false },
            libc::SYS_fallocate if b as c_int == 0 => {
                Resize { size: (c as i64).saturating_add(d as i64), grow_only: true }
            }
            libc::SYS_fallocate => Fail(Errno::OPNOTSUPP),
            libc::SYS_fsync | libc::SYS_fdatasync => Persist,
            libc::SYS_sync_file_range => Advise,
            libc::SYS_ioctl if b as u32 == libc::FIONREAD as u32 => CountUnread(&mut *(c as *mut c_int)),
            libc::SYS_fchmod => SetMode(b as u32),
            libc::SYS_fchown => Fail(Errno::PERM),
            libc::SYS_utimensat if b == 0 => SetTimes(times(c, 1)),
            libc::SYS_fchdir => Enter,
            libc::SYS_dup => Duplicate { at_least: 0, close_on_exec: false },
            libc::SYS_dup2 => DuplicateTo { target: b as c_int, close_on_exec: false },
            libc::SYS_dup3 => DuplicateTo { target: b as c_int, close_on_exec: c as c_int & libc::O_CLOEXEC != 0 },
            libc::SYS_fcntl => match b as c_int {
                libc::F_DUPFD => Duplicate { at_least: c as c_int, close_on_exec: false },
                libc::F_DUPFD_CLOEXEC => Duplicate { at_least: c as c_int, close_on_exec: true },
                libc::F_GETFL => GetFlags,
                libc::F_SETFL => SetFlags(c as c_int),
                _ => return None,
            },
            _ => return None,
        }
    })
}

/// # Safety
/// As for [`decode`].
#[inline]
unsafe fn on_name<'a>(number: c_long, arguments: Arguments) -> Option<Call<'a>> {
    use NameOperation::*;
    let [_, b, c, d, e, _] = arguments;
    let follows = |flags: usize| flags as c_int & libc::AT_SYMLINK_NOFOLLOW == 0;
    // SAFETY: each arm uses the arguments as the kernel would.
    let (name, operation) = unsafe {
        // A missing or empty path is left to the kernel, which knows what that means to each call.
        let name = |folder, argument: usize| {
            let text = (arguments[argument] as *const c_char).as_ref().map(|first| CStr::from_ptr(first).to_bytes());
            text.filter(|text| !text.is_empty()).map(|text| Name { folder, text, argument })
        };
        let path = |argument| name(AT_FDCWD, argument);
        let at = |argument: usize| name(arguments[argument - 1] as c_int, argument);
        match number {
            libc::SYS_open => (path(0)?, Open { flags: b as c_int, mode: c as u32 }),
            libc::SYS_openat => (at(1)?, Open { flags: c as c_int, mode: d as u32 }),
            // It asks for more than `openat` can do. Callers fall back to that, as they do before Linux 5.6.
            libc::SYS_openat2 => (at(1)?, Unsupported(Errno::NOSYS)),
            libc::SYS_creat => {
                (path(0)?, Open { flags: libc::O_CREAT | libc::O_WRONLY | libc::O_TRUNC, mode: b as u32 })
            }
            libc::SYS_stat => (path(0)?, Status { follow: true, into: stat(b) }),
            libc::SYS_lstat => (path(0)?, Status { follow: false, into: stat(b) }),
            libc::SYS_newfstatat => (at(1)?, Status { follow: follows(d), into: stat(c) }),
            libc::SYS_statx => (at(1)?, Status { follow: follows(c), into: statx(e) }),
            libc::SYS_statfs => (path(0)?, Space(&mut *(b as *mut libc::statfs))),
            libc::SYS_access => (path(0)?, Access { mode: b as u32, follow: true }),
            libc::SYS_faccessat => (at(1)?, Access { mode: c as u32, follow: true }),
            libc::SYS_faccessat2 => (at(1)?, Access { mode: c as u32, follow: follows(d) }),
            libc::SYS_readlink => (path(0)?, ReadLink(bytes(b, c))),
            libc::SYS_readlinkat => (at(1)?, ReadLink(bytes(c, d))),
            libc::SYS_chdir => (path(0)?, Enter),
            libc::SYS_truncate => (path(0)?, Resize(b as i64)),
            libc::SYS_mkdir => (path(0)?, MakeFolder(b as u32)),
            libc::SYS_mkdirat => (at(1)?, MakeFolder(c as u32)),
            libc::SYS_mknodat => (at(1)?, MakeSpecial),
            libc::SYS_rmdir => (path(0)?, Remove { folder: true }),
            libc::SYS_unlink => (path(0)?, Remove { folder: false }),
            libc::SYS_unlinkat => (at(1)?, Remove { folder: c as c_int & libc::AT_REMOVEDIR != 0 }),
            libc::SYS_rename => (path(1)?, Rename { from: path(0)?, flags: 0 }),
            libc::SYS_renameat => (at(3)?, Rename { from: at(1)?, flags: 0 }),
            libc::SYS_renameat2 => (at(3)?, Rename { from: at(1)?, flags: e as u32 }),
            libc::SYS_link => (path(1)?, Link { from: path(0)?, flags: 0 }),
            libc::SYS_linkat => (at(3)?, Link { from: at(1)?, flags: e as u32 }),
            libc::SYS_symlink => (path(1)?, Symlink(path(0)?.text)),
            libc::SYS_symlinkat => (at(2)?, Symlink(path(0)?.text)),
            libc::SYS_chmod => (path(0)?, SetMode(b as u32)),
            libc::SYS_fchmodat => (at(1)?, SetMode(c as u32)),
            libc::SYS_utime => (path(0)?, SetTimes { follow: true, times: whole_seconds(b) }),
            libc::SYS_utimes => (path(0)?, SetTimes { follow: true, times: times(b, 1000) }),
            libc::SYS_utimensat => (at(1)?, SetTimes { follow: follows(d), times: times(c, 1) }),
            libc::SYS_chown | libc::SYS_lchown => (path(0)?, Unsupported(Errno::PERM)),
            libc::SYS_fchownat => (at(1)?, Unsupported(Errno::PERM)),
            libc::SYS_listxattr | libc::SYS_getxattr | libc::SYS_setxattr => (path(0)?, Unsupported(Errno::NOTSUP)),
            libc::SYS_llistxattr | libc::SYS_lgetxattr => (path(0)?, Unsupported(Errno::NOTSUP)),
            _ => return None,
        }
    };
    Some(Call::OnName(name, operation))
}

/// # Safety
/// `address` must have room for `length` bytes, for as long as `'a`.
unsafe fn bytes<'a>(address: usize, length: usize) -> &'a mut [u8] {
    // SAFETY: the caller says so.
    if length == 0 { &mut [] } else { unsafe { std::slice::from_raw_parts_mut(address as *mut u8, length) } }
}

/// # Safety
/// `address` must hold `length` bytes, for as long as `'a`.
unsafe fn view<'a>(address: usize, length: usize) -> &'a [u8] {
    // SAFETY: the caller says so.
    if length == 0 { &[] } else { unsafe { std::slice::from_raw_parts(address as *const u8, length) } }
}

/// # Safety
/// `address` must hold `count` of `iovec`, while the iterator lasts.
unsafe fn list(address: usize, count: usize) -> impl Iterator<Item = libc::iovec> {
    // SAFETY: the caller says so.
    (0..count as c_int).map(move |index| unsafe { (address as *const libc::iovec).add(index as usize).read() })
}

/// # Safety
/// `address` must have room for a `stat`, for as long as `'a`.
unsafe fn stat<'a>(address: usize) -> StatusInto<'a> {
    // SAFETY: the caller says so.
    StatusInto::Stat(unsafe { &mut *(address as *mut libc::stat) })
}

/// # Safety
/// `address` must have room for a `statx`, for as long as `'a`.
unsafe fn statx<'a>(address: usize) -> StatusInto<'a> {
    // SAFETY: the caller says so.
    StatusInto::Statx(unsafe { &mut *(address as *mut libc::statx) })
}

const NOW: [Timestamp; 2] = [(0, libc::UTIME_NOW); 2];

/// Two pairs of seconds and a fraction in units of `nanoseconds`, or none for now.
///
/// # Safety
/// `address` must be null or hold two such pairs.
unsafe fn times(address: usize, nanoseconds: i64) -> [Timestamp; 2] {
    // SAFETY: the caller says so.
    let given = unsafe { (address as *const [[i64; 2]; 2]).as_ref() };
    given.map_or(NOW, |pairs| pairs.map(|[seconds, fraction]| (seconds, fraction.saturating_mul(nanoseconds))))
}

/// # Safety
/// `address` must be null or hold a `utimbuf`.
unsafe fn whole_seconds(address: usize) -> [Timestamp; 2] {
    // SAFETY: the caller says so.
    unsafe { (address as *const [i64; 2]).as_ref() }.map_or(NOW, |pair| pair.map(|seconds| (seconds, 0)))
}
