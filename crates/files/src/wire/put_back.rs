//! What a restart tells the guards of children about the files that it has put back. No call can put a `ctime` back.

use serde::{Deserialize, Serialize};

use super::Timestamp;

/// The start of the name of a file in the job's directory, which is one frame with a list of [`PutBack`]. It is not that of
/// Holdfast's other files, since ranks must be able to read it.
pub const PREFIX: &str = ".holdfast.times-";

/// A file that has again the contents which its name had for a while. That holds whichever job asks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PutBack {
    /// Its inode's number and its `ctime`, which any later change replaces.
    pub now: (u64, Timestamp),
    /// Its last change before the set.
    pub from: Timestamp,
    /// The moment of the set.
    pub until: Timestamp,
    /// All of it comes from a copy, or has its old checksum, so it has nothing that children have written since.
    pub is_whole: bool,
}
