//! Opening the launcher's records of a job, which lie in the job's directory.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// Follows no link: another job that may write in that directory could have planted one.
pub fn open(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    open_synced(path, options, false)
}

/// Likewise. With `sync`, each write is durable when it returns.
pub fn open_synced(path: &Path, options: &mut OpenOptions, sync: bool) -> io::Result<File> {
    options.custom_flags(libc::O_NOFOLLOW | if sync { libc::O_DSYNC } else { 0 }).open(path)
}
