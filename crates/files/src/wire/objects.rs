//! What a rank tells the launcher before it uses an *object*: shared memory, a semaphore or a queue that has a name on its machine.

use serde::{Deserialize, Serialize};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

/// A hash of what tells one machine's names from another's. Agents on one computer may share them.
pub type Namespace = u64;

/// That of this computer whose folder or file has this device and inode. It is never zero.
pub fn namespace(id: Option<(u64, u64)>) -> Namespace {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((crate::boot_id(), id)) | 1
}

/// LLVM's and Intel's OpenMP look for a second copy of themselves in the same process by a segment whose name begins so.
pub const OPENMPS: &[u8] = b"/__KMP_REGISTERED_LIB_";

/// What a call does to an object.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Act {
    /// It learns at most whether there is one.
    Look,
    /// It gets access for reading.
    Read,
    /// It may make or change it.
    Write,
    /// It removes its name.
    Remove,
}

/// One such call. None of this replays, so it passes through the supervisor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObjectUse {
    /// As the user is told it.
    pub name: String,
    /// What the call does.
    pub act: Act,
    /// When the object last changed, since the Unix epoch. None if the call finds none, or empties it.
    pub changed_at: Option<Duration>,
    /// The rank's first run has made it by this very call, so the replay is about to remove it, and make it anew.
    pub is_remade: bool,
    /// Where the program has reason to think that it is. None if the rank was lost before that was saved.
    pub home: Option<Namespace>,
    /// Where it is.
    pub place: Namespace,
    /// Counts the rank's uses of any object, from one.
    pub number: u64,
    /// That count at the last snapshot.
    pub saved_at: u64,
    /// Likewise at the checkpoint that this process has gone on from.
    pub restored_at: u64,
}
