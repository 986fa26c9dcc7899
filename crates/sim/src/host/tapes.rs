//! Logs and inboxes. Any use of a byte that is not there stops the run.

use bytes::Bytes;
use holdfast_protocol::io::host::{Report, Tapes};
use holdfast_protocol::io::limits::{CreditLimits, WINDOW};
use holdfast_protocol::{Offset, Rank, Stream};
use std::collections::BTreeMap;
use std::ops::Range;

use super::connections::Direct;

#[derive(Clone, Default)]
pub(crate) struct Tape {
    pub start: Offset,
    pub bytes: Vec<u8>,
}

impl Tape {
    pub fn end(&self) -> Offset {
        self.start + self.bytes.len() as u64
    }

    pub fn slice(&self, stream: Stream, range: Range<Offset>) -> &[u8] {
        let held = self.start..self.end();
        assert!(held.start <= range.start && range.end <= held.end, "{stream:?} holds {held:?}, but not {range:?}");
        &self.bytes[(range.start - self.start) as usize..(range.end - self.start) as usize]
    }

    fn trim(&mut self, before: Offset) {
        self.bytes.drain(..(before - self.start) as usize);
        self.start = before;
    }
}

#[derive(Clone, Default)]
pub(crate) struct Log {
    pub tape: Tape,
    watched: bool,
    /// The protocol knows of it.
    pub reported: bool,
}

#[derive(Default)]
pub(crate) struct Inbox {
    pub tape: Tape,
    shared: bool,
    read: Offset,
    report_at: Option<Offset>,
    credit: Offset,
}

/// One job's streams on one node.
#[derive(Default)]
pub(crate) struct Memory {
    pub logs: BTreeMap<Stream, Log>,
    pub inboxes: BTreeMap<Stream, Inbox>,
    pub direct: Direct,
    /// Not yet handed to the protocol.
    pub reports: Vec<Report>,
    /// Ranks that have something new to read.
    pub woken: Vec<Rank>,
    /// What was delivered, with the address of the bytes, which tells the frame that they came in.
    pub delivered: Vec<(Stream, *const u8)>,
}

impl Memory {
    pub fn open_log(&mut self, stream: Stream, tape: Tape) {
        assert!(
            self.logs.insert(stream, Log { tape, watched: false, reported: true }).is_none(),
            "{stream:?} had a log"
        );
    }

    pub fn write(&mut self, stream: Stream, at: Offset, bytes: &[u8]) {
        self.append(stream, at, bytes, true);
    }

    pub fn append(&mut self, stream: Stream, at: Offset, bytes: &[u8], announced: bool) {
        let log = self.logs.entry(stream).or_insert(Log { tape: Tape::default(), watched: true, reported: false });
        assert_eq!(log.tape.end(), at, "the log of {stream:?} does not end where its writer is");
        log.tape.bytes.extend_from_slice(bytes);
        if announced && std::mem::take(&mut log.watched) {
            self.reports.push(Report::Wrote(stream));
        }
        if self.inboxes.get(&stream).is_some_and(|inbox| inbox.shared) {
            self.woken.push(stream.to);
        }
    }

    /// All that can be read from `at` on.
    pub fn unread(&self, stream: Stream, at: Offset) -> &[u8] {
        let Some(inbox) = self.inboxes.get(&stream) else { return &[] };
        let tape = if inbox.shared { &self.logs[&stream].tape } else { &inbox.tape };
        if at < tape.end() || inbox.shared {
            tape.slice(stream, at..tape.end().max(at))
        } else {
            self.direct.unread(stream, at)
        }
    }

    pub fn has_read(&mut self, stream: Stream, to: Offset) {
        let Some(inbox) = self.inboxes.get_mut(&stream).filter(|inbox| inbox.read < to) else { return };
        let (from, on_tape) =
            (std::mem::replace(&mut inbox.read, to), if inbox.shared { to } else { to.min(inbox.tape.end()) });
        if !inbox.shared {
            inbox.tape.trim(on_tape);
        }
        if inbox.report_at.take_if(|at| *at <= on_tape).is_some() {
            self.reports.push(Report::Consumed(stream));
        }
        if on_tape < to {
            self.has_read_directly(stream, from.max(on_tape)..to);
        }
    }

