//! A thread that speaks for an event loop while that is late (journal/heartbeats.md).
//!
//! The loop answers pings, but it shares an address space, an allocator and a disk with bulk work, and any of those may hold it up
//! for seconds. So this thread must need none of them: once started it allocates nothing, maps nothing and opens no file.
//! Each heartbeat is a connection that ends with its hello. It cannot be replayed, since that is signed over the acceptor's nonce.

use std::io::{ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use mio::net::TcpStream;

use crate::handshake::{self, Author, GREETING_LEN, Greetings, Key, Kind, Note};
use crate::links::address::Address;
use crate::relay::Routes;
use crate::worker::lock;

/// A loop that has been late for so long is taken to be stuck, and its machine is left to be given up.
const STUCK_AFTER: Duration = Duration::from_secs(4);
/// An idle loop turns every 100 ms.
const LATE_AFTER_AT_LEAST: Duration = Duration::from_millis(150);
/// How often the connections under way are looked at.
const LOOK_EVERY: Duration = Duration::from_millis(10);
const WATCHERS_MAX: usize = 12;

/// Tells the machines that could give this one up that it lives, while its event loop is late. They get
/// [`LinkEvent::Heard`](crate::LinkEvent::Heard). A process that is stopped or gone sends nothing, and is missed as soon as ever.
pub struct Heartbeat {
    shared: Arc<Shared>,
    watchers: Vec<Address>,
}

struct Shared {
    key: Key,
    started: Instant,
    /// In milliseconds since then.
    turned_at: AtomicU64,
    /// Held only to copy it.
    plan: Mutex<Plan>,
}

#[derive(Clone, Copy)]
struct Plan {
    me: u64,
    watchers: [Option<SocketAddr>; WATCHERS_MAX],
    late_after: Duration,
}

impl Heartbeat {
    /// The thread has the caller's priority, and ends soon after this is dropped.
    pub fn start(secret: &[u8]) -> std::io::Result<Heartbeat> {
        let plan = Mutex::new(Plan { me: 0, watchers: [None; WATCHERS_MAX], late_after: LATE_AFTER_AT_LEAST });
        let shared = Arc::new(Shared { key: Key::new(secret), started: Instant::now(), turned_at: 0.into(), plan });
        let for_thread = shared.clone();
        std::thread::Builder::new().name("heartbeat".into()).spawn(move || {
            touch_stack();
            while for_thread.is_wanted() {
                for_thread.cover_next_delay();
            }
        })?;
        Ok(Heartbeat { shared, watchers: Vec::new() })
    }

    /// The event loop has begun a turn.
    pub fn note_turn(&self, now: Instant) {
        self.shared.turned_at.store((now - self.shared.started).as_millis() as u64, Relaxed);
    }

    /// Says who this node is, and the addresses of those that give it up after so much `patience`.
    pub fn follow<'a>(&mut self, me: u64, watchers: impl Iterator<Item = &'a str>, patience: Duration) {
        let mut known = std::mem::take(&mut self.watchers);
        let mut find = |text| known.iter().position(|it| it.text == text).map(|at| known.swap_remove(at));
        self.watchers.extend(
            watchers.take(WATCHERS_MAX).map(|text| {
                find(text).unwrap_or_else(|| Address::new(text, Routes::default(), self.shared.key.clone()))
            }),
        );
        let now = Instant::now();
        let watchers = std::array::from_fn(|at| self.watchers.get_mut(at)?.any(now));
        *lock(&self.shared.plan) = Plan { me, watchers, late_after: LATE_AFTER_AT_LEAST.max(patience / 4) };
    }
}

/// A first touch may need the lock on the address space.
#[inline(never)]
fn touch_stack() {
    std::hint::black_box(&mut [1u8; 64 << 10]);
}

impl Shared {
    fn is_wanted(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) > 1
    }

    /// Returns once the loop has had time for a turn and has taken it, or else when it counts as stuck.
    fn cover_next_delay(self: &Arc<Self>) {
        let (plan, turn) = (*lock(&self.plan), self.turned_at.load(Relaxed));
        let late_at = self.started + Duration::from_millis(turn) + plan.late_after;
        std::thread::sleep(late_at.saturating_duration_since(Instant::now()));
        if late_at.elapsed() >= STUCK_AFTER {
            return std::thread::sleep(LATE_AFTER_AT_LEAST);
        }
        // A watcher that is slow itself keeps its one connection, so that none pile up there.
        let (mut beats, mut next) = ([const { None::<Beat> }; WATCHERS_MAX], late_at);
        while self.turned_at.load(Relaxed) == turn && late_at.elapsed() < STUCK_AFTER && self.is_wanted() {
            if Instant::now() >= next {
                next = Instant::now() + plan.late_after / 2;
                let free = beats.iter_mut().zip(plan.watchers).filter(|(beat, _)| beat.is_none());
                free.for_each(|(beat, watcher)| *beat = watcher.and_then(Beat::begin));
            }
            for beat in &mut beats {
                beat.take_if(|beat| {
                    !beat.advance(&self.key, plan.me).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
                });
            }
            let is_under_way = beats.iter().any(Option::is_some);
            std::thread::sleep(if is_under_way { LOOK_EVERY } else { next.saturating_duration_since(Instant::now()) });
        }
    }
}

/// One heartbeat on its way.
struct Beat {
    stream: TcpStream,
    theirs: [u8; GREETING_LEN],
    received: usize,
}

impl Beat {
    fn begin(watcher: SocketAddr) -> Option<Beat> {
        Some(Beat { stream: TcpStream::connect(watcher).ok()?, theirs: [0; GREETING_LEN], received: 0 })
    }

    /// It is over unless this would block.
    fn advance(&mut self, key: &Key, me: u64) -> std::io::Result<()> {
        while self.received < GREETING_LEN {
            match self.stream.read(&mut self.theirs[self.received..])? {
                0 => return Ok(()),
                count => self.received += count,
            }
        }
        handshake::check_greeting(&self.theirs).map_err(|_| ErrorKind::InvalidData)?;
        let greetings = Greetings { dialer: handshake::greeting(), acceptor: self.theirs };
        let hello = key.seal(&greetings, Author::Dialer, Note { from: me, ..Note::bare(Kind::Heartbeat) });
        self.stream.write_vectored(&[&greetings.dialer[..], &hello].map(std::io::IoSlice::new)).map(drop)
    }
}
