//! The functions that an interposing library hides.

use std::collections::BTreeMap;
use std::ffi::{CStr, c_void};
use std::sync::OnceLock;

/// What those of glibc's symbols stood for that have been made to lead to the interposed functions.
pub static ORIGINALS: OnceLock<BTreeMap<Box<CStr>, usize>> = OnceLock::new();

/// The function of this name that this library hides, or null.
pub fn next(name: &CStr) -> *mut c_void {
    let original = ORIGINALS.get().and_then(|all| all.get(name));
    // SAFETY: the name is a C string.
    original.map_or_else(|| unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) }, |it| *it as _)
}
