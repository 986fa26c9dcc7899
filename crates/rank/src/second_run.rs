//! Where the second run of a deferred replay ends (`protocol/src/local_rank/deferred_replay.rs`).
//!
//! It only writes a stretch of its rank's logs again. The write that completes that stretch never returns, and keeps the runtime.
//! So no thread sends, records, uses a file or starts a child any more, and the process stays behind its parked rank.

use holdfast_protocol::Offset;
use holdfast_shm::{Note, Port};
use std::time::Duration;

use crate::runtime::Runtime;

/// The agent takes a rank that is not seen to wait for one that computes.
const SHOW_WAIT_EVERY: Duration = Duration::from_millis(500);

impl Runtime {
    /// For a process that has just joined or been restored.
    pub fn read_gaps(&mut self) {
        let Some(mut tape) = self.link.ticket.stops_at else { return };
        let ends: Vec<(Port, Offset)> = tape.collect(&self.link.arena).expect("the agent has posted them");
        self.gaps = ends.into_iter().filter(|(port, end)| self.written(*port) < *end).collect();
        if self.gaps.is_empty() {
            self.stand_still_for_good();
        }
    }

    /// Must follow each write to a log.
    #[inline]
    pub fn stop_if_gaps_are_filled(&mut self, port: Port) {
        if !self.gaps.is_empty() {
            self.follow_gap(port);
        }
    }

    fn written(&self, port: Port) -> Offset {
        self.ports.logs.find(port).map_or(0, |end| end.offset)
    }

    #[cold]
    fn follow_gap(&mut self, port: Port) {
        if self.gaps.get(&port).is_some_and(|end| self.written(port) >= *end) {
            self.gaps.remove(&port);
        }
        if self.gaps.is_empty() {
            self.end_bursts();
            self.link.note(&Note::Wrote(port));
            self.stand_still_for_good();
        }
    }

    fn stand_still_for_good(&mut self) -> ! {
        // No handler of the program's may take this thread back to it.
        let all = u64::MAX;
        // SAFETY: the call reads a set of eight bytes, and is given no place for the old one.
        unsafe { libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_BLOCK, &raw const all, 0usize, 8usize) };
        self.snapshots_barred = true;
        loop {
            self.link.note_waiting();
            self.link.process_slot().sleep(None, SHOW_WAIT_EVERY, || self.link.has_mail());
            self.safe_point();
        }
    }
}
