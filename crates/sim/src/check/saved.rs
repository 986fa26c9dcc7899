//! Promise 3: *saved* means durable on two other machines; no rank goes back past that, and no survivor goes back
//! unless the user has said so.

use holdfast_protocol::cluster::{JobLogEntry, LogEntry, Protect};
use holdfast_protocol::io::event::{Event, RankEvent};
use holdfast_protocol::io::frame::{HostFrame, JobFrame};
use holdfast_protocol::types::determinant_log::Piece;
use holdfast_protocol::types::manifest::{Manifest, Parcel};
use holdfast_protocol::{CheckpointId, DiskId, Epoch, JobId, MachineId, Rank, View};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Sight, SiteId, Verdict};

/// A rank's newest process.
struct Newest {
    epoch: Epoch,
    /// Whichever process of the rank comes next must go on from here, in any later epoch.
    is_parked: bool,
    machine: MachineId,
    view: View,
    progress: u64,
    killed: bool,
}

#[derive(Default)]
struct Story {
    newest: Option<Newest>,
    /// How far the furthest saved checkpoint had come.
    saved: u64,
    images: Vec<(Parcel, u64)>,
    /// How far each checkpoint had come that holders were asked to keep.
    sealing: FxHashMap<(Epoch, CheckpointId), u64>,
    /// The epoch in which each was taken, by the epoch that asked for it. A later process may see a save from memory through.
    taken_in: FxHashMap<(Epoch, CheckpointId), Epoch>,
    /// The disks that have had each checkpoint, and how far it had come.
    durable: Vec<((Epoch, CheckpointId), SiteId, u64)>,
    on_disks: FxHashSet<((Epoch, CheckpointId), DiskId)>,
}

/// What the user has said about survivors going back.
#[derive(Clone, Copy)]
enum Consent {
    Always,
    Once,
    /// It has been used, for the processes that were started before this view.
    Spent(View),
}

#[derive(Default)]
pub(super) struct Saved {
    ranks: FxHashMap<(JobId, Rank), Story>,
    disks: FxHashMap<MachineId, DiskId>,
    /// Machines that have died or been declared lost.
    gone: FxHashSet<MachineId>,
    joined: FxHashSet<MachineId>,
    addresses: FxHashMap<String, MachineId>,
    /// When all ranks of a job were last declared lost together.
    revived: FxHashMap<JobId, View>,
    /// Survivors may go back only for outcomes that were made, and that died with some agent's memory.
    recorded: FxHashSet<JobId>,
    any_died: bool,
    consents: FxHashMap<JobId, Consent>,
    /// The jobs in which any loss takes every rank back, and all that were submitted.
    global: FxHashSet<JobId>,
    submitters: Vec<MachineId>,
}

impl Saved {
    pub fn progress_of(&self, job: JobId, rank: Rank, manifest: &Manifest) -> u64 {
        let image = |image| self.ranks[&(job, rank)].images.iter().rfind(|(parcel, _)| *parcel == image);
        if manifest.exited { u64::MAX } else { manifest.image.and_then(image).map_or(0, |(_, progress)| *progress) }
    }

    /// How far a rank's saved checkpoint has come, if `epoch` is yet to start.
    pub fn floor(&self, job: JobId, rank: Rank, epoch: Epoch) -> u64 {
        let story = self.ranks.get(&(job, rank));
        story
            .filter(|story| story.newest.as_ref().is_none_or(|newest| newest.epoch < epoch))
            .map_or(0, |story| story.saved)
    }

    pub fn is_global(&self, job: JobId) -> bool {
        self.global.contains(&job)
    }

    fn newest(&mut self, job: JobId, rank: Rank, epoch: Epoch) -> Option<&mut Newest> {
        self.ranks.get_mut(&(job, rank))?.newest.as_mut().filter(|newest| newest.epoch == epoch)
    }

    pub fn see(&mut self, sight: &Sight) -> Verdict {
        match *sight {
            // The parked rank stays the newest (`parked.rs`).
            Sight::Started { is_second_run: true, .. } => {}
            Sight::Started { job, rank, epoch, machine, views: (view, _), progress, .. } => {
                let new = Newest { epoch, is_parked: false, machine, view, progress, killed: false };
                return self.started(job, rank, new);
            }
            Sight::Decreed { log_entry: &LogEntry::Job(job, JobLogEntry::NextProcess { rank, epoch, .. }), .. } => {
                _ = self.newest(job, rank, epoch).map(|it| it.is_parked = true)
            }
            Sight::Ran { job, rank, epoch, progress, .. } => {
                _ = self.newest(job, rank, epoch).map(|it| it.progress = progress)
            }
            Sight::Killed { job, rank, epoch } => _ = self.newest(job, rank, epoch).map(|it| it.killed = true),
            Sight::Captured { job, parcel, progress } => {
                self.ranks.entry((job, parcel.rank)).or_default().images.push((parcel, progress));
            }
            Sight::Durable { job, rank, site, disk, manifest } if manifest.id.0 > 0 => {
                let copy = ((manifest.epoch, manifest.id), site, self.progress_of(job, rank, manifest));
                let Story { durable, on_disks, .. } = self.ranks.entry((job, rank)).or_default();
                on_disks.insert((copy.0, disk));
                if !durable.iter().rev().any(|known| *known == copy) {
                    durable.push(copy);
                }
            }
            Sight::Said {
                job,
                frame: JobFrame::FromHost { rank, epoch, frame: HostFrame::Seal { manifest, .. } },
                ..
            } => {
                let progress = self.progress_of(job, *rank, manifest);
                let story = self.ranks.entry((job, *rank)).or_default();
                story.sealing.insert((manifest.epoch, manifest.id), progress);
                story.taken_in.insert((*epoch, manifest.id), manifest.epoch);
            }
            Sight::Said { job, site, frame: JobFrame::Event(event), .. } => {
                let Event::Rank { rank, epoch, what: RankEvent::Saved { checkpoint, ref holders, .. }, .. } = *event
                else {
                    return Ok(());
                };
                return self.called_saved(job, rank, (epoch, checkpoint), site, holders);
            }
            Sight::Said { job, frame: JobFrame::Outcomes { pieces, .. }, .. } => {
                let has_any = |(.., Piece::Whole(it) | Piece::More(it)): &(_, _, Piece)| it.tip().stamp > 0;
                self.recorded.extend(pieces.iter().any(has_any).then_some(job));
            }
            // A machine that is its ranks' only holder sends their outcomes nowhere else.
            Sight::Said { job, frame: JobFrame::Piggybacks(piggybacks), .. } => {
                self.recorded
                    .extend(piggybacks.iter().any(|piggyback| piggyback.entries().next().is_some()).then_some(job));
            }
            _ => self.follow_pool(sight),
        }
        Ok(())
    }

