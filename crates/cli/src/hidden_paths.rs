//! What must stay hidden from later jobs and launchers, kept where no job can change it.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use holdfast_format::{Unreadable, from_stored_since, to_stored};
use holdfast_sandbox::path_bytes::HasPaths;
use holdfast_sandbox::{
    Access, Grants, HIDE_LINKS, OWN_PREFIX, RECORD_LINKS, data_folders_in_use, folder_of_jobs, is_local_pools, resolved,
};

/// Among a job's records, the list of all that is hidden from it.
const HIDDEN: &str = "hidden";

fn hash(path: &Path) -> String {
    format!("{:016x}", holdfast_platform::hash(path.as_os_str().as_encoded_bytes()))
}

/// Makes a link in one of the folder of jobs' folders, and returns that folder.
fn link(folder: &str, name: &str, target: &Path) -> io::Result<PathBuf> {
    let links = folder_of_jobs().ok_or(io::ErrorKind::NotFound)?.join(folder);
    DirBuilder::new().recursive(true).mode(0o700).create(&links)?;
    match symlink(target, links.join(name)) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => Ok(links),
    }
}

/// Hides a new `folder` from the user's other jobs, those that run and those to come. It must hold nothing secret yet.
pub fn hide_from_other_jobs(folder: &Path) {
    hide_from_later_sandboxes(folder);
    holdfast_sandbox::hide_from_running_jobs(folder).unwrap_or_else(crate::console::say);
}

/// Also forgets the records that are gone.
fn hide_from_later_sandboxes(records: &Path) {
    let known = link(RECORD_LINKS, &hash(records), records).and_then(fs::read_dir).into_iter().flatten().flatten();
    let gone = known.map(|link| link.path()).filter(|link| link.try_exists().is_ok_and(|exists| !exists));
    gone.for_each(|link| _ = fs::remove_file(link));
}

/// Has jobs cover the data folders on this computer also after their agents have stopped.
pub fn remember_data_folders() {
    let lasting = data_folders_in_use().into_iter().flatten().filter(|folder| !is_local_pools(folder));
    lasting.for_each(|folder| hide_from_later_sandboxes(&folder));
}

/// Where a `path` of `--hide` leads, and where it has led before: a job may have turned a link on the way elsewhere.
pub fn targets_of(path: &Path) -> Result<Vec<PathBuf>> {
    let (named, target) = (PathBuf::from_iter(std::path::absolute(path)?.components()), resolved(path));
    let prefix = hash(&named);
    let links = match link(HIDE_LINKS, &(prefix.clone() + &hash(&target)), &target) {
        Err(_) if named == target => return Ok(vec![target]),
        links => links.with_context(|| format!("cannot record where {} leads; name that itself", path.display()))?,
    };
    let links = fs::read_dir(links)?.collect::<io::Result<Vec<_>>>()?;
    let known = links.iter().filter(|link| link.file_name().to_string_lossy().starts_with(&prefix));
    known.map(|link| Ok(link.path().read_link()?)).collect()
}

/// Lists among a job's `records` what its `grants` hide. A full disk must not refuse the job.
pub fn note_in(records: &Path, grants: &Grants) {
    let hidden = grants.0.iter().filter(|(_, access)| *access == Access::Hidden).map(|(path, _)| path.clone());
    let (bytes, draft) = (to_stored(&Vec::from_iter(hidden).into_bytes()), records.join(HIDDEN).with_extension("part"));
    fs::remove_file(&draft).ok();
    let written = File::create_new(&draft).and_then(|mut file| file.write_all(&bytes).and_then(|()| file.sync_all()));
    written.and_then(|()| fs::rename(draft, records.join(HIDDEN))).ok();
}

/// All that is hidden from any of this user's jobs with records in `directory`. A job can add records, but remove none.
pub fn noted_in(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut hidden = Vec::new();
    for entry in fs::read_dir(directory).with_context(|| format!("cannot read {}", directory.display()))? {
        let (entry, user) = (entry?, rustix::process::geteuid().as_raw());
        let list = entry.path().join(HIDDEN);
        if entry.file_name().to_string_lossy().starts_with(OWN_PREFIX)
            && list.symlink_metadata().is_ok_and(|it| it.is_file() && it.uid() == user)
        {
            match from_stored_since(1, &fs::read(&list)?).map(Vec::<PathBuf>::from_bytes) {
                Err(Unreadable::Damaged) => {}
                paths => hidden.extend(paths.with_context(|| format!("cannot read {}", list.display()))?),
            }
        }
    }
    Ok(hidden)
}
