//! After a loss, gathering what the job's machines have heard from the lost ones.
//!
//! Answers go up the roll call's tree, unasked, and the tree root enters them in the cluster log. A machine answers only for a
//! muster in which it has fenced the lost, so that it cannot come to depend on more; and only once the outcomes that it
//! has let out are held, since those of the lost may depend on them. Each tree version starts afresh, for a machine
//! that is lost meanwhile may have told one that had answered.

use std::collections::BTreeSet;

use crate::cluster::JobLogEntry;
use crate::determinants::gate::Gate;
use crate::io::frame::JobFrame;
use crate::marks::mark;
use crate::membership::context::Context;
use crate::round::tree::RollCall;
use crate::types::ids::*;
use crate::types::piggyback::{Piggyback, PiggybackCache};

pub(crate) struct PiggybackCollection {
    tree_version: View,
    parent: Option<MachineId>,
    /// The children that have not answered.
    awaited: BTreeSet<MachineId>,
    /// The batch that this machine's own answer waits for; none once it has answered.
    barrier: Option<Batch>,
    found: PiggybackCache,
}

impl PiggybackCollection {
    /// None unless the present muster calls for one.
    pub fn begin(context: &Context, tree: &RollCall, gate: &mut Gate) -> Option<PiggybackCollection> {
        (context.job.lacks_piggyback_collection() && context.job.roster.contains(&context.me)).then(|| {
            PiggybackCollection {
                tree_version: context.job.tree_version,
                parent: tree.parent,
                awaited: tree.children.iter().copied().collect(),
                barrier: Some(gate.secure_piggybacks()),
                found: PiggybackCache::default(),
            }
        })
    }

    pub fn handle_answer(&mut self, from: MachineId, tree_version: View, piggybacks: &[Piggyback]) {
        if tree_version == self.tree_version && self.awaited.remove(&from) {
            piggybacks.iter().for_each(|piggyback| self.found.hear(piggyback));
        }
    }

    pub fn advance(&mut self, context: &mut Context, gate: &Gate, piggyback_cache: &PiggybackCache) {
        if !context.job.lacks_piggyback_collection() || !self.awaited.is_empty() {
            return;
        }
        if self.barrier.take_if(|barrier| gate.has_passed(*barrier)).is_some() {
            let of_the_lost = piggyback_cache.piggybacks().filter(|it| context.job.has_determinant_recovery(it.origin));
            of_the_lost.filter_map(Piggyback::unheld).for_each(|it| self.found.hear(&it));
            if let Some(parent) = self.parent {
                context.send(
                    parent,
                    JobFrame::PiggybacksCollected { tree_version: self.tree_version, piggybacks: self.piggybacks() },
                );
            }
        }
        // An empty answer is worth a log entry only once the holders have said that the determinant recovery needs it.
        let is_wanted = !self.found.is_empty() || context.job.awaits_piggyback_collection(context.members);
        if self.barrier.is_some() {
            mark("a canvass waits for a survivor's outcomes to be held");
        } else if self.parent.is_none() && is_wanted {
            context.propose(JobLogEntry::PiggybacksCollected {
                tree_version: self.tree_version,
                piggybacks: self.piggybacks(),
            });
        }
    }

    fn piggybacks(&self) -> Vec<Piggyback> {
        self.found.piggybacks().cloned().collect()
    }
}
