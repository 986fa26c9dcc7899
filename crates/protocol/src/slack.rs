//! How much time a job's machines have to spare. All ranks wait for the slowest, so the others idle.

use serde::{Deserialize, Serialize};

use crate::ids::*;

/// So many are listed at each end, so that a tally is no longer in a larger job.
const AT_EACH_END: usize = 64;
/// A machine's speed wavers within seconds, but over a minute the slow stay slow (journal/balancing.md).
const LEAST_SEEN: f64 = 10_000.0;
const REMEMBERED: f64 = 90_000.0;
const SAMPLE_EVERY: Millis = 1_000;

/// The share of the time, in percent, for which some machines' cores are idle.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Slacks {
    /// The idlest first. Those in the middle are left out of a long list.
    listed: Vec<(u8, MachineId)>,
    total: u32,
    count: u32,
}

impl Slacks {
    pub(crate) fn merge(&mut self, other: &Slacks) {
        (self.total, self.count) = (self.total.saturating_add(other.total), self.count.saturating_add(other.count));
        self.listed.extend(&other.listed);
        self.listed.sort_by(|a, b| b.cmp(a));
        if self.listed.len() > 2 * AT_EACH_END {
            self.listed.drain(AT_EACH_END..self.listed.len() - AT_EACH_END);
        }
    }

    /// The idlest first.
    pub(crate) fn listed(&self) -> impl Iterator<Item = (MachineId, u32)> {
        self.listed.iter().map(|(slack, machine)| (*machine, u32::from(*slack).min(100)))
    }

    pub(crate) fn idlest(&self) -> impl Iterator<Item = MachineId> {
        self.listed().take(AT_EACH_END).map(|(machine, _)| machine)
    }

    pub(crate) fn mean(&self) -> Option<u32> {
        self.total.checked_div(self.count).map(|mean| mean.min(100))
    }
}

impl FromIterator<(MachineId, u8)> for Slacks {
    fn from_iter<I: IntoIterator<Item = (MachineId, u8)>>(machines: I) -> Slacks {
        let mut all = Slacks::default();
        for (machine, slack) in machines {
            all.merge(&Slacks { listed: vec![(slack, machine)], total: slack.into(), count: 1 });
        }
        all
    }
}

/// How busy each rank has lately kept one machine, between recoveries and generations.
#[derive(Default)]
pub(crate) struct SlackMeter {
    seen: f64,
    /// The time for which the cores were busy, over the number of ranks then.
    busy_a_rank: f64,
    /// The time, the idle time so far and the number of ranks, at the last sample.
    sampled: Option<(Millis, Millis, usize)>,
}

impl SlackMeter {
    /// `ranks` is zero while the runtime disturbs the job, since that time says nothing of the program.
    pub fn sample(&mut self, now: Millis, ranks: usize, idle_so_far: impl FnOnce() -> Millis) {
        let is_due = |(at, _, then): (Millis, Millis, usize)| ranks != then || now >= at + SAMPLE_EVERY;
        if self.sampled.map_or(ranks > 0, is_due) {
            let idle = idle_so_far();
            if let Some((at, before, ranks)) = self.sampled.filter(|(at, ..)| *at < now) {
                self.note(now - at, idle.saturating_sub(before), ranks);
            }
            self.sampled = (ranks > 0).then_some((now, idle, ranks));
        }
    }

    fn note(&mut self, elapsed: Millis, idle: Millis, ranks: usize) {
        let kept = ((REMEMBERED - elapsed as f64) / self.seen.max(1.0)).clamp(0.0, 1.0);
        self.seen = self.seen * kept + elapsed as f64;
        self.busy_a_rank = self.busy_a_rank * kept + elapsed.saturating_sub(idle) as f64 / ranks as f64;
    }

    /// The slack to expect with so many ranks.
    pub fn with(&self, ranks: usize) -> Option<u8> {
        let busy = self.busy_a_rank * ranks as f64 / self.seen;
        (self.seen >= LEAST_SEEN && ranks > 0).then(|| (100.0 * (1.0 - busy)).round() as u8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guest_does_not_make_its_host_look_slow_and_old_times_are_forgotten() {
        let mut meter = SlackMeter::default();
        meter.note(5_000, 1_000, 4);
        assert_eq!(meter.with(4), None);
        meter.note(5_000, 0, 5);
        assert_eq!([4, 2, 6].map(|ranks| meter.with(ranks)), [Some(20), Some(60), Some(0)]);
        meter.note(90_000, 45_000, 4);
        assert_eq!(meter.with(4), Some(50));
    }

    #[test]
    fn a_long_list_keeps_both_ends_and_the_mean_of_all() {
        let all: Slacks = (0..1_000).map(|at| (MachineId(at), (at / 10) as u8)).collect();
        let slacks: Vec<_> = all.listed().map(|(_, slack)| slack).collect();
        assert_eq!((slacks.len(), slacks[0], slacks[127], all.mean()), (128, 99, 0, Some(49)));
    }
}
