//! What the layer exports: the generated calls, and those that MPICH 4.0's header lacks.

use crate::arguments::*;
use crate::callbacks::{Form, callback, copy_value};
use crate::fortran;
use crate::library::{call, fail};
use crate::values::*;

/// Exports a function of machine words under each of the names. Its body is an `unsafe` block.
macro_rules! export {
    ([$($name:expr),*] $arguments:tt -> $result:ty = $body:expr) => {
        $(export!(@one $name, $arguments, $result, $body);)*
    };
    (@one $name:expr, ($($argument:ident),*), $result:ty, $body:expr) => {
        #[allow(unused_unsafe, clippy::too_many_arguments, reason = "the calls differ")]
        const _: () = {
            /// # Safety
            /// As for the C function.
            #[unsafe(export_name = $name)]
            unsafe extern "C" fn exported($($argument: usize),*) -> $result {
                // SAFETY: see the crate's documentation.
                unsafe { $body }
            }
        };
    };
}

/// Likewise as `MPI_$name` and `PMPI_$name`.
macro_rules! export_call {
    ($name:expr $(; $alias:literal)?, ($($argument:ident),*) -> $result:ty = $body:expr) => {
        #[allow(unused_unsafe, clippy::too_many_arguments, reason = "the calls differ")]
        const _: () = {
            /// # Safety
            /// As for the C function.
            #[inline(never)]
            unsafe extern "C" fn body($($argument: usize),*) -> $result {
                // SAFETY: see the crate's documentation.
                unsafe { $body }
            }
            export!([concat!("MPI_", $name), concat!("PMPI_", $name) $(, $alias)?] ($($argument),*) -> $result = body($($argument),*));
        };
    };
}

/// A call that gives the library each `$converted` argument, and its result to `$finish`.
macro_rules! forward {
    ($name:literal [$($alias:literal)?] ($($argument:ident = $converted:expr),*) -> $result:ty, $finish:expr) => {
        export_call!($name $(; $alias)?, ($($argument),*) -> $result = ($finish)(call!($name($($converted),*) -> $result)));
    };
}

#[allow(unused_braces, unused_parens, unused_variables, clippy::all, reason = "it is generated")]
mod generated {
    use super::*;
    include!(concat!(env!("OUT_DIR"), "/calls.rs"));
}

macro_rules! integer_handles {
    ($($prefix:literal $kind:ident)*) => {$(
        export_call!(concat!($prefix, "_toint"), (handle) -> i32 = Kind::$kind.to_integer(handle));
        export_call!(concat!($prefix, "_c2f"), (handle) -> i32 = Kind::$kind.to_integer(handle));
        export_call!(concat!($prefix, "_fromint"), (integer) -> usize = Kind::$kind.of_integer(integer));
        export_call!(concat!($prefix, "_f2c"), (integer) -> usize = Kind::$kind.of_integer(integer));
    )*};
}

integer_handles! {
    "Comm" Comm "Errhandler" Errhandler "File" File "Group" Group "Info" Info "Message" Message "Op" Op
    "Request" Request "Session" Session "Type" Datatype "Win" Win
}

/// # Safety
/// `address` must be valid for writing an `int`.
unsafe fn put(address: usize, value: i32) -> i32 {
    // SAFETY: the caller says so.
    unsafe { *(address as *mut i32) = value };
    0
}

export_call!("Abi_get_version", (major, minor) -> i32 = put(major, 1) | put(minor, 0));
export_call!("Abi_get_info", (info) -> i32 = {
    let mut handle = 0;
    let mut code = call!("Info_create"(&raw mut handle as usize) -> i32);
    for key in [c"mpi_aint_size", c"mpi_count_size", c"mpi_offset_size"] {
        code |= call!("Info_set"(handle, key.as_ptr() as usize, c"8".as_ptr() as usize) -> i32);
    }
    *(info as *mut usize) = Kind::Info.to_program(handle);
    code
});
export_call!("Status_set_elements_c", (status, datatype, count) -> i32 = {
    let (mut status, datatype) = (Converted::new(Status, status, 1, Access::InOut), Kind::Datatype.to_library(datatype));
    ERROR.to_program(call!("Status_set_elements_x"(status.pointer(), datatype, count) -> i32))
});

// What MPI-4.1 and 5.0 added, so that programs load.
macro_rules! unsupported {
    ($($name:ident)*) => {$(
        export_call!(stringify!($name), () -> i32 = fail(concat!("MPI_", stringify!($name), ": Holdfast does not support this call")));
    )*};
}

unsupported! {
    Abi_get_fortran_booleans Abi_get_fortran_info Abi_set_fortran_booleans Abi_set_fortran_info Buffer_iflush
    Comm_attach_buffer Comm_attach_buffer_c Comm_detach_buffer Comm_detach_buffer_c Comm_flush_buffer Comm_iflush_buffer
    Get_hw_resource_info Precv_init_c Psend_init_c Remove_error_class Remove_error_code Remove_error_string
    Session_attach_buffer Session_attach_buffer_c
    Session_detach_buffer Session_detach_buffer_c Session_flush_buffer Session_iflush_buffer Type_get_value_index
}

#[unsafe(no_mangle)]
static mut MPI_F_STATUS_IGNORE: *const [i32; 6] = &raw const fortran::mpi_fortran_status_ignore_;
#[unsafe(no_mangle)]
static mut MPI_F_STATUSES_IGNORE: *const [i32; 6] = &raw const fortran::mpi_fortran_statuses_ignore_;
#[unsafe(no_mangle)]
static mut MPI_F08_STATUS_IGNORE: *const [i32; 6] = &raw const fortran::mpi_fortran_status_ignore_;
#[unsafe(no_mangle)]
static mut MPI_F08_STATUSES_IGNORE: *const [i32; 6] = &raw const fortran::mpi_fortran_statuses_ignore_;

