//! What the log entries of a loss cost every agent, by the size of the job: `cargo bench -p holdfast-protocol`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use holdfast_format::to_stored;
use holdfast_protocol::cluster::{Job, JobLogEntry, JobSpec, LogEntry, MachineSpec, Place, Pool, ReplicaReport};
use holdfast_protocol::{DiskId, JobId, MachineId};

const JOB: JobId = JobId(1);
const LOSSES: u64 = 30;
const SPARES: u64 = 4;

/// A pool, and how long each kind of log entry has taken it.
#[derive(Default)]
struct Timed {
    pool: Pool,
    times: BTreeMap<&'static str, Vec<Duration>>,
}

impl Timed {
    fn apply(&mut self, kind: &'static str, log_entry: LogEntry) {
        let began = Instant::now();
        self.pool.apply(&log_entry);
        self.times.entry(kind).or_default().push(began.elapsed());
    }

    fn job(&self) -> &Job {
        &self.pool.jobs[&JOB]
    }

    fn join(&mut self, kind: &'static str, number: u64, slots: u32) {
        let (id, name) = (MachineId(number.wrapping_mul(0x9e37_79b9_7f4a_7c15)), format!("m{number}"));
        let hardware = MachineSpec { slots, cores: 1, memory: 1 << 32, ..MachineSpec::default() };
        let spec = MachineSpec { id, process: id, disk: DiskId(number), address: name.clone(), name, ..hardware };
        self.apply(kind, LogEntry::Join(spec.into()));
    }

    fn lose(&mut self, lost: MachineId) {
        let ranks = self.job().posts.hosted_by(lost).to_vec();
        self.apply("loss", LogEntry::Lost(lost));
        let holders = ranks.iter().flat_map(|rank| self.job().posts[rank.0 as usize].wanted_holders());
        let mut witnesses: BTreeSet<_> = holders.collect();
        while let Some(witness) = witnesses.pop_first() {
            let report_replica = JobLogEntry::ReportReplica {
                lost,
                witness,
                replica_report: ReplicaReport::default(),
                piggybacks: Vec::new(),
                logs: Vec::new(),
            };
            self.apply(if witnesses.is_empty() { "verdict" } else { "testimony" }, LogEntry::Job(JOB, report_replica));
        }
        let insecure = self.job().ranks().filter(|(_, post)| !post.is_secure());
        let repairs = insecure.map(|(rank, post)| (rank, post.replica_set_version, 0)).collect();
        self.apply("repair", LogEntry::Job(JOB, JobLogEntry::Secured(repairs)));
        for rank in ranks {
            let post = &self.job().posts[rank.0 as usize];
            if let Some(to) = post.home.filter(|home| post.place != Place::On(*home)) {
                self.apply(
                    "move",
                    LogEntry::Job(JOB, JobLogEntry::Moved { ranks: vec![(rank, post.epoch)], to, depends: 0 }),
                );
            }
        }
    }
}

fn peak_memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").expect("/proc is mounted");
    status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim().into()
}

fn main() {
    println!("Median microseconds for a decree, in {LOSSES} losses");
    for (machines, slots) in [(250, 16), (1_000, 4), (1_000, 16), (1_000, 64), (2_000, 8), (2_000, 16), (10_000, 26)] {
        let mut timed = Timed::default();
        (1..=machines + SPARES).for_each(|number| timed.join("join, no job", number, slots));
        timed.apply("launch", LogEntry::Submit(JobSpec { size: machines as u32 * slots, ..JobSpec::default() }.into()));
        for loss in 1..=LOSSES {
            let hosts = timed.job().roster.iter().filter(|machine| !timed.job().posts.hosted_by(**machine).is_empty());
            timed.lose(*hosts.cycle().nth(loss as usize * 37).expect("the job has machines"));
            timed.join("arrival", machines + SPARES + loss, slots);
            let (layout, slacks) = (timed.job().layout, timed.job().roster.iter().map(|id| (*id, 30)).collect());
            let commit = JobLogEntry::Commit {
                generation: loss,
                settled: loss,
                closed: loss,
                layout,
                images: [(holdfast_protocol::Rank(0), 1 << 20)].into_iter().collect(),
            };
            timed.apply("commit", LogEntry::Job(JOB, commit));
            timed.apply(
                "rebalance",
                LogEntry::Job(JOB, JobLogEntry::Rebalance { layout, slacks, logs_are_short: true }),
            );
        }
        let medians = timed.times.into_iter().map(|(kind, mut times)| {
            times.sort();
            format!("{kind} {}", times[times.len() / 2].as_micros())
        });
        println!("{machines} machines of {slots} ranks: {}", medians.collect::<Vec<_>>().join("; "));
        println!("    {} kB stored; peak memory so far {}", to_stored(&timed.pool).len() / 1_000, peak_memory());
    }
}
