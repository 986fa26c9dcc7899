//! The lines of `holdfast run --events`, read by code that shares nothing with their writer.

use std::collections::BTreeMap;

use serde::Deserialize;

/// One line.
#[derive(Clone, Debug, Deserialize)]
pub struct Event {
    /// Unix seconds.
    pub time: f64,
    /// What happened.
    #[serde(flatten)]
    pub kind: Kind,
}

/// The events of `docs/events.md`, under their names there.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(tag = "event", rename_all = "snake_case")]
#[expect(missing_docs, reason = "docs/events.md describes them")]
pub enum Kind {
    Started(Incarnation),
    Saved {
        rank: u32,
        epoch: u64,
        checkpoint: u64,
        holders: Vec<String>,
        #[serde(default)]
        seconds: f64,
    },
    CheckpointedInMemory,
    Archived {
        generation: u64,
    },
    Lost {
        machine: String,
    },
    /// The epochs before this one are fenced.
    Replaced {
        rank: u32,
        epoch: u64,
    },
    Restored {
        #[serde(flatten)]
        incarnation: Incarnation,
        checkpoint: u64,
    },
    CaughtUp {
        rank: u32,
        epoch: u64,
    },
    Moved(Incarnation),
    DeferredReplay(Incarnation),
    Unparked(Incarnation),
    Fenced {
        rank: u32,
        epoch: u64,
        machine: String,
    },
    Paused {
        reason: String,
    },
    Resumed,
    /// Seconds, by cause.
    TimeSpent(BTreeMap<String, f64>),
    Finished {
        exit_code: i32,
    },
    /// Later versions may add events.
    #[serde(other)]
    Other,
}

/// One process of a rank.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[expect(missing_docs, reason = "docs/events.md describes them")]
pub struct Incarnation {
    pub rank: u32,
    pub epoch: u64,
    pub machine: String,
    pub pid: u32,
}

/// A job's events so far, in the order written.
#[derive(Clone, Debug, Default)]
pub struct History(pub Vec<Event>);

impl History {
    /// Adds whole lines of an events file.
    pub fn extend(&mut self, lines: &str) {
        let parse = |line| serde_json::from_str::<Event>(line).unwrap_or_else(|why| panic!("bad event {line}: {why}"));
        self.0.extend(lines.lines().map(parse));
    }

    /// What happened, without the times.
    pub fn kinds(&self) -> impl DoubleEndedIterator<Item = &Kind> {
        self.0.iter().map(|event| &event.kind)
    }

    /// Only the events from this Unix time on.
    pub fn since(&self, time: f64) -> History {
        History(self.0.iter().filter(|event| event.time >= time).cloned().collect())
    }

    /// Every process that any rank has had.
    pub fn incarnations(&self) -> impl Iterator<Item = &Incarnation> {
        self.kinds().filter_map(|kind| match kind {
            Kind::Started(incarnation) | Kind::Moved(incarnation) | Kind::Restored { incarnation, .. } => {
                Some(incarnation)
            }
            Kind::DeferredReplay(incarnation) | Kind::Unparked(incarnation) => Some(incarnation),
            _ => None,
        })
    }

    /// The processes that replaced failed ones.
    pub fn restorations(&self) -> impl Iterator<Item = &Incarnation> {
        self.kinds().filter_map(|kind| match kind {
            Kind::Restored { incarnation, .. } => Some(incarnation),
            _ => None,
        })
    }

    /// Each rank's newest process.
    pub fn placement(&self) -> BTreeMap<u32, &Incarnation> {
        let mut by_age: Vec<_> = self.incarnations().collect();
        by_age.sort_by_key(|incarnation| incarnation.epoch);
        by_age.into_iter().map(|incarnation| (incarnation.rank, incarnation)).collect()
    }

    /// The machine of a rank's newest process.
    pub fn machine_of(&self, rank: u32) -> String {
        self.placement().get(&rank).unwrap_or_else(|| panic!("rank {rank} has not started")).machine.clone()
    }

    /// The ranks whose newest process is on this machine.
    pub fn ranks_on(&self, machine: &str) -> Vec<u32> {
        self.placement().into_values().filter(|newest| newest.machine == machine).map(|newest| newest.rank).collect()
    }

    /// The number and holders of each rank's last saved checkpoint.
    pub fn last_saved(&self) -> BTreeMap<u32, (u64, &[String])> {
        let saves = self.kinds().filter_map(|kind| match kind {
            Kind::Saved { rank, checkpoint, holders, .. } => Some((*rank, (*checkpoint, holders.as_slice()))),
            _ => None,
        });
        saves.collect()
    }

    /// The machines that the pool has given up, once for each time.
    pub fn lost(&self) -> impl Iterator<Item = &str> {
        self.kinds().filter_map(|kind| match kind {
            Kind::Lost { machine } => Some(machine.as_str()),
            _ => None,
        })
    }

    /// The ranks whose newest process is a replacement that has not caught up.
    pub fn replaying(&self) -> Vec<&Incarnation> {
        let placement = self.placement();
        let caught_up = |&Incarnation { rank, epoch, .. }: &Incarnation| {
            self.kinds().any(|kind| *kind == Kind::CaughtUp { rank, epoch })
        };
        self.restorations().filter(|&restored| placement[&restored.rank] == restored && !caught_up(restored)).collect()
    }

    /// Why the job is paused, if it is.
    pub fn pause(&self) -> Option<&str> {
        self.kinds().rev().find_map(|kind| match kind {
            Kind::Paused { reason } => Some(Some(reason.as_str())),
            Kind::Resumed => Some(None),
            _ => None,
        })?
    }
}
