//! Making the checksums that a crashed rank's replay is held against, where its receivers read its logs in place.
//!
//! For long logs that takes more time than the event loop may stand still. So a thread does it, and the crash is reported afterwards.

use holdfast_protocol::frame::Digest;
use holdfast_protocol::host::Report;
use holdfast_protocol::pool::Crash;
use holdfast_protocol::{Rank, Stream};

use super::Job;
use super::tapes::made;
use crate::mailbox::{JobNews, News};

/// The protocol reads a log up to this length by itself.
const SHORT_LOG: u64 = 4 << 20;

impl Job {
    pub(super) fn report_crash(&mut self, rank: Rank, crash: Crash) {
        let arena = made(&self.arena).clone();
        let local =
            self.logs.iter().filter(|(stream, _)| stream.from == rank && self.processes.contains_key(&stream.to));
        let long =
            local.map(|(stream, log)| (*stream, log.head, log.head.available(&arena))).filter(|it| it.2 > SHORT_LOG);
        let logs: Vec<_> =
            long.map(|(stream, head, length)| (stream, head.offset, head.lend(&arena, length))).collect();
        if logs.is_empty() {
            return self.reports.push_back(Report::Crashed(rank, crash));
        }
        let (job, serial, mailbox) = (self.id, self.services.serial(), self.services.mailbox.clone());
        self.unreported_crashes.insert(rank, (serial, crash));
        holdfast_net::spawn(c"digest", move || {
            let digests = logs.iter().map(|(stream, start, pieces)| (*stream, arena.digests(*start, pieces)));
            mailbox.send(News::Job(job, JobNews::Digested(serial, digests.collect())));
        });
    }

    pub(super) fn handle_digested(&mut self, serial: u64, digests: Vec<(Stream, Vec<Digest>)>) {
        let Some((rank, (_, crash))) = self.unreported_crashes.extract_if(.., |_, (of, _)| *of == serial).next() else {
            return;
        };
        for (stream, digests) in digests {
            self.logs.entry(stream).and_modify(|log| log.digests = digests);
        }
        self.reports.push_back(Report::Crashed(rank, crash));
    }
}
