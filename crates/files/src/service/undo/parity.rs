//! Repairs the old contents and the files that are kept beside a log. Each has a checksum for every block, and the
//! exclusive or of all its blocks, from which any one of them can be made again.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::UndoLog;
use super::record::{DATA, Digest, Record, is_unchanged};
use super::rollback::{kept_at, links_beside, open_to_restore};
use crate::service::disk;
use crate::service::paths::Place;

/// Postcard values. They are not synced, since a rollback of sound copies needs none.
const PARITY: &str = "parity";
const BLOCK: usize = 4096;

#[derive(Serialize, Deserialize)]
struct Parity {
    of: Digest,
    checksums: Vec<u32>,
    block: ByteBuf,
}

fn combine(parity: &mut [u8], block: &[u8]) {
    parity.iter_mut().zip(block).for_each(|(sum, byte)| *sum ^= byte);
}

/// Returns the digest of a stretch of `file`, and notes its parity in the log's `folder` if it can.
pub(super) fn protect(folder: &Path, file: &File, range: Range<u64>) -> io::Result<Digest> {
    let size = range.end - range.start;
    let (mut checksums, mut block) = (Vec::new(), vec![0; size.min(BLOCK as u64) as usize]);
    let checksum = super::record::checksum_with(file, range, |piece| {
        for part in piece.chunks(BLOCK) {
            checksums.push(crc32fast::hash(part));
            combine(&mut block, part);
        }
    })?;
    let parity = Parity { of: Digest(size, checksum), checksums, block: block.into() };
    if let Ok(mut all) = File::options().append(true).create(true).open(folder.join(PARITY))
        && let Ok(end) = all.metadata().map(|it| it.len())
        && all.write_all(&postcard::to_allocvec(&parity).expect("plain data")).is_err()
    {
        all.set_len(end).ok();
    }
    Ok(parity.of)
}

/// Likewise for a whole file.
pub(super) fn protect_file(folder: &Path, place: &Place) -> io::Result<Digest> {
    let file = place.open_plain(OFlags::RDONLY)?;
    protect(folder, &file, 0..file.metadata()?.len())
}

impl Parity {
    /// Whether it has repaired the stretch of `place` that begins at `start`.
    fn repair(&self, place: &Place, start: u64) -> io::Result<bool> {
        let (file, mut missing, mut damaged) = (place.open_plain(OFlags::RDONLY)?, self.block.to_vec(), Vec::new());
        for (offset, checksum) in (0..self.of.0).step_by(BLOCK).zip(&self.checksums) {
            let mut block = vec![0; (self.of.0 - offset).min(BLOCK as u64) as usize];
            if file.read_exact_at(&mut block, start + offset).is_ok() && crc32fast::hash(&block) == *checksum {
                combine(&mut missing, &block);
            } else {
                damaged.push((offset, block.len(), *checksum));
            }
        }
        let (&[(offset, length, checksum)], old) = (&damaged[..], file.metadata()?) else { return Ok(false) };
        missing.truncate(length);
        // Under any name but the logs' it would be somebody's file.
        let own = links_beside(place.path.parent().unwrap_or(&place.path), disk::status(rustix::fs::fstat(&file)?).id);
        if crc32fast::hash(&missing) != checksum || old.nlink() > own.max(1) {
            return Ok(false);
        }
        let file = open_to_restore(place)?;
        file.write_all_at(&missing, start + offset)?;
        file.set_permissions(old.permissions()).and_then(|()| file.set_modified(old.modified()?)).ok();
        file.sync_all().map(|()| true)
    }
}

impl UndoLog {
    /// Repairs what it can of the copies that the log in `folder` needs. Returns whether there was any.
    pub fn repair(folder: &Path) -> bool {
        let (bytes, mut all) = (fs::read(folder.join(PARITY)).unwrap_or_default(), std::collections::HashMap::new());
        let mut rest = &bytes[..];
        while let Ok((parity, later)) = postcard::take_from_bytes::<Parity>(rest) {
            all.insert(parity.of, parity);
            rest = later;
        }
        let logged = Record::read_all(folder).into_iter().flatten().filter_map(|(_, record)| match record {
            Record::File { kept, digest, while_unchanged, old, .. } => {
                let kept = kept_at(folder, &kept).ok()?;
                digest.or(while_unchanged.filter(|_| is_unchanged(&kept, &old))).map(|digest| (kept, 0, digest))
            }
            Record::Contents { length, at, checksum, .. } => {
                Some((kept_at(folder, DATA).ok()?, at, Digest(length, checksum)))
            }
            _ => None,
        });
        let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
        let unnamed = paths
            .filter(|path| path.extension().is_none())
            .filter_map(|path| Some((Place::of(&path).ok()?, 0, super::digest_of_unnamed(&path).ok()?)));
        let repaired = logged.chain(unnamed).filter(|(place, start, digest)| {
            all.get(digest).is_some_and(|parity| parity.repair(place, *start).unwrap_or(false))
        });
        repaired.count() > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_one_block_of_old_contents_is_repaired_and_two_are_left_as_they_are() {
        let root = tempfile::tempdir().unwrap();
        let (path, folder) = (root.path().canonicalize().unwrap().join("file"), root.path().join("log"));
        let old = Vec::from_iter((0..3 * BLOCK + 5).map(|at| (at % 251) as u8));
        fs::write(&path, &old).unwrap();
        UndoLog::create(&folder, &[]).unwrap().before_change(&path, 0..u64::MAX).unwrap();
        let after = |flipped: &[usize]| {
            let mut damaged = old.clone();
            flipped.iter().for_each(|at| damaged[*at] ^= 1);
            fs::write(folder.join(DATA), &damaged).unwrap();
            let is_repaired = UndoLog::repair(&folder);
            assert!(fs::read(folder.join(DATA)).unwrap() == if is_repaired { old.clone() } else { damaged });
            is_repaired
        };
        assert!(after(&[0]) && after(&[BLOCK, BLOCK + 9]) && after(&[old.len() - 1]));
        assert!(!after(&[]) && !after(&[0, BLOCK]));
    }
}
