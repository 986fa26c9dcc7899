//! What the process was started with: its standard streams and its folder.
//!
//! These belong to whoever starts it, and a restored process gets the restorer's. The program may since have moved a
//! stream to another number, so they are noted as this library is loaded.

use std::os::fd::{BorrowedFd, RawFd};
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::Relaxed};

use rustix::fs::Stat;

struct Inherited {
    device: AtomicU64,
    inode: AtomicU64,
    /// A number at which it was open at the last snapshot, or -1.
    last_seen: AtomicI32,
}

impl Inherited {
    const fn unknown() -> Inherited {
        Inherited { device: AtomicU64::new(0), inode: AtomicU64::new(0), last_seen: AtomicI32::new(-1) }
    }

    fn set(&self, status: Option<Stat>) {
        self.device.store(status.map_or(0, |status| status.st_dev), Relaxed);
        self.inode.store(status.map_or(0, |status| status.st_ino), Relaxed);
    }

    fn is(&self, status: &Stat) -> bool {
        (self.device.load(Relaxed), self.inode.load(Relaxed)) == (status.st_dev, status.st_ino)
    }
}

static STREAMS: [Inherited; 3] = [const { Inherited::unknown() }; 3];
static FOLDER: Inherited = Inherited::unknown();

/// The number puts this before the other start-up code of the library, which may redirect the streams.
#[used]
#[unsafe(link_section = ".init_array.00101")]
static AT_LOAD: extern "C" fn() = note_inheritance;

/// For start-up code that runs before the loader has come to this library. Only the first call counts.
pub extern "C" fn note_inheritance() {
    static NOTED: std::sync::Once = std::sync::Once::new();
    NOTED.call_once(|| {
        STREAMS.iter().zip(0..).for_each(|(stream, number)| stream.set(status(number)));
        FOLDER.set(crate::marked::stat(c".").ok());
    });
}

fn status(number: RawFd) -> Option<Stat> {
    // SAFETY: if it is not open, the call merely fails.
    (number >= 0).then(|| rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(number) }).ok())?
}

/// Forgets where the streams were seen, before a snapshot looks for them again.
pub fn begin_survey() {
    STREAMS.iter().for_each(|stream| stream.last_seen.store(-1, Relaxed));
}

/// Which standard stream descriptor `number` is, if any. Streams may share a file, so its own number is tried first.
pub fn stream_at(number: RawFd, status: &Stat) -> Option<u64> {
    let index = [number as usize, 1, 2, 0].into_iter().find(|&index| index < 3 && STREAMS[index].is(status))?;
    STREAMS[index].last_seen.store(number, Relaxed);
    Some(index as u64)
}

/// The process has put a `new` file in the place of one that may be a standard stream.
pub fn replace_stream(old: &Stat, new: &Stat) {
    STREAMS.iter().filter(|stream| stream.is(old)).for_each(|stream| stream.set(Some(*new)));
}

/// The restorer will have no standard input to give. So a snapshot saves the present one as any other descriptor, or fails.
pub fn disown_input() {
    STREAMS[0].set(None);
}

pub fn is_in_first_folder() -> bool {
    crate::marked::stat(c".").is_ok_and(|status| FOLDER.is(&status))
}

/// In a restored process, notes the streams that have taken the place of the old ones.
pub fn renew_streams() {
    STREAMS.iter().for_each(|stream| stream.set(status(stream.last_seen.load(Relaxed))));
}

/// In a restored process, notes the present folder as the one that it was started in.
pub fn renew_folder() {
    FOLDER.set(crate::marked::stat(c".").ok());
}
