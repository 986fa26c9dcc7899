//! The files that other jobs' children may still write, from machines that have fallen silent (journal/silent-writers.md).
//!
//! A job lists them by inode, in its directory and in the user's folder of jobs. Before another job writes one, a copy takes
//! its place, which the old child cannot reach. If the copy might part the file from any other writer, that job stops instead.

mod fence;
mod lost_children;

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};

use holdfast_sandbox::{OWN_PREFIX, folder_of_jobs};
use rustix::fs::OFlags;
use rustix::process::{Flock, FlockType, fcntl_getlk};
use serde::{Deserialize, Serialize};

use super::FileService;
use super::child_outputs::{self, ChildOutputs};
use super::identity::Identity;
use super::other_openers::has_no_other_writer;
use super::paths::Place;
use super::system_calls::Change;
use super::undo::notes::{all_checked, with_checksum};
use crate::wire::Request;
pub(super) use fence::unfenced;
pub(super) use lost_children::{SecondOpen, takes_over};

/// A folder with a [`List`] for each such job.
const FOLDER: &str = "silent-writers";
/// No machine is found to be silent in less time.
const READ_EVERY: Duration = Duration::from_millis(100);
/// For so long a file stays listed that has lost its name, since it may have another.
const NAMELESS_FOR: Duration = Duration::from_secs(30 * 24 * 3600);

/// A file that a child may have open for writing.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Output {
    pub path: OsString,
    /// None stands for whichever file has that name.
    pub file: Option<Identity>,
    pub is_appended: bool,
    pub writer: Writer,
}

/// Whose child that is, and on which running kernel.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Writer {
    pub job: u32,
    /// See [`FileService::lineage`].
    pub lineage: OsString,
    pub boot: Vec<u8>,
}

impl Output {
    pub fn path(&self) -> &Path {
        self.path.as_ref()
    }

    fn key(&self) -> (Option<u64>, Writer) {
        (self.file.map(|it| it.inode), self.writer.clone())
    }

    pub fn may_be(&self, found: &Identity) -> bool {
        self.file.is_none_or(|it| it.is_same(found) != Some(false))
    }

    pub fn is_in_place(&self) -> bool {
        Identity::at(self.path()).is_some_and(|it| self.may_be(&it))
    }

    /// Otherwise a later file may have its number, so it is known only under its name.
    pub fn is_known_by_birth(&self) -> bool {
        self.file.is_some_and(|it| it.born.is_some())
    }

    pub fn is_proven_closed(&self) -> bool {
        self.is_in_place() && self.is_closed_at(self.path())
    }

    /// A lease shows only this kernel's writers for certain, and none on the clients of an NFS 3 export.
    fn is_closed_at(&self, path: &Path) -> bool {
        let file = || Place::exactly(path).and_then(|it| it.open_plain(OFlags::RDONLY));
        self.writer.boot == crate::boot_id() && file().is_ok_and(|it| has_no_other_writer(&it))
    }
}

/// One job's outputs on silent machines, as they were when it listed them.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct List {
    pub has_ended: bool,
    pub outputs: Vec<Output>,
}

impl List {
    pub fn notices(&self) -> Vec<String> {
        let paths = self.outputs.iter().filter(|it| it.is_in_place()).map(Output::path);
        let notice = |path: &Path| {
            format!(
                "a child on a silent machine may still write to {}; later jobs are safe from that, but remove the file \
                 or turn that machine off before you use the name outside Holdfast",
                path.display()
            )
        };
        std::collections::BTreeSet::from_iter(paths).into_iter().map(notice).collect()
    }

    fn read(path: &Path) -> Option<List> {
        let mut bytes = Vec::new();
        io::Read::read_to_end(&mut Place::of(path).ok()?.open_plain(OFlags::RDONLY).ok()?, &mut bytes).ok()?;
        all_checked(&bytes).next()
    }

