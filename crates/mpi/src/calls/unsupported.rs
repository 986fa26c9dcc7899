//! The calls that exist only so that programs load. Each fails with its name. `docs/supported-mpi.md` lists them.

use std::collections::BTreeSet;
use std::sync::Mutex;

use crate::abi;
use crate::error::error;

/// Uses the world's handler, which is fatal unless the program changed it.
fn refuse(call: &str, feature: &str) -> i32 {
    let _call = holdfast_rank::Call::local();
    if super::errors::returns_errors(abi::COMM_WORLD) {
        name_once(call, feature);
    }
    super::raise(call, abi::COMM_WORLD, error!(Unsupported, "Holdfast does not support {feature}"))
}

/// A program that has errors returned to it may well ignore them, or report only a code.
fn name_once(call: &str, feature: &str) {
    static NAMED: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
    if NAMED.lock().expect("a panic aborts").insert(call.into()) {
        eprintln!("holdfast: {call} has returned an error: Holdfast does not support {feature}");
    }
}

/// The functions ignore their arguments, which C's calling convention allows.
macro_rules! unsupported {
    ($($fail:ident($feature:literal) { $($name:ident)* })*) => {$($(
        const _: () = {
            #[unsafe(export_name = stringify!($name))]
            extern "C" fn plain() -> i32 { $fail(stringify!($name), $feature) }
            #[unsafe(export_name = concat!("P", stringify!($name)))]
            extern "C" fn profiled() -> i32 { plain() }
        };
    )*)*};
}

unsupported! {
    refuse("dynamic processes") {
        MPI_Close_port MPI_Comm_accept MPI_Comm_connect MPI_Comm_join MPI_Comm_spawn MPI_Comm_spawn_multiple
        MPI_Lookup_name MPI_Open_port MPI_Publish_name MPI_Unpublish_name
    }
    refuse("MPICH's extensions") {
        MPIX_Comm_agree MPIX_Comm_failure_ack MPIX_Comm_failure_get_acked MPIX_Comm_revoke MPIX_Comm_shrink
        MPIX_Delete_error_class MPIX_Delete_error_code MPIX_Delete_error_string MPIX_Grequest_class_allocate
        MPIX_Grequest_class_create MPIX_Grequest_start
    }
}
