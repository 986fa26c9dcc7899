//! The calls that exist only so that programs load. Each fails with its name. `docs/supported-mpi.md` lists them.

use std::collections::BTreeSet;
use std::sync::Mutex;

use crate::abi;
use crate::error::error;

/// Uses the world's handler, which is fatal unless the program changed it. A file's own default is to return, and a
/// program that ignored that would lose its output in silence.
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
    refuse("MPI-IO") {
        MPI_File_call_errhandler MPI_File_close MPI_File_create_errhandler MPI_File_delete MPI_File_get_amode
        MPI_File_get_atomicity MPI_File_get_byte_offset MPI_File_get_errhandler MPI_File_get_group MPI_File_get_info
        MPI_File_get_position MPI_File_get_position_shared MPI_File_get_size MPI_File_get_type_extent
        MPI_File_get_type_extent_c MPI_File_get_view MPI_File_iread MPI_File_iread_all MPI_File_iread_all_c
        MPI_File_iread_at MPI_File_iread_at_all MPI_File_iread_at_all_c MPI_File_iread_at_c MPI_File_iread_c
        MPI_File_iread_shared MPI_File_iread_shared_c MPI_File_iwrite MPI_File_iwrite_all MPI_File_iwrite_all_c
        MPI_File_iwrite_at MPI_File_iwrite_at_all MPI_File_iwrite_at_all_c MPI_File_iwrite_at_c MPI_File_iwrite_c
        MPI_File_iwrite_shared MPI_File_iwrite_shared_c MPI_File_open MPI_File_preallocate MPI_File_read
        MPI_File_read_all MPI_File_read_all_begin MPI_File_read_all_begin_c MPI_File_read_all_c MPI_File_read_all_end
        MPI_File_read_at MPI_File_read_at_all MPI_File_read_at_all_begin MPI_File_read_at_all_begin_c
        MPI_File_read_at_all_c MPI_File_read_at_all_end MPI_File_read_at_c MPI_File_read_c MPI_File_read_ordered
        MPI_File_read_ordered_begin MPI_File_read_ordered_begin_c MPI_File_read_ordered_c MPI_File_read_ordered_end
        MPI_File_read_shared MPI_File_read_shared_c MPI_File_seek MPI_File_seek_shared MPI_File_set_atomicity
        MPI_File_set_info MPI_File_set_size MPI_File_set_view MPI_File_sync MPI_File_write MPI_File_write_all
        MPI_File_write_all_begin MPI_File_write_all_begin_c MPI_File_write_all_c MPI_File_write_all_end
        MPI_File_write_at MPI_File_write_at_all MPI_File_write_at_all_begin MPI_File_write_at_all_begin_c
        MPI_File_write_at_all_c MPI_File_write_at_all_end MPI_File_write_at_c MPI_File_write_c MPI_File_write_ordered
        MPI_File_write_ordered_begin MPI_File_write_ordered_begin_c MPI_File_write_ordered_c
        MPI_File_write_ordered_end MPI_File_write_shared MPI_File_write_shared_c MPI_Register_datarep
        MPI_Register_datarep_c
    }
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
