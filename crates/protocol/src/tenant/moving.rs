//! Taking a live rank to another machine. It stands still from its snapshot on, so no work is lost. Its holders keep
//! the checkpoint that they have, with a journal that reaches the snapshot.

use super::{Draft, Life, Surroundings, Tenant};
use crate::context::Context;
use crate::frame::{Handover, HostFrame, JobFrame};
use crate::ids::*;
use crate::manifest::Manifest;
use crate::marks::mark;
use crate::pool::JobDecree;

const RETRY: Millis = 2_000;

pub(super) struct Move {
    pub to: MachineId,
    /// The snapshot, at which the rank stands still.
    pub draft: Option<Draft>,
    /// The number of the handover, and what it names.
    sent: Option<(u32, Manifest)>,
    received: bool,
}

impl Tenant {
    pub(super) fn advance_move(&mut self, context: &mut Context, around: &mut Surroundings) {
        let (rank, epoch) = (self.rank, self.epoch);
        if self.moving.as_ref().is_some_and(|moving| !context.members.is_live(moving.to)) {
            self.call_off_move(around);
        }
        let Some(moving) = &mut self.moving else { return self.begin_move(context, around) };
        let to = moving.to;
        if moving.received {
            // From here the rank must not run again, whatever happens, unless `to` is lost: the decree may yet come.
            return context.propose(JobDecree::Moved { rank, epoch, to });
        }
        let unsent = moving.sent.is_none();
        let Some(draft) = moving.draft.take_if(|draft| unsent && around.gate.has_passed(draft.barrier)) else {
            if moving.draft.is_none() {
                self.request_snapshot(context, around);
            }
            return;
        };
        let manifest = self.manifest(context, around, &draft, self.base.id, None);
        let number = self.next_parcel().serial;
        let handover =
            Handover { number, manifest: manifest.clone(), base: self.base.clone(), journal: self.journal.clone() };
        context.send(to, JobFrame::FromHost { rank, epoch, frame: HostFrame::Handover(Box::new(handover)) });
        self.moving = Some(Move { to, draft: Some(draft), sent: Some((number, manifest)), received: false });
    }

    fn begin_move(&mut self, context: &mut Context, around: &mut Surroundings) {
        let Some(to) = context.post(self.rank).home.filter(|home| *home != context.me) else { return };
        // A checkpoint that holders may already have must be seen through, since the next machine would not know of it.
        let sealing = self.draft.as_ref().is_some_and(|draft| draft.packed.is_some());
        let leaving = context.members.live[&context.me].draining;
        let can_stop = matches!(self.life, Life::Running | Life::Exited { .. }) && (self.caught_up || leaving);
        if can_stop && !sealing && context.now >= self.move_after {
            self.drop_draft(around);
            self.moving = Some(Move { to, draft: None, sent: None, received: false });
            self.request_snapshot(context, around);
        }
    }

    pub(super) fn handle_received(&mut self, around: &mut Surroundings, number: u32, done: bool, now: Millis) {
        let is_answered = |moving: &&mut Move| moving.sent.as_ref().is_some_and(|(sent, _)| *sent == number);
        let Some(moving) = self.moving.as_mut().filter(is_answered) else { return };
        moving.received = done;
        if !done {
            self.call_off_move(around);
            self.move_after = now + RETRY;
            mark("a handover fails");
        }
    }

    pub(super) fn call_off_move(&mut self, around: &mut Surroundings) {
        let Some(Move { draft: Some(draft), sent, .. }) = self.moving.take() else { return };
        mark("a snapshot for a move is dropped");
        let owed = sent.and_then(|(_, manifest)| manifest.owed);
        draft.image.into_iter().chain(owed).for_each(|parcel| around.host.withdraw(parcel));
        around.streams.unpin(around.host, self.rank);
        around.host.carry_on(self.rank);
    }
}
