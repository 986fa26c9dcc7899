//! How much time a job's machines have to spare. All ranks wait for the slowest, so the others idle.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

use crate::host::Processes;
use crate::ids::*;

/// So many are listed at each end, so that a tally is no longer in a larger job.
const AT_EACH_END: usize = 64;
/// A machine's speed wavers within seconds, but over a minute the slow stay slow (journal/balancing.md).
const LEAST_SEEN: f64 = 10_000.0;
const REMEMBERED: f64 = 90_000.0;
const SAMPLE_EVERY: Millis = 1_000;
/// A rank dominates its machine if it computes so many times as much as the others there do on average, and takes
/// at least this share of a core.
const DOMINANT: f64 = 4.0;
const DOMINANT_SHARE_MIN: f64 = 0.15;

/// A rank that would make any machine the busiest, and its share of this one's work in percent.
pub(crate) type Dominant = Option<(Rank, u8)>;

/// The share of the time, in percent, for which some machines' cores are idle.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Slacks {
    /// The idlest first. Those in the middle are left out of a long list.
    listed: Vec<(u8, MachineId, Dominant)>,
    total: u32,
    count: u32,
}

impl Slacks {
    pub(crate) fn of(machine: MachineId, slack: u8, dominant: Dominant) -> Slacks {
        Slacks { listed: vec![(slack, machine, dominant)], total: slack.into(), count: 1 }
    }

    pub(crate) fn dominant(&self, machine: MachineId) -> Dominant {
        self.listed.iter().find(|(_, listed, _)| *listed == machine)?.2
    }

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
        self.listed.iter().map(|(slack, machine, _)| (*machine, u32::from(*slack).min(100)))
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
            all.merge(&Slacks::of(machine, slack, None));
        }
        all
    }
}

/// A share of the time, in which older samples count for less.
#[derive(Clone, Copy, Default)]
struct Average {
    part: f64,
    seen: f64,
}

impl Average {
    fn add(&mut self, part: f64, elapsed: f64) {
        let kept = ((REMEMBERED - elapsed) / self.seen.max(1.0)).clamp(0.0, 1.0);
        (self.part, self.seen) = (self.part * kept + part, self.seen * kept + elapsed);
    }

    fn share(&self) -> f64 {
        self.part / self.seen.max(1.0)
    }
}

/// How busy each rank has lately kept one machine, between recoveries and generations.
#[derive(Default)]
pub(crate) struct SlackMeter {
    /// How busy the cores were for each rank but a dominant one, and for that. The work on their messages is included.
    busy_a_rank: Average,
    dominant: Option<(Rank, Average)>,
    /// When the last sample was taken, and the idle time until then.
    sampled: Option<(Millis, Millis)>,
    ranks: BTreeMap<Rank, RankLoad>,
}

/// How much of a core one rank takes.
#[derive(Default)]
struct RankLoad {
    /// Its processor time at the last sample.
    computed_so_far: Millis,
    computed: Average,
}

impl SlackMeter {
    /// `ranks` is empty while the runtime disturbs the job, since that time says nothing of the program. If this ends
    /// a sample, it returns for how long each core was busy in that, and for how long the ranks together computed.
    pub fn sample(
        &mut self,
        now: Millis,
        ranks: impl ExactSizeIterator<Item = Rank>,
        host: &dyn Processes,
    ) -> Option<(Millis, Millis)> {
        let count = ranks.len();
        if !self.sampled.map_or(count > 0, |(at, _)| count != self.ranks.len() || now >= at + SAMPLE_EVERY) {
            return None;
        }
        let idle = host.idle_time();
        let last = std::mem::replace(&mut self.sampled, (count > 0).then_some((now, idle))).filter(|(at, _)| *at < now);
        let sample = last.map(|(at, idle_before)| {
            let (elapsed, mut computed) = (now - at, 0);
            for (rank, load) in &mut self.ranks {
                let lately = host.rank_time(*rank).saturating_sub(load.computed_so_far);
                load.computed.add(lately as f64, elapsed as f64);
                (load.computed_so_far, computed) = (load.computed_so_far + lately, computed + lately);
            }
            let busy = elapsed.saturating_sub(idle.saturating_sub(idle_before));
            self.note(elapsed as f64, busy as f64);
            (busy, computed)
        });
        if count > 0 {
            let mut before = std::mem::take(&mut self.ranks);
            for rank in ranks {
                let known = before.remove(&rank);
                let so_far = known.as_ref().filter(|_| sample.is_some()).map(|load| load.computed_so_far);
                let computed_so_far = so_far.unwrap_or_else(|| host.rank_time(rank));
                self.ranks.insert(rank, RankLoad { computed_so_far, ..known.unwrap_or_default() });
            }
        }
        sample
    }