    /// Stops the run if the senders on other machines, whose windows are tiny, have been granted more than the `limits`.
    pub fn check_credit(&mut self, stream: Stream, credit: Offset, limits: CreditLimits) {
        self.inbox(stream).credit = credit;
        let windows = self.inboxes.values().map(|inbox| inbox.credit.saturating_sub(inbox.read));
        let granted: u64 = windows.filter(|it| *it < WINDOW / 2).map(|it| it.saturating_sub(limits.least)).sum();
        assert!(granted <= limits.pool, "{granted} bytes are granted from a pool of {}", limits.pool);
    }

    pub fn log_bytes(&self) -> u64 {
        self.logs.values().map(|log| log.tape.bytes.len() as u64).sum()
    }

    fn log(&mut self, stream: Stream) -> &mut Log {
        self.logs.get_mut(&stream).unwrap_or_else(|| panic!("{stream:?} has no log"))
    }

    fn inbox(&mut self, stream: Stream) -> &mut Inbox {
        self.inboxes.get_mut(&stream).unwrap_or_else(|| panic!("{stream:?} has no inbox"))
    }
}

impl Tapes for Memory {
    fn log_end(&mut self, stream: Stream) -> Offset {
        self.log(stream).tape.end()
    }

    fn watch_log(&mut self, stream: Stream) {
        self.log(stream).watched = true;
    }

    fn read_log(&mut self, stream: Stream, range: Range<Offset>) -> Bytes {
        Bytes::copy_from_slice(self.log(stream).tape.slice(stream, range))
    }

    fn trim_log(&mut self, stream: Stream, before: Offset) {
        self.log(stream).tape.trim(before);
    }

    fn close_log(&mut self, stream: Stream) {
        let log = self.logs.remove(&stream).unwrap_or_else(|| panic!("{stream:?} has no log"));
        if let Some(inbox) = self.inboxes.get_mut(&stream).filter(|inbox| inbox.shared) {
            (inbox.tape, inbox.shared) = (log.tape, false);
        }
    }

    fn open_inbox(&mut self, stream: Stream, at: Offset) {
        let inbox = Inbox { tape: Tape { start: at, bytes: Vec::new() }, read: at, ..Inbox::default() };
        let is_passed = |earlier: Inbox| !earlier.shared && earlier.tape.end() < at && earlier.read == at;
        assert!(self.inboxes.insert(stream, inbox).is_none_or(is_passed), "{stream:?} had an inbox");
    }

    fn deliver(&mut self, stream: Stream, bytes: &[u8]) {
        let inbox = self.inbox(stream);
        assert!(!inbox.shared, "{stream:?} is read in place");
        inbox.tape.bytes.extend_from_slice(bytes);
        self.woken.push(stream.to);
        self.delivered.push((stream, bytes.as_ptr()));
    }

    fn read_inbox(&mut self, stream: Stream, range: Range<Offset>) -> Bytes {
        Bytes::copy_from_slice(self.inbox(stream).tape.slice(stream, range))
    }

    fn share(&mut self, stream: Stream) {
        let end = self.log_end(stream);
        let inbox = self.inbox(stream);
        assert!(!inbox.shared && end >= inbox.tape.end(), "the log of {stream:?} cannot stand in for its inbox");
        inbox.shared = true;
        self.woken.push(stream.to);
    }

    fn consumed(&mut self, stream: Stream, report_after: u64) -> Offset {
        let inbox = self.inbox(stream);
        inbox.report_at = Some(inbox.read + report_after);
        inbox.read
    }

    fn close_inbox(&mut self, stream: Stream) {
        assert!(self.inboxes.remove(&stream).is_some(), "{stream:?} has no inbox");
    }
}
