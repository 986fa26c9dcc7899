//! A rank's temporary folders are the launcher's, and its children's are their machine's. Where those differ, the job stops
//! before one side reads a file without what the other has written. Only [`filling`] passes any bytes.
//!
//! None of it is on record. `journal/bugs/z2-child-has-other-temporary-folders.md` says what it misses.

mod filling;
mod machine;

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use holdfast_sandbox::{TemporaryFolders, resolved};
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

pub(super) use self::filling::Piece;
pub(super) use self::machine::OwnRoots;
use super::FileService;
use super::child_writers::identity;
use super::children::ChildNews;
use super::identity::Identity;
use super::second_writers::unfollowed;
use crate::wire::Request;
use crate::wire::supervisor::LOCAL;

const ADVICE: &str = "Ranks have the launcher's temporary folders, and children their machine's. Keep the file on a shared file \
                      system, as by TMPDIR, or run the tool by system()";
/// Two files of one size count as alike if so many bytes at their starts are.
const COMPARED: u64 = 64 << 10;

/// The size of a regular file, and a hash of its start.
type Contents = (u64, u64);
const EMPTY: Contents = (0, 0);

/// A temporary name as a child's machine has it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct MachinesFile {
    /// The name, and the [`identity`] of its temporary folder.
    #[serde(with = "holdfast_sandbox::path_bytes")]
    name: (PathBuf, String),
    folder_inode: Option<u64>,
    contents: Option<Contents>,
    /// It owes nothing to an earlier file of that name.
    is_anew: bool,
    /// It is from a replay, and the rank's first run may have changed the launcher's file since.
    may_be_old: bool,
    /// None if a child is about to read it.
    change: Option<ChildsChange>,
    /// What the machine had before any change that is news to the launcher. A missing file counts as an empty one.
    base: Contents,
}

/// What children have done to a name since the launcher last heard of it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct ChildsChange {
    is_emptied: bool,
    /// Removed or renamed, which an open descriptor would not notice.
    is_replaced: bool,
    is_appended: bool,
}

/// What the children of one rank have left on their machine.
struct Version {
    contents: Option<Contents>,
    /// The launcher's file at that time. Once that has changed, it is the newer one.
    launchers: Option<Identity>,
    /// A change is known, which a time of modification may be too coarse to show.
    is_outdated: bool,
    is_anew: bool,
    is_replaced: bool,
    /// A reader of the launcher's file would miss something.
    differs: bool,
    /// How many bytes have come, while the launcher's file is being filled.
    filled: Option<u64>,
    /// The launcher's file has only what has come from the machine.
    is_taken: bool,
}

impl Version {
    fn is_newest(&self, path: &Path) -> bool {
        !self.is_outdated && Identity::at(path) == self.launchers
    }
}

/// By the launcher's paths.
#[derive(Default)]
pub(super) struct SplitFiles {
    /// And by rank.
    versions: HashMap<PathBuf, HashMap<u32, Version>>,
    /// The ranks that have made each temporary folder, or have tried to.
    makers: HashMap<PathBuf, HashSet<u32>>,
}

impl SplitFiles {
    /// For when a rank or its command changes the launcher's file.
    pub fn outdate(&mut self, path: &Path) {
        self.versions.get_mut(path).into_iter().flatten().for_each(|(_, it)| it.is_outdated = true);
    }

    fn get(&self, rank: u32, path: &Path) -> Option<&Version> {
        self.versions.get(path)?.get(&rank)
    }

    /// True if the launcher `may_fill` its file, and has reason to.
    fn note(&mut self, rank: u32, path: &Path, file: &MachinesFile, change: ChildsChange, may_fill: bool) -> bool {
        let earlier = self.get(rank, path);
        let is_touched = !change.is_emptied && !change.is_replaced && !may_fill;
        if (is_touched || file.may_be_old) && earlier.is_some_and(|it| it.contents == file.contents) {
            return false;
        }
        let (earlier, launchers, ours) = (earlier.filter(|it| it.is_newest(path)), Identity::at(path), contents(path));
        let is_taken = earlier.is_some_and(|it| it.is_taken);
        let mut version = Version {
            contents: file.contents,
            launchers,
            is_outdated: false,
            is_anew: file.is_anew || earlier.is_some_and(|it| it.is_anew),
            is_replaced: change.is_replaced || earlier.is_some_and(|it| it.is_replaced),
            differs: match file.contents {
                None => is_taken && ours.is_some_and(|it| it.0 > 0),
                // `touch` and `flock` leave an empty file.
                Some((0, _)) => (change.is_emptied || file.base != EMPTY) && ours.is_some_and(|it| it.0 > 0),
                // There a rank seeks on its machine what the launcher lacks.
                _ if launchers.is_none() => !file.name.0.starts_with("/dev/shm"),
                theirs => ours.is_some() && ours != theirs,
            },
            filled: None,
            is_taken,
        };
        let is_wanted = may_fill && (version.differs || file.contents.is_some_and(|it| it.0 > COMPARED));
        (version.filled, version.differs) = (is_wanted.then_some(0), version.differs || is_wanted);
        if file.contents.or(ours).is_some() {
            self.versions.entry(path.into()).or_default().insert(rank, version);
        } else if self.versions.get_mut(path).is_some_and(|all| all.remove(&rank).is_some() && all.is_empty()) {
            self.versions.remove(path);
        }
        is_wanted
    }

