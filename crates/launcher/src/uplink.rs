//! The launcher's links to the pool. A thread repeats its pings while a disk holds the session up, or the pool would find it silent.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use holdfast_protocol::MachineId;
use holdfast_protocol::cluster::LogEntry;
use holdfast_protocol::io::frame::{Frame, Packet};
use holdfast_protocol::io::host::Network;
use holdfast_wire::Transport;

const REPEAT_EVERY: Duration = Duration::from_millis(700);
/// Storage that has not answered by then may never, and a standby is to take over.
const REPEAT_FOR: Duration = Duration::from_secs(120);

pub(crate) struct Shared {
    pub transport: Transport,
    /// The last to each machine.
    pings: HashMap<MachineId, Packet>,
    /// When the session last looked for packets.
    pub served_at: Instant,
}

pub(crate) struct Uplink(Arc<Mutex<Shared>>);

impl Uplink {
    pub fn start(transport: Transport) -> Uplink {
        let shared = Arc::new(Mutex::new(Shared { transport, pings: HashMap::new(), served_at: Instant::now() }));
        let weak = Arc::downgrade(&shared);
        std::thread::spawn(move || {
            while weak.upgrade().map(|shared| Uplink(shared).repeat_pings()).is_some() {
                std::thread::sleep(REPEAT_EVERY);
            }
        });
        Uplink(shared)
    }

    pub fn lock(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().expect("a panic aborts")
    }

    fn repeat_pings(&self) {
        let Shared { transport, pings, served_at } = &mut *self.lock();
        if (REPEAT_EVERY..REPEAT_FOR).contains(&served_at.elapsed()) {
            pings.iter().for_each(|(to, ping)| transport.send(*to, None, ping.clone()));
            transport.links.flush();
        }
    }
}

impl Network for Uplink {
    fn send(&mut self, to: MachineId, address: Option<&str>, packet: Packet) {
        let mut shared = self.lock();
        if let Frame::Ping { .. } = packet.frame {
            shared.pings.insert(to, packet.clone());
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
