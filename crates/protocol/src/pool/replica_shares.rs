//! Machines that are slow at checkpoints hold fewer replicas, and quick ones more. They also send their own checkpoints
//! only once (journal/balancing.md).
//!
//! A wave that stops the job lasts until the last machine has sent and received its copies. That need not be one that
//! computes slowly, so only the waves themselves tell.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::MachineId;
use crate::slack::Slacks;

/// How busy a machine must have been in a wave to be relieved, in percent of the mean.
const SLOW: u32 = 125;
/// Each quarter that is passed on adds a copyset, of which there is one for three machines. So there are few.
const MACHINES_A_QUARTER: usize = 6;
/// The least and the most by which a share may differ from the usual, in quarters of that.
const LEAST: i8 = -3;
const MOST: i8 = 1;

/// How many quarters more than the usual share each machine holds. None is zero.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReplicaShares(BTreeMap<MachineId, i8>);

impl ReplicaShares {
    /// How many ranks a machine should hold where others hold the `usual` number.
    pub fn of(&self, machine: MachineId, usual: u32) -> u32 {
        usual.saturating_add_signed(i32::from(self.quarters(machine)) * (usual / 4) as i32)
    }

    pub fn is_slow(&self, machine: MachineId) -> bool {
        self.quarters(machine) < 0
    }

    fn quarters(&self, machine: MachineId) -> i8 {
        self.0.get(&machine).copied().unwrap_or(0)
    }

    fn add(&mut self, machine: MachineId, quarters: i8) {
        *self.0.entry(machine).or_default() += quarters;
        self.0.retain(|_, quarters| *quarters != 0);
    }

    pub fn forget(&mut self, machine: MachineId) {
        self.0.remove(&machine);
    }

    /// Passes a quarter from each of the busiest machines in a wave to one of the idlest.
    pub fn review(&mut self, slacks: &Slacks, machines: usize) {
        let Some(mean) = slacks.mean().map(|slack| 100 - slack) else { return };
        let busy: Vec<_> = slacks.listed().map(|(machine, slack)| (machine, 100 - slack)).collect();
        let can_give = |(machine, busy): &&_| 100 * busy > SLOW * mean && self.quarters(*machine) > LEAST;
        // Those that were slow and are no longer take their quarters back first.
        let quick = || busy.iter().filter(|(machine, busy)| *busy < mean && self.quarters(*machine) < MOST);
        let recovered = quick().filter(|(machine, busy)| self.is_slow(*machine) && SLOW * busy < 100 * mean);
        let passed_on: usize = self.0.values().map(|quarters| usize::from(quarters.min(&0).unsigned_abs())).sum();
        let left = (machines / MACHINES_A_QUARTER).saturating_sub(passed_on);
        let takers = recovered.chain(quick().filter(|(machine, _)| !self.is_slow(*machine)).take(left));
        let pairs: Vec<_> = busy.iter().rev().filter(can_give).zip(takers).collect();
        for ((slow, _), (quick, _)) in pairs {
            self.add(*slow, -1);
            self.add(*quick, 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_machine_sheds_replicas_wave_by_wave_up_to_a_limit() {
        let mut shares = ReplicaShares::default();
        let slacks: Slacks = (0..).map(MachineId).zip([0, 40, 45, 50, 55, 30]).collect();
        let mut review = || {
            shares.review(&slacks, 12);
            Vec::from_iter((0..6).map(|machine| shares.of(MachineId(machine), 32)))
        };
        assert_eq!(review(), [24, 32, 32, 32, 40, 32]);
        assert_eq!([review(), review(), review()][2], [16, 32, 32, 40, 40, 32]);
    }
}
