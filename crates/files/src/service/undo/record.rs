//! The entries of an undo log: a length, a checksum, a checksum of those two, and a stored value each.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use super::statuses::Saved;
use crate::service::paths::Place;
use crate::wire::Status;

pub(super) const LOG: &str = "log";
/// Its name while it may lack a change. No rollback reads that.
pub(super) const SUSPENDED: &str = "suspended";
/// The old contents of files, one stretch after another.
pub(super) const DATA: &str = "data";
/// How far the log reaches at least, with a checksum, in each of two blocks; and then a copy of the log. That length grows after
/// the log, and shrinks before it.
pub(super) const LENGTH: &str = "length";
const LENGTHS_AT: [usize; 2] = [0, 4096];
const COPY_AT: usize = 8192;
const HEADER: usize = 12;
/// A disk writes this much whole or not at all.
const SECTOR: usize = 512;

/// How something was before a request. The request may then have failed, or never have been carried out.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Record {
    /// Nothing had this name.
    Absent(OsString),
    /// A file that was about to lose this name. It is kept beside the log under another.
    /// It has no digest if it can still be changed under a third, but then one that holds `while_unchanged`.
    File { path: OsString, kept: String, digest: Option<Digest>, while_unchanged: Option<Digest>, old: Status },
    /// A symbolic link that was about to be removed.
    Link { path: OsString, text: OsString },
    /// An empty folder that was about to be removed.
    Folder { path: OsString, mode: u32 },
    /// Whatever is at `to` was at `from`.
    Moved { from: OsString, to: OsString, old: Status },
    /// A size, mode and times.
    Attributes(OsString, Status),
    /// The file had at `offset` what [`DATA`] has at `at`.
    Contents { path: OsString, offset: u64, length: u64, at: u64, checksum: u32, old: Status },
    /// A command began.
    Command(String),
    /// A file system was mounted here, in which later records change something.
    Mounted(OsString),
    /// A command opened a file of this size, or one that was not there, to append to it.
    Appending { path: OsString, from: Option<u64>, old: Option<Status> },
    /// A command has changed files in ways that the log lacks.
    Unseen(String),
    /// A kind and mode. A change to that alone says nothing of the contents, which others may change.
    Mode(OsString, Status),
    /// A named pipe or a socket that was about to be removed.
    Node { path: OsString, mode: u32 },
    /// The file of the last record had this `other` name too, and its copy is needed only if that has gone.
    Linked { path: OsString, other: OsString, inode: u64 },
    /// A part of the status of something of this kind and size. Like a mode, it says nothing of the contents.
    Status(OsString, Status, Saved),
}

impl Record {
    /// The names that it is about.
    pub fn paths(&self) -> Vec<&Path> {
        match self {
            Record::Command(_) | Record::Unseen(_) => Vec::new(),
            Record::Moved { from, to, .. } => vec![from.as_ref(), to.as_ref()],
            Record::Absent(path)
            | Record::Attributes(path, _)
            | Record::Mode(path, _)
            | Record::Status(path, ..)
            | Record::File { path, .. }
            | Record::Link { path, .. }
            | Record::Node { path, .. }
            | Record::Linked { path, .. }
            | Record::Folder { path, .. }
            | Record::Contents { path, .. }
            | Record::Appending { path, .. }
            | Record::Mounted(path) => vec![path.as_ref()],
        }
    }

    /// The folders in which its request makes or removes a name.
    pub fn changed_folders(&self) -> impl Iterator<Item = &Path> {
        let keeps_names = matches!(
            self,
            Record::Attributes(..)
                | Record::Mode(..)
                | Record::Status(..)
                | Record::Contents { .. }
                | Record::Mounted(_)
        );
        self.paths().into_iter().filter(move |_| !keeps_names).filter_map(Path::parent)
    }

    pub fn encode(&self) -> Vec<u8> {
        let body = holdfast_format::to_stored(self);
        let fields = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
        [fields.as_flattened(), &crc32fast::hash(fields.as_flattened()).to_le_bytes(), &body].concat()
    }

    /// Those of the log in `folder`, each with its offset.
    pub fn read_all(folder: &Path) -> io::Result<Vec<(u64, Record)>> {
        let (log, length) = (fs::read(folder.join(LOG))?, fs::read(folder.join(LENGTH))?);
        let noted = LENGTHS_AT.into_iter().find_map(|at| {
            let noted = u64::from_le_bytes(*length.get(at..)?.first_chunk()?);
            length[at..].starts_with(&encode_length(noted)).then_some(noted)
        });
        let found = noted.and_then(|noted| {
            let copy = || length.get(COPY_AT..)?.get(..noted as usize);
            Record::decode_all(&log, noted).or_else(|| Record::decode_all(copy()?, noted))
        });
        found.ok_or(io::Error::new(io::ErrorKind::InvalidData, "the undo log is damaged"))
    }

