//! Chores that can take long on a busy disk or with much memory, kept off the event loop: were it to stand still for a
//! second, the machine would be given up.

use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, Sender, channel, sync_channel};

type Chore = Box<dyn FnOnce() + Send>;

pub(crate) struct CleanupThread {
    chores: Sender<Chore>,
    spill_files: Receiver<io::Result<OwnedFd>>,
}

impl CleanupThread {
    pub fn start(scratch: PathBuf) -> CleanupThread {
        let (chores, queue) = channel::<Chore>();
        let (supply, spill_files) = sync_channel(1);
        std::thread::spawn(move || queue.into_iter().for_each(|chore| chore()));
        std::thread::spawn(move || while supply.send(tempfile::tempfile_in(&scratch).map(OwnedFd::from)).is_ok() {});
        CleanupThread { chores, spill_files }
    }

    pub fn see_to(&self, chore: impl FnOnce() + Send + 'static) {
        self.chores.send(Box::new(chore)).expect("the janitor outlives the event loop");
    }

    /// A file for a log to spill to, made ahead of time.
    pub fn spill_file(&self) -> io::Result<OwnedFd> {
        self.spill_files.recv().expect("the janitor outlives the event loop")
    }
}
