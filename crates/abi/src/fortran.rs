//! The arguments and callbacks of Open MPI's Fortran, where they differ from its C's.
//!
//! `mpif.h`, `use mpi` and `use mpi_f08` pass the same bytes: a handle is one integer, a status is C's, and a buffer is
//! its address. The last may leave `ierror` out.

use crate::arguments::{IN_PLACE, Item, Status, join, length, split};
use crate::values::{ERROR, Integers, Kind};

macro_rules! sentinels {
    ($($name:ident: $type:ty = $in_c:expr,)*) => {
        $(
            #[unsafe(no_mangle)]
            pub static mut $name: $type = [0; _];
        )*

        /// Constants such as `MPI_IN_PLACE` are common blocks, and are known by their addresses.
        #[inline(never)]
        pub fn address(given: usize) -> usize {
            [$((&raw const $name as usize, $in_c)),*].into_iter().find(|it| it.0 == given).map_or(given, |it| it.1)
        }
    };
}

// The loader warns of any size but Open MPI's.
sentinels! {
    mpi_fortran_bottom_: [i32; 1] = 0,
    mpi_fortran_in_place_: [i32; 1] = IN_PLACE,
    mpi_fortran_status_ignore_: [i32; 6] = 0,
    mpi_fortran_statuses_ignore_: [i32; 6] = 0,
    mpi_fortran_unweighted_: [i32; 1] = 2,
    mpi_fortran_weights_empty_: [i32; 1] = 3,
    mpi_fortran_argv_null_: [u8; 1] = 0,
    mpi_fortran_argvs_null_: [u8; 1] = 0,
    mpi_fortran_errcodes_ignore_: [i32; 1] = 0,
    mpi_conversion_fn_null_: [u8; 1] = 0,
    __mpi_f08_callbacks_MOD_mpi_conversion_fn_null: [u8; 1] = 0,
}

/// # Safety
/// `at` must point to an `INTEGER`.
pub unsafe fn integer(at: usize) -> usize {
    // SAFETY: the caller says so.
    unsafe { *(at as *const i32) as usize }
}

/// # Safety
/// `ierror` must be null or point to an `INTEGER`.
pub unsafe fn report(ierror: usize, code: i32) -> i32 {
    // SAFETY: the caller says so.
    unsafe { (ierror as *mut i32).as_mut() }.into_iter().for_each(|ierror| *ierror = ERROR.to_program(code));
    0
}

#[derive(Clone, Copy)]
pub struct Handle(pub Kind);

impl Item for Handle {
    fn words(self) -> (usize, usize) {
        (1, self.0.words().1)
    }

    fn read(self, program: &[u32], library: &mut [u32]) {
        split(self.0.to_library(self.0.of_integer(program[0] as usize)), library);
    }

    fn write(self, library: &[u32], program: &mut [u32]) {
        program[0] = self.0.to_integer(self.0.to_program(join(library))) as u32;
    }
}

/// A place among requests, which counts from 1.
#[derive(Clone, Copy)]
pub struct Index;

impl Item for Index {
    fn read(self, _: &[u32], _: &mut [u32]) {}

    fn write(self, library: &[u32], program: &mut [u32]) {
        program[0] = library[0] + u32::from(library[0] as i32 >= 0);
    }
}

/// The room for a text, which in C includes a null byte.
#[derive(Clone, Copy)]
pub struct Length;

impl Item for Length {
    fn read(self, program: &[u32], library: &mut [u32]) {
        library[0] = program[0] + u32::from(program[0] as i32 > 0);
    }

    fn write(self, library: &[u32], program: &mut [u32]) {
        program[0] = library[0].saturating_sub(1);
    }
}

