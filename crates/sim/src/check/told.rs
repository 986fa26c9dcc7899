//! Promise 3 as a user sees it: the events explain every `restored`. The rank's process was killed, or the machine that it
//! was last said to be on was said to be lost, or the launcher warned that every rank goes back. And no follower
//! starts before an event has told of it.

use holdfast_protocol::io::event::{Event, RankEvent};
use holdfast_protocol::{Epoch, JobId, MachineId, Rank};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Sight, Verdict};

#[derive(Default)]
pub(super) struct Told {
    /// Where ranks were last said to be, unless something has explained their end.
    places: FxHashMap<(JobId, Rank), (Epoch, MachineId)>,
    lost: FxHashSet<(JobId, MachineId)>,
    killed: FxHashMap<(JobId, Rank), Epoch>,
    /// The followers that have been told of, and have not started.
    announced: FxHashSet<(JobId, Rank, MachineId)>,
}

impl Told {
    pub fn see(&mut self, sight: &Sight, is_global: impl Fn(JobId) -> bool) -> Verdict {
        match *sight {
            Sight::Killed { job, rank, epoch } => {
                self.killed.entry((job, rank)).and_modify(|last| *last = epoch.max(*last)).or_insert(epoch);
            }
            Sight::Told { job, event: &Event::Rank { rank, machine, what: RankEvent::Followed { .. }, .. } } => {
                self.announced.insert((job, rank, machine));
            }
            Sight::Follows { job, rank, machine } if !self.announced.remove(&(job, rank, machine)) => {
                return Err(format!("a follower of job {job} rank {rank} starts unannounced on {machine}"));
            }
            Sight::Detached(job) | Sight::Told { job, event: Event::RolledBack(_) } => {
                self.places.retain(|(of, _), _| *of != job)
            }
            Sight::Told { job, event: &Event::Lost(machine) } => _ = self.lost.insert((job, machine)),
            Sight::Told { job, event: &Event::Rank { rank, epoch, machine, ref what } } if !is_global(job) => {
                if !matches!(what, RankEvent::Started { .. } | RankEvent::Moved { .. } | RankEvent::Restored { .. })
                    || self.places.get(&(job, rank)).is_some_and(|(known, _)| *known > epoch)
                {
                    return Ok(());
                }
                if let Some((old, host)) = self.places.insert((job, rank), (epoch, machine))
                    && matches!(what, RankEvent::Restored { .. })
                    && !self.lost.contains(&(job, host))
                    && self.killed.get(&(job, rank)).is_none_or(|killed| *killed < old)
                {
                    return Err(format!("job {job} rank {rank} is restored, but was last said to be on {host}"));
                }
            }
            _ => {}
        }
        Ok(())
    }
}
