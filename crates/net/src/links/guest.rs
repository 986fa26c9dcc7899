//! An incoming connection until it has said what it is for, and for the whole life of a one-shot request.

use std::io::{self, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::sockets::{Socket, Sockets};
use crate::FRAME_MAX;
use crate::handshake::{self, Author, GREETING_LEN, Greetings, Key, Kind, NOTE_LEN, Note, REBUFF};

/// The time for the whole handshake, however the bytes trickle.
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(10);
/// The time for a request and its reply. It only reaps clients that vanished, and a drain can take minutes.
const REQUEST_PATIENCE: Duration = Duration::from_secs(3600);
/// The most that one call reads or writes.
const STEP_MAX: usize = 1 << 20;

enum Stage {
    Greeting,
    Hello([u8; NOTE_LEN]),
    Length([u8; 4]),
    Request(Vec<u8>),
    AwaitingReply,
    Reply(Vec<u8>),
}

pub(super) enum Visit {
    Pending,
    Link(Note),
    Relay(Note),
    Direct(u64),
    Resolve(u64),
    Heartbeat(u64),
    Bulk,
    Request(Bytes),
    Over,
}

pub(super) struct Guest {
    pub socket: Socket,
    pub greetings: Greetings,
    pub deadline: Instant,
    stage: Stage,
    /// Bytes of the stage's buffer that have been read or written.
    done: usize,
}

impl Guest {
    pub fn greet(mut socket: Socket, now: Instant) -> Self {
        let greetings = Greetings { dialer: [0; GREETING_LEN], acceptor: handshake::greeting() };
        // A connection that is already broken shows so at its first read.
        let _ = socket.write_whole(&greetings.acceptor);
        Self { socket, greetings, deadline: now + HANDSHAKE_PATIENCE, stage: Stage::Greeting, done: 0 }
    }

    /// Whether it has yet to prove that it knows the secret.
    pub fn is_stranger(&self) -> bool {
        matches!(self.stage, Stage::Greeting | Stage::Hello(_))
    }

    pub fn set_reply(&mut self, reply: &[u8]) {
        if matches!(self.stage, Stage::AwaitingReply) {
            self.enter(Stage::Reply([&(reply.len() as u32).to_le_bytes(), reply].concat()));
        }
    }

    pub fn advance(&mut self, key: &Key, sockets: &Sockets) -> Visit {
        loop {
            match self.step(key, sockets) {
                Ok(None) => {}
                Ok(Some(visit)) => return visit,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Visit::Pending,
                Err(_) => return Visit::Over,
            }
        }
    }

    fn enter(&mut self, stage: Stage) {
        (self.stage, self.done) = (stage, 0);
    }

    /// `None` after moving on to a stage that may have input waiting.
    fn step(&mut self, key: &Key, sockets: &Sockets) -> io::Result<Option<Visit>> {
        match &mut self.stage {
            Stage::Greeting => {
                let read = self.socket.fill(&mut self.greetings.dialer, &mut self.done);
                // Our own greeting has already told the other end which version we speak.
                handshake::check_greeting(&self.greetings.dialer[..self.done]).map_err(|_| ErrorKind::InvalidData)?;
                read?;
                self.enter(Stage::Hello([0; NOTE_LEN]));
            }
            Stage::Hello(sealed) => {
                self.socket.fill(sealed, &mut self.done)?;
                let hello = key.open(&self.greetings, Author::Dialer, sealed);
                return self.answer(key, hello);
            }
            Stage::Length(length) => {
                self.socket.fill(length, &mut self.done)?;
                match u32::from_le_bytes(*length) as usize {
                    length @ ..=FRAME_MAX => self.enter(Stage::Request(vec![0; length])),
                    _ => return Ok(Some(Visit::Over)),
                }
            }
            Stage::Request(request) => {
                let end = request.len().min(self.done + STEP_MAX);
                self.socket.fill(&mut request[..end], &mut self.done)?;
                if end < request.len() {
                    return sockets.rearm(&mut self.socket).map(|()| Some(Visit::Pending));
                }
                let request = std::mem::take(request);
                self.enter(Stage::AwaitingReply);
                // The client may have left already, and that event is spent.
                sockets.rearm(&mut self.socket)?;
                return Ok(Some(Visit::Request(request.into())));
            }
            // Anything that can be read now, the end included, means that the client has given up.
            Stage::AwaitingReply => return self.socket.channel.read(&mut [0]).map(|_| Some(Visit::Over)),
            Stage::Reply(reply) => {
                if self.done < reply.len() {
                    self.done += self.socket.channel.write(&reply[self.done..reply.len().min(self.done + STEP_MAX)])?;
                }
                self.socket.channel.flush()?;
                if self.done == reply.len() {
                    return Ok(Some(Visit::Over));
                }
                return sockets.rearm(&mut self.socket).map(|()| Some(Visit::Pending));
            }
        }
        Ok(None)
    }

    fn welcome(&mut self, key: &Key) -> io::Result<()> {
        self.socket.write_whole(&key.seal(&self.greetings, Author::Acceptor, Note::bare(Kind::Accepted)))
    }

    fn answer(&mut self, key: &Key, hello: Option<Note>) -> io::Result<Option<Visit>> {
        let kind = match hello {
            Some(hello @ Note { kind: Kind::Link | Kind::RelayedLink, .. }) => return Ok(Some(Visit::Link(hello))),
            Some(hello @ Note { kind: Kind::Relay, .. }) => return Ok(Some(Visit::Relay(hello))),
            Some(Note { kind: Kind::Resolve, to: name, .. }) => return Ok(Some(Visit::Resolve(name))),
            Some(Note { kind: Kind::Heartbeat, from, .. }) => return Ok(Some(Visit::Heartbeat(from))),
            Some(Note { kind: Kind::Direct, to: id, .. }) => {
                return self.welcome(key).map(|()| Some(Visit::Direct(id)));
            }
            Some(Note { kind: kind @ (Kind::Request | Kind::Bulk | Kind::PlainBulk), .. }) => kind,
            _ => return self.socket.write_whole(&REBUFF).map(|()| Some(Visit::Over)),
        };
        self.welcome(key)?;
        if kind != Kind::PlainBulk {
            self.socket.channel.secure(key, &self.greetings, Author::Acceptor);
        }
        if kind != Kind::Request {
            return Ok(Some(Visit::Bulk));
        }
        self.deadline += REQUEST_PATIENCE;
        self.enter(Stage::Length([0; 4]));
        Ok(None)
    }
}
