//! A TCP proxy that misbehaves on request.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread::{sleep, spawn};
use std::time::Duration;

/// Connections are numbered from 0 as they arrive.
#[derive(Default)]
pub struct Faults {
    pub connections: usize,
    pub forwarded: usize,
    /// The first bytes that passed.
    overheard: Vec<u8>,
    /// Connections below these numbers silently lose all that goes to, and comes from, the target, even its end.
    pub mute_below: [usize; 2],
    /// A direction of a connection falls silent at its first read of more than this.
    pub mtu: Option<usize>,
    /// How often that has happened.
    pub oversized: usize,
    /// A connection is closed once it has carried a random number of bytes up to this in one direction.
    pub cut_within: Option<usize>,
    /// The first connection to have carried this much from the target is closed.
    pub cut_once_at: Option<usize>,
    /// The pause before each read is passed on, and the most that a read takes.
    pub throttle: Option<(Duration, usize)>,
    /// Nothing more is passed on, for now, once this many bytes have been.
    pub hold_at: Option<usize>,
    /// The byte that has this offset from the target is changed.
    pub flip_at: Option<usize>,
}

pub struct Proxy {
    pub address: String,
    faults: Arc<Mutex<Faults>>,
}

impl Proxy {
    pub fn to(target: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = Self { address: listener.local_addr().unwrap().to_string(), faults: Arc::default() };
        let (target, faults) = (target.to_owned(), Arc::downgrade(&proxy.faults));
        spawn(move || {
            for (number, client) in listener.incoming().flatten().enumerate() {
                let Some(alive) = faults.upgrade() else { return };
                alive.lock().unwrap().connections += 1;
                let Ok(server) = TcpStream::connect(&target) else { continue };
                let ends = [(client.try_clone().unwrap(), server.try_clone().unwrap()), (server, client)];
                for (direction, (from, to)) in ends.into_iter().enumerate() {
                    let faults = faults.clone();
                    spawn(move || pump(from, to, number, direction, faults));
                }
            }
        });
        proxy
    }

    pub fn faults(&self) -> MutexGuard<'_, Faults> {
        self.faults.lock().unwrap()
    }

    pub fn saw(&self, text: &str) -> bool {
        self.faults().overheard.windows(text.len()).any(|window| window == text.as_bytes())
    }

    /// Silences every connection, present and future.
    pub fn partition(&self) {
        self.faults().mute_below = [usize::MAX; 2];
    }

    /// Lets new connections through and leaves the old ones silent, like TCP deep in its backoff.
    pub fn silence_existing(&self) {
        let mut faults = self.faults();
        faults.mute_below = [faults.connections; 2];
    }
}

fn pump(mut from: TcpStream, mut to: TcpStream, number: usize, direction: usize, faults: Weak<Mutex<Faults>>) {
    let Some(shared) = faults.upgrade() else { return };
    let faults = || shared.lock().unwrap();
    to.set_nodelay(true).unwrap();
    let mut random = fastrand::Rng::with_seed((2 * number + direction) as u64);
    // Cubed, so that some cuts fall inside the handshake.
    let cut_at = faults().cut_within.map_or(usize::MAX, |limit| (random.f64().powi(3) * limit as f64) as usize);
    let (mut buffer, mut offset, mut is_stuck) = (vec![0; 64 << 10], 0, false);
    while offset < cut_at {
        let (pause, most) = faults().throttle.unwrap_or((Duration::ZERO, buffer.len()));
        let count = from.read(&mut buffer[..most.min(cut_at - offset)]).unwrap_or(0);
        sleep(pause);
        super::wait_until(|| {
            let faults = faults();
            faults.hold_at.is_none_or(|limit| faults.forwarded < limit)
        });
        if !is_stuck && faults().mtu.is_some_and(|mtu| count > mtu) {
            is_stuck = true;
            faults().oversized += 1;
        }
        if is_stuck || number < faults().mute_below[direction] {
            if count > 0 {
                continue;
            }
            // Closing our last descriptor would tell the other end.
            return std::mem::forget(to);
        }
        if let Some(flip) = faults().flip_at.filter(|flip| direction == 1 && (offset..offset + count).contains(flip)) {
            buffer[flip - offset] ^= 1;
        }
        if faults().overheard.len() < 100_000 {
            faults().overheard.extend(&buffer[..count]);
        }
        if count == 0 {
            // The other direction stays open, as on a real network. A late ask would otherwise reset the last answers.
            return drop(to.shutdown(Shutdown::Write));
        }
        let is_cut = faults().cut_once_at.take_if(|at| direction == 1 && offset >= *at).is_some();
        if is_cut || to.write_all(&buffer[..count]).is_err() {
            break;
        }
        offset += count;
        faults().forwarded += count;
    }
    let _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
}
