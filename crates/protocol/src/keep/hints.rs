//! Hinted handoff: replacing lost copies while the coordinators have no majority, so that nobody can be named a holder.
//!
//! Each machine then tells some others which ranks it has, and how many more it could take. So does one that cannot join. Whoever
//! hears of no other copy of a rank hands its own to such a machine. That keeps it as a *hint*, which is treated like an own copy
//! (`own_copies.rs`): the pool counts it only once the rank is stranded. It is deleted when a later checkpoint is saved, or
//! when another machine has outcomes of the rank that were relied on and that it lacks.

use std::collections::{BTreeMap, BTreeSet};

use super::{Estate, Keep, OwnCopy};
use crate::context::Context;
use crate::frame::{Hint, JobFrame};
use crate::host::{Checkpoints, JobHost};
use crate::ids::*;
use crate::marks::mark;
use crate::pool::{COPIES, Protect};
use crate::provenance::Provenance;
use crate::quota::{GENERATIONS, RESERVE};

const TELL_EVERY: Millis = 1_000;
/// The copies of a machine that has said nothing for so long are taken to be lost.
pub(crate) const SILENCE: Millis = 3_000;
/// So many successors on the ring of ids are told, beside the machines that have the same ranks.
const NEIGHBOURS: usize = 32;

/// What another machine last said.
struct Stock {
    heard_at: Millis,
    ranks: Vec<Rank>,
    room: u32,
}

#[derive(Default)]
pub(super) struct Handoff {
    stocks: BTreeMap<MachineId, Stock>,
    tell_at: Millis,
    /// How often each rank has been handed off.
    tries: BTreeMap<Rank, usize>,
    /// The machine has yet to join, and has nothing of the job but the hints that it has taken since it started.
    began_empty: bool,
}

impl Handoff {
    /// Members come first, since only they can hand a copy on. Each try goes to another machine, as the last may have declined.
    fn next_taker(&mut self, context: &Context, rank: Rank) -> Option<MachineId> {
        let mut takers = Vec::from_iter(self.stocks.iter_mut().filter(|(_, stock)| stock.room > 0));
        takers.sort_by_key(|(id, _)| !context.members.is_live(**id));
        let tries = self.tries.entry(rank).or_default();
        let (taker, stock) = takers.swap_remove(tries.checked_rem(takers.len())?);
        (stock.room, *tries) = (stock.room - 1, *tries + 1);
        Some(*taker)
    }
}

impl Keep {
    /// Whether a machine that has yet to join may write. A disk that awaits its review is left as it is.
    pub fn is_open_to_hints(&self) -> bool {
        self.handoff.began_empty || self.is_empty()
    }

    /// All that such a machine does for a job.
    pub fn advance_unjoined(&mut self, context: &mut Context, host: &mut dyn JobHost) {
        self.handoff.began_empty = true;
        self.tell_stock(context, host);
        self.write_changes(context.now, host);
        self.tidy_parcels(context, host);
    }

    /// What a member does without news of a majority. It hands nothing off until it `has_paused` for that.
    pub fn advance_handoff(&mut self, context: &mut Context, host: &mut dyn JobHost, has_paused: bool) {
        if !self.tell_stock(context, host) || !has_paused {
            return;
        }
        self.handoff.stocks.retain(|_, stock| context.now < stock.heard_at + SILENCE);
        for rank in self.ranks_in_stock(context) {
            let copies = 1 + self.handoff.stocks.values().filter(|stock| stock.ranks.contains(&rank)).count();
            let Some(hint) = (copies < COPIES).then(|| self.hint_of(context, rank)).flatten() else { continue };
            let Some(taker) = self.handoff.next_taker(context, rank) else { continue };
            context.send(taker, JobFrame::Hint(Box::new(hint)));
        }
    }

    /// The machine has joined, so from now on it has more than hints.
    pub fn note_joined(&mut self) {
        self.handoff.began_empty = false;
    }

    /// Whether there are hints and nothing else.
    pub fn has_only_hints(&self) -> bool {
        self.estates.is_empty()
            && self.own_logs.is_empty()
            && self.own_copies.values().map(|it| it.is_hint).min() == Some(true)
    }

    /// True if that was due.
    fn tell_stock(&mut self, context: &mut Context, host: &mut dyn JobHost) -> bool {
        if context.now < self.handoff.tell_at || context.job.spec.protect == Protect::None {
            return false;
        }
        self.handoff.tell_at = context.now + TELL_EVERY;
        let is_broken =
            |copy: &OwnCopy| copy.is_hint && !copy.parcels().all(|it| self.stored.contains(&it) || self.is_coming(it));
        for rank in Vec::from_iter(self.own_copies.iter().filter(|(_, it)| is_broken(it)).map(|(rank, _)| *rank)) {
            self.reshaped |= self.own_copies.remove(&rank).is_some();
        }
        let (live, me, ranks) = (&context.members.live, context.me, self.ranks_in_stock(context));
        let mut peers: BTreeSet<_> = live.range(me..).chain(live).map(|(id, _)| *id).take(NEIGHBOURS).collect();
        for post in ranks.iter().map(|rank| context.post(*rank)) {
            peers.extend(post.disks_with_copy(context.members).into_iter().chain(post.host()));
        }
        peers.extend(self.own_copies.values().filter_map(|copy| copy.handed_by));
        // Some of those may have a stale hint.
        let shares_rank = |stock: &Stock| stock.ranks.iter().any(|rank| ranks.contains(rank));
        peers.extend(self.handoff.stocks.iter().filter(|(_, stock)| shares_rank(stock)).map(|(id, _)| *id));
        let ranks = Vec::from_iter(ranks.into_iter().map(|rank| {
            let estate = self.estates.get(&rank).unwrap_or_else(|| &self.own_copies[&rank].estate);
            (rank, estate.relied_on.min(estate.settled))
        }));
        let room = self.room_for_hints(context, host);
        for peer in peers.into_iter().filter(|peer| *peer != me) {
            context.send(peer, JobFrame::Stock { ranks: ranks.clone(), room });
        }
        true
    }

