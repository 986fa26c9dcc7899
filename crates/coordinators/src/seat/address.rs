//! Where a seat's etcd is found, given its agent's address.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use crate::Seat;

/// An agent's host and port. Hosts are compared as written.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) struct Address {
    /// As in a URL, so an IPv6 address has brackets.
    host: String,
    port: u16,
}

impl Address {
    pub fn new(host: &str, port: u16) -> Address {
        let bare = host.parse::<Ipv6Addr>().is_ok();
        Address { host: if bare { format!("[{host}]") } else { host.to_owned() }, port }
    }

    pub fn of(seat: &Seat) -> Address {
        Address::new(&seat.host, seat.port)
    }

    /// Where etcd binds.
    pub fn listening(listen: SocketAddr) -> Address {
        Address::new(&listen.ip().to_string(), listen.port())
    }

    /// Where its own agent reaches it.
    pub fn local(mut listen: SocketAddr) -> Address {
        if listen.ip().is_unspecified() {
            listen.set_ip(if listen.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
        }
        Address::listening(listen)
    }

    pub fn from_peer_url(url: &str) -> Option<Address> {
        let (host, port) = url.strip_prefix("https://")?.rsplit_once(':')?;
        Some(Address::new(host, port.parse::<u16>().ok()?.checked_sub(2)?))
    }

    pub fn client_url(&self) -> String {
        format!("https://{}:{}", self.host, u32::from(self.port) + 1)
    }

    pub fn peer_url(&self) -> String {
        format!("https://{}:{}", self.host, u32::from(self.port) + 2)
    }
}
