//! Has the launcher take a file out of the reach of a child's first run, before its second may write that.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use libc::seccomp_notif;
use rustix::fs::OFlags;
use rustix::io::{Errno, Result};

use super::{Server, read_argument};
use crate::service::children::ChildNews;
use crate::service::guards::tree_of;
use crate::service::identity::Identity;
use crate::service::silent_writers::{SecondOpen, takes_over, written_by};
use crate::service::supervised_rank::SupervisedRank;
use crate::service::system_calls::Change;

impl<Rank: SupervisedRank> Server<Rank> {
    /// For a `change` that a guard may have allowed, of the file at `path`.
    pub(super) fn before_second_open(&self, call: &seccomp_notif, change: &Change, path: &Path) -> Result<()> {
        let (Some((name, flags)), Some(first_start), true) =
            (written_by(change).filter(|it| takes_over(it.1)), self.guards.first_start(call.pid), path.is_file())
        else {
            return Ok(());
        };
        let before = Identity::at(path).map(|it| it.inode);
        self.tell_of_second_open(call, name, flags, false)?;
        let copy = Identity::at(path).filter(|it| Some(it.inode) != before && !flags.contains(OFlags::TRUNC));
        // The first run may have written between the guard's look and the copy.
        if copy.is_some_and(|it| {
            i128::from(it.modified.0) * 1_000_000_000 + i128::from(it.modified.1) > first_start.into()
        }) {
            self.rank.refuse_replay(format!(
                "must run a child process again for a replay, but it would change {} a second time. The job is stopped, since \
                 its answer could be wrong; a command given to system() runs exactly once",
                Path::new(OsStr::from_bytes(name)).display()
            ));
            return Err(Errno::STALE);
        }
        Ok(())
    }

    /// Serves [`crate::wire::supervisor::LEND_AGAIN`].
    pub(super) fn before_second_loan(&self, call: &seccomp_notif, descriptor: u64) -> Result<()> {
        let name: Vec<u8> = read_argument(call, descriptor).ok_or(Errno::BADF)?;
        self.tell_of_second_open(call, &self.agents_name(&name), OFlags::WRONLY, true)
    }

    fn tell_of_second_open(&self, call: &seccomp_notif, name: &[u8], flags: OFlags, is_lent: bool) -> Result<()> {
        let tree = tree_of(call.pid).ok_or(Errno::SRCH)?;
        let news = ChildNews::OpensAgain(SecondOpen { name: name.into(), flags: flags.bits(), tree, is_lent });
        let is_heard = self.rank.tell_launcher(postcard::to_allocvec(&news).expect("plain data"));
        // The name may lead to a copy now.
        crate::service::disk::revalidate(name);
        is_heard.then_some(()).ok_or(Errno::STALE)
    }
}
