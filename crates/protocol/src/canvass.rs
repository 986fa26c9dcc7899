//! After a loss, gathering what the job's machines have heard from the lost ones.
//!
//! Answers go up the roll call's tree, unasked, and the chair enters them in the ledger. A machine answers only for a
//! muster in which it has fenced the lost, so that it cannot come to depend on more; and only once the outcomes that it
//! has let out are held, since those of the lost may depend on them. Each muster starts afresh, for a machine
//! that is lost meanwhile may have told one that had answered.

use std::collections::BTreeSet;

use crate::context::Context;
use crate::frame::JobFrame;
use crate::gate::Gate;
use crate::hearsay::{Hearsay, Rumour};
use crate::ids::*;
use crate::marks::mark;
use crate::pool::JobDecree;
use crate::roll_call::RollCall;

pub(crate) struct Canvass {
    muster: View,
    parent: Option<MachineId>,
    /// The children that have not answered.
    awaited: BTreeSet<MachineId>,
    /// The batch that this machine's own answer waits for; none once it has answered.
    barrier: Option<Batch>,
    found: Hearsay,
}

impl Canvass {
    /// None unless the present muster calls for one.
    pub fn begin(context: &Context, tree: &RollCall, gate: &mut Gate) -> Option<Canvass> {
        (context.job.lacks_canvass() && context.job.roster.contains(&context.me)).then(|| Canvass {
            muster: context.job.muster,
            parent: tree.parent,
            awaited: tree.children.iter().copied().collect(),
            barrier: Some(gate.secure_rumours()),
            found: Hearsay::default(),
        })
    }

    pub fn handle_answer(&mut self, from: MachineId, muster: View, rumours: &[Rumour]) {
        if muster == self.muster && self.awaited.remove(&from) {
            rumours.iter().for_each(|rumour| self.found.hear(rumour));
        }
    }

    pub fn advance(&mut self, context: &mut Context, gate: &Gate, hearsay: &Hearsay) {
        if !context.job.lacks_canvass() || !self.awaited.is_empty() {
            return;
        }
        if self.barrier.take_if(|barrier| gate.has_passed(*barrier)).is_some() {
            let of_the_lost = hearsay.rumours().filter(|it| context.job.has_inquest(it.origin));
            of_the_lost.filter_map(Rumour::unheld).for_each(|it| self.found.hear(&it));
            if let Some(parent) = self.parent {
                context.send(parent, JobFrame::Canvassed { muster: self.muster, rumours: self.rumours() });
            }
        }
        // An empty answer is worth a decree only once the holders have said that the inquest needs it.
        let is_wanted = !self.found.is_empty() || context.job.awaits_canvass(context.members);
        if self.barrier.is_some() {
            mark("a canvass waits for a survivor's outcomes to be held");
        } else if self.parent.is_none() && is_wanted {
            context.propose(JobDecree::Canvassed { muster: self.muster, rumours: self.rumours() });
        }
    }

    fn rumours(&self) -> Vec<Rumour> {
        self.found.rumours().cloned().collect()
    }
}
