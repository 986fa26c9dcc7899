//! Somebody without the pool's secret, who dials a machine and tampers with what it sends. The real handshake and
//! records of the links decide what comes of it.

use holdfast_net::tap::{Caller, Refusal, Tap};
use holdfast_protocol::io::frame::Packet;
use holdfast_protocol::{MachineId, Millis};
use rustc_hash::FxHashMap;

use super::{SiteId, World};
use crate::check::Promise;

const SECRET: &[u8] = b"the pool's secret";
const TAMPERS_ONE_IN: u32 = 30;
/// Larger packets pass unread, since a tap takes only what a socket holds.
const PACKET_MAX: usize = 32 << 10;

pub(super) struct Meddler {
    site: SiteId,
    until: Millis,
    /// Each connection, and the last bytes on it.
    taps: FxHashMap<(MachineId, MachineId), (Tap, Vec<u8>)>,
    /// The first bytes on the last connection to open.
    overheard: Vec<u8>,
}

impl World<'_> {
    pub(super) fn admit_meddler(&mut self, site: SiteId, lasting: Millis) {
        let callers = [
            (Caller::With(b""), Refusal::Hello, "a caller without a secret is refused"),
            (Caller::With(b"a guess"), Refusal::Hello, "a caller with a wrong secret is refused"),
            (Caller::Replaying, Refusal::Hello, "a replayed hello is refused"),
            (Caller::Hijacking(b"a guess"), Refusal::Tls, "a hijacked connection is refused"),
        ];
        let (caller, due, name) = callers[self.rng.usize(..callers.len())];
        match Tap::connect(SECRET, caller) {
            Err(refusal) if refusal == due => self.mark(site, name),
            _ => self.violate(Promise::Fence, format!("{caller:?} gets past the {due:?}")),
        }
        let until = self.now + lasting;
        self.meddler = Some(Meddler { site, until, taps: FxHashMap::default(), overheard: Vec::new() });
    }

    /// Passes a packet over its connection if that is tapped. True if that breaks it, so that the packet must be resent.
    pub(super) fn meddle(&mut self, from: MachineId, to: MachineId, packet: &Packet) -> bool {
        let Some(meddler) = self.meddler.as_mut().filter(|it| it.until > self.now) else { return false };
        let (site, is_tapped) = (meddler.site, self.directory[&from] == meddler.site);
        let genuine = is_tapped.then(|| postcard::to_stdvec(packet).expect("packets can be encoded"));
        let Some(genuine) = genuine.filter(|bytes| bytes.len() <= PACKET_MAX) else { return false };
        let connect = || (Tap::connect(SECRET, Caller::With(SECRET)).expect("a member is let in"), Vec::new());
        let (tap, last) = meddler.taps.entry((from, to)).or_insert_with(connect);
        let mut wire = tap.seal(&genuine);
        let foreign =
            if last.is_empty() { std::mem::replace(&mut meddler.overheard, wire.clone()) } else { Vec::new() };
        let before = std::mem::replace(last, wire.clone());
        let name = match self.rng.u32(..3 * TAMPERS_ONE_IN) {
            0 => {
                // Records that are whole before the damage rightly pass, so it goes in the first.
                let at = self.rng.usize(..wire.len().min(1 << 14));
                wire[at] ^= 1 << self.rng.u8(..8);
                Some("a changed record is refused")
            }
            1 if !before.is_empty() => {
                wire = before;
                Some("a replayed record is refused")
            }
            2 => {
                wire = tap.seal(&genuine);
                Some("a record after a dropped one is refused")
            }
            3..30 if !foreign.is_empty() => {
                wire = foreign;
                Some("another connection's record is refused")
            }
            _ => None,
        };
        let opened = tap.open(wire);
        if name.is_some() {
            meddler.taps.remove(&(from, to));
        }
        match name {
            Some(name) if opened.is_empty() => self.mark(site, name),
            None if opened == genuine => {}
            _ => self.violate(Promise::Messages, format!("{} bytes pass, where {name:?}", opened.len())),
        }
        name.is_some()
    }
}
