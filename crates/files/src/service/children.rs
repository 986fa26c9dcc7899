//! What the launcher hears of its ranks' children. The undo log treats those of each rank as one command.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::FileService;
use super::child_writers::ChildEffect;
use super::supervisor::Event;
use super::system_calls::Change;
use super::undo::{FIRST_OF_CHILDREN, UndoLog};

/// From a rank's supervisor, which waits for the answer.
#[derive(Serialize, Deserialize)]
pub(super) enum ChildNews {
    /// The rank is about to start one.
    Starts,
    /// With the [`inodes`] of the first name on the child's machine.
    Changes(Change, [Option<u64>; 2]),
    /// What one changes cannot be learnt.
    Unseen,
    /// The rank has none left.
    Ended,
    /// This is told in every job.
    Temporary(Vec<ChildEffect>),
    /// Likewise.
    Differs(crate::wire::supervisor::Difference),
    /// Likewise. See [`crate::wire::supervisor::SETTLE`].
    Settle,
    /// Likewise. One waits for room on a disk, to write this file or else to make one.
    NoRoom(Option<std::ffi::OsString>),
}

impl ChildNews {
    /// Whether the launcher needs it: for its undo log, or for [`super::child_outputs`].
    pub fn is_needed(&self, rank: &impl super::SupervisedRank) -> bool {
        rank.has_archive() || rank.outlives_power_cuts() && matches!(self, ChildNews::Changes(..) | ChildNews::Ended)
    }
}

/// Tells of an open file that children inherit. An undo log has that already.
pub(super) fn tell_of_loan(rank: &impl super::SupervisedRank, path: &Path) {
    let open = Change::Open(path.as_os_str().as_encoded_bytes().into(), rustix::fs::OFlags::WRONLY);
    let news = ChildNews::Changes(open, inodes(path));
    if !rank.has_archive() && news.is_needed(rank) {
        rank.tell_launcher(postcard::to_allocvec(&news).expect("plain data"));
    }
}

/// Those of the file and of its folder.
pub(super) fn inodes(path: &Path) -> [Option<u64>; 2] {
    [Some(path), path.parent()].map(|it| Some(it?.symlink_metadata().ok()?.ino()))
}

impl FileService {
    /// Logs what the supervisor of `rank` tells. True if that is the start of a child, which the caller may hold back.
    pub fn follow_children(&mut self, rank: u32, news: &[u8]) -> bool {
        let news = postcard::from_bytes(news);
        // The rank goes on only once a successor would find the open files that its children have removed.
        matches!(news, Ok(ChildNews::Ended)).then(|| self.files.keep_all_nameless());
        let event = match news {
            Ok(ChildNews::Starts) => return true,
            Ok(ChildNews::Changes(..) | ChildNews::Ended) if self.files.unlogged.folder.is_none() => return false,
            Ok(ChildNews::Changes(change, theirs)) => {
                let (name, follow) = change.names()[0];
                match self.files.paths.writable(name, follow) {
                    Some(path) if Self::is_own(&path, theirs) => Event::Changes(change, std::sync::mpsc::channel().0),
                    _ if self.is_temporary(name) => return false,
                    _ => Event::Unseen,
                }
            }
            Ok(ChildNews::Temporary(effects)) => {
                effects.into_iter().for_each(|it| self.judge_child(rank, it));
                return false;
            }
            Ok(ChildNews::Differs(it)) => {
                self.judge_second_run((rank, it.handle), it.id, it.is_last_act, it.problem);
                return false;
            }
            Ok(ChildNews::Settle) => {
                self.stream(rank).children_asked_at = Some(self.new_moment());
                return false;
            }
            Ok(ChildNews::NoRoom(path)) => {
                self.errands.full_disk().note(&format!("a child of rank {rank}"), path.map(Into::into));
                return false;
            }
            Ok(ChildNews::Ended) => Event::Ended,
            Ok(ChildNews::Unseen) | Err(_) => Event::Unseen,
        };
        let id = FIRST_OF_CHILDREN + u64::from(rank);
        self.files.undo_log.iter_mut().for_each(|log| log.expect_children(id, format!("a child of rank {rank}")));
        self.follow_event(id, &event);
        self.files.undo_log.iter_mut().filter(|_| matches!(event, Event::Ended)).for_each(UndoLog::after_command);
        false
    }

    pub(super) fn follow_event(&mut self, id: u64, event: &Event) {
        if let Some(mut log) = self.files.undo_log.take() {
            let logged = log.follow_command(id, event, &self.files.paths, |id| self.files.has_writer(id));
            let logged = logged.and(self.files.unlogged.left_running.follow(&log, id, event, &self.files.paths));
            self.files.undo_log = Some(log);
            self.abandon_log_unless(logged);
        } else {
            self.files.unlogged.follow_command(id, event);
        }
    }

    /// Has the next sync cover what ranks' children have written, which nobody knows.
    pub fn suspect_children(&mut self) {
        self.files.unsynced.is_anywhere |= self.files.has_had_children();
    }

    /// Whether a rank has started a child, under this launcher or an earlier one.
    pub fn has_had_children(&self) -> bool {
        self.files.has_had_children()
    }

    /// Another process may have made or replaced the file meanwhile, so the same folder is enough.
    pub(super) fn is_own(path: &Path, theirs: [Option<u64>; 2]) -> bool {
        inodes(path).into_iter().zip(theirs).any(|(ours, theirs)| ours.is_some() && ours == theirs)
    }

    /// Another machine's temporary files are not the job's.
    fn is_temporary(&self, name: &[u8]) -> bool {
        let path = Path::new(<std::ffi::OsStr as std::os::unix::ffi::OsStrExt>::from_bytes(name));
        let directory = self.files.unlogged.folder.as_deref().and_then(Path::parent);
        directory.is_some_and(|directory| super::raw_calls::is_temporary(path, directory))
    }
}
