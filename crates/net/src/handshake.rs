//! The opening of every connection, without I/O.
//!
//! Both ends send a *greeting* (magic, version, nonce) at once. The dialer then sends a *hello* and the acceptor a
//! *welcome*, each signed with the secret over both nonces. The acceptor signs nothing for a stranger, who therefore
//! gets no material to guess the secret against. All three have a fixed size, and travel in the clear.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use bytes::{Buf, BufMut};
use hmac::{Hmac, Mac};
use sha2::Sha256;

const MAGIC: &[u8; 8] = b"HOLDFAST";
/// Covers everything that crosses the port, the callers' frames included.
pub(crate) const VERSION: u32 = holdfast_format::FORMAT as u32;

pub(crate) const GREETING_LEN: usize = MAGIC.len() + 4 + 16;
const BODY_LEN: usize = 1 + 7 * 8;
/// The size of a hello and of a welcome.
pub(crate) const NOTE_LEN: usize = BODY_LEN + 32;
/// Sent in place of a welcome when the hello's signature is wrong.
pub(crate) const REBUFF: [u8; NOTE_LEN] = [0; NOTE_LEN];

pub(crate) type Greeting = [u8; GREETING_LEN];

/// Why the other end's greeting is unacceptable.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Mismatch {
    Foreign,
    Version(u32),
}

/// A greeting with a fresh nonce.
pub(crate) fn greeting() -> Greeting {
    let mut greeting = [0; GREETING_LEN];
    let mut rest = &mut greeting[..];
    rest.put_slice(MAGIC);
    rest.put_u32_le(VERSION);
    let filled =
        rustix::io::retry_on_intr(|| rustix::rand::getrandom(&mut *rest, rustix::rand::GetRandomFlags::empty()));
    assert_eq!(filled, Ok(16), "the kernel gives no random bytes");
    greeting
}

/// Checks as much of a greeting as has arrived, so that a short foreign answer is recognised too.
pub(crate) fn check_greeting(start: &[u8]) -> Result<(), Mismatch> {
    if start.iter().zip(MAGIC).any(|(got, wanted)| got != wanted) {
        return Err(Mismatch::Foreign);
    }
    match start.get(MAGIC.len()..MAGIC.len() + 4).map(|mut version| version.get_u32_le()) {
        // Format 1 had a checksum of its source here.
        Some(version) if version > u16::MAX.into() => Err(Mismatch::Version(1)),
        Some(version) if version != VERSION => Err(Mismatch::Version(version)),
        _ => Ok(()),
    }
}

/// What a hello asks for, or what a welcome answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Link = 1,
    Request,
    Bulk,
    /// Bulk without TLS.
    PlainBulk,
    Accepted,
    /// The acceptor is not the node that was dialled.
    Elsewhere,
    /// Another connection between the two nodes takes precedence.
    Superseded,
    /// Asks the acceptor to connect to another address, and to carry all that follows there and back.
    Relay,
    /// A link whose connection goes through a relay.
    RelayedLink,
    /// For two ranks. The hello's `to` names their invitation.
    Direct,
    /// Asks for the address of a peer whose name has the hash in `to`. The welcome is a [`Note::relay`] with that target.
    Resolve,
    /// Says only that the hello's sender lives, and gets no welcome.
    Heartbeat,
}

/// Where one end of a link stands, so that a new connection resumes where the last one broke.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Position {
    /// Grows with every note that a node sends, which exposes hellos that were overtaken.
    pub serial: u64,
    /// Names the sender's state for this link. It changes when the sender forgets the link.
    pub session: u64,
    /// The session of the other end that `received` refers to, or 0.
    pub peer_session: u64,
    /// Offset reached in the incoming stream.
    pub received: u64,
    /// The earliest offset of the outgoing stream that can be sent again. A frame starts there.
    pub retained: u64,
}

/// A hello or a welcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Note {
    pub kind: Kind,
    pub from: u64,
    pub to: u64,
    pub position: Position,
}

impl Note {
    /// A note that names no nodes.
    pub fn bare(kind: Kind) -> Self {
        Self { kind, from: 0, to: 0, position: Position::default() }
    }

    /// Asks for a relay to `target`, which may use so many further `relays`. These take the place of the position.
    pub fn relay(target: SocketAddr, relays: u64) -> Self {
        let address = match target.ip() {
            IpAddr::V4(address) => address.to_ipv6_mapped().to_bits(),
            IpAddr::V6(address) => address.to_bits(),
        };
        let (high, low, port) = ((address >> 64) as u64, address as u64, target.port().into());
        let position = Position { serial: relays, session: high, peer_session: low, received: port, retained: 0 };
        Self { position, ..Self::bare(Kind::Relay) }
    }

