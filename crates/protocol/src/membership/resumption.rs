//! When a seat that has been restarted may vote, if no majority lives to bring it up to date.
//!
//! Its disk may be old, and nothing on it shows that. The last entries may then be on any one other seat. So it waits for
//! every seat's answer, and the seats whose logs end early never run in such numbers that they could elect one of
//! themselves. `journal/no-old-disk-votes.md` shows that waiting for fewer cannot be safe.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::cluster::{MachineSpec, Members};
use crate::marks::mark;
use crate::types::ids::{DiskId, MachineId, Millis};

/// Seats with shorter logs start this far apart, and not at all once a majority serves. So the oldest are never needed.
const TURN: Millis = 2_000;
/// A seat that has not answered again for this long may have gone on, or gone.
const ANSWER_LASTS: Millis = 10_000;

/// Begins the last part of an agent's complaint, if that names the seats that it has not heard.
pub const AWAITING: &str = "the coordinators await";

/// The last entry of a seat's Raft log. Raft elects nobody whose log ends before that of one of its voters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEnd {
    pub term: u64,
    pub index: u64,
}

/// What a machine has of the coordinators' store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum SeatState {
    #[default]
    Empty,
    /// A seat's log. Unless the seat `runs`, an earlier agent has left it.
    Log { end: LogEnd, runs: bool },
    /// The way to a site's etcd, with which any one machine can go on.
    Site,
    /// The verdict that the store has lost entries.
    Behind,
}

/// Who answers a survey, and with what.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Respondent {
    pub disk: DiskId,
    pub name: String,
    pub address: String,
    pub seat: SeatState,
}

impl Respondent {
    /// Whether it has that machine's disk, or is that machine with an emptied one.
    fn answers_for(&self, machine: &MachineSpec) -> bool {
        self.disk == machine.disk || self.name == machine.name && self.address == machine.address
    }
}

/// The machines that may have entries which these respondents lack, or may be entering more.
pub fn silent<'a>(members: &Members, heard: impl Iterator<Item = &'a Respondent> + Clone) -> Vec<MachineId> {
    let any_has = |state| heard.clone().any(|it| it.seat == state);
    unheard(members, any_has(SeatState::Site) && !any_has(SeatState::Behind), heard)
}

/// Those, and the machines on which an earlier rebuilding may have begun an era that these respondents have not heard of.
///
/// It would have retired every seat first. So one that still has its log rules that out. Otherwise any machine may be the founder.
pub fn silent_for_rebuilding<'a>(
    members: &Members,
    heard: impl Iterator<Item = &'a Respondent> + Clone,
) -> Vec<MachineId> {
    let is_seat = |it: &Respondent| members.judges().any(|id| members.live[&id].spec.disk == it.disk);
    match heard.clone().any(|it| it.seat != SeatState::Empty && is_seat(it)) {
        true => silent(members, heard),
        false => unheard(members, true, heard),
    }
}

fn unheard<'a>(members: &Members, of_all: bool, heard: impl Iterator<Item = &'a Respondent> + Clone) -> Vec<MachineId> {
    let mut machines: Vec<_> = match of_all {
        true => members.live.keys().copied().collect(),
        false => members.judges().collect(),
    };
    machines.retain(|id| !heard.clone().any(|it| it.answers_for(&members.live[id].spec)));
    machines.sort_by_key(|id| members.live[id].order());
    machines
}

/// Whether these respondents have the logs to go on without a rebuilding.
pub fn could_resume<'a>(members: &Members, heard: impl Iterator<Item = &'a Respondent> + Clone) -> bool {
    let logs = heard.clone().filter(|it| matches!(it.seat, SeatState::Log { .. })).count();
    2 * logs > members.seats.len() && heard.clone().all(|it| it.seat != SeatState::Behind)
}

/// The command by which the user declares these machines destroyed.
pub fn declaration(members: &Members, machines: &[MachineId]) -> String {
    format!("holdfast rebuild --destroyed {}", Vec::from_iter(machines.iter().map(|id| members.name(*id))).join(","))
}

/// What one agent has heard since it last knew of a majority.
#[derive(Default)]
pub(crate) struct Resumption {
    heard: BTreeMap<DiskId, (Respondent, Millis)>,
    /// On the user's word.
    pub destroyed: Vec<MachineId>,
    all_heard_at: Option<Millis>,
}

