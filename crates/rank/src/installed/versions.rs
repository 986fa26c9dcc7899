//! What a look at an installed name shows on this machine.

use holdfast_shm::{SAMPLED_BYTES, file_version};
use rustix::fs::{Access, Dir, FileType, Mode, OFlags};

use crate::marked;

/// A way to use a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum Look {
    /// Only whether it exists.
    Presence,
    /// Its kind, and a file's size and whether it may be read and executed.
    Status,
    /// Where a link leads.
    Link,
    /// A folder's names.
    Listing,
    /// A file's bytes, or a sample of a long one's.
    Contents,
    /// The same for what the loader has mapped, which an image has or names.
    Code,
    /// All of a long file, which the agent sums.
    Whole,
}

/// None if there is no such name.
pub(super) type Version = Option<Vec<u8>>;

/// A device, inode, size and time of change, which stay only as long as the version does. Files that are made within one tick
/// of the clock, on file systems that are equally new, differ in the first alone.
pub(super) type Stamp = Option<(u64, u64, i64, i64, u64)>;

pub(super) fn stamp(look: Look, path: &[u8]) -> Stamp {
    let status = if look == Look::Link { marked::lstat(path) } else { marked::stat(path) };
    status.ok().map(|it| (it.st_dev, it.st_ino, it.st_size, it.st_ctime, it.st_ctime_nsec))
}

pub(super) fn is_long(stamp: Stamp) -> bool {
    stamp.is_some_and(|(_, _, size, ..)| size as u64 > SAMPLED_BYTES)
}

pub(super) fn identify(look: Look, path: &[u8]) -> Version {
    marked::lstat(path).ok().map(|_| details(look, path).unwrap_or_default())
}

fn details(look: Look, path: &[u8]) -> Option<Vec<u8>> {
    if look == Look::Link {
        return Some(marked::readlink(path).ok()?.into_bytes());
    }
    let status = marked::stat(path).ok()?;
    let open = || crate::open(path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok();
    match (look, FileType::from_raw_mode(status.st_mode)) {
        (Look::Status, FileType::RegularFile) => {
            let rights = [Access::READ_OK, Access::EXEC_OK].map(|it| u8::from(marked::access(path, it).is_ok()));
            Some([&status.st_size.to_le_bytes()[..], &rights].concat())
        }
        (Look::Contents | Look::Code, FileType::RegularFile) => {
            let file = open()?;
            let read = |piece: &mut [u8], at| marked::pread(&file, piece, at).ok();
            file_version(status.st_size as u64, SAMPLED_BYTES, read).map(Vec::from)
        }
        (Look::Listing, FileType::Directory) => {
            let entries = Dir::new(open()?).ok()?.map_while(Result::ok);
            let mut names = Vec::from_iter(entries.map(|it| it.file_name().to_bytes_with_nul().to_vec()));
            names.retain(|name| name != b"__pycache__\0");
            names.sort();
            Some(names.concat())
        }
        _ => None,
    }
}

/// Those of a [`Look::Listing`].
pub(super) fn names(listing: &[u8]) -> std::collections::BTreeSet<&[u8]> {
    listing.split(|byte| *byte == 0).filter(|name| !matches!(*name, b"" | b"." | b"..")).collect()
}
