//! What a launcher writes down so that another can take its job over: how far it has served each rank's file requests,
//! the replies that a rank may yet need again, and the files that are open.
//!
//! It is written but not synced, so it outlives the launcher's process and not a power cut to its computer.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::rc::Rc;

use holdfast_files::{Doubt, FileService};
use holdfast_protocol::{Lane, Offset, Stamp, Stream};
use holdfast_wire::encode;
use serde::{Deserialize, Serialize};

use crate::echoes::Echoes;
use crate::tapes::{MemoryTapes, Stretch};

/// The diary is written afresh once it has grown by this much more than its size.
const SLACK: u64 = 16 << 20;

#[derive(Serialize, Deserialize)]
enum Entry {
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

/// Why a job cannot be taken over.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum TakeoverError {
    #[error("cannot read {}: {}", .0.display(), .1)]
    Unreadable(PathBuf, io::Error),
    #[error("its last launcher stopped while {0}; undo that if it happened, and attach with --force to repeat it")]
    InDoubt(String),
    #[error("the launcher's record of its output is incomplete; run the job from its start")]
    Incomplete,
    #[error("{0}")]
    Files(String),
}

/// What the last launcher left.
#[derive(Default)]
pub struct Legacy {
    pub(crate) tapes: MemoryTapes,
    pub(crate) echoes: Echoes,
    files: Option<bytes::Bytes>,
    doubts: Vec<Doubt>,
    pub(crate) sound_length: u64,
    pub(crate) relied_on: Stamp,
}

impl Legacy {
    /// Reads a diary. With `force`, a request that may or may not have been carried out is repeated.
    pub fn read(path: &Path, force: bool) -> Result<Legacy, TakeoverError> {
        let contents = fs::read(path).map_err(|error| TakeoverError::Unreadable(path.into(), error))?;
        let (mut legacy, mut rest) = (Legacy::default(), &contents[..]);
        // An entry that was cut short never took effect.
        while let Ok((entry, after)) = postcard::take_from_bytes(rest) {
            rest = after;
            match entry {
                Entry::Doubt(doubt) => legacy.doubts.push(doubt),
                Entry::ReliedOn(stamp) => legacy.relied_on = stamp,
                Entry::Commit { replies, served, files, doubts } => {
                    replies.iter().for_each(|stretch| legacy.tapes.restore(stretch));
                    served.into_iter().for_each(|(stream, offset)| legacy.set_published(stream, offset));
                    (legacy.files, legacy.doubts) = (Some(files), doubts);
                }
            }
        }
        legacy.sound_length = (contents.len() - rest.len()) as u64;
        match legacy.doubts.iter().find(|doubt| matches!(doubt, Doubt::Unrepeatable(_))) {
            Some(Doubt::Unrepeatable(what)) if !force => Err(TakeoverError::InDoubt(what.clone())),
            _ => Ok(legacy),
        }
    }

    /// Says how much of a rank's stdout or stderr earlier launchers have published.
    pub fn set_published(&mut self, stream: Stream, offset: Offset) {
        self.tapes.publish(stream, offset - self.tapes.published(stream));
    }

    /// Takes back the appends that will be repeated, and opens the job's files again.
    pub(crate) fn restore_files(&self, files: &mut FileService) -> Result<(), TakeoverError> {
        for doubt in &self.doubts {
            if let Doubt::Append { path, size } = doubt {
                let cut = |file: File| file.set_len(file.metadata()?.len().min(*size));
                let cut = File::options().write(true).open(path).and_then(cut);
                cut.map_err(|error| TakeoverError::Files(format!("cannot write {}: {error}", path.display())))?;
            }
        }
        self.files.iter().try_for_each(|snapshot| files.restore(snapshot)).map_err(TakeoverError::Files)
    }
}

