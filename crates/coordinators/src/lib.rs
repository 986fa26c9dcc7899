//! The cluster log: a linearizable, append-only log of opaque entries with dense indices from 0.
//!
//! The agents fold the entries into the pool's state. That state names a *roster* of machines that should hold
//! *seats*, and this crate makes it so: it runs etcd on those machines, or connects them to a store elsewhere.
//! Only seats read and append; the other agents hear from them.
//!
//! A [`ClusterLog`] works on a thread of its own, which it starts only once the agent needs a seat. No call blocks.

mod batch;
mod embedded;
mod etcd_log;
mod failure;
mod orders;
mod seat;
mod site;
mod worker;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::thread::{self, JoinHandle};

use tokio::sync::{mpsc, oneshot, watch};

pub use embedded::EmbeddedStore;
use orders::{Orders, Origin};
pub use seat::Wal;
use worker::{Proposal, Worker};

/// Appends that may wait for the worker. More are dropped, and their callers propose them again.
const PROPOSALS_MAX: usize = 16_384;

/// Where the entries are kept.
#[derive(Clone)]
pub enum Backend {
    /// In etcd, run by the agents of the roster.
    Seats {
        /// The etcd program.
        etcd: PathBuf,
        /// A folder for this seat alone. It is wiped when the seat is given up.
        dir: PathBuf,
        /// The agent's own address; etcd takes the two ports above it.
        listen: SocketAddr,
        /// The host by which other agents know this one.
        advertise_host: String,
        /// Seats talk only to those who hold the same bytes.
        secret: Vec<u8>,
    },
    /// In a site's own etcd. `ETCDCTL_CACERT`, `ETCDCTL_CERT`, `ETCDCTL_KEY` and `ETCDCTL_USER` apply.
    Site {
        /// URLs of its members.
        endpoints: Vec<String>,
        /// The start of every key of this cluster log.
        prefix: String,
    },
    /// In the memory of an [`EmbeddedStore`].
    Embedded {
        /// The store's socket.
        socket: PathBuf,
    },
}

/// A machine that should hold a seat.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seat {
    /// Unique to one incarnation of an agent.
    pub id: u64,
    /// The agent's host: a name or an IP address.
    pub host: String,
    /// The agent's port. etcd serves clients one above it and peers two above it.
    pub port: u16,
}

/// What the cluster log tells its agent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A committed entry. Indices rise by one, except over entries that the agent said it knows.
    Entry {
        /// Its place in the log.
        index: u64,
        /// What was appended.
        bytes: Vec<u8>,
    },
    /// This agent is a voter in touch with a majority, or (within 3 s) is not any more.
    Serving(bool),
    /// Something that an operator should read. The cluster log keeps trying.
    Trouble(String),
    /// The store has lost entries, and will never serve again. It is said again every second.
    Behind,
    /// This agent's etcd waits for room on its disk. It is said again every half second.
    NoRoom,
}

/// One agent's handle on the cluster log. Dropping it kills the agent's etcd and leaves the seat's data on disk.
pub struct ClusterLog {
    orders: watch::Sender<Orders>,
    proposals: mpsc::Sender<Proposal>,
    dormant: Mutex<Option<(Backend, Worker)>>,
    running: Mutex<Option<(oneshot::Sender<()>, JoinHandle<()>)>>,
}

impl ClusterLog {
    /// Makes a cluster log that does nothing yet. `on_event` is called on the cluster log's thread and must not block.
    pub fn start(backend: Backend, on_event: Box<dyn Fn(Event) + Send + Sync>) -> ClusterLog {
        let (orders, orders_heard) = watch::channel(Orders::default());
        let (proposals, proposals_heard) = mpsc::channel(PROPOSALS_MAX);
        let worker = Worker::new(orders_heard, proposals_heard, on_event);
        ClusterLog { orders, proposals, dormant: Mutex::new(Some((backend, worker))), running: Mutex::new(None) }
    }

    /// Whether `dir`, as given to [`Backend::Seats`], holds a seat that [`ClusterLog::resume`] could restart.
    pub fn has_seat_data(dir: &Path) -> bool {
        seat::has_data(dir)
    }

    /// Begins a new, empty cluster log whose only seat is this agent. Repeating the call changes nothing.
    pub fn found(&self, me: Seat) {
        self.found_from(me, 0, Vec::new());
    }

