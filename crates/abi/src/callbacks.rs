//! The program's functions, which the library calls with its own handles.
//!
//! A reduction is given no argument that could say which one it is, so each function gets a trampoline of its own.

use std::sync::OnceLock;

use crate::arguments::Status;
use crate::fortran;
use crate::library::fail;
use crate::values::{ERROR, Kind};

/// Every callback takes at most six words, and ignores those that it was not meant to have.
type Function = unsafe extern "C" fn(usize, usize, usize, usize, usize, usize) -> i32;

#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    Operation,
    /// Of a generalised request.
    Query,
    Errhandler(Kind),
    /// Copies or deletes one.
    Attribute(Kind),
    Fortran(fortran::Form),
}

macro_rules! trampolines {
    ($($row:literal)*) => {
        [$([
            trampoline::<$row, 0>, trampoline::<$row, 1>, trampoline::<$row, 2>, trampoline::<$row, 3>,
            trampoline::<$row, 4>, trampoline::<$row, 5>, trampoline::<$row, 6>, trampoline::<$row, 7>,
        ]),*]
    };
}

static TRAMPOLINES: [[Function; 8]; 16] = trampolines!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
static TARGETS: [[OnceLock<(Form, usize)>; 8]; 16] = [const { [const { OnceLock::new() }; 8] }; 16];

/// What the library is given for one of the program's functions.
pub fn callback(form: Form, function: usize) -> usize {
    /// The standard's `MPI_COMM_DUP_FN` and its kin.
    const DUP_FN: usize = 1;
    match function {
        0 => return 0,
        DUP_FN => return copy_value as Function as usize,
        _ => {}
    }
    let is_its_own = |target: &OnceLock<_>| *target.get_or_init(|| (form, function)) == (form, function);
    let Some(index) = TARGETS.as_flattened().iter().position(is_its_own) else {
        fail("Holdfast does not support over 128 different callbacks with this interface; build with its mpicc")
    };
    TRAMPOLINES.as_flattened()[index] as usize
}

/// # Safety
/// As for the program's function.
unsafe extern "C" fn trampoline<const ROW: usize, const COLUMN: usize>(
    a: usize,
    b: usize,
    c: usize,
    d: usize,
    e: usize,
    f: usize,
) -> i32 {
    let (form, function) = *TARGETS[ROW][COLUMN].get().expect("it was set before the trampoline was given out");
    // SAFETY: the program gave a function of this form.
    unsafe { invoke(form, std::mem::transmute::<usize, Function>(function), [a, b, c, d, e, f]) }
}

/// # Safety
/// The arguments must be what the library gives a function of this form.
#[inline(never)]
unsafe fn invoke(form: Form, function: Function, [a, b, c, d, e, f]: [usize; 6]) -> i32 {
    // SAFETY: the caller says so.
    unsafe {
        let handle_at = |kind: Kind, address: usize| kind.to_program(kind.librarys_at(address));
        ERROR.to_library(match form {
            Form::Attribute(kind) => function(kind.to_program(a), b, c, d, e, f),
            Form::Operation => {
                let mut datatype = handle_at(Kind::Datatype, d);
                function(a, b, c, &raw mut datatype as usize, 0, 0)
            }
            Form::Errhandler(kind) => {
                let (mut handle, mut code) = (handle_at(kind, a), ERROR.to_program(*(b as *const i32)));
                function(&raw mut handle as usize, &raw mut code as usize, 0, 0, 0, 0)
            }
            Form::Query => Status.lend(b, |status| function(a, status, 0, 0, 0, 0)),
            Form::Fortran(form) => fortran::invoke(form, function as usize, [a, b, c, d, e, f]),
        })
    }
}

/// # Safety
/// As for `MPI_COMM_DUP_FN`.
pub unsafe extern "C" fn copy_value(_: usize, _: usize, _: usize, value: usize, copy: usize, flag: usize) -> i32 {
    // SAFETY: the caller gives room for both.
    unsafe { (*(copy as *mut usize), *(flag as *mut i32)) = (value, 1) };
    0
}
