//! Makes the writes whose calls had returned when their job ended, and that no launcher had made (journal/last-writes.md).
//!
//! Each commit notes how far the ranks are served, and how it has left their files. The machines keep the rest of the requests.
//! Those go into a file only if that is still as noted, since it may be another job's by now. Otherwise they are kept beside it.

mod record;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

use holdfast_sandbox::{Access, Policy};
use rustix::fs::OFlags;

use self::record::{Entry, Left, Record};
use super::FileService;
use super::child_outputs::name_of;
use super::identity::Identity;
use super::nameless::Name;
use super::open_files::{Key, OpenFiles};
use super::paths::Place;
use crate::wire::{self, FileId, Request};

/// Among a job's records, for as long as the machines may have output of it that is not delivered.
pub const LAST_WRITES_FILE: &str = "last-writes";

/// The handles whose files may differ from the record.
#[derive(Default)]
pub(super) struct Touched {
    keys: HashSet<Key>,
    is_all: bool,
}

impl Touched {
    pub fn note(&mut self, rank: u32, request: &Request) {
        match *request {
            Request::Open { handle, .. } | Request::Close { handle } => _ = self.keys.insert((rank, handle)),
            Request::Rename { .. } | Request::Remove { .. } => self.is_all = true,
            _ if request.changes_file() => self.keys.extend(request.handle().map(|it| (rank, it))),
            _ => {}
        }
    }

    pub fn note_all(&mut self) {
        self.is_all = true;
    }
}

/// What it takes to deliver one job's.
pub struct LastWrites {
    record: Record,
    folder: PathBuf,
}

/// Where they may go.
pub struct Delivery<'a> {
    /// The job's number.
    pub job: u32,
    /// What it may write. None leaves its files alone, as for a restart that would not know of these writes.
    pub policy: Option<&'a Policy>,
}

/// The requests of a stream that change a file, up to the first that its rank would have waited for.
fn changes(stream: &[u8]) -> impl Iterator<Item = Request<'_>> {
    let mut rest = &stream[..Request::one_way_length(stream)];
    let requests = std::iter::from_fn(move || {
        let body = wire::first_frame(rest)?;
        rest = &rest[wire::HEADER + body.len()..];
        postcard::from_bytes::<Request>(body).ok()
    });
    requests.filter(|it| it.as_write().is_some() || it.changes_file())
}

fn apply(mut file: &File, request: &Request) -> io::Result<()> {
    match *request.as_write().as_ref().unwrap_or(request) {
        Request::Write { offset: Some(offset), bytes, .. } => file.write_all_at(bytes, offset),
        Request::Write { bytes, .. } => {
            rustix::fs::fcntl_setfl(file, OFlags::APPEND)?;
            file.write_all(bytes)?;
            Ok(rustix::fs::fcntl_setfl(file, OFlags::empty())?)
        }
        Request::Resize { size, grow_only, .. } if !grow_only || file.metadata()?.len() < size => file.set_len(size),
        _ => Ok(()),
    }
}

impl Left {
    fn is_unchanged(&self, found: &Identity) -> bool {
        self.file.is_same(found) == Some(true) && self.file.looks_like(found)
    }

    fn open_unchanged(&self, policy: &Policy) -> Option<File> {
        let place = Place::exactly(self.path.as_ref()).ok().filter(|it| policy.access(&it.path) == Access::Write)?;
        let file = place.open_plain(OFlags::WRONLY).ok()?;
        self.is_unchanged(&Identity::of(&file.metadata().ok()?)).then_some(file)
    }
}

/// The job's folder in the user's folder of jobs, where its `records` are to move.
fn lasting_folder(records: &Path) -> io::Result<PathBuf> {
    let folder = holdfast_sandbox::folder_of_jobs().ok_or(io::ErrorKind::NotFound)?.join(name_of(records));
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    folder.canonicalize()
}

