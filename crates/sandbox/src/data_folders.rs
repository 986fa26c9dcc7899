//! Agents' data folders, whichever pool they belong to.
//!
//! An agent writes nowhere else, so there is no list of them. Each has a mark, which its agent keeps open.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use crate::defaults::LOCAL_POOL_PREFIX;
use crate::private_files::{is_closed, unless_unreadable};
use crate::proc_links::NumberedFolder;

/// The name of an empty file in each data folder.
pub const DATA_MARK: &str = ".holdfast-data";
/// An agent opens its mark before its first link.
const DESCRIPTORS_SEARCHED: usize = 64;

/// Anybody can put a mark in an open folder such as `/tmp`, where it counts for nothing.
pub(crate) fn is_data_folder(path: &Path) -> bool {
    path.join(DATA_MARK).symlink_metadata().is_ok() && path.symlink_metadata().is_ok_and(|it| is_closed(&it))
}

/// Whether this data folder is a local pool's, which is hidden and removed as a whole.
pub fn is_local_pools(folder: &Path) -> bool {
    folder.parent().and_then(Path::file_name).is_some_and(|it| it.as_bytes().starts_with(LOCAL_POOL_PREFIX.as_bytes()))
}

/// Those of the agents that run on this computer. Another user's are closed by their mode, except to root.
pub fn data_folders_in_use() -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    let Some(processes) = unless_unreadable(NumberedFolder::open("/proc"))? else { return Ok(found) };
    let is_ours = |program: PathBuf| program.file_name().is_some_and(|it| it.as_bytes().starts_with(b"holdfast"));
    for id in processes.numbers(usize::MAX)? {
        if processes.read_link(&format!("{id}/exe")).is_ok_and(is_ours)
            && let Some(descriptors) = unless_unreadable(NumberedFolder::open(&format!("/proc/{id}/fd")))?
        {
            let numbers = unless_unreadable(descriptors.numbers(DESCRIPTORS_SEARCHED))?.into_iter().flatten();
            let mut files = numbers.flat_map(|number| descriptors.read_link(&number.to_string()));
            found.extend(files.find(|file| file.ends_with(DATA_MARK)).and_then(|mark| Some(mark.parent()?.to_owned())));
        }
    }
    Ok(found)
}

/// What must be covered for `folder` to be out of reach, if it is a data folder. A job may have closed a folder on the way
/// to it, to open that again from inside the sandbox.
pub(crate) fn cover_for(folder: &Path) -> Option<&Path> {
    match folder.join(DATA_MARK).symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            folder.ancestors().find(|it| it.symlink_metadata().is_ok())
        }
        mark => (mark.is_ok() && folder.symlink_metadata().is_ok_and(|it| is_closed(&it))).then_some(folder),
    }
}