    /// What was given to [`Note::relay`].
    pub fn relay_target(&self) -> (SocketAddr, u64) {
        let Position { serial: relays, session: high, peer_session: low, received: port, .. } = self.position;
        let address = Ipv6Addr::from_bits(u128::from(high) << 64 | u128::from(low));
        (SocketAddr::new(address.to_canonical(), port as u16), relays)
    }
}

/// Which end wrote a note. It is signed too, so that a note cannot be reflected.
#[derive(Clone, Copy)]
pub(crate) enum Author {
    Dialer,
    Acceptor,
}

/// The two greetings of one connection.
#[derive(Clone, Copy)]
pub(crate) struct Greetings {
    pub dialer: Greeting,
    pub acceptor: Greeting,
}

/// The pool's secret.
#[derive(Clone)]
pub(crate) struct Key {
    mac: Hmac<Sha256>,
    secret: bool,
}

impl Key {
    pub fn new(secret: &[u8]) -> Self {
        Self { mac: Hmac::new_from_slice(secret).expect("HMAC takes keys of any length"), secret: !secret.is_empty() }
    }

    /// False for the empty secret, with which encryption would protect nothing.
    pub fn is_secret(&self) -> bool {
        self.secret
    }

    /// Key material for one end of one connection. No note is as short as the label, so no signature gives it away.
    pub fn derive(&self, greetings: &Greetings, author: Author) -> [u8; 32] {
        self.signature(greetings, author, b"tls identity").finalize().into_bytes().into()
    }

    fn signature(&self, greetings: &Greetings, author: Author, body: &[u8]) -> Hmac<Sha256> {
        let signature = self.mac.clone().chain_update([author as u8]);
        signature.chain_update(greetings.dialer).chain_update(greetings.acceptor).chain_update(body)
    }

    pub fn seal(&self, greetings: &Greetings, author: Author, note: Note) -> [u8; NOTE_LEN] {
        let mut sealed = [0; NOTE_LEN];
        let (body, signature) = sealed.split_at_mut(BODY_LEN);
        let Position { serial, session, peer_session, received, retained } = note.position;
        let mut rest = &mut *body;
        rest.put_u8(note.kind as u8);
        for word in [note.from, note.to, serial, session, peer_session, received, retained] {
            rest.put_u64_le(word);
        }
        signature.copy_from_slice(&self.signature(greetings, author, body).finalize().into_bytes());
        sealed
    }

    /// The note, if `author` knows the secret and wrote it for this connection.
    pub fn open(&self, greetings: &Greetings, author: Author, sealed: &[u8; NOTE_LEN]) -> Option<Note> {
        let (mut body, signature) = sealed.split_at(BODY_LEN);
        self.signature(greetings, author, body).verify_slice(signature).ok()?;
        let code = body.get_u8();
        let hellos = [
            Kind::Link,
            Kind::RelayedLink,
            Kind::Request,
            Kind::Bulk,
            Kind::PlainBulk,
            Kind::Relay,
            Kind::Direct,
            Kind::Resolve,
        ];
        let welcomes = [Kind::Accepted, Kind::Elsewhere, Kind::Superseded];
        let kind = hellos.into_iter().chain([Kind::Heartbeat]).chain(welcomes).find(|kind| *kind as u8 == code)?;
        let [from, to, serial, session, peer_session, received, retained] = std::array::from_fn(|_| body.get_u64_le());
        Some(Note { kind, from, to, position: Position { serial, session, peer_session, received, retained } })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_opens_only_unchanged_with_its_secret_connection_and_author() {
        let key = Key::new(b"secret");
        let greetings = Greetings { dialer: greeting(), acceptor: greeting() };
        let position = Position { serial: 3, session: 4, peer_session: 5, received: 6, retained: 7 };
        let note = Note { kind: Kind::Link, from: 1, to: 2, position };
        let sealed = key.seal(&greetings, Author::Dialer, note);

        assert_eq!(key.open(&greetings, Author::Dialer, &sealed), Some(note));
        assert_eq!(Key::new(b"").open(&greetings, Author::Dialer, &sealed), None);
        assert_eq!(key.open(&greetings, Author::Acceptor, &sealed), None);
        assert_eq!(key.open(&Greetings { acceptor: greeting(), ..greetings }, Author::Dialer, &sealed), None);
        assert_eq!(key.open(&Greetings { dialer: greeting(), ..greetings }, Author::Dialer, &sealed), None);
        for index in 0..NOTE_LEN {
            let mut changed = sealed;
            changed[index] ^= 2;
            assert_eq!(key.open(&greetings, Author::Dialer, &changed), None);
        }
    }
}
