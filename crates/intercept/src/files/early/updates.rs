//! Files that a replay from the start has opened for update, and so has a copy of. If that keeps the file's bytes, the update
//! was only a read, or has written again what the first process wrote.

use rustix::fs::{Dir, Mode, OFlags};
use rustix::io::{Errno, Result, retry_on_intr};
use std::ffi::{CStr, CString};
use std::os::fd::OwnedFd;
use std::path::Path;

/// The extension of a link beside the copy.
const ORIGINAL: &str = "original";

const PIECE: usize = 1 << 16;

fn open(path: &Path) -> Result<OwnedFd> {
    holdfast_rank::open(path, OFlags::CLOEXEC, Mode::empty())
}

pub(super) fn begin(copy: &Path, original: &CStr) -> Result<()> {
    retry_on_intr(|| rustix::fs::symlink(original, copy.with_extension(ORIGINAL)))
}

fn is_unchanged(copy: &Path) -> Result<bool> {
    let files = [open(copy)?, open(&copy.with_extension(ORIGINAL))?];
    let mut pieces = [vec![0; PIECE], vec![0; PIECE]];
    loop {
        let mut read = |side: usize| retry_on_intr(|| rustix::io::read(&files[side], &mut pieces[side][..]));
        let lengths = [read(0)?, read(1)?];
        let is_same = pieces[0][..lengths[0]] == pieces[1][..lengths[1]];
        if !is_same || lengths[0] == 0 {
            return Ok(is_same);
        }
    }
}

/// For a file that is about to lose its name. False if it has such a copy, and that has changed.
pub(super) fn end(copy: &Path) -> bool {
    let link = copy.with_extension(ORIGINAL);
    rustix::fs::lstat(&link).err() == Some(Errno::NOENT)
        || is_unchanged(copy) == Ok(true)
            && [copy, &link].into_iter().all(|path| retry_on_intr(|| rustix::fs::unlink(path)).is_ok())
}

/// The path of a file whose copy in that folder has changed.
pub(super) fn first_changed(folder: &Path) -> Option<CString> {
    open(folder).and_then(Dir::new).ok()?.map_while(Result::ok).find_map(|entry| {
        let link = folder.join(entry.file_name().to_str().ok()?);
        let original = rustix::fs::readlink(&link, []).ok()?;
        (is_unchanged(&link.with_extension("copy")) != Ok(true)).then_some(original)
    })
}
