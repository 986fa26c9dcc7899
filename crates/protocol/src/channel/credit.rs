//! How a machine shares the memory for a job's inboxes among the streams from other machines (journal/credit.md).
//!
//! Every stream has the least window, and so can be read to any length without the others. All beyond that comes from one pool,
//! except for the bytes that a rank is waiting for, which leave as they come. A window starts as a share of the pool, and grows
//! as the stream is read. When the pool runs short, the credit that quiet streams have not used is revoked.

use std::collections::BTreeSet;

use super::Streams;
use crate::io::frame::StreamFrame;
use crate::io::host::Tapes;
use crate::io::limits::{CreditLimits, WINDOW};
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::ids::*;

/// A receiver reports so often in each window.
const REPORTS_A_WINDOW: u64 = 4;
pub(super) const REPORT_EVERY: u64 = WINDOW / REPORTS_A_WINDOW;
/// Streams that are not read have equal shares of this part of the pool, and a window is so many times what has been read.
const POOL_TO_SHARES: u64 = 16;
const GROWTH: u64 = 8;
/// The pool is short if it keeps a stream that is being read to less than this.
const AMPLE: u64 = WINDOW / 8;
/// A stream is quiet if nothing has come or been read for this long. Those are looked for no more often.
const QUIET_AFTER: Millis = 100;

/// What the sender of one stream has been granted.
#[derive(Default)]
pub(super) struct Grant {
    pub credit: Offset,
    /// How far the receiver had read when that was last looked at, and when the sender was last told.
    pub read: Offset,
    acknowledged: Offset,
    /// None unless it draws on the pool.
    limits: Option<CreditLimits>,
    /// What has been read from here on makes the window grow.
    grows_from: Offset,
    report_after: u64,
    /// An earlier credit, which the sender may use until it answers.
    revoked: Option<Offset>,
    /// What it takes of the pool, and whether the sender has used up its credit.
    charge: u64,
    is_blocked: bool,
    active_at: Millis,
}

#[derive(Default)]
pub(super) struct CreditPool {
    /// Of all grants that draw on it: their number, how many are blocked, and their charges.
    streams: u64,
    blocked: u64,
    charged: u64,
    /// Those with a charge.
    holders: BTreeSet<Stream>,
    is_short: bool,
    next_revocation: Millis,
}

impl CreditPool {
    /// Begins afresh with a new sender, when the inbox ends at `delivered`.
    pub fn open(
        &mut self,
        now: Millis,
        tapes: &mut dyn Tapes,
        (stream, grant): (Stream, &mut Grant),
        delivered: Offset,
        limits: Option<CreditLimits>,
    ) {
        self.close(stream, grant);
        *grant = Grant { limits, report_after: REPORT_EVERY, ..Grant::default() };
        self.streams += u64::from(limits.is_some());
        // A restored rank's streams have shown what they need, but may not be read for long.
        let kept_back = limits.map_or(0, |limits| limits.pool / 4);
        grant.credit = self.measure(tapes, stream, grant, kept_back);
        grant.acknowledged = grant.read;
        tapes.show_credit(stream, grant.credit);
        self.recharge(now, stream, grant, delivered);
    }

    pub fn close(&mut self, stream: Stream, grant: &mut Grant) {
        let Grant { limits: Some(_), charge, is_blocked, .. } = std::mem::take(grant) else { return };
        (self.streams, self.blocked) = (self.streams - 1, self.blocked - u64::from(is_blocked));
        self.charged -= charge;
        self.holders.remove(&stream);
    }

    /// The frame for the sender, if its credit can be extended by much, or if `least` bytes have been read since the last.
    pub fn extend(
        &mut self,
        now: Millis,
        tapes: &mut dyn Tapes,
        (stream, grant): (Stream, &mut Grant),
        delivered: Offset,
        least: u64,
    ) -> Option<StreamFrame> {
        let earlier = grant.read;
        let offer = self.measure(tapes, stream, grant, 0);
        let half_a_report = (offer - grant.read).div_ceil(2 * REPORTS_A_WINDOW);
        let has_news = offer >= grant.credit + half_a_report || grant.read >= grant.acknowledged + least;
        if has_news {
            (grant.credit, grant.acknowledged) = (grant.credit.max(offer), grant.read);
        }
        tapes.show_credit(stream, grant.credit);
        self.recharge(if has_news || grant.read > earlier { now } else { grant.active_at }, stream, grant, delivered);
        has_news.then_some(StreamFrame::Credit { credit: grant.credit, read: grant.read })
    }

