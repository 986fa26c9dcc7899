//! `ftw` and `nftw`. Given more than one descriptor, libc opens subfolders by a call that cannot be redirected.

use libc::{c_char, c_int, c_void};

use crate::from_program;
use crate::kernel::interpose;

fn allowed(descriptors: c_int) -> c_int {
    if from_program() { 1 } else { descriptors }
}

macro_rules! walks {
    ($($name:ident($($flags:ident)?);)*) => {$(
        interpose! {
            fn $name(path: *const c_char, visit: *const c_void, descriptors: c_int $(, $flags: c_int)?) -> c_int =
                |real| real(path, visit, allowed(descriptors) $(, $flags)?);
        }
    )*};
}

walks! { ftw(); ftw64(); nftw(flags); nftw64(flags); }
