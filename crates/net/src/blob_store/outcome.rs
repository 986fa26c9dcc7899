//! What a pull is asked for, and how it ends.

use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;

use super::Base;

/// Where to pull a parcel from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Origin {
    /// The blob store of the agent at this "host:port".
    Address(String),
    /// This blob store: what it keeps or publishes, or else what it stores.
    Local,
}

/// Where to pull a parcel to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// Durably into the blob store's folder, from where it is served from then on, also after a restart.
    Disk,
    /// Into a new memfd for the caller.
    Memory,
    /// Likewise, but into a file without a name if the disk has room.
    Scratch,
    /// Into memory, as a [`Base`] for [`BlobStore::pull_over`](super::BlobStore::pull_over).
    Base,
    /// Into the blob store's memory, from where it is served until it is [released](super::BlobStore::release).
    Kept,
}

/// The end of a pull.
#[derive(Debug)]
pub struct Pulled {
    /// The parcel's name.
    pub name: String,
    /// As given to the pull, since one parcel may be on its way to several places.
    pub into: Place,
    /// The verified parcel, or why there is none.
    pub result: Result<Delivery, PullError>,
}

/// A parcel whose bytes are the ones that were first published under its name.
#[derive(Debug)]
pub struct Delivery {
    /// Its length in bytes.
    pub length: u64,
    /// Its [`Checksum`](super::Checksum), for checking what is read back from [`Place::Scratch`].
    pub checksum: u64,
    /// How many bytes crossed the network for it: fewer if pages were here already, or were compressed.
    pub received: u64,
    /// Holds it from offset 0, and is closed on exec. Only for [`Place::Scratch`] and [`Place::Memory`], where it allows seals.
    pub file: Option<OwnedFd>,
    /// Only for [`Place::Base`].
    pub base: Option<Base>,
}

/// Why a pull failed. The messages read well after the parcel's name and a colon.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PullError {
    /// The server refused, broke off or sent nothing for 3 s.
    #[error("the machine that has it cannot be reached ({0})")]
    Unreachable(String),
    /// The server has no such parcel, or has withdrawn it.
    #[error("there is no such copy")]
    Missing,
    /// The bytes are not the ones that were published under this name.
    #[error("the copy is damaged")]
    Corrupt,
    /// The storage that has it has failed a read.
    #[error("the disk that has the copy cannot read it")]
    Unreadable,
    /// There is no room for it here.
    #[error("this machine's disk is full; free some space")]
    DiskFull,
    /// Something else went wrong on this machine.
    #[error("this machine cannot take it ({0})")]
    Failed(String),
}

impl PullError {
    pub(super) fn reading(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::NotFound => Self::Missing,
            ErrorKind::UnexpectedEof => Self::Corrupt,
            _ if error.raw_os_error() == Some(libc::EIO) => Self::Unreadable,
            _ => Self::Failed(error.to_string()),
        }
    }

    pub(super) fn writing(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Self::DiskFull,
            _ => Self::Failed(error.to_string()),
        }
    }
}
