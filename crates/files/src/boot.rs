//! The identity of the running kernel.

use rustix::fs::{self, Mode, OFlags};

/// Tells one running kernel from all others. Those who share it share its cache of files.
pub fn boot_id() -> Vec<u8> {
    let mut id = Vec::with_capacity(64);
    let file =
        rustix::io::retry_on_intr(|| fs::open(c"/proc/sys/kernel/random/boot_id", OFlags::CLOEXEC, Mode::empty()));
    file.and_then(|file| rustix::io::read(file, rustix::buffer::spare_capacity(&mut id))).ok();
    id
}
