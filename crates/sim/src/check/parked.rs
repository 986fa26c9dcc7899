//! Promise 3 in a deferred replay: the second run stays behind the parked rank, and that goes on from where it was.

use holdfast_protocol::cluster::{JobLogEntry, LogEntry};
use holdfast_protocol::{Epoch, JobId, Offset, Rank};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Sight, Verdict};

#[derive(Default)]
pub(super) struct Parked {
    /// For each rank, the epoch and the progress of its newest process that is no second run.
    live: FxHashMap<(JobId, Rank), (Epoch, u64)>,
    second_runs: FxHashSet<(JobId, Rank, Epoch)>,
    /// The processes that have been ended on purpose.
    ended: FxHashSet<(JobId, Rank, Epoch)>,
}

impl Parked {
    pub fn see(&mut self, sight: &Sight) -> Verdict {
        match *sight {
            Sight::Started { job, rank, epoch, is_second_run: true, .. } => {
                self.second_runs.insert((job, rank, epoch));
            }
            Sight::Started { job, rank, epoch, progress, .. } => {
                let live = self.live.entry((job, rank)).or_default();
                *live = (epoch, progress).max(*live);
            }
            Sight::Ran { job, rank, epoch, progress, recorded, .. }
                if self.second_runs.contains(&(job, rank, epoch)) =>
            {
                return self.judge_second_run(job, rank, epoch, progress, recorded);
            }
            Sight::Ran { job, rank, epoch, progress, .. } => {
                let live = self.live.entry((job, rank)).or_default();
                if self.ended.contains(&(job, rank, epoch)) {
                    return Err(format!("job {job} rank {rank} runs on after it has been parked"));
                }
                *live = (epoch, progress).max(*live);
            }
            Sight::Decreed { log_entry: &LogEntry::Job(job, JobLogEntry::NextProcess { rank, epoch, .. }), .. } => {
                self.ended.insert((job, rank, epoch));
            }
            _ => {}
        }
        Ok(())
    }

    fn judge_second_run(&self, job: JobId, rank: Rank, epoch: Epoch, progress: u64, recorded: Offset) -> Verdict {
        // Its machine may have been given up since.
        let Some(&(_, parked)) = self.live.get(&(job, rank)).filter(|(live, _)| *live < epoch) else { return Ok(()) };
        if progress > parked || recorded > 0 {
            return Err(format!("the second run of job {job} rank {rank} goes beyond {parked}, where that is parked"));
        }
        Ok(())
    }
}
