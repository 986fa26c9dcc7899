//! When a sender waits for its receiver (journal/flow-control.md).
//!
//! A send is complete once it is in the log. So that the log is not the only limit, a rank begins no message while the
//! receiving program is more than a *lead* behind, beyond what the sending program keeps buffers for.
//! A program that relies on buffering needs a longer lead. It gets one at once if [`crate::standstills`] finds a cycle of
//! waits. Where no cycle can show that, the lead follows the receiver's longest pause, and so not the length of the run.
//!
//! All of this decides only when a send begins, and none of it is recorded.

use holdfast_protocol::types::backpressure::Edge;
use holdfast_protocol::{Lane, Offset};
use holdfast_shm::Port;
use rustix::time::ClockId;
use std::collections::BTreeMap;
use std::time::Duration;

use crate::intake::REPORT_EVERY;
use crate::link::seconds;
use crate::runtime::Runtime;

/// A whole lead is this part of the logs' budget, within these bounds.
const BUDGET_TO_LEAD: u64 = 16;
const WHOLE_LEADS: (u64, u64) = (8 << 20, 64 << 20);
/// A rank's busy streams share so many, but each has at least this much.
const LEADS_IN_ALL: u64 = 4;
const LEAST: u64 = 2 * REPORT_EVERY;
/// A pause adds a whole lead for each so many seconds: while the receiver may be waiting for this rank among others,
const WHILE_IN_DOUBT: f64 = 1.0;
/// and in any case, since it may be waiting by other means than MPI.
const IN_ANY_CASE: f64 = 15.0;
/// No gap between two looks counts for longer, since the process may have been stopped or moved.
const GAP_MAX: f64 = 1.0;
/// Probes follow each other after half of the wait so far, and looks after a quarter, within these seconds.
const PROBES: (f64, f64) = (5e-3, 0.5);
const NAPS: (f64, f64) = (100e-6, 0.1);

/// A message that is about to be sent.
#[derive(Clone, Copy)]
pub struct Outgoing {
    /// Where it goes.
    pub port: Port,
    /// Its length.
    pub bytes: u64,
    /// How many requests the program has open. Each may stand for an earlier message, whose buffer it keeps.
    pub requests: u64,
    /// The size of its buffer for buffered sends.
    pub attached: u64,
}

/// A sender's account of one stream.
#[derive(Default)]
pub(crate) struct Lead {
    /// Up to here the receiver is known to be near enough.
    free_until: Offset,
    received: Offset,
    /// The longest message since the receiver was last found within the lead.
    pub longest: u64,
    /// What the program has proved to need beyond the stream's share.
    extra: u64,
    is_busy: bool,
}

/// The time for which a sender has waited while its receiver has got nothing, in seconds.
#[derive(Default)]
struct Pause {
    received: Offset,
    looked_at: f64,
    lasted: f64,
    /// How much of it was in doubt, and how long it had lasted when that was last said.
    in_doubt: f64,
    doubted_after: f64,
    /// The send that waits now: where it begins, its number among all that have waited, and when in the pause it began to.
    sent: Option<Offset>,
    search: u64,
    began_after: f64,
    probe_after: f64,
}

#[derive(Default)]
pub(crate) struct Leads {
    /// How many streams have carried more than the least lead.
    busy: u64,
    searches: u64,
    /// By receiver.
    pauses: BTreeMap<u32, Pause>,
}

impl Leads {
    /// How long to sleep before the next look. Only an answer to a probe is sure to wake a sender.
    pub fn nap(&self, peer: u32) -> Duration {
        let waited = |pause: &Pause| ((pause.lasted - pause.began_after) / 4.0).clamp(NAPS.0, NAPS.1);
        Duration::from_secs_f64(self.pauses.get(&peer).filter(|it| it.sent.is_some()).map_or(NAPS.1, waited))
    }

    /// The same where any thread may be waiting to send.
    pub fn least_nap(&self) -> Duration {
        self.pauses.keys().map(|peer| self.nap(*peer)).fold(Duration::from_secs_f64(NAPS.1), Duration::min)
    }

    /// The number of the wait for that receiver, and what it is for.
    pub fn wait_for(&self, peer: u32) -> Option<(u64, Edge)> {
        let pause = self.pauses.get(&peer)?;
        Some((pause.search, Edge::Receive { sent: pause.sent?, received: pause.received }))
    }

