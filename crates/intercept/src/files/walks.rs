//! `ftw` and `nftw`. Given more than one descriptor, libc opens subfolders by a call that cannot be redirected.

use libc::{c_char, c_int, c_void};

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