    /// An empty one leaves nothing behind.
    fn write(&self, folder: &Path, name: &OsStr) -> io::Result<()> {
        if self.outputs.is_empty() {
            Place::exactly(&folder.join(name))
                .and_then(|it| rustix::fs::unlinkat(&it.folder, name, rustix::fs::AtFlags::empty()))
                .ok();
            fs::remove_dir(folder).ok();
            return Ok(());
        }
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let draft = Place::exactly(&folder.join(name).with_extension(std::process::id().to_string()))?;
        let mut file = draft.create()?;
        file.write_all(&with_checksum(self)).and_then(|()| file.sync_all())?;
        rustix::fs::renameat(&draft.folder, draft.name(), &draft.folder, name)?;
        Ok(draft.sync_folder().and_then(|()| Place::exactly(folder)?.sync_folder())?)
    }
}

/// A next job may have another home folder, or another directory.
fn folders(directory: &Path) -> impl Iterator<Item = PathBuf> {
    let own = holdfast_sandbox::resolved(directory).join(format!("{OWN_PREFIX}{FOLDER}"));
    [own].into_iter().chain(folder_of_jobs().map(|it| holdfast_sandbox::resolved(&it).join(FOLDER)))
}

/// Replaces the list of the job with this `name`. One of the two places is enough.
pub(super) fn publish(directory: &Path, name: &OsStr, list: &List) -> io::Result<()> {
    // Files that are merely gone leave nothing in the user's way.
    let seen = List { outputs: list.outputs.iter().filter(|it| it.is_in_place()).cloned().collect(), ..*list };
    let written = Vec::from_iter(folders(directory).zip([&seen, list]).map(|(folder, it)| it.write(&folder, name)));
    written.into_iter().reduce(Result::or).unwrap_or(Ok(()))
}

pub(super) fn published(directory: &Path, name: &OsStr) -> Option<List> {
    folders(directory).find_map(|folder| List::read(&folder.join(name)))
}

/// The name of the file that `change` lets its caller write, with the flags of such an open.
pub(super) fn written_by(change: &Change) -> Option<(&[u8], OFlags)> {
    match change {
        Change::Open(name, flags) if is_for_writing(*flags) => Some((name, *flags)),
        Change::Truncate(name, 0) => Some((name, OFlags::WRONLY | OFlags::TRUNC)),
        Change::Truncate(name, _) => Some((name, OFlags::WRONLY)),
        _ => None,
    }
}

fn is_for_writing(flags: OFlags) -> bool {
    flags.intersects(OFlags::WRONLY | OFlags::RDWR | OFlags::TRUNC) && !flags.contains(OFlags::PATH)
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path())
}

/// Where the job with this folder in the user's folder of jobs has its records. An ended job's directory is not touched.
fn records_at(home: PathBuf) -> PathBuf {
    if home.join("lock").exists() { home } else { home.join("live").read_link().unwrap_or(home) }
}

/// The records of the user's jobs, and of those in `directory`, but for this job's `own`.
fn records_of_others(directory: &Path, own: Option<&Path>) -> impl Iterator<Item = PathBuf> {
    let is_records = |it: &PathBuf| it.file_name().is_some_and(|it| it.as_bytes().starts_with(OWN_PREFIX.as_bytes()));
    let at_home = folder_of_jobs().into_iter().flat_map(|it| entries(&it));
    let all = entries(directory).filter(is_records).chain(at_home.map(records_at));
    // Closing any descriptor of its own lock would release that.
    all.filter(move |it| own.map(child_outputs::name_of) != Some(child_outputs::name_of(it)))
}

fn submitter_of(records: &Path) -> Option<u64> {
    u64::from_str_radix(child_outputs::name_of(records).to_str()?, 16).ok()
}

fn has_launcher(records: &Path) -> bool {
    let lock = File::open(records.join("lock"));
    lock.is_ok_and(|it| fcntl_getlk(it, &Flock::from(FlockType::WriteLock)).is_ok_and(|held| held.is_some()))
}

/// The numbers of the listed inodes, for the threads of commands.
#[derive(Clone, Default)]
pub(super) struct Listed(Arc<RwLock<HashSet<u64>>>);

