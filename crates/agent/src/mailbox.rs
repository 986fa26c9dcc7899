//! How other threads report to the event loop.

use holdfast_net::{Pulled, RequestId, Synced};
use holdfast_protocol::io::host::TransferError;
use holdfast_protocol::types::manifest::Parcel;
use holdfast_protocol::{Era, JobId, Rank, Stream};
use holdfast_wire::{Response, Survey};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use crate::child::Child;
use crate::log::Log;

/// What the supervisor of a rank's processes wants. It waits until the sender is used or dropped.
pub(crate) enum FromSupervisor {
    /// End the job, for this reason. The answer is false if the process cannot be killed yet.
    Stop(String, Option<holdfast_shm::ReplayStop>, Sender<bool>),
    /// Pass this on to the launcher. The answer is its reply, or none if the process has been replaced.
    Tell(Vec<u8>, Sender<Option<Vec<u8>>>),
}

/// What other threads have done for a job. Each carries the serial that it was asked with.
pub(crate) enum JobNews {
    Spawned(u64, Result<Child, String>),
    Supervised(Rank, u64, FromSupervisor),
    Unarchived(u64, io::Result<holdfast_archive::Unpacked>),
    Unpacked(u64, Vec<(Stream, Log)>, Result<(), TransferError>),
    /// With the id of the invitation.
    Dialled(u64, std::net::TcpStream),
    Spilled(u64, io::Result<()>),
    Loaded(u64, Stream),
    /// The answer to a question about an installed file, unless other machines must be asked again.
    Compared(u64, Option<u64>),
    /// A transfer has met a block on disk that does not match its checksum.
    Damaged(Parcel),
    /// Whether the job's description and staged files are on the disk.
    Stocked(io::Result<()>),
}

/// What other threads have done.
pub(crate) enum News {
    ClusterLog(Era, holdfast_coordinators::Event),
    Surveyed(String, Result<Survey, holdfast_wire::Error>),
    Answered(RequestId, Response),
    Pulled(Pulled),
    Synced(Synced),
    Job(JobId, JobNews),
}

/// Where they leave it, which wakes the loop.
#[derive(Clone)]
pub(crate) struct Mailbox {
    sender: Sender<News>,
    waker: Arc<mio::Waker>,
}

impl Mailbox {
    pub fn new(waker: mio::Waker) -> (Mailbox, Receiver<News>) {
        let (sender, receiver) = channel();
        (Mailbox { sender, waker: Arc::new(waker) }, receiver)
    }

    /// Does nothing once the event loop has ended.
    pub fn send(&self, news: News) {
        if self.sender.send(news).is_ok() {
            let _ = self.waker.wake();
        }
    }
}
