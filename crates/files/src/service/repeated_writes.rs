//! Compares what children write when they run again with what they wrote at first.
//!
//! The files keep the first run's bytes while the rank hears from the second, so the two must agree. The rank keeps the first
//! run's checksums in its determinant log. `journal/episodes.md` has the reasons.

use std::collections::BTreeMap;
use std::fs::File;
use std::hash::Hasher;
use std::io::Write;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{MemfdFlags, Mode, OFlags, memfd_create};
use rustix::io::Result;
use twox_hash::XxHash3_64;

use super::paths::errno;
use crate::wire::supervisor::{DISCARDED, DISCARDED_MAX};

/// All replicas keep the checksums in memory. A discarded write to any further file stops the job.
const FILES_MAX: usize = 1 << 14;
/// Stands for the name of a file that a second run need not write, such as a temporary one.
const OPTIONAL: u64 = 0;

#[derive(Default)]
pub(super) struct RepeatedWrites {
    /// Those that children have opened for writing in this episode.
    files: BTreeMap<PathBuf, Written>,
    /// What [`Self::checksums`] gave in the first run. Empty unless this is a later one.
    expected: Vec<u64>,
}

struct Written {
    /// The checksum of the child's name for it, which is the same on any machine.
    name: u64,
    /// Where the episode's bytes begin.
    start: u64,
    /// Has them all, if they are discarded.
    stand_in: Option<File>,
}

impl Written {
    fn checksum(&self, path: &Path) -> Option<u64> {
        let (file, mut at) = match &self.stand_in {
            Some(file) => (file.try_clone().ok()?, 0),
            None => {
                (rustix::fs::open(path, OFlags::NONBLOCK | OFlags::NOFOLLOW, Mode::empty()).ok()?.into(), self.start)
            }
        };
        let (mut hasher, mut buffer, limit) = (XxHash3_64::with_seed(self.name), vec![0; 1 << 16], at + DISCARDED_MAX);
        file.metadata().ok().filter(|it| it.is_file() && it.len() <= limit)?;
        while let length @ 1.. = file.read_at(&mut buffer, at).ok().filter(|_| at <= limit)? {
            hasher.write(&buffer[..length]);
            at += length as u64;
        }
        Some(hasher.finish())
    }
}

impl RepeatedWrites {
    pub fn begin(&mut self) {
        self.files.clear();
    }

    pub fn expect(&mut self, word: u64) {
        self.expected.push(word);
    }

    /// A child is about to open `name` for writing, which leads to `path`.
    pub fn before_open(&mut self, name: &[u8], path: &Path, flags: OFlags) {
        let found = path.metadata().ok();
        if found.as_ref().is_none_or(|it| it.is_file()) {
            let new =
                Written { name: XxHash3_64::oneshot(name), start: found.map_or(0, |it| it.len()), stand_in: None };
            let written = self.files.entry(path.into()).or_insert(new);
            if flags & (OFlags::APPEND | OFlags::TRUNC) != OFlags::APPEND {
                written.start = 0;
            }
        }
    }

    /// What it then gets in place of that file.
    pub fn discard(&mut self, path: Option<&Path>, flags: OFlags) -> Result<OwnedFd> {
        let new = memfd_create(DISCARDED, MemfdFlags::CLOEXEC)?;
        let Some(written) = path.and_then(|it| self.files.get_mut(it)) else {
            return Ok(new);
        };
        let link = format!("/proc/thread-self/fd/{}", written.stand_in.get_or_insert(new.into()).as_raw_fd());
        rustix::fs::open(link, flags & (OFlags::ACCMODE | OFlags::APPEND | OFlags::TRUNC), Mode::empty())
    }

    /// A file with two words for each that has been written: for its name, and for its bytes. `directory` is the job's.
    pub fn checksums(&self, directory: &Path) -> Result<OwnedFd> {
        let pairs = self.files.iter().filter_map(|(path, it)| {
            Some([if path.starts_with(directory) { it.name } else { OPTIONAL }, it.checksum(path)?])
        });
        let mut file = File::from(memfd_create(c"checksums", MemfdFlags::CLOEXEC)?);
        file.write_all(&Vec::from_iter(pairs.take(FILES_MAX).flatten().flat_map(u64::to_le_bytes))).map_err(errno)?;
        Ok(file.into())
    }

    /// For the end of an episode: the reason to stop the job, if its two runs differ.
    pub fn compare(&mut self) -> Option<String> {
        let words = Some(std::mem::take(&mut self.expected)).filter(|it| !it.is_empty())?;
        let expected = BTreeMap::from_iter(words.as_chunks().0.iter().map(|&[name, bytes]| (bytes, name)));
        let names = std::collections::BTreeSet::from_iter(self.files.values().map(|it| it.name).chain([OPTIONAL]));
        let mut discarded = self.files.iter().filter(|(_, it)| it.stand_in.is_some());
        let other = discarded.find(|(path, it)| it.checksum(path).is_none_or(|it| !expected.contains_key(&it)));
        let difference = match other {
            Some((path, _)) => format!("has not repeated the bytes that {} got at first", path.display()),
            None if expected.values().all(|it| names.contains(it)) => return None,
            None => "has left out a file that it wrote at first".into(),
        };
        Some(format!(
            "must run a child process again for a replay, but it {difference}. The job is stopped, since its answer could \
             be wrong; a command given to system() runs exactly once"
        ))
    }
}
