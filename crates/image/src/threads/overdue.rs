//! A snapshot amid the program's own code, for a thread that has long made no call (journal/saving-anywhere.md).

use std::sync::OnceLock;

use libc::{REG_RCX, REG_RIP};

use super::{calls, frame, interrupted};
use crate::stack::{self, EntryPoint};

static TAKE_SNAPSHOT: OnceLock<EntryPoint> = OnceLock::new();

/// Names what the stop signal's handler calls if a snapshot is overdue, and its thread is in none of our code or glibc's.
/// That entry point takes no arguments, and runs with all signals blocked.
pub fn on_overdue_snapshot(take_snapshot: EntryPoint) {
    TAKE_SNAPSHOT.get_or_init(|| take_snapshot);
}

/// Returns only if this is no place for a snapshot.
///
/// # Safety
/// `context` must be that of the handler that is running, which must hold nothing that needs dropping.
pub unsafe fn serve(context: *mut libc::ucontext_t) {
    // SAFETY: the caller's promise. The entry point takes no arguments.
    unsafe {
        let [next, after_call] = [REG_RIP, REG_RCX].map(|name| (*context).uc_mcontext.gregs[name as usize]);
        let is_at_system_call = next == after_call || interrupted::is_waiting(context);
        let is_computing = calls::is_programs_code(next) && stack::is_second_free() && !is_at_system_call;
        if let Some(take_snapshot) = TAKE_SNAPSHOT.get().filter(|_| is_computing && frame::is_portable(context)) {
            let (layout, errno) = (frame::Layout::of_this_processor(), *libc::__errno_location());
            take_snapshot();
            *libc::__errno_location() = errno;
            frame::return_on_this_processor(context, layout);
        }
    }
}
