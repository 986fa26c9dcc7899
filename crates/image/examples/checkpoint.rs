//! `int checkpoint(void)` for C, Fortran and Python: the least that a library needs to use this crate.
//!
//! It writes an image to descriptor 100 and returns 0, or returns 1 in a restored process. With `CHECKPOINT=never`
//! it does nothing, and with `CHECKPOINT=exit` the captured process ends at once with code 99. If the process cannot
//! be captured, it says why and ends with code 98.

use std::ffi::CStr;
use std::os::fd::{BorrowedFd, RawFd};

use holdfast_image::{Capture, Exclusions, capture};

const BUFFER: RawFd = 100;
/// Stands for the memory that a runtime shares with its agent.
const RUNTIME: std::ops::Range<usize> = 0x2000_0000_0000..0x2000_0001_0000;

#[unsafe(no_mangle)]
extern "C" fn checkpoint() -> i32 {
    // SAFETY: `getenv` gives a string or null. Unlike `std::env` it leaves the program's heap alone.
    let mode = unsafe { libc::getenv(c"CHECKPOINT".as_ptr()).as_ref().map(|mode| CStr::from_ptr(mode)) };
    if mode == Some(c"never") {
        return 0;
    }
    // SAFETY: if it is not open, the capture merely fails.
    let buffer = unsafe { BorrowedFd::borrow_raw(BUFFER) };
    match capture(buffer, &Exclusions { ranges: &[RUNTIME], descriptors: &[BUFFER] }) {
        Ok(Capture::Taken { .. }) if mode == Some(c"exit") => exit(99),
        Ok(Capture::Taken { .. }) => 0,
        Ok(Capture::Restored) => 1,
        Err(error) => {
            eprintln!("{error}");
            exit(98)
        }
    }
}

fn exit(code: i32) -> ! {
    // SAFETY: ends the process, leaving buffered output to the image.
    unsafe { libc::_exit(code) }
}