/// An integer of so many words where the library has an address, and its special values.
#[derive(Clone, Copy)]
pub struct Address(pub usize, pub Option<&'static Integers>);

impl Item for Address {
    fn words(self) -> (usize, usize) {
        (self.0, 2)
    }

    fn read(self, program: &[u32], library: &mut [u32]) {
        split(program[0] as i32 as usize, library);
    }

    fn write(self, library: &[u32], program: &mut [u32]) {
        split(self.1.map_or(join(library), |set| set.to_program(library[0] as i32) as usize), program);
    }
}

/// A text without its outer blanks, and with a null byte.
///
/// # Safety
/// It must be as long as its compiler says.
pub unsafe fn trimmed(text: usize, room: usize) -> Vec<u8> {
    // SAFETY: the caller says so.
    [unsafe { std::slice::from_raw_parts(text as *const u8, length(room)) }.trim_ascii(), b"\0"].concat()
}

/// A text that the library may write, and that the program gets filled up with blanks.
pub struct Padded {
    program: *mut [u8],
    length: *mut i32,
    library: Vec<u8>,
}

impl Padded {
    /// # Safety
    /// The text must have that room, and its length be null or valid, for as long as the result lasts.
    pub unsafe fn new(text: usize, room: usize, its_length: usize) -> Padded {
        let program = std::ptr::slice_from_raw_parts_mut(text as _, length(room));
        Padded { program, length: its_length as _, library: vec![b' '; 8192] }
    }

    pub fn pointer(&mut self) -> usize {
        self.library.as_mut_ptr() as usize
    }
}

impl Drop for Padded {
    fn drop(&mut self) {
        let Some(written) = self.library.iter().position(|byte| *byte == 0) else { return };
        // SAFETY: the caller of `new` said so.
        let (program, length) = unsafe { (&mut *self.program, self.length.as_mut()) };
        let kept = written.min(program.len());
        program.fill(b' ');
        program[..kept].copy_from_slice(&self.library[..kept]);
        length.into_iter().for_each(|length| *length = kept as i32);
    }
}

/// A callback takes every argument by reference, and stores its code through the last.
#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    Operation,
    Errhandler(Kind),
    /// Of an attribute that has so many words.
    Copy(Kind, usize),
    Delete(Kind),
    /// The three of a generalised request.
    Query,
    Free,
    Cancel,
}

/// It ignores the arguments that it was not meant to have.
type Subroutine = unsafe extern "C" fn(usize, usize, usize, usize, usize, usize, usize);

/// An `INTEGER` is read from the first half of a wider one.
fn at<T>(value: &mut T) -> usize {
    std::ptr::from_mut(value) as usize
}

/// Returns the subroutine's code.
///
/// # Safety
/// The arguments must be what the library gives a C function of this form.
pub unsafe fn invoke(form: Form, subroutine: usize, [a, mut b, mut c, mut d, e, f]: [usize; 6]) -> i32 {
    let handle = |kind: Kind, library| kind.to_integer(kind.to_program(library));
    let mut code = 0;
    // SAFETY: the caller says so.
    unsafe {
        let (call, ierror) = (std::mem::transmute::<usize, Subroutine>(subroutine), at(&mut code));
        match form {
            Form::Operation => call(a, b, c, at(&mut handle(Kind::Datatype, integer(d))), 0, 0, 0),
            Form::Errhandler(kind) => {
                let mut error = ERROR.to_program(integer(b) as i32);
                call(at(&mut handle(kind, kind.librarys_at(a))), at(&mut error), 0, 0, 0, 0, 0);
            }
            Form::Copy(kind, words) => {
                call(at(&mut handle(kind, a)), at(&mut b), at(&mut c), at(&mut d), e, f, ierror);
                (words == 1).then(|| *(e as *mut usize) = integer(e));
            }
            Form::Delete(kind) => call(at(&mut handle(kind, a)), at(&mut b), at(&mut c), at(&mut d), ierror, 0, 0),
            Form::Query => Status.lend(b, |status| call(a, status, ierror, 0, 0, 0, 0)),
            Form::Free => call(a, ierror, 0, 0, 0, 0, 0),
            Form::Cancel => call(a, at(&mut b), ierror, 0, 0, 0, 0),
        }
    }
    code
}