    /// Begins a new cluster log that has `entries` from index `first` on, to rebuild one whose majority is gone for good.
    /// To fence the old seats, give the new cluster log another `secret` or `prefix`.
    pub fn found_from(&self, me: Seat, first: u64, entries: Vec<Vec<u8>>) {
        self.order(|orders| {
            if !matches!(orders.origin, Origin::Found { .. }) {
                orders.set_roster(me.id, vec![me.clone()]);
                orders.origin = Origin::Found { me, first, history: entries.into() };
                orders.uninvited = true;
            }
        });
    }

    /// Says that the founder begins the log with the entries below `length`. A seat that knows of no others waits for
    /// them, where it would otherwise take the log for one that has lost entries.
    pub fn expect_history(&self, length: u64) {
        self.order(|orders| orders.seeded = length);
    }

    /// Restarts this machine's seat on the data it has, for when no serving seat can be found.
    ///
    /// `known_entries` is the highest count that any agent has stored; call again if it rises. Should the log
    /// prove shorter, every seat reports trouble and none serves again.
    pub fn resume(&self, known_entries: u64) {
        self.order(|orders| {
            orders.known = orders.known.max(known_entries);
            if !matches!(orders.origin, Origin::Found { .. }) {
                orders.origin = Origin::Resume;
                orders.uninvited = true;
            }
        });
    }

    /// Says that the pool lives without an earlier incarnation's seat, whose data may go. A running seat stays.
    pub fn forget_old_seat(&self) {
        self.order(|orders| {
            orders.uninvited = false;
            if matches!(orders.origin, Origin::Resume) {
                orders.origin = Origin::Invitation;
            }
        });
        if let Some((Backend::Seats { dir, .. }, _)) = &*self.dormant.lock().expect("no holder panics") {
            seat::wipe(dir);
        }
    }

    /// Names this agent and the machines that should hold seats. A newcomer looks for the cluster log at the
    /// addresses of this roster and of those just before it.
    pub fn set_roster(&self, me: u64, seats: Vec<Seat>) {
        self.order(|orders| orders.set_roster(me, seats));
    }

    /// Proposes an entry, which may be dropped or doubled. It is dropped unless a majority is seen to be alive
    /// within two seconds from now.
    pub fn append(&self, entry: Vec<u8>) {
        if self.running.lock().expect("no holder panics").is_some() {
            let _ = self.proposals.try_send(Proposal::new(entry));
        }
    }

    /// Says that the entries below `index` are known, so they need not be delivered.
    pub fn follow_from(&self, index: u64) {
        // Nobody is woken: an agent may call this for every entry that it hears of.
        self.orders.send_if_modified(|orders| {
            orders.wanted_from = orders.wanted_from.max(index);
            orders.known = orders.known.max(index);
            false
        });
    }

    /// Lets etcd drop the entries below `index`. A seat serves only while its agent has heard of all that are dropped.
    pub fn forget_before(&self, index: u64) {
        self.orders.send_if_modified(|orders| {
            orders.unwanted_below = index;
            false
        });
    }

    fn order(&self, change: impl FnOnce(&mut Orders)) {
        self.orders.send_modify(change);
        if !self.orders.borrow().wants_seat() {
            return;
        }
        if let Some((backend, worker)) = self.dormant.lock().expect("no holder panics").take() {
            let (stop, stopped) = oneshot::channel();
            let thread = thread::Builder::new().name("ledger".into()).spawn(move || run(backend, worker, stopped));
            *self.running.lock().expect("no holder panics") = Some((stop, thread.expect("a thread can be started")));
        }
    }
}

impl Drop for ClusterLog {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.get_mut().expect("no holder panics").take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

/// The cluster log's thread. etcd is started from here, because the kernel ties a child's life to the thread that forked.
fn run(backend: Backend, worker: Worker, stopped: oneshot::Receiver<()>) {
    let runtime = match tokio::runtime::Builder::new_current_thread().enable_all().build() {
        Ok(runtime) => runtime,
        Err(error) => return worker.trouble(format!("the ledger cannot start: {error}")),
    };
    let work = async {
        match backend {
            Backend::Seats { etcd, dir, listen, advertise_host, secret } => {
                seat::keep(&worker, seat::Settings { etcd, dir, listen, advertise_host }, &secret).await;
            }
            Backend::Site { endpoints, prefix } => {
                worker.while_seated(async || site::follow(&worker, &endpoints, &prefix).await).await;
            }
            Backend::Embedded { socket } => {
                worker.while_seated(async || embedded::follow(&worker, &socket).await).await
            }
        }
    };
    runtime.block_on(async {
        tokio::select! {
            () = work => {}
            _ = stopped => {}
        }
    });
    // A name lookup that hangs must not hold up the agent's exit.
    runtime.shutdown_background();
}
