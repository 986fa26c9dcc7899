//! Keeps the open files that other processes have removed, of which the launcher hears nothing.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use super::nameless::{Name, is_nameless};
use super::open_files::OpenFiles;

/// For each hundred open files.
const LOOK_EVERY: Duration = Duration::from_millis(100);

impl OpenFiles {
    /// Looks now and then, if a child may have removed one, or another process may have let go of one.
    pub fn keep_nameless_if_due(&mut self) {
        let now = Instant::now();
        if self.records.is_none() || self.next_look.is_some_and(|next| now < next) {
            return;
        }
        if self.locking.pins_files() || self.has_had_children() {
            self.copy_or_pin_nameless();
        }
        self.next_look = Some(Instant::now() + LOOK_EVERY * (1 + self.handles.len() as u32 / 100));
    }

    /// Looks at once, and also for those that have lost one name of several.
    pub fn keep_all_nameless(&mut self) {
        self.copy_or_pin_nameless();
        let unkept = self.handles.values().filter(|it| self.records.is_some() && !self.kept.contains(&it.id));
        let lost = Vec::from_iter(unkept.filter(|it| matches!(self.name_of(it), Ok(Name::Unknown))).map(|it| it.id));
        // Its other name may be an undo log's, which does not last. A copy would part it from that.
        if lost.into_iter().filter(|id| !self.leave_to_other_name(*id, 0) && self.link(*id)).count() > 0 {
            self.sync_records().unwrap_or_else(|error| self.warn_of_unkept(error));
        }
    }

    fn copy_or_pin_nameless(&mut self) {
        let nameless = self.handles.values().filter(|opened| self.records.is_some() && is_nameless(&opened.file.get()));
        for id in HashSet::<_>::from_iter(nameless.map(|opened| opened.id)) {
            if self.to_keep(id).is_some() && self.is_open_elsewhere(id) == Some(false) {
                self.keep_if_nameless(id).unwrap_or_else(|error| self.warn_of_unkept(error));
            }
            self.pin(id);
        }
    }
}