    /// For a renaming of the launcher's file, after which it lacks the same.
    fn rename(&mut self, from: &Path, to: PathBuf) {
        self.outdate(&to);
        self.versions.remove(from).into_iter().for_each(|all| self.versions.entry(to.clone()).or_default().extend(all));
    }
}

fn open_regular(path: &Path) -> Option<File> {
    path.symlink_metadata().ok().filter(|it| it.is_file())?;
    File::options().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOFOLLOW).open(path).ok()
}

fn contents(path: &Path) -> Option<Contents> {
    let (file, mut start) = (open_regular(path)?, Vec::new());
    (&file).take(COMPARED).read_to_end(&mut start).ok()?;
    Some((file.metadata().ok()?.len(), if start.is_empty() { EMPTY.1 } else { super::sights::hash(start) }))
}

fn folder_inode(path: &Path) -> Option<u64> {
    Some(path.parent()?.metadata().ok()?.ino())
}

/// Lets machines tell whether they have the launcher's folders, for as long as the result lives.
pub(super) fn mark(folders: &TemporaryFolders) -> Vec<File> {
    folders.roots().filter_map(|root| folders.mark(root)).collect()
}

/// Whether an open with these `flags` can lead to a read of what the file had before.
pub(super) fn opens_to_read(flags: OFlags) -> bool {
    !flags.intersects(OFlags::WRONLY | OFlags::TRUNC | OFlags::EXCL | OFlags::PATH | OFlags::DIRECTORY)
}

fn path_of(name: &[u8]) -> &Path {
    OsStr::from_bytes(name).as_ref()
}

impl FileService {
    /// The launcher's path for that `file`, if the machine is known to have another folder. A shared one may be mounted in a
    /// temporary one.
    fn split_path(&self, rank: u32, file: &MachinesFile) -> Option<PathBuf> {
        let (name, theirs) = &file.name;
        let root = self.temporary_folders()?.root_of(name).filter(|root| identity(root) != *theirs)?;
        let path = self.rank_folders(rank).map_or_else(|| name.clone(), |own| own.place_of(name));
        let disk = path.ancestors().find_map(|it| rustix::fs::statfs(it).ok())?;
        let is_apart = name.parent() == Some(root) || folder_inode(&path) != file.folder_inode;
        (LOCAL.contains(&(disk.f_type as u32)) && is_apart).then_some(path)
    }

    /// Whether what `rank` has written at `path` is there for everybody who uses that name: no other node has a file of its own.
    fn has_one_file(&self, rank: u32, path: &Path) -> bool {
        self.temporary_folders().is_some_and(|it| it.declared.is_some()) || self.files.claims.is_only_writer(rank, path)
    }

    /// Judges the files that the supervisor of `rank` tells of in its `news`, if any. The reply says which of them to send.
    pub fn reply_to_children(&mut self, rank: u32, news: &[u8]) -> Option<Vec<u8>> {
        let Ok(ChildNews::MachinesFiles(files)) = postcard::from_bytes(news) else { return None };
        Some(files.iter().map(|it| self.judge_machines_file(rank, it).into()).collect())
    }

    fn judge_machines_file(&mut self, rank: u32, file: &MachinesFile) -> bool {
        let Some(path) = self.split_path(rank, file) else { return false };
        match file.change {
            Some(change) => {
                self.empty_if_removed(rank, &path, file);
                let may_fill = self.may_fill(rank, &path, file);
                return self.split_files.note(rank, &path, file, change, may_fill);
            }
            None if self.child_would_miss(rank, &path, file) => {
                let name = file.name.0.display();
                self.stop(format!("a child of rank {rank} cannot read what the job has written to {name}. {ADVICE}"));
            }
            None => {}
        }
        false
    }

