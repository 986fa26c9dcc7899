//! The old ways to name a temporary file. libc makes the names from a clock that it reads inline, so they are recorded.

use holdfast_rank::{outcome_bytes, recording};
use libc::c_char;
use std::ffi::CStr;

use crate::kernel::interpose;
use crate::{Kind, from_program};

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

/// As libc's, which would draw a name of its own where there is no `O_TMPFILE`.
fn nameless_stream() -> *mut libc::FILE {
    let mut name = *b"/tmp/tmpfXXXXXX\0";
    // SAFETY: all are C strings, and `name` may be changed.
    unsafe {
        let mut file = libc::open(c"/tmp".as_ptr(), libc::O_RDWR | libc::O_TMPFILE | libc::O_EXCL, 0o600);
        if file < 0 {
            file = libc::mkstemp(name.as_mut_ptr().cast());
            if file < 0 {
                return std::ptr::null_mut();
            }
            libc::unlink(name.as_ptr().cast());
        }
        libc::fdopen(file, c"w+b".as_ptr())
    }
}

interpose! {
    fn tmpfile() -> *mut libc::FILE = |real| if from_program() { nameless_stream() } else { real() };

    fn tmpfile64() -> *mut libc::FILE = |real| if from_program() { nameless_stream() } else { real() };

    fn mktemp(template: *mut c_char) -> *mut c_char = |real| recorded(template, || real(template));

    fn tmpnam(into: *mut c_char) -> *mut c_char = |real| {
        // A replay does not call libc, so the name must not lie in libc's own buffer.
        static mut SHARED: [c_char; libc::L_tmpnam as usize] = [0; _];
        let into = if into.is_null() && recording() { (&raw mut SHARED).cast() } else { into };
        if into.is_null() { real(into) } else { recorded(into, || real(into)) }
    };
}

interpose! {
    // Before glibc 2.33, `sem_open` names its new file by this, and tries again if that exists. It must look like a semaphore's.
    fn __mktemp(name: *mut c_char) -> *mut c_char = |real| {
        let is_semaphore = CStr::from_ptr(name) == c"/dev/shm/XXXXXX" && from_program();
        if !is_semaphore {
            return real(name);
        }
        let draw = crate::random::mix(crate::clocks::real_time_of_day()) as usize;
        let ending = [b's', b'e', b'm', b'.', b"#%+,=@^~"[draw % 8], b'a' + (draw / 8 % 26) as u8];
        name.add(b"/dev/shm/".len()).cast::<[u8; 6]>().write(ending);
        name
    };
}
