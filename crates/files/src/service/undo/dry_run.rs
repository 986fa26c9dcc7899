//! Goes through undo logs without changing anything, to find out whether all is there that they need.
//!
//! A folder that is not mounted yet looks like one in which there is nothing to undo. So whatever is missing must have a
//! reason: the job had made it after that moment, or a command of the job was seen to remove it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use holdfast_sandbox::Policy;
use rustix::fs::FileType;
use rustix::io::Errno;

use super::ends::OwnSizes;
use super::notes::{Note, noted_records};
use super::own_appends::{Proof, Slot};
use super::record::{self, DATA, Record};
use super::rollback::{is_another, kept_at, permit};
use super::{check_unnamed, commands, disk, doubled, gone, later};
use crate::service::paths::Place;
use crate::service::reopening::Closed;
use crate::wire::FileId;

/// A command of the old job may still be appending, with its watcher that far behind.
const PROOF_TIME: Duration = Duration::from_secs(1);

/// What a name would lead to.
#[derive(Clone)]
enum Entry {
    Absent,
    /// An empty folder, or a link.
    Made(FileType),
    /// What is at this path now.
    At(PathBuf),
}

/// The files as they would be after some logs.
#[derive(Default)]
pub struct DryRun {
    /// The names that would have changed. Each stands for all below it too.
    names: BTreeMap<PathBuf, Entry>,
    missing: BTreeMap<PathBuf, ()>,
    gone: HashSet<PathBuf>,
    /// The folders that the job has made and that would stay, each with something in it that no log knows.
    occupied: HashMap<PathBuf, PathBuf>,
    /// The bytes that each file has or would get back; and the name and size that it is to have.
    bytes: HashMap<FileId, Vec<Range<u64>>>,
    sizes: HashMap<FileId, (PathBuf, u64)>,
    /// The size to which each file would have been cut.
    cuts: HashMap<FileId, u64>,
    /// Where appends of commands begin that others have added to, and the name under which they were made.
    left: HashMap<FileId, (u64, PathBuf)>,
    /// Where the files are now from which appends would be taken back; where those begin, and their name by then.
    pub(super) appended: BTreeMap<PathBuf, (u64, PathBuf)>,
    /// The kept files that differ from their checksums although their times do not show it, each with its name.
    suspects: HashMap<FileId, PathBuf>,
    has_commands: bool,
    /// Where the files and links are now that would be removed, cut or overwritten, each with its name by then.
    pub(super) destroyed: BTreeMap<PathBuf, PathBuf>,
    /// Those of them that others have put under a name from which the job had moved something.
    pub(super) in_the_way: HashSet<PathBuf>,
    /// Those of them that have the name of a file that the job had removed. They are not the job's, however old.
    pub(super) successors: HashSet<PathBuf>,
    pub(super) last_change: Option<later::LastChange>,
    /// The commands that have changed files in ways that would stay.
    pub unseen: Vec<String>,
    /// The names of those appended files whose bytes are not proven to be the job's.
    pub unproven: BTreeSet<PathBuf>,
    waits_since: Option<Instant>,
    own_sizes: OwnSizes,
}

/// Takes out `top` and all below it, with their paths from there on.
pub(super) fn take_tree<T>(map: &mut BTreeMap<PathBuf, T>, top: &Path) -> Vec<(PathBuf, T)> {
    let paths = Vec::from_iter(map.range(top.to_owned()..).map(|it| it.0.clone()).take_while(|it| it.starts_with(top)));
    paths.into_iter().filter_map(|path| Some((path.strip_prefix(top).ok()?.into(), map.remove(&path)?))).collect()
}

fn move_tree<T>(map: &mut BTreeMap<PathBuf, T>, from: &Path, to: &Path) {
    let tree = take_tree(map, from);
    map.extend(tree.into_iter().map(|(rest, value)| (to.iter().chain(&rest).collect(), value)));
}

impl DryRun {
    /// Goes back through the log in `folder`. Later logs come first.
    pub fn roll_back(&mut self, folder: &Path, policy: &Policy) -> io::Result<()> {
        self.gone.extend(gone::read(folder));
        self.last_change = self.last_change.max(later::LastChange::of(folder));
        self.own_sizes = OwnSizes::read(folder);
        let records = noted_records(folder)?;
        self.unseen.extend(commands::unseen(folder, &records));
        // A time alone is put back only where the file is still as the job left it.
        for (offset, record, note) in records.iter().rev().filter(|it| !matches!(it.2, Some(Note::Touched { .. }))) {
            self.has_commands |= matches!(record, Record::Command(_));
            let Some(path) = record.paths().first().copied() else { continue };
            match self.apply((folder, *offset), record, note.as_ref(), policy) {
                // The job may have taken away its own permission, which it would have back by now.
                Err(error) if Errno::from_io_error(&error) == Some(Errno::ACCESS) => {}
                applied => applied.map_err(|error| record::cannot_restore(path, &error))?,
            }
        }
        Ok(())
    }

