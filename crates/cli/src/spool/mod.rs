//! A job's stdout or stderr on the launcher's disk, and how much of it the user has been shown.
//!
//! Output counts as published once it is here. So a job goes on when its terminal has gone, and a later launcher knows
//! both what to ask the ranks for and what to print.

mod shelter;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use holdfast_launcher::fence::Guard;
use holdfast_launcher::{Chunk, Retry, Sink, records};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

use self::shelter::sheltered;
use crate::console::{Outlet, say, write_all};

/// A pipe takes this much whole or not at all.
const PIPE_BUF: usize = 4096;

/// Reads the chunks of a spool, each of which is a rank and a length of 32 bits, and then the bytes.
pub struct Reader {
    file: BufReader<File>,
    position: u64,
}

impl Reader {
    pub fn open(path: &Path) -> io::Result<Reader> {
        Ok(Reader { file: BufReader::new(File::open(path)?), position: 0 })
    }

    /// None if the next chunk is not all there yet.
    pub fn next_chunk(&mut self) -> io::Result<Option<Chunk>> {
        let mut read = || {
            let mut header = [[0; 4]; 2];
            self.file.read_exact(header.as_flattened_mut())?;
            let mut bytes = vec![0; u32::from_le_bytes(header[1]) as usize];
            self.file.read_exact(&mut bytes).map(|()| Chunk { rank: u32::from_le_bytes(header[0]), bytes })
        };
        match read() {
            Ok(chunk) => {
                self.position += 8 + chunk.bytes.len() as u64;
                Ok(Some(chunk))
            }
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                self.file.seek(SeekFrom::Start(self.position)).map(|_| None)
            }
            Err(error) => Err(error),
        }
    }
}

/// How much has been shown, as a file: that count, and how many more bytes are being written to a pipe or terminal,
/// in 64 bits each; then [`Writing`].
struct Cursor {
    file: File,
    shown: u64,
}

/// While a write to a file is under way: that file, and where the write begins.
type Writing = Option<(PathBuf, u64)>;

impl Cursor {
    /// Also returns how many bytes are in doubt, and the write that was under way.
    fn open(path: &Path, sync: bool) -> io::Result<(Cursor, u64, Writing)> {
        let file = records::open_synced(path, File::options().write(true).create(true), sync)?;
        let bytes = fs::read(path)?;
        let word = |index: usize| bytes.as_chunks().0.get(index).copied().map_or(0, u64::from_le_bytes);
        let writing = bytes.get(16..).and_then(holdfast_wire::decode).flatten();
        Ok((Cursor { file, shown: word(0) }, word(1), writing))
    }

    fn record(&self, writing: Writing) -> io::Result<()> {
        let counts = [self.shown, 0].map(u64::to_le_bytes);
        self.file.write_all_at(&[counts.as_flattened(), &holdfast_wire::encode(&writing)].concat(), 0)
    }

    fn record_doubt(&self, length: usize) -> io::Result<()> {
        self.file.write_all_at([self.shown, length as u64].map(u64::to_le_bytes).as_flattened(), 0)
    }

    /// Writes to a pipe, socket or terminal. Nobody can ask those what they have taken, so each write and its record
    /// are made where a kill does not part them, and the waiting is done outside. The outer error is the cursor's.
    fn pour(&mut self, outlet: BorrowedFd, mut bytes: &[u8]) -> io::Result<io::Result<()>> {
        while !bytes.is_empty() {
            rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&outlet, PollFlags::OUT)], None)).ok();
            let mut outcome = None;
            sheltered(&mut || outcome = Some(self.pour_while_there_is_room(outlet, &mut bytes)));
            match outcome {
                Some(Ok(Ok(()))) => {}
                Some(failure) => return failure,
                None => {
                    drop(Guard::enter());
                    return Err(io::Error::other("the process that prints the output was killed"));
                }
            }
        }
        Ok(Ok(()))
    }

    fn pour_while_there_is_room(&mut self, outlet: BorrowedFd, bytes: &mut &[u8]) -> io::Result<io::Result<()>> {
        let _guard = Guard::enter();
        let has_room = || poll(&mut [PollFd::new(&outlet, PollFlags::OUT)], Some(&Timespec::default())) == Ok(1);
        while !bytes.is_empty() && has_room() {
            let piece = &bytes[..bytes.len().min(PIPE_BUF)];
            let length = piece.iter().rposition(|&byte| byte == b'\n').map_or(piece.len(), |last| last + 1);
            self.record_doubt(length)?;
            let written = rustix::io::write(outlet, &bytes[..length]);
            let taken = written.unwrap_or(0);
            (self.shown, *bytes) = (self.shown + taken as u64, &bytes[taken..]);
            self.record_doubt(0)?;
            match written {
                Ok(_) | Err(Errno::AGAIN | Errno::INTR) => {}
                Err(error) => return Ok(Err(error.into())),
            }
        }
        Ok(Ok(()))
    }
}

