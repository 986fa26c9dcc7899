//! Carries the checksums of what children have written from the supervisor of their first run to that of a later one.

use holdfast_files::wire::supervisor::{BEGIN, CHECKSUMS, EXPECT};
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::monitor::close;
use crate::files::borrowed;
use crate::files::order::enter_out_of_turn;
use crate::supervisor::request;

/// Plus the position of a handover, that is the key of its checksums.
const HANDOVER_KEY: u64 = 3 << 60;

/// Whether children run again whose writes have yet to be compared.
pub(super) static ARE_AWAITED: AtomicBool = AtomicBool::new(false);

/// For a start, which may be the first of its episode, with the record of that episode's end if it has had one.
pub(super) fn before_start(is_first: bool, ended: Option<&[u8]>) {
    is_first.then(|| request(BEGIN, 0));
    if let Some(record) = ended {
        ARE_AWAITED.store(true, Relaxed);
        expect(record);
    }
}

fn expect(record: &[u8]) {
    // A pair that stands for no file, since the first run may have written none.
    let words = record.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)).chain([0, 0]);
    words.for_each(|word| _ = request(EXPECT, word));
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

/// An episode in which a child takes the rank's place has no end, so it is compared up to there.
pub(super) fn before_handover() {
    let Some(_files) = enter_out_of_turn() else { return };
    let key = HANDOVER_KEY + holdfast_rank::position().0;
    let mut record = holdfast_rank::keyed_outcome(key, || Some(of_episode())).unwrap_or_default();
    // Processes beside the program may open their files later this time, so no name is required.
    record.as_chunks_mut::<16>().0.iter_mut().for_each(|pair| pair[..8].fill(0));
    expect(&record);
    request(BEGIN, 0).ok();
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
