//! A script's program that is not linked against MPI, and whose library's constructor changes a file as no second run could.
//!
//! At `MPI_Init` it could only be refused. So if it names that function, as one does for `dlsym`, it stands in before the change.

use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
use std::time::Duration;

use super::{changes, constructors, nap, own_id};
use crate::{loaded, stand_in};

/// The thread that stands in, or is about to; or 0.
static THREAD: AtomicI32 = AtomicI32::new(0);

fn this_thread() -> i32 {
    rustix::thread::gettid().as_raw_pid()
}

/// Whether the program or a library has that name as a text or a symbol. Ours are in every process.
fn names_mpi() -> bool {
    let (own, finder) = (loaded::own_folder(), memchr::memmem::Finder::new(b"MPI_Init"));
    let mut others = loaded::objects().into_iter().filter(|it| !it.path.starts_with(&own));
    others.any(|object| object.constants().any(|bytes| finder.find(bytes).is_some()))
}

/// Never returns if the process is taken for the script's program.
pub(super) fn before_lasting_change() {
    let is_put_off = || std::env::var_os("HOLDFAST_ATTACH").is_some_and(|when| when == "init");
    if !constructors::are_running() || !changes::is_owner(own_id()) || is_put_off() || !names_mpi() {
        return;
    }
    while THREAD.compare_exchange(0, this_thread(), SeqCst, SeqCst).is_err() {
        stay_if_standing_in();
    }
    // A constructor's thread may come here after the first has gone on to `main`.
    if constructors::are_running()
        && let Ok(variables) = changes::leftovers()
    {
        stand_in::stand_in(Some(variables));
    }
    THREAD.store(0, SeqCst);
}

/// Keeps the other threads from changing a file, and from reaching `main`.
pub(crate) fn stay_if_standing_in() {
    let is_another = |thread| thread != 0 && thread != this_thread() && changes::is_owner(own_id());
    while is_another(THREAD.load(SeqCst)) {
        nap(Duration::from_millis(100));
    }
}
