//! Carries the checksums of what children have written from the supervisor of their first run to that of a later one.

use holdfast_files::wire::supervisor::{BEGIN, CHECKSUMS, EXPECT};
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::monitor::close;
use crate::files::borrowed;
use crate::files::order::enter_out_of_turn;
use crate::supervisor::request;

/// Whether children run again whose writes have yet to be compared.
pub(super) static ARE_AWAITED: AtomicBool = AtomicBool::new(false);

/// For a start, which may be the first of its episode, with the record of that episode's end if it has had one.
pub(super) fn before_start(is_first: bool, ended: Option<&[u8]>) {
    is_first.then(|| request(BEGIN, 0));
    if let Some(record) = ended {
        ARE_AWAITED.store(true, Relaxed);
        // A pair that stands for no file, since the first run may have written none.
        let words = record.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)).chain([0, 0]);
        words.for_each(|word| _ = request(EXPECT, word));
    }
}

/// For that record. Without them, no later run's writes pass for the same.
pub(super) fn of_episode() -> Vec<u8> {
    let Ok(number) = request(CHECKSUMS, 0).map(|it| it as RawFd) else { return Vec::new() };
    let read = borrowed(number).and_then(|file| {
        let mut bytes = vec![0; rustix::fs::fstat(file)?.st_size as usize];
        holdfast_rank::marked::pread(file, &mut bytes[..], 0).map(|_| bytes)
    });
    close(number);
    read.unwrap_or_default()
}

/// For a rank that is about to publish something. A handler may have collected its last child.
#[inline]
pub(in crate::files) fn compare_if_due() {
    if ARE_AWAITED.load(Relaxed)
        && let Some(_files) = enter_out_of_turn()
    {
        crate::supervisor::after_children();
    }
}