    pub fn note_doubt(&mut self, search: u64) {
        if let Some(pause) = self.pauses.values_mut().find(|pause| pause.search == search) {
            pause.in_doubt += (pause.lasted - std::mem::replace(&mut pause.doubted_after, pause.lasted)).min(GAP_MAX);
        }
    }
}

impl Runtime {
    #[inline]
    pub fn must_wait(&mut self, outgoing: Outgoing) -> bool {
        self.is_ahead(outgoing) || self.lacks_room(outgoing.bytes)
    }

    /// A rank that is ahead must ask again after each [`Leads::nap`].
    #[inline]
    pub fn is_ahead(&mut self, outgoing: Outgoing) -> bool {
        // The receiver's count is in another core's cache, so it is not read for each message.
        self.ports.logs.find(outgoing.port).is_some_and(|end| end.offset > end.lead.free_until)
            && self.is_found_ahead(outgoing)
    }

    fn whole_lead(&self) -> u64 {
        (self.link.arena.budget() / BUDGET_TO_LEAD).clamp(WHOLE_LEADS.0, WHOLE_LEADS.1)
    }

    #[cold]
    fn is_found_ahead(&mut self, Outgoing { port, requests, attached, .. }: Outgoing) -> bool {
        // A replay repeats what has been allowed before, and its receivers do not say again what they have got.
        let is_replay = self.may_be_repeating() || !self.gaps.is_empty();
        let (whole, index) = (self.whole_lead(), self.ports.logs.index(port));
        let (end, leads) = (&mut self.ports.logs.all[index], &mut self.leads);
        let (sent, lead) = (end.offset, &mut end.lead);
        let reported = end.cursor.filter(|_| !is_replay).map_or(sent, |cursor| cursor.tape.received(&self.link.arena));
        lead.received = lead.received.max(reported.min(sent));
        if sent > LEAST && !std::mem::replace(&mut lead.is_busy, true) {
            leads.busy += 1;
        }
        let most = (LEADS_IN_ALL * whole / leads.busy.max(1)).clamp(LEAST, whole).saturating_add(lead.extra);
        let (received, behind) = (lead.received, sent - lead.received);
        if behind <= most {
            (lead.free_until, lead.longest) = (sent + (most - behind).min(LEAST), 0);
        }
        // One more, so that a single long message never holds up the next.
        let is_ahead =
            behind.saturating_sub(most) > (requests + 1).saturating_mul(lead.longest).saturating_add(attached);
        if is_ahead {
            let earned = self.note_pause(port.peer, sent, received);
            let lead = &mut self.ports.logs.all[index].lead;
            lead.extra = lead.extra.max(whole * earned);
        } else if let Some(pause) = self.leads.pauses.get_mut(&port.peer) {
            pause.sent = None;
        }
        is_ahead
    }

    /// Sends a probe if one is due. Gives the whole leads that the pause has earned.
    fn note_pause(&mut self, peer: u32, sent: Offset, received: Offset) -> u64 {
        let (now, Leads { pauses, searches, .. }) = (seconds(ClockId::Monotonic), &mut self.leads);
        let pause = pauses.entry(peer).or_default();
        if pause.search == 0 || pause.received != received {
            *pause = Pause { received, looked_at: now, ..Pause::default() };
        }
        pause.lasted += (now - std::mem::replace(&mut pause.looked_at, now)).clamp(0.0, GAP_MAX);
        if pause.sent.replace(sent) != Some(sent) {
            *searches += 1;
            (pause.search, pause.began_after, pause.probe_after) = (*searches, pause.lasted, pause.lasted + PROBES.0);
        }
        let earned = (pause.in_doubt / WHILE_IN_DOUBT).max(pause.lasted / IN_ANY_CASE) as u64;
        if pause.lasted >= pause.probe_after {
            pause.probe_after = pause.lasted + ((pause.lasted - pause.began_after) / 2.0).clamp(PROBES.0, PROBES.1);
            self.begin_search(peer);
        }
        earned
    }

    /// Lets the sender get twice as far ahead of that receiver as it is.
    pub fn double_lead(&mut self, peer: u32) {
        let index = self.ports.logs.index(Port { peer, lane: Lane::Data });
        let end = &mut self.ports.logs.all[index];
        end.lead.extra = end.lead.extra.max(2 * (end.offset - end.lead.received));
    }
}
