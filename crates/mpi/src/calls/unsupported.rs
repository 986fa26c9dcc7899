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
        MPIX_Allreduce_enqueue MPIX_Allreduce_enqueue_c MPIX_Async_get_state MPIX_Async_spawn MPIX_Async_start
        MPIX_Comm_create_errhandler_x MPIX_Comm_get_failed MPIX_Comm_get_stream MPIX_Comm_test_threadcomm
        MPIX_File_create_errhandler_x MPIX_Info_set_hex MPIX_Irecv_enqueue MPIX_Irecv_enqueue_c MPIX_Isend_enqueue
        MPIX_Isend_enqueue_c MPIX_Op_create_x MPIX_Recv_enqueue MPIX_Recv_enqueue_c MPIX_Request_is_complete
        MPIX_Send_enqueue MPIX_Send_enqueue_c MPIX_Session_create_errhandler_x MPIX_Start_progress_thread
        MPIX_Stop_progress_thread MPIX_Stream_comm_create MPIX_Stream_comm_create_multiplex MPIX_Stream_create
        MPIX_Stream_free MPIX_Stream_irecv MPIX_Stream_irecv_c MPIX_Stream_isend MPIX_Stream_isend_c MPIX_Stream_progress
        MPIX_Stream_recv MPIX_Stream_recv_c MPIX_Stream_send MPIX_Stream_send_c MPIX_Threadcomm_finish
        MPIX_Threadcomm_free MPIX_Threadcomm_init MPIX_Threadcomm_start MPIX_Type_iov MPIX_Type_iov_len
        MPIX_Wait_enqueue MPIX_Waitall_enqueue MPIX_Win_create_errhandler_x
    }
    refuse("Open MPI's extensions") { MPIX_Comm_ack_failed MPIX_Comm_iagree MPIX_Comm_is_revoked MPI_Session_set_info }
    refuse("this call of MPI-4.1 or 5.0") {
        MPI_Abi_get_fortran_booleans MPI_Abi_get_fortran_info MPI_Abi_set_fortran_booleans MPI_Abi_set_fortran_info
        MPI_Buffer_iflush MPI_Comm_attach_buffer MPI_Comm_attach_buffer_c MPI_Comm_detach_buffer MPI_Comm_detach_buffer_c
        MPI_Comm_flush_buffer MPI_Comm_iflush_buffer MPI_Get_hw_resource_info MPI_Remove_error_class MPI_Remove_error_code
        MPI_Remove_error_string MPI_Session_attach_buffer MPI_Session_attach_buffer_c MPI_Session_detach_buffer
        MPI_Session_detach_buffer_c MPI_Session_flush_buffer MPI_Session_iflush_buffer MPI_Type_get_value_index
    }
}
