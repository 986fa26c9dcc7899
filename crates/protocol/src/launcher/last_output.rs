//! How a launcher learns what it must publish before it ends its job (journal/bugs/e2-abort-drops-output.md).
//!
//! It asks each rank's machine where the rank's output ends. A rank that replays answers once it has done all that any other
//! has seen it do, so the answers cover whatever led to the job's end.

use std::collections::{BTreeMap, BTreeSet};

use super::Launcher;
use crate::cluster::Ending;
use crate::io::frame::{JobFrame, OutputEnds};
use crate::membership::context::Context;
use crate::types::ids::*;

const RETRY: Millis = 100;

/// Where the ranks' output ended when it was asked for.
pub struct LastOutput {
    /// In another layout a rank may have a new process, so all are asked afresh.
    pub(super) layout: View,
    ask_at: Millis,
    /// The ranks whose machines have yet to answer.
    pub awaited: BTreeSet<Rank>,
    /// The answers. The driver removes what it has published.
    pub ends: BTreeMap<Stream, Offset>,
    /// The ranks that have answered amid a replay. The first has ended there, so the others may never catch up.
    pub behind: BTreeSet<Rank>,
}

impl Launcher {
    /// Asks how much every rank has written, unless that is under way.
    pub fn last_output(&mut self) -> Option<&mut LastOutput> {
        let (layout, size) = self.job().map(|(_, job)| (job.layout, job.spec.size))?;
        Some(self.last_output.get_or_insert_with(|| LastOutput {
            layout,
            ask_at: 0,
            awaited: (0..size).map(Rank).collect(),
            ends: BTreeMap::new(),
            behind: BTreeSet::new(),
        }))
    }

    /// How a crash ends the job, once the driver has published the [`Self::last_output`]. If the crashed process's machine is
    /// lost before that, the rank gets another try.
    pub fn failing(&self) -> Option<&Ending> {
        let (rank, epoch, ending) = self.failing.as_ref()?;
        (self.job()?.1.locate(*rank)?.0 == *epoch).then_some(ending)
    }
}

impl LastOutput {
    pub(super) fn ask(&mut self, context: &mut Context) {
        if self.ask_at <= context.now {
            self.ask_at = context.now + RETRY;
            let (job, layout, at_once) = (context.job, self.layout, !self.behind.is_empty());
            for (rank, (epoch, machine)) in self.awaited.iter().filter_map(|rank| Some((*rank, job.locate(*rank)?))) {
                context.send(machine, JobFrame::QueryOutput { rank, epoch, layout, at_once });
            }
        }
    }

    pub(super) fn handle_ends(&mut self, OutputEnds { rank, layout, ends, is_behind }: OutputEnds) {
        if layout == self.layout && self.awaited.remove(&rank) {
            self.ends.extend(Lane::OUTPUT.map(|lane| Stream::to_launcher(rank, lane)).into_iter().zip(ends));
            self.behind.extend(is_behind.then_some(rank));
        }
    }
}
