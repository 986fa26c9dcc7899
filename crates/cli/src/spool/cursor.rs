//! How much of a spool the user has been shown.

use std::fs::{self, File};
use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use holdfast_launcher::fence::Guard;
use holdfast_launcher::records;
use holdfast_sandbox::path_bytes::HasPaths;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};

use super::shelter::sheltered;
use crate::job_folder::Syncing;

/// A pipe takes this much whole or not at all.
const PIPE_BUF: usize = 4096;

/// The size of the counts with their checksum.
const COUNTS: usize = 24;

/// While a write to a file is under way: that file, and where the write begins.
type Writing = Option<(PathBuf, u64)>;

/// As a file: `shown`, how many more bytes are being written to a pipe or terminal, and a checksum of those, in 64 bits
/// each; then [`Writing`].
pub struct Cursor {
    pub file: File,
    pub shown: u64,
    syncing: Syncing,
}

impl Cursor {
    /// Also returns how many bytes are in doubt, and the write that was under way.
    pub fn open(path: &Path, syncing: Syncing) -> io::Result<(Cursor, u64, Writing)> {
        let file = records::open(path, File::options().write(true).create(true))?;
        Cursor::read(file, path, syncing)
    }

    /// How much has been shown, if the record is there and sound. Changes nothing.
    pub fn peek(path: &Path) -> Option<u64> {
        let file = records::open(path, File::options().read(true)).ok()?;
        Cursor::read(file, path, Syncing::Never).ok().map(|(cursor, ..)| cursor.shown)
    }

    fn read(file: File, path: &Path, syncing: Syncing) -> io::Result<(Cursor, u64, Writing)> {
        let bytes = fs::read(path)?;
        let word = |index: usize| bytes.as_chunks().0.get(index).copied().map_or(0, u64::from_le_bytes);
        let last = Cursor { file, shown: word(0), syncing };
        // A power cut may leave zeros in place of the first record.
        if bytes.iter().any(|byte| *byte != 0) && !bytes.starts_with(&last.counts(word(1))) {
            let advice = "`holdfast logs` has all of the output; delete that file to have all of it shown again";
            return Err(io::Error::other(format!("{} is damaged. {advice}", path.display())));
        }
        let writing = bytes.get(COUNTS..).and_then(|it| holdfast_format::from_stored_since(1, it).ok());
        Ok((last, word(1), writing.and_then(Writing::from_bytes)))
    }

    /// Allocates nothing.
    fn counts(&self, doubtful: u64) -> [u8; COUNTS] {
        let mut counts = [self.shown, doubtful, 0].map(u64::to_le_bytes);
        counts[2] = u64::from(crc32fast::hash(counts.as_flattened())).to_le_bytes();
        counts.as_flattened().try_into().expect("the sizes agree")
    }

    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, 0)?;
        if self.syncing != Syncing::Never { self.file.sync_data() } else { Ok(()) }
    }

    pub fn record(&self, writing: Writing) -> io::Result<()> {
        self.write(&[&self.counts(0)[..], &holdfast_format::to_stored(&writing.into_bytes())].concat())
    }

    fn record_doubt(&self, length: usize) -> io::Result<()> {
        self.write(&self.counts(length as u64))
    }

    /// Writes to a pipe, socket or terminal. Nobody can ask those what they have taken, so each write and its record
    /// are made where a kill does not part them, and the waiting is done outside. The outer error is the cursor's.
    pub fn pour(&mut self, outlet: BorrowedFd, mut bytes: &[u8]) -> io::Result<io::Result<()>> {
        let mut written = Ok(());
        while !bytes.is_empty() && written.is_ok() {
            has_room(outlet, None);
            let mut outcome = None;
            sheltered(&mut || outcome = Some(self.pour_while_there_is_room(outlet, &mut bytes)));
            let Some(outcome) = outcome else {
                drop(Guard::enter());
                return Err(io::Error::other("the process that prints the output was killed"));
            };
            written = outcome?;
        }
        Ok(written)
    }

    fn pour_while_there_is_room(&mut self, outlet: BorrowedFd, bytes: &mut &[u8]) -> io::Result<io::Result<()>> {
        let _guard = Guard::enter();
        while !bytes.is_empty() && has_room(outlet, Some(&Timespec::default())) {
            let piece = &bytes[..bytes.len().min(PIPE_BUF)];
            let length = piece.iter().rposition(|&byte| byte == b'\n').map_or(piece.len(), |last| last + 1);
            self.record_doubt(length)?;
            let written = rustix::io::write(outlet, &bytes[..length]);
            let taken = written.unwrap_or(0);
            (self.shown, *bytes) = (self.shown + taken as u64, &bytes[taken..]);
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
