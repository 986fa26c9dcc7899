//! Names for threads that are the same in every run, as their ids and addresses are not.

use std::cell::Cell;
use std::ffi::{CStr, c_void};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

thread_local! {
    /// This thread's name, and how many threads it has started.
    static OWN: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
    static PARENT: Cell<u64> = const { Cell::new(0) };
}

static ANY_STARTED: AtomicBool = AtomicBool::new(false);
static STARTED: AtomicU64 = AtomicU64::new(0);

/// Follows from the name of the thread that started the caller, and from how many that one had started before.
pub fn thread_name() -> u64 {
    OWN.get().0
}

/// The name of the thread that started the caller.
pub fn parent_name() -> u64 {
    PARENT.get()
}

/// Whether the program has ever started a thread that might call MPI.
#[inline]
pub fn has_started_threads() -> bool {
    ANY_STARTED.load(Relaxed)
}

/// How many threads, at most, have been started and have not ended.
pub fn living_threads() -> u64 {
    STARTED.load(Relaxed).saturating_sub(crate::stack::ended_threads())
}

/// NumPy's BLAS starts its workers as it is loaded, in programs that otherwise have one thread.
fn is_in_blas(code: *const c_void) -> bool {
    // SAFETY: a structure of pointers may be all zeros, and after success its file name is a C string.
    let path = unsafe {
        let mut place: libc::Dl_info = std::mem::zeroed();
        (libc::dladdr(code, &mut place) != 0).then(|| CStr::from_ptr(place.dli_fname).to_string_lossy())
    };
    path.is_some_and(|path| {
        path.rsplit('/').next().is_some_and(|name| name.starts_with("lib") && name.contains("openblas"))
    })
}

/// For a thread that will run `routine`: its name, and its parent's.
pub(super) fn name_next_child(routine: *const c_void) -> [u64; 2] {
    if !has_started_threads() && !is_in_blas(routine) {
        ANY_STARTED.store(true, Relaxed);
    }
    STARTED.fetch_add(1, Relaxed);
    let ((name, children), mut hasher) = (OWN.get(), DefaultHasher::new());
    OWN.replace((name, children + 1)).hash(&mut hasher);
    [hasher.finish(), name]
}

pub(super) fn adopt([name, parent]: [u64; 2]) {
    PARENT.set(parent);
    OWN.set((name, 0));
}
