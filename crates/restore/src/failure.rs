//! Giving up: one line on the standard error that we were started with, and exit code 125.

use core::fmt::{self, Arguments, Display, Write};
use core::sync::atomic::{AtomicU32, Ordering::Relaxed};

use holdfast_image_format::kernel::{Errno, RESTORE_FAILED};
use holdfast_image_format::syscall;

use crate::system::{self, Fd, Text};

static REPORT_TO: AtomicU32 = AtomicU32::new(2);

/// Reports failures to `descriptor` from now on, since number 2 is about to become the image's.
pub fn report_to(descriptor: Fd) {
    REPORT_TO.store(descriptor, Relaxed);
}

pub fn exit_with(message: Arguments) -> ! {
    let mut line = Text::new();
    let _ = writeln!(line, "holdfast-restore: {message}");
    let _ = system::write_all(REPORT_TO.load(Relaxed), line.bytes());
    loop {
        // SAFETY: ends the process.
        let _ = unsafe { syscall!(libc::SYS_exit_group, RESTORE_FAILED) };
    }
}

macro_rules! fail {
    ($($message:tt)*) => { $crate::failure::exit_with(format_args!($($message)*)) };
}
pub(crate) use fail;

pub trait OrFail<T> {
    fn or_fail(self, what: Arguments) -> T;
}

impl<T> OrFail<T> for Result<T, Errno> {
    fn or_fail(self, what: Arguments) -> T {
        self.unwrap_or_else(|errno| fail!("{what}: {}", Reason(errno)))
    }
}

struct Reason(Errno);

impl Display for Reason {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self.0.0 {
            libc::ENOENT => "no such file on this machine",
            libc::EACCES | libc::EPERM => "permission denied",
            libc::ENOMEM => "out of memory",
            libc::EBADF => "it is not open",
            libc::EMFILE => "too many open files",
            other => return write!(out, "os error {other}"),
        })
    }
}

/// Shows a name that may not be UTF-8.
pub struct Shown<'a>(pub &'a core::ffi::CStr);

impl Display for Shown<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.to_bytes().escape_ascii().fmt(out)
    }
}
