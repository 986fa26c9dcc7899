//! Whether a job can go on from what its holders had, and how. There are no files here, so the simulator uses it too.

use std::collections::BTreeMap;

use holdfast_protocol::manifest::{Holding, Manifest, Parcel, Seed};
use holdfast_protocol::{Offset, Rank, Stamp, Stream};

use crate::Index;

/// The ranks of a generation, as far as they have been looked at. The holders wrote at slightly different moments, so
/// nothing is taken on trust. The rule for outcomes is a revival's.
#[derive(Default)]
pub struct Fit {
    cut: Option<Stamp>,
    relied_on: Stamp,
    revivals: Option<usize>,
    has_misfit: bool,
    owed_from: Vec<(Stream, Offset)>,
    received: BTreeMap<Stream, Offset>,
}

impl Fit {
    /// Takes in one more rank.
    pub fn add(&mut self, Holding { manifest, settled, revivals, .. }: &Holding) {
        self.has_misfit |= manifest.id.0 == 0 || self.revivals.get_or_insert(*revivals) != revivals;
        self.cut = Some(self.cut.map_or(*settled, |cut| cut.min(*settled)));
        self.relied_on = self.relied_on.max(manifest.relied_on);
        self.owed_from.extend(manifest.sent.iter().map(|(stream, owed)| (*stream, owed.start)));
        self.received.extend(manifest.received.iter().copied());
    }

    /// None unless the ranks fit together.
    pub fn index(self) -> Option<Index> {
        let cut = self.cut.filter(|cut| !self.has_misfit && self.relied_on <= *cut)?;
        let (output, messages): (Vec<_>, _) =
            self.owed_from.into_iter().partition(|(stream, _)| stream.to == Rank::LAUNCHER);
        let received = self.received;
        messages.iter().all(|(stream, start)| *start <= received.get(stream).copied().unwrap_or(0)).then_some(())?;
        let resumes = received.into_iter().filter(|(stream, _)| stream.from == Rank::LAUNCHER).chain(output).collect();
        Some(Index { cut, entries: Vec::new(), resumes })
    }
}

impl Index {
    /// What a rank of this generation starts from. None if its journal does not reach its checkpoint.
    pub fn seed(&self, Holding { rank, manifest, mut journal, .. }: Holding) -> Option<Seed> {
        journal.cut_below(self.cut);
        journal.covers(manifest.journal).then_some(())?;
        let (outcomes, polled) = (journal.bytes_from(manifest.journal), journal.tip().polled);
        // Epochs, stamps and the journal's offsets all begin again. No parcel of the new job has serial 0.
        let Manifest { image, exited, sent, received, .. } = manifest;
        let image = image.map(|_| Parcel { rank, epoch: Default::default(), serial: 0 });
        Some(Seed { manifest: Manifest { image, exited, sent, received, ..Manifest::default() }, outcomes, polled })
    }
}
