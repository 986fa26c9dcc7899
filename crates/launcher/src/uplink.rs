//! The launcher's links to the pool. A thread repeats its pings while a disk holds the session up, or the pool would find it silent.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use holdfast_protocol::cluster::LogEntry;
use holdfast_protocol::io::frame::{Frame, Packet};
use holdfast_protocol::io::host::Network;
use holdfast_protocol::{MachineId, Millis};
use holdfast_wire::Transport;

const REPEAT_EVERY: Duration = Duration::from_millis(700);
/// Storage that has not answered by then may never, and a standby is to take over.
const REPEAT_FOR: Duration = Duration::from_secs(120);
/// In a large job most machines are pinged seldom. A ping that is so much older than the last is repeated only in every so many rounds.
const SELDOM: (Millis, u64) = (1_500, 5);

pub(crate) struct Shared {
    pub transport: Transport,
    /// The last to each machine, with its time.
    pings: HashMap<MachineId, (Millis, Packet)>,
    /// When the session last looked for packets.
    pub served_at: Instant,
}

pub(crate) struct Uplink(Arc<Mutex<Shared>>);

impl Uplink {
    pub fn start(transport: Transport) -> Uplink {
        let shared = Arc::new(Mutex::new(Shared { transport, pings: HashMap::new(), served_at: Instant::now() }));
        let weak = Arc::downgrade(&shared);
        std::thread::spawn(move || {
            let mut round = 0;
            while weak.upgrade().map(|shared| Uplink(shared).repeat_pings(round)).is_some() {
                round += 1;
                std::thread::sleep(REPEAT_EVERY);
            }
        });
        Uplink(shared)
    }

    pub fn lock(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().expect("a panic aborts")
    }

    fn repeat_pings(&self, round: u64) {
        let Shared { transport, pings, served_at } = &mut *self.lock();
        if (REPEAT_EVERY..REPEAT_FOR).contains(&served_at.elapsed()) {
            let last = pings.values().map(|(at, _)| *at).max().unwrap_or(0);
            let due = pings.iter().filter(|(_, (at, _))| last < at + SELDOM.0 || round.is_multiple_of(SELDOM.1));
            due.for_each(|(to, (_, ping))| transport.send(*to, None, ping.clone()));
            transport.links.flush();
        }
    }
}

impl Network for Uplink {
    fn send(&mut self, to: MachineId, address: Option<&str>, packet: Packet) {
        let mut shared = self.lock();
        if let Frame::Ping { sent_at } = packet.frame {
            shared.pings.insert(to, (sent_at, packet.clone()));
        }
        shared.transport.send(to, address, packet);
    }

    fn forget(&mut self, node: MachineId) {
        let mut shared = self.lock();
        shared.pings.remove(&node);
        shared.transport.forget(node);
    }

    fn is_deaf(&self, node: MachineId) -> bool {
        self.lock().transport.links.is_deaf(node.0)
    }

    fn append(&mut self, _: LogEntry) {
        unreachable!("a launcher holds no seat");
    }
}
