//! The constants and the one structure that programs compiled against MPICH's `mpi.h` have built in.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub const COMM_NULL: i32 = 0x0400_0000;
pub const COMM_WORLD: i32 = 0x4400_0000;
pub const COMM_SELF: i32 = 0x4400_0001;
pub const BYTE: i32 = 0x4c00_010d;
pub const GROUP_EMPTY: i32 = 0x4800_0000;
pub const INFO_ENV: i32 = 0x5c00_0001;
pub const REQUEST_NULL: i32 = 0x2c00_0000;
pub const MESSAGE_NULL: i32 = 0x2c00_0000;
pub const MESSAGE_NO_PROC: i32 = 0x6c00_0000;

pub const PROC_NULL: i32 = -1;
pub const ANY_SOURCE: i32 = -2;
pub const ROOT: i32 = -3;
pub const ANY_TAG: i32 = -1;
pub const UNDEFINED: i32 = -32766;
pub const IN_PLACE: usize = usize::MAX;
pub const STATUS_IGNORE: usize = 1;

pub const IDENT: i32 = 0;
pub const CONGRUENT: i32 = 1;
pub const SIMILAR: i32 = 2;
pub const UNEQUAL: i32 = 3;

pub const THREAD_SINGLE: i32 = 0;
pub const THREAD_SERIALIZED: i32 = 2;
pub const THREAD_MULTIPLE: i32 = 3;

pub const TAG_MAX: i32 = (1 << 30) - 1;
pub const BSEND_OVERHEAD: usize = 96;
pub const MAX_PROCESSOR_NAME: usize = 128;
pub const MAX_LIBRARY_VERSION: usize = 8192;
pub const MAX_ERROR_STRING: usize = 512;
pub const MAX_OBJECT_NAME: usize = 128;
pub const MAX_INFO_KEY: usize = 255;
pub const MAX_INFO_VALUE: usize = 1024;

/// `MPI_Status`. The byte count has 63 bits, split around the flag that says "cancelled".
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Status {
    bytes_low: u32,
    bytes_high_and_cancelled: u32,
    pub source: i32,
    pub tag: i32,
    pub error: i32,
}

impl Status {
    pub const EMPTY: Status = Status::new(ANY_SOURCE, ANY_TAG, 0);
    pub const FROM_NOBODY: Status = Status::new(PROC_NULL, ANY_TAG, 0);

    pub const fn new(source: i32, tag: i32, bytes: usize) -> Status {
        Status { bytes_low: 0, bytes_high_and_cancelled: 0, source, tag, error: 0 }.with_bytes(bytes)
    }

    pub fn bytes(&self) -> usize {
        (self.bytes_high_and_cancelled as usize >> 1) << 32 | self.bytes_low as usize
    }

    pub fn cancelled(&self) -> bool {
        self.bytes_high_and_cancelled & 1 == 1
    }

    pub const fn with_bytes(self, bytes: usize) -> Status {
        let bytes_high_and_cancelled = ((bytes >> 32) as u32) << 1 | self.bytes_high_and_cancelled & 1;
        Status { bytes_low: bytes as u32, bytes_high_and_cancelled, ..self }
    }

    pub fn with_error(self, error: i32) -> Status {
        Status { error, ..self }
    }

    pub fn with_cancelled(self, cancelled: bool) -> Status {
        Status { bytes_high_and_cancelled: self.bytes_high_and_cancelled & !1 | u32::from(cancelled), ..self }
    }
}

/// The layer of `crates/abi` sets this for a program that was built for Open MPI.
#[unsafe(no_mangle)]
static HOLDFAST_FOR_OPEN_MPI: AtomicBool = AtomicBool::new(false);

/// Whether the program expects Open MPI's answer where MPICH departs from the standard.
pub fn is_for_open_mpi() -> bool {
    HOLDFAST_FOR_OPEN_MPI.load(Relaxed)
}
