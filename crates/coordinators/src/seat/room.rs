//! Keeps disk space for etcd's database, since etcd exits at the first write that finds none. It preallocates only its log.

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};

const DATABASE: &str = "data/member/snap/db";
/// Enough for the 5,000 ordinary entries after which etcd needs a new file anyway.
const RESERVE_BYTES: u64 = 2 << 20;

/// Allocates space after what is `written` of the database of the seat in `dir`, if that has grown. The file is sparse.
pub(super) fn reserve(dir: &Path, written: &mut u64) -> io::Result<()> {
    let (database, mut end) = (File::options().write(true).open(dir.join(DATABASE))?, *written);
    while let Ok(data) = seek(&database, SeekFrom::Data(end)) {
        end = seek(&database, SeekFrom::Hole(data))?;
    }
    if end > *written {
        fallocate(&database, FallocateFlags::KEEP_SIZE, 0, end + RESERVE_BYTES)?;
        *written = end;
    }
    Ok(())
}
