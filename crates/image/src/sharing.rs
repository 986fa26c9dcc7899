//! The machine's files that another process may have too. Once such a file has no name, nothing tells it from the process's own.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A device and an inode.
pub type FileId = (u64, u64);

/// A Bloom filter, which takes no lock and never fills. A false match only bars a snapshot.
static SHARED: [AtomicU64; 1 << 14] = [const { AtomicU64::new(0) }; _];

static CONSTANT: Mutex<Vec<FileId>> = Mutex::new(Vec::new());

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

/// Whether it may have been [noted](note_shared).
pub fn is_shared(file: FileId) -> bool {
    let (word, bits) = place(file);
    word.load(Relaxed) & bits == bits
}

/// Other processes may have mapped a segment of `shm_open` before its name went, and a rank cannot see whether they did.
/// Left out are files of `O_TMPFILE`, and the locks and heaps of Python's `multiprocessing`, whose names go at once.
pub fn is_segment(path: &[u8]) -> bool {
    path.strip_prefix(b"/dev/shm/").is_some_and(|name| {
        ![&b"#"[..], b"sem.", b"pym-"].iter().any(|prefix| name.starts_with(prefix)) && !name.contains(&b'/')
    })
}

/// Nobody can change these any more, so a copy does for a mapping. Only the thread that takes snapshots may call this.
pub fn set_constant(files: Vec<FileId>) {
    *CONSTANT.lock().expect("a panic aborts") = files;
}

pub(crate) fn is_constant(file: FileId) -> bool {
    CONSTANT.lock().is_ok_and(|files| files.contains(&file))
}

/// In a restored process, whose machine has other files of those numbers.
pub(crate) fn forget_all() {
    CONSTANT.lock().expect("a panic aborts").clear();
    SHARED.iter().filter(|word| word.load(Relaxed) != 0).for_each(|word| word.store(0, Relaxed));
}