    /// Fails unless the files would be as they were, with all that were `open` then.
    pub(in crate::service) fn conclude(mut self, open: &Closed) -> io::Result<()> {
        for path in open.needed_paths() {
            if self.kind(path).is_ok_and(|kind| kind.is_none()) {
                self.missing.insert(path.into(), ());
            }
        }
        if let Some(path) = self.missing.keys().next() {
            let advice = if self.has_commands {
                "; if a command of the job has removed it, make one of its kind and size"
            } else {
                ""
            };
            let path = path.display();
            return Err(io::Error::other(format!("{path} is missing, not mounted, or behind a symbolic link{advice}")));
        }
        // The job may have written to it under another name, and then set its time.
        if let Some((_, path)) = self.suspects.iter().find(|(id, _)| !self.cuts.contains_key(id)) {
            let text = "it is damaged, under its other hard links too; put the right bytes there, or `touch` it if they are right";
            return Err(record::cannot_restore(path, &io::Error::other(text)));
        }
        for path in open.unnamed_copies() {
            check_unnamed(path).map_err(|error| record::cannot_restore(path, &error))?;
        }
        for (id, (path, size)) in self.sizes.iter().filter(|(_, (path, _))| !self.is_gone(path)) {
            let mut ranges = self.bytes[id].clone();
            ranges.sort_by_key(|range| range.start);
            let end = ranges.iter().fold(0, |end, range| if range.start <= end { end.max(range.end) } else { end });
            if end < *size {
                let path = path.display();
                return Err(io::Error::other(format!("{path} has only {end} of the {size} bytes that it had")));
            }
        }
        Ok(())
    }

    /// Notes beside the logs in `folder` which appends of commands a rollback will leave.
    pub fn note_left_appends(&self, folder: &Path) -> io::Result<()> {
        let stays = |id, from| self.cuts.get(id).is_none_or(|size| *size > from);
        let mut left = self.left.iter().filter(|(id, (from, _))| stays(*id, *from));
        left.try_for_each(|(_, (_, path))| doubled::note_left(folder, path))
    }

    fn apply(
        &mut self,
        (folder, offset): (&Path, u64),
        record: &Record,
        note: Option<&Note>,
        policy: &Policy,
    ) -> io::Result<()> {
        if let Record::Mounted(path) = record {
            return self.expect_mount(path.as_ref());
        }
        let paths = record.paths();
        self.clear_the_way(record)?;
        self.displace_successor(folder, record)?;
        let (path, found) = (paths[0], self.kind(paths[0])?);
        if matches!(record, Record::Absent(_)) {
            take_tree(&mut self.missing, path);
        }
        let has_folders = self.expect_folders(&paths)?;
        if matches!(record, Record::Moved { .. }) && found.is_none() {
            move_tree(&mut self.missing, paths[1], path);
        }
        if !has_folders {
            return Ok(());
        }
        let moves = matches!(record, Record::Moved { .. }) && found.is_none() && self.kind(paths[1])?.is_some();
        permit(&paths, moves, policy)?;
        self.look_for_strays(record, moves)?;
        self.compare_end(path, record)?;
        match record {
            Record::Absent(_) => {
                self.file(path)?.inspect(|id| _ = self.sizes.remove(id));
                self.remove(path);
            }
            Record::File { kept, digest, while_unchanged, old, .. } if found.is_none() => {
                let kept = kept_at(folder, kept)?;
                kept.stat().map_err(|error| io::Error::other(format!("the undo log lacks its copy: {error}")))?;
                self.set(path, Entry::At(kept.path.clone()));
                digest.iter().try_for_each(|digest| digest.check(&kept))?;
                if while_unchanged
                    .is_some_and(|digest| record::is_unchanged(&kept, old) && digest.check(&kept).is_err())
                {
                    self.suspects.insert(disk::status(kept.stat()?).id, path.into());
                }
            }
            Record::Link { .. } if found.is_none() => self.set(path, Entry::Made(FileType::Symlink)),
            Record::Folder { .. } if found.is_none() => self.set(path, Entry::Made(FileType::Directory)),
            Record::Moved { .. } if moves => {
                self.set(path, self.entry(paths[1]));
                move_tree(&mut self.names, paths[1], path);
                self.set(paths[1], Entry::Absent);
            }
            Record::Moved { .. } if found.is_none() && !self.is_gone(paths[1]) => self.miss(path),
            Record::Attributes(_, old) if found != Some(FileType::from_raw_mode(old.mode)) => self.miss(path),
            Record::Attributes(_, old) => {
                if let Some(id) = self.file(path)? {
                    self.sizes.insert(id, (path.into(), old.size));
                    self.cuts.insert(id, old.size);
                    (self.bytes[&id][0].end != old.size).then(|| self.destroy(path));
                }
            }
            &Record::Appending { from, .. } => self.cut_back(path, from, note, &Slot::of(folder, offset))?,
            &Record::Contents { offset, length, at, checksum, .. } => {
                let data = Place::of(&folder.join(DATA))?.open_plain(rustix::fs::OFlags::RDONLY)?;
                if record::checksum(&data, at..at + length).ok() != Some(checksum) {
                    return Err(io::Error::other("its old contents in the undo log are damaged"));
                }
                self.file(path)?.inspect(|id| self.bytes.entry(*id).or_default().push(offset..offset + length));
                self.destroy(path);
            }
            _ => {}
        }
        Ok(())
    }

