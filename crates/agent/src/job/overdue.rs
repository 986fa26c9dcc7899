//! Interrupts a rank that computes on and on while its snapshot is wanted (journal/saving-anywhere.md).

use holdfast_image_format::stop_signal::{self, OVERDUE, STOP_SIGNAL, Sighting};
use holdfast_protocol::Millis;

use super::Job;
use super::signals::Disposition;
use crate::idleness::{is_runnable, user_time};

/// The processor time for which a rank may compute before it is interrupted. A snapshot at a call is better, since it meets those
/// of the rank's peers. There is no use in waiting for one if the last did not come.
const PATIENCE: Millis = 2_000;
const PATIENCE_AGAIN: Millis = 100;

/// The wait for one process's snapshot.
#[derive(Default)]
pub(super) struct SnapshotWait {
    is_waiting: bool,
    /// Its processor time at the first look.
    computed: Option<Millis>,
    is_overdue: bool,
    was_overdue: bool,
}

impl SnapshotWait {
    pub fn begin(&mut self) {
        if !self.is_waiting {
            *self = SnapshotWait { is_waiting: true, was_overdue: self.is_overdue, ..SnapshotWait::default() };
        }
    }

    pub fn end(&mut self) {
        self.is_waiting = false;
    }

    fn look(&mut self, computed: Millis) -> bool {
        let patience = if self.was_overdue { PATIENCE_AGAIN } else { PATIENCE };
        self.is_overdue = computed >= *self.computed.get_or_insert(computed) + patience;
        self.is_overdue
    }
}

impl Job {
    /// A rank that is found in glibc or in our library goes on, so this is repeated. One that sleeps is left alone.
    pub(super) fn interrupt_overdue_ranks(&mut self) {
        let Some(arena) = &self.arena else { return };
        for process in self.processes.values_mut().filter(|process| process.snapshot_wait.is_waiting) {
            let (Some(pid), slot) = (process.running_as(), arena.process_slot(process.process_slot)) else { continue };
            if user_time(pid).is_some_and(|computed| process.snapshot_wait.look(computed))
                && Disposition::of(pid, slot, STOP_SIGNAL).runs_handler()
                && is_runnable(pid)
            {
                let pid = pid as i32;
                slot.interruptions.interrupt(|| _ = stop_signal::send(pid, pid, Sighting::NONE, OVERDUE, 0));
            }
        }
    }
}