impl Listed {
    fn is_empty(&self) -> bool {
        self.0.read().expect("a panic aborts").is_empty()
    }

    fn has(&self, name: &[u8]) -> bool {
        let has = |found: fs::Metadata| self.0.read().expect("a panic aborts").contains(&found.ino());
        !self.is_empty() && fs::metadata(OsStr::from_bytes(name)).is_ok_and(has)
    }

    /// Whether the launcher must hear of it.
    pub fn concerns(&self, change: &Change) -> bool {
        written_by(change).is_some_and(|(name, _)| self.has(name))
    }
}

/// What this job knows of the others.
#[derive(Default)]
pub(super) struct SilentWriters {
    pub directory: PathBuf,
    pub listed: Listed,
    /// The records of the jobs whose children had outputs as this one began. Without a launcher, such a job lists nothing.
    neighbours: Vec<PathBuf>,
    /// By their records, those of them that run in this job's pool, with its live machines. A child there is not silent.
    heard: (HashSet<PathBuf>, HashSet<u64>),
    lists: Vec<List>,
    /// The inodes that this job's own lost children may write.
    own: HashSet<u64>,
    unfenced_updates: Vec<lost_children::UnfencedUpdate>,
    read_at: Option<Instant>,
    /// What has been fenced, or proven closed before this job's own descriptors came to bar that proof.
    settled: HashSet<(Option<u64>, Writer)>,
}

impl SilentWriters {
    fn read_if_due(&mut self, lineage: &OsStr) {
        if self.directory.as_os_str().is_empty() || self.read_at.is_some_and(|it| it.elapsed() < READ_EVERY) {
            return;
        }
        let unattended = self.neighbours.iter().filter(|it| !has_launcher(it)).map(|records| {
            let outputs = ChildOutputs::open(records, false);
            let (mut silent, (running, live)) = (outputs.machines(), &self.heard);
            silent.retain(|it| !(running.contains(records) && live.contains(it)));
            List { has_ended: false, outputs: outputs.on(&silent) }
        });
        let published = folders(&self.directory).flat_map(|it| entries(&it)).filter_map(|it| List::read(&it));
        self.lists = published.chain(unattended).collect();
        for list in &mut self.lists {
            list.outputs.retain(|it| it.writer.lineage != lineage && !self.settled.contains(&it.key()));
        }
        let inodes = self.lists.iter().flat_map(|it| &it.outputs).filter_map(|it| Some(it.file?.inode));
        *self.listed.0.write().expect("a panic aborts") = inodes.chain(self.own.iter().copied()).collect();
        self.read_at = Some(Instant::now());
    }

    fn settle(&mut self, outputs: &[(bool, Output)]) {
        self.settled.extend(outputs.iter().map(|it| it.1.key()));
        self.read_at.take_if(|_| !outputs.is_empty());
    }

    /// Takes the files out of ended jobs' lists that are gone, or that nobody has open.
    fn prune(&self) {
        for (folder, is_own) in folders(&self.directory).zip([true, false]) {
            for path in entries(&folder) {
                let age = path.metadata().ok().and_then(|it| it.modified().ok()?.elapsed().ok()).unwrap_or_default();
                // A job that runs may be writing its list.
                let Some(mut list) = List::read(&path).filter(|it| it.has_ended || age > NAMELESS_FOR) else {
                    continue;
                };
                let keeps_nameless = !is_own && age < NAMELESS_FOR;
                let count = list.outputs.len();
                list.outputs.retain(|it| match it.is_in_place() {
                    true => !it.is_proven_closed(),
                    false => keeps_nameless && it.is_known_by_birth(),
                });
                if list.outputs.len() < count {
                    list.write(&folder, path.file_name().unwrap_or_default()).ok();
                }
            }
        }
    }
}

impl FileService {
    /// Learns which files other jobs' children may still write. `own` are this job's records, if it has any.
    pub fn find_silent_writers(&mut self, directory: &Path, own: Option<&Path>) {
        let others = records_of_others(directory, own);
        let neighbours = HashSet::<_>::from_iter(others.filter(|it| it.join(child_outputs::FOLDER).is_dir()));
        (self.silent_writers.directory, self.silent_writers.neighbours) =
            (directory.into(), Vec::from_iter(neighbours));
        self.silent_writers.prune();
    }

