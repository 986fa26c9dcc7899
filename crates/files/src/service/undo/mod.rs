//! An undo log, with which the job's files can be returned to the moment at which the log was begun.
//!
//! It is a write-ahead log: how something was is on the disk before it is changed. That is needed once for each file, and
//! for each block that the file had at that moment. A new file or a batch of appends costs one more sync, and reads nothing at all.
//!
//! A name that has come or gone is durable before the next request is logged, on whichever file system it is. So after a
//! power cut only the last request may lack its effect on names, and a rollback can tell from the names whether it does.

mod appended;
mod awaited;
mod commands;
mod copies;
mod digests;
mod doubled;
mod dry_run;
mod ends;
mod fences;
mod gone;
mod later;
mod left_running;
mod loans;
mod made;
pub(super) mod notes;
mod originals;
mod own_appends;
mod own_pages;
mod parity;
mod record;
mod removal;
mod requests;
mod rollback;
mod stamps;
mod statuses;
mod watcher;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{FileType, OFlags, RenameFlags};

use super::disk;
use super::nameless::{Name, UNKNOWN_NAME};
use super::paths::Place;
use super::system_calls::overwrites::Part;
use super::unsynced::sync_path;
use crate::wire::{FileId, Status};
pub(super) use awaited::Awaited;
pub(super) use commands::{FIRST_OF_CHILDREN, REST_OF_SCRIPT, Unlogged, note_orphans_change};
pub use copies::Copies;
pub(super) use digests::note_open;
pub(super) use doubled::doubled_appends;
pub use dry_run::DryRun;
use gone::{GONE, Needed};
use record::{DATA, Digest, LENGTH, LOG, Record, SUSPENDED, note_length, note_record};
pub use rollback::Plan;
pub(super) use stamps::is_same_time;
pub use watcher::{WATCHER_ARGUMENT, watch_appends};

/// The start of the name of a folder of undo logs. A job does not see those when it lists its directory.
pub const UNDO_PREFIX: &str = ".holdfast-undo-";

/// The folder of the logs of the job in `directory` whose archive has this id.
pub fn undo_folder(directory: &Path, archive: u64) -> PathBuf {
    directory.join(format!("{UNDO_PREFIX}{archive:016x}"))
}

/// Old contents are saved in aligned pieces of this size, so that small writes share a sync.
const BLOCK: u64 = 1 << 20;
/// The extension of the file beside the copy of one that has no name.
const DIGEST: &str = "digest";

type FindName<'a> = &'a dyn Fn() -> io::Result<Name>;

/// One log, in a folder of its own.
pub struct UndoLog {
    folder: PathBuf,
    /// Each with its length.
    log: (File, u64),
    data: (File, u64),
    length: File,
    last_change: File,
    originals: File,
    /// What is left of [`digests::BUDGET`].
    digest_budget: u64,
    /// A rank's request that changes something is under way.
    is_changing: bool,
    changed: HashMap<FileId, Changed>,
    /// Those with a record of their mode alone.
    modes: HashSet<FileId>,
    /// The parts of their status that have a record of their own.
    statuses: HashSet<(FileId, Part)>,
    /// The files that the last request, or calls of commands that may be yet to come, were to create.
    creating: Vec<PathBuf>,
    /// Where the records of the last request begin.
    last_request: u64,
    /// The folders in which a name may have come or gone since they were last synced.
    unsynced: BTreeSet<PathBuf>,
    /// The devices on which something has changed.
    file_systems: HashSet<u64>,
    needed: Needed,
    awaited: Awaited,
    made: made::Made,
    links: removal::Links,
    /// The names that the last request was to make or remove.
    named: Vec<PathBuf>,
    commands: HashMap<u64, commands::Supervised>,
    unwritten: HashMap<FileId, commands::Unwritten>,
    watcher: watcher::Watcher,
    ends: ends::Ends,
    stamps: stamps::Stamps,
    pub(super) writers: fences::Writers,
    /// The file whose time the request under way may change.
    stamping: Option<PathBuf>,
    /// The times of birth of the files that the other fields know by their inode numbers.
    births: HashMap<FileId, Duration>,
}

