//! Ends the process that keeps a job's file locks, once the job cannot go on.

use std::time::{Duration, Instant};

use holdfast_protocol::MachineId;
use holdfast_wire::{decode, encode};

use crate::contact::Contact;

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
    loop {
        std::thread::sleep(LOOK_AGAIN);
        if has_launcher() {
            heard_at = Instant::now();
            continue;
        }
        let mut has_ended = false;
        if let Ok(sight) = contact.look() {
            let goes_on = sight.pool.jobs.values().any(|job| job.spec.submitter == submitter && job.ending.is_none());
            (has_ended, heard_at) = (sight.in_touch && !goes_on, Instant::now());
        }
        if (has_ended || heard_at.elapsed() > SILENCE_MAX) && !has_launcher() {
            std::process::exit(0);
        }
    }
}