    /// None unless `log` is sound, and has at least the `noted` length.
    fn decode_all(log: &[u8], noted: u64) -> Option<Vec<(u64, Record)>> {
        let (mut records, mut at) = (Vec::new(), 0);
        while let Some((length, checksum)) = header(&log[at..]) {
            let body = log[at + HEADER..].get(..length).filter(|body| crc32fast::hash(body) == checksum);
            let Some(record) = body.and_then(|body| holdfast_format::from_stored(body).ok()) else { break };
            records.push((at as u64, record));
            at += HEADER + length;
        }
        (is_torn(log, at) && noted <= at as u64).then_some(records)
    }
}

fn encode_length(length: u64) -> Vec<u8> {
    [&length.to_le_bytes()[..], &crc32fast::hash(&length.to_le_bytes()).to_le_bytes()].concat()
}

/// Replaces what the file [`LENGTH`] says, durably.
pub(super) fn note_length(file: &File, length: u64) -> io::Result<()> {
    LENGTHS_AT.into_iter().try_for_each(|at| file.write_all_at(&encode_length(length), at as u64))?;
    file.sync_data()
}

/// Likewise, for a log that has gained `record` at `offset`.
pub(super) fn note_record(file: &File, offset: u64, record: &[u8]) -> io::Result<()> {
    file.write_all_at(record, COPY_AT as u64 + offset)?;
    note_length(file, offset + record.len() as u64)
}

/// The size and checksum of a file that is kept whole beside a log.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, Serialize, Deserialize)]
pub(super) struct Digest(pub u64, pub u32);

impl Digest {
    pub fn of(place: &Place) -> io::Result<Digest> {
        let file = place.open_plain(OFlags::RDONLY)?;
        let size = file.metadata()?.len();
        Ok(Digest(size, checksum(&file, 0..size)?))
    }

    /// Something outside the job, such as the shell that has redirected its stdout, may go on appending to the file.
    pub fn check(self, place: &Place) -> io::Result<()> {
        let is_sound = checksum(&place.open_plain(OFlags::RDONLY)?, 0..self.0).ok() == Some(self.1);
        is_sound.then_some(()).ok_or_else(|| io::Error::other(format!("the copy {} is damaged", place.path.display())))
    }
}

/// Whether a kept file has its `old` size and time, which damage leaves it and a write does not.
pub(super) fn is_unchanged(kept: &Place, old: &Status) -> bool {
    kept.stat().map(crate::service::disk::status).is_ok_and(|now| (now.size, now.modified) == (old.size, old.modified))
}

/// The length and checksum of the body, if `bytes` begin with a sound header.
fn header(bytes: &[u8]) -> Option<(usize, u32)> {
    let bytes = bytes.first_chunk::<HEADER>()?;
    let [length, checksum, own] = [0, 1, 2].map(|index| u32::from_le_bytes(bytes.as_chunks().0[index]));
    (crc32fast::hash(&bytes[..8]) == own).then_some((length as usize, checksum))
}

/// Whether what is left of `log` from `at` on was never synced, so that its request was never carried out. A record is
/// synced before the next is written, so only the last may be torn: it is cut short, or has zeros for a sector.
fn is_torn(log: &[u8], at: usize) -> bool {
    let rest = &log[at..];
    let (first, others) = rest.split_at((SECTOR - at % SECTOR).min(rest.len()));
    let has_zeros = others.chunks(SECTOR).chain([first]).any(|sector| sector.iter().all(|byte| *byte == 0));
    let is_short = rest.len() < HEADER + header(rest).map_or(0, |(length, _)| length);
    is_short || has_zeros && (1..rest.len()).all(|later| header(&rest[later..]).is_none())
}

/// Of a stretch of [`DATA`].
pub(super) fn checksum(data: &File, range: Range<u64>) -> io::Result<u32> {
    checksum_with(data, range, |_| ())
}

/// Likewise, and `look` is shown each MiB.
pub(super) fn checksum_with(data: &File, range: Range<u64>, mut look: impl FnMut(&[u8])) -> io::Result<u32> {
    let (mut hasher, mut buffer) = (crc32fast::Hasher::new(), vec![0; (range.end - range.start).min(1 << 20) as usize]);
    for at in range.clone().step_by(1 << 20) {
        let piece = &mut buffer[..(range.end - at).min(1 << 20) as usize];
        data.read_exact_at(piece, at)?;
        hasher.update(piece);
        look(piece);
    }
    Ok(hasher.finalize())
}

pub(super) fn cannot_restore(path: &Path, error: &io::Error) -> io::Error {
    io::Error::other(format!("cannot restore {}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_passes_for_a_torn_end() {
        let read = |log: &[u8]| Record::decode_all(log, 0).map(|records| records.len());
        let [first, second] = ["/one", "/two"].map(|path| Record::Absent(path.into()).encode());
        let log = [&first[..], &second].concat();
        for bit in 0..8 * log.len() {
            let mut damaged = log.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(read(&damaged), None, "bit {bit}");
        }
        (first.len()..log.len()).for_each(|end| assert_eq!(read(&log[..end]), Some(1)));
        assert_eq!(read(&[first, vec![0; second.len()]].concat()), Some(1));
    }
}