pub struct Spool {
    file: File,
    cursor: Cursor,
    /// None when there is nobody to show the output to.
    outlet: Option<Outlet>,
    /// The file behind the outlet, if it is one.
    target: Option<PathBuf>,
    /// What is recorded as shown there must outlive this computer.
    sync: bool,
    /// Set when the outlet has failed, so that some output is only here.
    broken: Arc<AtomicBool>,
}

impl Spool {
    /// Opens or creates a spool, and shows what has not been shown. Returns how much of each rank's output it holds.
    pub fn open(
        path: &Path,
        outlet: Option<Outlet>,
        sync: bool,
        broken: Arc<AtomicBool>,
    ) -> io::Result<(Spool, BTreeMap<u32, u64>)> {
        let _guard = Guard::enter();
        let file = records::open_synced(path, File::options().append(true).create(true), sync)?;
        let (cursor, doubtful, writing) = Cursor::open(&path.with_extension("shown"), sync)?;
        if doubtful > 0 {
            say(doubt(path, cursor.shown, doubtful));
        }
        let behind = |outlet: Outlet| fs::read_link(format!("/proc/self/fd/{}", outlet.descriptor().as_raw_fd())).ok();
        let target = outlet.and_then(behind).filter(|path| path.is_file());
        let mut spool = Spool { file, cursor, outlet, target, sync, broken };

        let mut interrupted = writing.and_then(|(path, at)| Some((File::open(path).ok()?, at)));
        let (mut reader, mut lengths, mut total) = (Reader::open(path)?, BTreeMap::new(), 0);
        while let Some(Chunk { rank, bytes }) = reader.next_chunk()? {
            let mut unseen = &bytes[(spool.cursor.shown.saturating_sub(total) as usize).min(bytes.len())..];
            if let Some((file, at)) = &mut interrupted {
                let found = already_in(file, *at, unseen);
                (*at, spool.cursor.shown, unseen) =
                    (*at + found as u64, spool.cursor.shown + found as u64, &unseen[found..]);
                interrupted.take_if(|_| !unseen.is_empty());
            }
            spool.show(unseen, &mut Err)?;
            total += bytes.len() as u64;
            *lengths.entry(rank).or_default() += bytes.len() as u64;
        }
        spool.file.set_len(reader.position)?;
        // A new cursor has nothing to say yet, and a full disk must pause the job rather than refuse it.
        if total > 0 {
            spool.cursor.record(None)?;
        }
        Ok((spool, lengths))
    }

    /// Fails only if the cursor cannot be kept.
    fn show(&mut self, bytes: &[u8], retry: Retry) -> io::Result<()> {
        let Some(outlet) = self.outlet.filter(|_| !bytes.is_empty()) else { return Ok(()) };
        let written = if let Some(target) = &self.target {
            let size = rustix::fs::fstat(outlet.descriptor())?.st_size as u64;
            while let Err(error) = self.cursor.record(Some((target.clone(), size))) {
                retry(error)?;
            }
            let written = outlet.write(bytes, retry);
            if written.is_ok() {
                if self.sync {
                    rustix::fs::fdatasync(outlet.descriptor()).ok();
                }
                self.cursor.shown += bytes.len() as u64;
                self.cursor.record(None)?;
            }
            written
        } else {
            while let Err(error) = self.cursor.record(None) {
                retry(error)?;
            }
            outlet.write_by(bytes, |descriptor| self.cursor.pour(descriptor, bytes))?
        };
        if let Err(error) = written {
            self.outlet = None;
            if outlet == Outlet::Stdout {
                self.broken.store(true, Relaxed);
                say(format!("cannot write to stdout: {error}; the job goes on, and `holdfast attach` prints the rest"));
            }
        }
        Ok(())
    }
}

