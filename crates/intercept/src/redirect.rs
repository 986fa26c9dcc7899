//! Makes libc's wrappers of system calls jump to ours.
//!
//! Each wrapper is replaced whole, so nothing ever returns into the bytes that are overwritten. glibc starts every
//! function on a 16-byte boundary, which leaves room for the jump and lets one store write it.

use libc::{AT_FDCWD, c_char, c_long};
use rustix::io::Errno;
use rustix::mm::{MprotectFlags, mprotect};
use std::arch::x86_64::{__m128i, _mm_loadu_si128};
use std::ffi::CStr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::files;
use crate::kernel::{Arguments, returned};
use crate::settings::NICENESS_BASE;
use crate::system_calls::dispatch;

const PAGE: usize = 4096;
const CWD: usize = AT_FDCWD as usize;

/// Every replacement takes as many integers as any caller passes, and ignores those that it was not given.
type Replacement = holdfast_rank::stack::EntryPoint;

/// A replacement that is `$body`, a `Result<usize>`, with its arguments bound to the patterns.
macro_rules! replacement {
    (|$($argument:pat_param),*| $body:expr) => {
        holdfast_rank::entry_point!(|a: usize, b: usize, c: usize, d: usize, e: usize, f: usize, g: usize| {
            let [$($argument,)* ..] = [a, b, c, d, e, f, g];
            // SAFETY: the caller keeps the contract of the function that this replaces.
            returned(unsafe { $body })
        })
    };
}

/// A replacement for a wrapper that has the arguments of its system call.
macro_rules! same {
    ($number:ident) => {
        replacement!(|a, b, c, d, e, f| dispatch(libc::$number, [a, b, c, d, e, f]))
    };
}

/// # Safety
/// As for the system call.
unsafe fn call<const N: usize>(number: c_long, given: [usize; N]) -> rustix::io::Result<usize> {
    let mut arguments: Arguments = [0; 6];
    arguments[..N].copy_from_slice(&given);
    // SAFETY: the caller says so.
    unsafe { dispatch(number, arguments) }
}

/// For a function that gives a pointer: null, with `errno` set, on failure.
fn or_null(result: rustix::io::Result<usize>) -> rustix::io::Result<usize> {
    Ok(returned(result).max(0) as usize)
}

/// libc's names, and what each becomes. Names of one function, such as `open` and `open64`, are listed once.
pub(crate) type Table = Vec<(&'static [&'static CStr], Replacement)>;

/// The calls on an open file.
#[rustfmt::skip]
fn on_descriptors() -> Table {
    use libc::*;
    vec![
        (&[c"close", c"__close_nocancel"], same!(SYS_close)),
        (&[c"close_range"], same!(SYS_close_range)),
        (&[c"read", c"__read_nocancel"], same!(SYS_read)),
        (&[c"write", c"__write_nocancel"], same!(SYS_write)),
        (&[c"pread", c"__pread64_nocancel"], same!(SYS_pread64)),
        (&[c"pwrite"], same!(SYS_pwrite64)),
        (&[c"readv"], same!(SYS_readv)),
        (&[c"writev"], same!(SYS_writev)),
        (&[c"preadv"], same!(SYS_preadv)),
        (&[c"pwritev"], same!(SYS_pwritev)),
        (&[c"preadv2"], replacement!(|fd, list, count, at, flags| call(SYS_preadv2, [fd, list, count, at, 0, flags]))),
        (&[c"pwritev2"], replacement!(|fd, list, count, at, flags| call(SYS_pwritev2, [fd, list, count, at, 0, flags]))),
        (&[c"sendfile"], same!(SYS_sendfile)),
        (&[c"splice"], same!(SYS_splice)),
        (&[c"copy_file_range"], same!(SYS_copy_file_range)),
        (&[c"lseek"], same!(SYS_lseek)),
        (&[c"mmap"], same!(SYS_mmap)),
        (&[c"dup"], same!(SYS_dup)),
        (&[c"dup2"], same!(SYS_dup2)),
        (&[c"dup3"], same!(SYS_dup3)),
        (&[c"fcntl"], same!(SYS_fcntl)),
        (&[c"flock"], same!(SYS_flock)),
        (&[c"fsync"], same!(SYS_fsync)),
        (&[c"fdatasync"], same!(SYS_fdatasync)),
        (&[c"sync_file_range"], same!(SYS_sync_file_range)),
        (&[c"ioctl"], same!(SYS_ioctl)),
        (&[c"syncfs"], same!(SYS_syncfs)),
        (&[c"sync"], same!(SYS_sync)),
        (&[c"ftruncate"], same!(SYS_ftruncate)),
        (&[c"fallocate"], same!(SYS_fallocate)),
        (&[c"posix_fallocate", c"posix_fallocate64"], replacement!(|fd, at, length| {
            call(SYS_fallocate, [fd, 0, at, length]).or_else(|error| Ok(error.raw_os_error() as usize))
        })),
        (&[c"getdents64"], same!(SYS_getdents64)),
        (&[c"fstat"], same!(SYS_fstat)),
        (&[c"fstatfs"], same!(SYS_fstatfs)),
        (&[c"fchmod"], same!(SYS_fchmod)),
        (&[c"fchown"], same!(SYS_fchown)),
        (&[c"futimens"], replacement!(|fd, times| call(SYS_utimensat, [fd, 0, times]))),
        (&[c"futimes"], replacement!(|fd, times| set_times(fd, 0, times, 0))),
        (&[c"fchdir"], same!(SYS_fchdir)),
    ]
}

