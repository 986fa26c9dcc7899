//! What a job with an archive keeps in its own directory, so that a restart needs nothing else.
//!
//! ```text
//! job, staged      what it runs
//! owner            the job that last went on from here, and the output that its launchers have not had to print
//! lock             held by that job's launcher
//! N/checkpoint     the launcher's own part of set N
//! N/log, ...       undoes the changes to files from then until the next N
//! N/stdout         what was printed in that time
//! ```
//!
//! The job cannot reach this folder, as it can the archive. Its commands can make up another, though, so what the job may
//! use is never taken from here.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use holdfast_files::{Policy, UNDO_PREFIX, UndoLog};
use holdfast_protocol::{MachineId, Offset, Stream};
use holdfast_wire::{ArchiveTerms, Program, decode, encode};
use serde::de::DeserializeOwned;

pub(crate) const CHECKPOINT: &str = "checkpoint";
const OWNER: &str = "owner";

/// The path of one.
#[derive(Clone)]
pub struct UndoFolder(pub PathBuf);

/// The values that were appended to a file. One that was cut short never took effect.
pub(crate) fn entries<T: DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let (entry, rest) = postcard::take_from_bytes(bytes).ok()?;
        bytes = rest;
        Some(entry)
    })
}

impl UndoFolder {
    /// None unless the job has an archive.
    pub fn of(program: &Program) -> Option<UndoFolder> {
        Some(UndoFolder(program.directory.join(format!("{UNDO_PREFIX}{:016x}", program.archive.as_ref()?.id))))
    }

    /// Replaces one of its files durably, and makes the folder that it lies in.
    pub fn write(&self, name: impl AsRef<Path>, contents: &[u8]) -> io::Result<()> {
        let path = self.0.join(name);
        let (part, folder) = (path.with_added_extension("part"), path.parent().unwrap_or(&self.0));
        // Only that one, or a set that is finished as the job ends would bring back what `remove` has deleted.
        if !folder.is_dir() {
            DirBuilder::new().mode(0o700).create(folder)?;
        }
        File::create(&part).and_then(|mut file| file.write_all(contents).and_then(|()| file.sync_all()))?;
        fs::rename(part, &path)?;
        folder.ancestors().take(3).try_for_each(|folder| File::open(folder).map_or(Ok(()), |it| it.sync_all()))
    }

    /// None if another launcher has it. A file system without locks has none to hold.
    pub fn lock(&self) -> Option<File> {
        let file = File::create(self.0.join("lock")).ok()?;
        (!matches!(file.try_lock(), Err(fs::TryLockError::WouldBlock))).then_some(file)
    }

    /// Makes the job of this submitter the only one that may go on. Its streams begin at these offsets.
    pub fn set_owner(
        &self,
        submitter: MachineId,
        terms: &ArchiveTerms,
        skipped: &[(Stream, Offset)],
    ) -> io::Result<()> {
        let entries = [encode(&(submitter, terms))].into_iter().chain(skipped.iter().map(encode));
        self.write(OWNER, &entries.collect::<Vec<_>>().concat())
    }

    /// The submitter of that job, and its archive.
    pub fn owner(&self) -> Option<(MachineId, ArchiveTerms)> {
        decode(&fs::read(self.0.join(OWNER)).ok()?)
    }

    /// Notes that more of a stream counts as published, although this job's launchers have not printed it.
    pub(crate) fn note_skipped(&self, stream: Stream, length: u64) -> io::Result<()> {
        let mut file = File::options().append(true).open(self.0.join(OWNER))?;
        file.write_all(&encode(&(stream, length))).and_then(|()| file.sync_data())
    }

    /// All such notes.
    pub(crate) fn skipped(&self) -> Vec<(Stream, u64)> {
        let bytes = fs::read(self.0.join(OWNER)).unwrap_or_default();
        entries(postcard::take_from_bytes::<(MachineId, ArchiveTerms)>(&bytes).map_or(&[], |(_, rest)| rest)).collect()
    }

    /// The numbers of its logs, in order. None is ever used twice, so a set is never taken for another's.
    pub(crate) fn numbers(&self) -> Vec<u64> {
        let names = fs::read_dir(&self.0).into_iter().flatten().flatten();
        let mut numbers: Vec<u64> = names.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
        numbers.sort_unstable();
        numbers
    }

    pub(crate) fn log(&self, number: u64) -> PathBuf {
        self.0.join(number.to_string())
    }

    /// The sets to whose moments the files can be returned, with the newest first.
    pub fn reachable_sets(&self) -> Vec<u64> {
        let numbers = self.numbers();
        let in_a_row = numbers.iter().rev().zip((0..=numbers.last().copied().unwrap_or(0)).rev());
        let whole = in_a_row.take_while(|(number, wanted)| *number == wanted && UndoLog::is_whole(&self.log(*wanted)));
        whole.map(|(_, number)| number).filter(|number| self.log(*number).join(CHECKPOINT).exists()).collect()
    }

    /// Returns the files to the moment of a set. Returns the commands that have run since, whose effects stay.
    pub fn roll_back(&self, set: u64, policy: &Policy) -> io::Result<Vec<String>> {
        let mut commands = Vec::new();
        for number in self.numbers().into_iter().rev().take_while(|number| *number >= set) {
            holdfast_files::roll_back(&self.log(number), policy, |command| commands.insert(0, command))?;
            if number > set {
                self.forget_set(number);
                File::open(self.log(number))?.sync_all()?;
            }
        }
        Ok(commands)
    }

    /// No restart will use this set. Its log stays, since it is on the way to earlier ones.
    pub(crate) fn forget_set(&self, set: u64) {
        fs::remove_file(self.log(set).join(CHECKPOINT)).ok();
    }

    /// Makes durable all that the job has written in its directory.
    pub(crate) fn sync_file_system(&self) -> io::Result<()> {
        Ok(rustix::fs::syncfs(File::open(&self.0)?)?)
    }

    /// Deletes the logs from before a set. What cannot be deleted only wastes space.
    pub(crate) fn prune(&self, before: u64) {
        self.numbers().into_iter().take_while(|number| *number < before).for_each(|number| {
            fs::remove_dir_all(self.log(number)).ok();
        });
    }

    /// For when no restart is wanted or possible.
    pub fn remove(&self) {
        // A set's checkpoint may be written meanwhile: its folder, a draft, and then the file.
        (0..4).find(|_| fs::remove_dir_all(&self.0).is_ok());
    }
}
