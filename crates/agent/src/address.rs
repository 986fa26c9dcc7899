//! Where the agent listens, and by which address others reach it.

use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener};

use crate::{Config, Error};

pub(crate) fn listen(config: &Config) -> Result<(TcpListener, SocketAddr), Error> {
    // Not even on the loopback network, which other users and confined jobs reach too.
    if config.secret.is_empty() {
        return Err(Error::NoSecret(config.listen.clone()));
    }
    let listener = TcpListener::bind(&config.listen).map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => Error::PortInUse(config.listen.clone()),
        _ => Error::Listen(config.listen.clone(), error),
    })?;
    let bound = listener.local_addr()?;
    Ok((listener, bound))
}

/// For an agent that listens on every address: the one that leads to the pool, since others may not know this host's name.
pub(crate) fn address_towards(pool: &[String], bound: SocketAddr) -> Option<String> {
    pool.iter().find_map(|peer| {
        // Connecting sends nothing, but picks a route.
        let probe = std::net::UdpSocket::bind((bound.ip(), 0)).ok()?;
        let own = probe.connect(peer).and_then(|()| probe.local_addr()).ok()?.ip().to_canonical();
        (!own.is_loopback()).then(|| SocketAddr::new(own, bound.port()).to_string())
    })
}