    /// A dominant rank, and its part of what the ranks compute.
    fn find_dominant(&self) -> Option<(Rank, f64)> {
        let shares = || self.ranks.iter().map(|(rank, load)| (*rank, load.computed.share()));
        let (rank, most) = shares().max_by(|a, b| a.1.total_cmp(&b.1)).filter(|_| self.ranks.len() > 1)?;
        let all: f64 = shares().map(|(_, share)| share).sum();
        let others = (all - most) / (self.ranks.len() - 1) as f64;
        (most >= DOMINANT_SHARE_MIN.max(DOMINANT * others)).then_some((rank, most / all))
    }

    fn note(&mut self, elapsed: f64, mut busy: f64) {
        let (before, mut others) = (self.dominant.take(), self.ranks.len());
        if let Some((rank, part)) = self.find_dominant() {
            let mut average =
                before.filter(|(known, _)| *known == rank).map(|(_, average)| average).unwrap_or_default();
            average.add(busy * part, elapsed);
            (self.dominant, busy, others) = (Some((rank, average)), busy * (1.0 - part), others - 1);
        }
        self.busy_a_rank.add(busy / others as f64, elapsed);
    }

    pub fn dominant_rank(&self) -> Option<Rank> {
        self.dominant.map(|(rank, _)| rank)
    }

    /// The thousandths of a core that the busiest of some ranks takes.
    pub fn busiest_rank(&self, counts: impl Fn(Rank) -> bool) -> u32 {
        let known = self.ranks.iter().filter(|(rank, load)| load.computed.seen >= LEAST_SEEN && counts(**rank));
        known.map(|(_, load)| (1000.0 * load.computed.share()) as u32).max().unwrap_or(0)
    }

    /// What to expect of this machine when it runs its `residents` and no others.
    pub fn report(&self, me: MachineId, residents: &[Rank]) -> Slacks {
        if self.busy_a_rank.seen < LEAST_SEEN || residents.is_empty() {
            return Slacks::default();
        }
        let dominant = self.dominant.filter(|(rank, _)| residents.contains(rank));
        let others = residents.len() - usize::from(dominant.is_some());
        let busy = self.busy_a_rank.share() * others as f64 + dominant.map_or(0.0, |(_, average)| average.share());
        let dominant = dominant.map(|(rank, average)| (rank, (100.0 * average.share() / busy) as u8));
        Slacks::of(me, (100.0 * (1.0 - busy)).round() as u8, dominant)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds a sample in which the ranks from 0 on take these shares of a core.
    fn note(meter: &mut SlackMeter, elapsed: f64, busy: f64, shares: &[f64]) {
        let load = |share: &f64| RankLoad { computed_so_far: 0, computed: Average { part: *share, seen: 1.0 } };
        meter.ranks = (0..).map(Rank).zip(shares.iter().map(load)).collect();
        meter.note(elapsed, busy);
    }

    fn slack(meter: &SlackMeter, ranks: std::ops::Range<u32>) -> Option<u32> {
        meter.report(MachineId(1), &Vec::from_iter(ranks.map(Rank))).listed().next().map(|(_, slack)| slack)
    }

    #[test]
    fn a_guest_does_not_make_its_host_look_slow_and_old_times_are_forgotten() {
        let mut meter = SlackMeter::default();
        note(&mut meter, 5_000.0, 4_000.0, &[0.2; 4]);
        assert_eq!(slack(&meter, 0..4), None);
        note(&mut meter, 5_000.0, 5_000.0, &[0.2; 5]);
        assert_eq!([4, 2, 6].map(|ranks| slack(&meter, 0..ranks)), [Some(20), Some(60), Some(0)]);
        note(&mut meter, 90_000.0, 45_000.0, &[0.1; 4]);
        assert_eq!(slack(&meter, 0..4), Some(50));
    }

    #[test]
    fn a_dominant_rank_keeps_its_machine_busy_whichever_others_leave() {
        let mut meter = SlackMeter::default();
        note(&mut meter, 10_000.0, 9_000.0, &[0.3, 0.05, 0.05, 0.05]);
        assert_eq!([0..4, 0..2, 1..4].map(|ranks| slack(&meter, ranks)), [Some(10), Some(30), Some(70)]);
    }

    #[test]
    fn a_long_list_keeps_both_ends_and_the_mean_of_all() {
        let all: Slacks = (0..1_000).map(|at| (MachineId(at), (at / 10) as u8)).collect();
        let slacks: Vec<_> = all.listed().map(|(_, slack)| slack).collect();
        assert_eq!((slacks.len(), slacks[0], slacks[127], all.mean()), (128, 99, 0, Some(49)));
    }
}
