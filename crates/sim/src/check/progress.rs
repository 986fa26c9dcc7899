//! Promise 7, while a job lasts: if it makes no progress, both `status` and its launcher say so.
//!
//! Progress is new output, or a rank getting further than it has ever been. A replay does not count, or a job whose
//! machines are given up and taken back over and over would pass.

use holdfast_protocol::{JobId, Millis, Rank};
use rustc_hash::FxHashMap;

use super::{Sight, Verdict};

/// For so long in all a job may be said to be running between two steps forward. Several recoveries may follow each other in that time.
const SILENT_SECONDS: u32 = 30;

#[derive(Default)]
pub(super) struct Progress {
    furthest: FxHashMap<(JobId, Rank), u64>,
    /// When a rank last got further than ever.
    pub advanced_at: Millis,
    /// For how many seconds since the job's last progress `status`, and its launcher, have said that it runs.
    said_running: FxHashMap<JobId, [u32; 2]>,
}

impl Progress {
    pub fn see(&mut self, now: Millis, sight: &Sight) -> Verdict {
        match *sight {
            Sight::Ran { job, rank, progress, .. } => {
                let furthest = self.furthest.entry((job, rank)).or_default();
                if progress > *furthest {
                    (*furthest, self.advanced_at) = (progress, now);
                    self.said_running.remove(&job);
                }
            }
            Sight::Published { job, bytes: [_, ..], .. } => _ = self.said_running.remove(&job),
            Sight::Asked { job, status_says_running, launcher_says_running } => {
                let answers = [("status", status_says_running), ("its launcher", launcher_says_running)];
                for (seconds, (who, says_running)) in self.said_running.entry(job).or_default().iter_mut().zip(answers)
                {
                    *seconds += u32::from(says_running);
                    if *seconds > SILENT_SECONDS {
                        return Err(format!(
                            "job {job} makes no progress, and {who} has said for {seconds} s that it runs"
                        ));
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }
}
