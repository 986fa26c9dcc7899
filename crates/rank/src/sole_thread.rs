//! `MPI_THREAD_MULTIPLE`, for as long as only one thread has taken turns.
//!
//! Many programs ask for that level and call MPI from one thread, as mpi4py's do by default. There is then no order to keep,
//! so its turns take no index, and it may poll more or less often in a replay, as below that level ([`crate::poll_runs`]).
//! When a second thread comes, one record says how many turns the first has had since the last index. From then on each takes one.

use holdfast_shm::OutcomeHeader;

use crate::journal::Turn;
use crate::runtime::Runtime;

/// The kind of that record. It also ends a run of polls.
pub(crate) const SECOND_THREAD: u8 = 245;
/// The kind of a record that takes no index, and has the [`Turn::elapsed`] of the sole thread's next turn.
pub(crate) const ELAPSED: u8 = 244;

#[derive(Default)]
pub(crate) struct SoleThread {
    has_company: bool,
    /// An index, and how many turns the thread has had at it.
    turns: (u64, u64),
}

impl Runtime {
    #[inline]
    pub fn has_sole_thread(&self) -> bool {
        !self.sole_thread.has_company && self.journal.last_turn.is_some()
    }

    fn turns_at_index(&self) -> u64 {
        let (index, turns) = self.sole_thread.turns;
        if index == self.journal.index { turns } else { 0 }
    }

    /// The sole thread's turn, unless the replay has come to where a second thread did.
    pub fn sole_turn(&mut self) -> Option<Turn> {
        if !self.has_sole_thread() {
            return None;
        }
        let mut turns = [0; 8];
        if self.next_record() == Some(OutcomeHeader { index: self.journal.index, kind: SECOND_THREAD, length: 8 }) {
            self.peek_record(&mut turns);
            if u64::from_le_bytes(turns) <= self.turns_at_index() {
                self.read_replayed(&mut turns);
                self.end_sole_turns();
                return None;
            }
        }
        self.journal.last_turn
    }

    /// `turn` is what [`Self::sole_turn`] has just given.
    pub fn take_sole_turn(&mut self, turn: Turn) {
        self.sole_thread.turns = (self.journal.index, self.turns_at_index() + 1);
        let elapsed = self.elapsed.total();
        if elapsed != turn.elapsed && !self.has_more_to_replay() {
            self.journal.last_turn = Some(Turn { elapsed, ..turn });
            self.append(ELAPSED, &elapsed.to_le_bytes());
        }
    }

    pub fn replay_elapsed(&mut self, record: [u8; 4]) {
        let elapsed = u32::from_le_bytes(record);
        self.journal.last_turn.iter_mut().for_each(|turn| turn.elapsed = elapsed);
        self.elapsed.set(elapsed);
    }

    /// Only where there is nothing more to replay.
    pub fn admit_second_thread(&mut self) {
        self.record(SECOND_THREAD, &self.turns_at_index().to_le_bytes());
        self.end_sole_turns();
    }

    fn end_sole_turns(&mut self) {
        self.sole_thread.has_company = true;
        self.poll_runs.close();
    }
}
