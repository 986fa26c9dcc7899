//! The receiving end of a transfer: the one place where bytes are checked against their checksum.

use std::io::{self, ErrorKind, Write};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use super::PullError;
use super::compression::{Codec, LITERALS_MAX};
use super::connection::{Connection, Idle, Terms};
use super::delta::{self, Base, Decoder, PAGE};
use super::parcel::{Checksum, Parcel, STEP};
use super::protocol::{self, Answer, Order};
use super::sink::Sink;
use crate::channel::READ_AHEAD;
use crate::handshake::Key;
use crate::relay::{RELAYS_MAX, Routes};
use crate::{client, worker};

/// How long the server may send nothing.
const PATIENCE: Duration = Duration::from_secs(3);
/// A waiting puller wakes this many times within its patience, to see whether it was cancelled. Counting wake-ups
/// rather than time also keeps a pause of our own from being blamed on the server.
const LOOKS: u32 = 12;

/// Where a pull's bytes come from.
pub(super) enum Supply<'a> {
    Local(&'a Parcel),
    Remote(Box<Remote<'a>>),
}

impl Supply<'_> {
    pub fn length(&self) -> u64 {
        match self {
            Self::Local(parcel) => parcel.length,
            Self::Remote(remote) => remote.length,
        }
    }

    /// How many of the parcel's bytes have crossed the network.
    pub fn received(&self) -> u64 {
        match self {
            Self::Local(_) => 0,
            Self::Remote(remote) => remote.received,
        }
    }

    /// After a [`Self::drain`] that has succeeded, a connection can take another order.
    pub fn finish(self, idle: &Mutex<Idle>) {
        if let Self::Remote(remote) = self {
            worker::lock(idle).put(remote.connection);
        }
    }

    /// Reads all the bytes, writes them to `sink`, and returns their checksum if it is the publisher's.
    pub fn drain(
        &mut self,
        name: &str,
        sink: &mut Sink,
        polite_until: Instant,
        before_step: impl Fn() -> Result<(), PullError> + Sync,
    ) -> Result<u64, PullError> {
        let length = self.length();
        let mut checksum = Checksum::new(name);
        worker::repeat(polite_until, || {
            before_step()?;
            let (left, bytes) = (sink.left(), sink.room());
            match self {
                Self::Local(parcel) if parcel.is_withdrawn() => return Err(PullError::Missing),
                Self::Local(parcel) => {
                    parcel.read(length - left, bytes).map_err(PullError::reading)?;
                    checksum.add(bytes);
                }
                Self::Remote(remote) => remote.step(bytes, left, &mut checksum)?,
            }
            sink.advance().map_err(PullError::writing)?;
            Ok(sink.left() > 0)
        })?;
        let expected = match self {
            Self::Local(parcel) => parcel.vouch(&checksum).ok_or(PullError::Missing)?,
            Self::Remote(remote) => remote.checksum()?,
        };
        if expected == checksum.value() { Ok(expected) } else { Err(PullError::Corrupt) }
    }
}

/// A connection on which a parcel is about to arrive.
pub(super) struct Remote<'a> {
    connection: Connection,
    length: u64,
    /// The parcel's bytes beyond the step that is being received.
    coming: u64,
    decoder: Decoder,
    received: u64,
    cancelled: &'a AtomicBool,
}

pub(super) fn connect(terms: Terms, key: &Key, routes: &Routes) -> Result<Connection, PullError> {
    let reach = |target, deadline| routes.connect(target, key, RELAYS_MAX, deadline);
    let channel = client::connect(&terms.address, key, terms.kind, Instant::now() + PATIENCE, reach);
    let channel = channel.map_err(|error| match error {
        client::AskError::Unreachable(cause) => PullError::Unreachable(cause.to_string()),
        other => PullError::Unreachable(other.to_string()),
    })?;
    channel.stream.set_read_timeout(Some(PATIENCE / LOOKS)).map_err(broken)?;
    channel.stream.set_write_timeout(Some(PATIENCE)).map_err(broken)?;
    Ok(Connection::new(channel, terms))
}

impl<'a> Remote<'a> {
    /// Places the order and waits for its turn.
    pub fn order(mut connection: Connection, order: &Order, cancelled: &'a AtomicBool) -> Result<Self, PullError> {
        order.write(&mut connection.channel).map_err(broken)?;
        let mut remote = Self { connection, length: 0, coming: 0, decoder: Decoder::default(), received: 0, cancelled };
        loop {
            match remote.answer()? {
                Answer::Queued => check(cancelled)?,
                Answer::Length(length) => return Ok(Self { length, ..remote }),
                other => return Err(other.into_error()),
            }
        }
    }

