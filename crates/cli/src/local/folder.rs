//! Where a local pool keeps its secret and its machines' disks.
//!
//! A user's pools share one parent in the temporary folder. A job covers that as a whole, and so the pools that come later.

use std::fs::{DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::os::unix::net::SocketAddr;
use std::path::{Path, PathBuf};

use holdfast_sandbox::{LOCAL_POOL_PREFIX, folder_of_jobs, resolved};
use tempfile::TempDir;

use crate::console::say;
use crate::hidden_paths;

/// A new temporary folder in `parent`, which is closed to other users from its first moment.
pub fn private_folder(prefix: &str, parent: &Path) -> io::Result<TempDir> {
    tempfile::Builder::new().prefix(prefix).permissions(Permissions::from_mode(0o700)).tempdir_in(parent)
}

/// A new pool's folder, which is hidden from the user's jobs, and the outermost one to remove with it once that is empty.
pub fn make() -> io::Result<(TempDir, PathBuf)> {
    let (temporary, user) = (resolved(&std::env::temp_dir()), rustix::process::geteuid().as_raw());
    let parent = temporary.join(format!("{LOCAL_POOL_PREFIX}{user}"));
    let is_own = |found: std::fs::Metadata| found.uid() == user && found.is_dir() && found.mode() & 0o777 == 0o700;
    let (folder, outermost) = loop {
        match DirBuilder::new().mode(0o700).create(&parent) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let inside = |found| is_own(found).then(|| private_folder(LOCAL_POOL_PREFIX, &parent)).transpose();
        match parent.symlink_metadata().and_then(inside) {
            Ok(Some(folder)) => break (folder, parent),
            // Another user has taken the name, or this is a job's own launch, for which it is covered.
            Ok(None) => {
                let folder = private_folder(LOCAL_POOL_PREFIX, &temporary)?;
                let path = folder.path().to_owned();
                break (folder, path);
            }
            // The last pool has just left.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
    };
    if has_anothers_home() {
        holdfast_sandbox::hide_from_running_jobs(&outermost).unwrap_or_else(say);
    } else {
        hidden_paths::hide_from_other_jobs(&outermost);
    }
    Ok((folder, outermost))
}

/// As under `sudo -E`. A folder of jobs that root made there would shut its user out.
fn has_anothers_home() -> bool {
    let nearest = folder_of_jobs().and_then(|root| root.ancestors().find_map(|it| it.metadata().ok()));
    rustix::process::geteuid().is_root() && nearest.is_some_and(|it| it.uid() != 0)
}

/// The path of the store's socket in `folder`. If that is too long for a socket, it leads through `opened`.
pub fn socket_in(folder: &Path, opened: &File) -> PathBuf {
    const NAME: &str = "ledger";
    let short = || format!("/proc/{}/fd/{}/{NAME}", std::process::id(), opened.as_raw_fd()).into();
    Some(folder.join(NAME)).filter(|path| SocketAddr::from_pathname(path).is_ok()).unwrap_or_else(short)
}
