//! What all jobs on the machine use.

use holdfast_net::{BlobStore, DiskWriter};
use holdfast_protocol::JobId;
use holdfast_protocol::cluster::Pool;
use rustix::process::{Pid, Signal, kill_process_group, test_kill_process_group};
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::AtomicU64;

use crate::child::Dying;
use crate::cleanup_thread::CleanupThread;
use crate::history::WriteBarrier;
use crate::mailbox::Mailbox;
use crate::spawner::Spawner;

const CANCELLED: [i32; 2] = [128 + libc::SIGINT, 128 + libc::SIGTERM];

pub(crate) struct Services {
    pub address: String,
    pub secret: Vec<u8>,
    pub scratch: PathBuf,
    pub log_budget: u64,
    pub cores: u32,
    pub registry: mio::Registry,
    /// Ranks wake the event loop through this eventfd.
    pub doorbell: OwnedFd,
    pub blob_store: BlobStore,
    pub disk_writer: DiskWriter,
    pub write_barrier: Rc<WriteBarrier>,
    /// Whose writes the disk writer has yet to report, in order.
    pub syncing: RefCell<VecDeque<JobId>>,
    pub spawner: Spawner,
    pub cleanup_thread: CleanupThread,
    pub mailbox: Mailbox,
    /// Killed processes that have not gone yet.
    pub dying: RefCell<Vec<Dying>>,
    /// The process groups of ranks that have ended well, while anything is left in them and their job goes on.
    pub left_groups: RefCell<Vec<(JobId, Pid)>>,
    pub serials: Cell<u64>,
    /// The agent has had SIGTERM.
    pub terminated: Arc<AtomicBool>,
}

impl Services {
    /// Kills what the ranks of a cancelled job have left. An empty group is forgotten at once, since its id may be used again.
    pub fn tend_left_groups(&self, pool: &Pool) {
        self.left_groups.borrow_mut().retain(|(id, group)| {
            let Some(job) = pool.jobs.get(id).filter(|_| test_kill_process_group(*group).is_ok()) else { return false };
            if job.ending.as_ref().is_some_and(|ending| CANCELLED.contains(&ending.code)) {
                kill_process_group(*group, Signal::KILL).ok();
            }
            job.ending.is_none()
        });
    }

    /// A number that tells late news of one process or transfer from that of its successor.
    pub fn serial(&self) -> u64 {
        self.serials.replace(self.serials.get() + 1)
    }
}

/// How many determinants this agent has collected from its ranks, those with the default result included.
pub(crate) static DETERMINANTS: AtomicU64 = AtomicU64::new(0);
