//! When a job is over, and with which code.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use holdfast_protocol::cluster::Ending;
use holdfast_protocol::io::host::Exit;
use holdfast_protocol::{Lane, Offset, Rank};

/// After an abort, the time that other ranks get to say why. It is usually rank 0 that prints the complaint.
const LAST_WORDS: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Exits {
    arriving: BTreeMap<Rank, Vec<u8>>,
    /// Ranks that have ended, with output still on its way.
    pub unpublished: BTreeMap<Rank, Exit>,
    /// Those of which all has come.
    pub done: BTreeSet<u32>,
    /// The lowest rank with a code other than 0.
    failed: Option<(Rank, i32)>,
    aborted: Option<(Ending, Instant)>,
    crashed: Option<(Ending, Instant)>,
}

/// Whether all ranks have exited after `MPI_Finalize`, with whatever codes.
pub fn has_run_to_its_end(Ending { code, reason, .. }: &Ending) -> bool {
    *code == 0 || reason.as_ref().is_some_and(|reason| reason.ends_with(&exited_with(*code)))
}

fn exited_with(code: i32) -> String {
    format!("exited with code {code}")
}

impl Exits {
    pub fn feed(&mut self, rank: Rank, bytes: &[u8]) {
        let arriving = self.arriving.entry(rank).or_default();
        arriving.extend_from_slice(bytes);
        if let Some(exit) = holdfast_wire::decode(arriving) {
            self.arriving.remove(&rank);
            self.unpublished.insert(rank, exit);
        }
    }

    /// Ticks off the ranks whose streams are all published to their ends.
    pub fn settle(&mut self, published: impl Fn(Rank, Lane) -> Offset, now: Instant) {
        let complete =
            |rank: &Rank, exit: &mut Exit| exit.ends.iter().all(|&(lane, end)| published(*rank, lane) >= end);
        for (rank, Exit { code, abort, .. }) in self.unpublished.extract_if(.., complete) {
            self.done.insert(rank.0);
            if code != 0 && self.failed.is_none_or(|(lowest, _)| rank < lowest) {
                self.failed = Some((rank, code));
            }
            if abort.is_some() {
                self.aborted.get_or_insert((Ending::new(code, abort), now + LAST_WORDS));
            }
        }
    }

    /// The job is cut short as by an abort.
    pub fn fail(&mut self, ending: Ending, now: Instant) {
        self.aborted.get_or_insert((ending, now + LAST_WORDS));
    }

    /// Likewise, for as long as a rank has crashed for the last time.
    pub fn follow_crash(&mut self, ending: Option<&Ending>, now: Instant) {
        self.crashed = ending.map(|ending| self.crashed.take().unwrap_or_else(|| (ending.clone(), now + LAST_WORDS)));
    }

    pub fn is_aborted(&self) -> bool {
        self.aborted.is_some() || self.crashed.is_some()
    }

    /// How the job ends, if it is time. `served` says that no file request is outstanding.
    pub fn ending(&self, size: u32, served: bool, now: Instant) -> Option<Ending> {
        let all = self.done.len() == size as usize && served;
        match self.aborted.as_ref().or(self.crashed.as_ref()) {
            Some((ending, due)) => (all || now >= *due).then(|| ending.clone()),
            None => all.then(|| match self.failed {
                Some((rank, code)) => Ending::new(code, Some(format!("rank {rank} {}", exited_with(code)))),
                None => Ending::new(0, None),
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn exit(code: i32, abort: Option<&str>, stdout: Offset) -> Vec<u8> {
        holdfast_wire::encode(&Exit { code, abort: abort.map(String::from), ends: vec![(Lane::Stdout, stdout)] })
    }

    #[test]
    fn a_job_ends_only_when_all_output_is_published() {
        let (mut exits, now) = (Exits::default(), Instant::now());
        exits.feed(Rank(1), &exit(3, None, 0));
        exit(0, None, 300).chunks(1).for_each(|byte| exits.feed(Rank(0), byte));
        exits.settle(|_, _| 299, now);
        assert_eq!(exits.ending(2, true, now), None);
        exits.settle(|_, _| 300, now);
        assert_eq!(exits.ending(2, false, now), None);
        assert_eq!(exits.ending(2, true, now), Some(Ending::new(3, Some("rank 1 exited with code 3".into()))));
    }

    #[test]
    fn an_abort_waits_for_its_own_output_but_not_for_other_ranks() {
        let (mut exits, now) = (Exits::default(), Instant::now());
        exits.feed(Rank(1), &exit(7, Some("no input"), 10));
        exits.settle(|_, _| 0, now);
        assert_eq!(exits.ending(4, true, now + LAST_WORDS), None);
        exits.settle(|_, _| 10, now);
        assert_eq!(exits.ending(4, true, now + LAST_WORDS).map(|ending| ending.code), Some(7));
    }
}
