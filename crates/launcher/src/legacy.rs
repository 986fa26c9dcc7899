//! Going on where another launcher stopped, from its diary after an attach, or from its checkpoint after a restart.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use holdfast_files::{Doubt, FileService};
use holdfast_protocol::cluster::JobSpec;
use holdfast_protocol::io::host::Tapes;
use holdfast_protocol::types::checksum::{Checksum, Checksums};
use holdfast_protocol::{Errand, JobId, Lane, MachineId, Offset, Reliance, Stream};
use holdfast_wire::random_id;

use crate::archive_publisher::Checkpoint;
use crate::diary::{Diary, DiaryPlace, Entry};
use crate::tapes::MemoryTapes;
use crate::undo_folder::UndoFolder;
use crate::{frames, records};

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
    pub(crate) files: Vec<bytes::Bytes>,
    doubts: Vec<Doubt>,
    /// How much stdout and stderr an archived job had printed.
    pub printed: Vec<(Stream, Offset)>,
    /// [`UndoFolder::lock`], which a restart holds from before it looks at anything.
    pub lock: Option<fs::File>,
    /// Set if the records may be forged: the archives that the user has named.
    pub named_archives: Option<Vec<holdfast_wire::Place>>,
    /// The user has started this launcher by `holdfast run`, and it has restarted the job by itself.
    pub continues_run: bool,
    /// The stamps of the signals that the last job has had, by signal and rank.
    pub signals: BTreeMap<(i32, Option<u32>), u64>,
    /// Standard input is the job's, even if it is empty.
    pub vouches_for_input: bool,
    sound_length: u64,
    is_forced: bool,
    pub(crate) relied_on: Reliance,
    pub(crate) checksums: BTreeMap<Stream, Checksums>,
}

impl Legacy {
    /// Reads a diary. With `force`, a request that may or may not have been carried out is repeated, and files are taken as they are.
    pub fn read(path: &Path, force: bool) -> Result<Legacy, TakeoverError> {
        let unreadable = |error| TakeoverError::Unreadable(path.into(), error);
        let file = records::open(path, fs::File::options().read(true)).map_err(unreadable)?;
        let mut legacy = Legacy { is_forced: force, vouches_for_input: force, ..Legacy::default() };
        while let Some(body) = frames::read(&file, &mut legacy.sound_length).map_err(unreadable)? {
            match holdfast_format::from_stored(&body).map_err(|cause| unreadable(cause.into()))? {
                Entry::Doubts(doubts, checksums) => {
                    legacy.add_checksums(checksums);
                    legacy.doubts.extend(doubts);
                }
                Entry::ReliedOn(reliance, checksums) => {
                    legacy.add_checksums(checksums);
                    legacy.relied_on = std::cmp::max_by_key(legacy.relied_on, reliance, |it| it.below)
                }
                Entry::Commit { trimmed, replies, served, files, doubts, checksums } => {
                    legacy.add_checksums(checksums);
                    trimmed.into_iter().for_each(|(stream, before)| legacy.tapes.trim_log(stream, before));
                    replies.iter().for_each(|stretch| legacy.tapes.restore(stretch));
                    served.into_iter().for_each(|(stream, offset)| legacy.set_published(stream, offset));
                    legacy.files.push(files);
                    legacy.doubts = doubts;
                }
            }
        }
        legacy.tapes.store.forget_unused();
        Doubt::resolve(&mut legacy.doubts, &path.with_file_name(""), force).map_err(TakeoverError::InDoubt)?;
        Ok(legacy)
    }

    fn add_checksums(&mut self, checksums: Vec<(Stream, Checksum)>) {
        checksums.into_iter().for_each(|(stream, it)| self.checksums.entry(stream).or_default().replace_from(it));
    }

    /// No replay will be compared with what ranks have printed or asked for so far.
    pub fn forget_checksums(&mut self) {
        self.checksums.clear();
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

    pub(crate) fn open_diary(&mut self, place: DiaryPlace, files: &mut FileService) -> io::Result<Diary> {
        Diary::open(place, (self.sound_length, &self.files), &self.checksums, files, &mut self.tapes)
    }

    /// Opens the job's files again, and finds out what became of the requests in doubt.
    pub(crate) fn restore_files(&self, files: &mut FileService) -> Result<(), TakeoverError> {
        files.set_forced(self.is_forced);
        self.vouches_for_input.then(|| files.vouch_for_input());
        files.restore(&self.files, &self.doubts).map_err(TakeoverError::Files)
    }

    /// Reads the launcher's checkpoint of an archived set. Its stamps were the old job's, and mean nothing to a new one.
    pub fn of_set(folder: &UndoFolder, set: u64) -> io::Result<Legacy> {
        let Checkpoint { cut, replies, files, checksums } = Checkpoint::read(folder, set)?;
        // A restart checks the files before it rolls them back.
        let mut legacy = Legacy { files: vec![files], is_forced: true, ..Legacy::default() };
        // Only the values: epochs begin again, so a new process could pass for the one that has written those bytes.
        legacy.add_checksums(crate::diary::list(&checksums));
        replies.iter().for_each(|stretch| legacy.tapes.restore(stretch));
        let (requests, printed) = cut.received.into_iter().partition(|(stream, _)| stream.lane == Lane::Files);
        legacy.printed = printed;
        Vec::into_iter(requests).for_each(|(stream, offset)| legacy.set_published(stream, offset));
        Ok(legacy)
    }
}

#[cfg(test)]
mod tests;
