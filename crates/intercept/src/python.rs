//! What is special about a Python interpreter: it loads MPI late, and it reads the clock when its threads contend.

use std::ffi::{CStr, OsStr, c_char, c_int};
use std::io::Read;
use std::mem::transmute;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use holdfast_files::wire::supervisor::FOR_IMPORT;

use crate::kernel::{interpose, returned};
use crate::{loaded, python_time};

struct Interpreter {
    code: Range<usize>,
    is_running: extern "C" fn() -> c_int,
    holds_lock: extern "C" fn() -> c_int,
    release_lock: extern "C" fn() -> usize,
    take_lock: extern "C" fn(usize),
    ensure_lock: extern "C" fn() -> c_int,
    restore_lock: extern "C" fn(c_int),
    globals: extern "C" fn() -> usize,
    find_item: extern "C" fn(usize, *const c_char) -> usize,
    own_state: extern "C" fn() -> usize,
    locals: extern "C" fn() -> usize,
    represent: extern "C" fn(usize) -> usize,
    text: extern "C" fn(usize) -> *const c_char,
    let_go: extern "C" fn(usize),
    clear_error: extern "C" fn(),
}

static INTERPRETER: OnceLock<Interpreter> = OnceLock::new();

/// Looks for an interpreter in this process, and says whether there is one.
pub(crate) fn find() -> bool {
    // A failed look-up by name would allocate from the program's heap, so only Python's own program is searched.
    let name = std::env::current_exe().ok().and_then(|path| path.file_name().map(OsStr::to_owned));
    let Some(name) = name.filter(|name| name.as_bytes().starts_with(b"python")) else { return false };
    // SAFETY: the name is a C string.
    let find = |name: &CStr| unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) } as usize;
    let function = find(c"PyGILState_Check");
    let Some(code) = loaded::segment_around(function) else { return false };
    // SAFETY: every Python has these functions, with these types. Any thread may call the first two at any time.
    let interpreter = unsafe {
        Interpreter {
            code,
            is_running: transmute::<usize, extern "C" fn() -> c_int>(find(c"Py_IsInitialized")),
            holds_lock: transmute::<usize, extern "C" fn() -> c_int>(function),
            release_lock: transmute::<usize, extern "C" fn() -> usize>(find(c"PyEval_SaveThread")),
            take_lock: transmute::<usize, extern "C" fn(usize)>(find(c"PyEval_RestoreThread")),
            ensure_lock: transmute::<usize, extern "C" fn() -> c_int>(find(c"PyGILState_Ensure")),
            restore_lock: transmute::<usize, extern "C" fn(c_int)>(find(c"PyGILState_Release")),
            globals: transmute::<usize, extern "C" fn() -> usize>(find(c"PyEval_GetGlobals")),
            find_item: transmute::<usize, extern "C" fn(usize, *const c_char) -> usize>(find(c"PyDict_GetItemString")),
            own_state: transmute::<usize, extern "C" fn() -> usize>(find(c"PyGILState_GetThisThreadState")),
            locals: transmute::<usize, extern "C" fn() -> usize>(find(c"PyEval_GetLocals")),
            represent: transmute::<usize, extern "C" fn(usize) -> usize>(find(c"PyObject_Repr")),
            text: transmute::<usize, extern "C" fn(usize) -> *const c_char>(find(c"PyUnicode_AsUTF8")),
            let_go: transmute::<usize, extern "C" fn(usize)>(find(c"Py_DecRef")),
            clear_error: transmute::<usize, extern "C" fn()>(find(c"PyErr_Clear")),
        }
    };
    // A build without the global lock, such as python3.13t, lays its objects out otherwise.
    if !name.as_bytes().ends_with(b"t") {
        python_time::watch(find);
    }
    INTERPRETER.set(interpreter).is_ok()
}

/// Releases the interpreter's global lock if the caller has it, and gives what [`take_lock`] needs, or else 0.
pub(crate) fn release_lock() -> usize {
    INTERPRETER.get().filter(|python| python.is_locked_by_caller()).map_or(0, |python| (python.release_lock)())
}

