//! The determinant logs that a machine keeps of its own ranks, in a job that syncs them instead of piggybacking.
//!
//! Nothing leaves such a machine before the determinants that it depends on are on the machine's own disk, as well as
//! with the replicas. So if all three lose power and come back, that disk has a log that lacks nothing, whatever the
//! size of the job. It is used just as the log in the memory of a machine that was only paused (`cluster/recovery/disk_recovery.rs`).

use std::collections::BTreeMap;

use super::{ReplicaStore, Source};
use crate::cluster::provenance::Provenance;
use crate::cluster::{Post, SyncedLog};
use crate::determinants::write_numbers::WriteNumbers;
use crate::io::host::{Record, Storage};
use crate::membership::context::Context;
use crate::types::determinant_log::{Journal, Mark, Piece};
use crate::types::ids::*;

#[derive(Default)]
pub(super) struct OwnLog {
    epoch: Epoch,
    pub journal: Journal,
    /// It has every determinant that is stamped below this. A disk that has gone back in time shows by it.
    pub settled: Stamp,
    /// How much of it is on disk, and the `settled` that is.
    written: Option<(Mark, Stamp)>,
    pub source: Source,
}

impl OwnLog {
    /// Whether no later process of the rank has been heard from. One that follows a crash starts from this very log.
    pub fn is_current(&self, post: &Post) -> bool {
        post.epoch == self.epoch || post.follows_crash() && post.epoch.0 == self.epoch.0 + 1
    }

    pub fn load(&mut self, epoch: Epoch, piece: Option<Piece>, settled: Stamp) {
        piece.into_iter().for_each(|piece| self.journal.extend(piece));
        (self.epoch, self.settled) = (epoch, settled);
    }

    pub fn note_source(&mut self, present: Option<Provenance>) -> Option<Provenance> {
        self.source.note((self.settled, self.journal.tip(), [0; 2]), present)
    }

    /// What the disk lacks of it; all, if the file is to be replaced.
    pub fn next_record(
        &mut self,
        rank: Rank,
        line: usize,
        replace: bool,
        writes: &mut Writes,
        present: Option<Provenance>,
    ) -> Option<Record> {
        let written = self.written.replace((self.journal.tip(), self.settled)).filter(|_| !replace);
        let journal = self.journal.piece_after(written.map(|(tip, _)| tip));
        let is_news = journal.is_some() || written.is_none_or(|(_, settled)| settled != self.settled);
        let own = is_news.then(|| (self.epoch, std::mem::take(writes)))?;
        let provenance = self.note_source(present);
        Some(Record {
            line,
            rank,
            own: Some(own),
            is_own_copy: false,
            is_hint: false,
            journal,
            checkpoints: None,
            settled: self.settled,
            relied_on: 0,
            provenance,
            written_in: present,
        })
    }
}

impl ReplicaStore {
    /// Writes what is new in the `logs` of this machine's ranks, all in one write, since they may depend on each other.
    /// Returns a ticket for [`Keep::is_durable`] if there was anything.
    pub fn sync_own_logs<'a>(
        &mut self,
        context: &Context,
        storage: &mut dyn Storage,
        (stamp, writes): (Stamp, &WriteNumbers),
        logs: impl Iterator<Item = (Rank, Epoch, &'a Journal)>,
    ) -> Option<u64> {
        let mut is_news = false;
        for (rank, epoch, journal) in logs {
            let continues = |log: &&mut OwnLog| log.epoch == epoch && log.journal.start() == journal.start();
            if let Some(log) = self.own_logs.get_mut(&rank).filter(continues) {
                let piece = journal.piece_after(Some(log.journal.tip()));
                is_news |= piece.map(|piece| log.journal.extend(piece)).is_some();
            } else {
                self.own_logs
                    .insert(rank, OwnLog { epoch, journal: journal.clone(), settled: stamp, ..OwnLog::default() });
                is_news = true;
            }
        }
        let ticket = is_news.then_some(self.issued + 1)?;
        // What an earlier life of this machine left may yet be needed, and hearsay must not make it seem more.
        let mut others = writes.of_mates();
        others.retain(|(mate, _)| context.members.heir_to_disk(*mate) != Some(context.me));
        let all = self.own_writes.drain(..).chain(others).chain([(context.me, ticket)]);
        self.own_writes = all.collect::<BTreeMap<_, _>>().into_iter().collect();
        if self.can_write() {
            self.persist(storage);
        } else {
            // The next try replaces the file, and so has these too.
            self.reshaped = true;
        }
        Some(ticket)
    }

    /// The logs here of those `ranks` that no other machine has run since.
    pub(super) fn synced_logs(&self, context: &Context, ranks: &[Rank]) -> Vec<SyncedLog> {
        let describe = |&rank: &Rank| {
            let log = self.own_logs.get(&rank).filter(|log| log.is_current(context.post(rank)))?;
            Some(SyncedLog { rank, start: log.journal.start(), settled: log.settled })
        };
        ranks.iter().filter_map(describe).collect()
    }
}
