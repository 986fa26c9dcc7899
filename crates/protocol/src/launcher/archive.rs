//! Which checkpoints a job can be restarted from, and who uploads them.
//!
//! An archived set has every rank's saved checkpoint and a checkpoint of the launcher, taken after all of those. To the
//! ranks the launcher is one more process: it owes them the replies that their checkpoints lack, and depends on some of
//! their determinants. But its replies cannot be replayed, so nothing in the set may have happened after its checkpoint.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::cluster::{Job, Members};
use crate::types::ids::*;
use crate::types::manifest::{Holding, Manifest, Parcel, Seed};

/// A replica that fails for this long is helped by the next.
const HELP_AFTER: Millis = 3_000;
/// A replica that does not answer for this long is not counted on any more.
const GONE_AFTER: Millis = 10_000;

/// Where the launcher's streams stood at its checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cut {
    /// The set has the determinants stamped below this. Those are all that it depends on, and all were made before.
    pub stamp: Stamp,
    /// A checkpoint that is stamped below this was taken before, and depends on no later determinants. It is beyond `stamp`
    /// if the last rounds had none.
    closed: Stamp,
    /// How often the job had been rolled back. A later rollback may discard some of those determinants.
    global_rollbacks: usize,
    /// The replies that the launcher still had.
    pub sent: Vec<(Stream, Range<Offset>)>,
    /// How much output it had published.
    pub received: Vec<(Stream, Offset)>,
}

impl Cut {
    /// `relied_on` is the launcher's. None if its output depends on determinants that a rollback has discarded,
    /// or if the job has ended, since it then has no ranks and an empty set would count as whole; or if the commit is unfit.
    pub fn new(
        job: &Job,
        relied_on: Stamp,
        sent: Vec<(Stream, Range<Offset>)>,
        received: Vec<(Stream, Offset)>,
    ) -> Option<Cut> {
        let (settled, closed) = job.committed_below;
        let stamp = settled.max(relied_on);
        (job.ending.is_none() && job.is_commit_archivable() && !job.has_voided(relied_on)).then_some(Cut {
            stamp,
            closed: closed.max(stamp),
            global_rollbacks: job.global_rollbacks(),
            sent,
            received,
        })
    }

    /// Whether a job can go on from here with these ranks. Replicas are asked at different moments, so one may have a
    /// later checkpoint than the launcher's, or a determinant log that is not complete.
    pub fn fits<'a>(&self, ranks: impl Iterator<Item = &'a Holding>) -> bool {
        let (mut sent, mut received) = (self.sent.clone(), BTreeMap::from_iter(self.received.iter().copied()));
        for Holding { manifest, settled, global_rollbacks, .. } in ranks {
            let is_earlier = manifest.stamp < self.closed && manifest.relied_on <= self.stamp;
            if manifest.id == CheckpointId(0)
                || !is_earlier
                || *settled < self.stamp
                || *global_rollbacks != self.global_rollbacks
            {
                return false;
            }
            sent.extend(manifest.sent.iter().cloned());
            received.extend(manifest.received.iter().copied());
        }
        let has_no_gap = |(stream, owed): &(Stream, Range<Offset>)| owed.start <= *received.get(stream).unwrap_or(&0);
        sent.iter().all(has_no_gap)
    }
}

impl Holding {
    /// What the rank starts from in a set with this [`Cut::stamp`]. None if its determinants do not reach its checkpoint.
    pub fn into_seed(self, cut: Stamp) -> Option<Seed> {
        let Holding { rank, manifest, mut journal, .. } = self;
        journal.cut_below(cut);
        journal.covers(manifest.journal).then_some(())?;
        let (outcomes, polled) = (journal.bytes_from(manifest.journal), journal.tip().polled);
        // Epochs, stamps and the journal's offsets all begin again. No parcel of the new job has serial 0.
        let Manifest { image, exited, sent, received, log_heads, mut checksums, .. } = manifest;
        checksums.iter_mut().for_each(|(_, checksums)| checksums.forget_source());
        let image = image.map(|_| Parcel { rank, epoch: Epoch(0), serial: 0 });
        Some(Seed {
            manifest: Manifest { image, exited, sent, received, log_heads, checksums, ..Manifest::default() },
            outcomes,
            polled,
        })
    }
}

/// What is asked of one replica.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Assignment {
    /// Keep the checkpoints that it has of these ranks now, even when newer ones are saved. Release all others.
    pub pin: Vec<Rank>,
    /// Some of those.
    pub upload: Vec<Rank>,
}

/// The ranks that a set still lacks. A large job loses a machine during most uploads, so both replicas of a rank pin its
/// checkpoint at the start, and the second uploads it if the first does not.
pub struct Uploads {
    /// With the replicas that may yet upload them.
    wanted: BTreeMap<Rank, Vec<MachineId>>,
    /// Since when each replica has failed, if it does now.
    failing: BTreeMap<MachineId, Millis>,
    silent: BTreeMap<MachineId, Millis>,
}

