//! Files and folders that only their owner may read, at any depth of a home folder.
//!
//! A file request is judged by the modes on its path. A sandbox can cover only what has been found, so that takes a search.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

/// A search of more entries is kept for the job, and not made again for each of its processes.
const REPEATED_MAX: usize = 2_000;
/// A folder that has changed so lately may change again and keep its time.
const TIME_GRAIN: Duration = Duration::from_secs(2);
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
pub struct Searches {
    homes: Arc<Mutex<BTreeMap<PathBuf, Findings>>>,
    follows_changes: bool,
}

#[derive(Debug, Default)]
struct Findings {
    private: BTreeSet<PathBuf>,
    /// Each folder that has been listed, with its [`settled_time`] from before that; and each closed one, which may be opened.
    listed: BTreeMap<PathBuf, Option<SystemTime>>,
    /// When the last look at those times began.
    checked: Option<Instant>,
}

impl Searches {
    /// For a launcher, whose commands come and go: each sandbox has the folders listed again that have changed. That takes a
    /// `stat` of every folder, which a network file system is spared.
    pub fn following_changes() -> Searches {
        Searches { follows_changes: true, ..Searches::default() }
    }

    /// Spares the search of these home folders.
    pub fn add(&self, found: PrivatePaths) {
        let findings = |paths| Findings { private: BTreeSet::from_iter(paths), ..Findings::default() };
        self.homes.lock().expect("a panic aborts").extend(found.into_iter().map(|(home, it)| (home, findings(it))));
    }

    /// Those of network file systems, which not every machine of a pool should search again.
    pub(crate) fn networked(&self) -> PrivatePaths {
        let homes = self.homes.lock().expect("a panic aborts");
        homes.iter().filter(|(home, _)| is_networked(home)).map(|(home, it)| (home.clone(), it.paths())).collect()
    }
}

impl Findings {
    fn paths(&self) -> Vec<PathBuf> {
        self.private.iter().cloned().collect()
    }
}

/// That of a folder's last change, unless the next might have the same.
fn settled_time(folder: &Metadata) -> Option<SystemTime> {
    let changed = UNIX_EPOCH + Duration::new(folder.ctime().try_into().ok()?, folder.ctime_nsec() as u32);
    changed.elapsed().is_ok_and(|age| age > TIME_GRAIN).then_some(changed)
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
        let asked = Some(Instant::now());
        let mut known = self.searches.homes.lock().expect("a panic aborts");
        let Ok(top) = home.metadata() else { return Ok(known.get(home).map(Findings::paths).unwrap_or_default()) };
        let (is_new, findings) = (!known.contains_key(home), known.entry(home.into()).or_default());
        // Sandboxes that have waited here together share one look.
        if is_new || self.searches.follows_changes && findings.checked < asked && !is_networked(home) {
            let (checked, earlier) = (Some(Instant::now()), &*findings);
            let (found, listed) = Default::default();
            let mut search = Search { files: self, is_decided, device: top.dev(), earlier, found, listed, count: 0 };
            let done = if is_new { search.enter(home, &top).map(|_| Vec::new()) } else { search.enter_changed(home) };
            let Search { found, listed, count, .. } = search;
            if is_new && (done.is_err() || count <= REPEATED_MAX) {
                known.remove(home);
                return done.map(|_| found);
            }
            done?.iter().for_each(|open| _ = findings.private.remove(open));
            findings.private.extend(found);
            findings.listed.extend(listed.into_iter().filter(|_| self.searches.follows_changes));
            findings.checked = checked;
        }
        Ok(findings.paths())
    }
}

struct Search<'a> {
    files: &'a PrivateFiles,
    is_decided: &'a dyn Fn(&Path) -> bool,
    device: u64,
    earlier: &'a Findings,
    found: Vec<PathBuf>,
    listed: Vec<(PathBuf, Option<SystemTime>)>,
    count: usize,
}

impl Search<'_> {
    /// Returns those of the changed folders that are open.
    fn enter_changed(&mut self, home: &Path) -> io::Result<Vec<PathBuf>> {
        let mut open = Vec::new();
        for (folder, time) in &self.earlier.listed {
            match unless_unreadable(folder.symlink_metadata())?.filter(Metadata::is_dir) {
                Some(it) if time.is_some() && settled_time(&it) == *time => {}
                Some(it) if folder == home => _ = self.enter(folder, &it)?,
                Some(it) if !is_closed(&it) => self.enter_or_cover(folder, &it).map(|_| open.push(folder.clone()))?,
                Some(_) if !self.files.is_in_use(folder) => self.found.push(folder.clone()),
                _ => {}
            }
        }
        Ok(open)
    }

    fn enter_or_cover(&mut self, folder: &Path, status: &Metadata) -> io::Result<bool> {
        let (found, listed) = (self.found.len(), self.listed.len());
        let is_of_use = self.enter(folder, status)?;
        if !is_of_use && self.found.len() - found > COVERS_MAX {
            self.listed.truncate(listed);
            self.found.truncate(found);
            self.found.push(folder.into());
        }
        Ok(is_of_use)
    }

    /// Returns whether a job may have a use for anything in `folder`.
    fn enter(&mut self, folder: &Path, status: &Metadata) -> io::Result<bool> {
        self.listed.push((folder.into(), settled_time(status)));
        let (mut is_of_use, mut folders) = (false, Vec::new());
        for entry in unless_unreadable(folder.read_dir())?.into_iter().flatten() {
            let Some(entry) = unless_unreadable(entry)? else { break };
            let path = entry.path();
            self.count += 1;
            let is_searched = !self.files.granted.contains(&path) && !(self.is_decided)(&path);
            match if is_searched { unless_unreadable(entry.metadata())? } else { None } {
                Some(it) if is_closed(&it) && self.files.is_in_use(&path) => is_of_use = true,
                Some(it) if is_closed(&it) => {
                    self.listed.extend(it.is_dir().then(|| (path.clone(), None)));
                    self.found.push(path);
                }
                Some(_) if self.earlier.listed.contains_key(&path) || self.earlier.private.contains(&path) => {
                    is_of_use = true
                }
                // A mounted bucket or server may have no end.
                Some(it) if it.is_dir() && (it.dev() == self.device || !is_networked(&path)) => {
                    folders.push((path, it))
                }
                _ => is_of_use = true,
            }
        }
        for (inner, status) in folders {
            is_of_use |= self.enter_or_cover(&inner, &status)?;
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
