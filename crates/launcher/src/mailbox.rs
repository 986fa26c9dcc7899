//! How other threads reach the session.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use holdfast_protocol::Lane;
use holdfast_protocol::cluster::Ending;
use holdfast_wire::Survey;
use mio::Waker;

use crate::lines::Chunk;

pub(crate) enum Mail {
    Printed(Lane, Vec<Chunk>),
    /// The printer waits for room, after this error.
    NoRoom(Lane, String),
    CannotPrint(io::Error),
    Survey(Box<Survey>),
    /// The next generation is wanted for the archive.
    ArchiveDue,
    /// The number of a set that is now in the archive.
    Archived(u64),
    Warning(String),
    End(Ending),
    Leave,
    GoBack,
}

/// A handle on a running [`Session`](crate::Session), for any thread.
#[derive(Clone)]
pub struct Remote {
    pub(crate) mail: Sender<Mail>,
    pub(crate) waker: Arc<Waker>,
}

impl Remote {
    /// Has the pool end the job like this, unless it is already ending.
    pub fn end(&self, ending: Ending) {
        self.post(Mail::End(ending));
    }

    /// Has the session return, and leave the job as it is.
    pub fn leave(&self) {
        self.post(Mail::Leave);
    }

    /// The user agrees that survivors go back, if the job is halted now.
    pub fn go_back(&self) {
        self.post(Mail::GoBack);
    }

    pub(crate) fn post(&self, mail: Mail) {
        // A session that is over needs no news.
        self.mail.send(mail).ok();
        self.wake();
    }

    pub(crate) fn wake(&self) {
        self.waker.wake().ok();
    }
}
