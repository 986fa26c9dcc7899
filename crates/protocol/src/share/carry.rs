//! Carrying what ranks have written, with the outcomes that it may depend on.

use std::collections::BTreeMap;

use super::Share;
use crate::context::Context;
use crate::host::JobHost;
use crate::ids::*;
use crate::pool::Protect;

impl Share {
    /// True if there were any.
    pub(super) fn collect_outcomes(&mut self, host: &mut dyn JobHost) -> bool {
        host.collect_outcomes(&mut |rank, bytes, polled| {
            let tenant = self.tenants.get_mut(&rank).expect("only started ranks have outcomes");
            if tenant.record(&mut self.gate, self.streams.stamp, bytes, polled) {
                self.streams.exposed = self.streams.stamp;
                self.streams.depends = self.streams.depends.max(tenant.journal.outcomes_below());
            }
        });
        self.gate.end_cut(self.streams.stamp)
    }

    /// Carries what ranks have written. This is the hot path.
    pub fn carry(&mut self, context: &mut Context, host: &mut dyn JobHost) {
        let leaving = self.streams.take_written(context, host);
        if context.job.spec.protect == Protect::None {
            return leaving.into_iter().for_each(|(stream, end)| self.streams.clear(context, host, stream, end));
        }
        if !leaving.is_empty() && self.collect_outcomes(host) {
            self.gate.expect_more(context.now);
        }
        for (stream, end) in leaving {
            // In a global rollback the receiver goes back too, to before any outcome that is lost.
            if context.job.spec.protect == Protect::Global && stream.to != Rank::LAUNCHER {
                self.streams.clear(context, host, stream, end);
                continue;
            }
            self.gate.hold(stream, end);
            if stream.lane == Lane::Exit {
                self.gate.urge(stream, end);
            }
        }
        if self.gate.can_send() {
            let (batch, mut pieces) = (self.gate.latest(), BTreeMap::new());
            self.tenants.values_mut().for_each(|tenant| tenant.fill_batch(batch, &mut pieces));
            self.gate.send(context, self.streams.stamp, pieces);
        }
        while let Some((stream, end)) =
            self.gate.release((context.me, &mut self.grapevine.hearsay), self.streams.exposed, self.roll_call.durable)
        {
            self.streams.clear(context, host, stream, end);
        }
        if self.gate.is_awaited() || self.gate.is_filling() {
            self.roll_call.hurry(context);
        }
        self.count_untold();
        self.grapevine.escort(context);
    }

    pub(super) fn count_untold(&mut self) {
        self.grapevine.lack(self.gate.untold.max(self.streams.inherited));
    }
}