    /// The credit that the stream could have now. Its receiver will report well before it has come so far.
    fn measure(&mut self, tapes: &mut dyn Tapes, stream: Stream, grant: &mut Grant, kept_back: u64) -> Offset {
        loop {
            grant.read = tapes.consumed(stream, grant.report_after);
            let window = self.window(grant, tapes.wanted(stream), kept_back);
            let due = window / REPORTS_A_WINDOW;
            if std::mem::replace(&mut grant.report_after, due) <= 2 * due {
                return grant.read + window;
            }
        }
    }

    fn window(&mut self, grant: &Grant, wanted: Offset, kept_back: u64) -> u64 {
        let Some(CreditLimits { least, pool }) = grant.limits else { return WINDOW };
        let share = pool / (POOL_TO_SHARES * self.streams) / least * least;
        let grown = grant.read.saturating_sub(grant.grows_from).saturating_mul(GROWTH);
        // Each sender that is blocked will fill its window as soon as its receiver comes to it.
        let fair = share.max(grown).min(pool / (2 * self.blocked.max(1)));
        let affordable = pool.saturating_sub(self.charged - grant.charge + kept_back) / 2;
        self.is_short |= affordable < fair.min(grown).min(AMPLE);
        least.saturating_add(fair.min(affordable).max(wanted.saturating_sub(grant.read))).min(WINDOW)
    }

    /// Counts what the inbox has and may yet get, as of the stream's last activity.
    pub fn recharge(&mut self, active_at: Millis, stream: Stream, grant: &mut Grant, delivered: Offset) {
        let Some(CreditLimits { least, .. }) = grant.limits else { return };
        let reach = grant.credit.max(grant.revoked.unwrap_or(0)).max(delivered);
        let charge = reach.saturating_sub(grant.read).min(WINDOW).saturating_sub(least);
        match (grant.charge, charge) {
            (0, 1..) => _ = self.holders.insert(stream),
            (1.., 0) => _ = self.holders.remove(&stream),
            _ => {}
        }
        let is_blocked = delivered >= grant.credit;
        self.charged = self.charged - grant.charge + charge;
        self.blocked = self.blocked - u64::from(grant.is_blocked) + u64::from(is_blocked);
        (grant.charge, grant.is_blocked, grant.active_at) = (charge, is_blocked, active_at);
    }

    /// The sender has answered, so all has come that it sent under the earlier credit.
    pub fn handle_revoked(&mut self, stream: Stream, grant: &mut Grant, delivered: Offset) {
        grant.revoked = None;
        self.recharge(grant.active_at, stream, grant, delivered);
    }
}

impl Streams {
    /// If the pool is short, gives quiet streams the windows of new ones.
    pub(super) fn revoke_unused_credit(&mut self, context: &mut Context, tapes: &mut dyn Tapes) {
        let pool = &mut self.credit_pool;
        if !pool.is_short || context.now < pool.next_revocation {
            return;
        }
        for stream in pool.holders.clone() {
            let inbound = self.inbound.get_mut(&stream).expect("a grant is closed with its stream");
            let (grant, delivered) = (&mut inbound.grant, inbound.delivered);
            let is_quiet = context.now >= grant.active_at + QUIET_AFTER && delivered < grant.credit;
            if !is_quiet || !inbound.resumed || grant.revoked.is_some() {
                continue;
            }
            grant.grows_from = delivered;
            let offer = pool.measure(tapes, stream, grant, 0).max(delivered);
            if offer.saturating_sub(grant.read) <= grant.credit.saturating_sub(grant.read) / 2 {
                mark("credit is revoked");
                grant.revoked = Some(std::mem::replace(&mut grant.credit, offer));
                tapes.show_credit(stream, offer);
                inbound.end.send_back(context, stream, StreamFrame::Revoke(offer));
            } else {
                // To look has put the next report off, so credit may be due now.
                inbound.extend_credit(context, tapes, pool, stream, REPORT_EVERY / 2);
            }
        }
        (pool.is_short, pool.next_revocation) = (false, context.now + QUIET_AFTER);
    }
}