    /// Notes a file that ranks have appended to and `record` would cut or remove, unless it is known to have only their bytes.
    fn compare_end(&mut self, path: &Path, record: &Record) -> io::Result<()> {
        let from = match record {
            Record::Absent(_) => 0,
            Record::Attributes(_, old) => old.size,
            _ => return Ok(()),
        };
        if let (Some(id), Entry::At(now)) = (self.file(path)?, self.entry(path))
            && self.size(id) > from
            && let is_shared @ (None | Some(true)) = self.own_sizes.is_shared(&now, self.size(id))
        {
            self.unproven.extend(is_shared.map(|_| path.into()));
            self.appended.insert(now, (from, path.into()));
        }
        Ok(())
    }

    /// A folder stays if others have put something into it. Fails if a rename, which `moves`, would need its name.
    fn look_for_strays(&mut self, record: &Record, moves: bool) -> io::Result<()> {
        let path = record.paths()[0];
        if moves && let Some(stray) = self.occupied.get(path) {
            return Err(io::Error::other(format!("{} is in the way; move it elsewhere", stray.display())));
        }
        if let (Record::Absent(_), Entry::At(now), Some(FileType::Directory)) =
            (record, self.entry(path), self.kind(path)?)
        {
            for found in fs::read_dir(now).into_iter().flatten().flatten() {
                let name = path.join(found.file_name());
                let stays = matches!(self.entry(&name), Entry::At(now) if now == found.path());
                let stray = if stays { Some(found.path()) } else { self.occupied.get(&name).cloned() };
                self.occupied.extend(stray.map(|stray| (path.into(), stray)));
            }
        }
        Ok(())
    }

    fn size(&self, id: FileId) -> u64 {
        self.cuts.get(&id).copied().unwrap_or(self.bytes[&id][0].end)
    }

    fn expect_folders(&mut self, paths: &[&Path]) -> io::Result<bool> {
        let mut has_folders = true;
        for folder in paths.iter().filter_map(|path| path.parent()) {
            if self.kind(folder)? != Some(FileType::Directory) {
                has_folders = false;
                self.miss(folder);
            }
        }
        Ok(has_folders)
    }

    fn expect_mount(&mut self, path: &Path) -> io::Result<()> {
        let device = |path: &Path| path.metadata().map(|it| it.dev()).ok();
        // Another computer may have a copy there, on the same file system as the rest.
        if device(path) == path.parent().and_then(device) && fs::read_dir(path)?.next().is_none() {
            self.miss(path);
        }
        Ok(())
    }

    /// A rollback takes a rename to have failed if its first name is in use.
    fn clear_the_way(&mut self, record: &Record) -> io::Result<()> {
        let Record::Moved { from, to, .. } = record else { return Ok(()) };
        let (from, to) = (Path::new(from), Path::new(to));
        let is_later = |(place, last)| later::is_later(&place, last);
        if matches!(self.entry(from), Entry::At(now) if now == from)
            && matches!(self.kind(from)?, Some(FileType::RegularFile | FileType::Symlink))
            && Place::exactly(from).ok().zip(self.last_change).is_some_and(is_later)
            && self.kind(to)?.is_some()
        {
            // A file that it has failed to replace has another name beside the log.
            let found =
                if let Entry::At(now) = self.entry(to) { Place::look_at(&now)?.map(disk::status) } else { None };
            if found.is_none_or(|it| it.is_folder() || it.links == 1) {
                self.in_the_way.insert(from.into());
                self.remove(from);
            }
        }
        Ok(())
    }

