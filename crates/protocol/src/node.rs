//! What agents and launchers have in common: following the ledger by gossip, and proposing to it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::annals::{Annals, DECREES_KEPT, remember};
use crate::frame::{Frame, JobFrame, Packet};
use crate::host::Network;
use crate::ids::*;
use crate::lineage::{Kinship, Lineage};
use crate::marks::mark;
use crate::pool::{Change, Decree, Pool};
use crate::unjoined::Unjoined;

/// How long a proposal is left to take effect before it is made again.
pub(crate) const PROPOSE_AGAIN: Millis = 400;
/// One that is made again within this time has probably gone to a seat that could not enter it.
const REPEATED_WITHIN: Millis = 3 * PROPOSE_AGAIN;
/// With no news of a majority for this long, a node looks for decrees by other ways: it may have been given up.
const ADRIFT_AFTER: Millis = 3_000;
/// The news comes by more hops in a larger pool, so this is added for each doubling beyond 32 machines.
const ADRIFT_A_DOUBLING: Millis = 500;
/// With none for this long, jobs pause.
const PAUSE_AFTER: Millis = 8_000;
/// While a disk is full, they pause this long after going adrift. Disks that fill kill the seats' etcd one by one, so the
/// job has been without saves for some seconds by the time that the majority goes.
const PAUSE_WHEN_FULL: Millis = 1_500;

/// For how long a node of this pool relies on its last news of a majority.
pub fn adrift_after(pool: &Pool) -> Millis {
    ADRIFT_AFTER + Millis::from((pool.members.live.len() / 32).max(1).ilog2()) * ADRIFT_A_DOUBLING
}
/// News of a majority ages by this much at each hop, or two nodes whose clocks differ could keep it fresh.
const HOP_AGE: Millis = 100;
/// An agent that has not run for this long may have missed the loss of its seat's majority,
const OVERSLEPT: Millis = 2_000;
/// which the seat takes at most this long to notice.
const SEAT_NOTICES: Millis = 3_000;
/// After an outage, a seat gives accusations this long to reach it before it lets jobs resume. A machine that has just
/// woken accuses nobody for 3 s.
pub(crate) const RECOUNT: Millis = 3_600;
const DECREES_A_FRAME: usize = 4096;
const DECREES_UNASKED: usize = 256;
/// Decrees that the asker has already are sent again, so that no answer from a pool is empty.
const OVERLAP: View = 3;

/// Frames and proposals on their way out.
#[derive(Default)]
pub(crate) struct Outbox {
    pub frames: Vec<(MachineId, Frame)>,
    /// Whoever wants a decree goes on proposing it until the pool shows its effect.
    pub proposals: Vec<Decree>,
    /// Where frames can go, beside the ledger's machines.
    pub unjoined: Unjoined,
}

/// One node's knowledge of the pool.
pub(crate) struct Node {
    pub me: MachineId,
    pub pool: Arc<Pool>,
    /// The last decrees to be applied, of which it keeps at least `kept`.
    pub recent: Vec<Decree>,
    pub kept: usize,
    /// Of all decrees that have arrived, applied or not.
    pub lineage: Lineage,
    pub outbox: Outbox,
    /// Whether this node has a seat that is in touch with a majority.
    pub serving: bool,
    /// While a case is open, since when its verdict is due. The seat vouches for no later moment, or a job could run
    /// below its minimum of machines while the verdict waits, and then for as long again once the majority has gone.
    pub undecided_since: Option<Millis>,
    /// When a majority was last known of. A node that has never heard of one gives it time, but vouches for none.
    pub majority_at: Option<Millis>,
    born_at: Millis,
    recounting_until: Millis,
    /// Later news of one, and the view that goes with it.
    majority_news: Option<(View, Millis)>,
    /// The decrees last offered to this node did not fit its own, so gossip may never move it on.
    contradicted: bool,
    polled_at: Millis,
    doubts_seat_until: Millis,
    /// Decrees that have arrived, to be applied one by one.
    unapplied: VecDeque<Decree>,
    /// Job frames by sender, each waiting for this node to reach its view.
    waiting: BTreeMap<MachineId, VecDeque<(View, Era, JobId, JobFrame)>>,
    /// The latest view in which a job frame was taken from each live node, and from any that has departed.
    heard_in: BTreeMap<MachineId, View>,
    pub departed_heard_in: View,
    /// The view in which decrees were last asked for, and when.
    asked: Option<(View, Millis)>,
    proposed: Vec<(Decree, Millis)>,
    proposals_made: u64,
}

