//! An outgoing connection during its handshake.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::deafness::{DEAF_AFTER, Writes};
use super::pacing;
use super::sockets::{Owner, Socket, Sockets};
use crate::handshake::{self, Author, GREETING_LEN, Greetings, Key, Kind, NOTE_LEN, Note, Position};
use crate::relay::RELAYS_MAX;
use crate::tcp_info::TcpInfo;

/// How long a dial may wait for the peer's greeting.
const GREETING_PATIENCE: Duration = Duration::from_secs(10);
/// How long it waits for the welcome, beyond the time that the greeting took.
const WELCOME_PATIENCE: Duration = Duration::from_secs(1);

#[derive(PartialEq)]
enum Stage {
    Connecting,
    AwaitingRelaysGreeting,
    AwaitingRelaysWelcome,
    AwaitingGreeting,
    AwaitingWelcome,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Step {
    Pending,
    /// The path works and an agent is at its end. Call [`Dial::say_hello`].
    Greeted,
    Welcomed(Position),
    /// The peer is certainly not at this address.
    Refused,
    Failed,
}

pub(super) struct Dial {
    pub socket: Socket,
    pub deadline: Instant,
    pub started: Instant,
    /// Where the peer is taken to be, and the agent that is asked to connect us to it.
    pub target: SocketAddr,
    pub relay: Option<SocketAddr>,
    stage: Stage,
    greetings: Greetings,
    welcome: [u8; NOTE_LEN],
    filled: usize,
}

impl Dial {
    pub fn start(
        sockets: &mut Sockets,
        peer: u64,
        target: SocketAddr,
        relay: Option<SocketAddr>,
        now: Instant,
    ) -> io::Result<Self> {
        Ok(Self {
            socket: sockets.adopt(pacing::connect(relay.unwrap_or(target))?, Owner::Link(peer))?,
            deadline: now + GREETING_PATIENCE,
            started: now,
            target,
            relay,
            stage: Stage::Connecting,
            greetings: Greetings { dialer: handshake::greeting(), acceptor: [0; GREETING_LEN] },
            welcome: [0; NOTE_LEN],
            filled: 0,
        })
    }

    pub fn is_deaf(&self) -> bool {
        let info = TcpInfo::of(&self.socket.channel.stream);
        if info.is_connecting() { self.started.elapsed() >= DEAF_AFTER } else { Writes::default().go_unheard(&info) }
    }

    pub fn has_said_hello(&self) -> bool {
        self.stage == Stage::AwaitingWelcome
    }

    /// The wait for the welcome doubles with each of the `unwelcomed` hellos before, or a slow peer would never be reached.
    pub fn say_hello(&mut self, key: &Key, hello: Note, unwelcomed: u32, now: Instant) -> io::Result<()> {
        (self.stage, self.filled) = (Stage::AwaitingWelcome, 0);
        self.deadline = now + WELCOME_PATIENCE * (1 << unwelcomed.min(3)) + now.saturating_duration_since(self.started);
        self.socket.write_whole(&key.seal(&self.greetings, Author::Dialer, hello))
    }

    pub fn advance(&mut self, key: &Key, peer: u64) -> Step {
        self.try_advance(key, peer).unwrap_or_else(|error| match error.kind() {
            ErrorKind::WouldBlock => Step::Pending,
            ErrorKind::ConnectionRefused if self.relay.is_none() => Step::Refused,
            _ => Step::Failed,
        })
    }

    fn try_advance(&mut self, key: &Key, peer: u64) -> io::Result<Step> {
        if self.stage == Stage::Connecting {
            self.socket.write_whole(&self.greetings.dialer)?;
            self.stage = if self.relay.is_some() { Stage::AwaitingRelaysGreeting } else { Stage::AwaitingGreeting };
        }
        if self.stage == Stage::AwaitingRelaysGreeting {
            self.socket.fill(&mut self.greetings.acceptor, &mut self.filled)?;
            handshake::check_greeting(&self.greetings.acceptor).map_err(|_| ErrorKind::InvalidData)?;
            let hello = Note::relay(self.target, RELAYS_MAX - 1);
            self.socket.write_whole(&key.seal(&self.greetings, Author::Dialer, hello))?;
            (self.stage, self.filled) = (Stage::AwaitingRelaysWelcome, 0);
        }
        if self.stage == Stage::AwaitingRelaysWelcome {
            self.socket.fill(&mut self.welcome, &mut self.filled)?;
            match key.open(&self.greetings, Author::Acceptor, &self.welcome).map(|welcome| welcome.kind) {
                Some(Kind::Accepted) => self.greetings.dialer = handshake::greeting(),
                Some(Kind::Elsewhere) => return Ok(Step::Refused),
                _ => return Ok(Step::Failed),
            }
            self.socket.write_whole(&self.greetings.dialer)?;
            (self.stage, self.filled) = (Stage::AwaitingGreeting, 0);
        }
        if self.stage == Stage::AwaitingGreeting {
            let read = self.socket.fill(&mut self.greetings.acceptor, &mut self.filled);
            if handshake::check_greeting(&self.greetings.acceptor[..self.filled]).is_err() {
                return Ok(Step::Refused);
            }
            return read.map(|()| Step::Greeted);
        }
        self.socket.fill(&mut self.welcome, &mut self.filled)?;
        Ok(match key.open(&self.greetings, Author::Acceptor, &self.welcome) {
            Some(Note { kind: Kind::Accepted, from, position, .. }) if from == peer => {
                self.socket.channel.secure(key, &self.greetings, Author::Dialer);
                Step::Welcomed(position)
            }
            Some(Note { kind: Kind::Superseded, .. }) => Step::Failed,
            _ => Step::Refused,
        })
    }
}
