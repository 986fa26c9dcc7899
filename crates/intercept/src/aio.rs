//! POSIX asynchronous I/O on the job's files is done at once, by the caller. libc's own threads would do it in an order
//! that no replay repeats.

use libc::{c_int, c_long, sigevent};
use rustix::io::Errno;

use crate::kernel::interpose;
use crate::system_calls::dispatch;
use crate::{files, from_program};

/// The beginning of a `struct aiocb`, as `<aio.h>` has it.
#[repr(C)]
struct Request {
    descriptor: c_int,
    operation: c_int,
    _priority: c_int,
    buffer: usize,
    length: usize,
    event: sigevent,
    _queue: [c_int; 4],
    error: c_int,
    result: isize,
    offset: usize,
}

const _: () = assert!(std::mem::offset_of!(Request, offset) == std::mem::offset_of!(libc::aiocb, aio_offset));

/// Carries out a request by this system call. False if it is left to libc.
///
/// # Safety
/// The request must be valid for the call.
unsafe fn complete(request: *mut Request, number: c_long) -> bool {
    // SAFETY: the caller says so.
    let request = unsafe { &mut *request };
    if !from_program() || !files::is_ours(request.descriptor) {
        return false;
    }
    // SAFETY: likewise.
    let result = unsafe {
        dispatch(number, [request.descriptor as usize, request.buffer, request.length, request.offset, 0, 0])
    };
    (request.error, request.result) = match result {
        // A stream may keep the caller waiting.
        Err(Errno::SPIPE) => return false,
        Err(error) => (error.raw_os_error(), -1),
        Ok(count) => (0, count as isize),
    };
    true
}

/// Before glibc 2.34 these functions are in a library that only a plug-in may have loaded, out of our sight.
fn expose_librt() {
    // SAFETY: the names are C strings, and the library is libc's.
    unsafe {
        if libc::dlsym(libc::RTLD_NEXT, c"lio_listio".as_ptr()).is_null() {
            libc::dlopen(c"librt.so.1".as_ptr(), libc::RTLD_LAZY | libc::RTLD_GLOBAL);
        }
    }
}

/// # Safety
/// As for [`complete`].
unsafe fn submit(request: *mut Request, number: c_long, real: impl FnOnce() -> c_int) -> c_int {
    // SAFETY: the caller says so.
    unsafe {
        if complete(request, number) {
            // For a list with nothing to do, libc notifies at once.
            let event = &raw mut (*request).event;
            let is_silent = (*event).sigev_notify == libc::SIGEV_SIGNAL && (*event).sigev_signo == 0;
            return if is_silent { 0 } else { lio_listio(libc::LIO_NOWAIT, &std::ptr::null_mut(), 1, event) };
        }
    }
    expose_librt();
    real()
}

macro_rules! under_names {
    ($read:ident, $write:ident, $sync:ident, $list:ident) => {
        interpose! {
            fn $read(request: *mut Request) -> c_int = |real| submit(request, libc::SYS_pread64, || real(request));

            fn $write(request: *mut Request) -> c_int = |real| submit(request, libc::SYS_pwrite64, || real(request));

            fn $sync(kind: c_int, request: *mut Request) -> c_int = |real| submit(request, libc::SYS_fsync, || real(kind, request));

            fn $list(mode: c_int, list: *const *mut Request, count: c_int, event: *mut sigevent) -> c_int = |real| {
                let unless_done = |request: *mut Request| match request.as_ref().map(|it| it.operation) {
                    Some(libc::LIO_READ) if complete(request, libc::SYS_pread64) => std::ptr::null_mut(),
                    Some(libc::LIO_WRITE) if complete(request, libc::SYS_pwrite64) => std::ptr::null_mut(),
                    _ => request,
                };
                let rest = Vec::from_iter((0..count).map(|index| unless_done(*list.add(index as usize))));
                expose_librt();
                real(mode, rest.as_ptr(), count, event)
            };
        }
    };
}

under_names!(aio_read, aio_write, aio_fsync, lio_listio);
under_names!(aio_read64, aio_write64, aio_fsync64, lio_listio64);