impl Resumption {
    pub fn hear(&mut self, respondent: Respondent, now: Millis) {
        self.heard.retain(|_, (_, at)| now < *at + ANSWER_LASTS);
        self.heard.insert(respondent.disk, (respondent, now));
    }

    fn respondents(&self) -> impl Iterator<Item = &Respondent> + Clone {
        self.heard.values().map(|(respondent, _)| respondent)
    }

    pub fn awaited(&self, members: &Members) -> Vec<MachineId> {
        silent(members, self.respondents()).into_iter().filter(|id| !self.destroyed.contains(id)).collect()
    }

    /// Whether the seat on that disk, which has been heard like the others, may start.
    pub fn is_turn_of(&mut self, disk: DiskId, members: &Members, now: Millis) -> bool {
        if !self.awaited(members).is_empty() {
            mark("a restarted seat awaits another");
            self.all_heard_at = None;
            return false;
        }
        let seats: Vec<_> = members.judges().map(|id| members.live[&id].spec.disk).collect();
        let log_of = |it: &Respondent| match it.seat {
            SeatState::Log { end, runs } if it.disk == disk || seats.contains(&it.disk) => Some((runs, end, it.disk)),
            _ => None,
        };
        let mut shorter: Vec<_> = self.respondents().filter_map(log_of).collect();
        let longest = shorter.iter().map(|(_, end, _)| *end).max();
        shorter.retain(|(_, end, _)| Some(*end) < longest);
        shorter.sort_by_key(|log| Reverse(*log));
        let turn = shorter.iter().position(|(.., it)| *it == disk).map_or(0, |place| place + 1);
        // A machine that has been given a seat and has yet to take it does not raise the majority.
        let has_log = |of: DiskId| self.heard.get(&of).and_then(|(it, _)| log_of(it)).is_some();
        let voters = members.judges().map(|id| &members.live[&id]).filter(|it| it.seated || has_log(it.spec.disk));
        let minority = (voters.count() + usize::from(!seats.contains(&disk))) / 2;
        if turn > minority {
            mark("a seat with a shorter log is kept from voting");
        }
        turn <= minority && now >= *self.all_heard_at.get_or_insert(now) + turn as Millis * TURN
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{LogEntry, Pool};

    /// Which seats run in the end, given the length of each one's log and whether it has run all along.
    fn running(seats: &[(u64, bool)]) -> Vec<usize> {
        let (mut pool, mut resumption) = (Pool::default(), Resumption::default());
        let respondent = |seat: usize, runs| Respondent {
            disk: DiskId(seat as u64),
            seat: SeatState::Log { end: LogEnd { term: 1, index: seats[seat].0 }, runs },
            ..Default::default()
        };
        for (seat, (_, runs)) in seats.iter().enumerate() {
            let (id, disk) = (MachineId(seat as u64), DiskId(seat as u64));
            pool.apply(&LogEntry::Join(
                MachineSpec { id, disk, address: seat.to_string(), ..Default::default() }.into(),
            ));
            resumption.hear(respondent(seat, *runs), 0);
        }
        let mut running: Vec<_> = (0..seats.len()).filter(|seat| seats[*seat].1).collect();
        for (now, seat) in (0..10).flat_map(|turn| (0..seats.len()).map(move |seat| (turn * TURN, seat))) {
            if !running.contains(&seat) && resumption.is_turn_of(DiskId(seat as u64), &pool.members, now) {
                resumption.hear(respondent(seat, true), 0);
                running.push(seat);
            }
        }
        running
    }

    #[test]
    fn whatever_the_logs_a_majority_runs_and_every_majority_has_the_longest() {
        for size in 1..=5 {
            for case in 0..6u64.pow(size) {
                let digits = (0..size).map(|seat| case / 6u64.pow(seat) % 6);
                let seats: Vec<_> = digits.map(|digit| (digit / 2, digit % 2 == 1)).collect();
                if 2 * seats.iter().filter(|(_, runs)| *runs).count() > seats.len() {
                    continue;
                }
                let (running, longest) = (running(&seats), seats.iter().max().unwrap().0);
                let shorter = running.iter().filter(|seat| seats[**seat].0 < longest).count();
                assert!(2 * running.len() > seats.len() && 2 * shorter <= seats.len(), "{seats:?}: {running:?}");
            }
        }
    }
}
