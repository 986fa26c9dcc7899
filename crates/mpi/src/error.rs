//! MPI's error classes, and the sentence that goes with each failure.

use std::fmt;

pub type Result<T = ()> = std::result::Result<T, Error>;

macro_rules! classes {
    ($($name:ident = $code:literal $text:literal,)*) => {
        /// The error classes that this library raises, with MPICH's numbers.
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub enum Class {
            $($name = $code,)*
        }

        /// The fixed description of a class.
        pub fn describe(code: i32) -> &'static str {
            match code {
                0 => "No MPI error",
                $($code => $text,)*
                _ => "Unknown error",
            }
        }
    };
}

classes! {
    Buffer = 1 "Invalid buffer",
    Count = 2 "Invalid count",
    Type = 3 "Invalid datatype",
    Tag = 4 "Invalid tag",
    Comm = 5 "Invalid communicator",
    Rank = 6 "Invalid rank",
    Root = 7 "Invalid root",
    Group = 8 "Invalid group",
    Op = 9 "Invalid operation",
    Topology = 10 "Invalid topology",
    Dims = 11 "Invalid dimensions",
    Arg = 12 "Invalid argument",
    Truncate = 14 "Message truncated",
    Other = 15 "Other MPI error",
    InStatus = 17 "See the error field of each status",
    Request = 19 "Invalid request",
    Access = 20 "Permission denied",
    Amode = 21 "Invalid access mode",
    BadFile = 22 "Invalid file name",
    Conversion = 23 "Error in a data conversion function",
    DupDatarep = 24 "Data representation is defined already",
    FileExists = 25 "File exists",
    File = 27 "Invalid file handle",
    Info = 28 "Invalid info object",
    InfoKey = 29 "Invalid info key",
    InfoValue = 30 "Invalid info value",
    InfoNoKey = 31 "No such info key",
    Io = 32 "I/O error",
    NoMemory = 34 "Out of memory",
    NoSpace = 36 "Not enough space",
    NoSuchFile = 37 "File does not exist",
    Quota = 39 "Quota exceeded",
    ReadOnly = 40 "File is read-only",
    Datarep = 43 "Unsupported data representation",
    Unsupported = 44 "Unsupported operation",
    Win = 45 "Invalid window",
    Base = 46 "Invalid base address",
    LockType = 47 "Invalid lock type",
    Keyval = 48 "Invalid attribute key",
    RmaSync = 50 "Wrong synchronisation of one-sided calls",
    Size = 51 "Invalid size",
    Disp = 52 "Invalid displacement",
    Assert = 53 "Invalid assertion",
    RmaRange = 55 "Target memory is not part of the window",
    RmaShared = 57 "Memory cannot be shared",
    RmaFlavor = 58 "Wrong kind of window",
    Session = 75 "Invalid session",
}

/// A failed call. Boxed, so that the successful path moves one word.
#[derive(Clone, Debug)]
pub struct Error(Box<Failure>);

#[derive(Clone, Debug)]
struct Failure {
    code: i32,
    detail: String,
    /// The communicator, window or file whose handler must hear of it, where the call names only a request.
    comm: Option<i32>,
}

impl Error {
    #[cold]
    pub fn new(class: Class, detail: impl fmt::Display) -> Error {
        Error::with_code(class as i32, detail)
    }

    #[cold]
    pub fn with_code(code: i32, detail: impl fmt::Display) -> Error {
        Error(Box::new(Failure { code, detail: detail.to_string(), comm: None }))
    }

    /// Turns the code that one of the program's callbacks returned into a result.
    pub fn from_callback(code: i32, callback: &str) -> Result {
        if code == 0 { Ok(()) } else { Err(Error::with_code(code, format_args!("the program's {callback} failed"))) }
    }

    pub fn on(mut self, comm: Option<i32>) -> Error {
        self.0.comm = comm;
        self
    }

    pub fn code(&self) -> i32 {
        self.0.code
    }

    pub fn comm(&self) -> Option<i32> {
        self.0.comm
    }

    pub fn detail(&self) -> &str {
        &self.0.detail
    }
}

/// An error of a class, with a formatted detail.
macro_rules! error {
    ($class:ident, $($detail:tt)*) => {
        $crate::error::Error::new($crate::error::Class::$class, format_args!($($detail)*))
    };
}

/// Returns an error of a class unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($error:tt)*) => {
        if !$condition {
            return Err($crate::error::error!($($error)*));
        }
    };
}

pub(crate) use {ensure, error};
