//! Tells a child that has met a full disk whether to wait.

use std::os::unix::ffi::OsStrExt;

use libc::seccomp_notif;

use super::Server;
use crate::service::children::ChildNews;
use crate::service::supervised_rank::SupervisedRank;
use crate::service::system_calls::asks_for_room;

impl<Rank: SupervisedRank> Server<Rank> {
    /// False if the call asks something else. A child waits only for the job's files, and only while the job lasts.
    pub(super) fn answer_about_room(&self, call: &seccomp_notif) -> bool {
        if !asks_for_room(call) {
            return false;
        }
        let name = std::fs::read_link(format!("/proc/{}/fd/{}", call.pid, call.data.args[0] as i32)).ok();
        let path = name.map(|it| self.jobs_path((&self.agents_name(it.as_os_str().as_bytes()), true)));
        let waits = path != Some(None) && self.rank.has_job() && self.as_raw(call).is_none();
        let news = postcard::to_allocvec(&ChildNews::NoRoom(path.flatten().map(Into::into))).expect("it is plain data");
        self.maker.respond(call, Some(Ok((waits && self.rank.tell_launcher(news)).into())));
        true
    }
}
