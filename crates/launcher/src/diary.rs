//! What a launcher writes down so that another can take its job over: how far it has served each rank's file requests,
//! the replies that a rank may yet need again, and the files that are open.
//!
//! On storage that outlives the launcher's computer, the job's files are synced before each commit, and each entry is
//! synced. Elsewhere nothing is, so it outlives the launcher's process and not a power cut.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::rc::Rc;

use holdfast_files::{Commit, Doubt, FileService};
use holdfast_protocol::{Offset, Rank, Stamp, Stream};
use holdfast_wire::encode;
use rustix::fs::FallocateFlags;
use serde::{Deserialize, Serialize};

use crate::printer::lacks_room;
use crate::records;
use crate::tapes::{MemoryTapes, Stretch};

/// The diary is written afresh once it has grown by this much more than its size.
const SLACK: u64 = 16 << 20;
/// So much space is kept ahead of its end, so that it stays whole while the job's files fill the disk.
const RESERVE: u64 = 256 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) enum Entry {
    Doubt(Doubt),
    /// What has changed since the last. Settles all earlier doubts, but for those that it names.
    Commit {
        trimmed: Vec<(Stream, Offset)>,
        replies: Vec<Stretch>,
        served: Vec<(Stream, Offset)>,
        files: bytes::Bytes,
        doubts: Vec<Doubt>,
    },
    ReliedOn(Stamp),
}

/// Where a diary is, and whether it must outlive this computer.
pub struct DiaryPlace {
    /// In a folder that has the launcher's other records of the job.
    pub path: PathBuf,
    /// If so, a folder on each file system that the job writes to, and otherwise none.
    pub synced: Vec<File>,
}

struct Book {
    path: PathBuf,
    syncs: bool,
    /// After a failure there is no diary at all, since a stale one would repeat old writes.
    file: Option<File>,
    size: u64,
    reserved: u64,
    /// There are doubts for a commit to settle.
    has_doubts: bool,
    failure: Option<io::Error>,
    /// The failure was for want of room, so it is written afresh as soon as it fits.
    lacks_room: bool,
}

impl Book {
    fn append(&mut self, entry: &Entry) {
        let Some(file) = &mut self.file else { return };
        let bytes = encode(entry);
        self.size += bytes.len() as u64;
        self.has_doubts |= matches!(entry, Entry::Doubt(_));
        let written = file.write_all(&bytes);
        if self.size + RESERVE / 2 > self.reserved {
            self.reserved = self.size + RESERVE;
            rustix::fs::fallocate(file, FallocateFlags::KEEP_SIZE, self.size, RESERVE).ok();
        }
        self.check(written);
    }

    fn replace(&mut self, entries: &[Entry]) {
        let (draft, bytes) = (self.path.with_extension("new"), entries.iter().flat_map(encode).collect::<Vec<_>>());
        (self.size, self.reserved) = (bytes.len() as u64, 0);
        let created = records::open_synced(&draft, File::options().write(true).create(true).truncate(true), self.syncs);
        let written = created.and_then(|file| self.file.insert(file).write_all(&bytes));
        let renamed = written.and_then(|()| fs::rename(&draft, &self.path));
        let folder = self.path.parent().filter(|_| self.syncs);
        self.check(renamed.and_then(|()| folder.map_or(Ok(()), |folder| File::open(folder)?.sync_all())));
    }

    fn check(&mut self, outcome: io::Result<()>) {
        self.lacks_room = outcome.as_ref().is_err_and(lacks_room);
        if let Err(error) = outcome {
            fs::remove_file(self.path.with_extension("new")).ok();
            (self.file, self.failure) = (None, Some(error));
            fs::remove_file(&self.path).ok();
        }
    }
}

pub(crate) struct Diary {
    book: Rc<RefCell<Book>>,
    synced: Vec<File>,
    rewrite_at: u64,
    replies: Vec<Stretch>,
    /// How far each rank's requests are served, as of the last commit.
    served: BTreeMap<Stream, Offset>,
    relied_on: Stamp,
}

