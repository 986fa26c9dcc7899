//! Keeps an ended job's last output on three machines, however the pool changes before it is delivered.
//!
//! They are the first that stay, in the order of their disks from the one on which the ranks ran. Whoever has the output gives
//! it to those. So all agree without a log entry, and a copy outlasts the machine that has sent it.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant, SystemTime};

use holdfast_protocol::cluster::Pool;
use holdfast_protocol::{DiskId, MachineId};
use holdfast_wire::{Request, Response, request};

use super::{Contents, Key};

const KEEPERS: usize = 3;
const TIMEOUT: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(200);
/// A keeper may have dropped its copy at a delivery that has passed this machine by.
const CHECK_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Copier {
    /// For each other machine that should have some output.
    copies: BTreeMap<(Key, MachineId), State>,
}

struct State {
    is_done: bool,
    due: Instant,
    attempt: Option<Receiver<bool>>,
}

impl State {
    fn after(is_done: bool, wait: Duration) -> State {
        State { is_done, due: Instant::now() + wait, attempt: None }
    }
}

/// None unless the machine at `address` then has all of it.
fn send(((job, _), origin): Key, mut contents: Contents, address: &str, secret: &[u8]) -> Option<()> {
    let ask = |question| request(address, secret, &question, TIMEOUT).ok();
    if matches!(ask(Request::ListOutput(job))?, Response::Origins(origins) if origins.contains(&origin)) {
        return Some(());
    }
    let mut number = 0;
    while let Some(piece) = contents.piece(number).ok()? {
        ask(Request::PutOutput(job, origin, number, Some(piece)))?;
        number += 1;
    }
    ask(Request::PutOutput(job, origin, number, None)).map(drop)
}

impl Copier {
    /// `all` is what this machine keeps on its `disk`.
    pub fn tend(&mut self, all: &BTreeMap<Key, (SystemTime, Contents)>, pool: &Pool, disk: DiskId, secret: &[u8]) {
        let mut earlier = std::mem::take(&mut self.copies);
        let is_known =
            |((job, submitter), _): &Key| pool.jobs.get(job).is_some_and(|it| it.spec.submitter == *submitter);
        let mut kept = all.iter().filter(|(key, _)| is_known(key)).peekable();
        if kept.peek().is_none() {
            return;
        }
        let staying = pool.members.live.values().filter(|member| !member.draining);
        let ring = BTreeMap::from_iter(staying.map(|member| (member.spec.disk, &member.spec)));
        for (&key, (_, contents)) in kept {
            let keepers = ring.range(key.1..).chain(ring.range(..key.1)).take(KEEPERS);
            for (_, keeper) in keepers.filter(|(other, _)| **other != disk) {
                let mut state = earlier.remove(&(key, keeper.id)).unwrap_or(State::after(false, Duration::ZERO));
                if let Some(is_done) = state.attempt.as_ref().and_then(|attempt| attempt.try_recv().ok()) {
                    state = State::after(is_done, if is_done { CHECK_EVERY } else { RETRY });
                }
                if state.attempt.is_none() && state.due <= Instant::now() {
                    let (contents, address, secret) = (contents.clone(), keeper.address.clone(), secret.to_vec());
                    let (report, attempt) = channel();
                    holdfast_net::spawn(c"last-output", move || {
                        _ = report.send(send(key, contents, &address, &secret).is_some())
                    });
                    state.attempt = Some(attempt);
                }
                self.copies.insert((key, keeper.id), state);
            }
        }
    }

    pub fn is_behind(&self) -> bool {
        self.copies.values().any(|state| !state.is_done)
    }
}
