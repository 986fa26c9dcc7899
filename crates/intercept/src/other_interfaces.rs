//! Programs that were built for Open MPI or for the MPI-5 standard's binary interface, which `crates/abi` serves.
//!
//! That layer has the same `MPI_` names as this library, which is preloaded and so would get the program's calls. It is
//! [put first](crate::preloading), or if it is loaded later, as by Python, this library withdraws those names.

use std::ffi::CStr;
use std::os::unix::ffi::OsStringExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::loaded;

pub(crate) const LAYERS: [&CStr; 2] = [c"libmpi.so.40", c"libmpi_abi.so.1"];

/// What must come before `preloaded`, if the program needs a layer and lacks it there.
pub(crate) fn missing_layer(preloaded: &[u8]) -> Option<Vec<u8>> {
    // The user may have named the layer last there.
    let is_named = |name: &&CStr| loaded::needs_any(&[name]) || preloaded.ends_with(name.to_bytes());
    LAYERS.into_iter().find(is_named).map(preloading).filter(|layer| !preloaded.starts_with(layer))
}

/// What `LD_PRELOAD` begins with when the layer is first.
fn preloading(layer: &CStr) -> Vec<u8> {
    [&loaded::own_folder()[..], b"/", layer.to_bytes(), b":"].concat()
}

static HAS_MADE_WAY: AtomicBool = AtomicBool::new(false);

/// Before a `dlopen` of something that needs this library.
pub(crate) fn make_way_for(needed: &str) {
    if needed.ends_with(".so.40") || needed.starts_with("libmpi_abi") {
        let preloaded = std::env::var_os("LD_PRELOAD").unwrap_or_default().into_vec();
        let is_first = LAYERS.iter().any(|it| preloaded.starts_with(&preloading(it)));
        HAS_MADE_WAY.store(is_first || loaded::withdraw_functions(b"MPI_"), Relaxed);
    }
}

/// Such a program would call our functions, since they are preloaded, but with handles that mean nothing to them.
pub(crate) fn refuse_unserved() {
    if loaded::needs_any(&[c"libmpi.so.20"]) {
        holdfast_rank::abort(
            1,
            "the program, or a library of its, is built for Open MPI 2; build it again with \
             Holdfast's or MPICH's mpicc or mpifort",
        );
    }
    let preloaded = std::env::var_os("LD_PRELOAD").unwrap_or_default().into_vec();
    let is_served = |layer| HAS_MADE_WAY.load(Relaxed) || preloaded.starts_with(&preloading(layer));
    if let Some(name) = LAYERS.into_iter().find(|it| loaded::needs_any(&[it]) && !is_served(it)) {
        let name = name.to_string_lossy();
        holdfast_rank::abort(1, &format!("the program loads {name} as it runs; give `--env LD_PRELOAD={name}`"));
    }
}
