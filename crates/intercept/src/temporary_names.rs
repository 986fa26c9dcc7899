//! The old ways to name a temporary file. libc makes the names from a clock that it reads inline, so they are recorded.

use holdfast_rank::{outcome_bytes, recording};
use libc::c_char;
use std::ffi::CStr;

use crate::Kind;
use crate::kernel::interpose;

/// Gives the name that `live` first gave, at `into`.
///
/// # Safety
/// `live` must give null or a C string, and `into` must have room for it.
unsafe fn recorded(into: *mut c_char, live: impl FnOnce() -> *mut c_char) -> *mut c_char {
    // SAFETY: the caller says so, and what is recorded ends with a zero.
    unsafe {
        let draw = || live().as_ref().map_or(Vec::new(), |name| CStr::from_ptr(name).to_bytes_with_nul().to_vec());
        let name = outcome_bytes(Kind::Random as u8, draw);
        if name.is_empty() { std::ptr::null_mut() } else { libc::strcpy(into, name.as_ptr().cast()) }
    }
}

interpose! {
    fn mktemp(template: *mut c_char) -> *mut c_char = |real| recorded(template, || real(template));

    fn tmpnam(into: *mut c_char) -> *mut c_char = |real| {
        // A replay does not call libc, so the name must not lie in libc's own buffer.
        static mut SHARED: [c_char; libc::L_tmpnam as usize] = [0; _];
        let into = if into.is_null() && recording() { (&raw mut SHARED).cast() } else { into };
        if into.is_null() { real(into) } else { recorded(into, || real(into)) }
    };
}