/// The calls that may take or give a path.
#[rustfmt::skip]
fn on_names() -> Table {
    use libc::*;
    vec![
        (&[c"open", c"__open_nocancel"], same!(SYS_open)),
        (&[c"openat"], same!(SYS_openat)),
        (&[c"openat2"], same!(SYS_openat2)),
        (&[c"creat"], same!(SYS_creat)),
        (&[c"truncate"], same!(SYS_truncate)),
        (&[c"fstatat"], same!(SYS_newfstatat)),
        // What programs built before glibc 2.33 call for `stat` and its kin.
        (&[c"__xstat"], replacement!(|_, path, into| call(SYS_stat, [path, into]))),
        (&[c"__lxstat"], replacement!(|_, path, into| call(SYS_lstat, [path, into]))),
        (&[c"__fxstat"], replacement!(|_, fd, into| call(SYS_fstat, [fd, into]))),
        (&[c"__fxstatat"], replacement!(|_, fd, path, into, flags| call(SYS_newfstatat, [fd, path, into, flags]))),
        (&[c"__xmknodat"], replacement!(|_, fd, path, mode| call(SYS_mknodat, [fd, path, mode, 0]))),
        (&[c"stat"], same!(SYS_stat)),
        (&[c"lstat"], same!(SYS_lstat)),
        (&[c"statx"], same!(SYS_statx)),
        (&[c"statfs"], same!(SYS_statfs)),
        (&[c"access"], same!(SYS_access)),
        (&[c"faccessat"], replacement!(|fd, path, mode, flags| {
            call(if flags as c_int == 0 { SYS_faccessat } else { SYS_faccessat2 }, [fd, path, mode, flags])
        })),
        (&[c"readlink"], same!(SYS_readlink)),
        (&[c"readlinkat"], same!(SYS_readlinkat)),
        (&[c"mkdir"], same!(SYS_mkdir)),
        (&[c"mkdirat"], same!(SYS_mkdirat)),
        (&[c"mknodat"], same!(SYS_mknodat)),
        (&[c"rmdir"], same!(SYS_rmdir)),
        (&[c"unlink"], same!(SYS_unlink)),
        (&[c"unlinkat"], same!(SYS_unlinkat)),
        (&[c"rename"], same!(SYS_rename)),
        (&[c"renameat"], same!(SYS_renameat)),
        (&[c"renameat2"], same!(SYS_renameat2)),
        (&[c"link"], same!(SYS_link)),
        (&[c"linkat"], same!(SYS_linkat)),
        (&[c"symlink"], same!(SYS_symlink)),
        (&[c"symlinkat"], same!(SYS_symlinkat)),
        (&[c"chmod"], same!(SYS_chmod)),
        (&[c"fchmodat"], replacement!(|fd, path, mode, flags| set_mode_at(fd, path, mode, flags as c_int))),
        (&[c"chown"], same!(SYS_chown)),
        (&[c"lchown"], same!(SYS_lchown)),
        (&[c"fchownat"], same!(SYS_fchownat)),
        (&[c"utime"], same!(SYS_utime)),
        (&[c"utimes"], same!(SYS_utimes)),
        (&[c"utimensat"], same!(SYS_utimensat)),
        (&[c"lutimes"], replacement!(|path, times| set_times(CWD, path, times, AT_SYMLINK_NOFOLLOW))),
        (&[c"futimesat"], replacement!(|fd, path, times| set_times(fd, path, times, 0))),
        (&[c"listxattr"], same!(SYS_listxattr)),
        (&[c"llistxattr"], same!(SYS_llistxattr)),
        (&[c"lgetxattr"], same!(SYS_lgetxattr)),
        (&[c"getxattr"], same!(SYS_getxattr)),
        (&[c"setxattr"], same!(SYS_setxattr)),
        (&[c"chdir"], same!(SYS_chdir)),
        (&[c"getcwd"], replacement!(|into, size| or_null(working_folder(into, size)))),
        // libc would make these names from an address and the time.
        (&[c"mkstemp"], replacement!(|name| make_temporary(name, 0, Some(0)))),
        (&[c"mkostemp"], replacement!(|name, flags| make_temporary(name, 0, Some(flags)))),
        (&[c"mkstemps"], replacement!(|name, suffix| make_temporary(name, suffix, Some(0)))),
        (&[c"mkostemps"], replacement!(|name, suffix, flags| make_temporary(name, suffix, Some(flags)))),
        (&[c"mkdtemp"], replacement!(|name| or_null(make_temporary(name, 0, None).map(|_| name)))),
    ]
}

