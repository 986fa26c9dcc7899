//! Telling the readings of the monotonic clock that a Python program asks for from those that only time a wait.
//!
//! Both reach libc by the same function. So those of the module `time` are wrapped, as the interpreter makes that module.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::mem::transmute;
use std::sync::OnceLock;

type Object = *mut c_void;
type Function = unsafe extern "C" fn(Object, Object) -> Object;

/// `struct _inittab`.
#[repr(C)]
struct BuiltIn {
    name: *const c_char,
    make: unsafe extern "C" fn() -> *mut Definition,
}

/// The start of a `PyModuleDef`, which like any object begins with a count and a type.
#[repr(C)]
struct Definition {
    references: usize,
    kind: usize,
    other: [usize; 6],
    methods: *mut Method,
}

/// `PyMethodDef`.
#[repr(C)]
struct Method {
    name: *const c_char,
    function: Option<Function>,
    flags: c_int,
    text: *const c_char,
}

struct Interface {
    make_time: unsafe extern "C" fn() -> *mut Definition,
    definition_type: usize,
    definition_of: unsafe extern "C" fn(*mut Definition) -> *mut Definition,
    globals: unsafe extern "C" fn() -> Object,
    item: unsafe extern "C" fn(Object, *const c_char) -> Object,
    text: unsafe extern "C" fn(Object) -> *const c_char,
    clear_error: unsafe extern "C" fn(),
}

/// Each takes two arguments, in every release.
const WRAPPED: [(&CStr, Function); 6] = [
    (c"monotonic", wrapper::<0>),
    (c"monotonic_ns", wrapper::<1>),
    (c"perf_counter", wrapper::<2>),
    (c"perf_counter_ns", wrapper::<3>),
    (c"clock_gettime", wrapper::<4>),
    (c"clock_gettime_ns", wrapper::<5>),
];
/// These use the time for deadlines alone.
const WAITING: [&str; 6] = ["threading", "queue", "concurrent", "multiprocessing", "selectors", "subprocess"];

static INTERFACE: OnceLock<Interface> = OnceLock::new();
static ORIGINALS: [OnceLock<Function>; WRAPPED.len()] = [const { OnceLock::new() }; WRAPPED.len()];

thread_local!(static IS_ASKED: Cell<bool> = const { Cell::new(false) });

/// Whether the program is known not to have asked for the reading that the interpreter now makes.
pub(crate) fn is_unasked() -> bool {
    ORIGINALS[0].get().is_some() && !IS_ASKED.get()
}

/// Must run before the interpreter starts. `find` gives the address of one of its symbols.
pub(crate) fn watch(find: impl Fn(&CStr) -> usize) {
    // SAFETY: every Python has these symbols, with these types. Its table of modules is writable, and ends with a null name.
    #[expect(clippy::missing_transmute_annotations, reason = "the fields have them")]
    unsafe {
        let table = *(find(c"PyImport_Inittab") as *const *mut BuiltIn);
        let mut modules = (0..).map(|index| table.add(index)).take_while(|&module| !(*module).name.is_null());
        let Some(time) = modules.find(|&module| CStr::from_ptr((*module).name) == c"time") else { return };
        INTERFACE.get_or_init(|| Interface {
            make_time: std::mem::replace(&mut (*time).make, make_time),
            definition_type: find(c"PyModuleDef_Type"),
            definition_of: transmute(find(c"PyModule_GetDef")),
            globals: transmute(find(c"PyEval_GetGlobals")),
            item: transmute(find(c"PyDict_GetItemString")),
            text: transmute(find(c"PyUnicode_AsUTF8")),
            clear_error: transmute(find(c"PyErr_Clear")),
        });
    }
}

/// # Safety
/// Only the interpreter may call this.
unsafe extern "C" fn make_time() -> *mut Definition {
    let python = INTERFACE.get().expect("set before this is reachable");
    // SAFETY: the result is null, a definition or, before Python 3.9, a module. Its methods are writable, and end with a null name.
    unsafe {
        let made = (python.make_time)();
        let Some(object) = made.as_ref() else { return made };
        let definition = if object.kind == python.definition_type { made } else { (python.definition_of)(made) };
        for method in (0..).map(|index| &mut *(*definition).methods.add(index)).take_while(|it| !it.name.is_null()) {
            if let Some(index) = WRAPPED.iter().position(|(name, _)| *name == CStr::from_ptr(method.name)) {
                ORIGINALS[index].get_or_init(|| method.function.replace(WRAPPED[index].1).expect("a method has one"));
            }
        }
        made
    }
}

/// # Safety
/// Only the interpreter may call this, with its global lock.
unsafe extern "C" fn wrapper<const INDEX: usize>(module: Object, arguments: Object) -> Object {
    // SAFETY: the caller says so.
    unsafe {
        IS_ASKED.set(!holdfast_rank::has_started_threads() || !caller_only_waits());
        let result = ORIGINALS[INDEX].get().expect("set before this is reachable")(module, arguments);
        IS_ASKED.set(false);
        result
    }
}

/// # Safety
/// The caller must have the global lock.
unsafe fn caller_only_waits() -> bool {
    let python = INTERFACE.get().expect("set before this is reachable");
    // SAFETY: the caller says so. Each result is borrowed, and is null or valid while the lock is held.
    unsafe {
        let globals = (python.globals)();
        let name = if globals.is_null() { globals } else { (python.item)(globals, c"__name__".as_ptr()) };
        let text = if name.is_null() { std::ptr::null() } else { (python.text)(name) };
        if text.is_null() {
            (python.clear_error)();
            return false;
        }
        let package = CStr::from_ptr(text).to_bytes().split(|&byte| byte == b'.').next();
        WAITING.iter().any(|waiting| Some(waiting.as_bytes()) == package)
    }
}