    /// The ranks of which it has a copy that could be used, or is getting one.
    fn ranks_in_stock(&self, context: &Context) -> Vec<Rank> {
        let held = self.estates.keys().filter(|rank| self.has_held_copy(context, **rank));
        let own = self.own_copies.iter().filter(|(rank, it)| it.is_hint || self.has_own_copy(context, **rank));
        let ranks = held.chain(own.map(|(rank, _)| rank)).copied().filter(|rank| context.job.post(*rank).is_some());
        ranks.filter(|_| self.can_write()).collect()
    }

    fn has_held_copy(&self, context: &Context, rank: Rank) -> bool {
        context.job.post(rank).is_some_and(|post| post.can_be_copied_from(context.me, context.members))
            && context.job.has_saved_checkpoint(&self.claim(rank))
    }

    /// One of the job's machines takes a third machine's copies, as in any repair. A spare or a newcomer has none yet, and
    /// takes as many as such a machine has with its own.
    fn room_for_hints(&self, context: &Context, host: &dyn JobHost) -> u32 {
        if context.now < self.own_room_at || !self.can_write() || context.members.has_full_disk(context.me) {
            return 0;
        }
        let job = context.job;
        let each = u64::from(job.spec.size).div_ceil(job.roster.len().max(1) as u64);
        let most = if job.roster.contains(&context.me) { each } else { (COPIES as u64 + 1) * each };
        let taken = self.own_copies.values().filter(|copy| copy.is_hint).count() as u64;
        let fit = host.space().free.saturating_sub(RESERVE) / (GENERATIONS * job.image_bytes).max(1);
        most.saturating_sub(taken).min(fit) as u32
    }

    fn hint_of(&self, context: &Context, rank: Rank) -> Option<Hint> {
        let (estate, manifest) = match self.estates.get(&rank) {
            Some(estate) => (estate, self.has_held_copy(context, rank).then_some(&estate.checkpoints.usable)?),
            None => (&self.own_copies.get(&rank)?.estate, self.own_checkpoint(context, rank)?),
        };
        let (mut journal, settled, relied_on) = (estate.journal.clone(), estate.settled, estate.relied_on);
        // What comes later may depend on outcomes that an inquest goes on without.
        journal.cut_below(settled);
        // Its generation may have been committed unheard of, or be so as soon as the majority returns.
        let provisional =
            estate.checkpoints.provisional.clone().filter(|(_, it)| it != manifest && self.has_parcels(it));
        let (checkpoints, provenance) =
            (Checkpoints { usable: manifest.clone(), provisional }, Provenance::of(context.job)?);
        journal.covers(manifest.journal).then_some(Hint { rank, checkpoints, journal, settled, relied_on, provenance })
    }

    pub fn handle_stock(&mut self, now: Millis, from: MachineId, ranks: Vec<(Rank, Stamp)>, room: u32) {
        // A hint from an earlier outage would pass for a copy, and take the room of one, though no restore could use it.
        for (rank, relied_on) in &ranks {
            if self.own_copies.get(rank).is_some_and(|copy| copy.is_hint && copy.estate.settled < *relied_on) {
                self.reshaped |= self.own_copies.remove(rank).is_some();
            }
        }
        let ranks = ranks.into_iter().map(|(rank, _)| rank).collect();
        self.handoff.stocks.retain(|_, stock| now < stock.heard_at + SILENCE);
        self.handoff.stocks.insert(from, Stock { heard_at: now, ranks, room });
    }

    pub fn handle_hint(&mut self, context: &Context, host: &mut dyn JobHost, from: MachineId, hint: Hint) {
        let Hint { rank, checkpoints, journal, settled, relied_on, provenance } = hint;
        let may_write = context.members.is_live(context.me) || self.handoff.began_empty;
        if !may_write
            || Provenance::of(context.job) != Some(provenance)
            || context.post(rank).names(context.me)
            || self.holds(rank)
            || self.own_copies.contains_key(&rank)
            || self.room_for_hints(context, host) == 0
        {
            return;
        }
        mark("a copy is handed off without a majority");
        let estate = Estate { checkpoints, journal, settled, relied_on, ..Estate::default() };
        let parcels = Vec::from_iter(estate.parcels());
        self.own_copies.insert(rank, OwnCopy::hint(estate, from));
        (self.provenance, self.reshaped) = (Some(provenance), true);
        parcels.into_iter().for_each(|parcel| self.store(context, host, parcel, from, true));
    }
}
