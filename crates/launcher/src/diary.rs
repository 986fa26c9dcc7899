//! What a launcher writes down so that another can take its job over: how far it has served each rank's file requests,
//! the replies that a rank may yet need again, and the files that are open.
//!
//! Unless the user has said not to, the job's files are synced before each commit, and each entry is synced. No rank hears
//! of a request before that, and no failure takes anything from the diary.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::rc::Rc;

use holdfast_files::{Commit, Doubt, FileService, sync_path};
use holdfast_format::to_stored;
use holdfast_protocol::types::checksum::{Checksum, Checksums};
use holdfast_protocol::{Lane, Launcher, Offset, Rank, Reliance, Stream};
use rustix::fs::FallocateFlags;
use serde::{Deserialize, Serialize};

use crate::printer::lacks_room;
use crate::tapes::{MemoryTapes, Stretch};
use crate::{frames, records};

/// The diary is written afresh once it has grown by this much more than its size.
const SLACK: u64 = 16 << 20;
/// So much space is kept ahead of its end, so that it stays whole while the job's files fill the disk.
const RESERVE: u64 = 256 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) enum Entry {
    /// With the checksums of the requests that have come.
    Doubts(Vec<Doubt>, Vec<(Stream, Checksum)>),
    /// What has changed since the last. Settles all earlier doubts, but for those that it names.
    Commit {
        trimmed: Vec<(Stream, Offset)>,
        replies: Vec<Stretch>,
        served: Vec<(Stream, Offset)>,
        files: bytes::Bytes,
        doubts: Vec<Doubt>,
        /// Of the requests that have come.
        checksums: Vec<(Stream, Checksum)>,
    },
    /// What the output that has come depends on, and its checksums.
    ReliedOn(Reliance, Vec<(Stream, Checksum)>),
}

/// Where a diary is, and whether it must outlive this computer.
pub struct DiaryPlace {
    /// In a folder that has the launcher's other records of the job.
    pub path: PathBuf,
    /// Whether it must, with the job's files.
    pub syncs: bool,
}

/// Why a commit is not on record.
#[derive(Debug)]
pub(crate) enum Uncommitted {
    /// A later one may be, once there is room.
    NoRoom(io::Error),
    /// This launcher must make no other. The text is for the user.
    Failed(String),
}

struct Book {
    path: PathBuf,
    syncs: bool,
    file: File,
    size: u64,
    reserved: u64,
    /// The entries that have found no room so far, in order.
    unwritten: VecDeque<Vec<u8>>,
    /// There are doubts for a commit to settle.
    has_doubts: bool,
    /// Of the requests that have come. They go on record before any takes effect, or else with the next commit.
    checksums: Vec<(Stream, Checksum)>,
    relied_on: Reliance,
}

impl Book {
    fn append(&mut self, entry: &Entry) -> io::Result<()> {
        self.has_doubts |= matches!(entry, Entry::Doubts(..));
        self.unwritten.push_back(to_stored(entry));
        self.flush()
    }

