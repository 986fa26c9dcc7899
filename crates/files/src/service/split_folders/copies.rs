//! Answers what supervisors tell of their children's temporary names.

use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
use rustix::io::{Errno, Result};

use super::messages::{ChildUse, Copy, Reply, Use};
use super::{CHILDS, FOLDER, Version, key_of, path_of};
use crate::service::FileService;
use crate::service::children::ChildNews;
use crate::service::identity::Identity;
use crate::service::mounts::folder_identity;
use crate::service::paths::{Place, errno};
use crate::service::sights::hash;
use crate::service::supervisor::Event;
use crate::service::system_calls::Change;

/// A child that misses a name so often is waiting for it.
const MISSES_MAX: u32 = 64;

/// A [`ChildUse`] as the launcher has it.
struct Case<'a> {
    rank: u32,
    used: &'a ChildUse,
    path: PathBuf,
    /// The folders between that and the temporary one, from the innermost on.
    folders: Vec<PathBuf>,
    launchers: Option<Identity>,
    /// The machine's.
    version: Option<Version>,
}

impl FileService {
    /// The reply to `news` of the children of `rank`, if that is about a temporary name.
    pub fn reply_to_children(&mut self, rank: u32, news: &[u8]) -> Option<Vec<u8>> {
        let Ok(ChildNews::Uses(used)) = postcard::from_bytes(news) else { return None };
        let reply = self.case(rank, &used, &used.name).map(|case| self.answer_use(case));
        Some(postcard::to_allocvec(&reply.unwrap_or_default()).expect("plain data"))
    }

