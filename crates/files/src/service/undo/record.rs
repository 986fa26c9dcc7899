//! The entries of an undo log: a length, a checksum and a postcard value each.

use std::ffi::OsString;
use std::io;

use serde::{Deserialize, Serialize};

use crate::wire::Status;

pub(super) const LOG: &str = "log";
/// The old contents of files, one stretch after another.
pub(super) const DATA: &str = "data";

/// How something was before a request. The request may then have failed, or never have been carried out.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Record {
    /// Nothing had this name.
    Absent(OsString),
    /// A file that was about to lose this name. It is kept beside the log under another.
    File { path: OsString, kept: String },
    /// A symbolic link that was about to be removed.
    Link { path: OsString, text: OsString },
    /// An empty folder that was about to be removed.
    Folder { path: OsString, mode: u32 },
    /// Whatever is at `to` was at `from`.
    Moved { from: OsString, to: OsString },
    /// A size, mode and times.
    Attributes(OsString, Status),
    /// The file had at `offset` what [`DATA`] has at `at`.
    Contents { path: OsString, offset: u64, length: u64, at: u64 },
    /// A command, whose effects are unknown.
    Command(String),
}

impl Record {
    pub fn encode(&self) -> Vec<u8> {
        let body = postcard::to_allocvec(self).expect("plain data");
        [[body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes).as_flattened(), &body].concat()
    }

    /// Each with its offset. A record is synced before the next is written, so only the last may be torn.
    pub fn decode_all(log: &[u8]) -> io::Result<Vec<(u64, Record)>> {
        let (mut records, mut rest) = (Vec::new(), log);
        while let Some((header, after)) = rest.split_first_chunk::<8>() {
            let [length, checksum] = [0, 1].map(|index| u32::from_le_bytes(header.as_chunks().0[index]));
            let Some((body, after)) = after.split_at_checked(length as usize) else { break };
            match postcard::from_bytes(body).ok().filter(|_| crc32fast::hash(body) == checksum) {
                Some(record) => records.push(((log.len() - rest.len()) as u64, record)),
                None if after.iter().all(|byte| *byte == 0) => break,
                None => return Err(io::Error::new(io::ErrorKind::InvalidData, "the undo log is damaged")),
            }
            rest = after;
        }
        Ok(records)
    }
}
