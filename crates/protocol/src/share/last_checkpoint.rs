//! Checkpointing the ranks of a machine that has been given up together with all of their holders.
//!
//! Their processes may be all that is left of them. Nothing can have replaced those yet, so the machine puts each on its
//! own disk before it ends them and rejoins, unless that has a copy already (`keep/own_copies.rs`). The pool uses such a
//! checkpoint only while no holder has one.

use std::collections::BTreeMap;

use super::Share;
use crate::context::Context;
use crate::host::{JobHost, Report};
use crate::ids::*;
use crate::marks::mark;

/// The machine rejoins without them if the snapshots take longer than the first of these, or all than the second. What it
/// holds for others may be needed too.
const LIMITS: (Millis, Millis) = (10_000, 120_000);

pub(super) struct LastCheckpoints {
    since: Millis,
    /// With whether each rank has taken its snapshot.
    under_way: BTreeMap<Rank, bool>,
}

impl Share {
    /// In place of [`Share::evict`], which is to follow. False if none of `ranks` needs one, and it has been evicted.
    pub fn begin_last_checkpoints(
        &mut self,
        context: &mut Context,
        host: &mut dyn JobHost,
        mut ranks: Vec<Rank>,
    ) -> bool {
        ranks.retain(|rank| self.tenants.contains_key(rank) && !self.keep.holds(*rank));
        ranks.retain(|rank| !self.keep.has_own_copy(context, *rank));
        if ranks.is_empty() {
            self.evict(context, host);
            return false;
        }
        self.keep.stop_following(context, host);
        self.frozen = false;
        host.freeze(false);
        for &rank in &ranks {
            self.with_tenant(context, host, rank, |tenant, _, around| tenant.drop_snapshots(around));
        }
        let under_way = ranks.into_iter().map(|rank| (rank, false)).collect();
        self.last_checkpoints = Some(LastCheckpoints { since: context.now, under_way });
        true
    }

    /// Evicts the share once they are done. True if it has been.
    pub fn advance_last_checkpoints(&mut self, context: &mut Context, host: &mut dyn JobHost) -> bool {
        let Some(mut last) = self.last_checkpoints.take() else { return true };
        let waited = context.now.saturating_sub(last.since);
        last.under_way.retain(|&rank, is_taken| {
            let tenant = &self.tenants[&rank];
            if context.post(rank).epoch != tenant.epoch || tenant.has_crashed() {
                return false;
            }
            let mut manifest = None;
            if !*is_taken {
                self.with_tenant(context, host, rank, |it, context, around| manifest = it.pack_last(context, around));
            }
            if let Some(manifest) = manifest {
                self.keep.store_last(context, host, rank, manifest);
                *is_taken = true;
            }
            if *is_taken { waited < LIMITS.1 && self.keep.is_storing_last(rank) } else { waited < LIMITS.0 }
        });
        if !last.under_way.is_empty() {
            self.keep.make_room_for_last(context, host);
            self.last_checkpoints = Some(last);
            return false;
        }
        mark("a machine that was given up has checkpointed its ranks");
        self.evict(context, host);
        true
    }

    /// Whether a report is to be acted on. A machine that has been given up has no use for those about streams and moves.
    pub(super) fn heeds(&self, report: &Report) -> bool {
        self.last_checkpoints.is_none()
            || !matches!(report, Report::Consumed(_) | Report::AwaitsReply(..) | Report::Fetched(..))
    }
}
