//! Promise 5: below its minimum of machines, or without a majority of coordinators, a job pauses and says so.

use holdfast_protocol::cluster::{JobLogEntry, LogEntry};
use holdfast_protocol::io::event::Event;
use holdfast_protocol::{JobId, MachineId, Millis};
use std::collections::BTreeMap;

use super::{Sight, Verdict};

const WITHIN: Millis = 15_000;
/// What is left of that, at least, when a majority returns.
const RECOUNT: Millis = 10_000;
/// When a machine has stood still, its ranks may run before its agent does.
const WAKING: Millis = 5;

struct Watched {
    submitter: MachineId,
    min_machines: usize,
    /// How often the user has suspended or resumed it.
    switches: u32,
    /// Since when it has had to pause.
    since: Option<Millis>,
    /// Since when it has lacked machines or a majority, whatever the user has asked for.
    short_since: Option<Millis>,
    /// Whether its launcher last said that it is paused; none if there is nobody to say so.
    says_so: Option<bool>,
    launched_at: Millis,
    ended: bool,
}

#[derive(Default)]
pub(super) struct Pause {
    jobs: BTreeMap<JobId, Watched>,
    majority: bool,
    machines: usize,
}

impl Pause {
    pub fn see(&mut self, now: Millis, sight: &Sight) -> Verdict {
        let is_due = |job: &Watched| job.since.is_some_and(|since| now > since + WITHIN);
        let is_silent = |job: &Watched| job.says_so == Some(false) && now > job.launched_at + WITHIN;
        if matches!(sight, Sight::Survey { .. } | Sight::Told { .. } | Sight::Conditions { .. })
            && let Some((job, _)) = self.jobs.iter().find(|(_, job)| is_due(job) && is_silent(job))
        {
            return Err(format!("the launcher does not say that job {job} is paused"));
        }
        match *sight {
            Sight::Conditions { majority, machines, counted } => {
                // Only a majority can find out how many machines are left, if the cluster log does not say so already.
                if majority && !self.majority {
                    for job in self.jobs.values_mut().filter(|job| counted >= job.min_machines) {
                        job.since = job.since.map(|since| since.max((now + RECOUNT).saturating_sub(WITHIN)));
                    }
                }
                (self.majority, self.machines) = (majority, machines);
            }
            Sight::Decreed { log_entry: LogEntry::Submit(spec), .. }
                if self.jobs.values().all(|job| job.submitter != spec.submitter) =>
            {
                let (submitter, min_machines) = (spec.submitter, spec.min_machines as usize);
                let job = Watched {
                    submitter,
                    min_machines,
                    switches: 0,
                    since: None,
                    short_since: None,
                    says_so: None,
                    launched_at: now,
                    ended: false,
                };
                self.jobs.insert(JobId(self.jobs.len() as u32 + 1), job);
            }
            Sight::Decreed { log_entry: &LogEntry::Job(job, JobLogEntry::Switch { switches, .. }), .. } => {
                if let Some(job) = self.jobs.get_mut(&job).filter(|job| switches == job.switches) {
                    job.switches += 1;
                    // A loss just before the user resumes it takes as long to notice as any other.
                    job.since = job.since.max(job.short_since.filter(|_| job.switches % 2 == 0));
                }
            }
            Sight::Told { job, event } => {
                let Watched { says_so, ended, launched_at, .. } = self.jobs.get_mut(&job).expect("submitted");
                if *ended {
                    return Ok(());
                }
                if says_so.is_none() {
                    *launched_at = now;
                }
                *says_so =
                    Some(matches!(event, Event::Paused(_)) || *says_so == Some(true) && *event != Event::Resumed);
                return Ok(());
            }
            Sight::Frozen { job, lasting } => {
                self.jobs.entry(job).and_modify(|job| job.launched_at = job.launched_at.max(now + lasting));
            }
            Sight::Detached(job) | Sight::Ended { job, .. } => {
                let job = self.jobs.get_mut(&job).expect("submitted");
                job.says_so = None;
                job.ended |= matches!(sight, Sight::Ended { .. });
            }
            Sight::Ran { job, rank, awake_for, .. } if is_due(&self.jobs[&job]) && awake_for > WAKING => {
                return Err(format!("job {job} should have paused {WITHIN} ms ago, but rank {rank} runs"));
            }
            _ => return Ok(()),
        }
        for job in self.jobs.values_mut() {
            let is_short = !self.majority || self.machines < job.min_machines;
            job.short_since = is_short.then(|| job.short_since.unwrap_or(now));
            let must = is_short || job.switches % 2 == 1;
            job.since = must.then(|| job.since.unwrap_or(now));
        }
        Ok(())
    }
}
