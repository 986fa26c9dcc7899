//! Where the time of a job goes, for a measurement of goodput. It follows the first job, and only with [`Hardware`](crate::Hardware).

use holdfast_protocol::cluster::{JobLogEntry, LogEntry};
use holdfast_protocol::{MachineId, Millis, Rank};
use std::collections::BTreeMap;

use crate::check::Sight;

/// A keeper that waits for room says so at least this often.
const WAITING_EVERY: Millis = 500;
/// The marks that begin so are listed in the timeline.
const CAUSES: [&str; 4] =
    ["a save is given up", "a rank stops waiting", "a rank has lost all", "a generation is ordered"];

/// How long the ranks of one lost machine have stood still or repeated their work. The slowest rank counts for each step.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stall {
    pub at: Millis,
    /// Until the machine was given up; from then until its ranks had processes; and until those were as far as before.
    pub detect: Millis,
    pub restore: Millis,
    pub replay: Millis,
    /// How long before the loss the restored checkpoint was taken.
    pub age: Millis,
}

impl Stall {
    pub fn length(&self) -> Millis {
        self.detect + self.restore + self.replay
    }
}

#[derive(Debug, Default)]
pub struct Account {
    pub stalls: Vec<Stall>,
    /// For how long each rank that moved has stood still.
    pub moves: Vec<Millis>,
    /// When generations were committed in memory, and when on the disks.
    pub generations: Vec<Millis>,
    pub saves: Vec<Millis>,
    /// For how long some keeper has waited for room.
    pub without_room: Millis,
    /// What has happened when.
    pub timeline: Vec<(Millis, String)>,
    ranks: BTreeMap<Rank, Course>,
    /// The machines that have died with ranks, and their places among the stalls.
    lost: BTreeMap<MachineId, usize>,
    waited_at: Millis,
}

/// One rank's way so far.
#[derive(Debug, Default)]
struct Course {
    machine: Option<MachineId>,
    /// The most that any of its processes has reached.
    progress: u64,
    /// When it had each snapshot, by progress.
    captured: BTreeMap<u64, Millis>,
    /// The stall that it has yet to make up for.
    stall: Option<usize>,
}

impl Account {
    pub(super) fn see(&mut self, now: Millis, sight: &Sight) {
        match *sight {
            Sight::Died(machine) => self.lose(now, machine),
            Sight::Decreed { log_entry, .. } => self.follow(now, log_entry),
            Sight::Captured { parcel, progress, .. } => {
                self.ranks.entry(parcel.rank).or_default().captured.insert(progress, now);
            }
            Sight::Started { rank, machine, progress, is_second_run, .. } => {
                let course = self.ranks.entry(rank).or_default();
                let captured = course.captured.range(..=progress).next_back().map_or(0, |(_, at)| *at);
                let has_moved = course.machine.replace(machine).is_some_and(|before| before != machine);
                if let Some(stall) = course.stall.map(|index| &mut self.stalls[index]).filter(|_| !is_second_run) {
                    stall.restore = (now - stall.at).saturating_sub(stall.detect);
                    stall.age = stall.age.max(stall.at.saturating_sub(captured));
                } else if has_moved {
                    self.moves.push(now - captured);
                }
            }
            Sight::Ran { rank, progress, .. } => self.run(now, rank, progress),
            _ => {}
        }
    }

    pub(super) fn note_mark(&mut self, now: Millis, name: &str) {
        let is_new = || self.timeline.last().is_none_or(|(_, last)| last != name);
        if CAUSES.iter().any(|cause| name.starts_with(cause)) && is_new() {
            self.timeline.push((now, name.into()));
        } else if name == "a generation waits for room in a holder's memory" {
            self.without_room += (now - std::mem::replace(&mut self.waited_at, now)).min(WAITING_EVERY);
        }
    }

    fn lose(&mut self, now: Millis, machine: MachineId) {
        let index = self.stalls.len();
        let hosted = self.ranks.iter_mut().filter(|(_, course)| course.machine == Some(machine));
        let hosted = Vec::from_iter(hosted.map(|(rank, course)| (rank, course.stall.replace(index)).0));
        if let Some(first) = hosted.first() {
            self.timeline.push((now, format!("a machine dies with {} ranks, from {first} on", hosted.len())));
            self.lost.insert(machine, index);
            self.stalls.push(Stall { at: now, ..Stall::default() });
        }
    }

    fn run(&mut self, now: Millis, rank: Rank, progress: u64) {
        let course = self.ranks.entry(rank).or_default();
        let is_abreast = progress >= course.progress;
        course.progress = course.progress.max(progress);
        let Some(index) = course.stall.take_if(|_| is_abreast) else { return };
        let stall = &mut self.stalls[index];
        stall.replay = (now - stall.at).saturating_sub(stall.detect + stall.restore);
        if self.ranks.values().all(|course| course.stall != Some(index)) {
            self.timeline.push((now, format!("ranks have caught up: {stall:?}")));
        }
    }

    fn follow(&mut self, now: Millis, log_entry: &LogEntry) {
        let what = match log_entry {
            LogEntry::Lost(machine) => {
                let stall = self.lost.remove(machine).map(|index| &mut self.stalls[index]);
                return stall.into_iter().for_each(|stall| stall.detect = now - stall.at);
            }
            LogEntry::Drain(_) => "a drain begins",
            LogEntry::Left(_) => "a drain ends",
            LogEntry::Job(_, JobLogEntry::AbandonSave(_)) => "a save is to be abandoned",
            LogEntry::Job(_, JobLogEntry::Secured(_)) => "ranks are secured",
            LogEntry::Job(_, JobLogEntry::Moved { .. }) => "ranks have moved",
            LogEntry::Job(_, JobLogEntry::NextProcess { is_parked: true, .. }) => "a rank is parked",
            _ => return,
        };
        self.timeline.push((now, what.into()));
    }

    /// A log entry has taken effect as a commit, in memory or else on the disks.
    pub(super) fn committed(&mut self, now: Millis, log_entry: &LogEntry) {
        let (commits, what) = match log_entry {
            LogEntry::Job(_, JobLogEntry::Commit { .. }) => (&mut self.saves, "a generation is saved"),
            LogEntry::Job(_, JobLogEntry::CommitInMemory { saves: true, .. }) => {
                (&mut self.generations, "a generation is committed in memory, and is to be saved")
            }
            _ => (&mut self.generations, "a generation is committed in memory"),
        };
        commits.push(now);
        self.timeline.push((now, what.into()));
    }
}
