//! The agent's side of the piggybacks that ranks carry themselves (`shared_piggybacks.rs`).
//!
//! A direct message has no stamps. So before ranks may append determinants of some stamp, the machine counts itself as
//! depending on that stamp, and one more message of each stream goes through the agents to say so. The ring is closed to
//! them again before the stamp or the layout changes, and whenever all determinants must be collected.

use super::Share;
use crate::context::Context;
use crate::hearsay::Rumour;
use crate::host::JobHost;
use crate::ids::*;
use crate::marks::mark;
use crate::pool::Protect;
use crate::tenant::Tenant;

impl Share {
    /// Takes in what ranks have appended. Any of it may have left the machine already.
    pub(super) fn read_shared_piggybacks(&mut self, context: &Context, host: &mut dyn JobHost) {
        for rumour in host.shared_piggybacks().map(|shared| shared.read()).unwrap_or_default() {
            if rumour.origin != context.me {
                self.grapevine.hear(context, &rumour);
                continue;
            }
            mark("ranks have piggybacked their own determinants");
            for entry in rumour.entries() {
                self.piggyback_cost.saved_wait();
                self.tenants.get_mut(&entry.rank).into_iter().for_each(|tenant| tenant.record_shared(entry));
            }
            self.gate.record_shared(&rumour, &mut self.grapevine.hearsay);
            self.gate.expect_more(context.now);
        }
    }

    /// After this no determinant leaves the machine but through the agent, which has all that did.
    pub(super) fn close_shared_piggybacks(&mut self, context: &Context, host: &mut dyn JobHost) {
        if self.gate.is_shared {
            self.collect_outcomes(context, host);
        }
    }

    /// Lets ranks piggyback their own determinants, if the gate would let those pass; or raises their limits.
    pub(super) fn open_shared_piggybacks(&mut self, context: &Context, host: &mut dyn JobHost) {
        let stamp = self.streams.stamp;
        let terms = self.gate.terms(context.me, stamp);
        if self.gate.is_shared {
            return host.shared_piggybacks().into_iter().for_each(|shared| shared.set_limits(terms));
        }
        let holders = self.tenants.values().flat_map(Tenant::holders);
        let may_open = self.streams.has_connections()
            && context.job.spec.protect == Protect::Log
            && self.gate.may_share(context.now, self.roll_call.durable, holders)
            && !self.is_replaying()
            && host.shared_piggybacks().is_some_and(|shared| shared.has_missed_none());
        if may_open {
            host.count_dependency();
            if host.shared_piggybacks().is_some_and(|shared| shared.open(terms)) {
                self.gate.share(stamp);
                self.streams.depends = self.streams.depends.max(stamp + 1);
            }
        }
    }

    /// Ranks pass on what the agent has heard, if they can be given it.
    pub(super) fn handle_rumours(
        &mut self,
        context: &Context,
        host: &mut dyn JobHost,
        from: MachineId,
        rumours: &[Rumour],
    ) {
        if !self.streams.has_connections() {
            self.grapevine.news += u64::from(self.grapevine.handle_rumours(context, from, rumours));
            return;
        }
        self.read_shared_piggybacks(context, host);
        let is_news = self.grapevine.handle_rumours(context, from, rumours);
        // Nothing may be passed on ahead of what it depends on.
        self.count_dependencies(host, 0);
        if is_news && !host.shared_piggybacks().is_some_and(|shared| shared.append_heard(rumours)) {
            self.grapevine.news += 1;
        }
    }

    /// Before bytes are delivered: tells the ranks if anything has changed that goes ahead of their own bytes, or in the
    /// frames with them. None of that travels on the direct path.
    pub(super) fn count_dependencies(&mut self, host: &mut dyn JobHost, depends: Stamp) {
        let (grapevine, depends) = (&self.grapevine, self.streams.depends.max(depends));
        let now = [self.layout, depends, grapevine.untold, grapevine.news, self.write_numbers.news];
        if std::mem::replace(&mut self.dependencies, now) != now {
            host.count_dependency();
        }
    }
}