/// The calls about this process, and the one that can be any.
#[rustfmt::skip]
fn on_processes() -> Table {
    use libc::*;
    vec![
        (&[c"_exit"], same!(SYS_exit_group)),
        (&[c"umask"], same!(SYS_umask)),
        (&[c"uname"], same!(SYS_uname)),
        (&[c"kill"], same!(SYS_kill)),
        (&[c"tgkill"], same!(SYS_tgkill)),
        (&[c"getpgid"], same!(SYS_getpgid)),
        (&[c"getsid"], same!(SYS_getsid)),
        (&[c"sched_setaffinity"], same!(SYS_sched_setaffinity)),
        (&[c"sched_getscheduler"], same!(SYS_sched_getscheduler)),
        (&[c"sched_setscheduler"], same!(SYS_sched_setscheduler)),
        (&[c"sched_getparam"], same!(SYS_sched_getparam)),
        (&[c"sched_setparam"], same!(SYS_sched_setparam)),
        (&[c"getpriority"], replacement!(|kind, id| call(SYS_getpriority, [kind, id]).map(|it| NICENESS_BASE.wrapping_sub(it)))),
        (&[c"setpriority"], same!(SYS_setpriority)),
        (&[c"getrlimit"], replacement!(|resource, old| call(SYS_prlimit64, [0, resource, 0, old]))),
        (&[c"setrlimit"], replacement!(|resource, new| call(SYS_prlimit64, [0, resource, new]))),
        (&[c"prlimit"], same!(SYS_prlimit64)),
        // The child of a real vfork would change this process's table of files.
        (&[c"vfork"], replacement!(|_| crate::children::fork_for(files::children::Way::Vfork))),
        (&[c"pidfd_spawn"], replacement!(|a, b, c, d, e, f| crate::children::spawn_with_pidfd(false, [a, b, c, d, e, f]))),
        (&[c"pidfd_spawnp"], replacement!(|a, b, c, d, e, f| crate::children::spawn_with_pidfd(true, [a, b, c, d, e, f]))),
        (&[c"execve"], same!(SYS_execve)),
        (&[c"wait4"], same!(SYS_wait4)),
        (&[c"waitpid"], replacement!(|pid, status, options| call(SYS_wait4, [pid, status, options]))),
        (&[c"wait"], replacement!(|status| call(SYS_wait4, [usize::MAX, status]))),
        (&[c"waitid"], replacement!(|kind, id, into, options| call(SYS_waitid, [kind, id, into, options]))),
        (&[c"syscall"], replacement!(|number, a, b, c, d, e, f| dispatch(number as c_long, [a, b, c, d, e, f]))),
    ]
}

