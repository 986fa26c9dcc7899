//! What is taken over from an OpenMP library: its timer, so that the places where that is read can be told apart, and GNU's `single`.

use holdfast_rank::stack::{self, EntryPoint};
use holdfast_rank::{entry_point, parent_name, thread_name};
use std::ffi::{CStr, c_int, c_void};
use std::sync::OnceLock;

use crate::{loaded, redirect, singles};

const GNU: &CStr = c"libgomp.so.1";
/// LLVM's, which is also Intel's.
const OTHERS: [&CStr; 3] = [c"libomp.so.5", c"libomp.so", c"libiomp5.so"];

type Query = extern "C" fn() -> c_int;

struct Library {
    thread_number: Query,
    team_size: Query,
    level: Query,
    in_parallel: Query,
    /// Whether a team's threads are started by its first, and all come to each `single`.
    is_regular: bool,
}

static LIBRARY: OnceLock<Library> = OnceLock::new();

/// Whether the caller is in a parallel region that has other threads.
pub(crate) fn is_in_team() -> bool {
    LIBRARY.get().is_some_and(|library| (library.in_parallel)() != 0)
}

fn single_start() -> bool {
    let library = LIBRARY.get().expect("set before this is reachable");
    let (number, size, level) = ((library.thread_number)(), (library.team_size)(), (library.level)());
    match number {
        _ if size == 1 || !library.is_regular => number == 0,
        0 => singles::first_arrives((thread_name(), level, size), stack::return_address()),
        _ => number == size - 1 && singles::last_arrives((parent_name(), level, size), stack::return_address()),
    }
}

/// Gives the address of each symbol of a library, or 0, if that is loaded.
fn symbols_of(name: &CStr) -> Option<impl Fn(&CStr) -> usize + use<>> {
    // SAFETY: this finds a library that is loaded, and runs nothing.
    let library =
        loaded::needs_any(&[name]).then(|| unsafe { libc::dlopen(name.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD) });
    // SAFETY: the handle and the name are valid.
    library
        .filter(|it| !it.is_null())
        .map(|library| move |name: &CStr| unsafe { libc::dlsym(library, name.as_ptr()) } as usize)
}

/// Only before the program has read the timer, since that may have another zero. The two give seconds since a boot and since 1970.
pub(crate) fn replace_timers(monotonic: EntryPoint, time_of_day: EntryPoint) {
    let libraries = [(GNU, monotonic)].into_iter().chain(OTHERS.map(|name| (name, time_of_day)));
    for (find, timer) in libraries.filter_map(|(name, timer)| Some((symbols_of(name)?, timer))) {
        // SAFETY: both take nothing, and give seconds.
        [c"omp_get_wtime", c"omp_get_wtime_"]
            .into_iter()
            .for_each(|name| unsafe { redirect::try_jump(find(name), timer) });
    }
}

/// Does nothing unless GNU's OpenMP is loaded.
pub(crate) fn install() -> Result<(), String> {
    let Some(find) = symbols_of(GNU) else { return Ok(()) };
    let queries =
        [c"omp_get_thread_num", c"omp_get_num_threads", c"omp_get_level", c"omp_in_parallel", c"omp_get_cancellation"];
    let (queries, single) = (queries.map(&find), find(c"GOMP_single_start"));
    if queries.contains(&0) || single == 0 || !single.is_multiple_of(16) {
        return Ok(());
    }
    // SAFETY: the library's functions have these types.
    unsafe {
        let [thread_number, team_size, level, in_parallel, may_cancel] =
            queries.map(|query| std::mem::transmute::<*const c_void, Query>(query as _));
        // LLVM's may go by GNU's name.
        let is_regular = find(c"__kmpc_single") == 0 && may_cancel() == 0;
        LIBRARY.get_or_init(|| Library { thread_number, team_size, level, in_parallel, is_regular });
        holdfast_rank::expect_takeovers();
        redirect::write_jumps(&[(single, entry_point!(|_none: usize| u32::from(single_start())) as usize)])
    }
}
