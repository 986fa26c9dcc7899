//! Whether this virtual machine is likely to stand still, so that others should wait longer for it (journal/detection.md).
//!
//! Such a machine's kernel falls silent too, as if it were gone. But that happens amid bulk transfers and first touches of memory,
//! which show beforehand as system and stolen time.

use holdfast_protocol::Millis;

use crate::procfs;

const SAMPLE_EVERY: Millis = 200;
/// In percent of the time: the kernel's and the hypervisor's together, and the hypervisor's alone.
const OUTSIDE_PROGRAMS: u64 = 50;
const STOLEN: u64 = 5;
/// A sample has only 20 ticks a core, and any exchange of messages may fill one. So the grace grows so many times as fast as strain
/// lasts, between these bounds, and shrinks with the time without any.
const GROWTH: Millis = 4;
const GRACE: (Millis, Millis) = (800, 4_000);
/// The least is asked for until so long after any strain.
const REMEMBERED: Millis = 2_000;

#[derive(Default)]
pub(crate) struct Strain {
    /// When the first line of `/proc/stat` was last read, and its ticks.
    sampled: Option<(Millis, [u64; 8])>,
    until: Millis,
    grace: Millis,
}

impl Strain {
    /// The silence that others should allow this machine now.
    pub fn grace(&mut self, now: Millis) -> Millis {
        if self.sampled.is_none_or(|(at, _)| now >= at + SAMPLE_EVERY) {
            self.observe(&procfs::read_start("/proc/stat").unwrap_or_default(), now);
        }
        self.grace.max(if now < self.until { GRACE.0 } else { 0 })
    }

    fn observe(&mut self, stat: &str, now: Millis) {
        let mut fields = stat.split_whitespace().skip(1).map_while(|field| field.parse().ok());
        let ticks: [u64; 8] = std::array::from_fn(|_| fields.next().unwrap_or(0));
        let Some((since, before)) = self.sampled.replace((now, ticks)) else { return };
        let passed: [u64; 8] = std::array::from_fn(|at| ticks[at].saturating_sub(before[at]));
        let ([_, _, system, _, _, irq, softirq, stolen], all) = (passed, passed.iter().sum::<u64>().max(1));
        if 100 * stolen >= STOLEN * all && 100 * (system + irq + softirq + stolen) > OUTSIDE_PROGRAMS * all {
            (self.until, self.grace) = (now + REMEMBERED, GRACE.1.min(self.grace + GROWTH * (now - since)));
        } else {
            self.grace = self.grace.saturating_sub(now - since);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_strain_that_lasts_earns_the_whole_grace() {
        let after = |samples: &str| {
            let (mut strain, mut strained) = (Strain::default(), 0);
            for (at, sample) in (0..).zip(samples.chars()) {
                strained += u64::from(sample == '#');
                let (user, outside) = (20 * (at - strained), 10 * strained);
                strain.observe(&format!("cpu  {user} 0 {outside} 0 0 0 0 {outside}"), at * SAMPLE_EVERY);
            }
            strain.grace((samples.len() as Millis - 1) * SAMPLE_EVERY)
        };
        let histories = [".#....#....#....#.....", ".#..........", ".#####", ".#.#.#.#.#.#.#", ".########....."];
        assert_eq!(histories.map(after), [800, 0, 4_000, 4_000, 3_000]);
    }

    #[test]
    fn it_takes_both_system_and_stolen_time() {
        for (ticks, is_strained) in
            [("4 0 9 2 0 0 1 4", true), ("15 0 1 0 0 0 0 4", false), ("2 0 18 0 0 0 0 0", false), ("", false)]
        {
            let mut strain = Strain::default();
            strain.observe("cpu  0 0 0 0 0 0 0 0 0 0\ncpu0 0", 0);
            strain.observe(&format!("cpu  {ticks}\ncpu0 7"), 200);
            assert_eq!(strain.grace(300) > 0, is_strained, "{ticks}");
        }
    }
}
