//! The results of the calls by which a rank hears from its children.
//!
//! They become one record, and only once the last child has ended. So a replay either has them all, or is free to run the children anew.

use holdfast_files::wire::{frame, script};
use libc::{c_int, c_long, pid_t};
use rustix::io::{Errno, Result};
use std::collections::VecDeque;

use crate::files::this_thread;

/// All replicas keep it in memory. Children that say more than this are followed by a checkpoint.
pub(super) const BYTES_MAX: usize = 1 << 20;

/// A call's result, and the bytes that it gave.
pub(super) type Observation = (Result<usize>, Vec<u8>);
/// The call and its descriptor, with the result as the kernel gives it.
type Entry = (c_long, c_int, isize, Vec<u8>);

pub(super) struct Transcript {
    /// The order of other threads' calls would not repeat.
    pub thread: usize,
    /// On a replay, the processes that have ended at once in the children's places. They bar snapshots as those did.
    pub stand_ins: Vec<pid_t>,
    /// On a replay, whether a pipe has had another number than at first, as happens where other threads open files.
    is_renumbered: bool,
    state: State,
}

enum State {
    Writing { key: u64, entries: Vec<Entry>, size: usize },
    Reading(VecDeque<Entry>),
    GivenUp,
}

impl Transcript {
    pub fn begin(key: u64, is_whole: bool) -> Transcript {
        let state = if is_whole { State::Writing { key, entries: Vec::new(), size: 0 } } else { State::GivenUp };
        Transcript { thread: this_thread(), stand_ins: Vec::new(), is_renumbered: false, state }
    }

    pub fn read(record: &[u8]) -> Transcript {
        Transcript {
            state: State::Reading(script::receive(record).expect("we made it")),
            ..Transcript::begin(0, false)
        }
    }

    pub fn is_whole(&self) -> bool {
        !matches!(self.state, State::GivenUp)
    }

    pub fn is_replay(&self) -> bool {
        matches!(self.state, State::Reading(_)) && self.thread == this_thread()
    }

    /// Only a checkpoint can now keep the children from running again.
    pub fn give_up(&mut self) {
        if matches!(self.state, State::Writing { .. }) {
            self.state = State::GivenUp;
        }
        if !self.is_whole() {
            holdfast_rank::demand_checkpoint();
        }
    }

    /// None unless this is a replay, and then none within if that has made another call than the first run.
    pub fn replay(&mut self, call: c_long, argument: c_int) -> Option<Option<Observation>> {
        let (true, State::Reading(entries)) = (self.is_replay(), &mut self.state) else { return None };
        let next = entries.pop_front().filter(|(recorded, number, _, bytes)| {
            self.is_renumbered |= *number != argument;
            // For these only the number tells which pipe is meant. For the others the program's order of calls does.
            let needs_number = call == libc::SYS_select || call == libc::SYS_splice && !bytes.is_empty();
            *recorded == call && (!self.is_renumbered || holdfast_rank::has_started_threads() && !needs_number)
        });
        Some(next.map(|(_, _, result, bytes)| {
            (usize::try_from(result).map_err(|_| Errno::from_raw_os_error(-result as i32)), bytes)
        }))
    }

    pub fn add(&mut self, call: c_long, argument: c_int, (result, bytes): &Observation) {
        let State::Writing { entries, size, .. } = &mut self.state else { return };
        *size += bytes.len() + 8;
        if *size > BYTES_MAX || self.thread != this_thread() {
            return self.give_up();
        }
        let result = result.map_or_else(|error| -error.raw_os_error() as isize, |value| value as isize);
        entries.push((call, argument, result, bytes.clone()));
    }

    pub fn end(self) {
        if let State::Writing { key, entries, .. } = self.state {
            holdfast_rank::leave_record(key, &frame(&entries));
        }
    }
}
