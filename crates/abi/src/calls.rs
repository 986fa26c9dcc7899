//! What the layer exports: the generated calls, and those that MPICH 4.0's header lacks.

use crate::arguments::*;
use crate::callbacks::{Form, callback, copy_value};
use crate::library::{INTERFACE, Interface, call, fail};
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
    ($name:expr, ($($argument:ident),*) -> $result:ty = $body:expr) => {
        #[allow(unused_unsafe, clippy::too_many_arguments, reason = "the calls differ")]
        const _: () = {
            /// # Safety
            /// As for the C function.
            #[inline(never)]
            unsafe extern "C" fn body($($argument: usize),*) -> $result {
                // SAFETY: see the crate's documentation.
                unsafe { $body }
            }
            export!([concat!("MPI_", $name), concat!("PMPI_", $name)] ($($argument),*) -> $result = body($($argument),*));
        };
    };
}

/// A call that gives the library each `$converted` argument, and its result to `$finish`.
macro_rules! forward {
    ($name:literal($($argument:ident = $converted:expr),*) -> $result:ty, $finish:expr) => {
        export_call!($name, ($($argument),*) -> $result = ($finish)(call!($name($($converted),*) -> $result)));
    };
}

#[allow(unused_parens, clippy::all, reason = "it is generated")]
mod generated {
    use super::*;
    include!(concat!(env!("OUT_DIR"), "/calls.rs"));
}

/// The standard wants a predefined handle's own value, which is below this. The library's are all above.
const PREDEFINED_MAX: usize = 4096;

fn to_integer(kind: Kind, handle: usize) -> i32 {
    match kind {
        _ if handle < PREDEFINED_MAX => handle as i32,
        // SAFETY: it takes any handle.
        Kind::File => unsafe { call!("File_c2f"(kind.to_library(handle)) -> i32) },
        _ => kind.to_library(handle) as i32,
    }
}

fn from_integer(kind: Kind, integer: usize) -> usize {
    match integer as u32 as usize {
        integer if *INTERFACE == Interface::Standard && integer < PREDEFINED_MAX => integer,
        // SAFETY: it takes any integer.
        integer if kind == Kind::File => kind.to_program(unsafe { call!("File_f2c"(integer) -> usize) }),
        integer => kind.to_program(integer),
    }
}

macro_rules! integer_handles {
    ($($prefix:literal $kind:ident)*) => {$(
        export_call!(concat!($prefix, "_toint"), (handle) -> i32 = to_integer(Kind::$kind, handle));
        export_call!(concat!($prefix, "_c2f"), (handle) -> i32 = to_integer(Kind::$kind, handle));
        export_call!(concat!($prefix, "_fromint"), (integer) -> usize = from_integer(Kind::$kind, integer));
        export_call!(concat!($prefix, "_f2c"), (integer) -> usize = from_integer(Kind::$kind, integer));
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

macro_rules! status_fields {
    ($($field:literal $offset:literal)*) => {$(
        export_call!(concat!("Status_get_", $field), (status, to) -> i32 = put(to, *((status + $offset) as *const i32)));
        export_call!(concat!("Status_set_", $field), (status, value) -> i32 = put(status + $offset, value as i32));
    )*};
}

status_fields!("source" 0 "tag" 4 "error" 8);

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
    Abi_get_fortran_booleans Abi_get_fortran_info Abi_set_fortran_booleans Abi_set_fortran_info Buffer_flush Buffer_iflush
    Comm_attach_buffer Comm_attach_buffer_c Comm_detach_buffer Comm_detach_buffer_c Comm_flush_buffer Comm_iflush_buffer
    Get_hw_resource_info Precv_init_c Psend_init_c Remove_error_class Remove_error_code Remove_error_string
    Request_get_status_all Request_get_status_any Request_get_status_some Session_attach_buffer Session_attach_buffer_c
    Session_detach_buffer Session_detach_buffer_c Session_flush_buffer Session_iflush_buffer Type_get_value_index
}

#[unsafe(no_mangle)]
static MPI_F_STATUS_IGNORE: usize = 0;
#[unsafe(no_mangle)]
static MPI_F_STATUSES_IGNORE: usize = 0;

// Open MPI's predefined callbacks are functions.
export!(["OMPI_C_MPI_DUP_FN", "OMPI_C_MPI_COMM_DUP_FN", "OMPI_C_MPI_TYPE_DUP_FN", "OMPI_C_MPI_WIN_DUP_FN"]
    (object, keyval, state, value, copy, flag) -> i32 = copy_value(object, keyval, state, value, copy, flag));
export!(["OMPI_C_MPI_NULL_COPY_FN", "OMPI_C_MPI_COMM_NULL_COPY_FN", "OMPI_C_MPI_TYPE_NULL_COPY_FN", "OMPI_C_MPI_WIN_NULL_COPY_FN"]
    (_object, _keyval, _state, _value, _copy, flag) -> i32 = put(flag, 0));
export!(["OMPI_C_MPI_NULL_DELETE_FN", "OMPI_C_MPI_COMM_NULL_DELETE_FN", "OMPI_C_MPI_TYPE_NULL_DELETE_FN", "OMPI_C_MPI_WIN_NULL_DELETE_FN"]
    () -> i32 = 0);

// Before version 5, Open MPI's mpi.h makes every C++ program name these, though few use the C++ bindings that they are
// part of. The layer is also installed as their library, `libmpi_cxx.so.40`.
export!([
    "_ZN3MPI4CommC2Ev", "_ZN3MPI8Datatype4FreeEv", "_ZN3MPI3Win4FreeEv", "ompi_mpi_cxx_op_intercept", "ompi_op_set_cxx_callback"
] () -> i32 = fail("Holdfast does not support Open MPI's C++ bindings; build the program again with Holdfast's mpicxx"));
