//! Keeps this library in each program that a process executes, whatever becomes of `LD_PRELOAD`.
//!
//! One that has got it so may be a rank's child without the MPI library. Its reads wait for the supervisor too, and libc makes many
//! of those for itself, as in `opendir` and `glob`. So libc's own wrappers are made to jump here.

use core::ffi::{CStr, c_char, c_long};
use core::sync::atomic::{AtomicPtr, Ordering::Relaxed};

use holdfast_image_format::retrying::{ADDED, Strings, exec_consenting, preloaded, strings, with_library};

use crate::redirect::{Wrapper, redirect};
use crate::{is_interrupted, repeat, retry_exec, retry_open};

static OWN_PATH: AtomicPtr<c_char> = AtomicPtr::new(core::ptr::null_mut());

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
    let call = || unsafe { libc::syscall(NUMBER, a, b, c, d, e, 0usize) as usize };
    match NUMBER {
        libc::SYS_open => retry_open(call, [a, b, c, d, e, 0]),
        // SAFETY: the caller says so.
        libc::SYS_execve => unsafe { keeping_library(a, c as _, |environment| exec(a, b, environment)) },
        _ => repeat(call, |result| result == usize::MAX && is_interrupted()),
    }
}

/// # Safety
/// As for `execve`.
unsafe fn exec(program: usize, words: usize, environment: Strings) -> usize {
    // SAFETY: the caller says so.
    let call =
        |offer: usize| unsafe { libc::syscall(libc::SYS_execve, program, words, environment, offer, 0usize, 0usize) };
    let attempt = |offer| Some(retry_exec(|| call(offer) as usize, [0; 6])).filter(|it| *it != usize::MAX).ok_or(());
    exec_consenting(attempt).unwrap_or(usize::MAX)
}

/// # Safety
/// The first two must be valid for `execve`, which `exec` calls with the environment that it is given.
unsafe fn keeping_library(program: usize, environment: Strings, exec: impl Fn(Strings) -> usize) -> usize {
    // SAFETY: the caller says so, and the loader keeps the path.
    unsafe {
        let own = CStr::from_ptr(OWN_PATH.load(Relaxed));
        let is_kept = preloaded(strings(environment)).split(|it| b": ".contains(it)).any(|it| it == own.to_bytes());
        if is_kept { exec(environment) } else { with_library(program, environment, own, exec) }
    }
}

pub(crate) fn on_load() {
    // SAFETY: the program has yet to start, so nothing else uses its environment, which ends with a null.
    unsafe {
        let (list, mut own) = (libc::environ, core::mem::zeroed::<libc::Dl_info>());
        let added = strings(list.cast()).position(|it| it.starts_with(ADDED));
        added.inspect(|&at| list.add(at).copy_from(list.add(at + 1), strings(list.cast()).count() - at));
        if libc::dladdr(on_load as _, &raw mut own) != 0 {
            OWN_PATH.store(own.dli_fname.cast_mut(), Relaxed);
            let wanted = WRAPPERS
                .into_iter()
                .filter(|(name, _)| added.is_some() || [c"execve", c"kill", c"lseek"].contains(name));
            wanted.for_each(|(name, wrapper)| redirect(c"libc.so.6", name, wrapper));
            added.inspect(|_| crate::inherited::on_load());
        }
    }
}
