//! Finding out that a wait will never end, by chasing the edges of the wait-for graph (Chandy, Misra and Haas).
//!
//! The initiator sends a probe to the rank that it waits for. A rank passes a probe on to those that it waits for in turn,
//! for as long as it has sent the probe's sender nothing new. So a probe comes back only round a cycle of ranks that are all
//! stuck, and a rank that is merely slow, or is being restored, never brings one back.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use holdfast_rank::{self as runtime, Lane, Port};
use serde::{Deserialize, Serialize};

use crate::handles::Global;
use crate::header::{Context, Header, PROBE, Pattern, Traffic};
use crate::matching::Matcher;
use crate::unexpected::Message;

/// What a rank waits for.
pub struct Waits {
    /// In the program's call. Any one of these may end it.
    pub in_call: Vec<Pattern>,
    /// For each task, the messages that it is to send, and the one that it needs first.
    pub in_tasks: Vec<(Pattern, Pattern)>,
}

/// The initiator's world rank and the context that it waits in.
type Initiator = (u32, u64);

/// One rank's wait for another's message.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Edge {
    /// The other end.
    peer: u32,
    context: u64,
    tag: Option<i32>,
    /// How many messages the waiting rank had taken from the stream on which this one would come.
    taken: u64,
    /// If it waits for an acknowledgement: how many messages it had sent. The other may have a receive posted for the last.
    sent: u64,
}

impl Edge {
    fn port(self) -> Port {
        Context(self.context).port(self.peer)
    }

    /// Whether the rank that is waited for has sent all that the other has taken, and has no acknowledgement to come.
    fn is_current(self, matcher: &Matcher) -> bool {
        let data = Port { peer: self.peer, lane: Lane::Data };
        // A rank that replays may not yet have sent all that the other has taken.
        runtime::messages_sent(self.port()) == self.taken
            && (runtime::messages_taken(data) >= self.sent || !matcher.expects(data))
    }

    fn to(peer: u32, context: Context, tag: Option<i32>) -> Edge {
        let sent = if context.is_out_of_band() { runtime::messages_sent(Port { peer, lane: Lane::Data }) } else { 0 };
        Edge { peer, context: context.0, tag, taken: runtime::messages_taken(context.port(peer)), sent }
    }

    fn is_for(self, pattern: &Pattern) -> bool {
        pattern.overlaps(&Pattern { context: Context(self.context), peer: None, tag: self.tag })
    }
}

/// One initiator's latest search, as this rank sees it.
#[derive(Default)]
struct Search {
    number: u64,
    incoming: BTreeSet<Edge>,
    /// The probes that have been sent from here, and still hold.
    outgoing: BTreeSet<Edge>,
    /// At the initiator: what it waits for, and the message to send if that will never come.
    start: Option<(Pattern, Header, Vec<u8>)>,
}

static SEARCHES: Global<RefCell<BTreeMap<Initiator, Search>>> = Global::new(RefCell::new(BTreeMap::new()));
static STARTED: Global<Cell<u64>> = Global::new(Cell::new(0));

/// Runs `wait`, which lasts until a message for `awaited` comes. If it is in a deadlock, this rank sends `remedy`.
pub fn detecting(me: u32, awaited: Pattern, remedy: (Header, Vec<u8>), wait: impl FnOnce()) {
    STARTED.update(|started| started + 1);
    let search = Search { number: STARTED.get(), start: Some((awaited, remedy.0, remedy.1)), ..Search::default() };
    SEARCHES.borrow_mut().insert((me, awaited.context.0), search);
    wait();
    SEARCHES.borrow_mut().remove(&(me, awaited.context.0));
}

#[inline]
pub fn has_probes(matcher: &Matcher) -> bool {
    !matcher.probes.is_empty() || !SEARCHES.borrow().is_empty()
}

/// Takes in the probes that have come, and passes on those that still hold.
pub fn chase(matcher: &mut Matcher, waits: &Waits) {
    let mut searches = SEARCHES.borrow_mut();
    for Message { header, payload, .. } in std::mem::take(&mut matcher.probes) {
        let (initiator, number, edge): (Initiator, u64, Edge) = postcard::from_bytes(&payload).expect("it is a probe");
        let search = searches.entry(initiator).or_default();
        if number > search.number && initiator.0 != matcher.me() {
            *search = Search { number, ..Search::default() };
        }
        if number == search.number {
            search.incoming.insert(Edge { peer: header.peer, ..edge });
        }
    }
    searches.retain(|&initiator, search| {
        search.incoming.retain(|edge| runtime::messages_sent(edge.port()) <= edge.taken);
        search.outgoing.retain(|edge| runtime::messages_taken(edge.port()) == edge.taken);
        search.pass_on(initiator, matcher, waits);
        search.start.is_some() || !search.incoming.is_empty()
    });
}

impl Search {
    fn pass_on(&mut self, initiator: Initiator, matcher: &mut Matcher, waits: &Waits) {
        let me = matcher.me();
        let mut incoming: Vec<Edge> = self.incoming.iter().copied().filter(|edge| edge.is_current(matcher)).collect();
        let mut awaited: Vec<Pattern> = self.start.iter().map(|(awaited, ..)| *awaited).collect();
        let mut followed = BTreeSet::new();
        loop {
            for Pattern { context, peer, tag } in awaited.drain(..) {
                // A wildcard may be waiting for the initiator as well as for any other.
                let peer = peer.unwrap_or(initiator.0);
                let edge = Edge::to(peer, context, tag);
                if peer == me && followed.insert(edge) {
                    incoming.push(edge);
                } else if peer != me && self.outgoing.insert(edge) {
                    let probe = postcard::to_stdvec(&(initiator, self.number, edge)).expect("numbers can be encoded");
                    let header = Header::new(Context::new(0, Traffic::Request), peer, PROBE, probe.len());
                    // With a token it is urgent, as a synchronous send is, also at a rank that has no window.
                    matcher.send_bytes(Header { token: 1, ..header }, &probe);
                }
            }
            let Some(edge) = incoming.pop() else { return };
            match waits.in_tasks.iter().find(|(answers, _)| edge.is_for(answers)) {
                Some((_, needs)) => awaited.push(*needs),
                None if initiator.0 != me => awaited.extend(&waits.in_call),
                None => self.start.take().into_iter().for_each(|(_, to, remedy)| matcher.send_bytes(to, &remedy)),
            }
        }
    }
}
