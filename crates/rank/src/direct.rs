//! The failure-free half of a direct path, to measure it: ranks of different machines talk over sockets of their own.
//!
//! There is no log, gate, fence or encryption, and only named receives work, so this is the most that such a path could
//! gain. HOLDFAST_DIRECT is the number of ranks a machine; ranks meet through files in the job's directory.

use holdfast_protocol::Lane;
use holdfast_shm::Port;
use std::collections::BTreeMap;
use std::io::{BufReader, ErrorKind, IoSlice, Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};

pub(crate) struct Direct {
    rank: u32,
    a_machine: u32,
    listener: TcpListener,
    outgoing: BTreeMap<u32, TcpStream>,
    incoming: BTreeMap<u32, BufReader<TcpStream>>,
}

fn card(rank: u32) -> String {
    let variable = |name| std::env::var(name).expect("the agent sets it");
    format!("{}/direct-{}-{rank}", variable("HOLDFAST_DIR"), variable("HOLDFAST_JOB"))
}

impl Direct {
    pub fn open(rank: u32) -> Option<Direct> {
        let a_machine = std::env::var("HOLDFAST_DIRECT").ok()?.parse().ok()?;
        let probe = UdpSocket::bind("0.0.0.0:0").ok()?;
        let _ = probe.connect(std::env::var("HOLDFAST_DIRECT_NEAR").unwrap_or("127.0.0.1:9".into()));
        let listener = TcpListener::bind((probe.local_addr().ok()?.ip(), 0)).ok()?;
        std::os::unix::fs::symlink(listener.local_addr().ok()?.to_string(), card(rank)).ok()?;
        Some(Direct { rank, a_machine, listener, outgoing: BTreeMap::new(), incoming: BTreeMap::new() })
    }

    pub fn serves(&self, port: Port) -> bool {
        port.lane == Lane::Data && port.peer / self.a_machine != self.rank / self.a_machine
    }

    pub fn write(&mut self, peer: u32, header: &[u8], payload: &[u8]) {
        let socket = self.outgoing.entry(peer).or_insert_with(|| {
            let address = std::iter::repeat_with(|| std::fs::read_link(card(peer))).find_map(Result::ok).unwrap();
            let mut socket = TcpStream::connect(address.to_str().unwrap()).unwrap();
            socket.set_nodelay(true).unwrap();
            socket.write_all(&self.rank.to_le_bytes()).unwrap();
            socket
        });
        let written = socket.write_vectored(&[IoSlice::new(header), IoSlice::new(payload)]).unwrap();
        assert_eq!(written, header.len() + payload.len());
    }

    pub fn read(&mut self, peer: u32, mut into: &mut [u8]) {
        while !self.incoming.contains_key(&peer) {
            let (mut socket, mut from) = (self.listener.accept().unwrap().0, [0; 4]);
            socket.read_exact(&mut from).unwrap();
            socket.set_nonblocking(true).unwrap();
            self.incoming.insert(u32::from_le_bytes(from), BufReader::new(socket));
        }
        let socket = self.incoming.get_mut(&peer).unwrap();
        while !into.is_empty() {
            match socket.read(into) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                count => into = &mut into[count.unwrap()..],
            }
        }
    }
}
