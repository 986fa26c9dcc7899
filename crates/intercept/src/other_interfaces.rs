//! Programs that were built for Open MPI or for the MPI-5 standard's binary interface, which `crates/abi` serves.
//!
//! That layer has the same `MPI_` names as this library, which is preloaded and so would get the program's calls. Only
//! the loader knows that a program wants the layer, so the process starts again with the layer preloaded first.

use std::ffi::{CStr, CString, c_char};
use std::os::unix::ffi::OsStringExt;

use crate::{kernel, loaded};

pub(crate) const LAYERS: [&CStr; 2] = [c"libmpi.so.40", c"libmpi_abi.so.1"];

/// Returns only if the program needs no layer, or has it first already.
pub(crate) fn put_layer_first(arguments: *const *const c_char) {
    let preloaded = std::env::var_os("LD_PRELOAD").unwrap_or_default().into_vec();
    // A program that loads its MPI later, as Python does, has the layer named last there by its user.
    let is_named = |name: &&CStr| loaded::needs_any(&[name]) || preloaded.ends_with(name.to_bytes());
    let Some(name) = LAYERS.into_iter().find(is_named) else { return };
    let layer = preloading(name);
    if preloaded.is_empty() || preloaded.starts_with(&layer) {
        return;
    }
    let variables = std::env::vars_os().map(|(name, value)| {
        let first = if name == "LD_PRELOAD" { &layer[..] } else { b"" };
        CString::new([&name.into_vec()[..], b"=", first, &value.into_vec()].concat()).expect("made of C strings")
    });
    let variables: Vec<_> = variables.collect();
    let list: Vec<_> = variables.iter().map(|it| it.as_ptr()).chain([std::ptr::null()]).collect();
    // By its own path, or the process would be named `exe`.
    let program = std::fs::read_link("/proc/self/exe").unwrap_or_default().into_os_string().into_vec();
    let program = CString::new(program).expect("a path has no null byte");
    // SAFETY: both lists are of C strings that outlive the call, and end with a null.
    let failure =
        unsafe { kernel::call(libc::SYS_execve, [program.as_ptr() as _, arguments as _, list.as_ptr() as _, 0, 0, 0]) };
    eprintln!("holdfast: cannot start {program:?} again with {name:?} preloaded: {failure:?}");
    std::process::exit(1);
}

/// What `LD_PRELOAD` begins with when the layer is first.
fn preloading(layer: &CStr) -> Vec<u8> {
    [&loaded::own_folder()[..], b"/", layer.to_bytes(), b":"].concat()
}

/// Such a program would call our functions, since they are preloaded, but with handles that mean nothing to them.
pub(crate) fn refuse_unserved() {
    if loaded::needs_any(&[c"libmpi_mpifh.so.40", c"libmpi.so.20"]) {
        holdfast_rank::abort(
            1,
            "the program, or a library of its, is built for Open MPI's Fortran or for Open MPI 2; build it again with \
             Holdfast's or MPICH's mpicc or mpifort",
        );
    }
    let preloaded = std::env::var_os("LD_PRELOAD").unwrap_or_default().into_vec();
    if let Some(name) = LAYERS.iter().find(|it| loaded::needs_any(&[it]) && !preloaded.starts_with(&preloading(it))) {
        let name = name.to_string_lossy();
        holdfast_rank::abort(1, &format!("the program loads {name} as it runs; give `--env LD_PRELOAD={name}`"));
    }
}