pub(crate) fn take_lock(thread_state: usize) {
    INTERPRETER.get().inspect(|python| (python.take_lock)(thread_state));
}

impl Interpreter {
    /// Before the interpreter starts and after it ends, every thread is said to hold the lock.
    fn is_locked_by_caller(&self) -> bool {
        (self.is_running)() != 0 && (self.holds_lock)() != 0
    }
}

/// The arguments and folder of the child that `subprocess` is starting in this thread, since a fork does not show them.
pub(crate) fn command_being_started() -> Vec<u8> {
    let mut command = Vec::new();
    let Some(python) = INTERPRETER.get().filter(|python| (python.is_running)() != 0) else { return command };
    // A thread of some library's must not wait for the global lock, which its caller may have.
    if (python.own_state)() == 0 {
        return command;
    }
    let lock = (python.ensure_lock)();
    let globals = (python.globals)();
    // Only that module defines this.
    if globals != 0 && (python.find_item)(globals, c"_USE_POSIX_SPAWN".as_ptr()) != 0 {
        let locals = (python.locals)();
        let values =
            [c"args", c"cwd"].into_iter().filter(|_| locals != 0).map(|it| (python.find_item)(locals, it.as_ptr()));
        for shown in values.filter(|it| *it != 0).map(|it| (python.represent)(it)).take_while(|it| *it != 0) {
            // SAFETY: the text is null, or a C string that lives as long as its object.
            command.extend(
                Some((python.text)(shown))
                    .filter(|it| !it.is_null())
                    .map_or(&[][..], |it| unsafe { CStr::from_ptr(it) }.to_bytes()),
            );
            (python.clear_error)();
            (python.let_go)(shown);
        }
        (python.clear_error)();
    }
    (python.restore_lock)(lock);
    command
}

/// Whether a listing that this `caller` asks for is a search for modules.
fn is_importing(caller: usize) -> bool {
    // Any other caller may have a lock for which the holder of the global one waits.
    let is_asking = |python: &&Interpreter| python.code.contains(&caller) && (python.own_state)() != 0;
    let Some(python) = INTERPRETER.get().filter(is_asking) else { return false };
    let lock = (python.ensure_lock)();
    let globals = (python.globals)();
    // Only the module that finds modules on disk defines this, and it lists folders for nothing else.
    let is_finder = globals != 0 && (python.find_item)(globals, c"_NamespacePath".as_ptr()) != 0;
    (python.restore_lock)(lock);
    is_finder
}

interpose! {
    // A child that runs again must find the same names in a folder. For `import`, only those of modules count.
    fn opendir(name: *const c_char) -> *mut libc::DIR = |real| {
        if crate::from_program() || !is_importing(holdfast_rank::stack::return_address()) {
            return real(name);
        }
        let flags = libc::O_DIRECTORY | libc::O_NONBLOCK | libc::O_CLOEXEC;
        match returned(crate::system_calls::dispatch(libc::SYS_open, [name as usize, flags as usize, FOR_IMPORT, 0, 0, 0])) {
            ..0 => std::ptr::null_mut(),
            folder => libc::fdopendir(folder as c_int),
        }
    };
}

pub(crate) fn is_found() -> bool {
    INTERPRETER.get().is_some()
}

static WAITS_VARY: AtomicBool = AtomicBool::new(false);

/// For a program that may hear of its children by `epoll`. Timing then decides when it takes locks, as it does with threads.
pub(crate) fn let_waits_vary() {
    WAITS_VARY.store(true, Relaxed);
}

/// Whether a reading from `caller` is the interpreter's own, for a wait: for its global lock or any other, or for a queue.
/// How often that happens depends on scheduling, and the program never sees the result, so it must not be recorded.
#[inline]
pub(crate) fn reads_for_itself(caller: usize, clock: libc::clockid_t) -> bool {
    let may_vary = || holdfast_rank::has_started_threads() || WAITS_VARY.load(Relaxed);
    let is_for_wait = || clock == libc::CLOCK_MONOTONIC && may_vary() && python_time::is_unasked();
    INTERPRETER
        .get()
        .is_some_and(|python| python.code.contains(&caller) && ((python.holds_lock)() == 0 || is_for_wait()))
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
