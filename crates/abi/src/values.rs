//! Handles and special integers, in both directions.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::sync::LazyLock;

use crate::library::{INTERFACE, Interface};

include!(concat!(env!("OUT_DIR"), "/constants.rs"));

const NONE: i32 = i32::MIN;
/// Marks a handle that is not predefined, and has the library's in its lower bits. No address has this bit.
const CREATED: usize = 1 << 62;
/// No object has this handle in the library, which will say so.
const INVALID: usize = 1;

/// The library's value, the standard's, and Open MPI's symbol.
type Predefined = (Kind, Option<usize>, Option<usize>, &'static CStr);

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

/// Each predefined handle, as the library has it and as the program does.
fn predefined() -> impl Iterator<Item = (Kind, usize, usize)> {
    HANDLES.iter().filter_map(|&(kind, library, standard, symbol)| {
        let program = match *INTERFACE {
            Interface::Standard => standard?,
            // SAFETY: the name is a C string. The program may have its own copy of the object, so the loader is asked.
            Interface::OpenMpi => unsafe { libc::dlsym(libc::RTLD_DEFAULT, symbol.as_ptr()) as usize },
        };
        Some((kind, library?, program)).filter(|_| program != 0)
    })
}

static TO_LIBRARY: LazyLock<BTreeMap<usize, usize>> =
    LazyLock::new(|| predefined().map(|(_, library, program)| (program, library)).collect());
static TO_PROGRAM: LazyLock<BTreeMap<(Kind, usize), usize>> =
    LazyLock::new(|| predefined().map(|(kind, library, program)| ((kind, library), program)).collect());

impl Kind {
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
