//! Stops a job before a rank uses shared memory, a semaphore or a queue that is not what the program takes it for.
//!
//! Such an object stays on its machine, and nothing records what is done to it. So two uses of a name must meet in one object
//! exactly if they would have done so without losses and moves, and no replay may find what its first run has left there.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::childrens_objects::ChildsUse;
use super::{Action, FileService};
use crate::wire::objects::{Act, Namespace, ObjectUse};

pub(super) const ADVICE: &str = "The job is stopped, since its answer could be wrong; share data by MPI";

/// What a supervisor tells.
#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    pub used: ObjectUse,
    /// When the process was started, unless it is its rank's first.
    pub process: Option<Duration>,
    /// The job may have been restarted, and the object has changed between that process's checkpoint and its start.
    pub is_newer: bool,
}

/// A rank that has used a name.
#[derive(Serialize, Deserialize)]
struct User {
    rank: u32,
    home: Option<Namespace>,
    place: Namespace,
    /// Those of its last use.
    process: Option<Duration>,
    number: u64,
    /// The number of the use by which it has made the object, or zero.
    made_by: u64,
    writes: bool,
    /// The name has been removed since. That only matters to a replay any more.
    is_gone: bool,
}

/// Those of one name.
#[derive(Default, Serialize, Deserialize)]
struct Users(Vec<User>);

impl Users {
    fn is_alone(&self, rank: u32, place: Namespace) -> bool {
        self.0.iter().all(|it| it.rank == rank || it.place != place)
    }

    /// Forgets what the replay is about to do again. False if it would find that done, or miss what it had found.
    fn admits_replay(&mut self, rank: u32, Report { used, process, is_newer }: &Report) -> bool {
        let is_repeated = |it: &User| it.rank == rank && it.process != *process && it.number > used.restored_at;
        let Some(index) = self.0.iter().position(is_repeated) else {
            // A restart has gone back to records that lack the uses since.
            let is_known = !is_newer || used.act == Act::Remove || self.0.iter().any(|it| !it.is_gone);
            return is_known && !used.is_remade;
        };
        let first = &self.0[index];
        let is_alone = self.is_alone(rank, first.place) && self.is_alone(rank, used.place);
        let is_made_anew = first.made_by > used.restored_at && used.changed_at.is_none();
        if is_alone && (is_made_anew || used.act == Act::Remove) {
            self.0.remove(index);
            return true;
        }
        match used.act {
            Act::Look => true,
            Act::Read => self.0.iter().all(|it| !it.writes),
            Act::Write => false,
            // It must not remove an object that has been made since.
            Act::Remove => self.0.iter().all(|it| it.is_gone || it.place != used.place),
        }
    }

    /// A user whose object the program would take for this one, though it is another; or the other way round.
    fn mistaken(&self, rank: u32, used: &ObjectUse) -> Option<&User> {
        self.0.iter().filter(|it| !it.is_gone && (it.writes || matches!(used.act, Act::Write | Act::Remove))).find(
            |it| {
                let is_meant = it.rank == rank || it.home.zip(used.home).is_none_or(|(theirs, own)| theirs == own);
                // Cleaning up in vain misleads nobody, unless the name is used again.
                is_meant != (it.place == used.place) && !(is_meant && used.act == Act::Remove)
            },
        )
    }

    fn add(&mut self, rank: u32, Report { used, process, .. }: &Report) {
        let &ObjectUse { act, home, place, number, .. } = used;
        if act == Act::Look || act == Act::Remove && self.0.is_empty() {
            return;
        }
        let earlier = self.0.extract_if(.., |it| it.rank == rank).last();
        let made_now = if act == Act::Write && used.changed_at.is_none() { number } else { 0 };
        let mut own = User {
            rank,
            home,
            place,
            process: *process,
            number: earlier.as_ref().map_or(number, |it| it.number.max(number)),
            // A replay that must repeat the use of an earlier object of this name cannot begin by making one.
            made_by: earlier
                .as_ref()
                .filter(|it| !it.is_gone || it.number > used.saved_at)
                .map_or(made_now, |it| it.made_by),
            writes: act != Act::Read || earlier.is_some_and(|it| it.writes),
            is_gone: false,
        };
        if act == Act::Remove {
            self.0.iter_mut().for_each(|it| it.is_gone |= it.place == place);
            own.is_gone = self.0.iter().all(|it| it.is_gone || it.home != home);
            // No replay can begin within the life of an object that was made and removed since the last snapshot.
            if own.made_by > used.saved_at && self.is_alone(rank, place) {
                return;
            }
        }
        self.0.push(own);
    }
}

impl FileService {
    pub(super) fn judge_object(&mut self, rank: u32, report: &Report) {
        let ObjectUse { name, act, place, .. } = &report.used;
        // A rank's own use leaves nothing among those of the children.
        let act = if *act == Act::Remove { Act::Remove } else { Act::Look };
        let used = ChildsUse { name: name.clone(), act, place: *place, is_restored: report.process.is_some() };
        if !self.judge_childs_object(rank, &used) {
            return;
        }
        let mut users: Users = postcard::from_bytes(self.files.claims.users_of(name)).unwrap_or_default();
        if !users.admits_replay(rank, report) {
            return self.stop_by(Action::StopReplay(format!(
                "rank {rank} cannot replay, since {name} is no longer the memory that it has shared with another rank, or has \
                 used itself, as that was then. {ADVICE}"
            )));
        }
        if let Some(other) = users.mistaken(rank, &report.used) {
            let (whose, cause) = match other.place == report.used.place {
                true => ("also", "brought ranks of different nodes together"),
                false => ("not", "parted the two"),
            };
            return self.stop(format!(
                "rank {rank} uses {name}, which on its machine is {whose} the one that rank {} has used, since a loss or a move has \
                 {cause}. {ADVICE}",
                other.rank
            ));
        }
        users.add(rank, report);
        self.keep_users(name, &users.0);
    }

    pub(super) fn keep_users(&mut self, name: &str, users: &[impl Serialize]) {
        let encoded = (!users.is_empty()).then(|| postcard::to_allocvec(users).expect("plain data"));
        if let Some(key) = self.files.claims.set_users_of(name, encoded).filter(|_| self.files.records.is_some()) {
            self.files.unrecorded.claims.insert(key);
        }
    }
}
