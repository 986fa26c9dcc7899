//! Finding out that a sender waits for its receiver in vain, by chasing the edges of the wait-for graph (Chandy, Misra and Haas).
//!
//! The sender probes its receiver. A rank that waits for one other passes a probe on, unless something is on its way that
//! would end the wait of the probe's sender. So a probe comes back only round a cycle of ranks that are all stuck, whatever
//! the other ranks do. A rank that computes keeps it until it waits, by when it is stale.
//!
//! The probes of `mpi/src/deadlock.rs` are messages, and are replayed. These go beside the streams, and leave no trace.

use holdfast_protocol::Lane;
use holdfast_protocol::types::backpressure::{Backpressure, Edge, Probe};
use holdfast_shm::{Note, Port};
use std::collections::BTreeMap;

use crate::runtime::Runtime;

/// What a rank waits for.
#[derive(Clone, Copy, Default)]
pub(crate) enum Wait {
    /// That this rank receive more.
    Receiver(u32),
    Message(Port),
    /// Several ranks could end it, or the program may go on by itself: it polls, or has other threads.
    #[default]
    Any,
}

#[derive(Default)]
pub(crate) struct Standstills {
    /// The latest of each initiator that has yet to be passed on, and whom it came from.
    probes: BTreeMap<u32, (u32, Probe)>,
    /// A [`Backpressure::Cycle`] likewise.
    cycle: Option<u32>,
    /// A sender has said that it waits, and this rank has yet to run out of messages to serve.
    pub is_pressed: bool,
    /// This rank has been in a cycle. From then on it serves all posted receives while it waits to send.
    pub serves_all: bool,
}

/// One sender's search is enough for a cycle. If the least of all ranks' numbers went on, a chain of waiting senders would
/// cost the square of its length, so the order is scrambled.
fn precedence(rank: u32) -> u32 {
    rank.wrapping_mul(0x9e37_79b9)
}

fn data(peer: u32) -> Port {
    Port { peer, lane: Lane::Data }
}

impl Runtime {
    fn tell(&mut self, rank: u32, word: Backpressure) {
        self.link.note(&Note::Backpressure(rank, word));
    }

    pub fn begin_search(&mut self, peer: u32) {
        if let Some((search, edge)) = self.leads.wait_for(peer) {
            self.tell(peer, Backpressure::Probe(Probe { initiator: self.link.ticket.rank, search, hops: 0, edge }));
        }
    }

    pub fn handle_backpressure(&mut self, from: u32, word: Backpressure) {
        match word {
            Backpressure::Probe(probe) => {
                if let Edge::Receive { sent, .. } = probe.edge {
                    let source = self.ports.sources.index(data(from));
                    let intake = &mut self.ports.sources.all[source].intake;
                    (intake.urgent_until, intake.is_asked, self.standstills.is_pressed) = (sent, true, true);
                }
                if self.still_waits(from, probe.edge) {
                    self.standstills.probes.insert(probe.initiator, (from, probe));
                }
            }
            Backpressure::Doubt(search) => self.leads.note_doubt(search),
            Backpressure::Cycle(left) => self.standstills.cycle = Some(left),
            Backpressure::Received(_) => unreachable!("the agent writes that to the log"),
        }
    }

    /// Whether nothing that this rank has done would end that one's wait. If it has received more, it says so.
    fn still_waits(&mut self, peer: u32, edge: Edge) -> bool {
        match edge {
            Edge::Send { read } => self.ports.logs.find(data(peer)).map_or(0, |end| end.offset) == read,
            Edge::Receive { received, .. } => {
                let source = self.ports.sources.index(data(peer));
                let has_news = self.ports.sources.all[source].intake.received() > received;
                if has_news {
                    self.report_received(source);
                }
                !has_news
            }
        }
    }

    /// For a rank that has nothing to serve, and is about to sleep or has polled in vain. True if its lead has grown.
    #[inline]
    pub fn pass_probes_on(&mut self, wait: Wait) -> bool {
        (!self.standstills.probes.is_empty() || self.standstills.cycle.is_some()) && self.chase(wait)
    }

    #[cold]
    fn chase(&mut self, wait: Wait) -> bool {
        let (me, next) = (self.link.ticket.rank, self.edge_of(wait));
        let own_search = if let Wait::Receiver(peer) = wait { self.leads.wait_for(peer).map(|it| it.0) } else { None };
        let mut cycle = self.standstills.cycle.take();
        for (from, probe @ Probe { initiator, search, hops, edge }) in
            std::mem::take(&mut self.standstills.probes).into_values()
        {
            // It may have run into a cycle that its initiator is not in.
            if !self.still_waits(from, edge) || hops >= self.link.ticket.size {
                continue;
            }
            match next {
                None => self.tell(initiator, Backpressure::Doubt(search)),
                Some(_) if initiator == me => cycle = (own_search == Some(search)).then_some(hops).or(cycle),
                Some(_) if own_search.is_some() && precedence(me) < precedence(initiator) => {}
                Some((peer, edge)) => self.tell(peer, Backpressure::Probe(Probe { hops: hops + 1, edge, ..probe })),
            }
        }
        let Some((left, (peer, _))) = cycle.zip(next) else { return false };
        // If only one sender of a ring went on, the others would follow one at a time.
        if left > 0 {
            self.tell(peer, Backpressure::Cycle(left - 1));
        }
        // The others may only be waiting for this rank to carry a collective forward, which a longer lead would put off.
        let is_doubled = own_search.is_some() && std::mem::replace(&mut self.standstills.serves_all, true);
        if is_doubled {
            self.double_lead(peer);
        }
        is_doubled
    }

    /// The one rank that can end a wait.
    fn edge_of(&self, wait: Wait) -> Option<(u32, Edge)> {
        match wait {
            Wait::Receiver(peer) => self.leads.wait_for(peer).map(|(_, edge)| (peer, edge)),
            // An acknowledgement may come from a rank that waits, since that serves out of turn.
            Wait::Message(port) if port.lane == Lane::Data => {
                Some((port.peer, Edge::Send { read: self.ports.sources.find(port).map_or(0, |end| end.offset) }))
            }
            Wait::Message(_) | Wait::Any => None,
        }
    }
}
