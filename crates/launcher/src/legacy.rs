//! Going on where another launcher stopped, from its diary after an attach, or from its checkpoint after a restart.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use holdfast_files::{Doubt, FileService};
use holdfast_protocol::pool::JobSpec;
use holdfast_protocol::{Errand, JobId, Lane, MachineId, Offset, Stamp, Stream};
use holdfast_wire::random_id;

use crate::archivist::Checkpoint;
use crate::diary::Entry;
use crate::tapes::MemoryTapes;
use crate::undo_folder::UndoFolder;

/// Why a job cannot be taken over.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what it means")]
pub enum TakeoverError {
    #[error("cannot read {}: {}", .0.display(), .1)]
    Unreadable(PathBuf, io::Error),
    #[error("its last launcher stopped while {0}; undo that if it happened, and attach with --force to repeat it")]
    InDoubt(String),
    #[error("{0}")]
    Files(String),
}

/// What the last launcher left.
#[derive(Default)]
pub struct Legacy {
    pub(crate) tapes: MemoryTapes,
    files: Option<bytes::Bytes>,
    doubts: Vec<Doubt>,
    /// How much stdout and stderr an archived job had printed.
    pub printed: Vec<(Stream, Offset)>,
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

    /// The launcher's id and errand: to submit `spec`, or else to take over the job that is `wanted`.
    pub(crate) fn errand(&self, spec: Option<JobSpec>, wanted: Option<JobId>) -> (MachineId, Errand) {
        let (sent, received) = (self.tapes.log_ranges(), self.tapes.all_published().collect());
        match (spec, wanted) {
            (Some(spec), _) if spec.seeded => (spec.submitter, Errand::Restart { spec, sent, received }),
            (Some(spec), _) => (spec.submitter, Errand::Submit(spec)),
            (None, job) => {
                let job = job.expect("a session has some job");
                (MachineId(random_id()), Errand::Attach { job, sent, received, relied_on: self.relied_on })
            }
        }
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

    /// Reads the launcher's checkpoint of an archived set. Its stamps were the old job's, and mean nothing to a new one.
    pub fn of_set(folder: &UndoFolder, set: u64) -> io::Result<Legacy> {
        let Checkpoint { cut, replies, files } = Checkpoint::read(folder, set)?;
        let mut legacy = Legacy { files: Some(files), ..Legacy::default() };
        replies.iter().for_each(|stretch| legacy.tapes.restore(stretch));
        let (requests, printed) = cut.received.into_iter().partition(|(stream, _)| stream.lane == Lane::Files);
        legacy.printed = printed;
        Vec::into_iter(requests).for_each(|(stream, offset)| legacy.set_published(stream, offset));
        Ok(legacy)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::ffi::OsStrExt;

    use holdfast_files::wire::{Handle, Request, frame};

    use holdfast_files::{Access, Policy};
    use holdfast_protocol::Rank;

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
