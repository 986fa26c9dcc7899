//! A launcher's request for a last generation, and the stored terms of when a job runs.
//!
//! Every job starts at once and has no time limit, so those terms keep their defaults (journal/queue.md).

use serde::{Deserialize, Serialize};

use super::Job;
use crate::types::ids::*;

/// Part of the stored format. It is always the default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scheduling {
    needs_slots: bool,
    dependencies: Vec<Dependency>,
    wait_for_slots: Option<Millis>,
    time_limit: Option<Millis>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Dependency {
    job: JobId,
    must_succeed: bool,
}

/// A change of when a job runs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SchedulingEntry {
    /// Part of the stored format. Nobody enters it.
    WaitedForSlots,
    /// Likewise.
    Started(Millis),
    /// A later generation is to be ordered at once. The launcher archives that, and ends the job.
    Stop { after: Generation },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Awaited {
    Dependency(JobId),
    EarlierJob(JobId),
    Slots(u64),
    Machines(u64),
}

/// Whether a job is to stop. The private fields are part of the stored format, and keep their defaults.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SchedulingState {
    awaited: Option<Awaited>,
    has_waited_for_slots: bool,
    started_at: Option<Millis>,
    pub stop_after: Option<Generation>,
}

impl SchedulingState {
    pub(super) fn apply(&mut self, entry: SchedulingEntry) {
        if let SchedulingEntry::Stop { after } = entry {
            self.stop_after = self.stop_after.max(Some(after));
        }
    }
}

impl Job {
    pub(crate) fn wants_last_generation(&self) -> bool {
        self.scheduling.stop_after >= Some(self.generation)
    }
}
