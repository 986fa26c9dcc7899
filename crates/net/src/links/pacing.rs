//! Keeping a link to a near peer from being paced.
//!
//! BBR spreads a write over the time that it thinks the path needs. A link carries bursts that the other end waits for,
//! so all beyond a burst's first 64 KiB would wait for timers. journal/message-path.md has the figures.
//!
//! A connection that has once had BBR is paced for good. So where BBR is the default, connections start with Reno, which any
//! user may choose, and those that turn out to be far or to carry parcels go back. Any other default is left alone.
//! A refusal costs only speed.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::LazyLock;
use std::time::Duration;

use mio::net::TcpStream;
use rustix::io::Errno;
use rustix::net::sockopt::{set_tcp_congestion, tcp_congestion};
use rustix::net::{AddressFamily, SocketFlags, SocketType};

/// A longer round trip leaves the region. Such paths are what a site chooses BBR for. Busy virtual machines of one site have
/// been 3.6 ms apart at best, and a handshake gives only a few samples.
const NEAR: Duration = Duration::from_millis(20);

/// The default congestion control, if it is a kind of BBR.
static PACED_DEFAULT: LazyLock<Option<String>> =
    LazyLock::new(|| tcp_congestion(socket(AddressFamily::INET).ok()?).ok().filter(|name| name.starts_with("bbr")));

fn socket(family: AddressFamily) -> io::Result<OwnedFd> {
    Ok(rustix::net::socket_with(family, SocketType::STREAM, SocketFlags::NONBLOCK | SocketFlags::CLOEXEC, None)?)
}

/// For a socket that is not connected yet, or a listener, whose connections take after it.
pub(super) fn avoid(socket: impl AsFd) {
    if PACED_DEFAULT.is_some() {
        let _ = set_tcp_congestion(socket, "reno");
    }
}

/// Starts an unpaced connection, without blocking.
pub(crate) fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = socket(if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 })?;
    avoid(&socket);
    match rustix::net::connect(&socket, &address) {
        Ok(()) | Err(Errno::INPROGRESS) => Ok(TcpStream::from_std(socket.into())),
        Err(error) => Err(error.into()),
    }
}

/// Gives a connection back to the default.
pub(super) fn restore(socket: impl AsFd) {
    if let Some(name) = &*PACED_DEFAULT {
        let _ = set_tcp_congestion(socket, name);
    }
}

/// The same, if its shortest round trip is long.
pub(crate) fn restore_if_far(socket: impl AsFd, round_trip: Duration) {
    if round_trip >= NEAR {
        restore(socket);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::TcpListener;

    #[test]
    fn neither_end_of_a_near_connection_has_bbr_and_a_far_one_has_the_default() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let default = tcp_congestion(&listener).unwrap();
        avoid(&listener);
        let dialled = connect(listener.local_addr().unwrap()).unwrap();
        for end in [dialled.as_fd(), listener.accept().unwrap().0.as_fd()] {
            restore_if_far(end, Duration::from_millis(4));
            assert_eq!(tcp_congestion(end).unwrap(), if default.starts_with("bbr") { "reno" } else { &default });
            restore_if_far(end, Duration::from_millis(30));
            assert_eq!(tcp_congestion(end).unwrap(), default);
        }
    }
}