// Open MPI's predefined callbacks are functions.
export!(["OMPI_C_MPI_DUP_FN", "OMPI_C_MPI_COMM_DUP_FN", "OMPI_C_MPI_TYPE_DUP_FN", "OMPI_C_MPI_WIN_DUP_FN"]
    (object, keyval, state, value, copy, flag) -> i32 = copy_value(object, keyval, state, value, copy, flag));
export!(["OMPI_C_MPI_NULL_COPY_FN", "OMPI_C_MPI_COMM_NULL_COPY_FN", "OMPI_C_MPI_TYPE_NULL_COPY_FN", "OMPI_C_MPI_WIN_NULL_COPY_FN"]
    (_object, _keyval, _state, _value, _copy, flag) -> i32 = put(flag, 0));
export!(["OMPI_C_MPI_NULL_DELETE_FN", "OMPI_C_MPI_COMM_NULL_DELETE_FN", "OMPI_C_MPI_TYPE_NULL_DELETE_FN", "OMPI_C_MPI_WIN_NULL_DELETE_FN"]
    () -> i32 = 0);

// In Fortran too.
export!(["ompi_comm_dup_fn_f", "ompi_type_dup_fn_f", "ompi_win_dup_fn_f"] (_object, _keyval, _state, value, copy, flag, ierror)
    -> i32 = put(ierror, copy_value(0, 0, 0, *(value as *const usize), copy, flag)));
export!(["ompi_dup_fn_f"] (_object, _keyval, _state, value, copy, flag, ierror)
    -> i32 = put(copy, *(value as *const i32)) | put(flag, 1) | put(ierror, 0));
export!(["ompi_null_copy_fn_f", "ompi_comm_null_copy_fn_f", "ompi_type_null_copy_fn_f", "ompi_win_null_copy_fn_f"]
    (_object, _keyval, _state, _value, _copy, flag, ierror) -> i32 = put(flag, 0) | put(ierror, 0));
export!(["ompi_null_delete_fn_f", "ompi_comm_null_delete_fn_f", "ompi_type_null_delete_fn_f", "ompi_win_null_delete_fn_f"]
    (_object, _keyval, _value, _state, ierror) -> i32 = put(ierror, 0));

export!(["ompi_f_sync_reg_f"] () -> i32 = 0);
// Only `use mpi_f08` is told where the buffer was.
export!(["ompi_buffer_detach_f08"] (at, size, ierror) -> i32 = fortran::report(ierror, call!("Buffer_detach"(at, size) -> i32)));
export!(["OMPI_Affinity_str"] () -> i32 = fail("OMPI_Affinity_str: Holdfast does not support this call"));

// Before version 5, Open MPI's mpi.h makes every C++ program name these, though few use the C++ bindings that they are
// part of. The layer is also installed as their library, `libmpi_cxx.so.40`.
export!([
    "_ZN3MPI4CommC2Ev", "_ZN3MPI8Datatype4FreeEv", "_ZN3MPI3Win4FreeEv", "ompi_mpi_cxx_op_intercept", "ompi_op_set_cxx_callback"
] () -> i32 = fail("Holdfast does not support Open MPI's C++ bindings; build the program again with Holdfast's mpicxx"));

// An RPATH may lead to Open MPI's own bindings. They never run, but must be relocated before the process can start again.
export!([
    "PMPIX_Allgather_init", "PMPIX_Allgatherv_init", "PMPIX_Allreduce_init", "PMPIX_Alltoall_init",
    "PMPIX_Alltoallv_init", "PMPIX_Alltoallw_init", "PMPIX_Barrier_init", "PMPIX_Bcast_init", "PMPIX_Exscan_init",
    "PMPIX_Gather_init", "PMPIX_Gatherv_init", "PMPIX_Neighbor_allgather_init", "PMPIX_Neighbor_allgatherv_init",
    "PMPIX_Neighbor_alltoall_init", "PMPIX_Neighbor_alltoallv_init", "PMPIX_Neighbor_alltoallw_init",
    "PMPIX_Reduce_init", "PMPIX_Reduce_scatter_block_init", "PMPIX_Reduce_scatter_init", "PMPIX_Scan_init",
    "PMPIX_Scatter_init", "PMPIX_Scatterv_init", "ompi_attr_create_keyval", "ompi_attr_create_keyval_aint",
    "ompi_attr_create_keyval_fint", "ompi_attr_get_aint", "ompi_attr_get_fint", "ompi_attr_set_aint",
    "ompi_attr_set_fint", "ompi_datatype_match_size", "ompi_errcode_intern_lastused", "ompi_errcodes_intern",
    "ompi_errhandler_create", "ompi_errhandler_invoke", "ompi_fortran_argv_blank_f2c", "ompi_fortran_argv_count_f2c",
    "ompi_fortran_multiple_argvs_f2c", "ompi_fortran_neighbor_count", "ompi_fortran_string_c2f",
    "ompi_fortran_string_f2c", "ompi_info_get", "ompi_info_get_nthkey", "ompi_info_get_valuelen",
    "ompi_instance_count", "ompi_mpi_errors_are_fatal_comm_handler", "ompi_mpi_errors_throw_exceptions",
    "ompi_mpi_param_check", "ompi_mpi_state", "ompi_registered_datareps", "ompi_status_empty"
] () -> i32 = fail("Holdfast does not support calls of Open MPI's private functions"));
