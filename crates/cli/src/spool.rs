//! A job's stdout or stderr on the launcher's disk, and how much of it the user has been shown.
//!
//! Output counts as published once it is here. So a job goes on when its terminal has gone, and a later launcher knows
//! both what to ask the ranks for and what to print.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use holdfast_launcher::{Chunk, Sink};
use serde::{Deserialize, Serialize};

use crate::console::{Outlet, say};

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

/// How much has been shown.
#[derive(Default, Serialize, Deserialize)]
struct Cursor {
    shown: u64,
    /// While a write to a file is under way: that file, and where the write begins.
    writing: Option<(PathBuf, u64)>,
}

pub struct Spool {
    file: File,
    cursor: File,
    shown: u64,
    /// None when there is nobody to show the output to.
    outlet: Option<Outlet>,
    /// The file behind the outlet, if it is one.
    target: Option<PathBuf>,
    /// Set when the outlet has failed, so that some output is only here.
    broken: Arc<AtomicBool>,
}

impl Spool {
    /// Opens or creates a spool, and shows what has not been shown. Returns how much of each rank's output it holds.
    pub fn open(
        path: &Path,
        outlet: Option<Outlet>,
        broken: Arc<AtomicBool>,
    ) -> io::Result<(Spool, BTreeMap<u32, u64>)> {
        let file = File::options().append(true).create(true).open(path)?;
        let cursor_path = path.with_extension("shown");
        let cursor = File::options().write(true).create(true).truncate(false).open(&cursor_path)?;
        let Cursor { shown, writing } = holdfast_wire::decode(&fs::read(cursor_path)?).unwrap_or_default();
        let behind = |outlet: Outlet| fs::read_link(format!("/proc/self/fd/{}", outlet.descriptor().as_raw_fd())).ok();
        let target = outlet.and_then(behind).filter(|path| path.is_file());
        let mut spool = Spool { file, cursor, shown, outlet, target, broken };

        let mut interrupted = writing.and_then(|(path, at)| Some((File::open(path).ok()?, at)));
        let (mut reader, mut lengths, mut total) = (Reader::open(path)?, BTreeMap::new(), 0);
        while let Some(Chunk { rank, bytes }) = reader.next_chunk()? {
            let mut unseen = &bytes[(spool.shown.saturating_sub(total) as usize).min(bytes.len())..];
            if let Some((file, at)) = &mut interrupted {
                let found = already_in(file, *at, unseen);
                (*at, spool.shown, unseen) = (*at + found as u64, spool.shown + found as u64, &unseen[found..]);
                interrupted.take_if(|_| !unseen.is_empty());
            }
            spool.show(unseen)?;
            total += bytes.len() as u64;
            *lengths.entry(rank).or_default() += bytes.len() as u64;
        }
        spool.file.set_len(reader.position)?;
        spool.record(None)?;
        Ok((spool, lengths))
    }

    fn record(&self, writing: Option<(PathBuf, u64)>) -> io::Result<()> {
        self.cursor.write_all_at(&holdfast_wire::encode(&Cursor { shown: self.shown, writing }), 0)
    }

    /// Fails only if the cursor cannot be written.
    fn show(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while let Some(outlet) = self.outlet.filter(|_| !bytes.is_empty()) {
            let length = if let Some(target) = &self.target {
                let size = rustix::fs::fstat(outlet.descriptor())?.st_size as u64;
                self.record(Some((target.clone(), size)))?;
                bytes.len()
            } else {
                // Nobody can ask a pipe what it has taken, so no write to it may stop halfway.
                let piece = &bytes[..bytes.len().min(PIPE_BUF)];
                piece.iter().rposition(|&byte| byte == b'\n').map_or(piece.len(), |last| last + 1)
            };
            if let Err(error) = outlet.write(&bytes[..length]) {
                self.outlet = None;
                if outlet == Outlet::Stdout {
                    self.broken.store(true, Relaxed);
                    say(format!(
                        "cannot write to stdout: {error}; the job goes on, and `holdfast attach` prints the rest"
                    ));
                }
                break;
            }
            (self.shown, bytes) = (self.shown + length as u64, &bytes[length..]);
            self.record(None)?;
        }
        Ok(())
    }
}

/// How many of `bytes` a file has from `at` on.
fn already_in(file: &File, at: u64, bytes: &[u8]) -> usize {
    let mut there = vec![0; bytes.len()];
    let length = file.read_at(&mut there, at).unwrap_or(0);
    there[..length].iter().zip(bytes).take_while(|(theirs, ours)| theirs == ours).count()
}

impl Sink for Spool {
    fn publish(&mut self, chunks: &[Chunk]) -> io::Result<()> {
        let (mut framed, mut plain) = (Vec::new(), Vec::new());
        for Chunk { rank, bytes } in chunks {
            framed.extend([rank.to_le_bytes(), (bytes.len() as u32).to_le_bytes()].as_flattened());
            framed.extend_from_slice(bytes);
            plain.extend_from_slice(bytes);
        }
        self.file.write_all(&framed)?;
        self.show(&plain)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_launcher_killed_in_mid_write_leaves_an_exact_account() {
        let folder = tempfile::tempdir().unwrap();
        let (path, users_file) = (folder.path().join("stdout"), folder.path().join("out"));
        let chunk = |rank, text: &str| Chunk { rank, bytes: text.into() };
        let (mut spool, _) = Spool::open(&path, None, Arc::default()).unwrap();
        spool.publish(&[chunk(0, "one\n"), chunk(5, "two\n"), chunk(0, "three\n")]).unwrap();
        spool.record(Some((users_file.clone(), 3))).unwrap();
        fs::write(&users_file, "oldone\ntw").unwrap();
        spool.file.write_all(&[5, 0, 0, 0, 9, 0, 0, 0, b'x']).unwrap();

        let (mut spool, lengths) = Spool::open(&path, None, Arc::default()).unwrap();
        assert_eq!((spool.shown, lengths), (6, BTreeMap::from([(0, 10), (5, 4)])));
        spool.publish(&[chunk(5, "four\n")]).unwrap();
        assert_eq!(Spool::open(&path, None, Arc::default()).unwrap().1[&5], 9);
    }
}
