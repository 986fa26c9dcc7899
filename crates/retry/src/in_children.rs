//! In a rank's child that was started without the MPI library. Its reads wait for the supervisor too, and libc makes many of
//! those for itself, as in `opendir` and `glob`. So libc's own wrappers are made to jump here.

use core::ffi::{CStr, c_char, c_int, c_long};
use core::sync::atomic::{AtomicPtr, Ordering::Relaxed};

use holdfast_image_format::retrying::{ADDED, strings, with_library};

use crate::{is_interrupted, repeat, retry, retry_open};

const PAGE: usize = 4096;
/// `mov rax`, with which a jump begins.
const LOAD: [u8; 2] = [0x48, 0xb8];

static OWN_PATH: AtomicPtr<c_char> = AtomicPtr::new(core::ptr::null_mut());

type Wrapper = unsafe extern "C" fn(usize, usize, usize, usize, usize) -> usize;

const WRAPPERS: [(&CStr, Wrapper); 15] = {
    use libc::*;
    [
        (c"open", wrapper::<SYS_open>),
        (c"__open_nocancel", wrapper::<SYS_open>),
        (c"stat", wrapper::<SYS_stat>),
        (c"lstat", wrapper::<SYS_lstat>),
        (c"fstatat", wrapper::<SYS_newfstatat>),
        (c"statx", wrapper::<SYS_statx>),
        (c"access", wrapper::<SYS_access>),
        (c"readlink", wrapper::<SYS_readlink>),
        (c"readlinkat", wrapper::<SYS_readlinkat>),
        (c"chdir", wrapper::<SYS_chdir>),
        (c"lseek", wrapper::<SYS_lseek>),
        (c"pread", wrapper::<SYS_pread64>),
        (c"pwrite", wrapper::<SYS_pwrite64>),
        (c"kill", wrapper::<SYS_kill>),
        (c"execve", wrapper::<SYS_execve>),
    ]
};

/// # Safety
/// As for the system call.
unsafe extern "C" fn wrapper<const NUMBER: c_long>(a: usize, b: usize, c: usize, d: usize, e: usize) -> usize {
    // SAFETY: the caller says so.
    let (call, arguments) =
        (|c: usize| unsafe { libc::syscall(NUMBER, a, b, c, d, e, 0usize) as usize }, [a, b, c, d, e]);
    match NUMBER {
        libc::SYS_open => retry_open(|| call(c), arguments),
        // SAFETY: the caller says so, and the loader keeps the path.
        libc::SYS_execve => unsafe {
            with_library(a, c as _, CStr::from_ptr(OWN_PATH.load(Relaxed)), |it| retry(|| call(it as usize), arguments))
        },
        _ => repeat(|| call(c), |result| result == usize::MAX && is_interrupted()),
    }
}

#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn(c_int) = on_load;

extern "C" fn on_load(_: c_int) {
    // SAFETY: the program has yet to start, so nothing else uses its environment, which ends with a null.
    unsafe {
        let (list, mut own) = (libc::environ, core::mem::zeroed::<libc::Dl_info>());
        let Some(at) = strings(list.cast()).position(|it| it.starts_with(ADDED)) else { return };
        list.add(at).copy_from(list.add(at + 1), strings(list.cast()).count() - at);
        if libc::dladdr(on_load as _, &raw mut own) != 0 {
            OWN_PATH.store(own.dli_fname.cast_mut(), Relaxed);
            WRAPPERS.into_iter().for_each(|(name, wrapper)| redirect(name, wrapper));
        }
    }
}

/// Leaves a function that the MPI library has redirected.
///
/// # Safety
/// The `wrapper` must do for libc's function, which no thread may be in.
unsafe fn redirect(name: &CStr, wrapper: Wrapper) {
    // SAFETY: glibc starts each function on a 16-byte boundary, which leaves room for the jump.
    unsafe {
        let library = libc::dlopen(c"libc.so.6".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        let entry = libc::dlsym(library, name.as_ptr()).cast::<u8>();
        let protect =
            |more| libc::mprotect((entry as usize / PAGE * PAGE) as _, PAGE, libc::PROT_READ | libc::PROT_EXEC | more);
        let is_free = !entry.is_null() && entry.addr().is_multiple_of(16) && *entry.cast::<[u8; 2]>() != LOAD;
        if is_free && protect(libc::PROT_WRITE) == 0 {
            let jump = LOAD.into_iter().chain((wrapper as usize).to_le_bytes()).chain([0xff, 0xe0]);
            jump.enumerate().for_each(|(at, byte)| *entry.add(at) = byte);
            protect(0);
        }
    }
}
