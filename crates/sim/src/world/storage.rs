//! Parcels on their way between machines, and writes on their way to disk.

use holdfast_protocol::io::host::{Record, Report, TransferError};
use holdfast_protocol::types::manifest::Parcel;
use holdfast_protocol::{JobId, MachineId, Rank};

use super::{Local, SiteId, World};
use crate::check::Sight;
use crate::host::{Blob, Chore};

/// How long it takes to find out that a source does not answer.
const TIMEOUT: u64 = 2_000;

pub(super) struct Transfer {
    job: JobId,
    parcels: Vec<Parcel>,
    from: MachineId,
    /// The rank that is fetched for, unless the parcel is to be stored.
    rank: Option<Rank>,
    token: u64,
    waited: bool,
}

impl World<'_> {
    pub(super) fn begin_storage(&mut self, site: SiteId, job: JobId, chore: Chore) {
        let (parcels, from, rank, token) = match chore {
            Chore::Store { parcel, from, token } => (vec![parcel], from, None, token),
            Chore::Fetch { rank, parcels, from, token } => (parcels, from, Some(rank), token),
            Chore::Remove(parcel) => {
                self.sites[site].disk.folders.entry(job).or_default().parcels.remove(&parcel);
                return;
            }
            Chore::FetchSeed { rank, token } => {
                let delay = self.up_to(self.scenario.delays.transfer);
                return self.schedule_at(site, delay, Local::Unarchived { job, rank, token });
            }
            Chore::Sync => {
                let delay = self.up_to(self.scenario.delays.disk);
                return self.schedule_at(site, delay, Local::Synced(job));
            }
            Chore::Started { .. } | Chore::Differed { .. } | Chore::Published { .. } | Chore::Dial { .. } => {
                unreachable!("these are not about storage")
            }
        };
        let delay = self.up_to(self.scenario.delays.transfer) + self.link_delay(self.directory[&from], site);
        let delay = delay + self.time_to_send(self.directory[&from], site, job, &parcels);
        self.schedule_at(site, delay, Local::Transferred(Transfer { job, parcels, from, rank, token, waited: false }));
    }

    fn pull(&mut self, site: SiteId, job: JobId, parcel: Parcel, from: MachineId) -> Result<Blob, TransferError> {
        let source = self.directory[&from];
        if !self.is_alive(from)
            || self.is_paused(source)
            || !self.has_route(site, source)
            || !self.has_route(source, site)
        {
            return Err(TransferError::Unreachable);
        }
        if self.now < self.sites[source].unreadable_until {
            return Err(TransferError::Unreadable);
        }
        self.blob_at(source, job, parcel).ok_or(TransferError::Unsound)
    }

    pub(super) fn blob_at(&mut self, source: SiteId, job: JobId, parcel: Parcel) -> Option<Blob> {
        let published = self.wing(source, job).and_then(|wing| wing.published.get(&parcel).cloned());
        let stored = || self.sites[source].disk.folders.get(&job)?.parcels.get(&parcel)?.clone();
        published.or_else(stored)
    }

    pub(super) fn transferred(&mut self, site: SiteId, transfer: Transfer) {
        let Transfer { job, from, rank, token, .. } = transfer;
        let pulled = transfer.parcels.iter().map(|parcel| Ok((*parcel, self.pull(site, job, *parcel, from)?)));
        let mut pulled: Result<Vec<_>, _> = pulled.collect();
        if matches!(pulled, Err(TransferError::Unreachable)) && !transfer.waited {
            return self.schedule_at(site, TIMEOUT, Local::Transferred(Transfer { waited: true, ..transfer }));
        }
        if self.is_flaky() {
            pulled = Err(TransferError::Unreachable);
        } else if rank.is_some() && self.node(site).body.unfit {
            pulled = Err(TransferError::Unfit("its processor is too old".into()));
        }
        let Some(wing) = self.wing(site, job) else { return };
        match (rank, pulled) {
            (Some(rank), pulled) if wing.fetching.get(&rank) == Some(&token) => {
                wing.fetching.remove(&rank);
                let result = pulled.map(|blobs| wing.fetched.entry(rank).or_default().extend(blobs));
                self.report(site, job, Report::Fetched(rank, result));
            }
            (None, Ok(mut blobs)) => {
                let ((parcel, blob), delay) = (blobs.remove(0), self.up_to(self.scenario.delays.disk));
                let delay = delay + self.time_to_write(site, &blob);
                self.schedule_at(site, delay, Local::Written { job, parcel, blob, token });
            }
            (None, Err(error)) if wing.storing.get(&transfer.parcels[0]) == Some(&token) => {
                wing.storing.remove(&transfer.parcels[0]);
                self.report(site, job, Report::Stored(transfer.parcels[0], Err(error)));
            }
            _ => {}
        }
    }

    pub(super) fn written(&mut self, site: SiteId, job: JobId, parcel: Parcel, blob: Blob, token: u64) {
        let Some(wing) = self.wing(site, job).filter(|wing| wing.storing.get(&parcel) == Some(&token)) else { return };
        wing.storing.remove(&parcel);
        let has_room = self.sites[site].full_until <= self.now;
        if has_room {
            self.sites[site].disk.folders.entry(job).or_default().parcels.insert(parcel, Some(blob));
        }
        self.report(site, job, Report::Stored(parcel, if has_room { Ok(()) } else { Err(TransferError::DiskFull) }));
    }

    pub(super) fn synced(&mut self, site: SiteId, job: JobId) {
        if self.sites[site].stalled_until > self.now {
            return self.schedule_at(site, self.sites[site].stalled_until - self.now, Local::Synced(job));
        }
        let Some((records, replace, ticket)) = self.wing(site, job).and_then(|wing| wing.writes.pop_front()) else {
            return;
        };
        let (id, done) = (self.node(site).id, self.write(site, job, records, replace));
        if !done {
            self.cluster_log.overflowed.insert(id);
        } else if replace {
            self.cluster_log.overflowed.remove(&id);
        }
        self.report(site, job, Report::Persisted { ticket, done });
    }

    /// False if the disk is full.
    pub(super) fn write(&mut self, site: SiteId, job: JobId, records: Vec<Record>, replace: bool) -> bool {
        if self.sites[site].full_until > self.now {
            return false;
        }
        let mut folder = self.sites[site].disk.folders.remove(&job).unwrap_or_default();
        for record in &records {
            self.trace(site, || {
                let checkpoints = record.checkpoints.as_ref().map(|all| {
                    let provisional = all.provisional.as_ref().map(|(of, manifest)| (of, manifest.epoch, manifest.id));
                    (all.usable.epoch, all.usable.id, all.usable.journal, provisional)
                });
                let Record { rank, settled, relied_on, journal, .. } = record;
                format!("  writes {rank:?} settled {settled} relied on {relied_on} {checkpoints:?} {journal:?}")
            });
            let Some(checkpoints) = &record.checkpoints else { continue };
            for manifest in checkpoints.provisional.iter().map(|(_, manifest)| manifest).chain([&checkpoints.usable]) {
                if manifest.parcels().all(|parcel| folder.parcels.contains_key(&parcel)) {
                    self.see(Sight::Durable { job, rank: record.rank, site, disk: self.sites[site].disk.id, manifest });
                }
            }
        }
        if replace {
            folder.records.clear();
        }
        folder.records.extend(records);
        self.sites[site].disk.folders.insert(job, folder);
        true
    }
}
