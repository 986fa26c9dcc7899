//! Publishes the surviving ranks' last output and writes, if the job has ended without waiting for that.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use holdfast_files::Action;
use holdfast_protocol::cluster::Ending;
use holdfast_protocol::{JobId, Lane};

use super::Session;
use crate::fence::Guard;
use crate::lease::Writing;
use crate::unpublished::Unpublished;

const LOOK_AGAIN: Duration = Duration::from_millis(5);

impl Session {
    /// Returns the addresses of the machines that have not answered.
    pub(super) fn salvage_output(&mut self, ending: &Ending) -> Vec<String> {
        let is_cut_short = ending.may_precede_output() && !self.has_all_output;
        let Some((id, _)) = self.launcher.job().filter(|(_, job)| is_cut_short && job.launcher.1 == self.me) else {
            return Vec::new();
        };
        let Unpublished { pieces, warnings, silent } = self.fetch_unpublished(id);
        warnings.into_iter().for_each(|it| self.chronicle.warn(it));
        let (mut requests, _guard) = (BTreeMap::<u32, Vec<u8>>::new(), Guard::enter());
        for (stream, bytes) in
            [take(&mut self.shortage.requests), take(&mut self.tapes.arrivals), pieces].into_iter().flatten()
        {
            match stream.lane {
                Lane::Files => requests.entry(stream.from.0).or_default().extend(bytes),
                Lane::Stdout | Lane::Stderr => self.print(stream, bytes),
                _ => {}
            }
        }
        if self.files.keep_last_writes(requests) && !self.make_last_writes() {
            self.chronicle.warn("the ranks' last writes to files could not be made before the job's end".into());
        }
        silent
    }

    fn fetch_unpublished(&self, id: JobId) -> Unpublished {
        let mut known = self.arrived.clone();
        self.tapes.arrivals.iter().for_each(|(stream, it)| *known.entry(*stream).or_default() += it.len() as u64);
        let (pool, secret) = (self.launcher.pool(), &self.secret);
        self.keeping_lease(|| Unpublished::fetch(pool, secret, id, |it| known.get(&it).map_or(0, |it| *it)))
    }

    pub(super) fn keeping_lease<T: Send>(&self, wait: impl FnOnce() -> T + Send) -> T {
        std::thread::scope(|scope| {
            let thread = scope.spawn(wait);
            while !thread.is_finished() {
                self.renew_lease();
                std::thread::sleep(LOOK_AGAIN);
            }
            thread.join().expect("a panic aborts")
        })
    }

    /// Only while the lease lasts, since the files may then be another job's.
    fn make_last_writes(&mut self) -> bool {
        loop {
            self.renew_lease();
            let Some(writing) = Writing::begin().filter(|_| self.is_on_record()) else { return false };
            self.files.make_last_writes();
            match self.files.poll() {
                Some(Action::Commit) => {
                    drop(writing);
                    self.commit();
                }
                Some(Action::Notice(text)) => self.chronicle.warn(text),
                Some(Action::Stop(_) | Action::Failed(_)) => return false,
                Some(_) => {}
                None => return !self.files.has_last_writes(),
            }
        }
    }
}
