//! The files that ranks' children may have open for writing. Those on a silent machine are fenced when the job ends, or they could
//! wake and write into the next job's files (journal/bugs/a109-woken-child-overwrites-next-job.md).
//!
//! With an archive the undo log notes them instead, and a restart fences them.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use holdfast_sandbox::{Access, OWN_PREFIX};
use rustix::fs::{AtFlags, Mode, OFlags};
use rustix::io::Errno;

use super::FileService;
use super::children::ChildNews;
use super::identity::Identity;
use super::other_openers::{has_no_other_writer, open_anew};
use super::paths::Place;
use super::system_calls::Change;
use super::undo::notes::{all_checked, with_checksum};
use super::unsynced::sync_path;

/// Among the job's records: for each [`Parent`], a list of paths with their files.
const FOLDER: &str = "child-outputs";
/// For so long after a child was let make a file, the launcher looks which one that is.
const CREATION_TIME: Duration = Duration::from_secs(2);

/// A machine, and a rank that has children there.
type Parent = (u64, u32);
/// None stands for whichever file has that name.
type Outputs = BTreeMap<PathBuf, Option<Identity>>;

#[derive(Default)]
pub(super) struct ChildOutputs {
    /// With whether it is synced.
    folder: Option<(PathBuf, bool)>,
    all: BTreeMap<Parent, Outputs>,
    /// The files that were not there yet.
    awaited: Vec<(Parent, PathBuf, Instant)>,
}

fn may_be(known: Option<Identity>, found: &Identity) -> bool {
    known.is_none_or(|it| it.is_same(found) != Some(false))
}

fn list_of(folder: &Path, (machine, rank): Parent) -> PathBuf {
    folder.join(format!("{machine}-{rank}"))
}

fn read_list(list: &Path) -> Option<(Parent, Outputs)> {
    let (machine, rank) = list.file_name()?.to_str()?.split_once('-')?;
    let bytes = fs::read(list).ok()?;
    let outputs = all_checked::<(OsString, _)>(&bytes).map(|(path, file)| (path.into(), file));
    Some(((machine.parse().ok()?, rank.parse().ok()?), outputs.collect()))
}

impl ChildOutputs {
    /// With those that earlier launchers have noted.
    pub fn open(records: &Path, syncs: bool) -> ChildOutputs {
        let folder = records.join(FOLDER);
        let all = fs::read_dir(&folder).into_iter().flatten().flatten().filter_map(|it| read_list(&it.path()));
        ChildOutputs { all: all.collect(), folder: Some((folder, syncs)), awaited: Vec::new() }
    }

    fn add(&mut self, parent: Parent, path: PathBuf, file: Option<Identity>) {
        let key = |file: Option<Identity>| file.map(|it| (it.inode, it.born));
        if self.all.entry(parent).or_default().insert(path.clone(), file).map(key) != Some(key(file)) {
            // A full disk must not fail the child's call. This launcher still knows the file.
            self.record(parent, path.as_os_str(), file).ok();
        }
    }

    fn record(&self, parent: Parent, path: &OsStr, file: Option<Identity>) -> io::Result<()> {
        let Some((folder, syncs)) = &self.folder else { return Ok(()) };
        let is_first = fs::create_dir(folder).is_ok();
        let place = Place::of(&list_of(folder, parent))?;
        let is_new = place.stat().is_err();
        let mut list = place.open_plain(OFlags::WRONLY | OFlags::APPEND | OFlags::CREATE)?;
        list.write_all(&with_checksum(&(path, file)))?;
        let mut changed = folder.ancestors().take(usize::from(is_new) + usize::from(is_first));
        if *syncs { list.sync_data().and_then(|()| changed.try_for_each(sync_path)) } else { Ok(()) }
    }

    /// That is not synced, since its loss costs at most a copy.
    fn end(&mut self, parent: Parent) {
        if let Some((_, (folder, _))) = self.all.remove(&parent).zip(self.folder.as_ref()) {
            Place::of(&list_of(folder, parent)).and_then(|it| it.open_plain(OFlags::WRONLY | OFlags::TRUNC)).ok();
            self.awaited.retain(|it| it.0 != parent);
        }
    }

    /// The old names stay, since the call may fail.
    fn rename(&mut self, from: &Path, to: &Path) {
        let moved = self.all.iter().flat_map(|(parent, outputs)| {
            outputs.range(from.to_owned()..).map_while(|(path, file)| {
                Some((*parent, to.iter().chain(path.strip_prefix(from).ok()?).collect(), *file))
            })
        });
        Vec::from_iter(moved).into_iter().for_each(|(parent, path, file)| self.add(parent, path, file));
    }
}

