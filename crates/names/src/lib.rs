//! What a rank asks of libc's name services, and what they answer.
//!
//! Their modules keep sockets and caches that belong to one machine, and that no checkpoint could hold. So each lookup
//! is made by the program `holdfast-names`, which then ends. `journal/name-services.md` has the reasons.

mod entries;

pub use entries::{Database, Entry, Value};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::ffi::{CString, c_int};

/// The program's name, in the folder of libraries. Its standard input is a socket, on which it gets a question and answers.
pub const PROGRAM: &str = "holdfast-names";

/// An argument of a lookup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Key {
    /// An id, a port, a length or a family.
    Number(u32),
    /// A name, unless it is null.
    Text(Option<CString>),
    /// A network address.
    Address(Vec<u8>),
}

/// One call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    /// A function such as `getpwuid_r`, and the arguments before its entry.
    One(Database, CString, Vec<Key>),
    /// A function such as `getpwent_r`, until it has no more.
    All(Database, CString),
    /// `getaddrinfo`: the host, the service, and of the hints the flags, family, type and protocol.
    Addresses(Option<CString>, Option<CString>, Option<[c_int; 4]>),
    /// `getgrouplist`: a user, and one group of theirs.
    Groups(CString, u32),
    /// `innetgr`.
    IsInNetgroup([Option<CString>; 4]),
    /// `setnetgrent`, and all that `getnetgrent_r` then gives.
    Netgroup(CString),
    /// `ether_hostton`.
    EthernetAddress(CString),
    /// `ether_ntohost`.
    EthernetHost([u8; 6]),
    /// `gethostid`.
    HostId,
}

/// What the call has given.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    /// Its result.
    pub code: i64,
    /// What it has left in that variable.
    pub errno: c_int,
    /// Likewise.
    pub h_errno: c_int,
    /// What it has found.
    pub found: Found,
}

/// What a call has stored for its caller.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Found {
    /// It has failed, or gives only its result.
    #[default]
    Nothing,
    /// Structures of a [`Database`].
    Entries(Vec<Entry>),
    /// The list of `getaddrinfo`.
    Addresses(Vec<AddressInfo>),
    /// Their ids.
    Groups(Vec<u32>),
    /// An Ethernet address, or a name with its null.
    Bytes(Vec<u8>),
}

/// A `struct addrinfo`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddressInfo {
    /// Its flags, family, type and protocol.
    pub kind: [c_int; 4],
    /// A `struct sockaddr`.
    pub address: Vec<u8>,
    /// The host's canonical one.
    pub name: Option<CString>,
}

/// A question or an answer, as it is sent and recorded.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(value).expect("it has only numbers and lists")
}

/// None if those bytes are not whole.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}