impl Delivery<'_> {
    /// Makes a new file for what does not go into the one at `path`: beside that, or else among the `records`.
    fn create_beside(&self, path: &Path, records: &Path) -> io::Result<(File, PathBuf)> {
        let name = format!("{}.last-writes-of-job-{}", path.file_name().unwrap_or_default().display(), self.job);
        let is_allowed = |folder: &&Path| self.policy.is_some_and(|it| it.access(&folder.join(&name)) == Access::Write);
        let create = |folder: &Path| {
            let names = (0..).map(|count| if count == 0 { name.clone() } else { format!("{name}-{count}") });
            let free = names.map(|it| folder.join(it)).find(|it| it.symlink_metadata().is_err());
            let place = Place::exactly(&free.expect("the names have no end"))?;
            let file = place.open_plain(OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
            io::Result::Ok((file, place.path))
        };
        let beside = path.parent().filter(is_allowed).and_then(|it| create(it).ok());
        beside.map_or_else(|| create(&lasting_folder(records)?), Ok)
    }
}

impl LastWrites {
    /// None if the job with these `records` has had all its output.
    pub fn open(records: &Path) -> Option<LastWrites> {
        records.join(LAST_WRITES_FILE).exists().then(|| LastWrites::create(records))
    }

    fn create(records: &Path) -> LastWrites {
        LastWrites { record: Record::open(&records.join(LAST_WRITES_FILE)), folder: records.into() }
    }

    /// How much of the requests of `rank` has been carried out.
    pub fn served(&self, rank: u32) -> u64 {
        self.record.served.get(&rank).copied().unwrap_or(0)
    }

    /// Takes the `rest` of each rank's requests, with the offset at which that ends. Returns what to tell the user.
    pub fn deliver(&mut self, rest: &BTreeMap<u32, (Vec<u8>, u64)>, to: &Delivery) -> io::Result<Vec<String>> {
        // The files that the record lacks go by the rank and handle.
        let mut by_file = HashMap::<Result<FileId, Key>, Vec<(u32, Request)>>::new();
        for (rank, request) in rest.iter().flat_map(|(rank, (bytes, _))| changes(bytes).map(|it| (*rank, it))) {
            let key = (rank, request.handle().expect("a change that is not answered is to an open file"));
            by_file.entry(self.record.handles.get(&key).copied().ok_or(key)).or_default().push((rank, request));
        }
        let (mut notices, mut entries) = (Vec::new(), Vec::new());
        for (id, mut requests) in by_file {
            let left = match id.map(|id| self.record.files.get(&id)) {
                // Nobody can read a file that has no name.
                Ok(None) => continue,
                left => left.ok().flatten(),
            };
            // Only its owner may have told other ranks of writes that were not made yet.
            requests.sort_by_key(|(rank, _)| Some(*rank) != left.and_then(|it| it.owner));
            let write =
                |file: &File| requests.iter().try_for_each(|it| apply(file, &it.1)).and_then(|()| file.sync_all());
            if let (Ok(id), Some(left), Some(policy)) = (id, left, to.policy)
                && let Some(file) = left.open_unchanged(policy)
                && write(&file).is_ok()
            {
                entries.push(Entry::File(id, Some(Left { file: Identity::of(&file.metadata()?), ..left.clone() })));
                continue;
            }
            let path =
                left.map_or_else(|| format!("a-file-of-rank-{}", requests[0].0).into(), |it| PathBuf::from(&it.path));
            let (file, kept) = to.create_beside(&path, &self.folder)?;
            write(&file).and_then(|()| Ok(Place::exactly(&kept)?.sync_folder()?))?;
            let why = if to.policy.is_some() { "it may have changed since" } else { "a restart makes them again" };
            notices.push(format!(
                "the job's last writes are not in {}, since {why}; {} has them, at their offsets",
                path.display(),
                kept.display()
            ));
        }
        entries.extend(rest.iter().map(|(rank, (_, end))| Entry::Served(*rank, *end)));
        self.record.add(entries).map(|()| notices)
    }

    /// For when all is delivered.
    pub fn discard(self) {
        std::fs::remove_file(self.folder.join(LAST_WRITES_FILE)).ok();
    }
}

