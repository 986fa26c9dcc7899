//! What a rank's processes have changed since it last had no child. The launcher logs that first, and their machine syncs it.

use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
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
    /// With an archive, the files that they have opened to append to or update. The launcher counts each open of those for writing.
    appended: std::collections::HashSet<PathBuf>,
}

/// A process whose rank has been replaced must change nothing that the undo log lacks.
fn tell(rank: &impl SupervisedRank, news: &ChildNews) -> Result<(), Errno> {
    let is_heard = !rank.has_archive() || rank.tell_launcher(postcard::to_allocvec(news).expect("plain data"));
    is_heard.then_some(()).ok_or(Errno::STALE)
}

impl Episode {
    pub fn before_start(&mut self, rank: &impl SupervisedRank) -> Result<(), Errno> {
        self.starter = self.living_starter().or(rank.process().map(|it| it.0));
        tell(rank, &ChildNews::Starts)
    }

    fn living_starter(&self) -> Option<u32> {
        self.starter.filter(|it| Path::new(&format!("/proc/{it}/cwd")).read_link().is_ok())
    }

    /// `paths` are where its names lead. Gives the path of an open whose success the launcher must hear of.
    pub fn before_change(
        &mut self,
        rank: &impl SupervisedRank,
        change: Change,
        paths: &[PathBuf],
    ) -> Result<Option<PathBuf>, Errno> {
        self.unsynced.add_change(&change, paths);
        self.has_changed = true;
        let flags = if let Change::Open(_, flags) = change { Some(flags) } else { None };
        if rank.has_archive()
            && flags.is_some_and(|it| it.contains(OFlags::APPEND) || !it.contains(OFlags::TRUNC) && paths[0].exists())
        {
            self.appended.insert(paths[0].clone());
        }
        tell(rank, &ChildNews::Changes(change, inodes(&paths[0])))?;
        Ok(flags.and_then(|_| self.appended.get(&paths[0]).cloned()))
    }

    /// False if the rank has been replaced.
    pub fn after_open(rank: &impl SupervisedRank, path: &Path) -> bool {
        let change = Change::Open(path.as_os_str().as_encoded_bytes().into(), OFlags::WRONLY);
        tell(rank, &ChildNews::Opened(change, inodes(path))).is_ok()
    }

    /// The launcher has logged that already.
    pub fn note_lent(&mut self, rank: &impl SupervisedRank, path: PathBuf) {
        Episode::after_open(rank, &path);
        self.unsynced.add_change(&Change::Open(Vec::new(), OFlags::WRONLY), &[path]);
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
