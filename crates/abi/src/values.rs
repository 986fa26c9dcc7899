//! Handles and special integers, in both directions.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::sync::LazyLock;

use crate::library::{INTERFACE, Interface, call};

include!(concat!(env!("OUT_DIR"), "/constants.rs"));

const NONE: i32 = i32::MIN;
/// Marks a handle that is not predefined, and has the library's in its lower bits. No address has this bit.
const CREATED: usize = 1 << 62;
/// No object has this handle in the library, which will say so.
const INVALID: usize = 1;

/// The library's value, the standard's, and Open MPI's symbol and integer.
type Predefined = (Kind, Option<usize>, Option<usize>, &'static CStr, i32);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Comm,
    Datatype,
    Errhandler,
    File,
    Group,
    Info,
    Message,
    Op,
    Request,
    Session,
    Win,
}

/// Each predefined handle, as the library has it, as the program does, and as its integer.
fn predefined() -> impl Iterator<Item = (Kind, usize, usize, i32)> {
    HANDLES.iter().filter_map(|&(kind, library, standard, symbol, fortran)| {
        let (program, integer) = match *INTERFACE {
            Interface::Standard => (standard?, standard? as i32),
            // SAFETY: the name is a C string. The program may have its own copy of the object, so the loader is asked.
            Interface::OpenMpi => (unsafe { libc::dlsym(libc::RTLD_DEFAULT, symbol.as_ptr()) as usize }, fortran),
        };
        Some((kind, library?, program, integer)).filter(|_| program != 0)
    })
}

static TO_LIBRARY: LazyLock<BTreeMap<usize, usize>> =
    LazyLock::new(|| predefined().map(|(_, library, program, _)| (program, library)).collect());
static TO_PROGRAM: LazyLock<BTreeMap<(Kind, usize), usize>> =
    LazyLock::new(|| predefined().map(|(kind, library, program, _)| ((kind, library), program)).collect());
static TO_INTEGER: LazyLock<BTreeMap<usize, i32>> =
    LazyLock::new(|| predefined().map(|(.., program, integer)| (program, integer)).collect());
static OF_INTEGER: LazyLock<BTreeMap<(Kind, i32), usize>> =
    LazyLock::new(|| predefined().map(|(kind, _, program, integer)| ((kind, integer), program)).collect());

impl Kind {
    /// That of a handle which is not predefined is the library's, and those are all far from 0.
    #[inline(never)]
    pub fn to_integer(self, handle: usize) -> i32 {
        match TO_INTEGER.get(&handle) {
            Some(integer) => *integer,
            // SAFETY: it takes any handle.
            None if self == Kind::File => unsafe { call!("File_c2f"(self.to_library(handle)) -> i32) },
            None => handle as i32,
        }
    }

    #[inline(never)]
    pub fn of_integer(self, integer: usize) -> usize {
        /// The standard's predefined handles are below this, also those that the library lacks.
        const PREDEFINED_MAX: u32 = 4096;
        match integer as u32 {
            small @ ..PREDEFINED_MAX => OF_INTEGER.get(&(self, small as i32)).copied().unwrap_or(small as usize),
            // SAFETY: it takes any integer.
            _ if self == Kind::File => self.to_program(unsafe { call!("File_f2c"(integer) -> usize) }),
            _ => self.to_program(integer),
        }
    }

    /// # Safety
    /// `address` must point to one of the library's handles of this kind.
    pub unsafe fn librarys_at(self, address: usize) -> usize {
        // SAFETY: the caller says so.
        unsafe { if self == Kind::File { *(address as *const usize) } else { *(address as *const u32) as usize } }
    }

    #[inline(never)]
    pub fn to_library(self, handle: usize) -> usize {
        if handle & CREATED != 0 { handle & !CREATED } else { TO_LIBRARY.get(&handle).copied().unwrap_or(INVALID) }
    }

    /// Of the library's handles, only a file's has more than 32 bits.
    #[inline(never)]
    pub fn to_program(self, handle: usize) -> usize {
        let handle = if self == Kind::File { handle } else { handle as u32 as usize };
        TO_PROGRAM.get(&(self, handle)).copied().unwrap_or(handle | CREATED)
    }
}

/// Integers with a meaning, by the columns of `constants.txt`. Any other passes unchanged.
pub struct Integers(&'static [[i32; 3]]);

impl Integers {
    /// The library's and the program's.
    fn pairs(&self) -> impl Iterator<Item = (i32, &'static i32)> {
        self.0.iter().map(|row| (row[0], &row[*INTERFACE as usize])).filter(|(_, program)| **program != NONE)
    }

    #[inline(never)]
    pub fn to_library(&self, value: i32) -> i32 {
        self.pairs().find(|(_, program)| **program == value).map_or(value, |(library, _)| library)
    }

    pub fn offset_to_library(&self, offset: usize) -> usize {
        i32::try_from(offset as i64).map_or(offset, |small| self.to_library(small) as usize)
    }

    pub fn find(&self, value: i32) -> Option<&'static i32> {
        self.pairs().find(|(library, _)| *library == value).map(|(_, program)| program)
    }

    #[inline(never)]
    pub fn to_program(&self, value: i32) -> i32 {
        self.find(value).copied().unwrap_or(value)
    }

    pub fn flags_to_library(&self, flags: usize) -> usize {
        self.pairs().filter(|(_, program)| flags as i32 & **program != 0).map(|(library, _)| library as usize).sum()
    }

    pub fn flags_to_program(&self, flags: i32) -> i32 {
        self.pairs().filter(|(library, _)| flags & library != 0).map(|(_, program)| program).sum()
    }
}