    fn displace_successor(&mut self, folder: &Path, record: &Record) -> io::Result<()> {
        if let Record::File { path, kept, .. } = record
            && let Entry::At(now) = self.entry(path.as_ref())
            && let Ok(found) = Place::exactly(&now)
            && is_another(&kept_at(folder, kept)?, &found)
        {
            self.file(path.as_ref())?.inspect(|id| _ = self.sizes.remove(id));
            self.successors.insert(now);
            self.remove(path.as_ref());
        }
        Ok(())
    }

    fn cut_back(&mut self, path: &Path, from: Option<u64>, note: Option<&Note>, slot: &Slot) -> io::Result<()> {
        let (to, start) =
            if let Some(Note::Appended { to, start }) = note { (*to, &start[..]) } else { (u64::MAX, &[][..]) };
        let Some(id) = self.file(path)? else { return Ok(()) };
        let size = self.size(id);
        if let (Entry::At(now), from) = (self.entry(path), from.unwrap_or(0))
            && (from + 1..=to).contains(&size)
        {
            // A stranger may have filled the room of bytes that a power cut took, or written the file anew.
            let modified = super::status(&now).filter(|_| !self.cuts.contains_key(&id)).map(|it| it.modified);
            let covers =
                |(proven, time)| proven >= size && (proven == size && note.is_some() || modified <= Some(time));
            (!self.finds_proof(slot, covers)).then(|| self.unproven.insert(path.into()));
            self.appended.insert(now, (from, path.into()));
        }
        match from {
            Some(from) if size <= to => {
                self.cuts.insert(id, from.min(size));
                (from < size).then(|| self.destroy(path));
            }
            None if size <= to => self.remove(path),
            _ => {
                let (from, Entry::At(now)) = (from.unwrap_or(0), self.entry(path)) else { return Ok(()) };
                if matches!(Note::of_end(&now, from), Some(Note::Appended { start: it, .. }) if it.starts_with(start)) {
                    self.left.extend((to > from).then(|| (id, (from, path.into()))));
                }
            }
        }
        Ok(())
    }

    fn finds_proof(&mut self, slot: &Slot, covers: impl Fn(Proof) -> bool) -> bool {
        while !slot.read().is_some_and(&covers) {
            if self.waits_since.get_or_insert_with(Instant::now).elapsed() > PROOF_TIME {
                return false;
            }
            std::thread::sleep(PROOF_TIME / 200);
        }
        true
    }

    fn remove(&mut self, path: &Path) {
        if !self.left.is_empty() {
            self.file(path).ok().flatten().inspect(|id| _ = self.left.remove(id));
        }
        self.destroy(path);
        self.set(path, Entry::Absent);
    }

    fn destroy(&mut self, path: &Path) {
        if let (Ok(Some(FileType::RegularFile | FileType::Symlink)), Entry::At(now)) =
            (self.kind(path), self.entry(path))
        {
            self.destroyed.entry(now).or_insert_with(|| path.into());
        }
    }

    fn is_gone(&self, path: &Path) -> bool {
        path.ancestors().any(|it| self.gone.contains(it))
    }

    fn miss(&mut self, path: &Path) {
        if !self.is_gone(path) {
            self.missing.insert(path.into(), ());
        }
    }

    fn set(&mut self, path: &Path, entry: Entry) {
        take_tree(&mut self.names, path);
        self.names.insert(path.into(), entry);
    }

    fn entry(&self, path: &Path) -> Entry {
        match path.ancestors().find_map(|top| Some((self.names.get(top)?, path.strip_prefix(top).ok()?))) {
            Some((Entry::At(now), rest)) => Entry::At(now.iter().chain(rest).collect()),
            Some((entry, rest)) if rest.as_os_str().is_empty() => entry.clone(),
            Some(_) => Entry::Absent,
            None => Entry::At(path.into()),
        }
    }

    fn kind(&self, path: &Path) -> io::Result<Option<FileType>> {
        Ok(match self.entry(path) {
            Entry::Absent => None,
            Entry::Made(kind) => Some(kind),
            Entry::At(now) => Place::look_at(&now)?.map(|found| FileType::from_raw_mode(found.st_mode)),
        })
    }

    /// The regular file that would be at `path`.
    fn file(&mut self, path: &Path) -> io::Result<Option<FileId>> {
        let Entry::At(now) = self.entry(path) else { return Ok(None) };
        let found = Place::look_at(&now)?.map(disk::status).filter(|it| FileType::from_raw_mode(it.mode).is_file());
        found.inspect(|found| self.bytes.entry(found.id).or_default().push(0..found.size));
        Ok(found.map(|found| found.id))
    }
}
