//! Which coordinators a machine follows, and when it may found, rebuild or restart them.
//!
//! A store cannot tell an old disk from a current one, or an emptied pool from a new one. So a seat is restarted only
//! after its agent has heard all others (`membership/resumption.rs`), its log is held against the most that the agent has heard of, and only an operator
//! begins an era.

use std::sync::Arc;

use crate::cluster::history::HistoryRelation;
use crate::cluster::log_snapshot::LogSnapshot;
use crate::cluster::{LogEntry, MachineSpec, Members};
use crate::machine::{Machine, Standing};
use crate::marks::mark;
use crate::membership::resumption::{Respondent, Resumption, SeatLog, SeatState};
use crate::membership::survey::Survey;
use crate::types::ids::{DiskId, Era, MachineId, Millis, View};

/// A machine restarts the seat on its disk after finding no living pool for this long. By then a living pool that it
/// cannot reach has struck that seat off.
const COLD_START_AFTER: Millis = 3_000;
/// A search at random may miss the one witness that is on. So shortly before that it asks so many members at once.
const SWEEP_AFTER: Millis = 2_200;
const SWEEP_MAX: usize = 32;
/// How often a seat without a majority asks all the others.
const ASK_SEATS_EVERY: Millis = 500;
/// How often a seat asks another machine whether the coordinators have been replaced.
const PATROL_EVERY: Millis = 2_000;
/// The machines that replaced coordinators gave up last are those that went on without them.
const PATROL_LOST: usize = 8;

/// Where a pool keeps its cluster log.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Store {
    /// On the seats' own disks.
    Seats,
    /// In a site's etcd, to which the seats only connect.
    Site,
    /// In a launcher's memory.
    Embedded,
}

/// What another agent's answer calls for.
#[derive(Debug, PartialEq)]
pub enum Finding {
    Nothing,
    /// It is in another pool.
    Stranger,
    /// Its disk may be an old or an empty one, and it may know the way to nobody who knows better. Or it looks
    /// for this machine at an old address. Have it ask here.
    KnowsLess,
    /// It has other log entries in the same era, and there is no proof that this machine's do not count. If it has `fewer_seats`,
    /// have it ask here.
    Rival {
        why: String,
        fewer_seats: bool,
    },
    /// What this machine knows does not count, for this reason. It must [`Machine::start_over`].
    Void(String),
}

/// What the driver must do now.
#[derive(Debug, Default)]
pub struct Duties {
    /// So many log entries were certainly entered. The seat's log must pass an [`audit`] against them.
    pub known: View,
    /// Survey some other agent.
    pub search: bool,
    /// Survey the addresses that these machines have or had.
    pub visit: Vec<MachineId>,
    /// Restart the seat on the disk, or stand in for the seats at a site's store.
    pub resume: bool,
    /// The pool lives without that seat or stand-in.
    pub forget_old_seat: bool,
}

/// Refuses a log of `length` log entries if more are `known`. The caller stores the verdict with the log, and then no seat
/// serves: those that know less would go on appending until the count looked right.
pub fn audit(length: View, known: View) -> Result<(), String> {
    if length < known {
        mark("the coordinators are found to be behind");
        return Err(format!("they hold {length} entries of the {known} that the pool has seen"));
    }
    Ok(())
}

/// One agent's standing with the coordinators. After the machine has run, call [`CoordinatorLifecycle::follow_era`] and [`CoordinatorLifecycle::tend`].
pub struct CoordinatorLifecycle {
    store: Store,
    era: Era,
    serving: bool,
    has_old_seat: bool,
    /// The view in which the cluster log was resumed; it may since serve without being in the roster.
    resumed: Option<View>,
    /// When some agent last said that it was in touch with a majority.
    pool_seen_at: Millis,
    /// After starting over, this machine follows nothing older than the era that made it do so.
    floor: Era,
    next_patrol: Millis,
    /// The `pool_seen_at` of the last sweep.
    swept_after: Option<Millis>,
    was_in_roster: bool,
    resumption: Resumption,
    next_asking: Millis,
    log: Option<SeatLog>,
    /// The seats that this machine knew of when it started, which are as old as its disk.
    former_seats: Vec<MachineSpec>,
    is_behind: bool,
    is_retired: bool,
    trusts_disks: bool,
}

