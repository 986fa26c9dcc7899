//! The lines of a Python program that have led to a reading of a clock, as [`crate::callers`] has them for a compiled one.

use std::ffi::{CStr, c_int, c_void};
use std::mem::transmute;
use std::sync::OnceLock;

use crate::{callers, random};

type Object = *mut c_void;

struct Interface {
    frame: unsafe extern "C" fn() -> Object,
    line: unsafe extern "C" fn(Object) -> c_int,
    release: unsafe extern "C" fn(Object),
    /// From Python 3.9 on.
    back: Option<unsafe extern "C" fn(Object) -> Object>,
    /// From 3.10 on. Since 3.11 a frame is made on demand, which must not start a collection, and so run the program's code.
    stop_collector: Option<unsafe extern "C" fn() -> c_int>,
    start_collector: Option<unsafe extern "C" fn() -> c_int>,
}

static INTERFACE: OnceLock<Interface> = OnceLock::new();

/// `find` gives the address of one of the interpreter's symbols, or 0.
pub(crate) fn prepare(find: impl Fn(&CStr) -> usize) {
    // SAFETY: the functions have these types, and every Python has the first three.
    #[expect(clippy::missing_transmute_annotations, reason = "the fields have them")]
    INTERFACE.get_or_init(|| unsafe {
        Interface {
            frame: transmute(find(c"PyEval_GetFrame")),
            line: transmute(find(c"PyFrame_GetLineNumber")),
            release: transmute(find(c"Py_DecRef")),
            back: transmute(find(c"PyFrame_GetBack")),
            stop_collector: transmute(find(c"PyGC_Disable")),
            start_collector: transmute(find(c"PyGC_Enable")),
        }
    });
}

/// # Safety
/// The caller must have the global lock, and be where the interpreter may allocate.
pub(crate) unsafe fn hash() -> u16 {
    let Some(python) = INTERFACE.get() else { return 0 };
    let mut lines = [0; callers::DEPTH];
    // SAFETY: the caller says so. A frame that is running is kept alive by its thread, so no reference to it is needed.
    unsafe {
        let was_collecting = python.stop_collector.is_some_and(|stop| stop() != 0);
        let mut frame = (python.frame)();
        for line in &mut lines {
            if frame.is_null() {
                break;
            }
            *line = (python.line)(frame);
            frame = python.back.map_or(std::ptr::null_mut(), |back| back(frame));
            (python.release)(frame);
        }
        python.start_collector.filter(|_| was_collecting).map(|start| start());
    }
    random::mix(lines) as u16
}
