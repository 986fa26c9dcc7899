//! Keeps disk space for etcd's database, since etcd exits at the first write that finds none. It preallocates only its log.

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate};

const DATABASE: &str = "data/member/snap/db";
/// Enough for the entries of a few thousand losses and pauses.
const RESERVE_BYTES: u64 = 4 << 20;

/// Allocates the database of the seat in `dir`, and more beyond its end, unless it still has the length that is `covered`.
pub(super) fn reserve(dir: &Path, covered: &mut u64) -> io::Result<()> {
    let database = File::options().write(true).open(dir.join(DATABASE))?;
    let length = database.metadata()?.len();
    if length != *covered {
        fallocate(&database, FallocateFlags::KEEP_SIZE, 0, length + RESERVE_BYTES)?;
        *covered = length;
    }
    Ok(())
}
