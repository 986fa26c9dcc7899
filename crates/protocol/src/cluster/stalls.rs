//! What a job waits for, when one of its machines has been kept waiting.

use super::{Job, LauncherState, Members, Stall};
use crate::types::ids::*;

/// Why a job waits that has done nothing but recover for some time.
pub const LONG_RECOVERY: &str = "no rank computes or sends anything new, and a restore, replay or move has yet to end";

impl Stall {
    /// The other machine that is waited for.
    fn blames(self) -> Option<MachineId> {
        match self {
            Stall::Link(machine) | Stall::Save(machine) | Stall::RollCall(Some(machine)) => Some(machine),
            _ => None,
        }
    }

    pub(crate) fn is_recovery(self) -> bool {
        matches!(self, Stall::Recovery | Stall::SlowRecovery)
    }
}

impl Job {
    /// That machine has departed.
    pub(super) fn end_stall_of(&mut self, machine: MachineId) {
        let ended = self.stall.take_if(|(by, stall)| *by == machine || stall.blames() == Some(machine));
        if ended.is_some_and(|(_, stall)| stall.is_recovery()) {
            self.stall = Some((machine, Stall::SlowRecovery));
        }
    }

    /// A job has one stall at a time, which only its reporter changes, unless it names no cause and another does.
    pub(crate) fn takes_stall(&self, by: MachineId, stall: Option<Stall>) -> bool {
        let precedence = |stall| match stall {
            Stall::SlowRecovery => 0,
            Stall::RollCall(_) | Stall::Recovery => 1,
            _ => 2,
        };
        let gives_way = |old| stall.is_some_and(|it| old == Stall::SlowRecovery || precedence(old) < precedence(it));
        self.stall.is_none_or(|(reporter, old)| reporter == by || gives_way(old))
    }

    /// Why the job makes no progress: because it must [`Job::pause`], or because one of its machines is kept waiting.
    pub fn why_waiting(&self, members: &Members) -> Option<String> {
        let describe = |(by, stall)| match (members.name(by), stall) {
            (by, Stall::Link(to)) => format!("{by} cannot reach {}, directly or through others", members.name(to)),
            (name, Stall::Disk) if members.has_full_disk(by, &self.spec) => {
                format!("the disk of {name} is full; free some space")
            }
            (by, Stall::Disk) => {
                format!("the disk of {by} does not complete a write or read; repair or stop that machine")
            }
            (by, Stall::Stopped(rank)) => format!("rank {rank} on {by} has been stopped; send it SIGCONT, or kill it"),
            (by, Stall::Restore(rank)) => {
                format!("{by} fails to fetch the checkpoint of rank {rank}; see its agent's log")
            }
            (by, Stall::Save(at)) => {
                format!(
                    "{by} fails to save checkpoints at {}; repair the network, or stop that machine",
                    members.name(at)
                )
            }
            (_, Stall::Reader) => "nobody reads the launcher's output; read it, or `holdfast attach`".into(),
            (by, Stall::RollCall(Some(of))) => {
                format!("{by} waits for {} to confirm what the job has done; see that agent's log", members.name(of))
            }
            (by, Stall::RollCall(None)) => format!("{by} waits for a recovery or a write to end; see its agent's log"),
            (_, Stall::LaunchersStorage) => {
                "the launcher waits for its storage, which is busy or does not answer".into()
            }
            (_, Stall::Recovery | Stall::SlowRecovery) => LONG_RECOVERY.into(),
            (by, Stall::Spawn) => {
                format!("{by} is still starting a rank; if a mount hangs there, repair that or stop the machine")
            }
            (by, Stall::Files) => {
                format!("{by} is still fetching the job's description and program; a machine that has them must be up")
            }
            (by, Stall::Archive) => {
                format!("{by} is still reading ranks from the archive, whose store is slow or down")
            }
            (by, Stall::Launcher) => {
                format!(
                    "{by} hears nothing of the launcher, so output and files wait; if it is gone, `holdfast attach`"
                )
            }
        };
        // A job runs on without a launcher, and pauses when it no longer can.
        let stall =
            self.stall.filter(|(_, stall)| *stall != Stall::Launcher || self.launcher_state == LauncherState::Heard);
        let stall = stall.filter(|(_, stall)| *stall != Stall::SlowRecovery);
        self.pause(members).filter(|_| !self.disk_recovery_waits_for_disk()).or_else(|| stall.map(describe))
    }
}
