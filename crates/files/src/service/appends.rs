//! Has each append made once, whichever launcher is lost, without cutting a file that others may append to as well.
//!
//! A launcher announces where a rank's next appends will go. Its successor is fed them again, looks for their bytes
//! there, and makes only those that it does not find (journal/bugs/a1-attach-cuts-others-appends.md).

use std::collections::HashMap;
use std::fs::File;
use std::os::fd::AsRawFd;

use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};

use super::disk;
use super::paths::errno;
use crate::wire::FileId;

/// A kill or a power cut tears a write at a multiple of this.
const PAGE: u64 = 4096;
const SEARCHED_AT_ONCE: u64 = 1 << 16;

/// Appends of one rank to one file, with no other rank's between them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    rank: u32,
    pub(super) file: FileId,
    /// Which of the bytes that the rank appends there after the last commit.
    from: u64,
    to: u64,
    /// They lie in the file at `start` or, if other programs came between, somewhere from there to `end`.
    start: u64,
    end: u64,
}

impl Run {
    pub(super) fn longer_by(self, length: u64) -> Run {
        Run { to: self.to + length, ..self }
    }

    fn is_torn(&self) -> bool {
        self.start < self.end && self.end - self.start < self.to - self.from
    }

    /// Where `file` has its first `bytes`, and how many of them. Fails if other bytes follow a part of them.
    fn find(&self, file: &File, bytes: &[u8]) -> Result<Option<(u64, usize)>> {
        let (size, length) = (file.metadata().map_err(errno)?.len(), bytes.len() as u64);
        let end = self.end.min(size);
        if end <= self.start {
            return Ok(None);
        }
        let file = File::open(format!("/proc/self/fd/{}", file.as_raw_fd())).map_err(errno)?;
        let there = disk::read(&file, self.start, length.min(end - self.start))?;
        // A power cut can leave a file its size, with zeros for what was not synced.
        let same = there.iter().zip(bytes).take_while(|(found, own)| found == own || **found == 0).count();
        let reached = self.start + same as u64;
        if same == bytes.len() || reached == size {
            return Ok(Some((self.start, same)));
        }
        for at in (self.start..end).step_by(SEARCHED_AT_ONCE.max(length) as usize) {
            let piece = disk::read(&file, at, (SEARCHED_AT_ONCE.max(length) + length).min(end - at))?;
            if let Some(offset) = memchr::memmem::find(&piece, bytes) {
                return Ok(Some((at + offset as u64, bytes.len())));
            }
        }
        if reached / PAGE > self.start / PAGE { Err(Errno::NOTRECOVERABLE) } else { Ok(None) }
    }
}

#[derive(Default)]
pub(super) struct Appends {
    /// How many bytes each rank has appended to each file since the last commit.
    made: HashMap<FileId, HashMap<u32, u64>>,
    /// By file, the last run that this launcher has announced since then.
    announced: HashMap<FileId, Run>,
    /// What earlier launchers may have made, and this one has not been fed yet.
    inherited: Vec<Run>,
    /// As [`Run::find`] gives it, for the append that is about to be made.
    found: Option<(u64, usize)>,
    /// The size of a file before an append that waits to be repeated.
    failed_at: Option<u64>,
}

impl Appends {
    fn made(&self, rank: u32, file: FileId) -> u64 {
        self.made.get(&file).and_then(|ranks| ranks.get(&rank)).copied().unwrap_or(0)
    }

    /// Takes over the next of the runs that earlier launchers have announced, in a file that has this `size` now.
    pub fn inherit(&mut self, run: &Run, size: u64) {
        self.supersede(run);
        self.inherited.extend((run.from < run.to).then(|| Run { end: run.end.min(size), ..*run }));
    }

    fn supersede(&mut self, later: &Run) {
        for run in self.inherited.iter_mut().filter(|run| run.file == later.file) {
            run.end = run.end.min(later.start);
            run.to = if run.rank == later.rank { run.to.min(later.from) } else { run.to };
        }
        self.inherited.retain(|run| run.from < run.to);
    }

    /// Looks for the `bytes` that `rank` is about to append. Gives the run to announce first, if they need a new one.
    pub fn prepare(
        &mut self,
        rank: u32,
        (file, id): (&File, FileId),
        bytes: &[u8],
        force: bool,
    ) -> Result<Option<Run>> {
        let (from, length) = (self.made(rank, id), bytes.len() as u64);
        let size = file.metadata().map_or(0, |it| it.len());
        let run = self.inherited.iter().find(|run| (run.rank, run.file) == (rank, id));
        let found = run.map_or(Ok(None), |run| run.find(file, bytes));
        self.found = if force { found.unwrap_or(None) } else { found? };
        let is_covered = match self.found {
            Some((_, count)) => count == bytes.len(),
            None => self.announced.get(&id).is_some_and(|run| run.rank == rank && from + length <= run.to),
        };
        let (start, to) = (self.found.map_or(size, |(at, _)| at), from + length);
        Ok((!is_covered).then_some(Run { rank, file: id, from, to, start, end: u64::MAX }))
    }

    /// For when `run` is on record.
    pub fn note_announced(&mut self, run: Run) {
        self.supersede(&run);
        self.announced.insert(run.file, run);
    }

    /// Appends what the file lacks of `bytes`, and returns where they end.
    pub fn make(&mut self, rank: u32, (file, id): (&File, FileId), bytes: &[u8]) -> Result<u64> {
        let (at, count) = self.found.take().unwrap_or_default();
        // After a failed sync they may be in the cache alone.
        disk::write(file, Some(at), &bytes[..count])?;
        let is_whole = count > 0 && count == bytes.len();
        let end = if is_whole { at + count as u64 } else { disk::append(file, &bytes[count..], &mut self.failed_at)? };
        let made = self.made.entry(id).or_default().entry(rank).or_default();
        *made += bytes.len() as u64;
        if let Some(run) = self.inherited.iter_mut().find(|run| is_whole && (run.rank, run.file) == (rank, id)) {
            (run.from, run.start) = (*made, end);
        }
        self.inherited.retain(|run| (run.rank, run.file) != (rank, id) || *made < run.to);
        Ok(end)
    }

    /// Whether a successor would look for appends in this file. Nothing else may change it until the next commit.
    pub fn are_uncommitted(&self, file: FileId) -> bool {
        self.made.contains_key(&file)
    }

    /// The ranks whose appends may be in the files although they count as not served.
    pub fn unconfirmed(&self) -> impl Iterator<Item = u32> {
        self.inherited.iter().map(|run| run.rank)
    }

    /// The ranks that must mend what a power cut has left of their appends, before `rank` uses the file.
    pub fn awaited(&self, rank: u32, file: FileId) -> impl Iterator<Item = u32> {
        let runs = self.inherited.iter().filter(move |run| run.file == file);
        let is_repeating = runs.clone().any(|run| run.rank == rank);
        runs.filter(move |run| !is_repeating || run.is_torn()).map(|run| run.rank)
    }

    /// Gives the runs that outlast a commit, in the files that are still open.
    pub fn commit(&mut self, is_open: impl Fn(FileId) -> bool) -> Vec<Run> {
        let mut runs = std::mem::take(&mut self.inherited);
        runs.retain_mut(|run| {
            let made = self.made(run.rank, run.file);
            (run.from, run.to) = (run.from.saturating_sub(made), run.to - made);
            is_open(run.file)
        });
        (self.made, self.announced, self.inherited) = (HashMap::new(), HashMap::new(), runs.clone());
        runs
    }
}
