//! Direct writes: a rank that can reach the file writes bulk data there itself, and none passes through the launcher.
//!
//! It first asks for a [`Grant`]. Like any request, that leaves only once all earlier determinants are stable, so from
//! there to the rank's next event every process of the rank would write the same bytes. The grant ends with that event,
//! or with the next request. Whether each write was made is a determinant, so a replay skips it.
//!
//! Only the process that asked may use a grant. A later one that comes to a write without a determinant must assume
//! that the earlier one will yet make it, at any time. So it has the launcher fence the file, and sends the rest there.
//!
//! A job may end with nobody there to fence its files. So a grant is also a lease, and no write begins after [`LEASE`].

use std::time::Duration;

use super::{Client, Link};
use crate::wire::{Answer, Grant, Handle, Request};

/// How long a grant lasts from when it was asked for. A pool takes longer to find that a launcher is silent.
pub const LEASE: Duration = Duration::from_secs(4);

/// A grant costs two waits for stable determinants, in which about this much could have gone through the launcher.
const WORTHWHILE: u64 = 8 << 20;
/// How much a rank writes to a file, with no event in between, before it asks for one. That doubles after each grant that
/// was not worthwhile, and rises faster if it was of no use at all.
const THRESHOLD_MIN: u64 = 1 << 20;
const THRESHOLD_MAX: u64 = 2 * WORTHWHILE;
const THRESHOLD_UNUSABLE: u64 = 1 << 30;

/// A shorter write that would have to be synced by itself goes to the launcher, which syncs many at once.
const SYNCED_MIN: usize = 64 << 10;

/// What came of trying to write directly.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Direct {
    /// The bytes are in the file.
    Written,
    /// They may not be: this machine does not have the file, or the write failed.
    Declined,
    /// The grant is an earlier process's.
    Inherited,
    /// Its [`LEASE`] is over.
    Expired,
}

/// The writes to one file since the rank's last event.
struct Burst {
    handle: Handle,
    events: u64,
    /// Since it began, or since the grant.
    bytes: u64,
    grant: Option<Grant>,
}

pub(super) struct Bursts {
    current: Option<Burst>,
    threshold: u64,
}

impl Bursts {
    pub const fn new() -> Bursts {
        Bursts { current: None, threshold: THRESHOLD_MIN }
    }
}

impl<L: Link> Client<L> {
    /// False if the write must go to the launcher.
    pub(super) fn write_directly(&mut self, handle: Handle, offset: u64, bytes: &[u8]) -> bool {
        let Some(events) = self.link.events() else { return false };
        if self.bursts.current.as_ref().is_none_or(|burst| (burst.handle, burst.events) != (handle, events)) {
            self.release(false);
            self.bursts.current = Some(Burst { handle, events, bytes: 0, grant: None });
        }
        let burst = self.bursts.current.as_mut().expect("just seen or made");
        burst.bytes += bytes.len() as u64;
        if burst.grant.is_none() && (burst.bytes < self.bursts.threshold || !self.ask_for_grant(handle, bytes.len())) {
            return false;
        }
        let burst = self.bursts.current.as_mut().expect("it has a grant");
        let Some(grant) = burst.grant.as_ref().filter(|it| !it.sync || bytes.len() >= SYNCED_MIN) else { return false };
        let done = self.link.write_directly(grant, offset, bytes);
        // Later bytes do not depend on that determinant.
        burst.events = self.link.events().unwrap_or(events);
        if done == Direct::Expired {
            self.release(false);
        } else if done != Direct::Written {
            let threshold = self.bursts.threshold;
            self.release(done == Direct::Inherited);
            self.bursts.threshold = if done == Direct::Inherited { threshold } else { unusable(threshold) };
        }
        done == Direct::Written
    }

    fn ask_for_grant(&mut self, handle: Handle, length: usize) -> bool {
        self.link.claim_next_grant();
        let events = self.link.events().unwrap_or_default();
        let Ok(Answer::Grant(grant)) = self.exchange(&Request::Grant { handle }) else {
            (self.bursts.current, self.bursts.threshold) = (None, unusable(self.bursts.threshold));
            return false;
        };
        self.bursts.current = Some(Burst { handle, events, bytes: length as u64, grant: Some(grant) });
        true
    }

    /// Ends the grant, if there is one.
    pub(super) fn release(&mut self, fence: bool) {
        let Some(Burst { handle, bytes, grant: Some(grant), .. }) =
            self.bursts.current.take_if(|it| it.grant.is_some())
        else {
            return;
        };
        let threshold = self.bursts.threshold;
        self.bursts.threshold = if bytes >= WORTHWHILE { THRESHOLD_MIN } else { THRESHOLD_MAX.min(2 * threshold) };
        self.link.end_grant();
        self.exchange(&Request::Release { handle, fence: fence.then_some(grant.inode) }).ok();
    }
}

fn unusable(threshold: u64) -> u64 {
    THRESHOLD_UNUSABLE.min(32 * threshold)
}
