//! A rank's part in a live migration: it is followed, or is the follower (journal/followers.md).

use holdfast_shm::{Cursor, Note, Port, Role};
use std::sync::atomic::Ordering::{Acquire, SeqCst};
use std::time::Duration;

use crate::demands::IS_CAPTURED;
use crate::runtime::{Runtime, process_slot};
use crate::{heap, signals};

const LOOK_EVERY: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct Following {
    /// Where a rank that is followed copies all that it reads.
    tee: Option<Cursor>,
    pub halt_wanted: bool,
    /// This process was a follower when it last looked.
    pub is_follower: bool,
}

/// The caller is about to reach the world by another way than the rank's streams. A follower waits here for its epoch, and a
/// rank that is followed loses its follower, which would do the same again. Any thread may call this.
///
/// No safe point may come between this and the effect.
pub fn before_effect() {
    // The other threads of a restored process run before it has its process slot.
    let is_restoring = || IS_CAPTURED.load(Acquire) && crate::under_agent() && !crate::runtime::is_held_here();
    while is_restoring() || !IS_CAPTURED.load(Acquire) && process_slot().is_some_and(|it| !it.following.admits_effect())
    {
        let _ = rustix::thread::nanosleep(&LOOK_EVERY.try_into().expect("it is short"));
    }
}

/// Something has happened to the process that its follower would not learn of. A signal handler may call this.
pub(crate) fn note_unrepeatable() {
    let following = (!IS_CAPTURED.load(Acquire)).then(process_slot).flatten().map(|it| &it.following);
    following.filter(|it| it.role() == Role::Followed).inspect(|it| it.has_effect.store(true, SeqCst));
}

impl Runtime {
    pub fn set_tee(&mut self, tee: Option<Cursor>) {
        if let Some(left) = std::mem::replace(&mut self.following.tee, tee) {
            self.link.note_unheeded(&Note::Left(left.tape));
        }
        self.following.halt_wanted = false;
    }

    #[inline]
    pub fn note_input(&mut self, port: Port, bytes: &[u8]) {
        if self.following.tee.is_some() || self.following.is_follower {
            self.count_input(port, bytes);
        }
    }

    #[cold]
    fn count_input(&mut self, port: Port, bytes: &[u8]) {
        self.following.tee.iter_mut().for_each(|tee| tee.write_input(&self.link.arena, port, bytes));
        self.link.process_slot().following.read.fetch_add(bytes.len() as u64, SeqCst);
    }

    /// A safe point that nothing else would show to have been passed.
    pub fn idle_point(&mut self) {
        if self.following.tee.is_some() || self.following.is_follower {
            self.link.process_slot().following.idle_points.fetch_add(1, SeqCst);
        }
        self.safe_point();
    }

    /// Stands still with all threads, as at a snapshot, but makes no image.
    pub fn halt(&mut self) {
        self.record_repetitions();
        let halted = holdfast_image::with_others_stopped(heap::lock(), |has_pending_signals| {
            if has_pending_signals || signals::has_held() {
                note_unrepeatable();
            }
            self.stand_still(None, 0.0);
        });
        if halted.is_err() {
            note_unrepeatable();
        }
    }

    pub fn show_position(&self) {
        let following = &self.link.process_slot().following;
        following.journal.store(self.journal.offset, SeqCst);
        following.index.store(self.journal.index, SeqCst);
    }

    /// A follower must not find the end of its journal while that still grows.
    #[cold]
    pub fn await_journal(&mut self) {
        loop {
            self.show_position();
            let (arena, replay, index) = (&self.link.arena, self.link.ticket.replay, self.journal.index);
            let following = &self.link.process_slot().following;
            // In the opposite order of the agent's writes.
            let look = || (following.role(), following.polled.load(SeqCst), replay.available(arena));
            let may_go_on = |(role, polled, records)| role != Role::Following || index < polled || records > 0;
            let seen @ (role, polled, _) = look();
            if may_go_on(seen) {
                return (self.link.ticket.polled, self.following.is_follower) =
                    (polled, matches!(role, Role::Following | Role::Finishing));
            }
            self.link.note_waiting();
            self.link.process_slot().sleep(None, Duration::from_secs(1), || {
                self.link.call_agent();
                may_go_on(look())
            });
        }
    }

    /// Before a follower records anything, or passes a record that it should have found by looking ahead.
    #[cold]
    pub fn await_epoch(&mut self) {
        self.show_position();
        let process_slot = self.link.process_slot();
        while process_slot.following.is_mute() && !process_slot.following.admits_effect() {
            process_slot.sleep(None, Duration::from_secs(1), || !process_slot.following.is_mute());
        }
    }
}
