//! `ftw` and `nftw`. Given more than one descriptor, libc opens subfolders by a call that cannot be redirected.
//! `scandirat` opens its folder by the same.

use libc::{c_char, c_int, c_void};
use std::ffi::{CStr, CString};

use crate::from_program;
use crate::kernel::hidden;

fn allowed(descriptors: c_int) -> c_int {
    if from_program() { 1 } else { descriptors }
}

/// `visit` is the program's, so these stay on its stack.
macro_rules! walks {
    ($($name:ident)*) => {$(
        /// # Safety
        /// As for libc's.
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(path: *const c_char, visit: *const c_void, descriptors: c_int, flags: c_int) -> c_int {
            type Walk = unsafe extern "C" fn(*const c_char, *const c_void, c_int, c_int) -> c_int;
            // SAFETY: the caller keeps the contract, and `ftw` ignores a fourth argument.
            unsafe { hidden!(stringify!($name), Walk)(path, visit, allowed(descriptors), flags) }
        }
    )*};
}

walks! { ftw ftw64 nftw nftw64 }

/// Likewise `keep` and `order`.
macro_rules! scans {
    ($($name:ident = $plain:ident)*) => {$(
        /// # Safety
        /// As for libc's.
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(folder: c_int, path: *const c_char, into: usize, keep: usize, order: usize) -> c_int {
            type Scan = unsafe extern "C" fn(*const c_char, usize, usize, usize) -> c_int;
            type ScanAt = unsafe extern "C" fn(c_int, *const c_char, usize, usize, usize) -> c_int;
            // SAFETY: the caller keeps the contract.
            unsafe {
                let text = CStr::from_ptr(path).to_bytes();
                let is_whole = folder == libc::AT_FDCWD || text.starts_with(b"/");
                let whole = if is_whole { Some(text.to_vec()) } else { super::path_in(folder, text) };
                match whole.and_then(|whole| CString::new(whole).ok()) {
                    Some(whole) => hidden!(stringify!($plain), Scan)(whole.as_ptr(), into, keep, order),
                    None => hidden!(stringify!($name), ScanAt)(folder, path, into, keep, order),
                }
            }
        }
    )*};
}

scans! { scandirat = scandir scandirat64 = scandir64 }
