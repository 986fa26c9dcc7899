//! A process that is followed, or follows.

use bytes::Bytes;
use holdfast_protocol::io::followers::{Followers, Position};
use holdfast_protocol::io::host::{Processes, Report};
use holdfast_protocol::{Epoch, Rank, Stream};
use std::collections::VecDeque;

use super::process::State;
use super::{Chore, Wing};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Role {
    #[default]
    Alone,
    Followed,
    Following,
    /// A follower that has its whole journal.
    Finishing,
}

#[derive(Default)]
pub(crate) struct Following {
    pub role: Role,
    /// What a followed process has read, and has not been taken.
    input: VecDeque<(Stream, Bytes)>,
    read: u64,
    pub has_effect: bool,
    pub halt_wanted: bool,
}

impl Following {
    pub fn new(role: Role) -> Following {
        Following { role, ..Following::default() }
    }

    pub fn is_mute(&self) -> bool {
        matches!(self.role, Role::Following | Role::Finishing)
    }

    pub fn note_read(&mut self, stream: Stream, bytes: &[u8]) {
        self.read += bytes.len() as u64;
        self.input.extend((self.role == Role::Followed).then(|| (stream, Bytes::copy_from_slice(bytes))));
    }
}

impl Wing {
    fn following(&mut self, rank: Rank) -> &mut Following {
        &mut self.process(rank).following
    }
}

impl Followers for Wing {
    /// A quarter of the ranks pass for small ones.
    fn suits_follower(&self, rank: Rank) -> bool {
        let process = &self.processes[&rank];
        let is_large = !(process.image.toy.program.seed ^ u64::from(rank.0)).is_multiple_of(4);
        is_large && !process.demands.is_awaited && process.child.is_none()
    }

    fn tee_input(&mut self, rank: Rank, is_on: bool) {
        let Some(process) = self.processes.get_mut(&rank) else { return };
        assert!(!is_on || matches!(process.state, State::Halted | State::Killed), "rank {rank} has left its snapshot");
        process.following = Following::new(if is_on { Role::Followed } else { Role::Alone });
        if self.memory.reports.extract_if(.., |it| matches!(it, Report::Halted(of, _) if *of == rank)).count() > 0 {
            self.carry_on(rank);
        }
    }

    /// Only a few pieces at a time, so that a backlog builds up as it does behind a full window.
    fn take_input(&mut self, rank: Rank, _most: u64) -> Vec<(Stream, Bytes)> {
        let input = &mut self.following(rank).input;
        input.drain(..input.len().min(3)).collect()
    }

    fn halt(&mut self, rank: Rank) {
        assert_eq!(self.following(rank).role, Role::Followed);
        self.following(rank).halt_wanted = true;
        self.memory.woken.push(rank);
    }

    fn position(&self, rank: Rank) -> Position {
        let process = &self.processes[&rank];
        Position {
            read: process.following.read,
            journal: process.image.journal,
            choices: process.image.index,
            idle_points: process.image.toy.progress,
            is_waiting: process.state == State::Blocked,
            has_effect: process.following.has_effect,
        }
    }

    fn extend_replay(&mut self, rank: Rank, outcomes: &[u8], choices: u64, is_whole: bool) {
        let process = self.process(rank);
        assert_eq!(process.following.role, Role::Following);
        process.recorder.extend(outcomes, choices);
        process.following.role = if is_whole { Role::Finishing } else { Role::Following };
        self.memory.woken.push(rank);
    }

    fn promote(&mut self, rank: Rank, epoch: Epoch) {
        let process = self.process(rank);
        assert_eq!((std::mem::take(&mut process.following).role, process.epoch), (Role::Finishing, epoch));
        process.recorder.sequel_from = None;
        let (toy, progress) = (Box::new(process.image.toy.clone()), process.image.toy.progress);
        self.chores.extend([Chore::TookOver { rank, epoch, toy }, Chore::Started { rank, epoch, progress }]);
        self.memory.woken.push(rank);
    }
}