impl OpenFiles {
    fn take_touched(&mut self, record: &Record) -> Vec<Entry> {
        let Touched { mut keys, is_all } = self.touched.as_mut().map(std::mem::take).unwrap_or_default();
        if is_all {
            keys.extend(self.handles.iter().filter(|(_, it)| it.writable).map(|(key, _)| key));
        }
        let (mut entries, mut seen) = (Vec::new(), HashSet::new());
        for key in keys {
            let (old, opened) = (record.handles.get(&key).copied(), self.handles.get(&key).filter(|it| it.writable));
            if old != opened.map(|it| it.id) {
                entries.push(Entry::Handle(key, opened.map(|it| it.id)));
            }
            let Some(id) = opened.map(|it| it.id).or(old).filter(|id| seen.insert(*id)) else { continue };
            let left = opened.or_else(|| self.handles_of(id).find(|it| it.writable)).and_then(|opened| {
                let path = match self.name_of(opened) {
                    Ok(Name::None) => return None,
                    Ok(Name::At(path)) => path,
                    _ => opened.path(),
                };
                let file = Identity::of(&opened.file.metadata().ok().filter(|it| it.is_file())?);
                Some(Left { path: path.into(), file, owner: self.files[&id].owner })
            });
            if record.files.get(&id) != left.as_ref() {
                entries.push(Entry::File(id, left));
            }
        }
        entries
    }
}

impl FileService {
    /// Keeps the record among the job's `records` from now on.
    pub fn keep_last_writes_record(&mut self, records: &Path) {
        self.files.touched = Some(Touched { keys: HashSet::new(), is_all: true });
        let mut last_writes = LastWrites::create(records);
        last_writes.record.add(Vec::new()).ok();
        self.last_writes = Some(last_writes);
    }

    /// For each commit, with how far the requests of the ranks that have got on are carried out.
    pub fn note_served(&mut self, served: impl Iterator<Item = (u32, u64)>) {
        let Some(LastWrites { record, .. }) = &mut self.last_writes else { return };
        let mut entries = self.files.take_touched(record);
        let new = served.filter(|(rank, offset)| record.served.get(rank) != Some(offset));
        entries.extend(new.map(|(rank, offset)| Entry::Served(rank, offset)));
        if !entries.is_empty() {
            // If the record lags, the files differ from it, and the writes are kept beside them.
            record.add(entries).ok();
        }
    }

    /// Whether the files that the waiting requests would change are as this launcher has left them.
    pub fn are_last_files_unchanged(&self) -> bool {
        let Some(LastWrites { record, .. }) = &self.last_writes else { return true };
        let keys =
            self.streams.iter().flat_map(|(rank, it)| changes(&it.inbox).filter_map(|it| Some((*rank, it.handle()?))));
        let mut files =
            HashSet::<Key>::from_iter(keys).into_iter().filter_map(|key| record.files.get(record.handles.get(&key)?));
        files.all(|left| Identity::at(&left.path).is_some_and(|it| left.is_unchanged(&it)))
    }

    /// Delivers the waiting requests of a job that has ended, by [`LastWrites::deliver`]. Each rank's stream `ends` with them.
    pub fn deliver_last_writes(&mut self, job: u32, ends: impl Fn(u32) -> u64) -> io::Result<Vec<String>> {
        let streams = self.streams.iter_mut();
        let rest =
            streams.map(|(rank, it)| (*rank, (std::mem::take(&mut it.inbox), ends(*rank)))).collect::<BTreeMap<_, _>>();
        let policy = Some(&self.files.paths.policy).filter(|_| self.files.unlogged.folder.is_none());
        match &mut self.last_writes {
            Some(last_writes) => last_writes.deliver(&rest, &Delivery { job, policy }),
            None if rest.values().all(|it| it.0.is_empty()) => Ok(Vec::new()),
            None => Err(io::Error::other("the job has no records")),
        }
    }

    /// For when the machines have nothing more of the job.
    pub fn discard_last_writes_record(&mut self) {
        self.last_writes.take().into_iter().for_each(LastWrites::discard);
    }
}
