//! What a rank's follower is told, and what the two machines ask of their drivers for that (journal/followers.md).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::types::ids::*;

/// How far a follower, or the process that it follows, has come.
#[derive(Clone, Copy, Debug, Default)]
pub struct Position {
    /// The bytes that it has read since the snapshot.
    pub read: u64,
    /// Where a follower is in its journal.
    pub journal: Offset,
    /// How many choices it has passed, waits included.
    pub choices: u64,
    /// Counts the safe points that it has passed without a message or a choice, as the only rank of a job does.
    pub idle_points: u64,
    pub is_waiting: bool,
    /// Since the snapshot it has done what must not be done twice. A follower waits for the epoch instead, as it does at an
    /// outcome that it cannot replay.
    pub has_effect: bool,
}

/// The part of a driver that serves followers. One is started like any process, with [`Start::is_follower`](crate::io::host::Start).
pub trait Followers {
    /// Whether the rank is large enough to be worth one, and has done nothing that is yet to be saved.
    fn suits_follower(&self, rank: Rank) -> bool;
    /// Has a rank that stands at a snapshot keep all that it reads from there on. Turning that off also withdraws [`Self::halt`]:
    /// if that has not been reported yet it never is, and the rank goes on.
    fn tee_input(&mut self, rank: Rank, is_on: bool);
    /// The next pieces of that, up to about `most` bytes.
    fn take_input(&mut self, rank: Rank, most: u64) -> Vec<(Stream, Bytes)>;
    /// Asks such a rank for [`Report::Halted`](crate::io::host::Report).
    fn halt(&mut self, rank: Rank);
    /// Of a follower, or of a rank that is followed.
    fn position(&self, rank: Rank) -> Position;
    /// Adds to a follower's journal, in which so many `choices` are now known. It waits at the end until that `is_whole`.
    fn extend_replay(&mut self, rank: Rank, outcomes: &[u8], choices: u64, is_whole: bool);
    /// Makes a follower the rank's process. Only from now on are its outcomes collected.
    fn promote(&mut self, rank: Rank, epoch: Epoch);
}

/// From a follower's machine to the live rank's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum FollowerNews {
    /// So many bytes of input have come in all.
    Delivered(u64),
    /// Waiting would gain no more.
    Halt,
    /// It is gone, and no move has been proposed.
    Failed,
    /// From the launcher to the follower's machine instead: the user is told of it, so it may start.
    Announced,
}
