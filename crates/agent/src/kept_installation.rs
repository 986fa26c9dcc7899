//! A copy of what ranks need of the installation, so that it may be replaced or deleted while their jobs run.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use tempfile::TempDir;

use crate::installation::Installation;

/// A disk with less room than this gets no copy, since records and coordinators need it more.
const ROOM_MIN: u64 = 256 << 20;

/// Changes whenever the file does. None if there is no such file.
pub(crate) type Version = Option<[i64; 4]>;

pub(crate) fn version(path: &Path) -> Version {
    use std::os::unix::fs::MetadataExt;
    path.metadata().ok().map(|file| [file.ino() as i64, file.size() as i64, file.ctime(), file.ctime_nsec()])
}

/// It is deleted when no job needs it, and a later one has been made.
pub(crate) struct KeptInstallation {
    pub installation: Arc<Installation>,
    /// Of the files that it was copied from.
    pub versions: Vec<Version>,
    _folder: TempDir,
}

/// The installation, and its latest copy, which all jobs share. Its calls block.
pub(crate) struct Installations {
    pub installed: Arc<Installation>,
    scratch: PathBuf,
    latest: Mutex<Option<Arc<KeptInstallation>>>,
}

impl Installations {
    pub fn new(installed: Installation, scratch: PathBuf) -> Installations {
        Installations { installed: installed.into(), scratch, latest: Mutex::default() }
    }

    fn files(&self) -> impl Iterator<Item = PathBuf> {
        let libraries = walkdir::WalkDir::new(&self.installed.libraries).sort_by_file_name().into_iter().flatten();
        let libraries = libraries.filter(|entry| !entry.file_type().is_dir()).map(|entry| entry.into_path());
        libraries.chain([self.installed.restorer.clone()])
    }

    /// Of the installed files that ranks need.
    pub fn versions(&self) -> Vec<Version> {
        self.files().map(|file| version(&file)).collect()
    }

    /// A copy of those files, unless they no longer have these `versions`.
    pub fn keep(&self, versions: Vec<Version>) -> io::Result<Arc<KeptInstallation>> {
        let mut latest = self.latest.lock().expect("a panic aborts");
        if let Some(kept) = latest.as_ref().filter(|kept| kept.versions == versions) {
            return Ok(kept.clone());
        }
        let disk = rustix::fs::statvfs(&self.scratch)?;
        if disk.f_blocks > 0 && disk.f_bavail.saturating_mul(disk.f_frsize) < ROOM_MIN {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let folder = TempDir::with_prefix_in("installation-", &self.scratch)?;
        for file in self.files() {
            let to = folder.path().join(file.strip_prefix(self.installed.root()).map_err(io::Error::other)?);
            fs::create_dir_all(to.parent().expect("it is in the folder"))?;
            // A library's other names must lead to the same file, or the loader would load it twice.
            match fs::read_link(&file).ok().filter(|target| target.components().count() == 1) {
                Some(target) => std::os::unix::fs::symlink(target, to)?,
                None => fs::copy(&file, to).map(drop)?,
            }
        }
        if self.versions() != versions {
            return Err(io::Error::other("it was changed meanwhile"));
        }
        let installation = Installation::at(&folder.path().join("bin")).map_err(io::Error::other)?.into();
        Ok(latest.insert(Arc::new(KeptInstallation { installation, versions, _folder: folder })).clone())
    }
}
