//! The machine's files that another process may have too. Once such a file has no name, nothing tells it from the process's own.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A device and an inode.
pub type FileId = (u64, u64);

/// A Bloom filter, which takes no lock and never fills. A false match only bars a snapshot.
static SHARED: [AtomicU64; 1 << 14] = [const { AtomicU64::new(0) }; _];

fn place(file: FileId) -> (&'static AtomicU64, u64) {
    let mut hasher = DefaultHasher::new();
    file.hash(&mut hasher);
    let hash = hasher.finish();
    (&SHARED[(hash >> 18) as usize % SHARED.len()], [0, 6, 12].iter().fold(0, |bits, at| bits | 1 << (hash >> at & 63)))
}

/// From now on a shared mapping of that file bars snapshots, since a restored process would have a copy to itself.
pub fn note_shared(file: FileId) {
    let (word, bits) = place(file);
    word.fetch_or(bits, Relaxed);
}

pub(crate) fn is_shared(file: FileId) -> bool {
    let (word, bits) = place(file);
    word.load(Relaxed) & bits == bits
}

/// In a restored process, whose machine has other files of those numbers.
pub(crate) fn forget_all() {
    SHARED.iter().filter(|word| word.load(Relaxed) != 0).for_each(|word| word.store(0, Relaxed));
}