impl CoordinatorLifecycle {
    /// For a `machine` that has been given what its disk has of the cluster log. It may have yet to apply that, so the members
    /// at its end are given as `stored`.
    pub fn new(store: Store, machine: &Machine, stored: &Members, has_old_seat: bool, now: Millis) -> Self {
        let (era, floor) = (machine.cluster_history().era(), Era::default());
        CoordinatorLifecycle {
            store,
            era,
            serving: false,
            has_old_seat,
            resumed: None,
            pool_seen_at: now,
            floor,
            next_patrol: now,
            swept_after: None,
            was_in_roster: false,
            resumption: Resumption::default(),
            next_asking: now,
            log: None,
            former_seats: stored.judges().map(|id| MachineSpec::clone(&stored.live[&id].spec)).collect(),
            is_behind: false,
            is_retired: false,
            trusts_disks: false,
        }
    }

    /// Takes the user's word that no disk ever goes back, so that a restarted seat waits for nobody.
    pub fn trust_disks(&mut self) {
        self.trusts_disks = true;
    }

    /// The seat's log on this disk, if there is one. Call it before a survey and before tending, while adrift.
    pub fn handle_seat_log(&mut self, log: Option<SeatLog>) {
        self.log = log;
    }

    /// The store has failed an [`audit`].
    pub fn handle_behind(&mut self) {
        self.is_behind = true;
    }

    /// The user says that these machines will never return.
    pub fn handle_destroyed(&mut self, machines: Vec<MachineId>) {
        self.resumption.destroyed = machines;
    }

    /// Gives up this machine's part in coordinators that are about to be replaced, or says why not. The caller then
    /// closes the cluster log and wipes the seat, so that the old ones have no majority even if they never hear of the new.
    pub fn retire(&mut self, machine: &Machine, now: Millis) -> Result<(), String> {
        self.ensure_no_majority(machine, now)?;
        (self.is_retired, self.has_old_seat, self.resumed) = (true, false, None);
        Ok(())
    }

    /// Whether it has retired and heard of no majority since. Meanwhile it takes no seat.
    pub fn is_retired(&self) -> bool {
        self.is_retired
    }

    fn ensure_no_majority(&self, machine: &Machine, now: Millis) -> Result<(), String> {
        if self.serving || !machine.is_adrift(now) {
            return Err(format!("{} is in touch with a majority of the coordinators", machine.spec().name));
        }
        Ok(())
    }

    fn note_majority(&mut self, now: Millis) {
        (self.pool_seen_at, self.resumption) = (now, Resumption::default());
        (self.is_behind, self.is_retired) = (false, false);
    }

    fn respondent(&self, machine: &Machine) -> Respondent {
        let seat = match self.log {
            _ if self.is_retired => SeatState::Empty,
            _ if self.is_behind => SeatState::Behind,
            _ if self.store == Store::Site => SeatState::Site,
            Some(SeatLog { end, quorum }) => {
                SeatState::Log { end, quorum, runs: !self.has_old_seat || self.resumed.is_some() }
            }
            None => SeatState::Empty,
        };
        let spec = machine.spec();
        Respondent { disk: spec.disk, name: spec.name.clone(), address: spec.address.clone(), seat }
    }

    /// Whether this machine may stand in at a site's store without everybody's answer. The witnesses of a store that has gone
    /// back seek out only members.
    pub fn may_stand_in(&self, machine: &Machine) -> bool {
        let me = self.respondent(machine);
        self.store == Store::Site && machine.pool().members.live.values().any(|it| me.answers_for(&it.spec))
    }

    /// The machines that this one needs to hear, and has not heard since the majority was lost.
    pub fn awaited(&self, machine: &Machine, now: Millis) -> Vec<MachineId> {
        let is_outsider = || self.store == Store::Site && self.resumed.is_none() && !self.may_stand_in(machine);
        let has_asked = !self.sees_pool(now) && (self.log.is_some() || is_outsider());
        if has_asked { self.resumption.awaited(&machine.pool().members) } else { Vec::new() }
    }

    /// Whether all have answered, and this seat must stand still until a majority brings it up to date.
    pub fn is_kept_from_voting(&self) -> bool {
        self.resumption.is_kept_from_voting && !self.is_retired
    }

    /// The era whose cluster log is to be open.
    pub fn era(&self) -> Era {
        self.era
    }

