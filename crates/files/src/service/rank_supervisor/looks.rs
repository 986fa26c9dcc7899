//! Notes and judges the calls that only look at a name.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use holdfast_image_format::supervision::LOADER;
use holdfast_sandbox::Access;
use libc::seccomp_notif;
use rustix::fs;
use rustix::io::Result;

use super::Server;
use crate::service::supervised_rank::SupervisedRank;
use crate::service::system_calls::name_read_by;
use crate::service::{disk, rank_filter, raw_calls, sights};
use crate::wire::supervisor::Question;

impl<Rank: SupervisedRank> Server<Rank> {
    /// Notes what a child is about to find among the job's files, for its rank to record and its guard to compare.
    pub(super) fn note_sight(&mut self, call: seccomp_notif) -> Question {
        let mut question = Question { call, sight: [0; 2], changed_at: 0 };
        let is_childs = self.rank.process().is_some() && self.as_raw(&call).is_none();
        let Some((name, opens)) = is_childs.then(|| sights::name_seen_by(&call)).flatten() else { return question };
        let (agents, directory) = (self.agents_name(&name), self.rank.directory());
        let path = Path::new(OsStr::from_bytes(&agents));
        if sights::may_be_jobs(&name) || path.starts_with(directory) {
            (self.maker.paths.access(path) == Access::Write).then(|| disk::revalidate(&agents));
            let opens = !self.searches.is_search(call.pid, &name, opens) && opens;
            question.sight = sights::sight(&name, path, opens);
            self.sights.extend(format!("{:016x}{:016x}\0", question.sight[0], question.sight[1]).as_bytes());
            self.rank.set_has_sights(true);
            if rank_filter::is_static(&call) && (opens || !path.is_dir()) {
                question.changed_at = sights::last_change(path, directory).as_nanos() as u64;
            }
        }
        question
    }

    /// The rank notes by itself what it reads through libc, and what the loader maps for it.
    pub(super) fn note_read(&mut self, call: &seccomp_notif) -> bool {
        let is_known = || LOADER.contains(&call.data.instruction_pointer) || raw_calls::is_runtimes(call);
        self.rank.process().is_some() && !(self.as_raw(call).is_some() && is_known()) && self.reads.note(call)
    }

    pub(super) fn before_read(&mut self, call: &seccomp_notif) -> Result<()> {
        if !self.episode.withheld.is_empty()
            && self.as_raw(call).is_none()
            && let Some(Ok(status)) = name_read_by(call).map(|(name, _)| fs::stat(self.agents_name(&name)))
        {
            self.episode.withheld.entry(status.st_ino).and_modify(|is_sought| *is_sought = true);
        }
        let find = |is_replaying| {
            let (name, opens) = name_read_by(call)?;
            let name = self.agents_name(&name);
            Some((self.inputs_path(&name)?, name, opens, is_replaying))
        };
        let found = self.as_raw(call).and_then(find);
        let Some(((path, name, opens, is_replaying), raw_calls)) = found.zip(self.raw_calls.as_mut()) else {
            return Ok(());
        };
        let name = Path::new(OsStr::from_bytes(&name));
        if is_replaying && sights::last_turn(name, self.rank.directory()) >= raw_calls.checkpoint {
            return self.refuse_raw(call, "reads", name);
        }
        if (opens || !path.is_dir()) && !raw_calls.may_read(&path, is_replaying) {
            return self.refuse_raw(call, "reads", &path);
        }
        (opens && is_replaying && !raw_calls::is_runtimes(call)).then(|| self.add_input(path));
        Ok(())
    }
}
