//! How much of a spool the user has been shown.

use std::fs::{self, File};
use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use holdfast_launcher::fence::Guard;
use holdfast_launcher::records;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::FileType;
use rustix::io::{Errno, retry_on_intr};

use super::shelter::sheltered;
use crate::job_folder::Syncing;

/// A pipe takes this much whole or not at all.
pub const PIPE_BUF: usize = 4096;
/// If so many writes in a row do not fill a pipe, it is their syncs that hold the output up, and not its reader.
const KEPT_UP: usize = 32;
/// A reader that takes nothing for so long no longer keeps up.
const STALL: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };

/// The size of the counts with their checksum.
const COUNTS: usize = 40;

/// While a write to a file is under way: that file, and where the write begins.
type Writing = Option<(PathBuf, u64)>;

/// As a file: `shown`, how many more bytes are being written to a pipe or terminal, `unsynced_to`, `boot` and a checksum
/// of those, in 64 bits each; then [`Writing`].
pub struct Cursor {
    pub file: File,
    pub shown: u64,
    /// Up to here `shown` grows without a sync, so only the kernel that has it in its cache knows it. Otherwise zero.
    unsynced_to: u64,
    /// Tells this kernel from others.
    boot: u64,
    syncing: Syncing,
}

impl Cursor {
    /// Also returns how many bytes are in doubt, and the write that was under way.
    pub fn open(path: &Path, syncing: Syncing) -> io::Result<(Cursor, u64, Writing)> {
        let file = records::open(path, File::options().write(true).create(true))?;
        let bytes = fs::read(path)?;
        let word = |index: usize| bytes.as_chunks().0.get(index).copied().map_or(0, u64::from_le_bytes);
        let last = Cursor { file, shown: word(0), unsynced_to: word(2), boot: word(3), syncing };
        // A power cut may leave zeros in place of the first record.
        if bytes.iter().any(|byte| *byte != 0) && !bytes.starts_with(&last.counts(word(1))) {
            let advice = "`holdfast logs` has all of the output; delete that file to have all of it shown again";
            return Err(io::Error::other(format!("{} is damaged. {advice}", path.display())));
        }
        let boot = crc32fast::hash(&holdfast_files::boot_id()).into();
        let uncounted = if boot == last.boot { 0 } else { last.unsynced_to.saturating_sub(last.shown) };
        let writing = bytes.get(COUNTS..).and_then(holdfast_wire::decode).flatten();
        Ok((Cursor { unsynced_to: 0, boot, ..last }, word(1).max(uncounted), writing))
    }

    /// Allocates nothing.
    fn counts(&self, doubtful: u64) -> [u8; COUNTS] {
        let mut counts = [self.shown, doubtful, self.unsynced_to, self.boot, 0].map(u64::to_le_bytes);
        counts[4] = u64::from(crc32fast::hash(counts.as_flattened())).to_le_bytes();
        counts.as_flattened().try_into().expect("the sizes agree")
    }

    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, 0)?;
        if self.syncing != Syncing::Never && self.unsynced_to == 0 { self.file.sync_data() } else { Ok(()) }
    }

    pub fn record(&self, writing: Writing) -> io::Result<()> {
        self.write(&[&self.counts(0)[..], &holdfast_wire::encode(&writing)].concat())
    }

    fn record_doubt(&self, length: usize) -> io::Result<()> {
        self.write(&self.counts(length as u64))
    }

    /// Says durably that the next `length` bytes are counted without a sync.
    fn suspend_syncing(&mut self, length: usize) -> io::Result<()> {
        self.unsynced_to = self.shown + length as u64;
        self.record_doubt(0).and_then(|()| self.file.sync_data())
    }

    fn resume_syncing(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.unsynced_to) > 0 { self.record_doubt(0) } else { Ok(()) }
    }

    /// Writes to a pipe, socket or terminal. Nobody can ask those what they have taken, so each write and its record
    /// are made where a kill does not part them, and the waiting is done outside. The outer error is the cursor's.
    pub fn pour(&mut self, outlet: BorrowedFd, mut bytes: &[u8]) -> io::Result<io::Result<()>> {
        let mut written = Ok(());
        while !bytes.is_empty() && written.is_ok() {
            if !has_room(outlet, Some(&STALL)) {
                self.resume_syncing()?;
                has_room(outlet, None);
            }
            let mut outcome = None;
            sheltered(&mut || outcome = Some(self.pour_while_there_is_room(outlet, &mut bytes)));
            let Some(outcome) = outcome else {
                drop(Guard::enter());
                return Err(io::Error::other("the process that prints the output was killed"));
            };
            written = outcome?;
        }
        self.resume_syncing().map(|()| written)
    }

    fn pour_while_there_is_room(&mut self, outlet: BorrowedFd, bytes: &mut &[u8]) -> io::Result<io::Result<()>> {
        let (_guard, mut writes) = (Guard::enter(), 0);
        // A pipe's reader is on this computer, and a power cut takes it too, with what it has not made durable.
        let is_pipe = || rustix::fs::fstat(outlet).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_fifo());
        while !bytes.is_empty() && has_room(outlet, Some(&Timespec::default())) {
            if writes == KEPT_UP && self.unsynced_to == 0 && self.syncing == Syncing::Auto && is_pipe() {
                self.suspend_syncing(bytes.len())?;
            }
            let piece = &bytes[..bytes.len().min(PIPE_BUF)];
            let length = piece.iter().rposition(|&byte| byte == b'\n').map_or(piece.len(), |last| last + 1);
            self.record_doubt(length)?;
            let written = rustix::io::write(outlet, &bytes[..length]);
            let taken = written.unwrap_or(0);
            (self.shown, *bytes, writes) = (self.shown + taken as u64, &bytes[taken..], writes + 1);
            match written {
                Ok(_) | Err(Errno::AGAIN | Errno::INTR) => {}
                Err(error) => return self.record_doubt(0).map(|()| Err(error.into())),
            }
        }
        self.record_doubt(0).map(Ok)
    }
}

fn has_room(outlet: BorrowedFd, within: Option<&Timespec>) -> bool {
    retry_on_intr(|| poll(&mut [PollFd::new(&outlet, PollFlags::OUT)], within)) == Ok(1)
}

pub fn doubt(spool: &Path, shown: u64, length: u64) -> String {
    let (lane, first, last) = (spool.file_name().unwrap_or_default().display(), shown + 1, shown + length);
    format!(
        "the last launcher was killed while it printed bytes {first} to {last} of the job's {lane}, so it may have \
         shown them; they are the first {length} that are shown next, and `holdfast logs` has each byte once"
    )
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn a_write_to_a_pipe_that_was_never_recorded_is_known_to_be_in_doubt() {
        let folder = tempfile::tempdir().unwrap();
        let (path, (_reader, writer)) = (folder.path().join("stdout.shown"), io::pipe().unwrap());
        let (mut cursor, ..) = Cursor::open(&path, Syncing::Never).unwrap();
        cursor.pour(writer.as_fd(), b"one\n").unwrap().unwrap();
        assert_eq!(Cursor::open(&path, Syncing::Never).unwrap().1, 0);
        cursor.record_doubt(6).unwrap();
        let (cursor, doubtful, _) = Cursor::open(&path, Syncing::Never).unwrap();
        assert!(doubt(Path::new("stdout"), cursor.shown, doubtful).contains("bytes 5 to 10 of the job's stdout"));
        cursor.file.write_all_at(&[5], 0).unwrap();
        assert!(Cursor::open(&path, Syncing::Never).is_err(), "a flipped bit goes unseen");
    }
}
