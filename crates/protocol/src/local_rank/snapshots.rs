//! Asking a rank for a snapshot, and what comes of that.

use super::{Draft, Life, LocalRank, ShardContext};
use crate::io::event::RankEvent;
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::ids::*;
use crate::types::manifest::{Parcel, Snapshot};

const SNAPSHOT_RETRY: Millis = 1_000;
const REPLAY_RETRY: Millis = 200;

impl LocalRank {
    pub(super) fn request_snapshot(&mut self, context: &Context, around: &mut ShardContext) {
        let can_stop = matches!(self.life, Life::Running | Life::Exited { aborted: false })
            && !around.keep.is_storing_fetched(self.rank);
        if self.snapshot_after.take_if(|after| can_stop && *after <= context.now).is_some() {
            around.host.snapshot(self.rank);
        }
    }

    /// The rank's outcomes must have been collected.
    pub fn handle_snapshotted(&mut self, context: &mut Context, around: &mut ShardContext, snapshot: Snapshot) {
        self.record_choices(around, &snapshot);
        if self.moving.is_none() && snapshot.journal < self.replay_end {
            mark("a snapshot is dropped since its rank has outcomes to replay");
            self.snapshot_after = Some(context.now + REPLAY_RETRY);
            return around.host.carry_on(self.rank);
        }
        around.streams.cache_from(around.host, &snapshot.sent);
        let image = snapshot.image_bytes.map(|_| self.next_parcel());
        image.into_iter().for_each(|image| around.host.publish_image(image));
        self.has_snapshotted = true;
        (self.snapshot_after, self.image_bytes) = (Some(0), snapshot.image_bytes.unwrap_or(0));
        let draft = self.draft_of(context, around, snapshot, image);
        match &self.moving {
            Some(moving) if moving.awaits_snapshot() => self.move_from(context, around, draft),
            // It was asked for before the move began, and the logs are pinned for that now.
            Some(_) => {
                image.into_iter().for_each(|image| around.host.withdraw(image));
                around.host.carry_on(self.rank);
            }
            None => {
                self.draft = Some(draft);
                around.host.carry_on(self.rank);
            }
        }
    }

    /// The choices before a snapshot came out as usual, unless they have a record.
    pub(super) fn record_choices(&mut self, around: &mut ShardContext, snapshot: &Snapshot) {
        if self.journal.record_snapshot(around.streams.stamp, snapshot.polled, around.streams.depends) {
            self.piggyback_from(self.journal.end(), around);
        }
    }

    /// The rank must still stand at the snapshot.
    pub(super) fn draft_of(
        &self,
        context: &mut Context,
        around: &mut ShardContext,
        snapshot: Snapshot,
        image: Option<Parcel>,
    ) -> Draft {
        around.streams.note_snapshot(context, around.host, &snapshot);
        let (barrier, stamp, waiting_since) = (around.gate.barrier(), around.streams.stamp, context.now);
        Draft {
            snapshot,
            image,
            barrier,
            stamp,
            depends: around.streams.depends,
            demands: around.host.demands(self.rank),
            pledged: None,
            packed: None,
            sealed: false,
            sealed_at: Vec::new(),
            taken_at: context.now,
            waiting_since,
        }
    }

    pub fn handle_cannot_snapshot(&mut self, context: &mut Context, reason: String) {
        self.snapshot_after = Some(context.now + SNAPSHOT_RETRY);
        if self.warned.replace(reason.clone()).as_ref() != Some(&reason) {
            let warning = format!("cannot be checkpointed now, and would replay from its last checkpoint: {reason}");
            context.tell_launcher(self.rank, self.epoch, RankEvent::Warning(warning));
        }
    }
}
