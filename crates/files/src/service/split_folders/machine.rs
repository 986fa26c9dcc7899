//! A supervisor's side: it follows what children do in the temporary folders that have not proved to be the launcher's.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use holdfast_sandbox::{OwnFolders, resolved};
use rustix::fs::OFlags;

use super::{ChildsChange, Contents, EMPTY, MachinesFile, contents, filling, folder_inode, path_of};
use crate::service::child_writers::identity;
use crate::service::children::ChildNews;
use crate::service::identity::Identity;
use crate::service::second_writers::unfollowed;
use crate::service::supervised_rank::SupervisedRank;
use crate::service::system_calls::Change;
use crate::wire::supervisor::{Progress, is_bytecode, is_shared_memory};

const TOLD_AT_ONCE: usize = 256;

/// A name that a child of this episode may change.
struct Watched {
    /// What it led to before, or when the launcher last heard of it.
    known: Option<Identity>,
    base: Contents,
    change: ChildsChange,
}

impl Watched {
    /// See [`MachinesFile::is_anew`]. `sort -o` and Fortran write from the start, and cut off the rest by their descriptors.
    fn is_anew(&self, now: Option<Identity>) -> bool {
        let ChildsChange { is_emptied, is_replaced, is_appended } = self.change;
        let size = |file: Option<Identity>| file.map_or(0, |it| it.size);
        is_emptied || is_replaced || !is_appended && size(now) > 0 && now != self.known
    }
}

/// Its names are the children's.
#[derive(Default)]
pub(in crate::service) struct OwnRoots {
    roots: Option<Vec<&'static Path>>,
    own_folders: OwnFolders,
    /// At the last start.
    progress: Progress,
    watched: HashMap<PathBuf, Watched>,
    /// The files that children have left, and whether they have ever written them anew or the launcher has taken them.
    left: BTreeMap<PathBuf, bool>,
    /// The folders that children of this episode have needed, and the machine has lacked.
    missed: HashSet<PathBuf>,
    /// The launcher has taken a file in this episode.
    has_sent: bool,
    /// Those that the launcher has let children read, since the rank last could have changed them.
    admitted: HashSet<PathBuf>,
}

impl OwnRoots {
    /// For the start of a child. False if the machine has no such folder.
    pub fn before_start(&mut self, rank: &impl SupervisedRank, own_folders: &OwnFolders, progress: Progress) -> bool {
        self.progress = progress;
        let folders = rank.temporary_folders();
        let all = self.roots.get_or_insert_with(|| {
            self.own_folders = own_folders.clone();
            folders.roots().filter(|_| rank.has_named_pool()).collect()
        });
        all.retain(|root| !folders.is_marked(root));
        !all.is_empty()
    }

    /// Once a replay is over, no first run is ahead of this one.
    fn progress(&self, rank: &impl SupervisedRank) -> Progress {
        match rank.process() {
            Some((_, true)) => self.progress,
            Some((_, false)) => Progress::None,
            None => Progress::Ended,
        }
    }