    fn child_would_miss(&self, rank: u32, path: &Path, file: &MachinesFile) -> bool {
        let (claims, has_one_file) = (&self.files.claims, self.has_one_file(rank, path));
        let is_written = claims.is_writer(rank, path) || has_one_file && claims.has_file(path);
        let owes_nothing = match self.split_files.get(rank, path) {
            Some(version) if version.is_newest(path) => {
                // The rank has renamed a filled file, or is on another machine by now.
                let is_elsewhere = version.is_taken && version.contents.unwrap_or(EMPTY) != file.base;
                version.is_anew && !is_elsewhere
            }
            // The later write may be another rank's, to a file that was meant for its own node.
            Some(_) => file.contents.is_some() && !has_one_file,
            None => file.is_anew,
        };
        let is_due = is_written && !owes_nothing && !file.may_be_old;
        is_due && contents(path).is_some_and(|it| it.0 > 0 && Some(it) != file.contents)
    }

    /// For the folders that children of `rank` have failed to enter or to make a file in.
    pub(super) fn judge_missed_folders(&mut self, rank: u32, folders: &[MachinesFile]) {
        let is_ranks =
            |path: PathBuf| path.is_dir() && self.split_files.makers.get(&path).is_some_and(|it| it.contains(&rank));
        if let Some(folder) = folders.iter().find(|it| self.split_path(rank, it).is_some_and(is_ranks)) {
            let name = folder.name.0.display();
            self.stop(format!(
                "a child of rank {rank} cannot read or write in {name}, which that rank has made. {ADVICE}"
            ));
        }
    }

    fn note_folder(&mut self, rank: u32, request: &Request) {
        let is_temporary = |path| self.temporary_folders().is_some_and(|it| it.root_of(path_of(path)).is_some());
        match *request {
            Request::MakeFolder { path, .. } if is_temporary(path) => {
                self.split_files.makers.entry(unfollowed(path_of(path))).or_default().insert(rank);
            }
            Request::Remove { path, folder: true } if is_temporary(path) => {
                self.split_files.makers.remove(&unfollowed(path_of(path)));
            }
            _ => {}
        }
    }

    /// Stops the job if `request` would use a file without what a child has written to it.
    pub(super) fn check_split_files(&mut self, rank: u32, request: &Request) {
        self.note_folder(rank, request);
        if self.split_files.versions.is_empty() {
            return;
        }
        self.check_lasting_use(rank, request);
        let opened = |handle| self.files.handles.get(&(rank, handle)).map(|it| it.path()).unwrap_or_default();
        let (path, is_open) = match *request {
            Request::Open { path, flags, .. } => {
                let (path, flags) = (resolved(path_of(path)), OFlags::from_bits_retain(flags));
                // Fortran opens its outputs for update.
                if flags.contains(OFlags::TRUNC) || flags.contains(OFlags::CREATE) && !path.exists() {
                    return self.split_files.outdate(&path);
                } else if !opens_to_read(flags) {
                    return;
                }
                (path, false)
            }
            Request::Read { handle, .. } => (opened(handle), true),
            Request::Rename { from, to, .. } => {
                let (from, to) = (unfollowed(path_of(from)), unfollowed(path_of(to)));
                if from.exists() && self.temporary_folders().is_some_and(|it| it.root_of(&to).is_some()) {
                    return self.split_files.rename(&from, to);
                }
                (from, false)
            }
            Request::Link { from, .. } => (unfollowed(path_of(from)), false),
            Request::Remove { path, .. } => return self.split_files.outdate(&unfollowed(path_of(path))),
            Request::Write { handle, .. } => return self.split_files.outdate(&opened(handle)),
            _ => return,
        };
        let is_missed = |(&parent, version): (&u32, &Version)| {
            let is_meant = parent == rank || self.has_one_file(parent, &path);
            (version.differs && !(is_open && version.is_replaced) && is_meant && version.is_newest(&path))
                .then_some(parent)
        };
        if let Some(parent) = self.split_files.versions.get(&path).into_iter().flatten().find_map(is_missed) {
            let name = self.rank_folders(rank).and_then(|own| own.name_of(&path)).unwrap_or(path);
            let name = name.display();
            self.stop(format!("rank {rank} cannot read what a child of rank {parent} has written to {name}. {ADVICE}"));
        }
    }
}
