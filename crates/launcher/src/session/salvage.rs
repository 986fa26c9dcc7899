//! Publishes the surviving ranks' last output and writes, if the job has ended without waiting for that.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use holdfast_files::Action;
use holdfast_protocol::cluster::Ending;
use holdfast_protocol::{JobId, Lane, Offset, Rank, Stream};

use super::Session;
use crate::fence::Guard;
use crate::lease::Writing;
use crate::unpublished::Unpublished;

const LOOK_AGAIN: Duration = Duration::from_millis(5);

/// What is left to do once the output is printed.
#[derive(Default)]
pub(super) struct Salvaged {
    /// The addresses of the machines that have not answered.
    pub silent: Vec<String>,
    /// And of those whose output is delivered, but for its printing.
    sources: Vec<String>,
    /// No machine has more.
    is_whole: bool,
}

impl Session {
    pub(super) fn salvage_output(&mut self, ending: &Ending) -> Salvaged {
        let is_cancelled = ending.code != 1;
        // A local pool is not told of a cancellation, and just ends.
        let is_cut_short = ending.may_precede_output() && !self.has_all_output && !(is_cancelled && self.owns_pool);
        let Some((id, _)) = self.launcher.job().filter(|(_, job)| is_cut_short && job.launcher.1 == self.me) else {
            // The machines cannot tell such an end from one that has cut the output short.
            let is_needless = ending.may_precede_output() && !is_cut_short && !self.owns_pool;
            let machines = self.launcher.pool().members.live.values().filter(|_| is_needless);
            let sources = machines.map(|it| it.spec.address.clone()).collect();
            return Salvaged { is_whole: !is_cut_short, sources, ..Salvaged::default() };
        };
        let Unpublished { pieces, ends, warnings, silent, sources, .. } = self.fetch_unpublished(id, is_cancelled);
        warnings.into_iter().for_each(|it| self.chronicle.warn(it));
        let (mut requests, _guard) = (BTreeMap::<u32, Vec<u8>>::new(), Guard::enter());
        let known = self.known_ends();
        for (stream, bytes) in
            [take(&mut self.shortage.requests), self.tapes.take_arrivals(), pieces].into_iter().flatten()
        {
            match stream.lane {
                Lane::Files => requests.entry(stream.from.0).or_default().extend(bytes),
                Lane::Stdout | Lane::Stderr => self.print(stream, bytes),
                _ => {}
            }
        }
        if self.files.keep_last_writes(requests) && self.files.are_last_files_unchanged() {
            self.make_last_writes();
        }
        let end = |rank| {
            [&ends, &known].into_iter().find_map(|it| it.get(&Stream::file_requests(Rank(rank))).copied()).unwrap_or(0)
        };
        self.renew_lease();
        // Whoever has cancelled the job takes this launcher to be done once its lease is over.
        let delivered = match Writing::begin().is_some() || !self.files.has_last_writes() {
            true => self.files.deliver_last_writes(id.0, end),
            false => Err(std::io::Error::other("this launcher has stood still or been cut off")),
        };
        match delivered {
            Ok(notices) => {
                notices.into_iter().for_each(|it| self.chronicle.warn(it));
                Salvaged { is_whole: silent.is_empty(), silent, sources }
            }
            Err(error) => {
                let advice = if self.owns_pool { "" } else { "; `holdfast attach` tries again" };
                self.chronicle.warn(format!("the ranks' last writes to files could not be made: {error}{advice}"));
                Salvaged { silent, ..Salvaged::default() }
            }
        }
    }

    /// For when the printers have finished. If they have failed, `attach` gets the output from the machines again.
    pub(super) fn release_output_of_machines(&mut self, Salvaged { sources, is_whole, .. }: Salvaged) {
        if let Some((id, _)) = self.launcher.job().filter(|_| self.unprinted.is_none()) {
            if is_whole {
                self.files.discard_last_writes_record();
            }
            Unpublished::release(&sources, &self.secret, id);
        }
    }

    fn known_ends(&self) -> BTreeMap<Stream, Offset> {
        let mut known = self.arrived.clone();
        self.tapes.arrivals().iter().for_each(|(stream, it)| *known.entry(*stream).or_default() += it.len() as u64);
        known
    }

    fn fetch_unpublished(&self, id: JobId, is_cancelled: bool) -> Unpublished {
        let (known, pool, secret) = (self.known_ends(), self.launcher.pool(), &self.secret);
        self.keeping_lease(|| {
            Unpublished::fetch(pool, secret, id, is_cancelled, |it| known.get(&it).map_or(0, |it| *it))
        })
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
    fn make_last_writes(&mut self) {
        loop {
            self.renew_lease();
            let Some(writing) = Writing::begin().filter(|_| self.is_on_record()) else { return };
            self.files.make_last_writes();
            match self.files.poll() {
                Some(Action::Commit) => {
                    drop(writing);
                    self.commit();
                }
                Some(Action::Notice(text)) => self.chronicle.warn(text),
                Some(Action::Stop(_) | Action::StopReplay(_) | Action::Failed(_)) | None => return,
                Some(_) => {}
            }
        }
    }
}
