//! Why a snapshot was not taken.

use std::io;
use std::os::fd::RawFd;

use holdfast_image_format::kernel;

use crate::procfs;

/// Why a snapshot was not taken. The process is unharmed, and a later attempt may succeed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The process holds something that could not follow it to another machine.
    #[error("{0} cannot be saved in a checkpoint")]
    Unsaveable(String),
    /// The system refused something.
    #[error("cannot {action} for a checkpoint: {cause}")]
    System {
        /// What was being attempted.
        action: &'static str,
        /// What the system said.
        cause: io::Error,
    },
}

/// An [`Error`] before it is put into words, which takes the allocator and must wait until other threads run again.
#[derive(Clone, Copy, Debug)]
pub enum Failure {
    Descriptor { number: RawFd, what: &'static str },
    Mapping { address: u64, what: &'static str },
    Child,
    Timer,
    QueuedSignal,
    Thread { tid: i32, what: &'static str },
    System { action: &'static str, errno: i32 },
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Error {
        Error::Unsaveable(match failure {
            Failure::Descriptor { number, what } => {
                let mut buffer = [0; procfs::PATH_MAX];
                let name = procfs::descriptor_name(number, &mut buffer).unwrap_or_default();
                format!("{what} (descriptor {number}, {})", String::from_utf8_lossy(name))
            }
            Failure::Mapping { address, what } => format!("{what} ({} at {address:#x})", procfs::mapping_name(address)),
            Failure::Child => format!("a child process ({})", procfs::children().join(", ")),
            Failure::Timer => "a timer made by timer_create".into(),
            Failure::QueuedSignal => "a real-time signal that is pending".into(),
            Failure::Thread { tid, what } => format!("{what} ({})", procfs::task_name(tid)),
            Failure::System { action, errno } => {
                return Error::System { action, cause: io::Error::from_raw_os_error(errno) };
            }
        })
    }
}

/// Says what a failed system call was for.
pub trait Context<T> {
    fn to(self, action: &'static str) -> Result<T, Failure>;
}

impl<T> Context<T> for rustix::io::Result<T> {
    fn to(self, action: &'static str) -> Result<T, Failure> {
        self.map_err(|errno| Failure::System { action, errno: errno.raw_os_error() })
    }
}

impl<T> Context<T> for Result<T, kernel::Errno> {
    fn to(self, action: &'static str) -> Result<T, Failure> {
        self.map_err(|errno| Failure::System { action, errno: errno.0 })
    }
}
