//! Writing what a machine keeps of a job to its file of records, and reading that back.

use super::ReplicaStore;
use crate::io::host::{Record, Storage};
use crate::types::manifest::Parcel;

/// The file of records is written afresh after this many appends, or at a new checkpoint.
const APPENDS: u32 = 4096;

impl ReplicaStore {
    /// What an earlier life of this machine left on its disk.
    pub fn load(records: Vec<Record>, parcels: Vec<Parcel>) -> ReplicaStore {
        let mut keep =
            ReplicaStore { stored: parcels.into_iter().collect(), reshaped: true, ..ReplicaStore::default() };
        for (_, record) in records.into_iter().enumerate().take_while(|(line, record)| record.line == *line) {
            keep.provenance = record.written_in;
            if let Some((epoch, writes)) = record.own {
                let log = keep.own_logs.entry(record.rank).or_default();
                log.load(epoch, record.journal, record.settled);
                log.note_source(record.provenance);
                if !writes.is_empty() {
                    keep.own_writes = writes;
                }
                continue;
            }
            let stored_replica = match record.is_own_copy {
                true => {
                    let copy = keep.own_copies.entry(record.rank).or_default();
                    copy.is_hint = record.is_hint;
                    &mut copy.stored_replica
                }
                false => keep.stored_replicas.entry(record.rank).or_default(),
            };
            record.journal.into_iter().for_each(|piece| stored_replica.journal.extend(piece));
            record.checkpoints.into_iter().for_each(|checkpoints| stored_replica.checkpoints = *checkpoints);
            (stored_replica.settled, stored_replica.durable, stored_replica.relied_on) =
                (record.settled, record.settled, record.relied_on);
            stored_replica.note_source(record.provenance, None);
        }
        keep
    }

    pub(super) fn persist(&mut self, storage: &mut dyn Storage) {
        let replace = std::mem::take(&mut self.reshaped) || self.appends >= APPENDS;
        self.tidy &= !replace;
        let (mut records, first) = (Vec::new(), if replace { 0 } else { self.lines });
        let held = self.stored_replicas.iter_mut().map(|(rank, stored_replica)| (*rank, stored_replica, false, false));
        let own = self.own_copies.iter_mut().map(|(rank, copy)| (*rank, &mut copy.stored_replica, true, copy.is_hint));
        for (rank, stored_replica, is_own_copy, is_hint) in held.chain(own) {
            stored_replica.durable = stored_replica.durable.min(stored_replica.settled);
            let written = stored_replica
                .written
                .replace((stored_replica.journal.tip(), stored_replica.settled))
                .filter(|_| !replace);
            let journal = stored_replica.journal.piece_after(written.map(|(tip, _)| tip));
            if journal.is_some() || written.is_none_or(|(_, settled)| settled != stored_replica.settled) {
                let checkpoints = replace.then(|| Box::new(stored_replica.checkpoints.clone()));
                records.push(Record {
                    line: first + records.len(),
                    rank,
                    own: None,
                    is_own_copy,
                    is_hint,
                    journal,
                    checkpoints,
                    settled: stored_replica.settled,
                    relied_on: stored_replica.relied_on,
                    provenance: stored_replica.note_source(self.provenance, self.called_in),
                    written_in: self.provenance,
                });
            }
        }
        let mut writes = self.own_writes.clone();
        for (&rank, log) in &mut self.own_logs {
            records.extend(log.next_record(rank, first + records.len(), replace, &mut writes, self.provenance));
        }
        if replace || !records.is_empty() {
            (self.issued, self.lines) = (self.issued + 1, first + records.len());
            (self.appends, self.replacing) =
                if replace { (0, self.issued) } else { (self.appends + 1, self.replacing) };
            storage.persist(records, replace, self.issued);
        }
    }
}
