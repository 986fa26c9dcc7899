//! The tool interface. The standard lets a library have no variables, categories or events, and this one has none: their
//! values would depend on the machine and on timing. These calls return their errors, and never call a handler.

use std::ffi::c_int;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use holdfast_rank as runtime;

use super::environment::functions;
use crate::abi;

const NOT_INITIALIZED: c_int = 60;
const INVALID_INDEX: c_int = 62;
const INVALID_HANDLE: c_int = 64;
const INVALID_SESSION: c_int = 67;
const INVALID_NAME: c_int = 73;
const INVALID: c_int = 74;

/// Initialisations that have not been finalised.
static USERS: AtomicU32 = AtomicU32::new(0);

#[unsafe(no_mangle)]
static MPI_T_PVAR_ALL_HANDLES: usize = usize::MAX;

fn answer(code: c_int) -> c_int {
    if USERS.load(Relaxed) == 0 { NOT_INITIALIZED } else { code }
}

fn give<T>(out: Option<&mut T>, value: T) -> c_int {
    answer(out.map(|out| *out = value).map_or(INVALID, |()| 0))
}

fn for_all(session: usize, handle: usize) -> c_int {
    answer(match (session, handle) {
        (0, _) => INVALID_SESSION,
        (_, handle) if handle == MPI_T_PVAR_ALL_HANDLES => 0,
        _ => INVALID_HANDLE,
    })
}

functions! {
    MPI_T_init_thread(required: c_int, provided: Option<&mut c_int>) -> c_int = {
        USERS.fetch_add(1, Relaxed);
        give(provided, required.clamp(abi::THREAD_SINGLE, abi::THREAD_MULTIPLE))
    };
    MPI_T_finalize() -> c_int = USERS.fetch_update(Relaxed, Relaxed, |users| users.checked_sub(1)).map_or(NOT_INITIALIZED, |_| 0);
    MPI_T_pvar_session_create(session: Option<&mut usize>) -> c_int = give(session, 1);
    MPI_T_pvar_session_free(session: Option<&mut usize>) -> c_int = give(session, 0);
    MPI_T_pvar_start(session: usize, handle: usize) -> c_int = for_all(session, handle);
    MPI_T_pvar_stop(session: usize, handle: usize) -> c_int = for_all(session, handle);
    MPI_T_pvar_reset(session: usize, handle: usize) -> c_int = for_all(session, handle);
    MPI_T_category_changed(stamp: Option<&mut c_int>) -> c_int = give(stamp, 0);
    MPI_T_category_get_num(count: Option<&mut c_int>) -> c_int = give(count, 0);
    MPI_T_cvar_get_num(count: Option<&mut c_int>) -> c_int = give(count, 0);
    MPI_T_pvar_get_num(count: Option<&mut c_int>) -> c_int = give(count, 0);
    MPI_T_event_get_num(count: Option<&mut c_int>) -> c_int = give(count, 0);
    MPI_T_source_get_num(count: Option<&mut c_int>) -> c_int = give(count, 0);
}

/// The calls that name something which cannot exist. They ignore their arguments, which C's calling convention allows.
macro_rules! lookups {
    ($($code:ident { $($name:ident)* })*) => {
        functions! { $($($name() -> c_int = answer($code);)*)* }
    };
}

lookups! {
    INVALID_NAME { MPI_T_category_get_index MPI_T_cvar_get_index MPI_T_event_get_index MPI_T_pvar_get_index }
    INVALID_INDEX {
        MPI_T_category_get_categories MPI_T_category_get_cvars MPI_T_category_get_events MPI_T_category_get_info
        MPI_T_category_get_num_events MPI_T_category_get_pvars MPI_T_cvar_get_info MPI_T_cvar_handle_alloc
        MPI_T_event_get_info MPI_T_event_handle_alloc MPI_T_pvar_get_info MPI_T_pvar_handle_alloc MPI_T_source_get_info
        MPI_T_source_get_timestamp
    }
    INVALID_HANDLE {
        MPI_T_cvar_handle_free MPI_T_cvar_read MPI_T_cvar_write MPI_T_enum_get_info MPI_T_enum_get_item
        MPI_T_event_callback_get_info MPI_T_event_callback_set_info MPI_T_event_copy MPI_T_event_get_source
        MPI_T_event_get_timestamp MPI_T_event_handle_free MPI_T_event_handle_get_info MPI_T_event_handle_set_info
        MPI_T_event_read MPI_T_event_register_callback MPI_T_event_set_dropped_handler MPI_T_pvar_handle_free
        MPI_T_pvar_read MPI_T_pvar_readreset MPI_T_pvar_write
    }
}
