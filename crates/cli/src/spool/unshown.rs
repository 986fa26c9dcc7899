//! What a restart could not show of the old job's stdout, as when its terminal has closed. It is kept in the undo log's
//! folder until the new job's records take it over, so a restart that fails in between loses none of it.

use std::io;
use std::path::{Path, PathBuf};

use holdfast_files::sync_path;
use holdfast_launcher::Sink;

use super::{Cursor, Reader, Spool, length};
use crate::job_folder::Syncing;

/// The spool that is shown before the one at `path`.
pub(super) fn earlier_of(path: &Path) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push("-earlier");
    name.into()
}

/// Whether an earlier job's lines are to be shown before those of the spool at `path`.
pub fn is_before(path: &Path) -> bool {
    earlier_of(path).exists()
}

/// Durably puts all that the spool `old` has not shown, or has before it, before the spool `new`.
pub fn copy_before(old: &Path, new: &Path) -> io::Result<()> {
    let mut copy = None;
    for path in [earlier_of(old), old.into()].into_iter().filter(|path| path.exists()) {
        let mut shown = Cursor::open(&path.with_extension("shown"), Syncing::Never)?.0.shown;
        let mut reader = Reader::open(&path)?;
        while let Some(mut chunk) = reader.next_chunk()? {
            shown -= chunk.bytes.drain(..chunk.bytes.len().min(shown as usize)).len() as u64;
            if chunk.bytes.is_empty() {
                continue;
            }
            let spool = match &mut copy {
                Some(spool) => spool,
                None => copy.insert(Spool::open(&earlier_of(new), None, Syncing::Never, Default::default())?.0),
            };
            spool.publish(&[chunk], &mut Err)?;
        }
    }
    let Some(mut copy) = copy else { return Ok(()) };
    copy.sync()?;
    new.parent().map_or(Ok(()), sync_path)
}

/// Likewise, and then removes them from before `old`.
pub fn move_before(old: &Path, new: &Path) -> io::Result<()> {
    if !is_before(old) {
        return Ok(());
    }
    copy_before(old, new)?;
    std::fs::remove_file(length::path_of(&earlier_of(old))).ok();
    std::fs::remove_file(earlier_of(old))?;
    old.parent().map_or(Ok(()), sync_path)
}