impl Node {
    pub fn new(me: MachineId, now: Millis) -> Node {
        Node {
            me,
            pool: Arc::default(),
            recent: Vec::new(),
            kept: DECREES_KEPT,
            lineage: Lineage::default(),
            outbox: Outbox::default(),
            serving: false,
            undecided_since: None,
            majority_at: None,
            born_at: now,
            recounting_until: 0,
            majority_news: None,
            contradicted: false,
            polled_at: now,
            doubts_seat_until: 0,
            unapplied: VecDeque::new(),
            waiting: BTreeMap::new(),
            heard_in: BTreeMap::new(),
            departed_heard_in: 0,
            asked: None,
            proposed: Vec::new(),
            proposals_made: 0,
        }
    }

    /// Starts again under another id, knowing what it knew.
    pub fn become_another(&mut self, me: MachineId) {
        self.me = me;
        (self.outbox, self.waiting, self.proposed) = Default::default();
    }

    pub fn trusts_seat(&self, now: Millis) -> bool {
        self.serving && now <= self.polled_at + OVERSLEPT && now >= self.doubts_seat_until
    }

    fn majority_at(&self, now: Millis) -> Option<Millis> {
        let for_verdicts = if self.undecided_since.is_some() { PAUSE_AFTER } else { 0 };
        let vouches = self.trusts_seat(now) && now >= self.recounting_until + for_verdicts;
        self.majority_at.max(vouches.then(|| self.undecided_since.unwrap_or(now)))
    }

    fn majority_age(&self, now: Millis) -> Millis {
        now.saturating_sub(self.majority_at(now).unwrap_or(self.born_at))
    }

    /// Notes that this node is running. One that has stood still cannot go by what its seat last said.
    pub fn keep_time(&mut self, now: Millis) {
        if now > std::mem::replace(&mut self.polled_at, now) + OVERSLEPT {
            self.doubts_seat_until = now + SEAT_NOTICES;
            mark("an agent has overslept");
        }
        let in_outage = || self.majority_at.is_none_or(|at| now > at + PAUSE_AFTER);
        if !self.trusts_seat(now) && in_outage() && self.pool.running().next().is_some() {
            self.recounting_until = now + RECOUNT;
        }
        self.majority_at = self.majority_at(now);
    }

    pub fn set_serving(&mut self, serving: bool, now: Millis) {
        if !self.serving {
            // What was proposed before may have had no seat to go to.
            self.proposed.clear();
        }
        self.keep_time(now);
        if serving && !self.serving {
            // No verdict of its own could be entered meanwhile, and at a site's store perhaps nobody's.
            self.undecided_since = Some(0);
        }
        (self.serving, self.doubts_seat_until) = (serving, 0);
    }

    fn adrift_after(&self) -> Millis {
        adrift_after(&self.pool)
    }

    pub fn is_adrift(&self, now: Millis) -> bool {
        self.majority_age(now) > self.adrift_after() || self.contradicted && !self.serving
    }

    pub fn lacks_majority(&self, now: Millis) -> bool {
        let (age, members) = (self.majority_age(now), &self.pool.members);
        age > PAUSE_AFTER
            || age > self.adrift_after() + PAUSE_WHEN_FULL && members.live.values().any(|member| member.disk_full)
    }

    pub fn ping(&mut self, peer: MachineId, now: Millis) {
        self.outbox.frames.push((peer, Frame::Ping { sent_at: now }));
    }

    /// Sends a peer the decrees after `known`. It is left to ask if they are many, since it may well have them; and if
    /// they begin an era, so that it gives up its coordinators only for ones that it can reach.
    pub fn tell_news(&mut self, peer: MachineId, known: View, now: Millis) {
        let (_, decrees) = self.excerpt(known);
        if decrees.len() > DECREES_UNASKED || decrees.iter().any(|decree| matches!(decree, Decree::Found { .. })) {
            return self.ping(peer, now);
        }
        self.send_decrees(peer, known);
    }

    fn send_decrees(&mut self, peer: MachineId, known: View) {
        let (from, decrees) = self.excerpt(known);
        let (decrees, later) = decrees.split_at(decrees.len().min(DECREES_A_FRAME));
        let (lineage, decrees) = (self.applied_lineage().before(later.iter()), decrees.to_vec());
        self.outbox.frames.push((peer, Frame::Decrees { lineage, from, decrees }));
    }

