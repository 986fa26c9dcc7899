//! How other threads report to the event loop.

use holdfast_net::{Pulled, RequestId, Synced};
use holdfast_protocol::{Era, JobId};
use holdfast_wire::{Response, Survey};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use crate::job::JobNews;

pub(crate) enum News {
    Ledger(Era, holdfast_coordinators::Event),
    Surveyed(String, Result<Survey, holdfast_wire::Error>),
    Answered(RequestId, Response),
    Pulled(Pulled),
    Synced(Synced),
    Job(JobId, JobNews),
}

#[derive(Clone)]
pub(crate) struct Post {
    sender: Sender<News>,
    waker: Arc<mio::Waker>,
}

impl Post {
    pub fn new(waker: mio::Waker) -> (Post, Receiver<News>) {
        let (sender, receiver) = channel();
        (Post { sender, waker: Arc::new(waker) }, receiver)
    }

    /// Does nothing once the event loop has ended.
    pub fn send(&self, news: News) {
        if self.sender.send(news).is_ok() {
            let _ = self.waker.wake();
        }
    }
}
