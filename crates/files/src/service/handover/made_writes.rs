//! Keeps a successor from repeating a write by position over what another program has written there since.
//!
//! A launcher lists each such write that it has made since its last commit, with a hash of what each page had before. The list is
//! not synced, so it counts only while boot and mounts last (journal/bugs/v120-attach-repeats-write-over-anothers.md).

use std::collections::{HashMap, HashSet, VecDeque};
use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
use rustix::io::Result;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::service::disk;
use crate::service::mounts::Mounts;
use crate::service::paths::Place;
use crate::service::undo::notes::{all_checked, with_checksum};
use crate::wire::FileId;

/// Among the job's records.
const FILE: &str = "writes";
/// A cache loses writes in such pieces.
const PAGE: u64 = 4096;

#[derive(Serialize, Deserialize)]
struct Made {
    rank: u32,
    file: FileId,
    range: Range<u64>,
    /// See [`cache_of`].
    cache: u64,
    /// The hash of each of its [`pieces`] before the write, as far as the file reached.
    before: Vec<u64>,
}

#[derive(Default)]
pub(in crate::service) struct MadeWrites {
    list: Option<File>,
    length: u64,
    /// Of the files that have been written since the last commit.
    caches: HashMap<FileId, u64>,
    /// By rank, those of the last launcher that this one has not been fed yet.
    inherited: HashMap<u32, VecDeque<Made>>,
    /// The files in which those are all repeated.
    changed: HashSet<FileId>,
}

/// The parts of a write that lie in one page each.
fn pieces(offset: u64, length: usize) -> impl Iterator<Item = Range<usize>> {
    let from = move |start: usize| {
        (start < length).then(|| start..length.min(start + (PAGE - (offset % PAGE + start as u64) % PAGE) as usize))
    };
    std::iter::successors(from(0), move |last| from(last.end))
}

fn link_to(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file)).into()
}

/// A hash of the file's boot, mount and inode.
fn cache_of(file: &File) -> u64 {
    let cache = (crate::boot_id(), Mounts::identity_at(&link_to(file)), file.metadata().map_or(0, |it| it.ino()));
    XxHash3_64::oneshot(&holdfast_format::to_stored(&cache))
}

/// None unless it is a regular file that can be read.
fn read(file: &File, range: &Range<u64>) -> Option<Vec<u8>> {
    let length = file.metadata().ok().filter(|it| it.is_file())?.len().min(range.end).saturating_sub(range.start);
    let read = |file: &File| disk::read(file, range.start, length).ok();
    read(file).or_else(|| read(&File::open(link_to(file)).ok()?))
}

impl Made {
    /// Whether a failed sync could explain what is `found` in its place.
    fn may_be_lost(&self, file: &File, bytes: &[u8], found: &[u8]) -> bool {
        let is_as_before = |(index, piece): (usize, Range<usize>)| {
            found[piece.clone()] != bytes[piece.clone()]
                && [self.before.get(index).copied(), Some(hash(&[]))].contains(&Some(hash(&found[piece])))
        };
        // On a disk that stays mounted, a file shrinks only if somebody cuts it.
        found.len() < bytes.len() && !Mounts::is_known_disk(&link_to(file))
            || pieces(self.range.start, found.len()).enumerate().any(is_as_before)
    }
}

/// Zeros at the end do not count, since they may lie beyond the file's old size.
fn hash(piece: &[u8]) -> u64 {
    XxHash3_64::oneshot(&piece[..piece.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)])
}

impl MadeWrites {
    /// Takes the last launcher's list over.
    pub fn open(records: &Path) -> MadeWrites {
        let list = Place::of(&records.join(FILE)).and_then(|it| it.open_plain(OFlags::RDWR | OFlags::CREATE)).ok();
        let mut bytes = Vec::new();
        list.as_ref().map(|mut it| it.read_to_end(&mut bytes));
        let mut writes = MadeWrites { list, length: bytes.len() as u64, ..MadeWrites::default() };
        all_checked(&bytes).for_each(|made: Made| writes.inherited.entry(made.rank).or_default().push_back(made));
        writes.clear();
        writes
    }

    /// Makes a write of `rank`, but for the pages in which the last launcher has made it and somebody has changed it since.
    pub fn make(&mut self, rank: u32, (file, id): (&File, FileId), offset: u64, bytes: &[u8]) -> Result<()> {
        if self.list.is_none() {
            return disk::write(file, Some(offset), bytes);
        }
        let range = offset..offset.saturating_add(bytes.len() as u64);
        let (cache, found) = (*self.caches.entry(id).or_insert_with(|| cache_of(file)), read(file, &range));
        let earlier = self.inherited.get_mut(&rank).and_then(VecDeque::pop_front);
        self.inherited.retain(|_, rest| !rest.is_empty());
        let is_repeated = earlier.is_some();
        let earlier = earlier.filter(|it| (it.file, &it.range, it.cache) == (id, &range, cache));
        let made = match (earlier, found) {
            (Some(made), Some(found)) if !self.changed.contains(&id) && !made.may_be_lost(file, bytes, &found) => {
                // After a failed sync they may be in the cache alone.
                let mut same = pieces(offset, found.len()).filter(|it| found[it.clone()] == bytes[it.clone()]);
                same.try_for_each(|it| disk::write(file, Some(offset + it.start as u64), &bytes[it]))?;
                made
            }
            (_, found) => {
                is_repeated.then(|| self.repeat_all_of(id));
                disk::write(file, Some(offset), bytes)?;
                let found = found.unwrap_or_default();
                let before = pieces(offset, found.len()).map(|it| hash(&found[it])).collect();
                Made { rank, file: id, range, cache, before }
            }
        };
        let entry = with_checksum(&made);
        // The list ends at a gap, and all later writes are repeated.
        self.list.as_ref().map(|list| list.write_all_at(&entry, self.length));
        self.length += entry.len() as u64;
        Ok(())
    }

    /// For when this launcher changes a file, which may undo the last one's later writes.
    pub fn repeat_all_of(&mut self, file: FileId) {
        self.changed.extend((!self.inherited.is_empty()).then_some(file));
    }

    /// For a commit, after which none is fed again; and for a failed sync, after which all must be repeated.
    pub fn clear(&mut self) {
        self.caches.clear();
        if std::mem::take(&mut self.length) > 0 {
            self.list.take_if(|list| list.set_len(0).is_err());
        }
    }
}