    /// Takes in decrees that start at index `from`.
    pub fn learn(&mut self, from: View, decrees: Vec<Decree>) {
        let Some(known) = self.lineage.length().checked_sub(from) else { return };
        for decree in decrees.into_iter().skip(known as usize) {
            self.lineage.push(&decree);
            self.unapplied.push_back(decree);
        }
    }

    /// Takes in another node's decrees, if they continue this one's. Its `lineage` ends with them.
    pub fn learn_from(&mut self, lineage: &Lineage, from: View, decrees: Vec<Decree>) -> Kinship {
        let kinship = self.lineage.kinship(lineage);
        if kinship != Kinship::Agrees || from > self.lineage.length() {
            return kinship;
        }
        let common = self.lineage.length().min(lineage.length());
        let Some(remembered) = common.checked_sub(self.first()) else { return kinship };
        let later: Vec<_> = self.recent.iter().chain(&self.unapplied).skip(remembered as usize).collect();
        let theirs = lineage.before(decrees.iter().skip(common.saturating_sub(from) as usize));
        self.contradicted = self.lineage.before(later.into_iter()) != theirs;
        if self.contradicted {
            return Kinship::Contradicts;
        }
        self.learn(from, decrees);
        kinship
    }

    /// The index of the first decree that is remembered.
    pub fn first(&self) -> View {
        self.pool.view - self.recent.len() as View
    }

    /// The decrees for a node that has `known` of them, as far as they are remembered, and the index of the first.
    pub fn excerpt(&self, known: View) -> (View, &[Decree]) {
        let from = known.min(self.pool.view).saturating_sub(OVERLAP).max(self.first());
        (from, &self.recent[(from - self.first()) as usize..])
    }

    pub fn applied_lineage(&self) -> Lineage {
        self.lineage.before(self.unapplied.iter())
    }

    pub fn annals(&self) -> Annals {
        Annals { pool: self.pool.clone(), lineage: self.applied_lineage(), recent: self.recent.clone() }
    }

    /// Takes `annals` in place of all that it knew of the ledger.
    pub fn adopt(&mut self, annals: Annals) {
        Annals { pool: self.pool, lineage: self.lineage, recent: self.recent } = annals;
        (self.unapplied, self.contradicted) = Default::default();
    }

    /// Applies one decree, if there is one.
    pub fn apply_next(&mut self, driver: &dyn Network) -> Option<Vec<Change>> {
        let decree = self.unapplied.pop_front()?;
        let changes = match driver.folded(self.pool.view + 1) {
            Some((pool, changes)) => {
                self.pool = pool;
                changes
            }
            None => Arc::make_mut(&mut self.pool).apply(&decree),
        };
        for change in &changes {
            if let Change::Departed { machine, .. } = change {
                self.departed_heard_in = self.departed_heard_in.max(self.heard_in.remove(machine).unwrap_or(0));
            }
        }
        remember(&mut self.recent, decree, self.kept);
        self.heed_majority_news();
        Some(changes)
    }

    fn heed_majority_news(&mut self) {
        if let Some((_, at)) = self.majority_news.take_if(|(view, _)| *view <= self.pool.view) {
            self.majority_at = self.majority_at.max(Some(at).filter(|at| *at > self.born_at));
        }
    }

