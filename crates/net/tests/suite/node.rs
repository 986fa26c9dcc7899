//! A [`Links`] with its own poll, and a record of what it reported.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use holdfast_net::{BulkStream, Bytes, LinkEvent, Links, RequestId};
use mio::{Events, Poll};

use super::{PATIENCE, SECRET};

pub struct Node {
    pub id: u64,
    pub address: String,
    pub links: Links,
    poll: Poll,
    pub frames: Vec<(u64, Bytes)>,
    pub heard: Vec<u64>,
    pub refused: Vec<u64>,
    pub relayed: Vec<u64>,
    pub requests: Vec<(RequestId, Bytes)>,
    pub bulk: Vec<BulkStream>,
}

impl Node {
    pub fn listening(id: u64) -> Self {
        Self::new(id, Some(TcpListener::bind("127.0.0.1:0").unwrap()), SECRET)
    }

    pub fn new(id: u64, listener: Option<TcpListener>, secret: &[u8]) -> Self {
        let address = listener.as_ref().map(|listener| listener.local_addr().unwrap().to_string()).unwrap_or_default();
        let poll = Poll::new().unwrap();
        let links = Links::new(poll.registry(), 100..300, id, listener, secret).unwrap();
        let (frames, heard, refused, relayed, requests, bulk) = Default::default();
        Self { id, address, links, poll, frames, heard, refused, relayed, requests, bulk }
    }

    /// One turn of the event loop. It ticks only when asked to, as a frugal caller would.
    pub fn turn(&mut self) {
        self.links.flush();
        let mut events = Events::with_capacity(64);
        self.poll.poll(&mut events, Some(Duration::from_millis(1))).unwrap();
        let now = Instant::now();
        for event in &events {
            self.links.handle_event(event, now, &mut |event| match event {
                LinkEvent::Frame(peer, frame) => self.frames.push((peer, frame)),
                LinkEvent::Heard(peer) => self.heard.push(peer),
                LinkEvent::Refused(peer) => self.refused.push(peer),
                LinkEvent::Relayed(peer) => self.relayed.push(peer),
                LinkEvent::Request(id, request) => self.requests.push((id, request)),
                LinkEvent::Bulk(stream) => self.bulk.push(stream),
                LinkEvent::Direct(..) => unreachable!("no test here connects ranks"),
            });
        }
        if self.links.deadline().is_some_and(|deadline| now >= deadline) {
            self.links.tick(now);
        }
    }

    /// Runs on a thread, calling `react` after each turn.
    pub fn run(mut self, mut react: impl FnMut(&mut Self) + Send + 'static) -> Running {
        let (address, stop) = (self.address.clone(), Arc::new(AtomicBool::new(false)));
        let stopped = stop.clone();
        let thread = std::thread::spawn(move || {
            while !stopped.load(Ordering::Relaxed) {
                self.turn();
                react(&mut self);
            }
        });
        Running { address, stop, thread: Some(thread) }
    }
}

pub struct Running {
    pub address: String,
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Drop for Running {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        let ended = self.thread.take().unwrap().join();
        assert!(ended.is_ok() || std::thread::panicking(), "the node panicked");
    }
}

/// Turns both nodes until `done`, which may also act on them.
#[track_caller]
pub fn drive(a: &mut Node, b: &mut Node, mut done: impl FnMut(&mut Node, &mut Node) -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !done(a, b) {
        assert!(Instant::now() < deadline, "the condition never came true");
        a.turn();
        b.turn();
    }
}

/// An address where nothing listens. No other test can be given it, since they all bind to 127.0.0.1.
pub fn dead_address() -> String {
    TcpListener::bind("127.0.0.2:0").unwrap().local_addr().unwrap().to_string()
}
