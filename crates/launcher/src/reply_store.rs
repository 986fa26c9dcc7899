//! Large replies on disk. A rank may ask for all that it has read since its last checkpoint, which can be far more than
//! the launcher has memory for. Ranks often read the same input, so equal replies are stored once.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

/// Replies begin at multiples of this, so that each one's blocks can be freed. Shorter ones are not worth storing.
pub(crate) const BLOCK: u64 = 4096;

/// Where a reply is.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Extent {
    at: u64,
    pub length: u64,
    hash: u128,
}

#[derive(Default)]
pub(crate) struct ReplyStore {
    pub file: Option<File>,
    end: u64,
    /// By hash, with how many logs have each.
    extents: HashMap<u128, (Extent, u32)>,
    /// No log has these any more, but the diary may still say so.
    unused: Vec<Extent>,
    is_unsynced: bool,
    checked: RefCell<HashSet<u128>>,
}

impl ReplyStore {
    pub fn put(&mut self, bytes: &[u8]) -> io::Result<Extent> {
        let (file, hash) = (self.file.as_ref().ok_or(io::ErrorKind::NotFound)?, XxHash3_128::oneshot(bytes));
        match self.extents.get(&hash) {
            Some((extent, _)) => Ok(*extent),
            None => {
                self.is_unsynced = true;
                file.write_all_at(bytes, self.end).map(|()| Extent { at: self.end, length: bytes.len() as u64, hash })
            }
        }
    }

    /// Makes all that was put durable.
    pub fn sync(&mut self) -> io::Result<()> {
        self.file.as_ref().filter(|_| std::mem::take(&mut self.is_unsynced)).map_or(Ok(()), File::sync_data)
    }

    /// A log has it from now on.
    pub fn retain(&mut self, extent: Extent) {
        self.extents.entry(extent.hash).or_insert((extent, 0)).1 += 1;
        self.end = self.end.max((extent.at + extent.length).next_multiple_of(BLOCK));
    }

    pub fn release(&mut self, extent: Extent) {
        let (_, users) = self.extents.get_mut(&extent.hash).expect("it was retained");
        *users -= 1;
        if *users == 0 {
            self.extents.remove(&extent.hash);
            self.checked.get_mut().remove(&extent.hash);
            self.unused.push(extent);
        }
    }

    /// A reply is checked whenever it is read from its start, and the first time that this launcher reads any of it.
    pub fn read(&self, extent: Extent, range: Range<u64>, into: &mut Vec<u8>) -> io::Result<()> {
        let file = self.file.as_ref().ok_or(io::ErrorKind::NotFound)?;
        let read = |range: Range<u64>| {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            file.read_exact_at(&mut bytes, extent.at + range.start).map(|()| bytes)
        };
        if !self.checked.borrow_mut().insert(extent.hash) && range.start > 0 {
            return read(range).map(|bytes| into.extend(bytes));
        }
        let whole = read(0..extent.length)?;
        if XxHash3_128::oneshot(&whole) != extent.hash {
            return Err(io::Error::other("the launcher's copy of what a rank has read is damaged"));
        }
        into.extend(&whole[range.start as usize..range.end as usize]);
        Ok(())
    }

    /// Gives back the space of what was released. A file system that cannot make holes gets it back only all at once.
    pub fn free(&mut self) {
        let Some(file) = self.file.as_ref().filter(|_| !self.unused.is_empty()) else { return };
        if self.extents.is_empty() && file.set_len(0).is_ok() {
            (self.end, self.unused) = Default::default();
        }
        for Extent { at, length, .. } in self.unused.drain(..) {
            let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            fallocate(file, hole, at, length.next_multiple_of(BLOCK)).ok();
        }
    }

    /// Forgets what a diary had in use before its last commit: that space may have been used again since.
    pub fn forget_unused(&mut self) {
        self.unused.clear();
    }
}
