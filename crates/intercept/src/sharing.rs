//! Finds the machine's files that another rank may have too, and that must therefore not be saved as this one's own memory.
//!
//! Those are the files that a rank has opened by a name, or has sent or received through a socket. One that it has made itself
//! is its own if it removes the name before it next hears from any rank. So is a semaphore that nobody else has opened by then,
//! which shows since whoever opens one takes a lock that lasts as long as the mapping.

use holdfast_rank::marked;
use holdfast_rank::sharing::{FileId, note_shared};
use libc::{c_char, c_int, c_long, msghdr};
use rustix::fs::{FlockOperation, Mode, OFlags, flock};
use std::ffi::{CStr, CString};
use std::os::fd::BorrowedFd;
use std::sync::Mutex;

use crate::kernel::{Arguments, interpose};
use crate::{files, from_program};

const SEMAPHORES: &[u8] = b"/dev/shm/sem.";

/// New files that still have their names, with the count of messages that the rank had heard before.
static NEW: Mutex<Vec<(FileId, CString, u64)>> = Mutex::new(Vec::new());

/// After a call of the program's that has succeeded.
///
/// # Safety
/// The arguments must be those of the call.
#[inline]
pub(crate) unsafe fn note_result(number: c_long, arguments @ [first, second, third, ..]: Arguments, result: usize) {
    // SAFETY: it is given only what the call takes for a path.
    let path = |address: usize| unsafe { CStr::from_ptr(address as _) };
    match number {
        libc::SYS_open => note_open(path(first), second as c_int, result as c_int),
        libc::SYS_openat => note_open(path(second), third as c_int, result as c_int),
        libc::SYS_mmap => crate::mapped_segments::note_mapping(result, arguments),
        // So libc names a new semaphore.
        libc::SYS_link if from_program() && path(second).to_bytes().starts_with(SEMAPHORES) => {
            note_new(path(second).into())
        }
        libc::SYS_unlink | libc::SYS_unlinkat if from_program() => {
            crate::mapped_segments::save_if_sharing_is_over();
            if let Ok(mut new) = NEW.try_lock() {
                new.retain(|(_, path, heard)| *heard != holdfast_rank::heard() || marked::lstat(&**path).is_ok());
            }
        }
        _ => {}
    }
}

fn note_open(path: &CStr, flags: c_int, descriptor: c_int) {
    if flags & libc::O_ACCMODE != libc::O_RDWR || !from_program() || files::is_ours(descriptor) {
        return;
    }
    if path.to_bytes().starts_with(SEMAPHORES) && flags & libc::O_EXCL == 0 {
        rustix::io::retry_on_intr(|| flock(borrowed(descriptor), FlockOperation::LockShared)).ok();
    }
    let names_process = path.to_bytes().strip_prefix(b"/proc/").and_then(<[u8]>::first).is_some_and(u8::is_ascii_digit);
    if names_process && crate::identity::own_proc_path(path.to_bytes()).is_none() {
        note_passed(descriptor);
    } else {
        note_named(descriptor, flags & libc::O_EXCL != 0);
    }
}

/// For a file of the machine's that the rank has just opened, or made.
pub(crate) fn note_named(descriptor: c_int, is_made: bool) {
    match status(descriptor).filter(|status| status.st_nlink > 0) {
        Some(_) if is_made && let Ok(path) = marked::readlink(format!("/proc/self/fd/{descriptor}")) => note_new(path),
        Some(status) => note_shared((status.st_dev, status.st_ino)),
        None => {}
    }
}

fn note_new(path: CString) {
    /// Each removal looks at them all.
    const NEW_MAX: usize = 1024;
    let Ok(file) = marked::lstat(&*path).map(|status| (status.st_dev, status.st_ino)) else { return };
    match NEW.try_lock() {
        Ok(mut new) if new.len() < NEW_MAX => new.push((file, path, holdfast_rank::heard())),
        _ => note_shared(file),
    }
}

pub(crate) fn before_snapshot() {
    if let Ok(mut new) = NEW.try_lock() {
        new.extract_if(.., |(file, path, _)| !is_own_semaphore(*file, path)).for_each(|(file, ..)| note_shared(file));
    }
}

/// # Safety
/// As for `sem_unlink`.
unsafe fn before_removing_semaphore(name: *const c_char) {
    // SAFETY: the caller says so.
    let name = unsafe { CStr::from_ptr(name) }.to_bytes().rsplit(|&byte| byte == b'/').next();
    if let Ok(mut new) = NEW.try_lock() {
        new.retain(|(file, path, _)| {
            path.to_bytes().strip_prefix(SEMAPHORES) != name || !is_own_semaphore(*file, path)
        });
    }
}

fn is_own_semaphore(id: FileId, path: &CStr) -> bool {
    path.to_bytes().starts_with(SEMAPHORES)
        && marked::open(path, OFlags::CLOEXEC, Mode::empty()).is_ok_and(|file| {
            rustix::fs::fstat(&file).is_ok_and(|status| (status.st_dev, status.st_ino) == id)
                && flock(&file, FlockOperation::NonBlockingLockExclusive).is_ok()
        })
}

fn borrowed(descriptor: c_int) -> BorrowedFd<'static> {
    // SAFETY: a call has just used or given it.
    unsafe { BorrowedFd::borrow_raw(descriptor) }
}

fn status(descriptor: c_int) -> Option<rustix::fs::Stat> {
    rustix::fs::fstat(borrowed(descriptor)).ok()
}

pub(crate) fn note_passed(descriptor: c_int) {
    status(descriptor).inspect(|status| note_shared((status.st_dev, status.st_ino)));
}

/// Gives `result`.
///
/// # Safety
/// Unless that is negative, the kernel must just have accepted or filled the message.
pub(crate) unsafe fn note_rights(message: *const msghdr, result: isize) -> isize {
    // SAFETY: so its control data are well formed.
    unsafe {
        let mut next = if result < 0 { std::ptr::null_mut() } else { libc::CMSG_FIRSTHDR(message) };
        while let Some(header) = next.as_ref() {
            if (header.cmsg_level, header.cmsg_type) == (libc::SOL_SOCKET, libc::SCM_RIGHTS) {
                let count = (header.cmsg_len - libc::CMSG_LEN(0) as usize) / size_of::<c_int>();
                (0..count).for_each(|at| note_passed(libc::CMSG_DATA(next).cast::<c_int>().add(at).read_unaligned()));
            }
            next = libc::CMSG_NXTHDR(message, next);
        }
    }
    result
}

interpose! {
    fn sem_unlink(name: *const c_char) -> c_int = |real| {
        crate::objects::before_name("sem.", name, holdfast_files::wire::objects::Act::Remove, 0);
        before_removing_semaphore(name);
        real(name)
    };
}
