//! Keeps the processes beside a rank from System V objects that a loss or move may have changed. The rank asks the launcher itself.

use std::collections::BTreeSet;

use holdfast_sandbox::{Ruling, SystemVTarget};
use libc::seccomp_notif;
use rustix::io::Errno;

use super::Server;
use crate::service::supervised_rank::SupervisedRank;

#[derive(Default)]
pub(super) struct SystemVUses {
    /// In a rank that was lost or moved, the objects without a key that have been made since. No earlier process can have used those.
    private: BTreeSet<(usize, i32)>,
    /// The rank itself has used any, which a replay may make anew.
    by_rank: bool,
}

impl<Rank: SupervisedRank> Server<Rank> {
    /// False unless it is such a call.
    pub(super) fn answer_system_v(&mut self, call: &seccomp_notif) -> bool {
        let Some(target) = SystemVTarget::of(&call.data) else { return false };
        self.note_channel();
        if self.as_raw(call).is_some() {
            self.system_v.by_rank = true;
        } else if !self.admits_child(call, target) {
            self.maker.respond(call, Some(Err(Errno::ACCESS)));
            return true;
        }
        match target {
            SystemVTarget::Private(kind) if self.raw_calls.is_some() => self.make_private(call, kind),
            _ if self.maker.answer_system_v(call, |reason| self.rank.stop_job(reason)) => {}
            _ => self.maker.respond(call, None),
        }
        true
    }

    /// It is made here even under `--allow-ipc`, since only so is its id known.
    fn make_private(&mut self, call: &seccomp_notif, kind: usize) {
        let made = match self.maker.paths.policy.system_v.clone().unwrap_or_default().judge(&call.data) {
            Some(Ruling::Allowed(Some(made))) => made,
            _ => unreachable!("a job may use what it makes"),
        };
        self.system_v.private.extend(made.map(|id| (kind, id)));
        self.maker.respond(call, Some(made));
    }

    fn admits_child(&self, call: &seccomp_notif, target: SystemVTarget) -> bool {
        let is_new = match target {
            SystemVTarget::Listing | SystemVTarget::Private(_) => return true,
            SystemVTarget::Id(kind, id) => self.system_v.private.contains(&(kind, id)),
            SystemVTarget::Any => false,
        };
        // A transcript would replay what the child has said, but not what it has stored in an object of the rank's.
        if self.system_v.by_rank {
            self.rank.demand_checkpoint();
        }
        if is_new || self.raw_calls.is_none() {
            return true;
        }
        self.refuse_childs_use(call, "a System V object");
        false
    }
}
