//! A rank's temporary folders are the launcher's, and its children's are their machine's. Where the two differ, a child gets a copy
//! of each of the job's files as it uses the name, and the launcher gets the changes when the rank has no child left. If either
//! side would miss what the other has written, the job stops (journal/bugs/z2-child-has-other-temporary-folders.md).

mod copies;
pub(super) mod messages;
mod requests;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use holdfast_sandbox::Tmp;
use serde::{Deserialize, Serialize};

use super::FileService;
use super::identity::Identity;
use super::open_files::OpenFiles;

const ADVICE: &str = "Children on another computer than the launcher's use copies of temporary files. Keep this one on a \
                      shared file system, as by TMPDIR, or use system()";
/// Among the claims, these start the keys of a [`Name`]; of a folder that the job has made or asked for; and of a file that one
/// rank's children have made. The first by itself says that there has been any.
const NAME: &[u8] = b"split ";
const FOLDER: &[u8] = b"folder ";
const CHILDS: &[u8] = b"child's ";

/// What one machine has under a name.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Version {
    /// The ranks whose children have made changes that the launcher lacks.
    writers: BTreeSet<u32>,
    /// Those whose children may have it open.
    readers: BTreeSet<u32>,
    /// The launcher's file on which it is based.
    base: Option<Identity>,
    /// The job has emptied, replaced or removed that since.
    is_outdated: bool,
    /// The writers' episode has ended without a delivery.
    is_stranded: bool,
}

impl Version {
    /// Whether a copy of the launcher's file would lack something.
    fn hides_changes(&self) -> bool {
        self.is_stranded && self.base.is_some() && !self.is_outdated
    }
}

/// What the claims have of one name.
#[derive(Default, Serialize, Deserialize)]
struct Name {
    /// By [`messages::ChildUse::folder`].
    versions: BTreeMap<String, Version>,
    /// By rank, how often its children have missed the launcher's file. That is harmless if they go on to write it anew.
    misses: BTreeMap<u32, u32>,
}

pub(super) fn path_of(name: &[u8]) -> PathBuf {
    Path::new(OsStr::from_bytes(name)).components().collect()
}

fn key_of(kind: &[u8], path: &Path) -> Vec<u8> {
    [kind, path.as_os_str().as_bytes()].concat()
}

impl OpenFiles {
    /// Only a job with records can have machines on other computers.
    fn set_fact(&mut self, key: &[u8], fact: Option<&[u8]>) {
        if self.records.is_some() && self.claims.noted(key) != fact {
            match fact {
                Some(fact) => self.claims.note(key, fact),
                None => _ = self.claims.by_name.remove(key),
            }
            self.unrecorded.claims.extend([key.into()]);
        }
    }

    /// Says which rank's children have made the file at `path`, if any have. Other ranks' children may be on other nodes.
    pub(super) fn set_childs_file(&mut self, path: &Path, rank: Option<u32>) {
        self.set_fact(&key_of(CHILDS, path), rank.map(u32::to_le_bytes).as_ref().map(|it| &it[..]));
    }

    fn split_name(&self, path: &Path) -> Name {
        self.claims.noted(&key_of(NAME, path)).and_then(|it| postcard::from_bytes(it).ok()).unwrap_or_default()
    }

    fn change_split_name(&mut self, path: &Path, change: impl FnOnce(&mut Name)) {
        let mut name = self.split_name(path);
        change(&mut name);
        let is_needed = !name.versions.is_empty() || !name.misses.is_empty();
        let fact = is_needed.then(|| postcard::to_allocvec(&name).expect("plain data"));
        is_needed.then(|| self.set_fact(NAME, Some(&[])));
        self.set_fact(&key_of(NAME, path), fact.as_deref());
    }

    /// Those that are `path` or lie below it.
    fn split_names_in(&self, path: &Path) -> BTreeSet<PathBuf> {
        let all = self.claims.by_name.keys().filter_map(|it| it.strip_prefix(NAME));
        all.map(path_of).filter(|it| it.starts_with(path)).collect()
    }

    /// That `rank` or its command is about to empty, replace or remove the launcher's file at `path`.
    pub(super) fn outdate_copies(&mut self, rank: u32, path: &Path) {
        self.set_childs_file(path, None);
        self.change_split_name(path, |name| {
            name.versions.values_mut().for_each(|it| it.is_outdated |= it.base.is_some() || it.writers.contains(&rank));
        });
    }
}

impl FileService {
    fn has_rank_folders(&self) -> bool {
        self.temporary_folders().is_some_and(|it| it.declared == Some(Tmp::Rank))
    }

    /// Whether the launcher has something at `path` that the children of `rank` would find beside it under any MPI.
    fn is_for_children(&self, rank: u32, path: &Path) -> bool {
        let (claims, name) = (&self.files.claims, path.as_os_str().as_bytes());
        let Ok(found) = path.symlink_metadata() else { return false };
        match claims.noted(&key_of(CHILDS, path)) {
            _ if self.has_rank_folders() => true,
            _ if found.is_dir() => claims.noted(&key_of(FOLDER, path)).is_some(),
            Some(maker) => maker == rank.to_le_bytes(),
            None => claims.by_name.get(name).is_some_and(|it| it.has_file(name)),
        }
    }

    fn stop_for_child(&mut self, rank: u32, path: &Path) {
        self.stop(format!("a child of rank {rank} cannot see what the job has done to {}. {ADVICE}", path.display()));
    }

    /// For when `rank` has no child left. Stops the job if they have missed a file, or a write to one that they may have had open.
    /// Its machine has these `folders`.
    pub(super) fn end_childrens_uses(&mut self, rank: u32, folders: &[String]) {
        for path in self.files.split_names_in("/".as_ref()) {
            let (now, mut has_missed) = (Identity::at(&path), false);
            self.files.change_split_name(&path, |name| {
                has_missed = name.misses.contains_key(&rank);
                // A first run's changes are lost with their machine, and the second run has made them again.
                name.versions
                    .retain(|folder, it| folders.contains(folder) || it.is_stranded || it.writers != [rank].into());
                for version in name.versions.values_mut() {
                    version.is_stranded |= version.writers.contains(&rank);
                    let is_written =
                        version.base.zip(now).is_some_and(|(old, now)| old.inode == now.inode && old != now);
                    has_missed |= version.readers.remove(&rank) && is_written;
                }
            });
            has_missed.then(|| self.stop_for_child(rank, &path));
        }
    }
}
