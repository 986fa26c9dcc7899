//! A generation that is being written, and the test that it must pass to count.

use std::fs::{self, DirBuilder};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use holdfast_protocol::manifest::{Holding, Parcel};

use crate::entry::{self, Entry};
use crate::{Archive, Fit, Index, record};

/// A folder that holders fill. Nothing is ever restored from it.
pub struct Draft {
    pub(crate) archive: Archive,
    pub(crate) folder: PathBuf,
}

impl Draft {
    /// Tells the holders that this generation is wanted.
    pub fn open(&self) -> io::Result<()> {
        DirBuilder::new().mode(0o700).create(&self.folder)
    }

    /// Whether the launcher has asked for it, and not given it up.
    pub fn is_open(&self) -> bool {
        self.folder.is_dir()
    }

    /// Adds a rank. `copy` writes out one of its parcels.
    pub fn add(&self, holding: Holding, copy: impl FnMut(Parcel, &mut dyn Write) -> io::Result<()>) -> io::Result<()> {
        entry::write(&self.folder.join(holding.rank.to_string()), holding, copy)
    }

    /// How many ranks are there, and how many bytes of those that are still being written.
    pub fn progress(&self) -> (u32, u64) {
        let files = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        files.fold((0, 0), |(ranks, bytes), file| match file.path().extension() {
            None => (ranks + 1, bytes),
            Some(_) => (ranks, bytes + file.metadata().map_or(0, |metadata| metadata.len())),
        })
    }

    /// Makes this the newest generation, if a job of so many ranks can go on from it. Returns its number and index.
    pub fn publish(self, ranks: u32) -> io::Result<(u64, Index)> {
        let index = self.examine(ranks)?;
        record::replace(&self.folder.join("index"), &index)?;
        let number = self.archive.latest().unwrap_or(0) + 1;
        record::rename(&self.folder, &self.archive.generation(number))?;
        Ok((number, index))
    }

    fn examine(&self, ranks: u32) -> io::Result<Index> {
        let (mut fit, mut entries) = (Fit::default(), Vec::new());
        for rank in 0..ranks {
            let (Entry { holding, .. }, checksum) = record::read(&self.folder.join(rank.to_string()))?;
            fit.add(&holding);
            entries.push(checksum);
        }
        let index = fit.index().ok_or_else(|| io::Error::other("the ranks' checkpoints are from different times"))?;
        Ok(Index { entries, ..index })
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Seek};
    use std::os::unix::fs::FileExt;

    use holdfast_protocol::journal::Journal;
    use holdfast_protocol::manifest::Manifest;
    use holdfast_protocol::{CheckpointId, Epoch, Lane, MachineId, Rank, Stream};

    use super::*;

    const STREAM: Stream = Stream { from: Rank(0), to: Rank(1), lane: Lane::Data };

    /// Rank 0 owes rank 1 its stream from byte 50. Both have outcomes stamped 5, 7 and 9, and a checkpoint after 5.
    fn holdings() -> [Holding; 2] {
        let mut journal = Journal::default();
        [(5, b"a"), (7, b"b"), (9, b"c")].iter().for_each(|(stamp, bytes)| _ = journal.record(*stamp, *bytes, 0));
        let holding = |rank, settled, sent, received| {
            let image = Some(Parcel { rank, epoch: Epoch(0), serial: 1 });
            let manifest = Manifest {
                id: CheckpointId(1),
                relied_on: 6,
                image,
                sent,
                received,
                journal: 1,
                ..Manifest::default()
            };
            Holding { rank, manifest, journal: journal.clone(), settled, revivals: 0 }
        };
        [holding(Rank(0), 10, vec![(STREAM, 50..50)], vec![]), holding(Rank(1), 8, vec![], vec![(STREAM, 50)])]
    }

    fn publish(archive: &Archive, generation: u64, holdings: &[Holding]) -> io::Result<u64> {
        let draft = archive.draft(MachineId(1), generation);
        draft.open()?;
        for holding in holdings {
            draft.add(holding.clone(), |parcel, sink| write!(sink, "image {} of {generation}", parcel.rank))?;
        }
        draft.publish(2).map(|(number, _)| number)
    }

    #[test]
    fn journals_are_cut_where_the_shortest_is_whole() {
        let folder = tempfile::tempdir().unwrap();
        let archive = Archive(folder.path().into());
        let number = publish(&archive, 1, &holdings()).unwrap();
        let unpacked = archive.unpack(number, Rank(0), tempfile::tempfile).unwrap();
        let (mut image, mut text) = (unpacked.image.unwrap(), String::new());
        image.rewind().and_then(|()| image.read_to_string(&mut text)).unwrap();
        assert_eq!((&*text, &*unpacked.seed.outcomes), ("image 0 of 1", &b"b"[..]));
    }

    #[test]
    fn a_generation_that_lacks_a_rank_a_message_or_an_outcome_never_counts() {
        let folder = tempfile::tempdir().unwrap();
        let archive = Archive(folder.path().into());
        assert!(publish(&archive, 1, &holdings()[..1]).is_err());
        let flaws: [fn(&mut Holding); 3] =
            [|it| it.manifest.received[0].1 = 49, |it| it.settled = 5, |it| it.revivals = 1];
        for (generation, flaw) in (2..).zip(flaws) {
            let mut holdings = holdings();
            flaw(&mut holdings[1]);
            assert!(publish(&archive, generation, &holdings).is_err(), "flaw {generation}");
        }
        assert_eq!(archive.latest(), None);
    }

    #[test]
    fn a_damaged_or_misplaced_entry_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let archive = Archive(folder.path().into());
        let [old, new] = [1, 2].map(|it| archive.generation(publish(&archive, it, &holdings()).unwrap()));
        fs::File::options().write(true).open(new.join("0")).unwrap().write_all_at(b"x", 3).unwrap();
        fs::copy(old.join("1"), new.join("1")).unwrap();
        for rank in [Rank(0), Rank(1)] {
            assert!(archive.unpack(1, rank, tempfile::tempfile).is_ok());
            assert!(archive.unpack(2, rank, tempfile::tempfile).is_err());
        }
    }
}
