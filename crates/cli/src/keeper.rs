//! Ends the process that keeps a job's file locks, once the job cannot go on.

use std::time::{Duration, Instant};

use holdfast_protocol::MachineId;
use holdfast_wire::{decode, encode};

use crate::contact::{Contact, Sight};

const LOOK_AGAIN: Duration = Duration::from_secs(1);
/// A pool that is gone must not keep the user's next run from its files for good.
const SILENCE_MAX: Duration = Duration::from_secs(600);

/// What [`follow`] needs.
pub fn terms(contact: &Contact, submitter: MachineId) -> Vec<u8> {
    encode(&(&contact.addresses, &contact.secret, submitter))
}

pub fn follow(terms: &[u8], has_launcher: &dyn Fn() -> bool) {
    let Some((addresses, secret, submitter)) = decode::<(_, _, MachineId)>(terms) else { return };
    let (contact, mut heard_at) = (Contact { addresses, secret }, Instant::now());
    let mut sight = None::<Sight>;
    loop {
        let had_launcher = has_launcher();
        // Also beside a launcher, so that it knows the seats when the agents that were named have gone.
        let is_heard =
            sight.as_mut().is_some_and(|it| it.follow().is_ok()) || contact.look().map(|new| sight = Some(new)).is_ok();
        let is_over = |sight: &Sight| {
            sight.in_touch
                && sight.pool.jobs.values().all(|job| job.spec.submitter != submitter || job.ending.is_some())
        };
        let has_ended = !had_launcher && is_heard && sight.as_ref().is_some_and(is_over);
        if had_launcher || is_heard {
            heard_at = Instant::now();
        }
        if (has_ended || heard_at.elapsed() > SILENCE_MAX) && !has_launcher() {
            std::process::exit(0);
        }
        std::thread::sleep(LOOK_AGAIN);
    }
}
