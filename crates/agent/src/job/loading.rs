//! Reads spilled logs back on other threads, since no message moves while the event loop waits for a disk.

use bytes::Bytes;
use holdfast_protocol::io::host::Report;
use holdfast_protocol::{Offset, Stream};
use std::ops::Range;
use std::sync::mpsc::{Receiver, Sender, channel};

use super::Job;
use super::tapes::made;
use crate::mailbox::{JobNews, News};

/// What to load, and the news that follows.
type Load = (Vec<Bytes>, News);

#[derive(Default)]
pub(super) struct Loading {
    under_way: usize,
    /// A commit trims thousands of logs at once, so those reads share one thread.
    short_loads: Option<Sender<Load>>,
}

/// Asks the disk for all that are waiting before it waits for any.
fn load_in_batches(loads: &Receiver<Load>, report: impl Fn(News)) {
    for first in loads {
        let batch = Vec::from_iter([first].into_iter().chain(loads.try_iter()));
        batch.iter().flat_map(|(pieces, _)| pieces).for_each(|piece| holdfast_shm::begin_loading(piece));
        for (pieces, news) in batch {
            holdfast_shm::load(&pieces);
            report(news);
        }
    }
}

impl Job {
    /// How far the log can be read from `start` on. More is on its way if that is not far.
    pub(super) fn load(&mut self, stream: Stream, start: Offset) -> Offset {
        let (job, serial, mailbox) = (self.id, self.services.serial(), self.services.mailbox.clone());
        let (end, pieces) = self.logs.get_mut(&stream).expect("open").load(made(&self.arena), start, serial);
        if let Some(pieces) = pieces {
            self.loading.under_way += 1;
            holdfast_net::spawn(c"load", move || {
                holdfast_shm::load(&pieces);
                mailbox.send(News::Job(job, JobNews::Loaded(serial, stream)));
            });
        }
        end
    }

    /// Whether the `range` can be read. If not, it is on its way.
    pub(super) fn load_range(&mut self, stream: Stream, range: Range<Offset>) -> bool {
        let (serial, log) = (self.services.serial(), self.logs.get_mut(&stream).expect("open"));
        let (is_at_hand, pieces) = log.load_range(made(&self.arena), range, serial);
        if let Some(pieces) = pieces {
            let start_thread = || {
                let ((sender, loads), mailbox) = (channel(), self.services.mailbox.clone());
                holdfast_net::spawn(c"load", move || load_in_batches(&loads, |news| mailbox.send(news)));
                sender
            };
            let load = (pieces, News::Job(self.id, JobNews::Loaded(serial, stream)));
            let sent = self.loading.short_loads.get_or_insert_with(start_thread).send(load);
            assert!(sent.is_ok(), "the thread outlives its sender");
            self.loading.under_way += 1;
        }
        is_at_hand
    }

    pub(super) fn handle_loaded(&mut self, serial: u64, stream: Stream) {
        self.loading.under_way = self.loading.under_way.saturating_sub(1);
        if self.logs.get_mut(&stream).is_some_and(|log| log.handle_loaded(serial)) {
            self.reports.push_back(Report::Wrote(stream));
        }
    }

    pub(crate) fn is_loading(&self) -> bool {
        self.loading.under_way > 0
    }
}
