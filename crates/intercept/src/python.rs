//! What is special about a Python interpreter: it loads MPI late, and it reads the clock when its threads contend.

use std::ffi::{OsStr, c_int};
use std::io::Read;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;

use crate::loaded;

struct Interpreter {
    code: Range<usize>,
    holds_lock: extern "C" fn() -> c_int,
}

static INTERPRETER: OnceLock<Interpreter> = OnceLock::new();

/// Looks for an interpreter in this process, and says whether there is one.
pub(crate) fn find() -> bool {
    // A failed look-up by name would allocate from the program's heap, so only Python's own program is searched.
    let name = std::env::current_exe().ok().and_then(|path| path.file_name().map(OsStr::to_owned));
    if !name.is_some_and(|name| name.as_bytes().starts_with(b"python")) {
        return false;
    }
    // SAFETY: the name is a C string.
    let function = unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"PyGILState_Check".as_ptr()) } as usize;
    let Some(code) = loaded::segment_around(function) else { return false };
    // SAFETY: that is the function's type, and any thread may call it at any time.
    let holds_lock = unsafe { std::mem::transmute::<usize, extern "C" fn() -> c_int>(function) };
    INTERPRETER.set(Interpreter { code, holds_lock }).is_ok()
}

pub(crate) fn is_found() -> bool {
    INTERPRETER.get().is_some()
}

/// Whether a call from `caller` is the interpreter's own, while it waits for its global lock. How often that happens
/// depends on scheduling, and no Python code sees the result, so it must not be recorded.
#[inline]
pub(crate) fn is_waiting_for_lock(caller: usize) -> bool {
    INTERPRETER.get().is_some_and(|python| python.code.contains(&caller) && (python.holds_lock)() == 0)
}

/// Whether this argument of Python's is `mpi4py`, or code or a script that imports it.
pub(crate) fn names_mpi4py(argument: &[u8]) -> bool {
    let mut text = argument.to_vec();
    let path = std::path::Path::new(OsStr::from_bytes(argument));
    if let Some(file) = path.is_file().then(|| std::fs::File::open(path).ok()).flatten() {
        text.clear();
        file.take(256 << 10).read_to_end(&mut text).ok();
    }
    let imports = |words: &[u8]| text.windows(words.len()).any(|window| window == words);
    argument == b"mpi4py" || imports(b"from mpi4py") || imports(b"import mpi4py")
}
