//! Ends a job once all that its ranks have written is published and durable.

use std::time::{Duration, Instant, SystemTime};

use holdfast_protocol::cluster::Ending;
use holdfast_protocol::{Lane, Stream};

use super::Session;
use crate::diary::Diary;
use crate::fence::Guard;

/// How long an abort waits for the writes of a rank that does not answer, because it is lost or replays.
const LAST_WRITES: Duration = Duration::from_secs(10);

impl Session {
    pub(super) fn look_for_the_end(&mut self) {
        let Some(size) = self.launcher.job().map(|(_, job)| job.spec.size) else { return };
        let published = |from, lane| self.tapes.published(Stream::to_launcher(from, lane));
        for (&rank, exit) in &self.exits.unpublished {
            let printed = exit.ends.iter().find(|(lane, _)| *lane == Lane::Stdout).map_or(0, |(_, end)| *end);
            let rest = self
                .archive_publisher
                .as_mut()
                .and_then(|archive_publisher| archive_publisher.echoes.finish(rank.0, printed));
            rest.into_iter().for_each(|rest| self.stdout.lines.push(rank.0, &rest));
            for &(lane, end) in &exit.ends {
                let lines = match lane {
                    Lane::Stdout => &mut self.stdout.lines,
                    Lane::Stderr => &mut self.stderr.lines,
                    _ => continue,
                };
                // The rank's last line has no end.
                if published(rank, lane) + lines.held(rank.0) as u64 >= end {
                    lines.finish(rank.0);
                }
            }
        }
        let now = Instant::now();
        self.exits.settle(published, now);
        if self.launcher.is_output_stuck(self.millis()) {
            self.exits.abort_without_output(now);
        }
        self.launcher.take_failing().into_iter().for_each(|ending| self.exits.fail(ending, now));
        let served = self.files.is_idle() && self.shortage.requests.is_empty() && self.stderr.has_run_dry(now);
        if let Some(ending) = self.exits.ending(size, served, now).filter(|_| self.launcher.ending().is_none())
            && if self.exits.is_aborted() { self.has_last_writes(now) } else { !self.files.awaits_background() }
        {
            let ending = self.files.broken_lock().filter(|_| ending.code == 0).map_or(ending, |name| {
                Ending::failure(format!(
                    "another process has had a rank's lock on {name}, so updates of it may be lost"
                ))
            });
            let flaw = self.files.flaw().filter(|_| ending.code == 0);
            self.files.suspect_children();
            // The pool deletes the checkpoints at once. What no commit has synced, the ranks have forgotten.
            match self.make_durable() {
                Ok(()) => match flaw.map_or(ending, Ending::failure) {
                    ending @ Ending { code: 0, .. } => self.launcher.finish(ending),
                    ending => self.end(ending),
                },
                Err(reason) => self.end(Ending::failure(format!("{reason}; put that right and run the job again"))),
            }
        }
    }

    /// Whether all has been written that ranks wrote before an abort or a crash. Files that they had closed are whole in any case.
    fn has_last_writes(&mut self, now: Instant) -> bool {
        if self.flushing_since.is_none() {
            self.flushing_since = Some(now);
            self.files.flush_writers();
            self.remote.wake();
        }
        // One that has ended amid its replay would never answer.
        let ranks = &self.files.unflushed() - &self.exits.done;
        let is_late = self.flushing_since.is_some_and(|since| now >= since + LAST_WRITES);
        if let Some(rank) = ranks.first().filter(|_| is_late) {
            let count = ranks.len();
            self.chronicle.warn(format!("the open files of {count} ranks, such as {rank}, may lack their last writes"));
        }
        let is_never_released = || self.exits.aborted_by.is_some_and(|rank| self.launcher.is_unchecked(rank));
        let has_all = if self.withheld.is_empty() { ranks.is_empty() } else { is_never_released() };
        is_late || has_all && self.shortage.is_over(&self.files)
    }

    /// For a job that has ended, perhaps before its replays were checked.
    pub(super) fn tell_of_unchecked(&mut self) {
        if !self.withheld.is_empty() {
            self.chronicle.warn("the job's last output is left out, since a replay had not been checked".into());
        }
        if !self.launcher.may_publish() {
            // After an `attach`, a replay may have begun at any time.
            let earliest = self.wanted.map_or(SystemTime::now() - self.began.elapsed(), |_| SystemTime::UNIX_EPOCH);
            let writes = self.files.unchecked_writes(self.withheld.checked_until.unwrap_or(earliest));
            writes.into_iter().for_each(|it| self.chronicle.warn(it));
        }
    }

    pub(super) fn tell_of_halt(&mut self) {
        let how = self.how_to_go_back.as_ref().filter(|_| self.launcher.why_halted().is_some());
        if !std::mem::replace(&mut self.has_told_of_halt, how.is_some()) {
            how.into_iter()
                .for_each(|how| self.chronicle.warn(format!("the job has halted with all that it has; {how}")));
        }
    }

    /// Fences the processes that the job may have left behind, which a pool that ends with this session does not.
    pub(super) fn leave_files(&mut self, ending: &Ending) {
        let (Some(lease), _guard) = (&self.lease, Guard::enter()) else { return };
        // The copy would take a file from under the next job.
        if !lease.is_long_over() || self.launcher.ending() == Some(ending) {
            self.files.fence_grants().into_iter().for_each(|failure| self.chronicle.warn(failure));
        }
        self.diary.take().into_iter().for_each(Diary::discard);
    }

    /// Syncs the job's files, as far as no commit has.
    pub(super) fn make_durable(&mut self) -> Result<(), String> {
        let _guard = Guard::enter();
        // A file server dates a write as it arrives.
        self.files.sync().inspect(|()| self.files.note_change())
    }
}
