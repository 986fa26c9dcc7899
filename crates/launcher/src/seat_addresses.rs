//! Where the pool can be reached now. A job may outlast every machine that it began with.

use std::sync::{Arc, Mutex};

use holdfast_protocol::cluster::Pool;

/// The addresses of the pool's seats, which a session keeps current for other threads.
#[derive(Clone, Default)]
pub struct SeatAddresses(Arc<Mutex<Vec<String>>>);

impl SeatAddresses {
    /// Empty until the session runs.
    pub fn get(&self) -> Vec<String> {
        self.0.lock().expect("a panic aborts").clone()
    }

    pub(crate) fn follow(&self, Pool { members, .. }: &Pool) {
        let addresses = members.seats.iter().filter_map(|seat| Some(&members.live.get(seat)?.spec.address));
        let mut known = self.0.lock().expect("a panic aborts");
        if !addresses.clone().eq(known.iter()) {
            *known = addresses.cloned().collect();
        }
    }
}