/// A file whose attributes are logged, or need not be.
#[derive(Default)]
struct Changed {
    /// It was made after the log began.
    is_new: bool,
    old_size: u64,
    saved_blocks: HashSet<u64>,
}

fn status(path: &Path) -> Option<Status> {
    rustix::fs::lstat(path).ok().map(disk::status)
}

/// Copies a file with its mode and time, durably. The kernel shares the blocks where the file system can.
fn copy(mut from: File, to: &Place) -> io::Result<()> {
    let (original, mut copy) = (from.metadata()?, to.create()?);
    io::copy(&mut from, &mut copy)?;
    copy.set_permissions(original.permissions())?;
    copy.set_modified(original.modified()?)?;
    copy.sync_all()
}

/// Copies a file that has no name to beside a log, with its digest.
pub(super) fn copy_unnamed(from: File, to: &Path) -> io::Result<()> {
    let place = Place::of(to)?;
    copy(from, &place)?;
    let file = Place::of(&to.with_extension(DIGEST))?.create()?;
    let digest = parity::protect_file(to.parent().unwrap_or(to), &place)?;
    file.write_all_at(&holdfast_format::to_stored(&digest), 0)?;
    file.sync_all()
}

/// Fails unless that copy is as it was made.
fn check_unnamed(path: &Path) -> io::Result<()> {
    digest_of_unnamed(path)?.check(&Place::of(path)?)
}