    /// Notes what may excuse a rank's going back.
    fn follow_pool(&mut self, sight: &Sight) {
        match *sight {
            Sight::Died(machine) | Sight::Decreed { log_entry: &LogEntry::Lost(machine), .. } => {
                self.any_died |= matches!(sight, Sight::Died(_)) && self.joined.contains(&machine);
                self.gone.insert(machine);
            }
            Sight::Decreed { view, log_entry: LogEntry::Job(job, JobLogEntry::Revive { .. }) } => {
                _ = self.revived.insert(*job, view)
            }
            Sight::Consented(job) => _ = self.consents.insert(job, Consent::Once),
            // A newcomer at a machine's address declares it lost.
            Sight::Decreed { log_entry: LogEntry::Join(spec) | LogEntry::Found { founder: spec, .. }, .. }
                if self.joined.insert(spec.id) =>
            {
                self.disks.insert(spec.id, spec.disk);
                self.gone.extend(self.addresses.insert(spec.address.clone(), spec.id));
            }
            Sight::Decreed { log_entry: LogEntry::Submit(spec), .. } if !self.submitters.contains(&spec.submitter) => {
                self.submitters.push(spec.submitter);
                let job = JobId(self.submitters.len() as u32);
                self.global.extend((spec.protect == Protect::Global).then_some(job));
                self.consents.extend(spec.go_back.then_some((job, Consent::Always)));
            }
            _ => {}
        }
    }

    fn called_saved(
        &mut self,
        job: JobId,
        rank: Rank,
        checkpoint: (Epoch, CheckpointId),
        host: SiteId,
        holders: &[MachineId],
    ) -> Verdict {
        let story = self.ranks.entry((job, rank)).or_default();
        let checkpoint = (story.taken_in.get(&checkpoint).copied().unwrap_or(checkpoint.0), checkpoint.1);
        let progress = story.sealing.get(&checkpoint).copied().unwrap_or(0);
        let copies =
            story.durable.iter().rev().filter(|(of, site, at)| (*of, *at) == (checkpoint, progress) && *site != host);
        let mut sites = copies.map(|(_, site, _)| *site);
        let count = sites.next().map_or(0, |first| 1 + usize::from(sites.any(|other| other != first)));
        if count < 2 {
            return Err(format!("job {job} rank {rank}: {checkpoint:?} is called saved with {count} copies elsewhere"));
        }
        if let Some(holder) = holders.iter().find(|it| !story.on_disks.contains(&(checkpoint, self.disks[*it]))) {
            return Err(format!("job {job} rank {rank}: {checkpoint:?} is called saved at {holder:?}, which lacks it"));
        }
        story.saved = story.saved.max(progress);
        Ok(())
    }

    fn started(&mut self, job: JobId, rank: Rank, new: Newest) -> Verdict {
        let (floor, progress) = (self.floor(job, rank, new.epoch), new.progress);
        if progress < floor {
            return Err(format!("job {job} rank {rank} restarts at {progress}, but was saved at {floor}"));
        }
        let newest = &mut self.ranks.entry((job, rank)).or_default().newest;
        let is_followed = |old: &&Newest| old.epoch.0 + 1 == new.epoch.0 || old.is_parked && old.epoch < new.epoch;
        if let Some(old) = newest.as_ref().filter(is_followed).filter(|old| progress < old.progress) {
            let revived = self.revived.get(&job).is_some_and(|view| *view > old.view);
            if !old.killed && !self.gone.contains(&old.machine) && !self.global.contains(&job) {
                let consented = match self.consents.get(&job).copied() {
                    Some(Consent::Always) => true,
                    Some(Consent::Once) => self.consents.insert(job, Consent::Spent(new.view)).is_some(),
                    Some(Consent::Spent(view)) => old.view < view,
                    None => false,
                };
                if !(consented && revived && self.any_died && self.recorded.contains(&job)) {
                    let was = old.progress;
                    return Err(format!("job {job} rank {rank} survived at {was}, but goes back to {progress}"));
                }
            }
        }
        if newest.as_ref().is_none_or(|old| old.epoch < new.epoch) {
            *newest = Some(new);
        }
        Ok(())
    }
}
