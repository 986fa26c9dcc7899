//! A rollback leaves a command's appends if another program has added to the file since. If a command then appends there
//! again, the file is not that of one run, so the job must not end with 0.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use super::sync_folder;

/// Beside the logs: the paths of such files, each with a zero byte after it.
const LEFT: &str = "appends-left";
/// Likewise, of those to which a command has appended again.
const DOUBLED: &str = "appends-doubled";

fn list(file: &Path) -> Vec<Vec<u8>> {
    let bytes = fs::read(file).unwrap_or_default();
    bytes.split(|byte| *byte == 0).filter(|path| !path.is_empty()).map(Vec::from).collect()
}

fn has(file: &Path, path: &Path) -> bool {
    list(file).iter().any(|it| it == path.as_os_str().as_bytes())
}

fn add(file: &Path, path: &Path) -> io::Result<()> {
    if has(file, path) {
        return Ok(());
    }
    let mut opened = File::options().append(true).create(true).open(file)?;
    opened.write_all(&[path.as_os_str().as_bytes(), &[0]].concat())?;
    opened.sync_data().and_then(|()| file.parent().into_iter().try_for_each(sync_folder))
}

/// For before the rollback. The logs lie in `folder`.
pub(super) fn note_left(folder: &Path, path: &Path) -> io::Result<()> {
    add(&folder.join(LEFT), path)
}

/// For before a command appends to `path`, under the `log` in that folder.
pub(super) fn note_append(log: &Path, path: &Path) -> io::Result<()> {
    if has(&log.with_file_name(LEFT), path) { add(&log.with_file_name(DOUBLED), path) } else { Ok(()) }
}

/// Tells the user of one such file.
pub(in crate::service) fn doubled_appends(folder: &Path) -> Option<String> {
    let path = String::from_utf8_lossy(list(&folder.join(DOUBLED)).first()?).into_owned();
    Some(format!(
        "{path} may have a command's lines twice: the restart could not take them back, since another program had added to \
         the file. All else is complete"
    ))
}
