//! The crate through its public interface, over real sockets on loopback and real files.

mod blob_store;
mod kept;
mod links;
mod machine;
mod node;
mod port;
mod proxy;

use std::time::{Duration, Instant};

use crate::SECRET;

/// How long a test waits for something that must happen.
const PATIENCE: Duration = Duration::from_secs(60);

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition never came true");
        std::thread::sleep(Duration::from_millis(2));
    }
}

fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}