/// What glibc has gained since 2.28.
#[rustfmt::skip]
const NEWER: [&CStr; 13] = [
    c"__read_nocancel", c"__pread64_nocancel", c"close_range", c"tgkill", c"fstat", c"fstatat", c"stat",
    c"lstat", c"mknodat", c"__close_nocancel", c"openat2", c"pidfd_spawn", c"pidfd_spawnp",
];

static IS_INSTALLED: AtomicBool = AtomicBool::new(false);

/// libc's `fchmodat`, which has flags that the system call lacks.
///
/// # Safety
/// As for that function.
unsafe fn set_mode_at(folder: usize, path: usize, mode: usize, flags: libc::c_int) -> rustix::io::Result<usize> {
    // SAFETY: the caller says so, and the status consists of integers.
    unsafe {
        if flags & libc::AT_SYMLINK_NOFOLLOW != 0 {
            let mut status = std::mem::zeroed::<libc::stat>();
            call(libc::SYS_newfstatat, [folder, path, &raw mut status as usize, libc::AT_SYMLINK_NOFOLLOW as usize])?;
            if status.st_mode & libc::S_IFMT == libc::S_IFLNK {
                return Err(rustix::io::Errno::OPNOTSUPP);
            }
        }
        call(libc::SYS_fchmodat, [folder, path, mode])
    }
}

/// Whether this call is redirected only to be retried, even if the process is just attaching.
#[inline]
pub(crate) fn is_only_retried(number: c_long) -> bool {
    !IS_INSTALLED.load(Relaxed)
        && (holdfast_rank::supervision::is_supervised(number)
            || matches!(number, libc::SYS_read | libc::SYS_readv | libc::SYS_mmap))
}

/// Redirects every wrapper.
pub(crate) fn install() -> Result<(), String> {
    IS_INSTALLED.store(true, Relaxed);
    crate::cancellable::keep_numbers()?;
    redirect(&[on_descriptors(), on_names(), on_processes()].concat())
}

/// For a script's process at the launcher. `ftruncate` waits for its supervisor too, and so may have to be retried.
pub(crate) fn install_for_names() {
    let others = [on_descriptors(), on_processes()].concat().into_iter();
    let others = others.filter(|(names, _)| [c"ftruncate", c"kill"].contains(&names[0]));
    redirect(&Vec::from_iter(on_names().into_iter().chain(others))).ok();
}

/// For such a process whose input may be needed again.
pub(crate) fn install_for_reads() {
    redirect(&Vec::from_iter(on_descriptors().into_iter().filter(|(names, _)| names[0] == c"read"))).ok();
}