struct Book {
    path: PathBuf,
    /// After a failure there is no diary at all, since a stale one would repeat old writes.
    file: Option<File>,
    size: u64,
    failure: Option<io::Error>,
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
        if let Err(error) = outcome {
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
        let mut book = Book { path, file: None, size: 0, failure: None };
        let opened = File::options().append(true).create(true).open(&book.path);
        let opened = opened.and_then(|file| book.file.insert(file).set_len(sound_length));
        book.check(opened);
        let book = Rc::new(RefCell::new(book));
        let witness = book.clone();
        files.set_witness(move |doubt| witness.borrow_mut().append(&Entry::Doubt(doubt)));
        Diary { book, rewrite_at: 0, replies: Vec::new(), served: BTreeMap::new(), relied_on: 0 }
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

    /// Writes down what has been noted. Until then no rank may hear of it. Fails at most once.
    pub fn commit(&mut self, files: &FileService, tapes: &MemoryTapes) -> io::Result<()> {
        let mut book = self.book.borrow_mut();
        let (replies, served) = (std::mem::take(&mut self.replies), std::mem::take(&mut self.served));
        let rewrite = book.size >= self.rewrite_at;
        if book.file.is_some() && (rewrite || !replies.is_empty() || !served.is_empty()) {
            let (snapshot, doubts) = files.snapshot();
            let commit = |replies, served| Entry::Commit { replies, served, files: snapshot.into(), doubts };
            if rewrite {
                let served = tapes.all_published().filter(|(stream, _)| stream.lane == Lane::Files);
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

#[cfg(test)]
mod tests {
    use std::os::unix::ffi::OsStrExt;

    use holdfast_files::wire::{Handle, Request, frame};
    use holdfast_protocol::Rank;

    use super::*;

    const REQUESTS: Stream = Stream { from: Rank(0), to: Rank::LAUNCHER, lane: Lane::Files };
    const CREATE_FOR_WRITING: u32 = 0o101;

    fn append(bytes: &[u8]) -> Vec<u8> {
        frame(&Request::Write { handle: Handle(1), offset: None, bytes })
    }

    /// A launcher that has opened `log` and committed, and then is killed after carrying out `last`.
    fn killed_after(folder: &Path, last: &[u8]) {
        let (mut files, log) = (FileService::new(|| {}), folder.join("log"));
        let mut diary = Diary::open(folder.join("diary"), 0, &mut files);
        diary.commit(&files, &MemoryTapes::default()).unwrap();
        let path = log.as_os_str().as_bytes();
        let open = Request::Open { handle: Handle(1), path, flags: CREATE_FOR_WRITING, mode: 0o600, prefetch: 0 };
        files.feed(0, &[frame(&open), append(b"one\n")].concat());
        diary.note_served(REQUESTS, 77);
        diary.commit(&files, &MemoryTapes::default()).unwrap();
        files.feed(0, last);
    }

    #[test]
    fn an_append_that_was_not_committed_happens_once() {
        let folder = tempfile::tempdir().unwrap();
        killed_after(folder.path(), &append(b"two\n"));
        let (legacy, mut files) = (Legacy::read(&folder.path().join("diary"), false).unwrap(), FileService::new(|| {}));
        assert_eq!(legacy.tapes.published(REQUESTS), 77);
        legacy.restore_files(&mut files).unwrap();
        files.feed(0, &append(b"two\n"));
        assert_eq!(fs::read_to_string(folder.path().join("log")).unwrap(), "one\ntwo\n");
    }

    #[test]
    fn a_removal_that_was_not_committed_is_left_to_the_user() {
        let folder = tempfile::tempdir().unwrap();
        killed_after(folder.path(), &frame(&Request::Remove { path: b"/no/such/file", folder: false }));
        let refusal = Legacy::read(&folder.path().join("diary"), false).err().unwrap();
        assert!(refusal.to_string().contains("rank 0 was removing /no/such/file"), "{refusal}");
        assert!(Legacy::read(&folder.path().join("diary"), true).is_ok());
    }
}
