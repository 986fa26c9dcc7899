//! Polls of a program that has threads. One may poll until the others are done, so a replay may poll more or less often.
//!
//! Each poll keeps its index, and a record stands at either end of a *run*: the polls between two sends, waits or outcomes.
//! A poll that a replay adds finds nothing and takes no index. Where it leaves a run early, the rest is passed over, and the
//! messages that those polls took are owed to the next waits and polls. Once two threads take turns, each poll is a turn instead.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::SeqCst;

use holdfast_protocol::io::limits::WINDOW;
use holdfast_shm::{OutcomeHeader, Port};
use rustix::thread::Pid;
use rustix::time::ClockId;

use crate::journal::{CHOICE, Past};
use crate::link::seconds;
use crate::runtime::Runtime;
use crate::sole_thread::SECOND_THREAD;
use crate::{deadlock, turns};

/// The kinds of those records. The first has the count of messages sent, since a send takes no index.
/// The second says whether an answer has ended the run, which the poll that takes a synchronous send makes.
const BEGINNING: u8 = 246;
const END: u8 = 247;
/// A replay that only adds polls for so many seconds is waiting for something that it did not wait for at first.
const PATIENCE: f64 = 600.0;
/// No pause between two counts for longer, since the whole process may have stood still.
const PAUSE_MAX: f64 = 1.0;
/// A thread has left its loop if it has stopped at so many looks, so many seconds apart.
const LOOKS: u32 = 20;
const LOOK_EVERY: f64 = 0.1;

#[derive(Default)]
pub(crate) struct PollRuns {
    pub is_open: bool,
    /// It has begun beyond the end of a replay's journal. An earlier process may have gone on there with uncounted waits alone.
    may_be_added: bool,
    /// From then on the count of polls may decide whether an operation is unfinished, which must not decide what takes an index.
    pub has_had_any: bool,
    pub sent: u64,
    /// The thread that polls, if the process has been restored. Otherwise it is taken to be the first.
    pub thread: Option<Pid>,
    pub owed: VecDeque<Port>,
    /// The next message is one of those, which were counted for the clocks where the first run had taken them.
    pub is_counted: bool,
    /// The index at which polls were last added: for how long, and when.
    added: (u64, f64, f64),
    /// The index at which that thread was last found to have stopped: how often in a row, and when.
    stopped: (u64, u32, f64),
}

impl PollRuns {
    pub fn close(&mut self) {
        self.has_had_any |= std::mem::take(&mut self.is_open);
        self.may_be_added = false;
    }
}

impl Runtime {
    /// Before a poll. False for one that a replay adds.
    #[inline]
    pub fn admit_poll(&mut self) -> bool {
        if !holdfast_image::has_started_threads() || turns::is_recorded().is_some() && !self.has_sole_thread() {
            return true;
        }
        let is_admitted = match self.next_record() {
            next if self.poll_runs.is_open => {
                next.is_none_or(|next| next.index != self.journal.index || !matches!(next.kind, END | SECOND_THREAD))
            }
            None if self.journal.index >= self.link.ticket.polled => {
                self.record(BEGINNING, &self.poll_runs.sent.to_le_bytes());
                (self.poll_runs.is_open, self.poll_runs.may_be_added) = (true, self.may_be_repeating());
                true
            }
            _ => self.enter_recorded_run(),
        };
        if !is_admitted {
            self.add_poll();
        }
        is_admitted
    }

    /// Whether a poll that is made afresh could take what an earlier process took only later.
    pub fn must_find_none(&mut self) -> bool {
        self.poll_runs.is_open
            && (self.poll_runs.may_be_added && self.may_be_repeating() || self.has_reading_to_repeat())
    }

    fn add_poll(&mut self) {
        let ((index, waited, at), now) = (self.poll_runs.added, seconds(ClockId::Monotonic));
        let waited = if index == self.journal.index { waited + (now - at).clamp(0.0, PAUSE_MAX) } else { 0.0 };
        self.poll_runs.added = (self.journal.index, waited, now);
        if waited > PATIENCE {
            self.diverged();
        }
        rustix::thread::sched_yield();
    }

    fn enter_recorded_run(&mut self) -> bool {
        let mut sent = [0; 8];
        if self.next_record() == Some(OutcomeHeader { index: self.journal.index, kind: BEGINNING, length: 8 }) {
            self.peek_record(&mut sent);
            if u64::from_le_bytes(sent) <= self.poll_runs.sent {
                self.read_replayed(&mut sent);
                self.poll_runs.is_open = true;
            }
        }
        self.poll_runs.is_open
    }

    /// Before a send, and before all that takes an index and is no poll.
    #[inline]
    pub fn end_polls(&mut self) {
        self.end_polls_by(false);
    }

