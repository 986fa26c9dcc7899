//! Asks the kernel for one TCP socket, as in sock_diag(7). Reading `/proc/net/tcp` takes seconds on a host that has many.

use std::net::SocketAddrV4;

use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// Of an `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;
/// Where the reply has `nlmsg_type` and `idiag_inode`.
const TYPE_AT: usize = 4;
const INODE_AT: usize = 84;

/// The inode of the socket that is connected from `near` to `far`.
pub fn socket_inode(near: SocketAddrV4, far: SocketAddrV4) -> Option<u32> {
    let (kind, flags) = (SOCK_DIAG_BY_FAMILY.to_ne_bytes(), (libc::NLM_F_REQUEST as u16).to_ne_bytes());
    let (any_state, any_interface, no_cookie, padding) = ([0xFF; 4], [0; 4], [0xFF; 8], [0; 12]);
    let request = [
        [&REQUEST_BYTES.to_ne_bytes()[..], &kind, &flags, &[0; 8]].concat(),
        [[libc::AF_INET as u8, libc::IPPROTO_TCP as u8, 0, 0], any_state].concat(),
        [near.port().to_be_bytes(), far.port().to_be_bytes()].concat(),
        [&near.ip().octets()[..], &padding, &far.ip().octets(), &padding, &any_interface, &no_cookie].concat(),
    ];
    let kernel =
        socket_with(AddressFamily::NETLINK, SocketType::DGRAM, SocketFlags::CLOEXEC, Some(netlink::SOCK_DIAG)).ok()?;
    send(&kernel, &request.concat(), SendFlags::empty()).ok()?;
    let mut reply = [0; INODE_AT + 4];
    recv(&kernel, &mut reply, RecvFlags::empty()).ok()?;
    reply[TYPE_AT..].starts_with(&kind).then_some(u32::from_ne_bytes(*reply.last_chunk()?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::{Ipv4Addr, TcpListener, TcpStream};

    #[test]
    fn a_socket_is_found_by_its_ends() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let [near, far] = [stream.local_addr(), stream.peer_addr()]
            .map(|it| SocketAddrV4::new(Ipv4Addr::LOCALHOST, it.unwrap().port()));
        assert_eq!(socket_inode(near, far).map(u64::from), Some(rustix::fs::fstat(&stream).unwrap().st_ino));
        assert_eq!(socket_inode(near, near), None);
    }
}
