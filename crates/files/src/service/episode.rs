//! What a rank's processes have changed since it last had no child. The launcher logs that first, and their machine syncs it.

use std::path::{Path, PathBuf};

use rustix::io::Errno;

use super::children::{ChildNews, inodes};
use super::supervised_rank::SupervisedRank;
use super::system_calls::Change;
use super::unsynced::Unsynced;

#[derive(Default)]
pub(super) struct Episode {
    unsynced: Unsynced,
    has_changed: bool,
    is_unseen: bool,
    /// The inodes of the files for which they have pipes, each with whether one has looked at that.
    pub withheld: std::collections::HashMap<u64, bool>,
    /// The process that has started its first child. If that is a wrapper, it goes on writing beside the program.
    starter: Option<u32>,
}

/// A process whose rank has been replaced must change nothing that the undo log lacks.
fn tell(rank: &impl SupervisedRank, news: &ChildNews) -> Result<(), Errno> {
    let is_heard = !news.is_needed(rank) || rank.tell_launcher(postcard::to_allocvec(news).expect("plain data"));
    is_heard.then_some(()).ok_or(Errno::STALE)
}

pub(super) fn await_ranks_writes(rank: &impl SupervisedRank) {
    rank.tell_launcher(postcard::to_allocvec(&ChildNews::Settle).expect("plain data"));
}

impl Episode {
    pub fn before_start(&mut self, rank: &impl SupervisedRank) -> Result<(), Errno> {
        self.starter = self.living_starter().or(rank.process().map(|it| it.0));
        tell(rank, &ChildNews::Starts)
    }

    fn living_starter(&self) -> Option<u32> {
        self.starter.filter(|it| Path::new(&format!("/proc/{it}/cwd")).read_link().is_ok())
    }

    /// `paths` are where its names lead.
    pub fn before_change(
        &mut self,
        rank: &impl SupervisedRank,
        change: Change,
        paths: &[PathBuf],
    ) -> Result<(), Errno> {
        self.unsynced.add_change(&change, paths);
        self.has_changed = true;
        tell(rank, &ChildNews::Changes(change, inodes(&paths[0])))
    }

    /// The launcher has logged that already.
    pub fn note_lent(&mut self, path: PathBuf) {
        self.unsynced.add_change(&Change::Open(Vec::new(), rustix::fs::OFlags::WRONLY), &[path]);
        self.has_changed = true;
    }

    /// For a 32-bit program, or one whose memory the agent may not read.
    pub fn before_unknown_change(&mut self, rank: &impl SupervisedRank) -> Result<(), Errno> {
        rank.demand_checkpoint();
        (self.has_changed, self.is_unseen) = (true, true);
        tell(rank, &ChildNews::Unseen)
    }

    /// The undo log takes whatever is written after this for another program's.
    pub fn end(&mut self, rank: &impl SupervisedRank, is_caller: impl Fn(u32) -> bool) -> Result<(), Errno> {
        self.starter = self.living_starter().filter(|it| !is_caller(*it));
        if self.starter.is_some() {
            return Ok(());
        }
        self.withheld.clear();
        if std::mem::take(&mut self.has_changed) { tell(rank, &ChildNews::Ended) } else { Ok(()) }
    }

    /// The error is for the user. `sync_all` is for changes that are not known.
    pub fn sync(&mut self, sync_all: impl FnOnce() -> Result<(), String>) -> Result<(), String> {
        let unsynced = std::mem::take(&mut self.unsynced);
        unsynced.sync_paths()?;
        if std::mem::take(&mut self.is_unseen) || unsynced.is_anywhere { sync_all() } else { Ok(()) }
    }
}
