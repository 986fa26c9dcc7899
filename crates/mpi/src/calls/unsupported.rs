//! The calls that exist only so that programs load. Each fails with its name. `docs/supported-mpi.md` lists them.

use std::collections::BTreeSet;
use std::sync::Mutex;

use crate::abi;
use crate::error::error;

/// Uses the world's handler, which is fatal unless the program changed it. A file's own default is to return, and a
/// program that ignored that would lose its output in silence.
fn refuse(call: &str, feature: &str) -> i32 {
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

/// The tool interface never calls a handler, and tools carry on without it.
fn decline(call: &str, feature: &str) -> i32 {
    const CANNOT_INIT: i32 = 61;
    eprintln!("{call}: Holdfast does not support {feature}");
    CANNOT_INIT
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
    refuse("one-sided communication") {
        MPII_Win_get_attr MPII_Win_set_attr MPI_Accumulate MPI_Accumulate_c MPI_Compare_and_swap MPI_Fetch_and_op
        MPI_Get MPI_Get_accumulate MPI_Get_accumulate_c MPI_Get_c MPI_Put MPI_Put_c MPI_Raccumulate MPI_Raccumulate_c
        MPI_Rget MPI_Rget_accumulate MPI_Rget_accumulate_c MPI_Rget_c MPI_Rput MPI_Rput_c MPI_Win_allocate
        MPI_Win_allocate_c MPI_Win_allocate_shared MPI_Win_allocate_shared_c MPI_Win_attach MPI_Win_call_errhandler
        MPI_Win_complete MPI_Win_create MPI_Win_create_c MPI_Win_create_dynamic MPI_Win_create_errhandler
        MPI_Win_create_keyval MPI_Win_delete_attr MPI_Win_detach MPI_Win_fence MPI_Win_flush MPI_Win_flush_all
        MPI_Win_flush_local MPI_Win_flush_local_all MPI_Win_free MPI_Win_free_keyval MPI_Win_get_attr
        MPI_Win_get_errhandler MPI_Win_get_group MPI_Win_get_info MPI_Win_get_name MPI_Win_lock MPI_Win_lock_all
        MPI_Win_post MPI_Win_set_attr MPI_Win_set_errhandler MPI_Win_set_info MPI_Win_set_name MPI_Win_shared_query
        MPI_Win_shared_query_c MPI_Win_start MPI_Win_sync MPI_Win_test MPI_Win_unlock MPI_Win_unlock_all MPI_Win_wait
    }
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
    refuse("sessions") {
        MPI_Group_from_session_pset MPI_Session_call_errhandler MPI_Session_create_errhandler MPI_Session_finalize
        MPI_Session_get_errhandler MPI_Session_get_info MPI_Session_get_nth_pset MPI_Session_get_num_psets
        MPI_Session_get_pset_info MPI_Session_init MPI_Session_set_errhandler
    }
    refuse("persistent collectives") {
        MPI_Allgather_init MPI_Allgather_init_c MPI_Allgatherv_init MPI_Allgatherv_init_c MPI_Allreduce_init
        MPI_Allreduce_init_c MPI_Alltoall_init MPI_Alltoall_init_c MPI_Alltoallv_init MPI_Alltoallv_init_c
        MPI_Alltoallw_init MPI_Alltoallw_init_c MPI_Barrier_init MPI_Bcast_init MPI_Bcast_init_c MPI_Exscan_init
        MPI_Exscan_init_c MPI_Gather_init MPI_Gather_init_c MPI_Gatherv_init MPI_Gatherv_init_c
        MPI_Neighbor_allgather_init MPI_Neighbor_allgather_init_c MPI_Neighbor_allgatherv_init
        MPI_Neighbor_allgatherv_init_c MPI_Neighbor_alltoall_init MPI_Neighbor_alltoall_init_c
        MPI_Neighbor_alltoallv_init MPI_Neighbor_alltoallv_init_c MPI_Neighbor_alltoallw_init
        MPI_Neighbor_alltoallw_init_c MPI_Reduce_init MPI_Reduce_init_c MPI_Reduce_scatter_block_init
        MPI_Reduce_scatter_block_init_c MPI_Reduce_scatter_init MPI_Reduce_scatter_init_c MPI_Scan_init
        MPI_Scan_init_c MPI_Scatter_init MPI_Scatter_init_c MPI_Scatterv_init MPI_Scatterv_init_c
    }
    refuse("partitioned communication") {
        MPI_Parrived MPI_Pready MPI_Pready_list MPI_Pready_range MPI_Precv_init MPI_Psend_init
    }
    refuse("MPICH's extensions") {
        MPIX_Comm_agree MPIX_Comm_failure_ack MPIX_Comm_failure_get_acked MPIX_Comm_revoke MPIX_Comm_shrink
        MPIX_Delete_error_class MPIX_Delete_error_code MPIX_Delete_error_string MPIX_Grequest_class_allocate
        MPIX_Grequest_class_create MPIX_Grequest_start
    }
    decline("the tool interface") {
        MPI_T_category_changed MPI_T_category_get_categories MPI_T_category_get_cvars MPI_T_category_get_events
        MPI_T_category_get_index MPI_T_category_get_info MPI_T_category_get_num MPI_T_category_get_num_events
        MPI_T_category_get_pvars MPI_T_cvar_get_index MPI_T_cvar_get_info MPI_T_cvar_get_num MPI_T_cvar_handle_alloc
        MPI_T_cvar_handle_free MPI_T_cvar_read MPI_T_cvar_write MPI_T_enum_get_info MPI_T_enum_get_item
        MPI_T_event_callback_get_info MPI_T_event_callback_set_info MPI_T_event_copy MPI_T_event_get_index
        MPI_T_event_get_info MPI_T_event_get_num MPI_T_event_get_source MPI_T_event_get_timestamp
        MPI_T_event_handle_alloc MPI_T_event_handle_free MPI_T_event_handle_get_info MPI_T_event_handle_set_info
        MPI_T_event_read MPI_T_event_register_callback MPI_T_event_set_dropped_handler MPI_T_finalize
        MPI_T_init_thread MPI_T_pvar_get_index MPI_T_pvar_get_info MPI_T_pvar_get_num MPI_T_pvar_handle_alloc
        MPI_T_pvar_handle_free MPI_T_pvar_read MPI_T_pvar_readreset MPI_T_pvar_reset MPI_T_pvar_session_create
        MPI_T_pvar_session_free MPI_T_pvar_start MPI_T_pvar_stop MPI_T_pvar_write MPI_T_source_get_info
        MPI_T_source_get_num MPI_T_source_get_timestamp
    }
}
