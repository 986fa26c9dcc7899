//! Has each append made once, whichever launcher is lost, without cutting a file that others may append to as well.
//!
//! A launcher announces where a rank's next appends will go. Its successor is fed them again, looks for their bytes
//! there, and makes only those that it does not find. It refuses if the bytes could be another's (journal/bugs/a1-attach-cuts-others-appends.md).

use std::collections::{HashMap, HashSet};
use std::fs::{File, Metadata};

use rustix::fs::SeekFrom;
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};

use super::disk::{self, link_to};
use super::handover::{Begun, Call, Effect, Ledger, Scope, Slot, Stage};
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
    pub(super) scope: Scope,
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

    /// Whether nothing shows that another program has changed the `found` file where this last of its runs is in doubt.
    /// The first of those began at `start`.
    fn is_undisturbed(&self, file: &File, found: &Metadata, start: u64) -> bool {
        let (size, changed) = (found.len(), self.scope.last_change(found));
        let Some(progress) = self.scope.progress_at(&link_to(file)) else {
            return self.scope.is_in_time(changed) && (start..=self.start + (self.to - self.from)).contains(&size);
        };
        let is_own = |it: Begun| it.is_still(found) || it.stage == Stage::TornAt(size);
        size >= self.start + progress.made && progress.begun.is_none_or(is_own)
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
        let file = File::open(link_to(file)).map_err(errno)?;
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
    announced: HashMap<FileId, (Run, Slot)>,
    /// What earlier launchers may have made, and this one has not been fed yet.
    inherited: Vec<Run>,
    /// The files among those of which the ledger says nothing.
    unledgered: HashSet<FileId>,
    /// As [`Run::find`] gives it, for the append that is about to be made.
    found: Option<(u64, usize)>,
    /// The size of a file before an append that waits to be repeated.
    failed_at: Option<u64>,
}

impl Appends {
    fn made(&self, rank: u32, file: FileId) -> u64 {
        self.made.get(&file).and_then(|ranks| ranks.get(&rank)).copied().unwrap_or(0)
    }

    /// Takes over the `runs` that earlier launchers have announced for `file`. False if another program's bytes could pass for
    /// one of those appends, or if that has taken some away.
    pub fn inherit(&mut self, runs: &[&Run], file: &File) -> bool {
        let found = file.metadata().ok();
        for run in runs {
            let progress = run.scope.progress_at(&link_to(file));
            self.unledgered.extend(progress.is_none().then_some(run.file));
            let to = progress.map_or(run.to, |it| run.from + it.made + it.begun.map_or(0, |it| it.length));
            let scope = run.scope.with_made(progress.filter(|it| it.begun.is_none()).map(|it| it.made));
            let end = found.as_ref().map_or(run.end, |it| run.end.min(it.len()));
            self.supersede(run);
            self.inherited.extend((run.from < to).then_some(Run { to, end, scope, ..**run }));
        }
        let is_clear =
            |(first, last): (&&Run, &&Run)| found.is_some_and(|it| last.is_undisturbed(file, &it, first.start));
        runs.first().zip(runs.last()).is_none_or(is_clear)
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
        scope: impl FnOnce() -> Scope,
    ) -> Result<Option<Run>> {
        let (from, length) = (self.made(rank, id), bytes.len() as u64);
        let size = file.metadata().map_or(0, |it| it.len());
        let run = self.inherited.iter().find(|run| (run.rank, run.file) == (rank, id));
        let found = run.map_or(Ok(None), |run| run.find(file, bytes));
        self.found = if force { found.unwrap_or(None) } else { found? };
        // Another program has appended before those bytes, and they may be a part of what it has.
        let is_displaced = run.zip(self.found).is_some_and(|(run, (at, _))| at != run.start);
        if is_displaced && self.unledgered.contains(&id) && !force {
            return Err(Errno::NOTRECOVERABLE);
        }
        let is_covered = match self.found {
            Some((_, count)) => count == bytes.len(),
            None => self.is_announced(rank, id, bytes),
        };
        let (start, to) = (self.found.map_or(size, |(at, _)| at), from + length);
        Ok((!is_covered).then(|| Run { rank, file: id, scope: scope(), from, to, start, end: u64::MAX }))
    }

    /// Whether a run that is on record has room for the `bytes` that `rank` is about to append.
    pub fn is_announced(&self, rank: u32, file: FileId, bytes: &[u8]) -> bool {
        let end = self.made(rank, file) + bytes.len() as u64;
        self.announced.get(&file).is_some_and(|(run, slot)| run.rank == rank && end <= run.to && slot.is_fresh())
    }

    /// For when `run` is on record.
    pub fn note_announced(&mut self, run: Run, slot: Slot) {
        self.supersede(&run);
        self.announced.insert(run.file, (run, slot));
    }

    /// For the append that has been prepared. None if the last launcher has made it.
    pub fn call(&self, rank: u32, id: FileId, bytes: &[u8]) -> Option<Call> {
        let (run, slot) = self.announced.get(&id).filter(|_| self.found.is_none_or(|it| it.1 < bytes.len()))?;
        let (made, length) = (self.made(rank, id) - run.from, bytes.len() as u64);
        Some(Call { slot: *slot, made, length, effect: Effect::Write })
    }

    /// Appends what the file lacks of `bytes`, and returns where they end.
    pub fn make(&mut self, rank: u32, (file, id): (&File, FileId), bytes: &[u8], ledger: &mut Ledger) -> Result<u64> {
        let (at, count) = self.found.take().unwrap_or_default();
        if count > 0 {
            disk::write_again(file, [(at, &bytes[..count])])?;
        }
        let is_whole = count > 0 && count == bytes.len();
        let rest = &bytes[count..];
        let append = || disk::append(file, rest, &mut self.failed_at);
        let end = if is_whole {
            at + count as u64
        } else {
            ledger.follow_write(file, SeekFrom::End(0), rest.len(), append)?
        };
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
            run.scope = run.scope.with_made(run.scope.progress.map(|_| run.to - run.from));
            is_open(run.file)
        });
        (self.made, self.announced, self.inherited) = (HashMap::new(), HashMap::new(), runs.clone());
        runs
    }
}
