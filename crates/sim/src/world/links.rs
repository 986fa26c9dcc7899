//! Links: between two ids, packets arrive once and in order, or never again. A cut only holds them up.

use holdfast_protocol::frame::{Frame, HostFrame, JobFrame, Packet, Reply, StreamFrame};
use holdfast_protocol::{MachineId, Millis};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

use super::{Event, Local, Role, SiteId, World};
use crate::check::Sight;
use crate::planted::Bug;

const BREAKS_ONE_IN: u32 = 30;

#[derive(Default)]
struct Link {
    /// Packets, with when they can arrive.
    queue: VecDeque<(Millis, Packet)>,
    /// A delivery is on the agenda, or the link is listed as stalled.
    busy: bool,
    /// One end has an address of the other, or has been dialled by it.
    open: bool,
}

/// Nothing passes from one of `sites` to one of `others`, or to any other site if there are none.
#[derive(Clone)]
pub(super) struct Cut {
    pub sites: Vec<SiteId>,
    pub others: Vec<SiteId>,
    pub outwards: bool,
    pub inwards: bool,
    pub lasting: Millis,
}

impl Cut {
    fn blocks(&self, from: SiteId, to: SiteId) -> bool {
        let is_other =
            |site| if self.others.is_empty() { !self.sites.contains(site) } else { self.others.contains(site) };
        self.outwards && self.sites.contains(&from) && is_other(&to)
            || self.inwards && self.sites.contains(&to) && is_other(&from)
    }
}

#[derive(Default)]
pub(super) struct Links {
    links: FxHashMap<(MachineId, MachineId), Link>,
    stalled: Vec<(MachineId, MachineId)>,
    cuts: Vec<(Millis, Cut)>,
    /// When the last cut ends or ended.
    pub whole_at: Millis,
}