    fn of(&self, rank: &impl SupervisedRank, name: &Path) -> Option<&'static Path> {
        let root = *self.roots.iter().flatten().find(|root| name.starts_with(root))?;
        let text = name.as_os_str().as_bytes();
        let is_machines = name.starts_with(rank.scratch()) || is_bytecode(text) || is_shared_memory(text);
        rank.temporary_folders().root_of(name).filter(|_| !is_machines).and(Some(root))
    }

    fn describe(&self, rank: &impl SupervisedRank, root: &Path, name: &Path, is_anew: bool) -> MachinesFile {
        let place = self.own_folders.place_of(name);
        let (folder_inode, contents) = (folder_inode(&place), contents(&place));
        MachinesFile {
            name: (name.into(), identity(root)),
            folder_inode,
            contents,
            is_anew,
            change: None,
            may_be_old: self.progress(rank) == Progress::WentOn,
            base: self.watched.get(name).map_or(contents.unwrap_or(EMPTY), |it| it.base),
        }
    }

    fn watch(&mut self, rank: &impl SupervisedRank, name: PathBuf, note: impl FnOnce(&mut ChildsChange)) {
        if self.of(rank, &name).is_some() {
            let first = |name: &PathBuf| {
                let place = self.own_folders.place_of(name);
                Watched {
                    known: Identity::at(&place),
                    base: contents(&place).unwrap_or(EMPTY),
                    change: Default::default(),
                }
            };
            note(&mut self.watched.entry(name).or_insert_with_key(first).change);
        }
    }

    /// For a child that is about to make that `change`.
    pub fn before_change(&mut self, rank: &impl SupervisedRank, change: &Change) {
        let replace = |it: &mut ChildsChange| it.is_replaced = true;
        match change {
            _ if self.roots.as_ref().is_none_or(Vec::is_empty) => {}
            Change::Open(name, flags) => {
                let name = resolved(path_of(name));
                // Whoever makes a name as `mkstemp` does may well try another folder.
                if flags.contains(OFlags::CREATE) && !flags.contains(OFlags::EXCL) {
                    name.parent().inspect(|folder| self.before_entering(rank, folder));
                }
                self.watch(rank, name, |it| {
                    it.is_emptied |= flags.contains(OFlags::TRUNC);
                    it.is_appended |= flags.contains(OFlags::APPEND);
                })
            }
            Change::Truncate(name, size) => self.watch(rank, resolved(path_of(name)), |it| it.is_emptied |= *size == 0),
            Change::Make(name) => self.watch(rank, unfollowed(path_of(name)), |_| {}),
            Change::Remove(name) => self.watch(rank, unfollowed(path_of(name)), replace),
            Change::Rename(from, to, _) => {
                let (from, to) = (unfollowed(path_of(from)), unfollowed(path_of(to)));
                self.before_use(rank, &from, || rank.temporary_folders().root_of(&to).is_none());
                let inside = self.left.range(from.clone()..).map(|it| it.0.clone());
                let inside = Vec::from_iter(inside.take_while(|it| it.starts_with(&from)));
                inside.into_iter().chain([from, to]).for_each(|name| self.watch(rank, name, replace));
            }
            Change::SetMode(_) | Change::SetStatus(..) => {}
        }
    }

    /// For a child that is about to enter a `folder`, or to make a file there.
    pub fn before_entering(&mut self, rank: &impl SupervisedRank, folder: &Path) {
        if self.of(rank, folder).is_some() && !self.own_folders.place_of(folder).exists() {
            self.missed.insert(resolved(folder));
        }
    }

    /// For a child that is about to use `name`. If it `reads`, and the rank may have a newer file, this waits for the launcher.
    pub fn before_use(&mut self, rank: &impl SupervisedRank, name: &Path, reads: impl FnOnce() -> bool) {
        let Some(name) = self.of(rank, name).filter(|_| reads()).map(|_| resolved(name)) else { return };
        let Some(root) = self.of(rank, &name) else { return };
        let (now, watched) = (Identity::at(self.own_folders.place_of(&name)), self.watched.get(&name));
        let is_childrens = watched.is_some() || self.left.contains_key(&name);
        if !watched.is_some_and(|it| it.is_anew(now))
            && (now.is_none() || is_childrens && self.admitted.insert(name.clone()))
        {
            self.tell(rank, &[self.describe(rank, root, &name, self.left.get(&name) == Some(&true))]);
        }
    }

    /// What the launcher has yet to hear of a name.
    fn take_change(&mut self, rank: &impl SupervisedRank, name: &Path) -> Option<MachinesFile> {
        let (root, now) = (self.of(rank, name)?, Identity::at(self.own_folders.place_of(name)));
        let watched = self.watched.get(name).filter(|it| now != it.known || it.is_anew(now))?;
        let (is_anew, change) = (watched.is_anew(now), watched.change);
        let file = MachinesFile { change: Some(change), ..self.describe(rank, root, name, is_anew) };
        // A child that lives may go on appending.
        let change = ChildsChange { is_appended: change.is_appended, ..Default::default() };
        self.watched.insert(name.into(), Watched { known: now, base: file.contents.unwrap_or(EMPTY), change });
        match now {
            Some(_) => *self.left.entry(name.into()).or_default() |= is_anew,
            None => _ = self.left.remove(name),
        }
        Some(file)
    }

    fn tell_changes(&mut self, rank: &impl SupervisedRank) {
        let names = Vec::from_iter(self.watched.keys().cloned());
        let changes = Vec::from_iter(names.iter().filter_map(|name| self.take_change(rank, name)));
        self.tell(rank, &changes);
    }

    /// For a rank that is about to use `name` while it has children. An empty one stands for all.
    pub fn before_ranks_use(&mut self, rank: &impl SupervisedRank, name: &Path) {
        if name.as_os_str().is_empty() {
            return self.tell_changes(rank);
        }
        let name = resolved(name);
        self.admitted.remove(&name);
        let change = self.take_change(rank, &name);
        self.tell(rank, change.as_slice());
    }

    /// For when the rank has no child left. True if they have changed a file of the launcher's.
    pub fn after_children(&mut self, rank: &impl SupervisedRank) -> bool {
        self.tell_changes(rank);
        // A child may make the folder once it has missed it.
        let missed = std::mem::take(&mut self.missed).into_iter().filter(|it| !self.watched.contains_key(it));
        let missed = Vec::from_iter(missed.filter_map(|it| Some(self.describe(rank, self.of(rank, &it)?, &it, false))));
        for folders in missed.chunks(TOLD_AT_ONCE).filter(|_| self.progress(rank) == Progress::None) {
            rank.tell_launcher(postcard::to_allocvec(&ChildNews::MissedFolders(folders.into())).expect("plain data"));
        }
        self.watched.clear();
        self.admitted.clear();
        std::mem::take(&mut self.has_sent)
    }

    /// The launcher has heard all of an episode that has ended before, and has later files now.
    fn tell(&mut self, rank: &impl SupervisedRank, files: &[MachinesFile]) {
        if self.progress(rank) == Progress::Ended {
            return;
        }
        for files in files.chunks(TOLD_AT_ONCE) {
            let news = postcard::to_allocvec(&ChildNews::MachinesFiles(files.into())).expect("plain data");
            for (file, _) in files.iter().zip(rank.ask_launcher(news).unwrap_or_default()).filter(|it| it.1 != 0) {
                filling::send(rank, file, &self.own_folders.place_of(&file.name.0));
                self.left.insert(file.name.0.clone(), true);
                self.has_sent = true;
            }
        }
    }
}