/// For a process that has not attached, such as a rank's child. A pause stops it too, which must cut no write short.
/// Nor must a signal make a call fail that waits for the supervisor of the seccomp filter.
pub(crate) fn install_for_writes() {
    // A thread may lie down before its process attaches, which is when a failure is reported.
    crate::cancellable::keep_numbers().ok();
    #[rustfmt::skip]
    let wanted = [
        c"fchmod", c"futimens", c"futimes", c"utime", c"utimes", c"utimensat", c"lutimes", c"futimesat",
        c"write", c"writev", c"pwrite", c"pwritev", c"pwritev2", c"pread", c"preadv", c"preadv2", c"lseek", c"ftruncate",
        c"kill", c"tgkill", c"open", c"openat", c"creat", c"truncate", c"mkdir", c"mkdirat", c"mknodat", c"rmdir",
        c"unlink", c"unlinkat", c"rename", c"renameat", c"renameat2", c"link", c"linkat", c"symlink", c"symlinkat",
        c"chmod", c"stat", c"lstat", c"fstatat", c"__xstat", c"__lxstat", c"__fxstatat", c"statx", c"access",
        c"faccessat", c"readlink", c"readlinkat", c"fchmodat", c"execve", c"fcntl", c"utime", c"utimes", c"utimensat",
        c"lutimes", c"futimesat", c"sendfile", c"copy_file_range",
    ];
    let all = on_descriptors().into_iter().chain(on_names()).chain(on_processes());
    redirect(&Vec::from_iter(all.filter(|(names, _)| wanted.contains(&names[0])))).ok();
    if crate::files::children::must_watch_reads() {
        let reads = on_descriptors().into_iter().filter(|(names, _)| [c"read", c"readv", c"mmap"].contains(&names[0]));
        redirect(&Vec::from_iter(reads)).ok();
    }
}

pub(crate) fn redirect(table: &Table) -> Result<(), String> {
    // Before glibc 2.34, libpthread had copies of some.
    for file in [&b"libc.so.6"[..], b"libpthread.so.0"].into_iter().filter_map(crate::loaded::path_of) {
        // SAFETY: this finds a library that is loaded, and runs nothing.
        let library = unsafe { libc::dlopen(file.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD) };
        let mut jumps = Vec::new();
        for (name, replacement) in table.iter().flat_map(|(names, new)| names.iter().map(|name| (*name, *new as usize)))
        {
            // SAFETY: the handle and the name are valid.
            let entry = if library.is_null() { 0 } else { unsafe { libc::dlsym(library, name.as_ptr()) as usize } };
            let entry = if entry == 0 && !library.is_null() && name == c"getdents64" {
                // SAFETY: likewise.
                let readdir = unsafe { libc::dlsym(library, c"readdir".as_ptr()) as usize };
                crate::listing::hidden_getdents(readdir, |entry| is_redirected(entry, replacement)).unwrap_or(0)
            } else {
                entry
            };
            if entry != 0 && entry % 16 == 0 {
                jumps.extend((!is_redirected(entry, replacement)).then_some((entry, replacement)));
            } else if !library.is_null() && (entry != 0 || !NEWER.contains(&name)) {
                return Err(format!("this libc's {name:?} is not glibc's"));
            }
        }
        if !jumps.is_empty() {
            // SAFETY: each entry is one of this library's wrappers, and is replaced by a function that keeps its contract.
            unsafe { write_jumps(&jumps) }?;
        }
    }
    Ok(())
}

fn is_redirected(entry: usize, replacement: usize) -> bool {
    // SAFETY: a function's slot has 16 bytes that can be read.
    unsafe { ((entry + 2) as *const usize).read_unaligned() == replacement }
}

/// Makes each function, at the first address, jump to the second.
///
/// # Safety
/// The functions must be of one library and aligned to 16 bytes, and each replacement must do for its function.
pub(crate) unsafe fn write_jumps(jumps: &[(usize, usize)]) -> Result<(), String> {
    let entries = || jumps.iter().map(|(entry, _)| *entry);
    let all = entries().min().expect("there are some")..entries().max().expect("there are some") + 16;
    // SAFETY: the range is the library's code, and each jump stays within its function's slot.
    unsafe {
        change_code(all, || {
            for &(entry, replacement) in jumps {
                let mut slot = (entry as *const [u8; 16]).read();
                // mov rax, replacement; jmp rax
                slot[..2].copy_from_slice(&[0x48, 0xb8]);
                slot[2..10].copy_from_slice(&replacement.to_le_bytes());
                slot[10..12].copy_from_slice(&[0xff, 0xe0]);
                (entry as *mut __m128i).write_volatile(_mm_loadu_si128(slot.as_ptr().cast()));
            }
        })
    }
}

