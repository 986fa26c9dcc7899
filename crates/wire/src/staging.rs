//! How a program travels to machines that share no file system with its launcher.

use bytes::Bytes;
use holdfast_protocol::MachineId;
use serde::{Deserialize, Serialize};

/// The most that one request carries of a file. A shorter piece is its last.
pub const PIECE: usize = 1 << 20;

/// One of a job's staged files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StagedFile {
    /// The job's submitter, since files are staged before the job has a number.
    pub job: MachineId,
    /// Without a folder.
    pub name: String,
}

/// A request about the piece of a file that begins at an offset.
#[derive(Debug, Serialize, Deserialize)]
pub enum Staging {
    /// Store it. Pieces come in order.
    Put(StagedFile, u64, Bytes),
    /// Answered by `Response::Piece`, if the agent has the whole file.
    Get(StagedFile, u64),
}
