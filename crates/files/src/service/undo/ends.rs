//! Where the job has left the end of each file that a rank appends to. Whatever lies beyond that at the rank's next write, or at
//! a restart, may be another program's (journal/proven-appends.md).

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use super::notes;
use crate::wire::Request;

/// Beside a log: for each such file an [`End`], in [`ROOM`] bytes.
pub(super) const ENDS: &str = "ends";
const ROOM: u64 = 64;

static BOOT: LazyLock<u32> =
    LazyLock::new(|| crc32fast::hash(&fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default()));

/// An inode and its time of birth, which other computers see alike.
type Key = (u64, Option<Duration>);

fn key(file: &Metadata) -> Key {
    (file.ino(), file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()))
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct End {
    file: Key,
    /// A sync for each append would cost too much, so this is known to be the latest only during the same `boot`.
    size: u64,
    boot: u32,
    has_had_stranger: bool,
    /// No command has opened the file to rewrite it.
    is_exact: bool,
}

/// Those of the log that is in use, each with its offset; and the files that children may be writing unseen.
pub(super) struct Ends(File, HashMap<Key, (u64, End)>, HashSet<Key>);

impl Ends {
    pub fn new(file: File) -> Ends {
        Ends(file, HashMap::new(), HashSet::new())
    }

    /// For before a rank's request on `file`. Fortran appends to a file that `is_old` by seeking its end.
    pub fn before(&mut self, request: &Request, file: &Metadata, is_old: bool) -> io::Result<()> {
        let size = match *request {
            Request::Write { offset, bytes, .. } => {
                if file.is_file() && offset.is_none_or(|at| is_old && at > 0 && at == file.len()) {
                    self.follow(file);
                }
                offset.unwrap_or(file.len()).saturating_add(bytes.len() as u64).max(file.len())
            }
            Request::Resize { size, grow_only, .. } => size.max(if grow_only { file.len() } else { 0 }),
            Request::Lend { .. } => {
                (file.is_file() && (is_old || file.len() == 0)).then(|| self.follow(file));
                self.2.insert(key(file));
                file.len()
            }
            _ => return Ok(()),
        };
        self.note(file, file.len(), if self.2.contains(&key(file)) { u64::MAX } else { size })
    }

    /// The job accounts for what `path` has, or is about to have, up to `size`.
    pub fn set(&mut self, path: &Path, size: u64) -> io::Result<()> {
        path.metadata().map_or(Ok(()), |file| self.note(&file, 0, size))
    }

    /// For before a command appends to `path`. Its writes are not seen, so none of them counts as the job's.
    pub fn before_command(&mut self, path: &Path) -> io::Result<()> {
        let Ok(file) = path.metadata() else { return Ok(()) };
        self.follow(&file);
        // Beyond a reboot, only this mark counts.
        self.note(&file, file.len(), file.len()).and_then(|()| self.note(&file, u64::MAX, file.len()))
    }

    fn follow(&mut self, file: &Metadata) {
        let end = End { file: key(file), size: u64::MAX, boot: *BOOT, has_had_stranger: false, is_exact: true };
        let at = ROOM * self.1.len() as u64;
        self.1.entry(end.file).or_insert((at, end));
    }

    fn note(&mut self, file: &Metadata, found: u64, size: u64) -> io::Result<()> {
        let Some((at, end)) = self.1.get_mut(&key(file)) else { return Ok(()) };
        let is_news = found > end.size && !end.has_had_stranger;
        let (is_first, is_exact) = (end.is_exact && end.size == u64::MAX, end.is_exact && size < u64::MAX);
        let next = End { size, has_had_stranger: end.has_had_stranger || is_news, is_exact, ..*end };
        (next != *end).then(|| self.0.write_all_at(&notes::with_checksum(&next), *at)).transpose()?;
        (is_first || is_news).then(|| self.0.sync_data()).transpose()?;
        *end = next;
        Ok(())
    }
}

/// The sizes up to which those files are the job's, as a log has left them, where that is known.
#[derive(Default)]
pub(super) struct OwnSizes(HashMap<Key, Option<u64>>);

impl OwnSizes {
    pub fn read(folder: &Path) -> OwnSizes {
        let bytes = fs::read(folder.join(ENDS)).unwrap_or_default();
        OwnSizes(HashMap::from_iter(bytes.chunks(ROOM as usize).filter_map(|bytes| {
            let (end, _) = notes::take_checked::<End>(bytes)?;
            let size = (end.boot == *BOOT && end.is_exact).then_some(end.size);
            Some((end.file, if end.has_had_stranger { Some(0) } else { size }))
        })))
    }

    /// Whether the file at `path` may have another program's bytes, at this `size`. None if nothing shows that either way.
    pub fn is_shared(&self, path: &Path, size: u64) -> Option<bool> {
        let own = path.metadata().ok().and_then(|file| self.0.get(&key(&file)));
        own.map_or(Some(false), |own| own.map(|own| size > own))
    }
}
