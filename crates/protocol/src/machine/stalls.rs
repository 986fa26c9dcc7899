//! Telling the pool why a job cannot go on, when nobody has failed and so nothing else would say it.

use std::collections::BTreeMap;

use super::Machine;
use crate::ids::*;
use crate::marks::mark;
use crate::pool::{Decree, JobDecree, LauncherState, Stall};

/// A wait is reported once it has lasted this long. A failed machine is given up sooner, and a dead link is relayed.
const STALLED_AFTER: Millis = 8_000;
/// A launcher pings once a second. After this long without, a standby may take over.
const SILENT_AFTER: Millis = 5_000;
/// No more than this counts of the time between two ticks, since this machine may have stood still itself.
const TICK_MAX: Millis = 200;

/// For how long this machine has waited on behalf of one job.
#[derive(Default)]
struct Waits {
    /// The job's launcher, and the time since its last ping.
    launcher: (MachineId, Millis),
    /// The same, but no longer than since the last change of its [`LauncherState`].
    silence: (u32, Millis),
    /// The write that the disk is at, and for how long it has been.
    write: (Option<u64>, Millis),
    /// The same for the write or read of message logs.
    logs: (Option<u64>, Millis),
    /// Whether a rank waits for the archive, and for how long that has been so.
    archive: (bool, Millis),
    /// A rank that a signal has stopped, and for how long.
    stopped: (Option<Rank>, Millis),
}

#[derive(Default)]
pub(super) struct Stalls {
    waits: BTreeMap<JobId, Waits>,
    ticked_at: Millis,
}

impl Stalls {
    pub fn pinged_by(&mut self, node: MachineId) {
        let its_jobs = self.waits.values_mut().filter(|waits| waits.launcher.0 == node);
        its_jobs.for_each(|waits| (waits.launcher.1, waits.silence.1) = (0, 0));
    }
}

/// Adds to a wait if it is still for the same thing, and otherwise begins it again.
fn prolong<T: PartialEq>(wait: &mut (T, Millis), awaited: T, elapsed: Millis) -> Millis {
    let waited = if wait.0 == awaited { wait.1 + elapsed } else { 0 };
    *wait = (awaited, waited);
    waited
}

impl Machine {
    /// A job has one reported stall at a time, which only the machine that reported it takes back.
    pub(super) fn report_stalls(&mut self, now: Millis) {
        let elapsed = (now - std::mem::replace(&mut self.stalls.ticked_at, now)).min(TICK_MAX);
        let (me, mut before) = (self.spec.id, std::mem::take(&mut self.stalls.waits));
        for (id, job) in self.node.pool.running() {
            let waits = self.stalls.waits.entry(id).or_insert(before.remove(&id).unwrap_or_default());
            let write = self.shares.get(&id).and_then(|share| share.awaited_write());
            let reads = self.shares.get(&id).is_some_and(|share| share.reads_archive(job));
            let stopped = self.shares.get(&id).and_then(|share| share.quota.stopped);
            let logs = self.shares.get(&id).and_then(|share| share.quota.awaited_transfer);
            let stopped_for = prolong(&mut waits.stopped, stopped, elapsed);
            let has_part = !job.posts.hosted_by(me).is_empty() || !job.posts.held_by(me).is_empty();
            // The launcher pings a spare only once that has been given a part.
            let unpinged = if has_part { elapsed } else { 0 };
            let waited = [
                self.detector.longest_silence().map(|(waited, peer)| (waited, Stall::Link(peer))),
                write.and(Some((prolong(&mut waits.write, write, elapsed), Stall::Disk))),
                logs.and(Some((prolong(&mut waits.logs, logs, elapsed), Stall::Disk))),
                Some((prolong(&mut waits.launcher, job.launcher.1, unpinged), Stall::Launcher)),
                Some((prolong(&mut waits.archive, reads, elapsed), Stall::Archive)).filter(|_| reads),
                stopped.map(|rank| (stopped_for, Stall::Stopped(rank))),
            ];
            // The root of the tree speaks for all, or a thousand machines would propose the same.
            let is_root = job.roster.first() == Some(&me);
            let silence = prolong(&mut waits.silence, job.launcher_changes, if is_root { elapsed } else { 0 });
            if is_root && silence >= SILENT_AFTER && job.launcher_state == LauncherState::Heard {
                let silent = JobDecree::Launcher { changes: job.launcher_changes, state: LauncherState::Silent };
                self.node.outbox.proposals.push(Decree::Job(id, silent));
            }
            // A recovery from the disks also needs machines that have no part yet, and which the launcher does not ping.
            let counts = |stall| has_part || stall == Stall::Disk && job.inventory_of(me).is_some();
            let longest =
                waited.into_iter().flatten().find(|&(waited, stall)| waited >= STALLED_AFTER && counts(stall));
            let stall = longest.map(|(_, stall)| stall);
            // All may have the same to report, so each waits for its turn.
            let turn = || job.turn_at_ledger() * (me.0 >> 56) / 256;
            let is_news = match job.stall {
                Some((by, reported)) => by == me && stall != Some(reported),
                None => longest.is_some_and(|(waited, _)| waited >= STALLED_AFTER + turn()),
            };
            if is_news {
                mark("a machine reports a stall, or its end");
                self.node.outbox.proposals.push(Decree::Job(id, JobDecree::Stalled { by: me, stall }));
            }
        }
    }
}
