//! What the pool does while some machine lacks room for copies of its own ranks (`shard/room.rs`).
//!
//! Every machine then says how many ranks it can run. If the job fits within those limits, placement moves the ranks that are
//! too many. Otherwise the job pauses. Lost ranks are then placed regardless, so that they get new holders.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

use super::{DiskLimit, Job, Member, Members};
use crate::types::ids::*;
use crate::types::units::mebibytes;

/// Empty unless some machine lacks room.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DiskLimits {
    pub of: BTreeMap<MachineId, DiskLimit>,
    /// The job is paused, since some rank would go on without a copy on its own machine.
    pub are_exceeded: bool,
}

impl DiskLimits {
    pub(super) fn set(&mut self, machine: MachineId, limit: Option<DiskLimit>) {
        self.of.remove(&machine);
        self.of.extend(limit.map(|limit| (machine, limit)));
        if self.short().next().is_none() {
            *self = DiskLimits::default();
        }
    }

    /// The machines that lack room.
    pub fn short(&self) -> impl Iterator<Item = (&MachineId, &DiskLimit)> {
        self.of.iter().filter(|(_, limit)| limit.lacking > 0)
    }

    /// A machine that has yet to say is given nothing.
    pub(super) fn ranks(&self, machine: MachineId) -> u32 {
        if self.of.is_empty() { u32::MAX } else { self.of.get(&machine).map_or(0, |limit| limit.ranks) }
    }
}

impl Job {
    fn has_all_disk_limits(&self, members: &Members) -> bool {
        !self.disk_limits.of.is_empty() && self.disk_limits.of.len() == members.live.len()
    }

    /// Whether the job can go on within the limits. It must not come to have all of its copies in one zone for that.
    pub(super) fn can_keep_disk_limits(&self, members: &Members) -> bool {
        let hosts = || members.live.values().filter(|member| self.can_host(member.spec.id, member));
        let zones = |has_room: &dyn Fn(&&Member) -> bool| {
            BTreeSet::from_iter(hosts().filter(has_room).map(|member| &member.spec.zone)).len().min(2)
        };
        self.has_all_disk_limits(members)
            && !self.awaits_room(members)
            && hosts().map(|member| u64::from(self.rank_limit(member, self.mean_image()))).sum::<u64>()
                >= self.spec.size.into()
            && zones(&|member| self.disk_limits.ranks(member.spec.id) > 0) == zones(&|_| true)
    }

    /// Follows placement.
    pub(super) fn review_disk_limits(&mut self, members: &Members) {
        let can_move = self.can_keep_disk_limits(members);
        let is_exceeded = |(&machine, limit): (&MachineId, &DiskLimit)| {
            let stays = |rank: &&Rank| !can_move || self.posts[rank.0 as usize].home.is_none_or(|it| it == machine);
            self.posts.hosted_by(machine).iter().filter(stays).count() > limit.ranks as usize
        };
        // Until all have spoken the job runs on, but saves no checkpoint without its own copy.
        let is_decided = self.disk_limits.are_exceeded || self.has_all_disk_limits(members);
        self.disk_limits.are_exceeded = is_decided && self.disk_limits.short().any(is_exceeded);
    }

    /// Whether a rank runs on `machine`, which lacks room, only until it has moved.
    pub(crate) fn is_leaving_for_room(&self, rank: Rank, machine: MachineId) -> bool {
        self.disk_limits.of.get(&machine).is_some_and(|limit| limit.lacking > 0)
            && self.posts[rank.0 as usize].home.is_some_and(|home| home != machine)
            && !self.disk_limits.are_exceeded
    }

    pub(super) fn why_over_disk_limit(&self, members: &Members) -> Option<String> {
        let short = || self.disk_limits.short().filter(|_| self.disk_limits.are_exceeded);
        let lacking = mebibytes(short().map(|(_, limit)| limit.lacking).max()?);
        let names = members.name_all(short().map(|(machine, _)| *machine));
        Some(format!(
            "the disks of {names} are too full for checkpoints of their own ranks, and the other machines cannot take \
             those. Checkpoints need six times the ranks' memory: free {lacking} on each, or add machines whose \
             --data-dir has the room"
        ))
    }
}
