//! Archives: holders copy generations to a shared file system, and the user restarts a job that has stopped.
//!
//! Which drafts count, and what ranks start from, is decided by the archive's own code.

use holdfast_archive::{Fit, Index};
use holdfast_protocol::host::Report;
use holdfast_protocol::manifest::{Holding, Parcel};
use holdfast_protocol::{Epoch, Generation, JobId, Millis, Rank};
use std::collections::BTreeMap;

use super::{Local, Node, Role, SiteId, World};
use crate::host::Blob;
use crate::planted::Bug;

/// A draft is given up if it is not whole after so long.
const GIVE_UP_AFTER: Millis = 3_000;

/// One rank's file.
pub(super) struct Entry {
    holding: Holding,
    /// As the manifest's parcels.
    blobs: Vec<Blob>,
}

struct Draft {
    generation: (JobId, Generation),
    opened_at: Millis,
}

/// A generation that has proved whole.
pub(super) struct Whole {
    pub job: JobId,
    pub index: Index,
    entries: BTreeMap<Rank, Entry>,
}

impl Whole {
    pub fn exited(&self) -> Vec<Rank> {
        self.entries.iter().filter(|(_, entry)| entry.holding.manifest.exited).map(|(rank, _)| *rank).collect()
    }
}

/// The archive of one of the scenario's jobs, and of those that go on from it.
#[derive(Default)]
pub(super) struct Archive {
    /// What holders have written, or would if they were asked.
    written: BTreeMap<(JobId, Generation), BTreeMap<Rank, Entry>>,
    draft: Option<Draft>,
    /// The last generation that the launcher has seen.
    seen: (JobId, Generation),
    /// The newest is the last. Ranks that are restored from checkpoint 0 still read the one that they began from.
    pub generations: Vec<Whole>,
    /// For each restart, how many generations there were.
    pub restarts: Vec<usize>,
}

impl World<'_> {
    /// Has an agent copy the generations that it has just seen committed.
    pub(super) fn contribute(&mut self, site: SiteId) {
        let place = &mut self.sites[site];
        let Some(Node { role: Role::Agent(machine), body, .. }) = &mut place.node else { return };
        let mut entries = Vec::new();
        for (id, job) in machine.pool().running() {
            if body.generations.insert(id, job.generation).is_none_or(|seen| seen == job.generation) {
                continue;
            }
            let read = |parcel| place.disk.folders.get(&id)?.parcels.get(&parcel)?.clone();
            for holding in machine.holdings(id) {
                let Some(blobs) = holding.manifest.parcels().map(read).collect() else { break };
                entries.push((id, job.generation, Box::new(Entry { holding, blobs })));
            }
        }
        for (job, generation, entry) in entries {
            let delay = self.up_to(self.scenario.delays.transfer);
            self.schedule_at(site, delay, Local::Archived(job, generation, entry));
        }
    }

    fn archive_of(&mut self, job: JobId) -> &mut Archive {
        self.archives.entry(self.ledger.pool.jobs[&job].spec.program[0].into()).or_default()
    }

    pub(super) fn archived(&mut self, job: JobId, generation: Generation, entry: Entry) {
        self.archive_of(job).written.entry((job, generation)).or_default().entry(entry.holding.rank).or_insert(entry);
    }

    /// A launcher's part. It asks for `generation` if that is new and `wanted`, and publishes a draft that is whole.
    pub(super) fn tend_archive(&mut self, site: SiteId, generation: (JobId, Generation), wanted: bool) {
        let (now, size) = (self.now, self.scenario.jobs[site].program.size as usize);
        let archive = self.archives.entry(site).or_default();
        archive.draft.take_if(|draft| now >= draft.opened_at + GIVE_UP_AFTER || draft.generation.0 != generation.0);
        if std::mem::replace(&mut archive.seen, generation) < generation && generation.1 > 0 && wanted {
            archive.draft.get_or_insert(Draft { generation, opened_at: now });
        }
        let is_written = |draft: &mut Draft| archive.written.get(&draft.generation).is_some_and(|it| it.len() == size);
        let Some(Draft { generation, .. }) = archive.draft.take_if(is_written) else { return };
        let entries = archive.written.remove(&generation).expect("seen above");
        archive.written.retain(|other, _| *other > generation);
        let mut fit = Fit::default();
        entries.values().for_each(|entry| fit.add(&entry.holding));
        let whole = fit.index().map(|index| Whole { job: generation.0, index, entries });
        let mark = if whole.is_some() { "a generation is archived" } else { "a draft for the archive does not fit" };
        archive.generations.extend(whole);
        self.trace(site, || format!("[{mark}] {generation:?}"));
        self.mark(site, mark);
    }

    /// Gives a rank's machine what the archive has of it.
    pub(super) fn unarchived(&mut self, site: SiteId, job: JobId, rank: Rank, token: u64) {
        let number = self.ledger.pool.jobs[&job].spec.program[1] as usize;
        let archive = self.archive_of(job);
        let Whole { index, entries, .. } = &archive.generations[archive.restarts[number] - 1];
        let Entry { holding, blobs } = &entries[&rank];
        let mut seed = index.seed(holding.clone()).expect("a generation that counts can be unpacked");
        // Real agents are handed the owed log beside the manifest.
        seed.manifest.owed = holding.manifest.owed.map(|_| Parcel { rank, epoch: Epoch(0), serial: u32::MAX });
        let blobs: BTreeMap<_, _> = seed.manifest.parcels().zip(blobs.iter().map(Blob::with_new_journal)).collect();
        if self.scenario.bug == Some(Bug::NoArchivedOutcomes) {
            (seed.outcomes, seed.polled) = Default::default();
        }
        let Some(wing) = self.wing(site, job).filter(|wing| wing.fetching.get(&rank) == Some(&token)) else { return };
        wing.fetching.remove(&rank);
        wing.fetched.insert(rank, blobs);
        wing.seeds.insert(rank, seed);
        self.report(site, job, Report::Fetched(rank, Ok(())));
    }
}