fn digest_of_unnamed(path: &Path) -> io::Result<Digest> {
    let mut bytes = Vec::new();
    Place::of(&path.with_extension(DIGEST))?.open_plain(OFlags::RDONLY)?.take(BLOCK).read_to_end(&mut bytes)?;
    holdfast_format::from_stored(&bytes).map_err(io::Error::other)
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

impl UndoLog {
    /// Begins a log in a new `folder`, after those in the `earlier` ones, which come in their order.
    pub fn create(folder: &Path, earlier: &[PathBuf]) -> io::Result<UndoLog> {
        let (mut needed, mut unsynced) = (Needed::default(), BTreeSet::new());
        let (mut records, mut links) = (Vec::new(), removal::Links::default());
        for folder in earlier {
            let logged = Record::read_all(folder).unwrap_or_default();
            logged.iter().for_each(|(_, record)| links.add(folder, record));
            records.extend(logged);
        }
        records.iter().for_each(|(_, record)| needed.add(record));
        // A swap has the most records of any request that changes names.
        let last = records.iter().rev().take(4);
        unsynced.extend(last.flat_map(|(_, record)| record.changed_folders()).map(Path::to_owned));
        // A folder without its log is taken to have lost it, so the two appear together.
        let draft = folder.with_extension("new");
        fs::create_dir_all(&draft)?;
        let create = |name| File::options().read(true).write(true).create(true).truncate(true).open(draft.join(name));
        let (log, data, ..) = ((create(LOG)?, 0), (create(DATA)?, 0), create(GONE)?, create(notes::NOTES)?);
        let (length, last_change) = (create(LENGTH)?, create(later::LAST_CHANGE)?);
        let originals = create(originals::ORIGINALS)?;
        [own_appends::PROOFS, ends::END_PROOFS, stamps::STAMP_PROOFS, digests::DIGESTS]
            .into_iter()
            .try_for_each(|it| create(it).map(drop))?;
        let ends = ends::Ends::new(folder, create(ends::ENDS)?, create(own_pages::PAGES)?);
        let stamps = stamps::Stamps::new(folder, create(stamps::STAMPS)?)?;
        let writers = fences::Writers::new(create(fences::WRITERS)?);
        note_length(&length, 0)?;
        sync_folder(&draft)?;
        fs::rename(&draft, folder)?;
        sync_folder(folder.parent().unwrap_or(folder))?;
        let (changed, file_systems) = (HashMap::new(), HashSet::from([folder.metadata()?.dev()]));
        Ok(UndoLog {
            folder: folder.into(),
            awaited: Awaited::read(folder.parent().unwrap_or(folder)),
            log,
            data,
            length,
            last_change,
            originals,
            digest_budget: digests::BUDGET,
            is_changing: false,
            changed,
            modes: HashSet::new(),
            statuses: HashSet::new(),
            creating: Vec::new(),
            last_request: 0,
            unsynced,
            file_systems,
            needed,
            made: Default::default(),
            links,
            named: Vec::new(),
            commands: HashMap::new(),
            watcher: Default::default(),
            ends,
            stamps,
            writers,
            stamping: None,
            births: HashMap::new(),
            unwritten: HashMap::new(),
        })
    }

    /// Fails unless the log in `folder` has every change that was made while it was in use.
    pub fn check(folder: &Path) -> io::Result<()> {
        Record::read_all(folder).map(drop)
    }

    /// Gives the log up, because a change could not be logged. That change must wait if this fails.
    pub(super) fn abandon(&self) -> io::Result<()> {
        match fs::remove_file(self.folder.join(LOG)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => sync_path(&self.folder),
            removed => removed.and_then(|()| sync_folder(&self.folder)),
        }
    }

    /// The same, until [`Self::resume`].
    pub(super) fn suspend(&self) -> io::Result<()> {
        fs::rename(self.folder.join(LOG), self.folder.join(SUSPENDED)).and_then(|()| sync_folder(&self.folder))
    }

    /// For when that change was not made after all. If this fails, the log stays given up.
    pub(super) fn resume(&mut self) -> io::Result<()> {
        fs::rename(self.folder.join(SUSPENDED), self.folder.join(LOG))?;
        // Then the next record waits for that.
        sync_folder(&self.folder).inspect_err(|_| self.unsynced.extend([self.folder.clone()])).ok();
        Ok(())
    }

    /// If this fails, a restart asks the user about what the command has removed.
    pub(super) fn after_command(&mut self) {
        self.needed.note_gone(&self.folder).ok();
        self.note_change();
    }

    /// How many names this log and those beside it have for a file.
    pub(super) fn links_to(&self, id: FileId) -> u64 {
        rollback::links_beside(&self.folder, id)
    }

    pub(super) fn folder(&self) -> &Path {
        &self.folder
    }

    /// Takes back the records of a rename that has failed. Once other changes follow, a rollback could not tell that it has.
    pub(super) fn retract(&mut self) {
        fs::remove_file(self.folder.join(format!("kept-{}", self.last_request))).ok();
        if note_length(&self.length, self.last_request).and_then(|()| self.log.0.set_len(self.last_request)).is_ok() {
            // Or a power cut could leave the next record mixed with these, which is damage.
            self.log.0.sync_data().ok();
            self.log.1 = self.last_request;
            self.made.retract(self.last_request);
            // The note of a mount may have been among them.
            self.file_systems.retain(|device| self.folder.metadata().is_ok_and(|own| own.dev() == *device));
        }
    }

    /// The status of `path`, whose inode number then stands for no earlier file.
    fn look(&mut self, path: &Path) -> Option<Status> {
        let found = status(path)?;
        path.symlink_metadata().inspect(|file| self.note_birth(found.id, file)).ok();
        Some(found)
    }

    fn note_birth(&mut self, id: FileId, file: &fs::Metadata) {
        let born = super::identity::born(file).unwrap_or_default();
        if self.births.insert(id, born).is_some_and(|earlier| earlier != born) {
            self.changed.remove(&id);
            self.modes.remove(&id);
            self.statuses.retain(|(other, _)| *other != id);
            self.unwritten.remove(&id);
        }
    }

    fn before_command(&mut self, command: String) -> io::Result<()> {
        self.append(Record::Command(command))
    }

    fn before_open(&mut self, path: PathBuf, flags: OFlags) -> io::Result<()> {
        match status(&path) {
            Some(_) if flags.contains(OFlags::TRUNC) => {
                self.before_change(&path, 0..u64::MAX).and_then(|()| self.ends.set(&path, 0))
            }
            None if flags.contains(OFlags::CREATE) => {
                self.append(Record::Absent(path.clone().into())).map(|()| self.creating.push(path))
            }
            _ => Ok(()),
        }
    }

    fn before_change_to(&mut self, (file, name): (&File, FindName), range: Range<u64>) -> io::Result<()> {
        let status = disk::status(rustix::fs::fstat(file)?);
        self.note_birth(status.id, &file.metadata()?);
        self.end_unwritten(status.id)?;
        if self.changed.get(&status.id).is_some_and(|known| known.unsaved(&range).next().is_none()) {
            return Ok(());
        }
        match name()? {
            Name::At(path) => self.before_change(&path, range),
            // There is a copy of it, from when it lost its name or from the launcher's checkpoint.
            Name::None => Ok(()),
            Name::Unknown => Err(io::Error::other(UNKNOWN_NAME)),
        }
    }

    fn before_mode(&mut self, path: &Path) -> io::Result<()> {
        let Some(status) = self.look(path) else { return Ok(()) };
        let is_logged = self.changed.contains_key(&status.id) && !self.unwritten.contains_key(&status.id);
        // A rollback needs each mode that a folder has had, to change the names that the job has changed under it.
        if status.is_folder() || !is_logged && !self.modes.contains(&status.id) {
            self.append(Record::Mode(path.into(), status))?;
            self.modes.insert(status.id);
        }
        Ok(())
    }

    /// Logs the attributes of `path`, and the old contents of `range`.
    fn before_change(&mut self, path: &Path, range: Range<u64>) -> io::Result<()> {
        let Some(status) = self.look(path) else { return Ok(()) };
        self.end_unwritten(status.id)?;
        let is_file = FileType::from_raw_mode(status.mode).is_file();
        if !self.changed.contains_key(&status.id) && (is_file || status.is_folder()) {
            self.append(Record::Attributes(path.into(), status))?;
            let old_size = if is_file { status.size } else { 0 };
            self.changed.insert(status.id, Changed { old_size, ..Changed::default() });
        }
        let Some(changed) = self.changed.get(&status.id) else { return Ok(()) };
        let (blocks, old_size): (Vec<_>, _) = (changed.unsaved(&range).collect(), changed.old_size);
        for run in blocks.chunk_by(|one, next| one + 1 == *next) {
            let (offset, (data, at)) = (run[0] * BLOCK, &mut self.data);
            let mut source = Place::exactly(path)?.open_plain(OFlags::RDONLY)?;
            source.seek(SeekFrom::Start(offset))?;
            data.seek(SeekFrom::Start(*at))?;
            let length = io::copy(&mut source.take((run.len() as u64 * BLOCK).min(old_size - offset)), data)?;
            data.sync_data()?;
            let Digest(_, checksum) = parity::protect(&self.folder, data, *at..*at + length)?;
            let at = std::mem::replace(at, *at + length);
            self.append(Record::Contents { path: path.into(), offset, length, at, checksum, old: status })?;
            self.changed.entry(status.id).or_default().saved_blocks.extend(run);
        }
        Ok(())
    }

    /// One that `is_retractable` has its records taken back if it fails.
    fn before_rename(
        &mut self,
        from: PathBuf,
        to: PathBuf,
        flags: RenameFlags,
        is_retractable: bool,
        is_open: impl Fn(FileId) -> bool,
    ) -> io::Result<()> {
        // A rename between two names of one file, or of a name onto itself, does nothing.
        let is_another = |moved: &Status| status(&to).is_none_or(|it| it.id != moved.id);
        let Some(moved) = self.look(&from).filter(is_another) else { return Ok(()) };
        if let Some(other) = status(&to).filter(|_| flags.contains(RenameFlags::EXCHANGE)) {
            if moved.is_folder() || other.is_folder() {
                return Err(io::Error::other("it swapped a folder"));
            }
            return [from, to].into_iter().try_for_each(|path| {
                self.before_removal(&path, true, &is_open)?;
                self.append(Record::Absent(path.clone().into()))
            });
        }
        self.before_removal(&to, false, is_open)?;
        // A new file need not go back only to be removed, and so its first name is left to others.
        let is_new = self.made.has(&from) && self.changed.get(&moved.id).is_some_and(|it| it.is_new);
        // After a failure, a rollback would remove the file that was to be replaced.
        let is_safe = is_retractable || status(&to).is_none();
        if is_new && is_safe && FileType::from_raw_mode(moved.mode).is_file() {
            self.append(Record::Absent((&to).into()))?;
            originals::note(&self.originals, (&to, self.log.1), &from);
            self.disturb_appends(&from);
            self.unsynced.extend(from.parent().map(Path::to_owned));
            self.named.push(from);
            return Ok(());
        }
        digests::note_renamed(&self.folder, &from, &moved, &mut self.digest_budget);
        self.append(Record::Moved { from: from.into(), to: (&to).into(), old: moved })
    }

    fn sync_names(&mut self) -> io::Result<()> {
        self.unsynced.iter().try_for_each(|folder| sync_path(folder))?;
        self.unsynced.clear();
        Ok(())
    }

    /// Adds a record, after what must come before it.
    fn append(&mut self, record: Record) -> io::Result<()> {
        if self.log.1 == self.last_request {
            self.sync_names()?;
        }
        let device = |path: &Path| path.metadata().ok().map(|it| it.dev());
        if let Some(folder) = record.paths().first().and_then(|path| path.parent())
            && let Some(new) = device(folder).filter(|device| !self.file_systems.contains(device))
        {
            let top = folder.ancestors().take_while(|folder| device(folder) == Some(new)).last();
            self.write(&Record::Mounted(top.unwrap_or(folder).into()))?;
            self.file_systems.insert(new);
        }
        let offset = self.log.1;
        self.write(&record)?;
        if let Record::Attributes(path, _) | Record::Contents { path, .. } = &record {
            originals::note(&self.originals, (path.as_ref(), self.log.1), path.as_ref());
        }
        // An old file may be about to get such a name.
        self.creating.retain(|path| !record.paths().iter().any(|named| path.starts_with(named)));
        self.made.add(offset, &record);
        self.named.extend(record.paths().into_iter().map(Path::to_owned));
        self.unsynced.extend(record.changed_folders().map(Path::to_owned));
        self.needed.add(&record);
        if !matches!(record, Record::Appending { .. } | Record::Mode(..) | Record::Status(..) | Record::Mounted(_)) {
            record.paths().into_iter().for_each(|path| _ = self.disturb_appends(path));
        }
        Ok(())
    }

    /// After a failure the next record takes its place.
    fn write(&mut self, record: &Record) -> io::Result<()> {
        let (bytes, (log, length)) = (record.encode(), &mut self.log);
        let end = *length + bytes.len() as u64;
        let written = log.write_all_at(&bytes, *length).and_then(|()| log.sync_data());
        written.and_then(|()| note_record(&self.length, *length, &bytes)).inspect_err(|_| {
            note_length(&self.length, *length).ok();
            log.set_len(*length).ok();
        })?;
        *length = end;
        Ok(())
    }
}

impl Changed {
    /// The blocks of the old contents that a change to `range` would be the first to touch.
    fn unsaved(&self, range: &Range<u64>) -> impl Iterator<Item = u64> {
        let end = range.end.min(self.old_size);
        let blocks = if range.start < end { range.start / BLOCK..end.div_ceil(BLOCK) } else { 0..0 };
        blocks.filter(|block| !self.saved_blocks.contains(block))
    }
}
