//! Gives OpenMP's `single` to the team's first thread, as the standard allows.
//!
//! Otherwise scheduling decides whether a clock in it is read on the thread whose outcomes are recorded, and, if it
//! calls MPI, which thread that is afterwards.

use std::ffi::{CStr, c_int, c_void};
use std::sync::OnceLock;

use crate::{loaded, redirect};

const LIBRARY: &CStr = c"libgomp.so.1";

static THREAD_NUMBER: OnceLock<extern "C" fn() -> c_int> = OnceLock::new();
static IN_PARALLEL: OnceLock<extern "C" fn() -> c_int> = OnceLock::new();

/// Whether the caller is in a parallel region that has other threads.
pub(crate) fn is_in_team() -> bool {
    IN_PARALLEL.get().is_some_and(|in_parallel| in_parallel() != 0)
}

extern "C" fn single_start() -> bool {
    THREAD_NUMBER.get().expect("set before this is reachable")() == 0
}

/// Does nothing unless GNU's OpenMP is loaded.
pub(crate) fn install() -> Result<(), String> {
    if !loaded::needs_any(&[LIBRARY]) {
        return Ok(());
    }
    // SAFETY: this finds a library that is loaded, and its functions have these types.
    unsafe {
        let library = libc::dlopen(LIBRARY.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        let [number, in_parallel, single] = [c"omp_get_thread_num", c"omp_in_parallel", c"GOMP_single_start"]
            .map(|it| libc::dlsym(library, it.as_ptr()));
        if number.is_null() || in_parallel.is_null() || single.is_null() || !(single as usize).is_multiple_of(16) {
            return Ok(());
        }
        THREAD_NUMBER.get_or_init(|| std::mem::transmute::<*mut c_void, extern "C" fn() -> c_int>(number));
        IN_PARALLEL.get_or_init(|| std::mem::transmute::<*mut c_void, extern "C" fn() -> c_int>(in_parallel));
        redirect::write_jumps(&[(single as usize, single_start as *const () as usize)])
    }
}