    /// Whether this machine's seat is in touch with a majority.
    pub fn is_serving(&self) -> bool {
        self.serving
    }

    /// Whether some agent has lately said that it is in touch with a majority.
    pub fn sees_pool(&self, now: Millis) -> bool {
        now < self.pool_seen_at + COLD_START_AFTER
    }

    /// The seat has found or lost a majority.
    pub fn handle_serving(&mut self, machine: &mut Machine, serving: bool, now: Millis) {
        self.serving = serving;
        machine.handle_serving(serving, now);
    }

    /// What this agent tells one that has `known` log entries.
    pub fn survey(&self, machine: &Machine, known: View, now: Millis) -> Survey {
        let (from, log_entries) = machine.excerpt(known);
        Survey {
            respondent: self.respondent(machine),
            relayed: self.resumption.answers_to_relay(&machine.pool().members, now),
            spec: machine.spec().clone().into(),
            cluster_history: machine.applied_cluster_history(),
            from,
            log_entries: log_entries.to_vec(),
            pool: (known == 0 || known < from).then(|| machine.log_snapshot().pool),
            in_touch: !machine.is_adrift(now),
            has_joined: machine.standing() == Standing::Member,
            serving: self.serving,
            seats: seat_disks(machine),
            stored: 0,
            complaint: None,
        }
    }

    fn has_outlived(&self, era: Era) -> bool {
        era.pool == self.floor.pool && era < self.floor
    }

    /// The annals in an answer, if `machine` should take them.
    pub fn log_snapshot_for(&self, machine: &Machine, survey: &Survey) -> Option<LogSnapshot> {
        survey.log_snapshot().filter(|log_snapshot| {
            log_snapshot.overtake(machine.cluster_history()) && !self.has_outlived(log_snapshot.cluster_history.era())
        })
    }

    /// Gives `machine` the log entries in an answer, if they continue its own.
    pub fn handle_survey(&mut self, machine: &mut Machine, mut survey: Survey, now: Millis) -> Finding {
        let relayed = std::mem::take(&mut survey.relayed);
        let (era, respondent) = (survey.cluster_history.era(), survey.respondent.clone());
        let (length, in_touch) = (survey.cluster_history.length(), survey.in_touch);
        let finding = self.compare(machine, survey, now);
        let is_ours = era == self.era && matches!(finding, Finding::Nothing | Finding::KnowsLess);
        let is_missed =
            is_ours && !in_touch && has_moved(machine) && self.resumption.may_introduce(respondent.disk, now);
        if !is_ours {
            self.resumption.hear(Respondent { seat: SeatState::Empty, ..respondent }, now);
        } else if length <= machine.pool().view && (!in_touch || finding == Finding::KnowsLess) {
            // Otherwise it has log entries that may name other seats, or its log is still growing.
            self.resumption.hear(respondent, now);
            // An answer from before this agent's start, or its last news of a majority, may lack what that has entered.
            let is_recent = |age| age < now.saturating_sub(self.pool_seen_at);
            for (other, age) in
                relayed.into_iter().filter(|(it, age)| it.disk != machine.spec().disk && is_recent(*age))
            {
                self.resumption.hear_relayed(other, age, now);
            }
        }
        if is_missed { Finding::KnowsLess } else { finding }
    }

    fn compare(&mut self, machine: &mut Machine, survey: Survey, now: Millis) -> Finding {
        let (era, name) = (survey.cluster_history.era(), survey.respondent.name);
        if self.has_outlived(era) {
            return Finding::Nothing;
        }
        if era.pool == machine.cluster_history().era().pool {
            machine.hear_of(survey.spec, now);
        }
        let why = match machine.handle_survey(&survey.cluster_history, survey.from, survey.log_entries) {
            HistoryRelation::Supersedes => format!(
                "{name} is in era {} of the pool, which replaced the coordinators that this machine followed",
                era.number
            ),
            HistoryRelation::Contradicts => {
                let seats = seat_disks(machine);
                let why =
                    format!("{name} or this machine has gone on from an old disk, without entries that the other knew");
                if !self.gives_way(machine, &survey.seats, survey.serving) {
                    return Finding::Rival { why, fewer_seats: survey.seats.len() < seats.len() };
                }
                why
            }
            HistoryRelation::Stranger => return Finding::Stranger,
            // One that lacks more than this machine remembers has a majority of its own, if any.
            HistoryRelation::Agrees if survey.in_touch && survey.cluster_history.length() < machine.excerpt(0).0 => {
                return Finding::KnowsLess;
            }
            HistoryRelation::Agrees if survey.in_touch => {
                self.note_majority(now);
                return Finding::Nothing;
            }
            HistoryRelation::Agrees | HistoryRelation::Outdated
                if !survey.in_touch && survey.cluster_history.length() < machine.pool().view =>
            {
                mark("a witness makes itself known");
                return Finding::KnowsLess;
            }
            HistoryRelation::Agrees | HistoryRelation::Outdated => return Finding::Nothing,
        };
        self.floor = era;
        Finding::Void(why)
    }

