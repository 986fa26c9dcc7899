//! What goes first when many machines have notice at once (journal/notices.md).
//!
//! A rank is doomed if its machine and all that have a copy of it are about to be taken away. One copy elsewhere saves it. So
//! until each doomed rank of a machine has that, the machine's ranks get no other.

use super::LocalRank;
use crate::cluster::{Members, Post};
use crate::membership::context::Context;
use crate::types::ids::MachineId;

fn has_notice(members: &Members, machine: MachineId) -> bool {
    members.live.get(&machine).is_some_and(|member| member.notice.is_some())
}

impl Post {
    pub(crate) fn is_doomed(&self, members: &Members) -> bool {
        self.host().is_some_and(|host| self.sources(members).chain([host]).all(|it| has_notice(members, it)))
    }
}

impl LocalRank {
    /// The holder that is getting the first copy of this rank, if it is doomed and there is still time.
    pub fn first_holder(&self, context: &Context) -> Option<MachineId> {
        let post = context.post(self.rank);
        let is_in_time = context.deadline.is_some_and(|deadline| context.now < deadline);
        // The pool may not have heard of this machine's own notice yet.
        let is_doomed = post.sources(context.members).all(|holder| has_notice(context.members, holder));
        if !is_in_time || !is_doomed || self.packed().is_some() || self.copies.has_answers() {
            return None;
        }
        let newcomers = Vec::from_iter(post.holders.iter().filter(|it| it.wanted && !it.ready).map(|it| it.machine));
        // Notices come one by one, so a copy may be under way already.
        let busy = newcomers.iter().find(|holder| self.copies.is_sealing(**holder));
        busy.or_else(|| newcomers.get((self.rank.0 as usize).checked_rem(newcomers.len())?)).copied()
    }
}
