//! Tells an agent's folder from one that has a user's files under the same names.

use std::path::Path;
use std::{fs, io};

use holdfast_sandbox::DATA_MARK;

use crate::Error;
use crate::record_file::sound_writes;

/// An agent deletes or replaces what it finds under these.
const NAMES: [&str; 7] = ["disk", "history", "parcels", "records", "scratch", "seats", "staged"];

/// Fails if no agent has used `folder`, and one would destroy something there.
pub(crate) fn check(folder: &Path) -> io::Result<()> {
    let is_taken = |name: &&str| {
        let path = folder.join(name);
        let is_empty = || fs::read_dir(&path).is_ok_and(|mut entries| entries.next().is_none());
        path.symlink_metadata().is_ok_and(|found| !(found.is_dir() && is_empty()))
    };
    match NAMES.into_iter().find(is_taken).filter(|_| !is_an_agents(folder)) {
        Some(name) => Err(io::Error::other(format!("it is not an agent's, and an agent would overwrite its `{name}`"))),
        None => Ok(()),
    }
}

/// Marks a folder that was emptied under its agent, or the next would take what this one has written since for a user's.
pub(crate) fn leave_emptied(folder: &Path) -> Error {
    fs::File::create_new(folder.join(DATA_MARK)).ok();
    Error::DataDirEmptied(folder.into())
}

/// A copy by `cp *` lacks the mark, and so does a folder that was emptied under an agent that never noticed.
fn is_an_agents(folder: &Path) -> bool {
    let is_disk_id = |text: String| {
        text.lines().count() == 1 && text.split_once(' ').is_some_and(|(id, _)| id.parse::<u64>().is_ok())
    };
    let is_record_file = |bytes: Vec<u8>| sound_writes(&bytes).next().is_some_and(|body| !body.is_empty());
    let records = fs::read_dir(folder.join("records")).into_iter().flatten().flatten().map(|entry| entry.path());
    let files = [folder.join("history")].into_iter().chain(records).filter(|path| path.is_file());
    folder.join(DATA_MARK).exists()
        || fs::read_to_string(folder.join("disk")).is_ok_and(is_disk_id)
        || files.flat_map(fs::read).any(is_record_file)
}
