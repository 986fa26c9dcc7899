//! Takes in what the network has for the launcher.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use holdfast_wire::Incoming;
use mio::Events;

use super::Session;

/// A link gives a megabyte at a time, and each turn costs several syncs. So what is there already is gathered, for at most so long.
const GATHERING_TIME: Duration = Duration::from_millis(20);
/// A megabyte of a stream is eight.
const MANY_PACKETS: usize = 4;

impl Session {
    /// Sleeps until something happens, and hands the packets that came to the protocol.
    pub(super) fn wait(&mut self, events: &mut Events, due: Instant) -> io::Result<()> {
        let mut has_news = || self.poll.poll(events, Some(Duration::ZERO)).is_ok() && !events.is_empty();
        if !self.files.linger(&mut has_news)
            && let Err(error) = self.poll.poll(events, Some(due.saturating_duration_since(Instant::now())))
            && error.kind() != ErrorKind::Interrupted
        {
            return Err(error);
        }
        let began = Instant::now();
        while self.receive(events) && began.elapsed() < GATHERING_TIME {
            if self.poll.poll(events, Some(Duration::ZERO)).is_err() || events.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// Says whether many packets have come, so that more may wait.
    fn receive(&mut self, events: &Events) -> bool {
        let (now, mut incoming) = (Instant::now(), Vec::new());
        let mut uplink = self.uplink.lock();
        events.iter().for_each(|event| uplink.transport.handle_event(event, now, &mut incoming));
        let first_contact = Duration::from_millis(self.launcher.pool().members.first_contact());
        uplink.transport.links.allow_for_first_contact(first_contact);
        uplink.transport.links.tick(now);
        uplink.served_at = now;
        drop(uplink);
        let mut packets = 0;
        for incoming in incoming {
            match incoming {
                Incoming::Packet(from, packet) => {
                    packets += 1;
                    self.launcher.handle_packet(from, packet, self.millis())
                }
                Incoming::Relayed(peer) => self.launcher.handle_relayed(None, peer),
                _ => {}
            }
        }
        packets >= MANY_PACKETS
    }
}
