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
    Survey(Survey),
    /// The next generation is wanted for the archive.
    ArchiveDue,
    /// The number of a set that is now in the archive, and its generation.
    Archived(u64, holdfast_protocol::Generation),
    /// The archive has a set, from which the job may restart by itself.
    Restartable,
    Warning(String),
    End(Ending),
    Leave,
    GoOn,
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

    /// The user agrees that survivors go back, if a local pool's job is halted now; or that output is published which is
    /// stuck behind a replay's check.
    pub fn go_on(&self) {
        self.post(Mail::GoOn);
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
