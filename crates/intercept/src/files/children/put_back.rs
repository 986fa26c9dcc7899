//! Tells a file that a restart has put back from one that has changed. A guard calls this, so nothing here may call libc.

use holdfast_files::wire::put_back::{PREFIX, PutBack};
use holdfast_files::wire::script;
use rustix::fs::{Mode, OFlags, RawDir, Stat};
use std::os::fd::{BorrowedFd, IntoRawFd};

use super::monitor::close;
use crate::files::borrowed;

/// To drop a descriptor would call libc.
fn with_file<T>(path: &[u8], act: impl FnOnce(BorrowedFd) -> Option<T>) -> Option<T> {
    let file = holdfast_rank::open(path, OFlags::CLOEXEC | OFlags::NONBLOCK, Mode::empty()).ok()?.into_raw_fd();
    let result = borrowed(file).ok().and_then(act);
    close(file);
    result
}

fn read_list(file: BorrowedFd) -> Option<Vec<PutBack>> {
    let mut bytes = vec![0; rustix::fs::fstat(file).ok()?.st_size as usize];
    let length = rustix::io::read(file, &mut bytes).ok()?;
    script::receive(&bytes[..length]).ok()
}

/// What restarts have noted in the job's `directory`. Without that a file counts as changed.
pub(super) fn read(directory: &[u8]) -> Vec<PutBack> {
    let (mut all, mut room) = (Vec::new(), Vec::with_capacity(1 << 15));
    with_file(directory, |folder| {
        let mut entries = RawDir::new(folder, room.spare_capacity_mut());
        while let Some(Ok(entry)) = entries.next() {
            let name = entry.file_name().to_bytes();
            if name.starts_with(PREFIX.as_bytes()) {
                all.extend(with_file(&[directory, b"/", name].concat(), read_list).unwrap_or_default());
            }
        }
        Some(())
    });
    all
}

/// The file among `all`, if it has the contents that it had at `time`, in nanoseconds of the Unix epoch.
pub(super) fn find(all: &[PutBack], status: &Stat, time: u64) -> Option<PutBack> {
    let time = ((time / 1_000_000_000) as i64, (time % 1_000_000_000) as i64);
    let now = (status.st_ino, (status.st_ctime, status.st_ctime_nsec as i64));
    all.iter().copied().find(|it| it.now == now && (it.from..=it.until).contains(&time))
}
