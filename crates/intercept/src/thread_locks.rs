//! The locks under which a program's threads may call MPI, whose order must replay.
//!
//! They are neither interposed nor redirected, which would reach allocators and interpreters, and cost every program. Once
//! MPI may be used by several threads, the imports of the program and of those libraries that call MPI are rebound.

use holdfast_rank::entry_point;
use holdfast_rank::stack::EntryPoint;
use std::ffi::CStr;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use crate::{loaded, python};

/// Where the program's own static variables lie.
static STATICS: OnceLock<Range<usize>> = OnceLock::new();

/// None has more arguments, and all take only integers and pointers.
type Function = unsafe extern "C" fn(usize, usize, usize) -> i32;

/// A function that takes a lock, and the one that releases it.
struct Pair {
    names: [&'static CStr; 2],
    real: [AtomicUsize; 2],
    /// Which argument is the lock. GNU's `critical` without a name has none.
    lock: Option<usize>,
    can_fail: bool,
}

impl Pair {
    /// # Safety
    /// As for the function with that index.
    unsafe fn call(&self, which: usize, [a, b, c]: [usize; 3]) -> i32 {
        // SAFETY: `install` has found the function, and the caller keeps its contract.
        unsafe { std::mem::transmute::<usize, Function>(self.real[which].load(SeqCst))(a, b, c) }
    }

    /// # Safety
    /// As for the first function.
    unsafe fn take(&self, arguments: [usize; 3]) -> i32 {
        let mut result = 0;
        let acquire = || {
            // SAFETY: the caller says so.
            result = unsafe { self.call(0, arguments) };
            result == 0 || !self.can_fail
        };
        // SAFETY: only a lock that has just been taken is released.
        let release = || _ = unsafe { self.call(1, arguments) };
        let lock = self.lock.map_or(0, |at| arguments[at]);
        holdfast_rank::take_lock(lock, STATICS.get().is_some_and(|statics| statics.contains(&lock)), acquire, release);
        result
    }

    /// # Safety
    /// As for the second function.
    unsafe fn release(&self, arguments: [usize; 3]) -> i32 {
        holdfast_rank::leave_lock(self.lock.map_or(0, |at| arguments[at]));
        // SAFETY: the caller says so.
        unsafe { self.call(1, arguments) }
    }
}

macro_rules! pair {
    ($take:literal, $release:literal, $lock:expr, $can_fail:literal) => {{
        static PAIR: Pair = Pair {
            names: [$take, $release],
            real: [const { AtomicUsize::new(0) }; 2],
            lock: $lock,
            can_fail: $can_fail,
        };
        // SAFETY: the callers keep the contracts of the functions that these replace.
        let take = entry_point!(|a: usize, b: usize, c: usize| unsafe { PAIR.take([a, b, c]) });
        // SAFETY: likewise.
        (&PAIR, [take, entry_point!(|a: usize, b: usize, c: usize| unsafe { PAIR.release([a, b, c]) })])
    }};
}

pub(crate) fn install() {
    let pairs: [(&Pair, [EntryPoint; 2]); 9] = [
        pair!(c"pthread_mutex_lock", c"pthread_mutex_unlock", Some(0), true),
        pair!(c"mtx_lock", c"mtx_unlock", Some(0), true),
        pair!(c"GOMP_critical_start", c"GOMP_critical_end", None, false),
        pair!(c"GOMP_critical_name_start", c"GOMP_critical_name_end", Some(0), false),
        pair!(c"__kmpc_critical", c"__kmpc_end_critical", Some(2), false),
        pair!(c"omp_set_lock", c"omp_unset_lock", Some(0), false),
        pair!(c"omp_set_lock_", c"omp_unset_lock_", Some(0), false),
        pair!(c"omp_set_nest_lock", c"omp_unset_nest_lock", Some(0), false),
        pair!(c"omp_set_nest_lock_", c"omp_unset_nest_lock_", Some(0), false),
    ];
    STATICS.get_or_init(loaded::programs_data);
    let is_mpi = |name: &CStr| name.to_bytes().get(..4).is_some_and(|start| start.eq_ignore_ascii_case(b"MPI_"));
    for (index, imports) in loaded::imports().iter().enumerate() {
        let is_program = index == 0 && !python::is_found();
        if !is_program && !imports.iter().any(|import| is_mpi(&import.name)) {
            continue;
        }
        for (pair, replacements) in &pairs {
            let slots = |which: usize| imports.iter().filter(move |import| *import.name == *pair.names[which]);
            if slots(0).next().is_none() || slots(1).next().is_none() {
                continue;
            }
            // SAFETY: the names are C strings.
            let real = pair.names.map(|name| unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) } as usize);
            // The release goes first, so that no lock is seen to be taken and never released.
            for which in [1, 0].into_iter().filter(|_| !real.contains(&0)) {
                pair.real[which].store(real[which], SeqCst);
                // SAFETY: each replacement does for its function.
                slots(which).for_each(|import| unsafe { import.rebind(replacements[which] as usize) });
            }
        }
    }
}
