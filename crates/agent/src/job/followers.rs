//! Feeding a follower, and keeping the input of a rank that is followed.

use bytes::Bytes;
use holdfast_protocol::io::followers::{Followers, Position};
use holdfast_protocol::io::host::Report;
use holdfast_protocol::{Epoch, Rank, Stream};
use holdfast_shm::{Arena, Cursor, Mail, Pressure, Role};
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use super::Job;
use super::process::Process;
use super::tapes::made;

/// A smaller rank moves in a few milliseconds.
const WORTH_A_FOLLOWER: u64 = 4 << 20;
/// A rank that has had an effect within this time is likely to have another, and its image would then travel twice.
const WITHOUT_EFFECT: Duration = Duration::from_secs(10);

/// The input of a rank that is followed.
pub(super) struct Tee {
    pub head: Cursor,
    /// Its demands for a checkpoint before that.
    demands: u32,
}

impl Process {
    pub fn note_effects(&mut self, arena: &Arena) {
        let following = &arena.process_slot(self.process_slot).following;
        if following.role() == Role::Alone && following.has_effect.swap(false, SeqCst) {
            self.effect_at = Some(Instant::now());
        }
    }
}

impl Job {
    fn process_and_arena(&mut self, rank: Rank) -> (&mut Process, &Arena) {
        (self.processes.get_mut(&rank).expect("started"), made(&self.arena))
    }
}

impl Followers for Job {
    fn suits_follower(&self, rank: Rank) -> bool {
        let process = &self.processes[&rank];
        let slot = made(&self.arena).process_slot(process.process_slot);
        process.private_bytes().is_some_and(|bytes| bytes >= WORTH_A_FOLLOWER)
            // Without the seccomp filter, a call without libc would be made twice.
            && self.runnable.as_ref().is_some_and(|it| !it.program.allows_unsupervised)
            && process.effect_at.is_none_or(|at| at.elapsed() > WITHOUT_EFFECT)
            && !(slot.following.has_effect.load(SeqCst) || slot.demands.are_unmet())
    }

    fn tee_input(&mut self, rank: Rank, is_on: bool) {
        let Some((process, arena)) = self.processes.get_mut(&rank).zip(self.arena.as_ref()) else { return };
        let process_slot = arena.process_slot(process.process_slot);
        let tee = is_on.then(|| Tee { head: Cursor::new_tape(arena, 0), demands: process_slot.demands.count() });
        if is_on {
            process_slot.following.begin(Role::Followed)
        } else {
            process_slot.following.set_role(Role::Alone)
        }
        process.post(arena, &Mail::Tee(tee.as_ref().map(|tee| tee.head)));
        if let Some(at) = self.reports.iter().position(|it| matches!(it, Report::Halted(of, _) if *of == rank)) {
            self.reports.remove(at);
            process.post(arena, &Mail::CarryOn);
        }
        self.abandoned.extend(std::mem::replace(&mut process.tee, tee).map(|tee| (tee.head.tape, (rank, tee.head))));
    }

    fn take_input(&mut self, rank: Rank, most: u64) -> Vec<(Stream, Bytes)> {
        let (process, arena) = self.process_and_arena(rank);
        let head = &mut process.tee.as_mut().expect("it is followed").head;
        let (mut cursor, mut input) = (*head, Vec::<(Stream, Vec<u8>)>::new());
        while let Some((port, bytes)) = (cursor.offset < head.offset + most).then(|| cursor.read_input(arena)).flatten()
        {
            let stream = Stream { from: Rank(port.peer), to: rank, lane: port.lane };
            match input.last_mut().filter(|(last, _)| *last == stream) {
                Some((_, earlier)) => earlier.extend(bytes),
                None => input.push((stream, bytes)),
            }
        }
        head.trim(arena, cursor.offset);
        input.into_iter().map(|(stream, bytes)| (stream, bytes.into())).collect()
    }

    fn halt(&mut self, rank: Rank) {
        tracing::debug!("rank {rank} is to halt for its follower");
        let (process, arena) = self.process_and_arena(rank);
        process.post(arena, &Mail::Halt);
    }

    fn position(&self, rank: Rank) -> Position {
        let (process, arena) = (&self.processes[&rank], made(&self.arena));
        let slot = arena.process_slot(process.process_slot);
        let (following, is_demanded) =
            (&slot.following, process.tee.as_ref().is_some_and(|it| it.demands != slot.demands.count()));
        Position {
            read: following.read.load(SeqCst),
            journal: following.journal.load(SeqCst),
            choices: following.index.load(SeqCst).max(slot.choices.latest()).max(slot.waits.latest()),
            idle_points: following.idle_points.load(SeqCst),
            is_waiting: slot.is_asleep(),
            has_effect: following.has_effect.load(SeqCst) || is_demanded,
        }
    }

    fn extend_replay(&mut self, rank: Rank, outcomes: &[u8], choices: u64, is_whole: bool) {
        let (process, arena) = self.process_and_arena(rank);
        let end = process.replay_end.as_mut().expect("it is a follower");
        end.write(arena, outcomes, Pressure::Spill);
        end.publish(arena);
        (process.journal_end, process.determinants) = (process.journal_end + outcomes.len() as u64, choices);
        let following = &arena.process_slot(process.process_slot).following;
        following.polled.store(choices, SeqCst);
        if is_whole {
            tracing::debug!("the follower of rank {rank} has its whole journal");
            following.set_role(Role::Finishing);
        }
        process.process_slot.wake(arena);
    }

    fn promote(&mut self, rank: Rank, epoch: Epoch) {
        tracing::debug!("the follower of rank {rank} takes over");
        let (process, arena) = self.process_and_arena(rank);
        process.replay_end = None;
        arena.process_slot(process.process_slot).epoch.store(epoch.0, SeqCst);
        // It may only have waited to record an outcome. For an effect it asks again.
        let following = &arena.process_slot(process.process_slot).following;
        following.has_effect.store(false, SeqCst);
        following.set_role(Role::Alone);
        process.post(arena, &Mail::Promoted);
    }
}
