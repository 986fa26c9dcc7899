//! What all jobs on the machine use.

use holdfast_net::{Depot, Scribe};
use holdfast_protocol::JobId;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use crate::child::Dying;
use crate::janitor::Janitor;
use crate::mailbox::Mailbox;
use crate::spawner::Spawner;

pub(crate) struct Services {
    pub address: String,
    pub secret: Vec<u8>,
    pub scratch: PathBuf,
    pub log_budget: u64,
    pub cores: u32,
    pub registry: mio::Registry,
    /// Ranks wake the event loop through this eventfd.
    pub doorbell: OwnedFd,
    pub depot: Depot,
    pub scribe: Scribe,
    /// Whose writes the scribe has yet to report, in order.
    pub syncing: RefCell<VecDeque<JobId>>,
    pub spawner: Spawner,
    pub janitor: Janitor,
    pub mailbox: Mailbox,
    /// Killed processes that have not gone yet.
    pub dying: RefCell<Vec<Dying>>,
    pub serials: Cell<u64>,
    /// The agent has had SIGTERM.
    pub terminated: Arc<AtomicBool>,
}

impl Services {
    /// A number that tells late news of one process or transfer from that of its successor.
    pub fn serial(&self) -> u64 {
        self.serials.replace(self.serials.get() + 1)
    }
}
