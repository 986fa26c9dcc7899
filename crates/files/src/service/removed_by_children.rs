//! Keeps the open files that ranks' children have removed, of which the launcher hears nothing.

use std::collections::HashSet;
use std::fs::File;
use std::time::{Duration, Instant};

use super::lent_positions::control;
use super::nameless::is_nameless;
use super::open_files::OpenFiles;
use crate::wire::supervisor::{F_SETSIG, LOCAL};

/// For each hundred open files.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// The kernel grants a lease only while no other open file could write there.
pub(super) fn has_no_other_writer(file: &File) -> bool {
    // A writer that comes during the lease raises a signal, and this one is ignored.
    rustix::fs::fstatfs(file).is_ok_and(|it| LOCAL.contains(&(it.f_type as u32)))
        && control(file, F_SETSIG, libc::SIGURG) == 0
        && [libc::F_RDLCK, libc::F_WRLCK].into_iter().any(|kind| control(file, libc::F_SETLEASE, kind) == 0)
        && control(file, libc::F_SETLEASE, libc::F_UNLCK) == 0
}

impl OpenFiles {
    /// Looks now and then, or `at_once`. A copy would part a file from whoever still writes it, so such a one is left.
    pub fn keep_what_children_removed(&mut self, at_once: bool) {
        let now = Instant::now();
        if self.records.is_none() || !at_once && self.next_look.is_some_and(|next| now < next) {
            return;
        }
        self.next_look = Some(now + LOOK_EVERY * (1 + self.handles.len() as u32 / 100));
        if at_once || self.has_had_children() {
            let removed = self.handles.values().filter(|it| is_nameless(&it.file) && has_no_other_writer(&it.file));
            for id in HashSet::<_>::from_iter(removed.map(|opened| opened.id)) {
                self.keep_if_nameless(id).unwrap_or_else(|error| self.warn_of_unkept(error));
            }
        }
    }
}
