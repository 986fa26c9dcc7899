//! Where a replaying process has sent its messages, in case one of them differs.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use holdfast_shm::Note;

/// The check is seldom further behind the replay than so many messages.
const CHANGES_KEPT: usize = 1 << 16;
const SITES_SHOWN: usize = 3;
/// No more is kept of a process's descriptions, and of each.
const SITES_MAX: u32 = 4096;
const TEXT_MAX: usize = 1000;

#[derive(Default, Clone)]
pub(super) struct CallSites {
    backtraces: BTreeMap<u32, String>,
    cause: String,
    /// To a rank, from a sequence number on, the site.
    changes: VecDeque<(u32, u64, u32)>,
}

impl CallSites {
    /// Ignores any other kind of note.
    pub fn handle(&mut self, note: Note) {
        let Note::CallSite { to, sequence, site, description } = note else { return };
        if let Some((backtrace, cause)) = description.filter(|_| site < SITES_MAX) {
            let tame = |text: String| text.chars().filter(|it| !it.is_control()).take(TEXT_MAX).collect();
            self.backtraces.insert(site, tame(backtrace));
            self.cause = tame(cause);
        }
        (self.changes.len() >= CHANGES_KEPT).then(|| self.changes.pop_front());
        self.changes.push_back((to, sequence, site));
    }

    pub fn describe(&self, to: u32, messages: RangeInclusive<u64>) -> Option<String> {
        let changes = Vec::from_iter(self.changes.iter().filter(|it| it.0 == to && it.1 <= *messages.end()));
        let first = changes.iter().rposition(|it| it.1 <= *messages.start())?;
        let mut shown = Vec::new();
        for backtrace in
            changes[first..].iter().map(|it| self.backtraces.get(&it.2).map_or("another place", String::as_str))
        {
            shown.extend((!shown.contains(&backtrace)).then_some(backtrace));
        }
        let others = if shown.len() > SITES_SHOWN { ", or elsewhere" } else { "" };
        shown.truncate(SITES_SHOWN);
        Some(format!("{}{others}{}", shown.join(", or from "), self.cause))
    }
}