    /// Whether to give up this machine's history for one of the same era whose seats are `theirs`. Neither can show that it
    /// is the true one. So a history with a running job stands for as long as its own seats might have a majority.
    fn gives_way(&self, machine: &Machine, theirs: &[DiskId], they_serve: bool) -> bool {
        let (ours, is_idle) = (seat_disks(machine), machine.pool().running().next().is_none());
        let have_changed_sides = 2 * ours.iter().filter(|disk| theirs.contains(disk)).count() > ours.len();
        // At a site's store there is only one log, whoever reads it.
        let is_outvoted = have_changed_sides || self.store == Store::Site || is_idle && theirs.len() >= ours.len();
        they_serve && !self.serving && is_outvoted || is_idle && 2 * ours.len() < theirs.len()
    }

    /// The log entry that begins a pool at an operator's request, or why not.
    pub fn found(&self, machine: &Machine, random: u64) -> Result<LogEntry, String> {
        if machine.cluster_history().length() > 0 || self.floor != Era::default() {
            mark("a second founding is refused");
            return Err(format!("{} already belongs to a pool", machine.spec().name));
        }
        self.begin_era(machine, random)
    }

    /// The log entry with which new coordinators go on from all that `machine` knows, or why not.
    pub fn rebuild(&self, machine: &Machine, random: u64, now: Millis) -> Result<LogEntry, String> {
        let name = &machine.spec().name;
        if machine.cluster_history().length() == 0 {
            return Err(format!("{name} is in no pool"));
        }
        self.ensure_no_majority(machine, now)?;
        // The founder must know its own id, and the log must be whole.
        if machine.cluster_history().length() > machine.pool().view || machine.standing() == Standing::Left {
            return Err(format!("the pool has just changed for {name}; try again"));
        }
        self.begin_era(machine, random)
    }

    fn begin_era(&self, machine: &Machine, random: u64) -> Result<LogEntry, String> {
        if self.store == Store::Embedded {
            return Err("a local pool's ledger is its launcher's".into());
        }
        Ok(LogEntry::Found {
            era: machine.cluster_history().era().next(random),
            founder: Arc::new(machine.spec().clone()),
        })
    }

    /// True if the machine has entered another era, whose cluster log is then to be opened in place of the last.
    pub fn follow_era(&mut self, machine: &mut Machine, now: Millis) -> bool {
        if machine.cluster_history().era() == self.era {
            return false;
        }
        *self = CoordinatorLifecycle {
            floor: self.floor,
            trusts_disks: self.trusts_disks,
            ..CoordinatorLifecycle::new(self.store, machine, &machine.pool().members, false, now)
        };
        machine.handle_serving(false, now);
        true
    }

    /// Follows the pool's state.
    pub fn tend(&mut self, machine: &Machine, now: Millis, random: impl FnOnce() -> u64) -> Duties {
        let (pool, me, is_adrift) = (machine.pool(), machine.spec().id, machine.is_adrift(now));
        let mut duties = Duties { known: pool.view, ..Duties::default() };
        let is_in_roster = pool.members.seats.contains(&me);
        if std::mem::replace(&mut self.was_in_roster, is_in_roster) && !is_in_roster && self.store == Store::Site {
            // Its connection has gone with its seat, and it may have to stand in again.
            (duties.forget_old_seat, self.resumed) = (self.resumed.is_some(), None);
        }
        if self.serving {
            self.note_majority(now);
            if now >= self.next_patrol && self.era.number > 0 {
                self.next_patrol = now + PATROL_EVERY;
                duties.visit.extend(patrol(machine, random()));
                duties.search = duties.visit.is_empty();
            }
        } else if is_adrift {
            self.seek_majority(machine, now, &mut duties);
        } else {
            self.note_majority(now);
            // Nobody tells a machine that it has left, since it is then no member.
            duties.search = pool.members.live.get(&me).is_some_and(|member| member.draining) && pool.is_idle(me);
        }
        // A stand-in stays until a machine has been seated since it began, which shows that the roster is alive.
        let relieved = !is_adrift && (!self.serving || self.resumed.is_some_and(|view| seated_since(machine, view)));
        if relieved && (self.has_old_seat || self.resumed.is_some()) {
            (self.has_old_seat, self.resumed, duties.forget_old_seat) = (false, None, true);
        }
        duties
    }