fn doubt(spool: &Path, shown: u64, length: u64) -> String {
    let (lane, first, last) = (spool.file_name().unwrap_or_default().display(), shown + 1, shown + length);
    format!(
        "the last launcher was killed while it printed bytes {first} to {last} of the job's {lane}, so it may have \
         shown them; they are the first {length} that are shown next, and `holdfast logs` has each byte once"
    )
}

/// How many of `bytes` a file has from `at` on.
fn already_in(file: &File, at: u64, bytes: &[u8]) -> usize {
    let mut there = vec![0; bytes.len()];
    let length = file.read_at(&mut there, at).unwrap_or(0);
    there[..length].iter().zip(bytes).take_while(|(theirs, ours)| theirs == ours).count()
}

impl Sink for Spool {
    fn publish(&mut self, chunks: &[Chunk], retry: Retry) -> io::Result<()> {
        let _guard = Guard::enter();
        let (mut framed, mut plain) = (Vec::new(), Vec::new());
        for Chunk { rank, bytes } in chunks {
            framed.extend([rank.to_le_bytes(), (bytes.len() as u32).to_le_bytes()].as_flattened());
            framed.extend_from_slice(bytes);
            plain.extend_from_slice(bytes);
        }
        let mut in_spool = |error: io::Error| {
            retry(io::Error::new(error.kind(), format!("{error}, in the launcher's records of the job")))
        };
        write_all(self.file.as_fd(), &framed, &mut in_spool)?;
        self.show(&plain, retry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    #[test]
    fn a_launcher_killed_in_mid_write_leaves_an_exact_account() {
        let folder = tempfile::tempdir().unwrap();
        let (path, users_file) = (folder.path().join("stdout"), folder.path().join("out"));
        let chunk = |rank, text: &str| Chunk { rank, bytes: text.into() };
        let (mut spool, _) = Spool::open(&path, None, false, Arc::default()).unwrap();
        spool.publish(&[chunk(0, "one\n"), chunk(5, "two\n"), chunk(0, "three\n")], &mut Err).unwrap();
        spool.cursor.record(Some((users_file.clone(), 3))).unwrap();
        fs::write(&users_file, "oldone\ntw").unwrap();
        spool.file.write_all(&[5, 0, 0, 0, 9, 0, 0, 0, b'x']).unwrap();

        let (mut spool, lengths) = Spool::open(&path, None, false, Arc::default()).unwrap();
        assert_eq!((spool.cursor.shown, lengths), (6, BTreeMap::from([(0, 10), (5, 4)])));
        spool.publish(&[chunk(5, "four\n")], &mut Err).unwrap();
        assert_eq!(Spool::open(&path, None, false, Arc::default()).unwrap().1[&5], 9);
    }

    #[test]
    fn a_write_to_a_pipe_that_was_never_recorded_is_known_to_be_in_doubt() {
        let folder = tempfile::tempdir().unwrap();
        let (path, (_reader, writer)) = (folder.path().join("stdout.shown"), io::pipe().unwrap());
        let (mut cursor, ..) = Cursor::open(&path, false).unwrap();
        cursor.pour(writer.as_fd(), b"one\n").unwrap().unwrap();
        assert_eq!(Cursor::open(&path, false).unwrap().1, 0);
        cursor.record_doubt(6).unwrap();
        let (cursor, doubtful, _) = Cursor::open(&path, false).unwrap();
        assert!(doubt(Path::new("stdout"), cursor.shown, doubtful).contains("bytes 5 to 10 of the job's stdout"));
    }
}
