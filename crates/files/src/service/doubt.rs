//! What a launcher writes down before a request that its successor could not simply repeat.

use std::ffi::OsString;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::leases::LogEnd;
use super::mounts::Mounts;
use super::waiter::{Fate, Record};
use crate::wire::Handle;

/// A request that would not have the same effect a second time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub enum Doubt {
    /// Can be repeated once the file is cut back to `size`.
    Append { rank: u32, handle: Handle, size: u64 },
    /// Has been carried out if `path` has come or gone since.
    Name { rank: u32, path: OsString, existed: bool, renamed_to: Option<OsString> },
    /// This rank's next request has been found to be carried out already.
    Done(u32),
    /// Only the user can tell. The text reads "rank 0 was running make".
    Unrepeatable(String),
    /// Likewise, unless the record with this `id` tells, and the `mounts` that it may write to have lasted.
    Command { rank: u32, id: u64, text: String, mounts: Mounts },
    /// Has been carried out if the file has these bytes at `size`.
    SharedAppend { rank: u32, handle: Handle, size: u64, length: u64, checksum: u64 },
    /// Like `Append`, for the logs that these ranks and handles have leases on.
    Logs(Vec<((u32, Handle), LogEnd)>),
}

impl Doubt {
    /// Takes out of `doubts` those that need no more thought, by the job's `records`. If only the user can tell of one, that
    /// is the error; or with `force` its request is repeated.
    pub fn resolve(doubts: &mut Vec<Doubt>, records: &Path, force: bool) -> Result<(), String> {
        // Taking back a rank's appends could take a command's with them.
        let cuts_back = doubts.iter().any(|doubt| matches!(doubt, Doubt::Append { .. } | Doubt::Logs(_)));
        let mut unknown = None;
        doubts.retain_mut(|doubt| {
            let text = match doubt {
                Doubt::Unrepeatable(text) => text,
                Doubt::Command { id, text, mounts, .. } => match Record::at(records, *id).fate() {
                    Fate::NotBegun => return false,
                    Fate::Followed if !cuts_back && mounts.changed().is_none() => return true,
                    fate => {
                        text.extend(mounts.changed().filter(|_| fate == Fate::Followed).map(unmounted));
                        force.then(|| Record::at(records, *id).remove());
                        text
                    }
                },
                _ => return true,
            };
            unknown.get_or_insert_with(|| text.clone());
            false
        });
        unknown.filter(|_| !force).map_or(Ok(()), Err)
    }
}

pub(super) fn unmounted(place: &Path) -> String {
    format!(", whose writes to {} may be lost, since that has been unmounted", place.display())
}