    fn seek_majority(&mut self, machine: &Machine, now: Millis, duties: &mut Duties) {
        let (pool, me) = (machine.pool(), machine.spec().id);
        duties.search = true;
        // A site's store needs no disk of ours, so any machine can stand in for the seats.
        let can_serve = self.has_old_seat || self.store == Store::Site && self.era.number > 0;
        let may_resume = can_serve && self.resumed.is_none() && !duties.forget_old_seat && !self.is_retired;
        if may_resume && now >= self.pool_seen_at + SWEEP_AFTER && self.swept_after != Some(self.pool_seen_at) {
            self.swept_after = Some(self.pool_seen_at);
            let ring = pool.members.live.range(me..).chain(pool.members.live.range(..me));
            duties.visit.extend(ring.map(|(id, _)| *id).filter(|id| *id != me).take(SWEEP_MAX));
        }
        if self.log.is_some() && now >= self.next_asking {
            self.next_asking = now + ASK_SEATS_EVERY;
            let is_other = |id: &MachineId| pool.members.live[id].spec.address != machine.spec().address;
            duties.visit.extend(pool.members.judges().filter(is_other));
            if self.is_kept_from_voting() {
                let is_dropped = |id: &MachineId| pool.members.judges().all(|seat| seat != *id);
                duties.visit.extend(self.former_seats.iter().map(|spec| spec.id).filter(is_dropped));
            }
        }
        self.resumption.hear(self.respondent(machine), now);
        if may_resume && !self.sees_pool(now) && (self.trusts_disks || self.has_turn(machine, now)) {
            mark("the ledger is resumed");
            (self.resumed, duties.resume) = (Some(pool.view), true);
        }
    }

    fn has_turn(&mut self, machine: &Machine, now: Millis) -> bool {
        let (members, quorum) = (&machine.pool().members, self.log.map_or(0, |log| log.quorum));
        match self.store {
            Store::Site if self.may_stand_in(machine) || self.resumption.awaited(members).is_empty() => true,
            Store::Site => {
                mark("a machine that is no member waits to stand in");
                false
            }
            _ => self.resumption.is_turn_of(machine.spec().disk, quorum, &self.former_seats, members, now),
        }
    }
}

/// Coordinators that were replaced while they slept still have their majority, and nobody tells them. So seats ask: half
/// of the time one of the machines that they have given up.
fn patrol(machine: &Machine, random: u64) -> Option<MachineId> {
    let lost = |log_entry: &LogEntry| if let LogEntry::Lost(id) = log_entry { Some(*id) } else { None };
    let lost: Vec<_> = machine.excerpt(0).1.iter().rev().filter_map(lost).take(PATROL_LOST).collect();
    lost.get(random as usize % (2 * lost.len()).max(1)).copied()
}

/// Whether the pool has this machine's disk at another address.
fn has_moved(machine: &Machine) -> bool {
    let me = machine.spec();
    machine.pool().members.live.values().any(|it| it.spec.disk == me.disk && it.spec.address != me.address)
}

fn seat_disks(machine: &Machine) -> Vec<DiskId> {
    let members = &machine.pool().members;
    members.seats.iter().map(|seat| members.live[seat].spec.disk).collect()
}

fn seated_since(machine: &Machine, view: View) -> bool {
    let (from, log_entries) = machine.excerpt(view);
    log_entries
        .iter()
        .skip(view.saturating_sub(from) as usize)
        .any(|log_entry| matches!(log_entry, LogEntry::Seated(_)))
}
