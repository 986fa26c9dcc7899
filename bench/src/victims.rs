//! Which machine of a small pool is lost next, if it stands for one of thousands.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_testbed::event::{History, Kind};

/// Among thousands, a loss nearly always takes a machine with ranks, and hardly ever one whose triple is still short of copies.
pub struct Victims {
    /// Of an earlier job in the same pool, which shows the triples before this one has been saved.
    rehearsal: History,
    /// Seconds for which a triple is spared, and the time at which each rank's was last struck.
    spare_for: f64,
    struck: BTreeMap<u32, Duration>,
}

impl Victims {
    pub fn new(rehearsal: History, spare_for: f64) -> Victims {
        Victims { rehearsal, spare_for, struck: BTreeMap::new() }
    }

    /// One of the `machines` with ranks, from the triple that was struck longest ago. None while all of them are spared.
    pub fn choose(
        &mut self,
        machines: Vec<String>,
        history: &History,
        now: Duration,
        random: &mut fastrand::Rng,
    ) -> Option<String> {
        let last_struck =
            |machine: &String| history.ranks_on(machine).iter().map(|rank| self.struck.get(rank).copied()).max();
        let is_open = |struck: &Option<Duration>| struck.is_none_or(|at| (now - at).as_secs_f64() >= self.spare_for);
        let earliest = machines.iter().filter_map(last_struck).min().filter(is_open)?;
        let victim =
            random.choice(Vec::from_iter(machines.into_iter().filter(|it| last_struck(it) == Some(earliest))))?;
        let triples = history.ranks_on(&victim).into_iter().flat_map(|rank| triple_of(rank, &self.rehearsal));
        self.struck.extend(triples.map(|rank| (rank, now)));
        Some(victim)
    }
}

/// The ranks that began on its machine or on its first holders. Whoever inherits ranks inherits their place in a triple.
fn triple_of(rank: u32, history: &History) -> BTreeSet<u32> {
    let started = || history.kinds().filter_map(|kind| if let Kind::Started(it) = kind { Some(it) } else { None });
    let holders = history.kinds().find_map(|kind| match kind {
        Kind::Saved { rank: of, holders, .. } if *of == rank => Some(holders),
        _ => None,
    });
    let first_host = started().find(|it| it.rank == rank).map(|it| &it.machine);
    let machines = Vec::from_iter(holders.into_iter().flatten().chain(first_host));
    started().filter(|it| machines.contains(&&it.machine)).map(|it| it.rank).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn triples_are_struck_in_turn_and_spares_never() {
        let mut history = History::default();
        for rank in 0..6 {
            let [one, other] = [1, 2].map(|step| rank / 3 * 3 + (rank + step) % 3);
            history.extend(&format!(
                r#"{{"time":0,"event":"started","rank":{rank},"epoch":1,"machine":"{rank}","pid":5}}
{{"time":1,"event":"saved","rank":{rank},"epoch":1,"checkpoint":1,"holders":["{one}","{other}"]}}"#
            ));
        }
        let (machines, mut random) = (Vec::from_iter((0..9).map(|it| it.to_string())), fastrand::Rng::with_seed(1));
        let mut victims = Victims::new(history.clone(), 10.0);
        let mut choose = |at| victims.choose(machines.clone(), &history, Duration::from_secs(at), &mut random);
        let triples = Vec::from_iter((0..20).map(|turn| choose(5 * turn).unwrap().parse::<u32>().unwrap() / 3));
        assert!(triples.windows(2).all(|triples| triples[0] + triples[1] == 1));
        assert_eq!(choose(99), None);
    }
}
