//! What a job's events must show, whatever was done to its machines.
//!
//! Events of different machines may be written in any order, so the checks compare epochs and not places in the file.

use std::collections::{BTreeMap, BTreeSet};

use crate::event::{History, Incarnation, Kind};

/// What was done to a pool on purpose.
#[derive(Clone, Debug, Default)]
pub struct Harm {
    /// Machines that were destroyed, frozen, cut off or shut down.
    pub machines: BTreeSet<String>,
    /// Ranks that were killed, with the epoch that each had.
    pub ranks: BTreeSet<(u32, u64)>,
}

/// The machines that the pool gave up although nothing was done to them.
pub fn false_alarms<'a>(history: &'a History, harm: &Harm) -> Vec<&'a str> {
    history.lost().filter(|machine| !harm.machines.contains(*machine)).collect()
}

/// Describes each broken promise in the history of a job that has finished.
pub fn broken(history: &History, harm: &Harm) -> Vec<String> {
    let mut ranks: BTreeMap<u32, Life> = BTreeMap::new();
    let mut problems = Vec::new();
    for incarnation in history.incarnations() {
        let Incarnation { rank, epoch, .. } = *incarnation;
        if ranks.entry(rank).or_default().processes.insert(epoch, incarnation).is_some() {
            problems.push(format!("rank {rank} had two processes in epoch {epoch}"));
        }
    }
    for kind in history.kinds() {
        match kind {
            Kind::Saved { rank, epoch, checkpoint, holders, .. } => {
                ranks.entry(*rank).or_default().saves.push(Save { epoch: *epoch, checkpoint: *checkpoint, holders });
            }
            Kind::Restored { incarnation: Incarnation { rank, epoch, .. }, checkpoint } => {
                ranks.entry(*rank).or_default().restores.push((*epoch, *checkpoint));
            }
            _ => {}
        }
    }

    let lost: BTreeSet<&str> = history.lost().collect();
    for (rank, life) in &ranks {
        let failed = |old: &Incarnation| lost.contains(&*old.machine) || harm.machines.contains(&old.machine);
        let killed = |old: &Incarnation| harm.ranks.contains(&(old.rank, old.epoch));
        let found = life.bad_saves().chain(life.bad_restores(|old| failed(old) || killed(old)));
        problems.extend(found.map(|problem| format!("rank {rank} {problem}")));
    }
    if history.kinds().filter(|kind| matches!(kind, Kind::Finished { .. })).count() != 1 {
        problems.push("the job did not finish exactly once".to_owned());
    }
    problems
}

struct Save<'a> {
    epoch: u64,
    checkpoint: u64,
    holders: &'a [String],
}

/// All that happened to one rank.
#[derive(Default)]
struct Life<'a> {
    processes: BTreeMap<u64, &'a Incarnation>,
    saves: Vec<Save<'a>>,
    /// Epochs and the checkpoints that they began from.
    restores: Vec<(u64, u64)>,
}

impl Life<'_> {
    fn bad_saves(&self) -> impl Iterator<Item = String> {
        self.saves.iter().enumerate().filter_map(|(index, &Save { epoch, checkpoint, holders })| {
            let owner = self.processes.get(&epoch).map(|process| &process.machine);
            let others: BTreeSet<_> = holders.iter().filter(|&holder| Some(holder) != owner).collect();
            let previous = self.saves[..index].iter().rfind(|earlier| earlier.epoch <= epoch);
            if others.len() < 2 {
                Some(format!("called checkpoint {checkpoint} saved with holders {holders:?} and owner {owner:?}"))
            } else if checkpoint == 0 || previous.is_some_and(|previous| previous.checkpoint > checkpoint) {
                Some(format!("saved checkpoint {checkpoint} out of order"))
            } else {
                None
            }
        })
    }

    fn bad_restores(&self, failed: impl Fn(&Incarnation) -> bool) -> impl Iterator<Item = String> {
        self.restores.iter().filter_map(move |&(epoch, checkpoint)| {
            let saved = self.saves.iter().filter(|save| save.epoch < epoch).map(|save| save.checkpoint).max();
            let old = self.processes.range(..epoch).next_back().map(|(_, old)| *old);
            if saved > Some(checkpoint) {
                Some(format!("went back to checkpoint {checkpoint} in epoch {epoch}, past saved {}", saved?))
            } else {
                old.filter(|old| !failed(old))
                    .map(|old| format!("was rolled back, though it survived on {}", old.machine))
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOOD: &str = r#"{"time":1,"event":"started","rank":0,"epoch":1,"machine":"a","pid":5}
{"time":2,"event":"saved","rank":0,"epoch":1,"checkpoint":1,"holders":["b","c"]}
{"time":3,"event":"saved","rank":0,"epoch":1,"checkpoint":2,"holders":["b","d"]}
{"time":4,"event":"lost","machine":"a"}
{"time":5,"event":"restored","rank":0,"epoch":2,"machine":"b","pid":6,"checkpoint":2}
{"time":6,"event":"caught_up","rank":0,"epoch":2}
{"time":7,"event":"finished","exit_code":0}"#;

    fn judge(lines: &str) -> String {
        let mut history = History::default();
        history.extend(lines);
        broken(&history, &Harm::default()).join("\n")
    }

    #[test]
    fn each_planted_breach_is_named() {
        assert_eq!(judge(GOOD), "");
        let zombie = r#""saved","rank":0,"epoch":1,"checkpoint":3,"holders":["b","c"]"#;
        for (good, bad, verdict) in [
            (r#""pid":6,"checkpoint":2"#, r#""pid":6,"checkpoint":1"#, "past saved 2"),
            (r#""caught_up","rank":0,"epoch":2"#, zombie, "past saved 3"),
            (r#"["b","c"]"#, r#"["a","c"]"#, "called checkpoint 1 saved"),
            (r#"["b","c"]"#, r#"["c","c"]"#, "called checkpoint 1 saved"),
            (r#""checkpoint":1"#, r#""checkpoint":0"#, "out of order"),
            (r#""lost","machine":"a""#, r#""lost","machine":"c""#, "though it survived"),
            (r#""epoch":2,"machine""#, r#""epoch":1,"machine""#, "two processes"),
            ("finished", "resumed", "did not finish"),
        ] {
            let found = judge(&GOOD.replace(good, bad));
            assert!(found.contains(verdict), "{bad} gave: {found}");
        }
    }
}
