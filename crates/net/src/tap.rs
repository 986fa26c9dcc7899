//! A connection with both of its ends and its wire in the caller's hands, for the simulator.
//!
//! The signatures, the TLS handshake and the records are the real ones. The order of the first steps is repeated here,
//! since the port's own is tied to a poller. Nothing blocks or waits, so only the nonces differ from run to run.

use std::io::{ErrorKind, Read, Write};
use std::mem::MaybeUninit;
use std::os::unix::net::UnixStream;

use crate::channel::{Channel, Recipient};
use crate::handshake::{self, Author, Greetings, Key, Kind, Note};

/// More than a TLS handshake has flights.
const TURNS: usize = 4;

/// Who dials a port that has the pool's secret.
#[derive(Clone, Copy, Debug)]
pub enum Caller<'a> {
    /// It has this secret.
    With(&'a [u8]),
    /// It repeats the greeting and hello of a member's earlier connection.
    Replaying,
    /// It takes a member's connection over after the hello, and goes on with this secret.
    Hijacking(&'a [u8]),
}

/// Where a caller is turned away.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Refusal {
    /// Its hello is not signed for this connection with the pool's secret.
    Hello,
    /// TLS does not come about.
    Tls,
}

/// An open connection.
pub struct Tap {
    near: Channel<UnixStream>,
    far: Channel<UnixStream>,
}

impl Tap {
    /// Shakes hands with a port that has `secret`.
    pub fn connect(secret: &[u8], caller: Caller) -> Result<Tap, Refusal> {
        let (port, mut greetings) =
            (Key::new(secret), Greetings { dialer: handshake::greeting(), acceptor: handshake::greeting() });
        let (signs, encrypts) = match caller {
            Caller::With(own) => (own, own),
            Caller::Replaying => (secret, &b"a guess"[..]),
            Caller::Hijacking(own) => (secret, own),
        };
        let hello = Key::new(signs).seal(&greetings, Author::Dialer, Note::bare(Kind::Link));
        if matches!(caller, Caller::Replaying) {
            greetings.acceptor = handshake::greeting();
        }
        port.open(&greetings, Author::Dialer, &hello).ok_or(Refusal::Hello)?;

        let (near, far) = UnixStream::pair().expect("two descriptors are free");
        let [mut near, mut far] = [near, far].map(|end| {
            end.set_nonblocking(true).expect("it is a socket");
            Channel::plain(end)
        });
        near.secure(&Key::new(encrypts), &greetings, Author::Dialer);
        far.secure(&port, &greetings, Author::Acceptor);
        for _ in 0..TURNS {
            [&mut near, &mut far].into_iter().for_each(|end| _ = end.read(&mut [0]));
        }
        // Only an open session can be written to.
        let is_open = far.write(&[]).is_ok();
        is_open.then_some(Tap { near, far }).ok_or(Refusal::Tls)
    }

    /// What the caller puts on the wire for a message of a few kilobytes at most.
    pub fn seal(&mut self, message: &[u8]) -> Vec<u8> {
        self.near.write_all(message).and_then(|()| self.near.flush()).expect("the socket is empty");
        let mut wire = Vec::new();
        assert!(self.far.stream.read_to_end(&mut wire).is_err_and(|end| end.kind() == ErrorKind::WouldBlock));
        wire
    }

    /// What the port takes from these bytes, whether or not it then hangs up.
    pub fn open(&mut self, mut wire: Vec<u8>) -> Vec<u8> {
        let mut opened = Vec::with_capacity(wire.len());
        let _ = self.far.decrypt(&mut wire, &mut opened);
        opened
    }
}

impl Recipient for Vec<u8> {
    fn room(&mut self) -> &mut [MaybeUninit<u8>] {
        self.spare_capacity_mut()
    }

    unsafe fn fill(&mut self, count: usize) {
        // SAFETY: the caller's promise.
        unsafe { self.set_len(self.len() + count) }
    }

    fn take(&mut self, plaintext: &[u8]) -> std::io::Result<()> {
        self.write_all(plaintext)
    }
}
