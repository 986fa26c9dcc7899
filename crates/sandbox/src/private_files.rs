//! Files and folders that only their owner may read, at any depth of a home folder.
//!
//! A file request is judged by the modes on its path. A sandbox can cover only what has been found, so that takes a search.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

/// A search of more entries is made once for a job, and not for each of its processes.
const REPEATED_MAX: usize = 2_000;
/// Each is a mount for every process. A folder that has more, and nothing else, is covered as a whole.
const COVERS_MAX: usize = 100;
/// By `statfs`: NFS, SMB (three kinds), Lustre, GPFS, BeeGFS, Ceph, PanFS, Weka, AFS, GFS2, OCFS2, 9P and FUSE.
const NETWORKED: [u32; 15] = [
    0x6969, 0x517b, 0xff534d42, 0xfe534d42, 0x0bd00bd0, 0x47504653, 0x19830326, 0x00c36400, 0xaad7aaea, 0x18031977,
    0x5346414f, 0x01161970, 0x7461636f, 0x01021997, 0x65735546,
];

/// What is private in each of some home folders.
pub type PrivatePaths = BTreeMap<PathBuf, Vec<PathBuf>>;

/// The results of one job's long searches. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Searches(Arc<Mutex<PrivatePaths>>);

impl Searches {
    /// Spares the search of these home folders.
    pub fn add(&self, found: PrivatePaths) {
        self.0.lock().expect("a panic aborts").extend(found);
    }

    /// Those of network file systems, which not every machine of a pool should search again.
    pub(crate) fn networked(&self) -> PrivatePaths {
        let mut found = self.0.lock().expect("a panic aborts").clone();
        found.retain(|home, _| is_networked(home));
        found
    }
}

/// Whether `path` is on a file system that other computers may share.
fn is_networked(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|it| NETWORKED.contains(&(it.f_type as u32)))
}

/// Whether this is a file or a folder that only its owner may use.
pub(crate) fn is_closed(found: &Metadata) -> bool {
    (found.is_file() || found.is_dir()) && found.mode() & 0o077 == 0
}

#[derive(Clone, Debug, Default)]
pub(crate) struct PrivateFiles {
    pub homes: Vec<PathBuf>,
    /// A closed folder on the way to one of these is not private. With a umask of 077 every folder is closed, also the
    /// project in which the job has its inputs.
    pub in_use: Vec<PathBuf>,
    /// Nothing in these is private by its mode.
    pub granted: BTreeSet<PathBuf>,
    pub searches: Searches,
}

impl PrivateFiles {
    pub fn is_in_use(&self, path: &Path) -> bool {
        self.in_use.iter().any(|it| it.starts_with(path))
    }

    /// Whether `path` is private now, or lies in a folder that is.
    pub fn includes(&self, path: &Path) -> bool {
        let Some(home) = self.homes.iter().find(|home| path.starts_with(home)) else { return false };
        let inner: Vec<_> = path.ancestors().take_while(|it| it != home).collect();
        let mut closed = inner.iter().rev().filter(|it| it.symlink_metadata().is_ok_and(|found| is_closed(&found)));
        !inner.iter().any(|it| self.granted.contains(*it)) && closed.next().is_some_and(|it| !self.is_in_use(it))
    }

    /// Whether `path` lies in, or is, a granted folder of a home folder.
    pub fn is_granted(&self, path: &Path) -> bool {
        path.ancestors().take_while(|it| !self.homes.iter().any(|home| home == it)).any(|it| self.granted.contains(it))
    }

    /// What to cover in `home`: the outermost private paths, or a folder of many with nothing else in it. It passes over
    /// the paths for which `is_decided` holds.
    pub fn find(&self, home: &Path, is_decided: &dyn Fn(&Path) -> bool) -> io::Result<Vec<PathBuf>> {
        let mut known = self.searches.0.lock().expect("a panic aborts");
        if let Some(found) = known.get(home) {
            return Ok(found.clone());
        }
        let Ok(device) = home.metadata().map(|it| it.dev()) else { return Ok(Vec::new()) };
        let mut search = Search { files: self, is_decided, device, found: Vec::new(), count: 0 };
        search.enter(home)?;
        known.extend((search.count > REPEATED_MAX).then(|| (home.to_owned(), search.found.clone())));
        Ok(search.found)
    }
}

struct Search<'a> {
    files: &'a PrivateFiles,
    is_decided: &'a dyn Fn(&Path) -> bool,
    device: u64,
    found: Vec<PathBuf>,
    count: usize,
}

impl Search<'_> {
    /// Returns whether a job may have a use for anything in `folder`.
    fn enter(&mut self, folder: &Path) -> io::Result<bool> {
        let (mut is_of_use, mut folders) = (false, Vec::new());
        for entry in unless_unreadable(folder.read_dir())?.into_iter().flatten() {
            let Some(entry) = unless_unreadable(entry)? else { break };
            let path = entry.path();
            self.count += 1;
            let is_searched = !self.files.granted.contains(&path) && !(self.is_decided)(&path);
            match if is_searched { unless_unreadable(entry.metadata())? } else { None } {
                Some(it) if is_closed(&it) && self.files.is_in_use(&path) => is_of_use = true,
                Some(it) if is_closed(&it) => self.found.push(path),
                // A mounted bucket or server may have no end.
                Some(it) if it.is_dir() && (it.dev() == self.device || !is_networked(&path)) => folders.push(path),
                _ => is_of_use = true,
            }
        }
        for inner in folders {
            let start = self.found.len();
            if self.enter(&inner)? {
                is_of_use = true;
            } else if self.found.len() - start > COVERS_MAX {
                self.found.truncate(start);
                self.found.push(inner);
            }
        }
        Ok(is_of_use)
    }
}

/// None if a job could not read it either. A shortage, which a job can bring about, is an error.
pub(crate) fn unless_unreadable<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| match error.raw_os_error() {
        Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM) => Err(error),
        _ => Ok(None),
    })
}