    /// If this launcher and the rank were both lost, nothing else could tell whether a replay asks for the same change.
    fn before_change(&mut self, doubts: Vec<Doubt>) -> io::Result<()> {
        let checksums = std::mem::take(&mut self.checksums);
        match doubts[..] {
            [] if checksums.is_empty() => self.flush(),
            [] => self.append(&Entry::ReliedOn(self.relied_on, checksums)),
            _ => self.append(&Entry::Doubts(doubts, checksums)),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Some(entry) = self.unwritten.front() {
            self.size = frames::write(&self.file, self.size, entry)?;
            self.unwritten.pop_front();
            if self.size + RESERVE / 2 > self.reserved {
                self.reserved = self.size + RESERVE;
                rustix::fs::fallocate(&self.file, FallocateFlags::KEEP_SIZE, self.size, RESERVE).ok();
            }
        }
        Ok(())
    }

    /// Puts `entries` in the place of all, which say the same. If they do not fit, the old ones stay.
    fn replace(&mut self, entries: &[Entry]) -> io::Result<()> {
        let draft = self.path.with_extension("new");
        let write = || {
            let file =
                records::open_synced(&draft, File::options().write(true).create(true).truncate(true), self.syncs)?;
            let size = entries.iter().try_fold(0, |at, entry| frames::write(&file, at, &to_stored(entry)))?;
            rustix::fs::fallocate(&file, FallocateFlags::KEEP_SIZE, size, RESERVE).ok();
            fs::rename(&draft, &self.path).map(|()| (file, size, size + RESERVE))
        };
        match write() {
            Ok(written) => (self.file, self.size, self.reserved) = written,
            Err(_) => _ = fs::remove_file(&draft),
        }
        self.sync_folder()
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.path.parent().filter(|_| self.syncs).map_or(Ok(()), sync_path)
    }
}

pub(crate) struct Diary {
    book: Rc<RefCell<Book>>,
    rewrite_at: u64,
    replies: Vec<Stretch>,
    /// How far each rank's requests are served, as of the last commit.
    served: BTreeMap<Stream, Offset>,
    /// Where the last checksum that the book has of each stream lies.
    summed: BTreeMap<Stream, Offset>,
}

impl Diary {
    /// Goes on with a diary after its last whole entry. `tapes` and the `snapshots` of the files are as that leaves them. A
    /// restarted job's diary begins with those, since it may lose its launcher before the first commit.
    pub fn open(
        place: DiaryPlace,
        (sound_length, snapshots): (u64, &[bytes::Bytes]),
        checksums: &BTreeMap<Stream, Checksums>,
        files: &mut FileService,
        tapes: &mut MemoryTapes,
    ) -> io::Result<Diary> {
        let DiaryPlace { path, syncs } = place;
        let folder = path.with_file_name("");
        tapes.store.file =
            Some(records::open(&folder.join("replies"), File::options().read(true).write(true).create(true))?);
        tapes.store.syncs = syncs;
        let file = records::open_synced(&path, File::options().write(true).create(true), syncs)?;
        // That would also give up the space that is kept.
        if file.metadata()?.len() > sound_length {
            file.set_len(sound_length)?;
        }
        let (size, unwritten) = (sound_length, VecDeque::new());
        let mut book = Book {
            path,
            syncs,
            file,
            size,
            reserved: 0,
            unwritten,
            has_doubts: true,
            checksums: Vec::new(),
            relied_on: Reliance::default(),
        };
        book.sync_folder()?;
        let requests = tapes.all_published().filter(|(stream, _)| *stream == Stream::file_requests(stream.from));
        let served: BTreeMap<_, _> = requests.collect();
        if let (0, [files]) = (sound_length, snapshots) {
            // The entry would have each rank's own copy of an input that all have read.
            tapes.store_replies();
            syncs.then(|| tapes.store.sync()).transpose()?;
            let (replies, served) = (tapes.stretches().collect(), served.clone().into_iter().collect());
            // If this fails, so will the first commit.
            book.append(&Entry::Commit {
                trimmed: Vec::new(),
                replies,
                served,
                files: files.clone(),
                doubts: Vec::new(),
                checksums: list(checksums),
            })
            .ok();
        }
        let book = Rc::new(RefCell::new(book));
        let witness = book.clone();
        files.set_witness(folder, syncs, move |doubts| witness.borrow_mut().before_change(doubts));
        let summed = checksums.keys().map(|stream| (*stream, 0)).chain(tapes.all_published()).collect();
        Ok(Diary { book, summed, rewrite_at: 0, replies: Vec::new(), served })
    }

    /// Notes what has `arrived`. That is written at once, since the output is about to be, but the checksums of requests
    /// wait until they are needed.
    pub fn note_arrivals(
        &mut self,
        launcher: &Launcher,
        arrived: impl Iterator<Item = Stream>,
    ) -> Result<(), Uncommitted> {
        let (mut book, reliance, mut printed) = (self.book.borrow_mut(), launcher.relied_on(), Vec::new());
        for stream in arrived.filter(|stream| stream.lane != Lane::Exit) {
            let summed = self.summed.entry(stream).or_default();
            let noted = if stream.lane == Lane::Files { &mut book.checksums } else { &mut printed };
            for checksum in launcher.checksums(stream).map(|all| all.beyond(*summed)).into_iter().flatten() {
                *summed = checksum.at;
                noted.push((stream, checksum));
            }
        }
        if reliance.below > book.relied_on.below || !printed.is_empty() {
            book.relied_on = reliance;
            book.append(&Entry::ReliedOn(reliance, printed))?;
        }
        Ok(book.flush()?)
    }

