//! A job's parcels and records on one machine.

use holdfast_protocol::cluster::MachineSpec;
use holdfast_protocol::io::host::{Record, Report, Storage};
use holdfast_protocol::types::manifest::{Manifest, Parcel, Seed};
use holdfast_protocol::types::priority::Priority;
use holdfast_protocol::{Offset, Rank, Stream};
use std::ops::Range;

use super::{Blob, Chore, Wing};

impl Wing {
    /// Gives a new transfer its token, and forgets those that are over.
    fn begin_transfer(&mut self, priority: Priority) -> u64 {
        let under_way = || self.storing.values().chain(self.fetching.values()).chain(self.keeping.values());
        self.priorities.retain(|token, _| under_way().any(|it| it == token));
        self.tokens += 1;
        self.priorities.insert(self.tokens, priority);
        self.tokens
    }
}

impl Storage for Wing {
    fn publish_image(&mut self, parcel: Parcel) {
        let image = self.snapshots[&parcel.rank].clone();
        self.chores.push(Chore::Published { parcel, progress: image.toy.progress });
        self.published.insert(parcel, Blob::Image(image));
    }

    fn publish_owed(&mut self, parcel: Parcel, ranges: &[(Stream, Range<Offset>)]) {
        let owed: Vec<_> = ranges.iter().filter(|(_, range)| !range.is_empty()).cloned().collect();
        let pieces: Vec<_> =
            owed.iter().map(|(stream, range)| self.memory.logs[stream].tape.slice(*stream, range.clone())).collect();
        self.published.insert(parcel, Blob::Owed(pieces.concat().into()));
        self.pinned.insert(parcel, owed);
    }

    fn publish_fetched(&mut self, parcel: Parcel) -> bool {
        self.published.insert(parcel, self.fetched[&parcel.rank][&parcel].clone());
        true
    }

    fn withdraw(&mut self, parcel: Parcel) {
        assert!(self.published.remove(&parcel).is_some(), "{parcel:?} is not published");
        self.pinned.remove(&parcel);
    }

    fn store(&mut self, parcel: Parcel, from: &MachineSpec, priority: Priority) {
        let token = self.begin_transfer(priority);
        assert!(self.storing.insert(parcel, token).is_none(), "{parcel:?} is being stored already");
        self.chores.push(Chore::Store { parcel, from: from.id, token });
    }

    fn prioritize(&mut self, parcel: Parcel, priority: Priority) {
        if let Some(token) = self.storing.get(&parcel) {
            self.priorities.insert(*token, priority);
        }
    }

    fn redirect(&mut self, parcel: Parcel, from: &MachineSpec) {
        if let Some(token) = self.storing.remove(&parcel) {
            self.store(parcel, from, self.priorities[&token]);
        }
    }

    fn remove(&mut self, parcel: Parcel) {
        self.storing.remove(&parcel);
        self.withhold_reports(|report| matches!(report, Report::Stored(of, _) if *of == parcel));
        self.chores.push(Chore::Remove(parcel));
    }

    fn keep(&mut self, parcel: Parcel, from: &MachineSpec, priority: Priority) {
        let token = self.begin_transfer(priority);
        let is_new = !self.kept.contains_key(&parcel) && self.keeping.insert(parcel, token).is_none();
        assert!(is_new, "{parcel:?} is kept in memory twice");
        self.chores.push(Chore::Keep { parcel, from: from.id, token });
    }

    fn release(&mut self, parcel: Parcel) {
        self.keeping.remove(&parcel);
        self.kept.remove(&parcel);
        self.withhold_reports(|report| matches!(report, Report::Kept(of, _) if *of == parcel));
    }

    fn fetch(&mut self, rank: Rank, manifest: &Manifest, from: &MachineSpec, priority: Priority) {
        let token = self.begin_transfer(priority);
        assert!(self.fetching.insert(rank, token).is_none(), "two fetches of {rank:?} at once");
        self.chores.push(Chore::Fetch { rank, parcels: manifest.parcels().collect(), from: from.id, token });
    }

    fn prioritize_fetch(&mut self, rank: Rank, priority: Priority) {
        if let Some(token) = self.fetching.get(&rank) {
            self.priorities.insert(*token, priority);
        }
    }

    fn fetch_seed(&mut self, rank: Rank) {
        self.discard(rank);
        self.tokens += 1;
        self.fetching.insert(rank, self.tokens);
        self.chores.push(Chore::FetchSeed { rank, token: self.tokens });
    }

    fn take_seed(&mut self, rank: Rank) -> Seed {
        self.seeds.remove(&rank).expect("it has been fetched")
    }

    fn discard(&mut self, rank: Rank) {
        self.fetching.remove(&rank);
        self.fetched.remove(&rank);
        self.seeds.remove(&rank);
        self.withhold_reports(|report| matches!(report, Report::Fetched(of, _) if *of == rank));
    }

    fn persist(&mut self, records: Vec<Record>, replace: bool, ticket: u64) {
        self.writes.push_back((records, replace, ticket));
        self.chores.push(Chore::Sync);
    }
}
