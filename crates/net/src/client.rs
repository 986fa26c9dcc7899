//! The blocking side of the port: one-shot requests, and the connections that parcels travel on.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

use crate::FRAME_MAX;
use crate::channel::Channel;
use crate::handshake::{self, Author, GREETING_LEN, Greetings, Key, Kind, Mismatch, NOTE_LEN, Note, VERSION};

/// Why an address gave no reply. The messages read well after the address and a colon.
#[derive(Debug, thiserror::Error)]
pub enum AskError {
    /// Nothing there completed the handshake in time. The request was not delivered.
    #[error("cannot be reached ({0}); check the address and that an agent runs there")]
    Unreachable(io::Error),
    /// An agent answered, but the two ends' secrets differ.
    #[error("the agent there has a different secret; give both ends the pool's secret")]
    WrongSecret,
    /// An agent answered in another version of the protocol.
    #[error("the agent there speaks format {theirs} and this program format {ours}; install the same Holdfast on both")]
    WrongVersion {
        /// This program's version.
        ours: u32,
        /// The agent's version.
        theirs: u32,
    },
    /// Some other program answered.
    #[error("what listens there is not a Holdfast agent; check the port")]
    NotHoldfast,
    /// The agent may have acted on the request, but no reply came.
    #[error("the agent there did not reply ({0}); look at its log")]
    NoReply(io::Error),
}

/// Sends `request` to whoever is at `address` ("host:port") and waits for the reply, for `timeout` in all.
///
/// The other end sees [`LinkEvent::Request`](crate::LinkEvent::Request). Resolving a name is not covered by the timeout.
pub fn ask(address: &str, secret: &[u8], request: &[u8], timeout: Duration) -> Result<Vec<u8>, AskError> {
    assert!(request.len() <= FRAME_MAX, "a request of {} bytes is too large", request.len());
    let deadline = Instant::now() + timeout;
    let channel =
        connect(&look_up(address).map_err(AskError::Unreachable)?, &Key::new(secret), Kind::Request, deadline, direct)?;
    exchange(Timed { channel, deadline }, request).map_err(AskError::NoReply)
}

fn exchange(mut stream: Timed, request: &[u8]) -> io::Result<Vec<u8>> {
    stream.write_all(&[&(request.len() as u32).to_le_bytes(), request].concat())?;
    let mut length = [0; 4];
    stream.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    if length > FRAME_MAX {
        return Err(ErrorKind::InvalidData.into());
    }
    let mut reply = vec![0; length];
    stream.read_exact(&mut reply)?;
    Ok(reply)
}

/// Connects by way of `reach`, and shakes hands. The caller sets the stream's timeouts afterwards.
pub(crate) fn connect(
    candidates: &[SocketAddr],
    key: &Key,
    kind: Kind,
    deadline: Instant,
    reach: impl Fn(SocketAddr, Instant) -> io::Result<TcpStream>,
) -> Result<Channel<TcpStream>, AskError> {
    use AskError::Unreachable;
    let stream = dial(candidates, deadline, reach).map_err(Unreachable)?;
    let (channel, greetings, _) = shake_hands(stream, key, Note::bare(kind), deadline)?;
    let mut timed = Timed { channel, deadline };
    if kind != Kind::PlainBulk {
        timed.channel.secure(key, &greetings, Author::Dialer);
    }
    while timed.channel.is_handshaking() {
        timed.attempt(|channel| channel.advance(&mut []).map(|count| count.is_some().into())).map_err(Unreachable)?;
    }
    Ok(timed.channel)
}

/// Exchanges greetings, says `hello`, and gives the welcome.
pub(crate) fn shake_hands(
    stream: TcpStream,
    key: &Key,
    hello: Note,
    deadline: Instant,
) -> Result<(Channel<TcpStream>, Greetings, Note), AskError> {
    use AskError::Unreachable;
    stream.set_nodelay(true).map_err(Unreachable)?;
    let mut timed = Timed { channel: Channel::plain(stream), deadline };
    let mut greetings = Greetings { dialer: handshake::greeting(), acceptor: [0; GREETING_LEN] };
    timed.write_all(&greetings.dialer).map_err(Unreachable)?;
    let mut filled = 0;
    while filled < GREETING_LEN {
        filled += timed.read(&mut greetings.acceptor[filled..]).map_err(Unreachable)?;
        handshake::check_greeting(&greetings.acceptor[..filled]).map_err(|mismatch| match mismatch {
            Mismatch::Foreign => AskError::NotHoldfast,
            Mismatch::Version(theirs) => AskError::WrongVersion { ours: VERSION, theirs },
        })?;
    }
    timed.write_all(&key.seal(&greetings, Author::Dialer, hello)).map_err(Unreachable)?;
    let mut welcome = [0; NOTE_LEN];
    timed.read_exact(&mut welcome).map_err(Unreachable)?;
    let welcome = key.open(&greetings, Author::Acceptor, &welcome).ok_or(AskError::WrongSecret)?;
    Ok((timed.channel, greetings, welcome))
}

pub(crate) fn look_up(address: &str) -> io::Result<Vec<SocketAddr>> {
    address.to_socket_addrs().map(Vec::from_iter)
}

pub(crate) fn direct(target: SocketAddr, deadline: Instant) -> io::Result<TcpStream> {
    TcpStream::connect_timeout(&target, time_left(deadline)?)
}

pub(crate) fn dial(
    candidates: &[SocketAddr],
    deadline: Instant,
    reach: impl Fn(SocketAddr, Instant) -> io::Result<TcpStream>,
) -> io::Result<TcpStream> {
    let mut failure = io::Error::new(ErrorKind::NotFound, "the name has no address");
    for (index, candidate) in candidates.iter().enumerate() {
        let share = time_left(deadline)? / (candidates.len() - index) as u32;
        match reach(*candidate, Instant::now() + share) {
            Ok(stream) => return Ok(stream),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

pub(crate) fn time_left(deadline: Instant) -> io::Result<Duration> {
    let left = deadline.saturating_duration_since(Instant::now());
    if left.is_zero() { Err(ErrorKind::TimedOut.into()) } else { Ok(left) }
}

/// A channel with one deadline for all its calls, on which the end of input is an error. Reading flushes it.
struct Timed {
    channel: Channel<TcpStream>,
    deadline: Instant,
}

impl Timed {
    fn attempt(&mut self, mut call: impl FnMut(&mut Channel<TcpStream>) -> io::Result<usize>) -> io::Result<usize> {
        loop {
            let left = Some(time_left(self.deadline)?);
            self.channel.stream.set_read_timeout(left)?;
            self.channel.stream.set_write_timeout(left)?;
            match call(&mut self.channel) {
                Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "the connection was closed")),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return result,
            }
        }
    }
}

impl Read for Timed {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.attempt(|channel| channel.read(buffer))
    }
}

impl Write for Timed {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.attempt(|channel| channel.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.channel.flush()
    }
}