    pub fn note_reply(&mut self, stretch: Stretch) {
        self.replies.push(stretch);
    }

    /// Writes down what has happened, with how far some ranks are `served` now. Until that has worked, no rank may hear of it.
    pub fn commit(
        &mut self,
        served: &[(Stream, Offset)],
        files: &mut FileService,
        tapes: &mut MemoryTapes,
        checksums_of: &dyn Fn(Stream) -> Option<Checksums>,
    ) -> Result<(), Uncommitted> {
        let (shared, replies) = (self.book.clone(), std::mem::take(&mut self.replies));
        let mut book = shared.borrow_mut();
        let trimmed = Vec::from_iter(std::mem::take(&mut tapes.trimmed));
        let is_new = |(stream, offset): &(Stream, Offset)| self.served.insert(*stream, *offset) != Some(*offset);
        let served: Vec<_> = served.iter().copied().filter(is_new).collect();
        let is_long = book.size >= self.rewrite_at.max(SLACK);
        let is_due = book.has_doubts || is_long || files.has_input_begun();
        if !is_due && replies.is_empty() && served.is_empty() && trimmed.is_empty() {
            return Ok(book.flush()?);
        }
        if book.syncs {
            files.sync().map_err(Uncommitted::Failed)?;
            tapes.store.sync().map_err(Uncommitted::failed)?;
        }
        book.has_doubts = false;
        let Commit { files: changes, doubts } = files.commit(false);
        let checksums = std::mem::take(&mut book.checksums);
        book.append(&Entry::Commit { trimmed, replies, served, files: changes.into(), doubts, checksums })?;
        if book.size >= self.rewrite_at {
            let all = self.summed.keys().filter_map(|stream| Some((*stream, checksums_of(*stream)?))).collect();
            let relied_on = Entry::ReliedOn(book.relied_on, list(&all));
            book.replace(&[self.whole(files, tapes), relied_on]).map_err(Uncommitted::failed)?;
            self.rewrite_at = 2 * book.size + SLACK;
        }
        Ok(())
    }

    /// The job has ended, and this launcher will change none of its files any more. `holdfast cancel` waits for that.
    pub fn discard(self) {
        fs::remove_file(&self.book.borrow().path).ok();
    }

    fn whole(&self, files: &mut FileService, tapes: &MemoryTapes) -> Entry {
        let Commit { files, doubts } = files.commit(true);
        let (replies, served) = (tapes.stretches().collect(), self.served.clone().into_iter().collect());
        Entry::Commit { trimmed: Vec::new(), replies, served, files: files.into(), doubts, checksums: Vec::new() }
    }
}

pub(crate) fn list(checksums: &BTreeMap<Stream, Checksums>) -> Vec<(Stream, Checksum)> {
    checksums.iter().flat_map(|(stream, all)| all.beyond(0).map(|checksum| (*stream, checksum))).collect()
}

impl Uncommitted {
    fn failed(error: io::Error) -> Uncommitted {
        Uncommitted::Failed(format!("cannot write the launcher's records of the job: {error}"))
    }
}

impl From<io::Error> for Uncommitted {
    fn from(error: io::Error) -> Uncommitted {
        if lacks_room(&error) { Uncommitted::NoRoom(error) } else { Uncommitted::failed(error) }
    }
}

/// How far the ranks that have made progress are served.
pub(crate) fn take_served(files: &mut FileService, tapes: &MemoryTapes) -> Vec<(Stream, Offset)> {
    let streams = files.take_progress().into_iter().map(|(rank, waiting)| (Stream::file_requests(Rank(rank)), waiting));
    streams.map(|(stream, waiting)| (stream, tapes.published(stream) - waiting)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_encodings_hold() {
        holdfast_format::golden::check_encoding::<Entry>("launcher-log-entry");
    }
}
