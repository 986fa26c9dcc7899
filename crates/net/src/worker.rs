//! Threads for blocking work. Each exists only as long as its work does.

use std::io;
use std::sync::{Mutex, MutexGuard};
use std::thread::{self, Builder};
use std::time::Instant;

/// About a ninth of a rank's weight: under 1% of a core beside 16 busy ranks. At 19 it would be 0.1%, or a 3 ms turn
/// every 3 s, which is all the patience that a puller has (journal/bulk-transfer.md).
const POLITE_NICENESS: i32 = 10;

/// Starts a detached thread.
pub(crate) fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    Builder::new().name(name.to_owned()).spawn(work).map(drop)
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a worker thread panicked")
}

/// Calls `step` until it returns false or fails: at low priority until `polite_until`, then at the caller's.
///
/// A thread without privileges can never regain its priority, so the polite part runs on one of its own. That also
/// keeps the caller's locks and callbacks away from a thread that may wait long for the processor.
pub(crate) fn repeat<E: Send>(
    polite_until: Instant,
    mut step: impl FnMut() -> Result<bool, E> + Send,
) -> Result<(), E> {
    let mut more = Ok(true);
    if Instant::now() < polite_until {
        thread::scope(|scope| {
            // If it cannot start, the loop below does all the work.
            let _ = Builder::new().name("depot-polite".to_owned()).spawn_scoped(scope, || {
                // On Linux this acts on the calling thread alone. A refusal costs only politeness.
                let _ = rustix::process::nice(POLITE_NICENESS);
                while matches!(more, Ok(true)) && Instant::now() < polite_until {
                    more = step();
                }
            });
        });
    }
    while more? {
        more = step();
    }
    Ok(())
}