    /// Tells the server which pages it need not send. This comes before the first step.
    pub fn offer_base(&mut self, find: impl FnOnce(u64) -> Option<Base>) -> Result<Option<String>, PullError> {
        if self.length >= delta::LENGTH_MIN {
            self.decoder.base =
                find(self.length).filter(|base| protocol::can_be_base(base.hashes.len() as u64, self.length));
            let hashes = self.decoder.base.as_ref().map_or(&[][..], |base| &base.hashes);
            protocol::write_hashes(&mut self.connection.channel, hashes).map_err(broken)?;
        }
        Ok(self.decoder.base.as_ref().map(|base| base.name.clone()))
    }

    /// Receives the first `bytes` of the `left` that the parcel still has.
    fn step(&mut self, bytes: &mut [u8], left: u64, checksum: &mut Checksum) -> Result<(), PullError> {
        if bytes.is_empty() {
            return Ok(());
        }
        self.coming = left - bytes.len() as u64;
        loop {
            match self.answer()? {
                Answer::Queued => check(self.cancelled)?,
                Answer::Step => {
                    // A wake-up costs as much as 100 kB do. A read that has taken some bytes waits for a whole step
                    // beyond them, which only a parcel that is sent as it is can promise.
                    self.connection.expect(if left >= (2 * STEP + READ_AHEAD) as u64 { STEP } else { 1 });
                    self.received += bytes.len() as u64;
                    return self.read(bytes, |piece| checksum.add(piece));
                }
                Answer::Delta(literals) if literals <= LITERALS_MAX as u64 => {
                    self.read_delta(bytes.len().div_ceil(PAGE), literals as usize)?;
                    return self.decoder.decode(bytes).map(|()| checksum.add(bytes));
                }
                other => return Err(other.into_error()),
            }
        }
    }

    fn read_delta(&mut self, pages: usize, literals: usize) -> Result<(), PullError> {
        let (mut delta, mut head) = (std::mem::take(&mut self.decoder.delta), [0; 9]);
        delta.table.resize(pages, 0);
        delta.literals.resize(LITERALS_MAX, 0);
        [&mut head[..], &mut delta.table, &mut delta.literals[..literals]]
            .into_iter()
            .try_for_each(|part| self.read(part, |_| ()))?;
        let [window @ .., codec] = head;
        delta.codec = *Codec::ALL.get(usize::from(codec)).ok_or(PullError::Corrupt)?;
        (delta.window, delta.length) = (u64::from_le_bytes(window), literals);
        (self.decoder.delta, self.received) = (delta, self.received + literals as u64);
        Ok(())
    }

    fn checksum(&mut self) -> Result<u64, PullError> {
        self.connection.channel.write_all(&[0]).map_err(broken)?;
        match self.answer()? {
            Answer::Checksum(checksum) => Ok(checksum),
            other => Err(other.into_error()),
        }
    }

    fn answer(&mut self) -> Result<Answer, PullError> {
        let mut answer = [0; Answer::LEN];
        self.read(&mut answer, |_| ()).map(|()| Answer::decode(answer))
    }

    /// Each piece is shown to `inspect` while it is in the nearest cache.
    fn read(&mut self, mut buffer: &mut [u8], mut inspect: impl FnMut(&[u8])) -> Result<(), PullError> {
        let mut idle_looks = 0;
        while !buffer.is_empty() {
            match self.connection.read(buffer, self.coming) {
                Ok(0) => return Err(PullError::Unreachable("the connection was closed".to_owned())),
                Ok(count) => {
                    inspect(&buffer[..count]);
                    (buffer, idle_looks) = (&mut buffer[count..], 0);
                }
                Err(error) if error.kind() == ErrorKind::InvalidData => return Err(PullError::Corrupt),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    check(self.cancelled)?;
                    idle_looks += 1;
                    if idle_looks == LOOKS {
                        return Err(broken(ErrorKind::TimedOut.into()));
                    }
                }
                Err(error) => return Err(broken(error)),
            }
        }
        Ok(())
    }
}

fn broken(error: io::Error) -> PullError {
    PullError::Unreachable(error.to_string())
}

/// Ends a cancelled pull. The error is never reported.
pub(super) fn check(cancelled: &AtomicBool) -> Result<(), PullError> {
    if cancelled.load(Ordering::Relaxed) { Err(PullError::Failed("cancelled".to_owned())) } else { Ok(()) }
}