    /// None if the child has the launcher's very folder, or the job may not use that name.
    fn case<'a>(&self, rank: u32, used: &'a ChildUse, name: &[u8]) -> Option<Case<'a>> {
        let (all, name) = (self.temporary_folders()?, path_of(name));
        let root = all.root_of(&name).filter(|root| folder_identity(root) != used.folder)?;
        let own = if self.has_rank_folders() { all.of_rank(root, rank) } else { root.into() };
        let path = own.join(name.strip_prefix(root).ok()?);
        (self.files.paths.access(&path) == crate::Access::Write && path != own).then_some(())?;
        let folders = path.ancestors().skip(1).take_while(|it| *it != own).map(Path::to_owned).collect();
        let launchers = Identity::at(&path);
        let unheard =
            used.is_changed.then(|| Version { writers: [rank].into(), base: launchers, ..Version::default() });
        let version = self.files.split_name(&path).versions.remove(&used.folder).or(unheard);
        Some(Case { rank, used, path, folders, launchers, version })
    }

    fn answer_use(&mut self, mut case: Case) -> Reply {
        let nearest = case.path.ancestors().find_map(|it| it.symlink_metadata().ok());
        let changed_at = nearest.map_or(0, |it| it.ctime() * 1_000_000_000 + it.ctime_nsec()) as u64;
        let mut reply = Reply { changed_at, ..Reply::default() };
        // There a rank moves to its machine what it maps.
        if case.used.name.starts_with(b"/dev/shm/") && case.version.is_none() && case.used.found.is_some() {
            return reply;
        }
        if let Use::Deliver(copy) = &case.used.how {
            self.take_delivery(&mut case, copy);
        } else if case.used.how != Use::Tidy || case.launchers.is_none() {
            let is_missed = !self.bring_up_to_date(&mut case, &mut reply);
            reply.is_wanted = self.is_wanted(&case);
            self.note_use(&mut case, is_missed, reply.is_wanted);
        }
        self.store_version(case);
        reply
    }

    fn store_version(&mut self, Case { used, path, version, .. }: Case) {
        self.files.change_split_name(&path, |name| match version {
            Some(version) => _ = name.versions.insert(used.folder.clone(), version),
            None => _ = name.versions.remove(&used.folder),
        });
    }

    /// Has the `reply` give the machine what the launcher has. False if it needs that, and cannot get it.
    fn bring_up_to_date(&mut self, case: &mut Case, reply: &mut Reply) -> bool {
        let Case { rank, used, path, launchers, .. } = &*case;
        let (is_jobs, is_folder) = (self.is_for_children(*rank, path), path.is_dir());
        let is_changed = case.version.as_ref().is_some_and(|it| !it.writers.is_empty() && !it.is_outdated);
        let is_alike = used.found.zip(*launchers).is_some_and(|(it, own)| is_folder || it.looks_like(&own));
        let is_due = match &case.version {
            // Both sides may have written it.
            Some(version) if is_changed => {
                reply.folders = self.folders_for(case, false);
                return !is_jobs || is_folder || version.base == *launchers || self.is_private(case);
            }
            _ if is_jobs && self.files.split_name(path).versions.values().any(Version::hides_changes) => return false,
            Some(_) if launchers.is_none() => true,
            None if used.how == Use::Tidy => used.found.is_some(),
            Some(version) if is_folder => version.is_outdated || !is_alike,
            Some(version) if version.is_outdated || version.base != *launchers => is_jobs,
            Some(_) => !is_alike && (used.found.is_none() || !used.name.starts_with(b"/dev/shm/")),
            // The machine's own file is not given up for that of a rank which may be on another node.
            None if is_jobs && !is_alike && used.found.is_some() && !self.is_ranks_own(*rank, path) => return false,
            None => is_jobs && !is_alike,
        };
        if is_folder && is_jobs && used.how == Use::Read || is_due && launchers.is_none() {
            let own = path.read_dir().into_iter().flatten().flatten().map(|it| it.path());
            let all = own.chain(self.files.split_names_in(path).into_iter().filter(|it| it.parent() == Some(path)));
            reply.entries = all.filter_map(|it| Some(it.file_name()?.to_owned().into_vec())).collect();
        }
        reply.copy = is_due.then(|| Copy::of(path)).flatten();
        reply.folders = self.folders_for(case, reply.copy.is_some());
        if is_due && reply.copy.is_none() {
            return false;
        }
        let readers = case.version.take().map(|it| it.readers).filter(|_| !is_folder).unwrap_or_default();
        let base = case.launchers.filter(|_| is_jobs);
        case.version = base.map(|_| Version { readers, base, ..Version::default() });
        reply.original = base.map(|it| hash((it.inode, (!is_folder).then_some((it.size, it.modified)))));
        true
    }

    /// Whether the file at `path` is on the node of `rank` under any placement that the job allows for.
    fn is_ranks_own(&self, rank: u32, path: &Path) -> bool {
        self.temporary_folders().is_some_and(|it| it.declared.is_some())
            || self.files.claims.has_written(rank, path.as_os_str().as_bytes())
            || self.files.claims.noted(&key_of(CHILDS, path)) == Some(&rank.to_le_bytes())
    }

    /// Whether the child has or makes a file of its own under the name of another rank's, as it could on another node.
    fn is_private(&self, case: &Case) -> bool {
        let is_apart = matches!(case.used.how, Use::Replace | Use::Remove | Use::Move(_))
            || case.version.as_ref().is_some_and(|it| it.base.is_none() && !it.is_outdated);
        is_apart && case.path.is_file() && !self.is_ranks_own(case.rank, &case.path)
    }

    /// [`Reply::folders`]. A child's call gets a folder that the job has not asked for only if it would otherwise fail to make a file.
    fn folders_for(&mut self, case: &Case, has_copy: bool) -> Vec<u32> {
        let Some(folder) = case.folders.first().filter(|it| it.is_dir() && case.used.found.is_none()) else {
            return Vec::new();
        };
        if matches!(case.used.how, Use::Extend | Use::Replace) && !case.used.has_folder {
            self.files.set_fact(&key_of(FOLDER, folder), Some(&[]));
        }
        let is_needed = has_copy || self.is_for_children(case.rank, folder);
        case.folders
            .iter()
            .filter(|_| is_needed)
            .map(|it| it.metadata().map_or(0o700, |it| it.mode() & 0o777))
            .collect()
    }

    /// Other names may be scratch files that each machine has for itself.
    fn is_wanted(&self, case: &Case) -> bool {
        match case.launchers {
            Some(_) => self.is_for_children(case.rank, &case.path) && !self.is_private(case),
            None => self.has_rank_folders() || case.folders.iter().any(|it| self.is_for_children(case.rank, it)),
        }
    }

    fn note_use(&mut self, case: &mut Case, is_missed: bool, is_wanted: bool) {
        let (rank, path) = (case.rank, &case.path.clone());
        let misses = self.files.split_name(path).misses.get(&rank).map_or(1, |it| it + 1);
        match &case.used.how {
            Use::Extend | Use::Move(_) if is_missed => self.stop_for_child(rank, path),
            Use::Read if is_missed && self.is_ranks_own(rank, path) => self.stop_for_child(rank, path),
            Use::Read | Use::Look if is_missed && misses >= MISSES_MAX => self.stop_for_child(rank, path),
            Use::Read | Use::Look if is_missed => {
                self.files.change_split_name(path, |it| _ = it.misses.insert(rank, misses))
            }
            Use::Read if path.is_file() => case.version.iter_mut().for_each(|it| _ = it.readers.insert(rank)),
            Use::Make if !is_wanted || case.launchers.is_some() => {}
            // In this folder a rank seeks on its machine what the launcher lacks.
            _ if !is_wanted && case.used.name.starts_with(b"/dev/shm/") => {}
            Use::Extend | Use::Replace | Use::Make => self.note_childs_change(case, true),
            Use::Remove => self.note_childs_change(case, is_wanted || self.is_for_children(rank, path)),
            Use::Move(to) => {
                self.note_move(case, to);
                self.note_childs_change(case, is_wanted || self.is_for_children(rank, path));
            }
            Use::Read | Use::Look | Use::Tidy | Use::Deliver(_) => {}
        }
    }

    /// A child writes or removes the name, so that it `differs` from the launcher's or no longer does.
    fn note_childs_change(&mut self, case: &mut Case, differs: bool) {
        self.files.change_split_name(&case.path, |name| {
            name.misses.remove(&case.rank);
            // What the rank's children have left on its earlier machines no longer counts.
            name.versions.retain(|_, it| !(it.writers.remove(&case.rank) && it.writers.is_empty()));
        });
        let base = case.launchers.filter(|_| !self.is_private(case));
        let earlier = case.version.take().filter(|it| !it.is_outdated).unwrap_or_default();
        let writers = earlier.writers.into_iter().chain([case.rank]).collect();
        case.version = differs.then_some(Version { writers, base, is_stranded: false, ..earlier });
    }

    /// For the names in a folder that moves. Nothing delivers them at their new place.
    fn note_move(&mut self, case: &Case, to: &[u8]) {
        for old in self.files.split_names_in(&case.path).into_iter().filter(|it| *it != case.path) {
            let (rest, is_here) =
                (old.strip_prefix(&case.path), self.files.split_name(&old).versions.contains_key(&case.used.folder));
            for folder in [&case.used.name[..], to].into_iter().filter(|_| is_here) {
                let name = path_of(folder).join(rest.clone().expect("it lies there"));
                if let Some(mut moved) = self.case(case.rank, case.used, name.as_os_str().as_bytes()) {
                    let differs = folder == to || moved.launchers.is_some();
                    self.note_childs_change(&mut moved, differs);
                    self.store_version(moved);
                }
            }
        }
    }

    /// If it cannot be taken, the version stays one that the launcher lacks.
    fn take_delivery(&mut self, case: &mut Case, copy: &Copy) {
        let is_folder = case.path.is_dir();
        let is_sole = |it: &Version| {
            it.writers == [case.rank].into() && !it.is_outdated && (is_folder || it.base == case.launchers)
        };
        if !case.version.as_ref().is_some_and(is_sole) || !self.is_wanted(case) {
            return;
        }
        match self.write_delivery(case, copy) {
            Ok(()) => {}
            Err(Errno::NOTEMPTY) => return,
            Err(error) => {
                let (rank, path) = (case.rank, case.path.display());
                return self.stop(format!("what a child of rank {rank} has done to {path} is lost, since the launcher cannot write there: {error}"));
            }
        }
        let base = Identity::at(&case.path);
        if case.launchers.is_none() || base.is_none() {
            self.files.set_fact(&key_of(FOLDER, &case.path), case.path.is_dir().then_some(&[]));
            self.files.set_childs_file(&case.path, case.path.is_file().then_some(case.rank));
        }
        case.version = base.map(|_| Version { base, ..Version::default() });
    }

    /// As a child on this computer would, and synced, since the rank's next record depends on it.
    fn write_delivery(&mut self, case: &Case, copy: &Copy) -> Result<()> {
        if Copy::of(&case.path).as_ref() == Some(copy) {
            return Ok(());
        }
        let (folder, missing) =
            (Copy::Folder { mode: 0o700 }, case.path.ancestors().skip(1).take_while(|it| !it.exists()));
        for (path, copy) in
            Vec::from_iter(missing.map(|it| (it, &folder))).into_iter().rev().chain([(&*case.path, copy)])
        {
            let name = path.as_os_str().as_bytes().to_vec();
            let change = match copy {
                Copy::Nothing => Change::Remove(name.clone()),
                Copy::Folder { .. } => Change::Make(name.clone()),
                Copy::File { .. } => Change::Open(name.clone(), OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC),
            };
            if self.files.unlogged.folder.is_some() {
                self.follow_child(case.rank, &Event::Changes(change, std::sync::mpsc::channel().0));
            }
            copy.put(path)?.map_or(Ok(()), |file| file.sync_all()).map_err(errno)?;
            Place::exactly(path)?.sync_folder()?;
            if *copy == Copy::Nothing {
                self.files.claims.note_removal(case.rank, &name);
                self.files.unrecorded.claims.extend([name]);
            }
        }
        Ok(())
    }
}
