//! When a process joins its job.
//!
//! The library is preloaded into wrappers and all of their children, and only one process a rank may attach.
//! That is certainly the one that calls `MPI_Init`, but programs read clocks and open files before then. So a process
//! attaches as it is loaded if it can be seen to be the MPI program, and otherwise in `MPI_Init`.

use holdfast_files::wire::script::Setting;
use holdfast_rank::{Hooks, World};
use std::sync::OnceLock;

use crate::{children, clocks, early_writes, files, loaded, openmp, python, random, redirect, stand_in, wrappers};

/// What a script at the launcher arranged for this program.
static SETTING: OnceLock<Setting> = OnceLock::new();

#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn() = on_load;

extern "C" fn on_load() {
    let Some(rank) = std::env::var_os("HOLDFAST_RANK") else { return };
    holdfast_rank::set_hooks(Hooks {
        before_attach: stand_in::stand_in_late,
        after_attach,
        before_snapshot: clocks::before_snapshot,
        after_snapshot: clocks::after_snapshot,
        before_send: files::settle,
    });
    let early = std::env::var_os("HOLDFAST_ATTACH").is_none_or(|when| when != "init");
    let is_python = python::find();
    let imports_mpi = || is_python && arguments().iter().any(|argument| python::names_mpi4py(argument));
    let is_program = || early && (loaded::needs_any(&[c"libmpi.so.12", c"libmpich.so.12"]) || imports_mpi());
    if stand_in::prepare() {
        if is_program() {
            stand_in::stand_in(false);
        }
        return;
    }
    if wrappers::setting().is_some_and(|setting| SETTING.set(setting).is_ok()) || is_program() {
        holdfast_rank::attach();
        return;
    }
    wrappers::meet();
    if is_python || !early {
        // It may yet be the MPI program, and Python seeds its hashes and its `random` module before anything else.
        random::derive_from((holdfast_rank::launched().map(f64::to_bits), rank, arguments()));
        // SAFETY: the handler only stores a number.
        unsafe { libc::pthread_atfork(None, None, Some(random::stop_deriving)) };
    }
}

fn after_attach(world: World) {
    files::start(world.rank, SETTING.get().cloned());
    // It reads a file of this machine's, which it could not once the calls are redirected.
    wrappers::report();
    if let Err(problem) = redirect::install().and_then(|()| openmp::install()) {
        holdfast_rank::abort(1, &format!("rank {} cannot take over libc's file calls: {problem}", world.rank));
    }
    early_writes::report();
    // SAFETY: the handler does no more than a write to a file does.
    unsafe { libc::pthread_atfork(Some(children::before_fork), None, None) };
}

fn arguments() -> Vec<Vec<u8>> {
    let line = std::fs::read("/proc/self/cmdline").unwrap_or_default();
    line.split(|&byte| byte == 0).skip(1).map(<[u8]>::to_vec).collect()
}
