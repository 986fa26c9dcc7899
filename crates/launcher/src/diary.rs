//! What a launcher writes down so that another can take its job over: how far it has served each rank's file requests,
//! the replies that a rank may yet need again, and the files that are open.
//!
//! It is written but not synced, so it outlives the launcher's process and not a power cut to its computer.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::rc::Rc;

use holdfast_files::{Doubt, FileService};
use holdfast_protocol::{Lane, Offset, Stamp, Stream};
use holdfast_wire::encode;
use serde::{Deserialize, Serialize};

use crate::printer::lacks_room;
use crate::tapes::{MemoryTapes, Stretch};

/// The diary is written afresh once it has grown by this much more than its size.
const SLACK: u64 = 16 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum Entry {
    Doubt(Doubt),
    /// Settles all earlier doubts, but for those that it names.
    Commit {
        replies: Vec<Stretch>,
        served: Vec<(Stream, Offset)>,
        files: bytes::Bytes,
        doubts: Vec<Doubt>,
    },
    ReliedOn(Stamp),
}

struct Book {
    path: PathBuf,
    /// After a failure there is no diary at all, since a stale one would repeat old writes.
    file: Option<File>,
    size: u64,
    failure: Option<io::Error>,
    /// The failure was for want of room, so it is written afresh as soon as it fits.
    lacks_room: bool,
}

impl Book {
    fn append(&mut self, entry: &Entry) {
        let Some(file) = &mut self.file else { return };
        let bytes = encode(entry);
        self.size += bytes.len() as u64;
        let written = file.write_all(&bytes);
        self.check(written);
    }

    fn replace(&mut self, entry: &Entry) {
        let (draft, bytes) = (self.path.with_extension("new"), encode(entry));
        self.size = bytes.len() as u64;
        let written = File::create(&draft).and_then(|file| self.file.insert(file).write_all(&bytes));
        self.check(written.and_then(|()| fs::rename(&draft, &self.path)));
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
    rewrite_at: u64,
    replies: Vec<Stretch>,
    served: BTreeMap<Stream, Offset>,
    relied_on: Stamp,
}

impl Diary {
    /// Goes on with the diary at `path`, after its last whole entry.
    pub fn open(path: PathBuf, sound_length: u64, files: &mut FileService) -> Diary {
        let mut book = Book { path, file: None, size: 0, failure: None, lacks_room: false };
        let opened = File::options().append(true).create(true).open(&book.path);
        let opened = opened.and_then(|file| book.file.insert(file).set_len(sound_length));
        book.check(opened);
        let book = Rc::new(RefCell::new(book));
        let witness = book.clone();
        files.set_witness(move |doubt| witness.borrow_mut().append(&Entry::Doubt(doubt)));
        Diary { book, rewrite_at: 0, replies: Vec::new(), served: BTreeMap::new(), relied_on: 0 }
    }

    pub fn delete(&self) {
        fs::remove_file(&self.book.borrow().path).ok();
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

    pub fn note_served(&mut self, stream: Stream, offset: Offset) {
        self.served.insert(stream, offset);
    }

    /// Writes down what has been noted. Until then no rank may hear of it. Fails at most once, but for want of room.
    pub fn commit(&mut self, files: &FileService, tapes: &MemoryTapes) -> io::Result<()> {
        let mut book = self.book.borrow_mut();
        let (replies, served) = (std::mem::take(&mut self.replies), std::mem::take(&mut self.served));
        let rewrite = book.size >= self.rewrite_at || book.lacks_room;
        if (book.file.is_some() || book.lacks_room) && (rewrite || !replies.is_empty() || !served.is_empty()) {
            let (snapshot, doubts) = files.snapshot();
            let commit = |replies, served| Entry::Commit { replies, served, files: snapshot.into(), doubts };
            if rewrite {
                let served = tapes.all_published().filter(|(stream, _)| stream.lane == Lane::Files);
                book.failure = None;
                book.replace(&commit(tapes.logs().collect(), served.collect()));
                book.append(&Entry::ReliedOn(self.relied_on));
                self.rewrite_at = 2 * book.size + SLACK;
            } else {
                book.append(&commit(replies, served.into_iter().collect()));
            }
        }
        book.failure.take().map_or(Ok(()), Err)
    }
}
