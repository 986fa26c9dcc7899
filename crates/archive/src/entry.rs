//! One rank's file: its image, the log that it owes, and then all else that its holder had.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::Path;

use holdfast_protocol::manifest::{Holding, Parcel, Seed};
use serde::{Deserialize, Serialize};

use crate::{Index, damaged, record};

#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    pub holding: Holding,
    /// The length and checksum of each of the manifest's parcels.
    parcels: Vec<(u64, u32)>,
}

/// A rank, ready to be started.
pub struct Unpacked {
    /// Where it stands, and what it replays first.
    pub seed: Seed,
    /// None if it has exited.
    pub image: Option<File>,
    /// None if it owes nothing.
    pub owed: Option<File>,
}

/// Counts and sums what is written through it.
struct Summing<'a>(&'a File, u64, crc32fast::Hasher);

impl Write for Summing<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.0.write(bytes)?;
        self.1 += length as u64;
        self.2.update(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn summed(file: &File, write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> io::Result<(u64, u32)> {
    let mut summing = Summing(file, 0, crc32fast::Hasher::new());
    write(&mut summing).map(|()| (summing.1, summing.2.finalize()))
}

pub(crate) fn write(
    path: &Path,
    holding: Holding,
    mut copy: impl FnMut(Parcel, &mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    // Two holders may each think that it is the first. Making this file settles that, and an entry never changes.
    let part = path.with_extension("part");
    let file = record::create(&part)?;
    if path.exists() {
        return Ok(());
    }
    let parcels = holding.manifest.parcels().map(|parcel| summed(&file, |sink| copy(parcel, sink)));
    let parcels = parcels.collect::<io::Result<_>>()?;
    record::finish(file, &Entry { holding, parcels }, &part, path)
}

pub(crate) fn unpack(path: &Path, index: &Index, create: impl Fn() -> io::Result<File>) -> io::Result<Unpacked> {
    let (Entry { holding, parcels }, checksum) = record::read(path)?;
    let (rank, image, owed) = (holding.rank, holding.manifest.image, holding.manifest.owed);
    let is_listed = index.entries.get(rank.0 as usize) == Some(&checksum) && path.ends_with(rank.to_string());
    let seed = index.seed(holding).filter(|_| is_listed).ok_or_else(|| damaged(path))?;
    let (mut source, mut parcels) = (BufReader::with_capacity(1 << 20, File::open(path)?), parcels.into_iter());
    let mut next = |_| {
        let (file, expected) = (create()?, parcels.next().ok_or_else(|| damaged(path))?);
        let found = summed(&file, |sink| io::copy(&mut source.by_ref().take(expected.0), sink).map(drop))?;
        if found == expected { Ok(file) } else { Err(damaged(path)) }
    };
    Ok(Unpacked { seed, image: image.map(&mut next).transpose()?, owed: owed.map(&mut next).transpose()? })
}
