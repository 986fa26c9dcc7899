//! The ranks that run on one machine and have their home on another, and which of them can wait (`round/batches.rs`).

use crate::cluster::{Job, Members};
use crate::types::ids::*;

/// What it would take to bring every running rank home.
#[derive(Default)]
pub(crate) struct PendingMoves {
    /// The most ranks that would come to one machine or leave it, for each of its cores.
    pub most_a_core: u32,
    /// How many would rejoin their neighbours. The others are to be offloaded.
    pub guests: u32,
}

impl Job {
    pub(crate) fn pending_moves(&self, members: &Members) -> PendingMoves {
        let mut pending = PendingMoves::default();
        for (machine, part) in self.posts.parts().iter() {
            let coming = (part.residents.len() - (part.hosted.len() - part.guests as usize)) as u32;
            if coming + part.guests == 0 {
                continue;
            }
            let cores = members.spec(machine).map_or(1, |spec| spec.cores.max(1));
            pending.most_a_core = pending.most_a_core.max((coming + part.guests).div_ceil(cores));
            let is_guest =
                |rank: &&Rank| self.posts[rank.0 as usize].home != Some(machine) && !self.offloaded.contains_key(rank);
            pending.guests += part.hosted.iter().filter(is_guest).count() as u32;
        }
        pending
    }

    /// Whether a move is only for the sake of the job's pace, among ranks that share cores. A rank that has one to itself at home
    /// runs at half its speed anywhere else.
    pub(crate) fn can_put_off_move(&self, members: &Members, from: MachineId, to: MachineId) -> bool {
        let shares_cores = |machine| {
            members.spec(machine).is_some_and(|spec| self.unbalanced_ranks(machine) > spec.cores.max(1) as usize)
        };
        (shares_cores(from) || shares_cores(to))
            && self.disk_limits.of.is_empty()
            && !self.has_homeless_ranks()
            && self.can_run(self.posts.hosted_by(from), &members.live[&from])
    }

    /// The load that a machine would have after the moves, in ranks. Half of an offloaded rank's stays behind, since its neighbours
    /// then reach it over the network.
    pub(crate) fn load_after_moves(&self, machine: MachineId) -> f64 {
        let (hosted, residents) = (self.posts.hosted_by(machine).len(), self.posts.residents_of(machine).len());
        if hosted <= residents {
            return residents as f64;
        }
        let offloaded = self.posts.hosted_by(machine).iter().filter(|it| self.offloaded.get(it) == Some(&machine));
        residents as f64 + offloaded.count() as f64 / 2.0
    }
}