impl World<'_> {
    pub(super) fn passes(&self, from: SiteId, to: SiteId) -> bool {
        !self.links.cuts.iter().any(|(until, cut)| *until > self.now && cut.blocks(from, to))
    }

    /// Whether one site can ask another something and get the answer.
    pub(super) fn can_converse(&self, a: SiteId, b: SiteId) -> bool {
        self.is_awake(a) && self.is_awake(b) && self.passes(a, b) && self.passes(b, a)
    }

    pub(super) fn cut(&mut self, cut: Cut) {
        self.schedule(cut.lasting, Event::Reconnect);
        self.links.whole_at = self.links.whole_at.max(self.now + cut.lasting);
        self.links.cuts.push((self.now + cut.lasting, cut));
        self.call_election();
    }

    pub(super) fn reconnect(&mut self) {
        self.links.cuts.retain(|(until, _)| *until > self.now);
        for (from, to) in std::mem::take(&mut self.links.stalled) {
            let delay = self.up_to(40 * self.scenario.delays.link.min(3));
            self.schedule(delay, Event::Deliver(from, to));
        }
        self.call_election();
    }

    pub(super) fn link_delay(&mut self, from: SiteId, to: SiteId) -> Millis {
        let slowness = |site: SiteId| Some(self.sites[site].slow).filter(|(_, until)| *until > self.now);
        let extra = slowness(from).or(slowness(to)).map_or(0, |(extra, _)| extra);
        // A lost segment holds a link up until it is sent again.
        let stall = if self.rng.u32(..2_000) < self.scenario.flakiness { 250 } else { 0 };
        extra + self.up_to(self.scenario.delays.link + stall)
    }

    pub(super) fn send(&mut self, site: SiteId, to: MachineId, can_dial: bool, packet: Packet) {
        let from = self.node(site).id;
        if let Frame::Job(job, frame) = &packet.frame {
            self.see(Sight::Said { job: *job, site, view: packet.view, frame });
            self.trace(site, || format!("  to {to}: {frame:?}"));
            name_frame(frame).into_iter().for_each(|name| self.mark(site, name));
        }
        let (packet, echo) = crate::planted::on_send(self.scenario.bug, from, packet);
        echo.into_iter().for_each(|echo| self.enqueue(to, from, true, 0, echo));
        let is_garbled = packet.as_ref().is_some_and(|packet| self.meddle(from, to, packet));
        let is_lost =
            self.break_connection(site, self.directory[&to], is_garbled) && self.scenario.bug == Some(Bug::NoResend);
        if let Some(packet) = packet.filter(|_| !is_lost) {
            let delay = self.link_delay(site, self.directory[&to]);
            self.enqueue(from, to, can_dial, delay, packet);
        }
    }

    /// Perhaps breaks a connection under a packet. Nothing passes either way until it has been dialled again.
    fn break_connection(&mut self, from: SiteId, to: SiteId, is_garbled: bool) -> bool {
        let is_lossy = [from, to].iter().any(|site| self.sites[*site].lossy_until > self.now);
        let breaks = from != to
            && (is_lossy || is_garbled)
            && self.passes(from, to)
            && (is_garbled || self.rng.u32(..BREAKS_ONE_IN) == 0);
        if breaks {
            // A reset is noticed at once, silence only after a second; and dials may be lost too.
            let lasting = 20 + self.up_to(500) + if self.rng.u32(..4) == 0 { 1_000 } else { 0 };
            self.mark(from, "a connection breaks");
            self.cut(Cut { sites: vec![from], others: vec![to], outwards: true, inwards: true, lasting });
        }
        breaks
    }

    fn enqueue(&mut self, from: MachineId, to: MachineId, can_dial: bool, delay: Millis, packet: Packet) {
        let link = self.links.links.entry((from, to)).or_default();
        link.queue.push_back((self.now + delay, packet));
        link.open |= can_dial;
        if link.open && !std::mem::replace(&mut link.busy, true) {
            self.schedule(delay, Event::Deliver(from, to));
        }
    }

    pub(super) fn forget(&mut self, from: MachineId, to: MachineId) {
        if let Some(link) = self.links.links.get_mut(&(from, to)) {
            link.queue.truncate(self.rng.usize(..=link.queue.len()));
        }
    }

    /// Takes all that is on its way to `to` from `senders`.
    pub(super) fn take_in_flight(&mut self, senders: &[MachineId], to: MachineId) -> Vec<(MachineId, Packet)> {
        let mut packets = Vec::new();
        for &from in senders {
            let queue = self.links.links.get_mut(&(from, to)).map(|link| std::mem::take(&mut link.queue));
            packets.extend(queue.into_iter().flatten().map(|(_, packet)| (from, packet)));
        }
        packets
    }

    /// An id is no more. Some of what it had sent is on the wire already.
    pub(super) fn sever(&mut self, id: MachineId) {
        for (_, link) in self.links.links.iter_mut().filter(|((from, _), _)| *from == id) {
            link.queue.truncate(self.rng.usize(..=link.queue.len()));
        }
        self.links.links.retain(|(from, to), link| link.busy || *from != id && *to != id);
    }

    pub(super) fn deliver(&mut self, from: MachineId, to: MachineId) {
        let (source, site) = (self.directory[&from], self.directory[&to]);
        let blocked = self.is_paused(site) || !self.passes(source, site);
        if !self.is_alive(to) || blocked && !self.is_alive(from) {
            self.links.links.remove(&(from, to));
            self.links.links.remove(&(to, from));
            if self.is_alive(from) && self.can_converse(source, site) && self.machines().contains(&source) {
                self.schedule_at(source, 1, Local::Refused(to));
            }
            return;
        }
        if blocked {
            return self.links.stalled.push((from, to));
        }
        let back = self.links.links.entry((to, from)).or_default();
        if !std::mem::replace(&mut back.open, true) && !std::mem::replace(&mut back.busy, true) {
            self.schedule(1, Event::Deliver(to, from));
        }
        while let Some(link) = self.links.links.get_mut(&(from, to)) {
            let Some((_, packet)) = link.queue.pop_front_if(|(at, _)| *at <= self.now) else {
                let next = link.queue.front().map(|(at, _)| at - self.now);
                link.busy = next.is_some();
                next.into_iter().for_each(|delay| self.schedule(delay, Event::Deliver(from, to)));
                break;
            };
            self.receive(site, from, packet);
        }
        self.poll_soon(site);
    }

    fn receive(&mut self, site: SiteId, mut from: MachineId, mut packet: Packet) {
        self.intrude(site, &packet);
        if let Frame::Job(job, JobFrame::Stream { stream, epochs, frame: StreamFrame::Data { bytes, .. } }) =
            &packet.frame
        {
            self.see(Sight::Arrived { job: *job, site, stream: *stream, epoch: epochs.0, bytes });
        }
        let (now, bug) = (self.clock(site), self.scenario.bug);
        let node = self.sites[site].node.as_mut().expect("alive");
        let to = node.id;
        match &mut node.role {
            Role::Agent(machine) => {
                let echo = crate::planted::on_receive(bug, machine.pool(), &node.body, &mut from, &mut packet);
                machine.handle_packet(from, packet, now);
                echo.into_iter().for_each(|echo| self.enqueue(to, from, true, 1, echo));
            }
            Role::Launcher(console) => console.launcher.handle_packet(from, packet, now),
        }
    }
}

fn name_frame(frame: &JobFrame) -> Option<&'static str> {
    Some(match frame {
        JobFrame::FromHost { frame: HostFrame::Seal { .. }, .. } => "a seal is sent",
        JobFrame::FromHost { frame: HostFrame::Handover(_), .. } => "a rank is handed over",
        JobFrame::FromHost { frame: HostFrame::Query, .. } => "a holder is queried",
        JobFrame::ToHost { frame: Reply::Sealed { .. }, .. } => "a seal is answered",
        JobFrame::Outcomes { .. } => "outcomes are sent",
        JobFrame::Rumours(_) => "a rumour is sent",
        JobFrame::Canvassed { .. } => "a canvass is answered",
        _ => return None,
    })
}
