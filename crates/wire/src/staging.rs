//! How a job's description, program and libraries travel to every machine. None of them is in the cluster log, whose entries
//! stay on the coordinators' disks long after the job.

use bytes::Bytes;
use holdfast_protocol::MachineId;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;

/// The most that one request carries of a file. A shorter piece is its last.
pub const PIECE: usize = 1 << 20;

/// One of a job's staged files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StagedFile {
    /// The job's submitter, since files are staged before the job has a number.
    pub job: MachineId,
    /// Without a folder.
    pub name: String,
    /// Where the launcher found it, with links resolved.
    #[serde(with = "holdfast_sandbox::path_bytes")]
    pub origin: PathBuf,
    /// Of its contents.
    pub hash: u64,
}

/// A request about the piece of a file that begins at an offset, or about the job of a submitter.
#[derive(Debug, Serialize, Deserialize)]
pub enum Staging {
    /// Store it. Pieces come in order.
    Put(StagedFile, u64, Bytes),
    /// Answered by `Response::Piece`, if the agent has the whole file.
    Get(StagedFile, u64),
    /// Store the whole [`Program`](crate::Program), encoded.
    PutProgram(MachineId, Bytes),
    /// Answered by `Response::Piece`, if the agent has that.
    GetProgram(MachineId),
}