impl Uploads {
    pub fn new(job: &Job, members: &Members) -> Uploads {
        let wanted = job.ranks().map(|(rank, post)| (rank, post.sources(members).collect())).collect();
        Uploads { wanted, failing: BTreeMap::new(), silent: BTreeMap::new() }
    }

    /// What to ask of each replica now.
    pub fn assignments(&self, now: Millis) -> BTreeMap<MachineId, Assignment> {
        let mut assignments = BTreeMap::<_, Assignment>::new();
        for (&rank, replicas) in &self.wanted {
            let mut is_needed = true;
            for replica in replicas {
                let assignment = assignments.entry(*replica).or_default();
                assignment.pin.push(rank);
                assignment.upload.extend(is_needed.then_some(rank));
                is_needed &= self.failing.get(replica).is_some_and(|since| now >= since + HELP_AFTER);
            }
        }
        assignments
    }

    /// A replica has answered. It `lacks` a sound copy of some ranks, and `fails` if the store refuses it.
    pub fn handle_answer(&mut self, replica: MachineId, lacks: &[Rank], fails: bool, now: Millis) {
        self.silent.remove(&replica);
        let since = self.failing.remove(&replica).unwrap_or(now);
        self.failing.extend(fails.then_some((replica, since)));
        for rank in lacks {
            self.wanted.entry(*rank).and_modify(|replicas| replicas.retain(|other| *other != replica));
        }
    }

    /// A replica has not answered.
    pub fn handle_silence(&mut self, replica: MachineId, now: Millis) {
        self.failing.entry(replica).or_insert(now);
        if now >= *self.silent.entry(replica).or_insert(now) + GONE_AFTER {
            self.wanted.values_mut().for_each(|replicas| replicas.retain(|other| *other != replica));
        }
    }

    /// The store has a rank. True if that is news.
    pub fn handle_uploaded(&mut self, rank: Rank) -> bool {
        self.wanted.remove(&rank).is_some()
    }

    pub fn is_complete(&self) -> bool {
        self.wanted.is_empty()
    }

    /// A rank that nobody can upload any more, so that the set must be given up.
    pub fn unavailable(&self) -> Option<Rank> {
        self.wanted.iter().find(|(_, replicas)| replicas.is_empty()).map(|(rank, _)| *rank)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MESSAGES: Stream = Stream { from: Rank(0), to: Rank(1), lane: Lane::Data };
    const PRINTED: Stream = Stream::to_launcher(Rank(1), Lane::Stdout);
    const REPLIES: Stream = Stream { from: Rank::LAUNCHER, to: Rank(1), lane: Lane::Files };

    fn holding(rank: u32, sent: Vec<(Stream, Range<Offset>)>, received: Vec<(Stream, Offset)>) -> Holding {
        let manifest = Manifest { id: CheckpointId(1), stamp: 5, relied_on: 6, sent, received, ..Manifest::default() };
        Holding { rank: Rank(rank), manifest, journal: Default::default(), settled: 8, global_rollbacks: 0 }
    }

    #[test]
    fn a_restarted_rank_replays_the_determinants_between_its_checkpoint_and_the_cut() {
        let mut holding = holding(0, vec![], vec![]);
        [(5, b"a"), (7, b"b"), (9, b"c")]
            .iter()
            .for_each(|(stamp, bytes)| _ = holding.journal.record(*stamp, *bytes, 0));
        holding.manifest.journal = 1;
        assert_eq!(holding.clone().into_seed(8).unwrap().outcomes, b"b"[..]);
        assert!(holding.into_seed(5).is_none(), "its checkpoint is beyond the cut");
    }

    #[test]
    fn a_set_never_counts_with_a_gap_in_a_stream_or_in_the_determinants_or_with_a_later_checkpoint() {
        let cut = Cut {
            stamp: 8,
            closed: 8,
            global_rollbacks: 0,
            sent: vec![(REPLIES, 20..30)],
            received: vec![(PRINTED, 10)],
        };
        let sender = holding(0, vec![(MESSAGES, 50..60)], vec![]);
        let sound = holding(1, vec![(PRINTED, 10..15)], vec![(MESSAGES, 50), (REPLIES, 20)]);
        assert!(cut.fits([&sender, &sound].into_iter()));
        let flaws: [fn(&mut Holding); 7] = [
            |it| it.manifest.received[0].1 = 49,
            |it| it.manifest.received[1].1 = 19,
            |it| it.manifest.sent[0].1.start = 11,
            |it| it.manifest.stamp = 8,
            |it| it.manifest.relied_on = 9,
            |it| it.settled = 7,
            |it| it.global_rollbacks = 1,
        ];
        for (index, flaw) in flaws.into_iter().enumerate() {
            let mut flawed = sound.clone();
            flaw(&mut flawed);
            assert!(!cut.fits([&sender, &flawed].into_iter()), "flaw {index}");
        }
    }
}
