//! Connections that two agents make for their ranks. The handshake authenticates them, and the ranks encrypt them.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use rustix::net::sockopt::set_tcp_user_timeout;

use crate::client::{AskError, dial, look_up, shake_hands, time_left};
use crate::handshake::{Key, Kind, Note};
use crate::links::pacing;
use crate::tcp_info::TcpInfo;

/// A connection fails when the other kernel has taken nothing for this long. Until then each message waits to be resent.
const SILENCE_MAX_MILLIS: u32 = 1_000;

/// Connects to the agent at `address`, which sees [`LinkEvent::Direct`](crate::LinkEvent::Direct) with this `id`.
pub fn dial_direct(address: &str, secret: &[u8], id: u64, timeout: Duration) -> Result<TcpStream, AskError> {
    let deadline = Instant::now() + timeout;
    let stream = look_up(address).and_then(|found| dial(&found, deadline, unpaced)).map_err(AskError::Unreachable)?;
    let (channel, ..) = shake_hands(stream, &Key::new(secret), Note { to: id, ..Note::bare(Kind::Direct) }, deadline)?;
    prepare(channel.stream).map_err(AskError::Unreachable)
}

fn unpaced(target: SocketAddr, deadline: Instant) -> io::Result<TcpStream> {
    let stream = TcpStream::from(pacing::connect(target)?);
    let mut connecting = [rustix::event::PollFd::new(&stream, rustix::event::PollFlags::OUT)];
    let timeout = time_left(deadline)?.try_into().map_err(io::Error::other)?;
    rustix::event::poll(&mut connecting, Some(&timeout))?;
    stream.peer_addr()?;
    stream.set_nonblocking(false).map(|()| stream)
}

/// Readies either end for its rank.
pub(crate) fn prepare(stream: TcpStream) -> io::Result<TcpStream> {
    pacing::restore_if_far(&stream, TcpInfo::of(&stream).round_trip());
    set_tcp_user_timeout(&stream, SILENCE_MAX_MILLIS)?;
    stream.set_nodelay(true)?;
    stream.set_nonblocking(true).map(|()| stream)
}
