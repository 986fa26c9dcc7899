//! Finds the machines that may not have ended a job's processes.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use holdfast_archive::side_by_side;
use holdfast_protocol::MachineId;
use holdfast_protocol::cluster::Pool;
use holdfast_wire::{Request, Response, request};

const TIMEOUT: Duration = Duration::from_secs(2);
const ASK_AGAIN: Duration = Duration::from_millis(20);
const ASKED_AT_ONCE: usize = 64;

/// Those of the `machines` that do not confirm that they know all that `pool` does. No `silent` address is asked again.
pub fn silent_machines(pool: &Pool, secret: &[u8], machines: BTreeSet<u64>, silent: &[String]) -> BTreeSet<u64> {
    let confirms = |address: &String| {
        let began = Instant::now();
        while !silent.contains(address) {
            match request(address, secret, &Request::Vitals, TIMEOUT) {
                Ok(Response::Vitals(vitals)) if vitals.view >= pool.view => return true,
                Ok(_) if began.elapsed() < TIMEOUT => std::thread::sleep(ASK_AGAIN),
                _ => break,
            }
        }
        false
    };
    let is_silent = |id: &u64| !pool.members.live.get(&MachineId(*id)).is_some_and(|it| confirms(&it.spec.address));
    side_by_side(Vec::from_iter(machines), ASKED_AT_ONCE, |id| Some(id).filter(is_silent))
        .into_iter()
        .flatten()
        .collect()
}