    /// Learns from this job's pool whether it `runs` the job of a submitter, and which machines are `live`.
    pub fn follow_neighbours(&mut self, runs: impl Fn(u64) -> bool, live: impl Iterator<Item = u64>) {
        let running = self.silent_writers.neighbours.iter().filter(|it| submitter_of(it).is_some_and(&runs));
        let running = HashSet::from_iter(running.cloned());
        let live = if running.is_empty() { HashSet::new() } else { live.collect() };
        self.silent_writers.heard = (running, live);
    }

    /// As [`Self::admits_writer`]. Before a command, it brings what that command's thread knows up to date.
    pub(super) fn admits_open(&mut self, rank: u32, request: &Request) -> bool {
        match *request {
            Request::Open { path, flags, .. } if is_for_writing(OFlags::from_bits_retain(flags)) => {
                return self.admits_writer(&format!("rank {rank}"), path, OFlags::from_bits_retain(flags));
            }
            Request::Run { .. } | Request::OpenFilter { .. } | Request::Script(_) => self.read_silent_writers(),
            _ => {}
        }
        true
    }

    /// Has each open for writing held against these `outputs` of this job's lost children too.
    pub(super) fn watch_own(&mut self, outputs: &[Output]) {
        self.silent_writers.own = outputs.iter().filter_map(|it| Some(it.file?.inode)).collect();
        self.silent_writers.read_at = None;
        self.read_silent_writers();
    }

    fn read_silent_writers(&mut self) {
        let lineage = self.lineage().to_owned();
        self.silent_writers.read_if_due(&lineage);
    }

    /// Takes the file that `who` is about to write out of any silent child's reach. False if it stops the job instead.
    pub(super) fn admits_writer(&mut self, who: &str, name: &[u8], flags: OFlags) -> bool {
        self.read_silent_writers();
        if !self.silent_writers.listed.has(name) || flags.contains(OFlags::CREATE | OFlags::EXCL) {
            return true;
        }
        let path = self.files.paths.writable(name, !flags.contains(OFlags::NOFOLLOW));
        path.iter().filter(|_| takes_over(flags)).for_each(|path| self.fence_lost_children(path, flags));
        let found = path.filter(|_| !self.is_stopped).and_then(|it| Identity::at(&it).zip(Some(it)));
        let Some((found, path)) = found else { return !self.is_stopped };
        let is_it = |it: &&Output| it.may_be(&found) && (it.is_known_by_birth() || it.path() == path);
        let lists = self.silent_writers.lists.iter();
        let all = lists.flat_map(|list| list.outputs.iter().filter(is_it).map(|it| (list.has_ended, it.clone())));
        let (closed, open): (Vec<_>, Vec<_>) = all.partition(|(_, it)| it.is_closed_at(&path));
        self.silent_writers.settle(&closed);
        let Some((has_ended, output)) = open.iter().min_by_key(|it| it.0).cloned() else { return true };
        let empties = flags.contains(OFlags::TRUNC);
        let fenced = if !empties && !has_ended {
            Err("that job has not ended".into())
        } else if !empties && !output.file.is_some_and(|it| it.looks_like(&found)) {
            Err("it has changed since that job's end, so another program may be writing it too".into())
        } else {
            self.files.fence(output.writer.job, &path, !empties)
        };
        match fenced {
            Ok(notice) => {
                self.silent_writers.settle(&open);
                self.actions.push_back(super::Action::Notice(notice));
            }
            Err(why) => self.stop(format!(
                "{who} was about to write {}, which a child of job {} may still write from a silent machine. No copy \
                 can take its place safely, since {why}. If that job is still in its pool, cancel it, or attach to it if \
                 it only lacks a launcher. If that does not help, remove the file or put a copy in its place",
                path.display(),
                output.writer.job
            )),
        }
        !self.is_stopped
    }
}