impl FileService {
    /// Notes what the `news` from a rank's supervisor on a machine says of its children's outputs.
    pub fn note_child_outputs(&mut self, parent: (u64, u32), news: &[u8]) {
        let (outputs, paths) = (&mut self.child_outputs, &self.files.paths);
        match postcard::from_bytes(news) {
            _ if self.files.unlogged.folder.is_some() => {}
            Ok(ChildNews::Changes(Change::Open(name, _), theirs)) => {
                let Some(path) = paths.writable(&name, true).filter(|it| Self::is_own(it, theirs)) else { return };
                let file = Identity::at(&path);
                outputs.awaited.extend(file.is_none().then(|| (parent, path.clone(), Instant::now())));
                outputs.add(parent, path, file);
            }
            Ok(ChildNews::Changes(Change::Rename(from, to, _), _)) => {
                let names = paths.writable(&from, false).zip(paths.writable(&to, false));
                names.inspect(|(from, to)| outputs.rename(from, to));
            }
            Ok(ChildNews::Ended) => outputs.end(parent),
            _ => {}
        }
    }

    /// Learns which files children have made, so that no later one of the same name is taken for theirs.
    pub fn identify_child_outputs(&mut self) {
        let outputs = &mut self.child_outputs;
        for (parent, path, since) in std::mem::take(&mut outputs.awaited) {
            match Identity::at(&path) {
                None if since.elapsed() < CREATION_TIME => outputs.awaited.push((parent, path, since)),
                found => outputs.add(parent, path, found),
            }
        }
    }

    /// The machines on which children may have outputs open.
    pub fn machines_with_child_outputs(&self) -> BTreeSet<u64> {
        self.child_outputs.all.iter().filter(|(_, it)| !it.is_empty()).map(|(parent, _)| parent.0).collect()
    }

    /// For a job that has ended without a launcher.
    pub fn inherit_child_outputs(&mut self, records: &Path) {
        self.child_outputs = ChildOutputs::open(records, false);
    }

    /// For a job that has ended, of which the `silent` machines may not know. Returns what to tell the user.
    pub fn fence_child_outputs(&mut self, silent: &BTreeSet<u64>) -> Vec<String> {
        let ChildOutputs { folder, all, .. } = std::mem::take(&mut self.child_outputs);
        let outputs = all.into_iter().filter(|(parent, _)| silent.contains(&parent.0)).flat_map(|(_, it)| it);
        let present = outputs.filter(|(path, known)| {
            path.symlink_metadata().is_ok_and(|it| it.is_file() && may_be(*known, &Identity::of(&it)))
                && self.files.paths.access(path) == Access::Write
        });
        let notices = BTreeSet::from_iter(present.map(|(path, _)| path)).into_iter().filter_map(|path| {
            let risk = format!("a child on a silent machine may still write to {}", path.display());
            Some(match self.fence_child_output(&path).transpose()? {
                Ok(kept) => format!("{risk}, so a copy has taken its place; the old file is kept beside it as {kept}"),
                Err(error) => format!("{risk}; put a copy in its place, which failed: {error}"),
            })
        });
        let notices = notices.collect();
        folder.map(|(folder, _)| fs::remove_dir_all(folder));
        notices
    }

    /// Gives the old file's new name, unless it has no writer. It is kept, since that writer may be another program.
    fn fence_child_output(&mut self, path: &Path) -> io::Result<Option<String>> {
        let place = Place::exactly(path)?;
        let file = place.open_plain(OFlags::RDONLY)?;
        self.stop_writing(&file)?;
        let old = file.metadata()?;
        if has_no_other_writer(&file) {
            return Ok(None);
        }
        let kept = format!("{OWN_PREFIX}fenced-{}", old.ino());
        let is_kept = Identity::at(path.with_file_name(&kept)).is_some_and(|it| it.inode == old.ino());
        if old.nlink() > 1 + u64::from(is_kept) || old.uid() != rustix::process::geteuid().as_raw() {
            return Err(io::Error::other("it has several names, or is another user's"));
        } else if self.files.paths.access(&path.with_file_name("")) != Access::Write {
            return Err(Errno::ACCESS.into());
        } else if !is_kept {
            rustix::fs::linkat(&place.folder, place.name(), &place.folder, &kept, AtFlags::empty())?;
        }
        self.files.copy_to(&file, Mode::from_raw_mode(old.mode()), &place, true)?.set_modified(old.modified()?)?;
        Ok(place.sync_folder().map(|()| Some(kept))?)
    }

    /// The launcher's own descriptors would pass for another writer's.
    fn stop_writing(&mut self, file: &File) -> io::Result<()> {
        let id = super::disk::status(rustix::fs::fstat(file)?).id;
        let own = self.files.handles.values_mut().chain(&mut self.files.unsynced.closed);
        for opened in own.filter(|it| it.real_id == id && it.writable) {
            opened.file.sync_all()?;
            opened.file = open_anew(file, OFlags::RDONLY)?;
        }
        Ok(())
    }
}
