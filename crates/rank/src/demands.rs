//! Output commit by checkpoint: a rank that has done what no replay could repeat is saved before it next publishes anything.

use holdfast_shm::Demands;
use holdfast_shm::tree::Tree;
use std::sync::atomic::{AtomicBool, Ordering::Acquire};
use std::time::Duration;

use crate::link::CLOCK;
use crate::runtime::{Runtime, process_slot, recording, visit};

const LOOK_EVERY: Duration = Duration::from_millis(2);
/// Looks are counted and not timed, so that a pause of the job ends no wait.
const LOOKS_MAX: u32 = 30_000;
/// No wait begins once they have taken this share of the run, which counts as at least so many seconds.
const SHARE_OF_RUN: f64 = 0.05;
const SHORTEST_RUN: f64 = 60.0;

/// Set amid a snapshot. After a restore the other threads run before the process slot has its demands back.
pub(crate) static IS_CAPTURED: AtomicBool = AtomicBool::new(false);

#[inline]
fn demands() -> Option<&'static Demands> {
    process_slot().map(|process_slot| &process_slot.demands)
}

/// What the waits have cost. All are seconds, by the job's clock.
#[derive(Default)]
pub(crate) struct Waits {
    total: f64,
    /// No wait begins before this.
    next_at: f64,
    /// That after a snapshot has failed. It doubles with each failure in a row.
    pause: f64,
    /// This process has come by a move from one that did not replay. It counts as a replay until a roll call all the same.
    pub has_only_moved: bool,
}

/// Makes the rank take a checkpoint before it next sends, prints or uses a file. Any thread or signal handler may call this.
pub fn demand_checkpoint() {
    demands().inspect(|demands| demands.add());
}

/// Makes the rank's next checkpoint a saved one, without waiting for it. So no deferred replay comes past what the caller does.
pub fn demand_save() {
    demands().inspect(|demands| demands.add_without_wait());
}

/// Lets the rank go on without the checkpoint that has been demanded so far. Its next must still be a saved one.
pub fn withdraw_demands() {
    if let Some(demands) = demands().filter(|demands| demands.need_save()) {
        demands.meet(demands.count());
        demands.add_without_wait();
    }
}

/// Changes with each demand for a checkpoint, be it the rank's or its agent's.
pub fn checkpoint_demands() -> u32 {
    demands().map_or(0, Demands::last_urgent)
}

/// Waits until a checkpoint is saved that is later than every demand. It gives up after a minute, or if the snapshot fails.
///
/// It does not wait in a replay, while the rank has children, beyond 5% of the run, or on a thread that does not use MPI.
/// The demand then stays for the next call, or for an ordinary checkpoint.
#[inline]
pub fn await_demanded_checkpoint() {
    if recording() && (IS_CAPTURED.load(Acquire) || demands().is_some_and(Demands::are_unmet)) {
        wait_if_affordable();
    }
}

#[cold]
fn wait_if_affordable() {
    if !visit().link.process_slot().demands.are_unmet() {
        return;
    }
    let began = CLOCK.now();
    if !visit().may_wait(began) || holdfast_image::has_children() {
        return;
    }
    if Tree::own_orphan().is_some() {
        // A search takes longer than a send.
        visit().waits.next_at = began + LOOK_EVERY.as_secs_f64();
        return;
    }
    wait();
    let mut runtime = visit();
    // Otherwise this process was restored from that very checkpoint.
    if !runtime.may_be_repeating() {
        let (now, has_failed) = (CLOCK.now(), runtime.link.process_slot().demands.are_unmet());
        let pause = if has_failed { (2.0 * runtime.waits.pause).max(1.0) } else { 0.0 };
        runtime.waits =
            Waits { total: runtime.waits.total + (now - began), next_at: now + pause, pause, ..runtime.waits };
    }
}

impl Runtime {
    /// Whether no earlier process of this rank has got further.
    pub(crate) fn has_caught_up(&self) -> bool {
        self.waits.has_only_moved || !self.may_be_repeating()
    }

    /// A replay is not saved before it has caught up, so it would wait in vain.
    fn may_wait(&self, now: f64) -> bool {
        let is_affordable = now >= self.waits.next_at && self.waits.total < SHARE_OF_RUN * now.max(SHORTEST_RUN);
        is_affordable && self.link.ticket.journal.is_some() && self.has_caught_up() && self.can_snapshot()
    }
}

fn wait() {
    visit().link.process_slot().demands.set_awaited(true);
    visit().link.arena.doorbell().ring();
    for _ in 0..LOOKS_MAX {
        let mut runtime = visit();
        runtime.safe_point();
        if !runtime.link.process_slot().demands.are_awaited() {
            break;
        }
        drop(runtime);
        let _ = rustix::thread::nanosleep(&LOOK_EVERY.try_into().expect("it is short"));
    }
    visit().link.process_slot().demands.set_awaited(false);
}