    #[inline]
    pub fn end_polls_by(&mut self, is_answer: bool) {
        if self.poll_runs.is_open || holdfast_image::has_started_threads() && self.enter_recorded_run() {
            self.leave_run(is_answer);
        }
    }

    /// For a thread that has come to what no earlier process has done, and must wait for the end of the replay. A run in which
    /// the journal ends stays open, as it would in a first run.
    pub fn skip_polls(&mut self) {
        if (self.poll_runs.is_open || self.enter_recorded_run()) && self.pass_over_polls() {
            self.poll_runs.close();
        }
        self.publish_choices();
        self.notice_end_of_replay();
        // The program may take the owed messages only after the call that waits. Their arrival binds their senders as well.
        if !self.poll_runs.owed.is_empty() && !self.has_more_to_replay() && self.has_owed_messages() {
            self.link.process_slot().is_replaying.store(false, SeqCst);
        }
    }

    /// Whether the thread that polls has long been waiting for another, with no time limit, while none computes.
    pub fn has_stopped_polling(&mut self) -> bool {
        let ((index, looks, at), now) = (self.poll_runs.stopped, seconds(ClockId::Monotonic));
        if (at..at + LOOK_EVERY).contains(&now) {
            return false;
        }
        let thread = self.poll_runs.thread.unwrap_or_else(rustix::process::getpid);
        let is_blocked = index == self.journal.index && deadlock::is_blocked(thread);
        let looks = if is_blocked { looks + u32::from(deadlock::all_others_are_idle()) } else { 0 };
        self.poll_runs.stopped = (self.journal.index, looks, now);
        looks >= LOOKS
    }

    /// How many messages the first run took in the polls of this run that the replay has yet to make. An answer counts as
    /// one too, and the loop may have gone on in a run that follows it at once.
    pub fn messages_left_in_run(&mut self) -> u64 {
        let index = self.journal.index;
        if !self.poll_runs.is_open
            && self.next_record().is_none_or(|next| (next.index, next.kind) != (index, BEGINNING))
        {
            return 0;
        }
        let (arena, mut replay, mut messages) = (&self.link.arena, self.link.ticket.replay, 0);
        // Between two runs: the index at which the second must begin.
        let mut sequel = None;
        while replay.available(arena) > 0 {
            let header = OutcomeHeader::read(&mut replay, arena);
            let bytes = replay.read_to_vec(arena, header.length as usize);
            match header.kind {
                _ if sequel.is_some_and(|index| header.index > index) => break,
                BEGINNING => sequel = None,
                CHOICE if sequel.is_none() => messages += 1,
                END if bytes == [1] => (messages, sequel) = (messages + 1, Some(header.index + 1)),
                END | SECOND_THREAD => break,
                _ => {}
            }
        }
        messages
    }

    /// They must all be seen before any is read, so those that are missing get as much credit as a stream can have.
    fn has_owed_messages(&mut self) -> bool {
        let mut counts = BTreeMap::new();
        self.poll_runs.owed.iter().for_each(|port| *counts.entry(*port).or_insert(0) += 1);
        counts.into_iter().all(|(port, count)| {
            let has_them = self.ports.sources.find(port).is_some_and(|end| end.has(&self.link.arena, count));
            if !has_them {
                self.ask_for_credit(port, WINDOW);
            }
            has_them
        })
    }

    fn leave_run(&mut self, is_answer: bool) {
        self.poll_runs.close();
        if !self.pass_over_polls() {
            self.record(END, &[is_answer.into()]);
        }
    }

    /// False if the journal ends within the run.
    fn pass_over_polls(&mut self) -> bool {
        while let Some(next) = self.next_record() {
            if next.index > self.journal.index {
                self.journal.index = next.index;
            } else if next.kind == END {
                self.read_replayed(&mut [0]);
                return true;
            } else if next.kind == SECOND_THREAD {
                return true;
            } else if let Past::Chose(port) = self.past_choice() {
                self.poll_runs.owed.push_back(port);
                self.note_message();
            }
        }
        self.journal.index = self.journal.index.max(self.link.ticket.polled);
        false
    }

    /// Before a wait: [`Self::end_polls`], and then [`Self::owed_port`].
    #[inline]
    pub fn owed_after_polls(&mut self) -> Option<Port> {
        self.end_polls();
        self.owed_port()
    }

    /// The port of a message that one of the polls which were passed over has taken.
    #[inline]
    pub fn owed_port(&mut self) -> Option<Port> {
        self.poll_runs
            .owed
            .pop_front()
            .inspect(|_| (self.journal.awaits_message, self.poll_runs.is_counted) = (true, true))
    }
}