/// Runs `change` while these addresses can be written. They stay executable.
///
/// # Safety
/// They must be code of one object.
pub(crate) unsafe fn change_code(addresses: std::ops::Range<usize>, change: impl FnOnce()) -> Result<(), String> {
    let start = addresses.start / PAGE * PAGE;
    let length = addresses.end.next_multiple_of(PAGE) - start;
    let code = MprotectFlags::READ | MprotectFlags::EXEC;
    let refused = |error| format!("a library's code cannot be made writable ({error})");
    // SAFETY: the caller says so.
    unsafe {
        mprotect(start as _, length, code | MprotectFlags::WRITE).map_err(refused)?;
        change();
        holdfast_rank::valgrind::discard_translations(start, length);
        mprotect(start as _, length, code).map_err(refused)
    }
}

/// As [`write_jumps`], for a function that does no harm if it stays as it is, or is missing.
///
/// # Safety
/// `replacement` must do for the function at `entry`.
pub(crate) unsafe fn try_jump(entry: usize, replacement: Replacement) {
    if entry != 0 && entry.is_multiple_of(16) {
        // SAFETY: the caller says so.
        unsafe { write_jumps(&[(entry, replacement as usize)]) }.ok();
    }
}

/// `utimensat`, with times in microseconds.
///
/// # Safety
/// As for that call, but `times` must be null or two of `timeval`.
unsafe fn set_times(folder: usize, path: usize, times: usize, flags: libc::c_int) -> rustix::io::Result<usize> {
    // SAFETY: the caller says so.
    unsafe {
        let times = (times as *const [[i64; 2]; 2]).as_ref();
        let times = times.map(|both| both.map(|[seconds, micros]| [seconds, micros.saturating_mul(1000)]));
        call(libc::SYS_utimensat, [folder, path, times.as_ref().map_or(0, |it| it.as_ptr() as usize), flags as usize])
    }
}

/// Makes a file, or with no `flags` a folder, named by filling in the six X's before the suffix.
///
/// # Safety
/// `name` must be a C string that may be written.
unsafe fn make_temporary(name: usize, suffix: usize, flags: Option<usize>) -> rustix::io::Result<usize> {
    // SAFETY: the caller says so.
    let text = unsafe { CStr::from_ptr(name as *const c_char) }.to_bytes();
    let stem = text.len().checked_sub(suffix as u32 as usize).and_then(|end| text[..end].strip_suffix(b"XXXXXX"));
    let blank = (name + stem.ok_or(Errno::INVAL)?.len()) as *mut [u8; 6];
    loop {
        // SAFETY: the blank is within the string.
        let made = unsafe {
            blank.write(files::temporary_name());
            let new = (libc::O_RDWR | libc::O_CREAT | libc::O_EXCL) as usize;
            match flags {
                Some(flags) => call(libc::SYS_openat, [CWD, name, flags & !(libc::O_ACCMODE as usize) | new, 0o600]),
                None => call(libc::SYS_mkdir, [name, 0o700]),
            }
        };
        if made != Err(Errno::EXIST) {
            return made;
        }
    }
}

/// `getcwd`, which gives the address of the path.
///
/// # Safety
/// `into` must be null or have room for `size` bytes.
unsafe fn working_folder(into: usize, size: usize) -> rustix::io::Result<usize> {
    let mut path = [0_u8; libc::PATH_MAX as usize];
    // SAFETY: `path` has that much room.
    let found = unsafe { call(libc::SYS_getcwd, [path.as_mut_ptr() as usize, path.len()]) };
    found.and_then(|length| {
        if size < length && (into != 0 || size != 0) {
            return Err(if size == 0 { Errno::INVAL } else { Errno::RANGE });
        }
        // SAFETY: either the caller or malloc gives room for `length` bytes.
        unsafe {
            let into = if into == 0 { libc::malloc(size.max(length)).cast() } else { into as *mut u8 };
            std::ptr::NonNull::new(into).ok_or(Errno::NOMEM)?.as_ptr().copy_from(path.as_ptr(), length);
            Ok(into as usize)
        }
    })
}