    /// Deals with a packet, but for a frame that is the detector's, which is returned.
    pub fn handle_packet(&mut self, from: MachineId, packet: Packet, now: Millis) -> Option<Frame> {
        let Packet { era, view, frame } = packet;
        // The fence around replaced coordinators and all who follow them.
        if !self.lineage.admits(era, view) {
            return None;
        }
        let mut accusation = None;
        match frame {
            Frame::Ping { sent_at } => {
                let majority_age = self.majority_at(now).map_or(Millis::MAX, |at| now.saturating_sub(at));
                self.outbox.frames.push((from, Frame::Pong { pinged_at: sent_at, majority_age }));
            }
            Frame::Pong { .. } if era != self.lineage.era() => {}
            Frame::Pong { pinged_at, majority_age } => {
                let known_at = pinged_at.min(now).saturating_sub(majority_age.saturating_add(HOP_AGE));
                // News of a majority counts only with its decrees, or a job would resume by a stale view.
                self.majority_news = self.majority_news.filter(|_| view > self.pool.view).or(Some((view, known_at)));
                self.heed_majority_news();
            }
            // It will find itself adrift, and ask for annals.
            Frame::Behind if view < self.first() => {}
            Frame::Behind => self.send_decrees(from, view),
            Frame::Decrees { lineage, from, decrees } => _ = self.learn_from(&lineage, from, decrees),
            Frame::Propose(Decree::Found { .. }) => {}
            Frame::Propose(decree) if self.serving => self.outbox.proposals.push(decree),
            Frame::Propose(_) => {}
            Frame::Accuse(_) | Frame::Reached(_) | Frame::Deaf(_) => accusation = Some(frame),
            Frame::Job(job, frame) => self.waiting.entry(from).or_default().push_back((view, era, job, frame)),
        }
        let known = self.lineage.length();
        if view > known && self.asked.is_none_or(|(asked_in, at)| asked_in != known || now >= at + 100) {
            self.asked = Some((known, now));
            self.outbox.frames.push((from, Frame::Behind));
        }
        accusation
    }

    /// The next job frame that this node knows enough to judge.
    pub fn next_job_frame(&mut self) -> Option<(MachineId, JobId, JobFrame)> {
        let view = self.pool.view;
        loop {
            let (&from, queue) = self.waiting.iter_mut().find(|(_, queue)| queue[0].0 <= view)?;
            let (sent_in, era, job, frame) = queue.pop_front().expect("no queue is left empty");
            if queue.is_empty() {
                self.waiting.remove(&from);
            }
            if self.lineage.admits(era, sent_in) {
                // Launchers never depart, so their entries would stay for ever.
                if self.pool.members.is_live(from) {
                    self.heard_in.insert(from, sent_in);
                }
                return Some((from, job, frame));
            }
        }
    }

    /// Sends what is in the outbox. True if some of it was for this node itself.
    pub fn flush(&mut self, now: Millis, network: &mut dyn Network) -> bool {
        for decree in std::mem::take(&mut self.outbox.proposals) {
            self.propose(decree, now, network);
        }
        let mut looped = false;
        for (to, frame) in self.outbox.frames.drain(..) {
            match frame {
                Frame::Job(job, frame) if to == self.me => {
                    self.waiting.entry(to).or_default().push_back((0, Era::default(), job, frame));
                    looped = true;
                }
                _ if to == self.me || self.pool.members.has_departed(to) => {}
                frame => {
                    // A member only answers those, or it would go on dialling the ones that never join.
                    let unjoined = || self.outbox.unjoined.get(to).filter(|_| !self.pool.members.is_live(self.me));
                    let spec = self.pool.members.spec(to).or_else(|| unjoined().map(Arc::as_ref));
                    let address = spec.map(|spec| spec.address.as_str());
                    network.send(
                        to,
                        address,
                        Packet { era: self.lineage.era_at(self.pool.view), view: self.pool.view, frame },
                    );
                }
            }
        }
        looped
    }

    fn propose(&mut self, decree: Decree, now: Millis, network: &mut dyn Network) {
        self.proposed.retain(|(_, at)| now < at + REPEATED_WITHIN);
        let last = self.proposed.iter().rfind(|(made, _)| *made == decree).map(|(_, at)| *at);
        if last.is_some_and(|at| now < at + PROPOSE_AGAIN) {
            return;
        }
        self.proposed.push((decree.clone(), now));
        if self.serving {
            return network.append(decree);
        }
        let members = &self.pool.members;
        let others = || members.seats.iter().copied().filter(|seat| *seat != self.me);
        let mut seats: Vec<_> = others().filter(|seat| members.live[seat].seated).collect();
        if seats.is_empty() {
            seats.extend(others());
        }
        // Most of those have no vote left, so they are tried only when a seat has had its chance.
        if last.is_some() {
            seats.extend(members.outgoing_voters().filter(|voter| *voter != self.me));
        }
        // A different seat each time, since the last one may be gone; and from a different start for each decree, so
        // that several which are repeated together do not each keep to one seat.
        self.proposals_made += 1;
        let turn = crc32fast::hash(&(self.me.0 ^ self.proposals_made).to_le_bytes()) as usize;
        if let Some(seat) = seats.get(turn % seats.len().max(1)) {
            self.outbox.frames.push((*seat, Frame::Propose(decree)));
        }
    }
}
