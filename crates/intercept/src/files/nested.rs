//! File calls of a signal handler that runs in the middle of the library's own work. Left alone, they would pass for the
//! library's and go to this machine's kernel.

use holdfast_rank::signals;
use libc::c_long;

use super::decode::{Call, decode};
use super::{SHARED, is_entered};
use crate::kernel::Arguments;

/// Makes a call on the job's files the program's, or else ends the job.
///
/// # Safety
/// The arguments must be valid for the call.
#[cold]
pub(crate) unsafe fn before_call(number: c_long, arguments: Arguments) {
    // SAFETY: the caller says so.
    let Some(call) = (unsafe { decode(number, arguments) }) else { return };
    if !is_entered() {
        return signals::take_over();
    }
    // SAFETY: this thread is the user, and its interrupted call stands still.
    let files = unsafe { &*SHARED.files.get() };
    match call {
        Call::OnName(name, _) if files.as_ref().is_some_and(|files| files.leads_to_launcher(name)) => {}
        Call::OnDescriptor(..) | Call::Lock(..) => {}
        _ => return,
    }
    signals::refuse_file_call()
}
