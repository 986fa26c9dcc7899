//! A network for a local pool whose lines can be cut and slowed, without privileges.
//!
//! Each machine listens on one loopback address and is known by another, where a relay passes every connection on.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, SocketAddrV4, TcpListener, TcpStream};
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use super::socket_inode::socket_inode;

/// The agent's port, and etcd's two.
const PORTS: u16 = 3;
const STRETCH: usize = 256 << 10;

/// What is wrong with the line from one machine to another.
#[derive(Clone, Copy, PartialEq)]
pub enum Damage {
    /// Nothing arrives, and nobody is told.
    Cut,
    /// Each stretch of bytes waits up to so long.
    Slow(Duration),
}

#[derive(Default)]
struct Lines {
    /// The agents' process ids.
    agents: BTreeMap<String, u32>,
    /// By sender and receiver.
    damage: BTreeMap<(String, String), Damage>,
}

#[derive(Default)]
struct Switch {
    lines: Mutex<Lines>,
    mended: Condvar,
}

pub struct Wiring {
    /// Drawn at random, so that pools side by side do not meet.
    first: SocketAddrV4,
    numbers: BTreeMap<String, u32>,
    switch: Arc<Switch>,
}

impl Wiring {
    pub fn new() -> Wiring {
        let first = SocketAddrV4::new(Ipv4Addr::new(127, fastrand::u8(1..255), 0, 1), fastrand::u16(20_000..30_000));
        Wiring { first, numbers: BTreeMap::new(), switch: Arc::default() }
    }

    fn address(&self, number: u32, port: u16) -> SocketAddrV4 {
        SocketAddrV4::new((self.first.ip().to_bits() + number).into(), self.first.port() + port)
    }

    /// Where a machine that is plugged in must listen.
    pub fn inner(&self, machine: &str) -> SocketAddrV4 {
        self.address(2 * self.numbers[machine], 0)
    }

    /// Where all others reach it.
    pub fn outer(&self, machine: &str) -> SocketAddrV4 {
        self.address(2 * self.numbers[machine] + 1, 0)
    }

    /// Gives a machine its addresses, unless it has them. Its relays last as long as this process.
    pub fn plug_in(&mut self, machine: &str) -> io::Result<()> {
        if self.numbers.contains_key(machine) {
            return Ok(());
        }
        let number = self.numbers.len() as u32;
        self.numbers.insert(machine.into(), number);
        for port in 0..PORTS {
            let (listener, inner) =
                (TcpListener::bind(self.address(2 * number + 1, port))?, self.address(2 * number, port));
            let (switch, machine) = (self.switch.clone(), machine.to_owned());
            std::thread::spawn(move || {
                for caller in listener.incoming().flatten() {
                    let (switch, machine) = (switch.clone(), machine.clone());
                    std::thread::spawn(move || switch.relay(&caller, &machine, inner));
                }
            });
        }
        Ok(())
    }

    /// Connections that this process or its children make are the machine's.
    pub fn set_agent(&self, machine: &str, pid: u32) {
        self.switch.lines().agents.insert(machine.into(), pid);
    }

    pub fn damage(&self, from: &str, to: &str, damage: Damage) {
        self.switch.lines().damage.insert((from.into(), to.into()), damage);
    }

    pub fn mend(&self) {
        self.switch.lines().damage.clear();
        self.switch.mended.notify_all();
    }
}

impl Switch {
    fn lines(&self) -> MutexGuard<'_, Lines> {
        self.lines.lock().expect("a panic aborts")
    }

    fn relay(&self, caller: &TcpStream, machine: &str, inner: SocketAddrV4) -> io::Result<()> {
        let (callee, ends) = (TcpStream::connect(inner)?, (caller.peer_addr()?, caller.local_addr()?));
        [caller, &callee].iter().try_for_each(|stream| stream.set_nodelay(true))?;
        let name = OnceLock::new();
        let name = || {
            name.get_or_init(|| {
                let agents = self.lines().agents.clone();
                owner(ends, agents).unwrap_or_default()
            })
            .clone()
        };
        std::thread::scope(|scope| {
            scope.spawn(|| self.pump(caller, &callee, || (name(), machine.into())));
            self.pump(&callee, caller, || (machine.into(), name()));
        });
        Ok(())
    }

    /// Finding out which `line` this is costs much, and waits until some line is damaged.
    fn pump(&self, mut from: &TcpStream, mut to: &TcpStream, line: impl Fn() -> (String, String)) {
        let mut buffer = vec![0; STRETCH];
        loop {
            let length = from.read(&mut buffer).unwrap_or(0);
            if !self.lines().damage.is_empty() {
                self.suffer(&line());
            }
            if length == 0 || to.write_all(&buffer[..length]).is_err() {
                to.shutdown(Shutdown::Write).ok();
                return;
            }
        }
    }

    fn suffer(&self, line: &(String, String)) {
        let lines = self.mended.wait_while(self.lines(), |lines| lines.damage.get(line) == Some(&Damage::Cut));
        let damage = lines.expect("a panic aborts").damage.get(line).copied();
        if let Some(Damage::Slow(most)) = damage {
            std::thread::sleep(most.mul_f64(fastrand::f64()));
        }
    }
}

/// The processes that `parent` has started.
pub fn children(parent: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{parent}/task")).into_iter().flatten().flatten();
    let lists: String = threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok()).collect();
    lists.split_whitespace().filter_map(|child| child.parse().ok()).collect()
}

/// The machine that has the socket with these ends. None for the launcher's, and for one that is closed.
fn owner(ends: (SocketAddr, SocketAddr), agents: BTreeMap<String, u32>) -> Option<String> {
    let (SocketAddr::V4(near), SocketAddr::V4(far)) = ends else { return None };
    let socket = format!("socket:[{}]", socket_inode(near, far)?);
    let has_it = |pid: u32| {
        let mut descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        descriptors.any(|descriptor| fs::read_link(descriptor.path()).is_ok_and(|it| it == Path::new(&socket)))
    };
    agents.into_iter().find(|(_, agent)| has_it(*agent) || children(*agent).into_iter().any(has_it)).map(|it| it.0)
}
