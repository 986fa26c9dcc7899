//! Files that Python writes before it has joined the job. They are the machine's own, so the user is told.

use std::ffi::{CStr, c_char, c_int};
use std::sync::OnceLock;

use crate::kernel::interpose;
use crate::{files, python};

/// The name of the first file that Python opened for writing before it attached.
static WRITTEN_EARLY: OnceLock<String> = OnceLock::new();

/// Tells the user, now that the process has attached, if it has written a file already.
pub(crate) fn report() {
    if let Some(name) = WRITTEN_EARLY.get().map(|name| files::first_name(name)) {
        files::report(|| {
            format!(
                "wrote {name} before it joined the job, so on its own machine and unprotected. Import mpi4py in the \
                 script that Python is started with, or start it with `python -m mpi4py`"
            )
        });
    }
}

interpose! {
    fn open64(path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int = |real| {
        let is_early = python::is_found() && !holdfast_rank::under_agent();
        if is_early && flags & libc::O_ACCMODE != libc::O_RDONLY && !path.is_null() {
            let name = CStr::from_ptr(path).to_string_lossy();
            if !name.starts_with("/dev/") && !name.contains("__pycache__") {
                WRITTEN_EARLY.get_or_init(|| name.rsplit('/').next().unwrap_or_default().to_owned());
            }
        }
        real(path, flags, mode)
    };
}
