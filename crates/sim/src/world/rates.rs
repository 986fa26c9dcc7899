//! The time that checkpoints take by their size, on links and disks that carry one after another.

use holdfast_protocol::types::manifest::Parcel;
use holdfast_protocol::{JobId, Millis};

use super::{SiteId, World};
use crate::host::Blob;

/// Until when each part of a machine is taken.
#[derive(Default)]
pub(super) struct Busy {
    sending: Millis,
    receiving: Millis,
    writing: Millis,
}

/// Gives how long it is until the work is done.
fn occupy(until: &mut Millis, now: Millis, bytes: u64, bytes_a_second: u64) -> Millis {
    *until = now.max(*until) + bytes * 1_000 / bytes_a_second;
    *until - now
}

impl World<'_> {
    fn bytes_of(&self, blob: &Blob) -> u64 {
        self.scenario.rates.map_or(0, |rates| match blob {
            Blob::Image(_) => rates.image_bytes,
            Blob::Owed(logs) => rates.bytes_a_logged_byte * logs.len() as u64,
        })
    }

    /// A machine's own copy passes no link.
    pub(super) fn time_to_send(&mut self, from: SiteId, to: SiteId, job: JobId, parcels: &[Parcel]) -> Millis {
        let Some(rates) = self.scenario.rates.filter(|_| from != to) else { return 0 };
        let blobs = Vec::from_iter(parcels.iter().filter_map(|parcel| self.blob_at(from, job, *parcel)));
        let bytes = blobs.iter().map(|blob| self.bytes_of(blob)).sum();
        let sent = occupy(&mut self.sites[from].busy.sending, self.now, bytes, rates.link_bytes_a_second);
        sent.max(occupy(&mut self.sites[to].busy.receiving, self.now, bytes, rates.link_bytes_a_second))
    }

    pub(super) fn time_to_upload(&mut self, site: SiteId, blobs: &[Blob]) -> Millis {
        let (Some(rates), bytes) = (self.scenario.rates, blobs.iter().map(|it| self.bytes_of(it)).sum()) else {
            return 0;
        };
        occupy(&mut self.sites[site].busy.sending, self.now, bytes, rates.link_bytes_a_second)
    }

    pub(super) fn time_to_write(&mut self, site: SiteId, blob: &Blob) -> Millis {
        let (Some(rates), bytes) = (self.scenario.rates, self.bytes_of(blob)) else { return 0 };
        occupy(&mut self.sites[site].busy.writing, self.now, bytes, rates.disk_bytes_a_second)
    }
}
