//! Going on where another launcher stopped, from its diary: after an attach, or a restart from an archive.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use holdfast_archive::Index;
use holdfast_files::{Doubt, FileService};
use holdfast_protocol::{Lane, Offset, Rank, Stamp, Stream};

use crate::diary::Entry;
use crate::echoes::Echoes;
use crate::lines::Chunk;
use crate::tapes::MemoryTapes;
use crate::transcript;

/// Why a job cannot be taken over.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what it means")]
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

    /// Prepares for ranks that go back to an archived generation. `printed` is all of the job's stdout so far.
    /// With `same_order`, the user vouches that ranks will use the files that they share in the order in which they did.
    pub fn rewind(
        &mut self,
        index: &Index,
        diary: &Path,
        printed: impl Iterator<Item = Chunk>,
        same_order: bool,
    ) -> Result<(), TakeoverError> {
        let since_archive = |(stream, end)| (stream, index.resumes.get(&stream).copied().unwrap_or(0)..end);
        let published = self.tapes.all_published().filter(|(stream, _)| stream.lane != Lane::Stderr);
        let trimmed = self.tapes.log_ranges().into_iter().map(|(stream, kept)| (stream, kept.start));
        let wanted: BTreeMap<Stream, Range<Offset>> =
            published.chain(trimmed).map(since_archive).filter(|(_, range)| !range.is_empty()).collect();

        let folder = transcript::beside(diary);
        let mut order = Ok(());
        let found = transcript::read(&folder, &wanted, |touch, end| {
            if !same_order && order.is_ok() {
                let resumes = index.resumes.get(&Stream::file_requests(Rank(touch.rank))).copied().unwrap_or(0);
                order = self.echoes.recall(&touch, Some(end).filter(|end| *end > resumes));
            }
        });
        let mut found = found.map_err(|error| TakeoverError::Unreadable(folder, error))?;
        order.map_err(TakeoverError::Files)?;
        let mut lengths = BTreeMap::new();
        for Chunk { rank, bytes } in printed {
            let stream = Stream::to_launcher(Rank(rank), Lane::Stdout);
            let length = lengths.entry(rank).or_insert(0);
            if let Some(range) = wanted.get(&stream) {
                transcript::overlay(found.entry(stream).or_default(), range, *length, &bytes);
            }
            *length += bytes.len() as u64;
        }
        for (stream, range) in wanted {
            let bytes = found.remove(&stream).filter(|bytes| bytes.len() as u64 == range.end - range.start);
            let bytes = bytes.ok_or(TakeoverError::Incomplete)?;
            match stream.from {
                Rank::LAUNCHER => self.tapes.prepend(stream, &bytes),
                _ => self.echoes.expect(stream, range.start, bytes.into()),
            }
        }
        // A launcher's records are not synced, so a power cut may have left them behind the archive.
        let logs: BTreeMap<_, _> = self.tapes.log_ranges().into_iter().collect();
        let end = |stream: &Stream| logs.get(stream).map_or_else(|| self.tapes.published(*stream), |log| log.end);
        let is_abreast = index.resumes.iter().all(|(stream, resumes)| end(stream) >= *resumes);
        is_abreast.then_some(()).ok_or(TakeoverError::Incomplete)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::ffi::OsStrExt;

    use holdfast_files::wire::{Handle, Request, frame};

    use holdfast_files::{Access, Policy};

    use super::*;
    use crate::diary::Diary;

    const REQUESTS: Stream = Stream::to_launcher(Rank(0), Lane::Files);
    const CREATE_FOR_WRITING: u32 = 0o101;

    fn append(bytes: &[u8]) -> Vec<u8> {
        frame(&Request::Write { handle: Handle(1), offset: None, bytes })
    }

    /// A launcher that has opened `log` and committed, and then is killed after carrying out `last`.
    fn killed_after(folder: &Path, last: &[u8]) {
        let (mut files, log) = (FileService::new(Policy::uniform(Access::Write), || {}), folder.join("log"));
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
        let (legacy, mut files) = (
            Legacy::read(&folder.path().join("diary"), false).unwrap(),
            FileService::new(Policy::uniform(Access::Write), || {}),
        );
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