impl Diary {
    /// Goes on with a diary after its last whole entry. `tapes` are as that leaves them.
    pub fn open(
        place: DiaryPlace,
        sound_length: u64,
        files: &mut FileService,
        tapes: &mut MemoryTapes,
    ) -> io::Result<Diary> {
        let DiaryPlace { path, synced } = place;
        let (folder, syncs) = (path.with_file_name(""), !synced.is_empty());
        tapes.store.file = Some(records::open_synced(
            &folder.join("replies"),
            File::options().read(true).write(true).create(true),
            syncs,
        )?);
        let mut book = Book {
            path,
            syncs,
            file: None,
            size: sound_length,
            reserved: 0,
            has_doubts: false,
            failure: None,
            lacks_room: false,
        };
        let opened = records::open_synced(&book.path, File::options().append(true).create(true), syncs);
        let opened = opened.and_then(|file| book.file.insert(file).set_len(sound_length));
        book.check(opened);
        let book = Rc::new(RefCell::new(book));
        let witness = book.clone();
        files.set_witness(folder, syncs, move |doubt| witness.borrow_mut().append(&Entry::Doubt(doubt)));
        let requests = tapes.all_published().filter(|(stream, _)| *stream == Stream::file_requests(stream.from));
        Ok(Diary { book, synced, rewrite_at: 0, replies: Vec::new(), served: requests.collect(), relied_on: 0 })
    }

    /// Written at once, since the output that depends on it is about to be.
    pub fn note_relied_on(&mut self, stamp: Stamp) {
        if stamp > self.relied_on {
            self.relied_on = stamp;
            self.book.borrow_mut().append(&Entry::ReliedOn(stamp));
        }
    }

    pub fn note_reply(&mut self, stretch: Stretch) {
        self.replies.push(stretch);
    }

    /// Makes the job's files durable before a commit that has news, if they are to be. After an error they may lack
    /// bytes, which must then be written `again`.
    pub fn sync_files(&self, served: &[(Stream, Offset)], files: &mut FileService, again: bool) -> io::Result<()> {
        let has_news = served.iter().any(|(stream, offset)| self.served.get(stream) != Some(offset));
        if has_news { files.sync(&self.synced, again) } else { Ok(()) }
    }

    /// Writes down what has happened, with how far some ranks are `served` now. Until then no rank may hear of it.
    /// Fails at most once, but for want of room.
    pub fn commit(
        &mut self,
        served: &[(Stream, Offset)],
        files: &mut FileService,
        tapes: &mut MemoryTapes,
    ) -> io::Result<()> {
        let mut book = self.book.borrow_mut();
        let replies = std::mem::take(&mut self.replies);
        let trimmed = Vec::from_iter(std::mem::take(&mut tapes.trimmed));
        let is_new = |(stream, offset): &(Stream, Offset)| self.served.insert(*stream, *offset) != Some(*offset);
        let served: Vec<_> = served.iter().copied().filter(is_new).collect();
        let rewrite = book.size >= self.rewrite_at || book.lacks_room;
        let has_changed = book.has_doubts || !replies.is_empty() || !served.is_empty() || !trimmed.is_empty();
        if (book.file.is_some() || book.lacks_room) && (rewrite || has_changed) {
            let Commit { files, doubts } = files.commit(rewrite);
            if rewrite {
                book.failure = None;
                let (replies, served) = (tapes.stretches().collect(), self.served.clone().into_iter().collect());
                let whole = Entry::Commit { trimmed: Vec::new(), replies, served, files: files.into(), doubts };
                book.replace(&[whole, Entry::ReliedOn(self.relied_on)]);
                self.rewrite_at = 2 * book.size + SLACK;
            } else {
                book.append(&Entry::Commit { trimmed, replies, served, files: files.into(), doubts });
            }
            book.has_doubts = false;
        }
        book.failure.take().map_or(Ok(()), Err)
    }
}

/// How far the ranks that have made progress are served.
pub(crate) fn take_served(files: &mut FileService, tapes: &MemoryTapes) -> Vec<(Stream, Offset)> {
    let streams = files.take_progress().into_iter().map(|(rank, waiting)| (Stream::file_requests(Rank(rank)), waiting));
    streams.map(|(stream, waiting)| (stream, tapes.published(stream) - waiting)).collect()
}
