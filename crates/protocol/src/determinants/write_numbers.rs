//! Evidence against a disk that has lost its last writes, in a job that syncs its determinants.
//!
//! Roll calls show only that a disk is a second old or more. So each machine numbers its writes, and ahead of whatever may
//! depend on one goes its number: a vector clock, cut down to the machines that share a copyset with the sender. If
//! a copyset is lost, the first survivor on any path out of it thus knows how far each of its disks must reach.

use std::collections::{BTreeMap, BTreeSet};

use crate::determinants::causal_log::depends_on_outcomes;
use crate::io::frame::JobFrame;
use crate::membership::context::Context;
use crate::types::ids::*;

#[derive(Default)]
pub(crate) struct WriteNumbers {
    /// The last write of each machine that anything here is known to depend on.
    known: BTreeMap<MachineId, u64>,
    /// The machines that share a copyset with this one, itself included.
    mates: BTreeSet<MachineId>,
    /// The peers that have been told all that is known of those.
    told: BTreeSet<MachineId>,
    /// How often more has become known of those.
    pub news: u64,
}

impl WriteNumbers {
    pub fn hear(&mut self, writes: &[(MachineId, u64)]) {
        for &(machine, number) in writes {
            if self.known.get(&machine).is_none_or(|known| *known < number) {
                self.known.insert(machine, number);
                if self.mates.contains(&machine) {
                    self.told.clear();
                    self.news += 1;
                }
            }
        }
    }

    pub fn follow_layout(&mut self, context: &Context) {
        let posts = &context.job.posts;
        let ranks = posts.hosted_by(context.me).iter().chain(posts.held_by(context.me));
        let copysets = ranks.map(|rank| context.post(*rank)).flat_map(|post| {
            let host = if let crate::cluster::Place::On(host) = post.place { Some(host) } else { post.last_host() };
            post.holders.iter().map(|holder| holder.machine).chain(host)
        });
        self.mates = copysets.chain([context.me]).collect();
        self.told.clear();
    }

    /// After a commit of all ranks, none needs the disk of a machine that had departed before.
    pub fn forget_departed(&mut self, context: &Context) {
        self.known.retain(|machine, _| context.members.is_live(*machine) || !context.job.is_commit_whole());
    }

    pub fn of_mates(&self) -> Writes {
        self.mates.iter().filter_map(|mate| Some((*mate, *self.known.get(mate)?))).collect()
    }

    pub fn of_departed(&self, context: &Context) -> Writes {
        self.known
            .iter()
            .filter(|(machine, _)| !context.members.is_live(**machine))
            .map(|(id, it)| (*id, *it))
            .collect()
    }

    /// Puts the numbers ahead of the frames that are about to leave.
    pub fn escort(&mut self, context: &mut Context) {
        if self.known.is_empty() {
            return;
        }
        let me = context.me;
        context.precede(|peer, frame| {
            let is_news = peer != me && depends_on_outcomes(frame) && self.told.insert(peer);
            is_news.then(|| JobFrame::Writes(self.of_mates()))
        });
    }
}
