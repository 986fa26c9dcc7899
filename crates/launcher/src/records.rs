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

/// Fails if `folder` is or holds a symbolic link or a special file, which no launcher makes. A job's command may have made
/// the folder up. The job's own files that are kept there are exempt, and never followed.
pub fn check_plain(folder: &Path) -> io::Result<()> {
    let name = folder.file_name().unwrap_or_default().to_string_lossy();
    let checked = folder.symlink_metadata().and_then(|found| match found.file_type() {
        kind if kind.is_dir() => folder.read_dir()?.try_for_each(|entry| check_plain(&entry?.path())),
        kind if kind.is_file() || name.starts_with("kept-") || name.starts_with("removed-") => Ok(()),
        _ => Err(io::Error::other(format!(
            "{} is not what a launcher has left; a job may have made it",
            folder.display()
        ))),
    });
    // A launcher may still be at work there.
    checked.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
