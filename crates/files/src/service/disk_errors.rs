//! Decides whether an error of the launcher's disk is the program's to hear of, is waited out, or is the end of this launcher.

use rustix::io::Errno;

use super::unsynced::{is_outage, may_pass};
use super::{Action, FileService};
use crate::wire::{Answer, Request};

impl FileService {
    /// The rank whose request waits for room on a disk, with its file and the error. All later requests wait too, so the
    /// caller should neither [`Self::feed`] any nor call [`Self::flushed`].
    pub fn no_room(&self) -> Option<(u32, &str)> {
        self.blocked.first().map(|rank| (*rank, self.no_room.as_str()))
    }

    /// The file for which a command or script waits likewise. Other requests go on meanwhile.
    pub fn no_room_for_command(&self) -> Option<String> {
        self.errands.no_room()
    }

    /// What that request has met instead, if its disk is not full. Only a service without a witness waits for that, since
    /// no other will repeat the request.
    pub fn outage(&self) -> Option<Errno> {
        self.outage
    }

    /// Tries that request again.
    pub fn retry(&mut self) {
        std::mem::take(&mut self.blocked).into_iter().for_each(|rank| self.advance(rank));
    }

    /// As [`Self::answer`], for a command whose record in the undo log has met an `error`.
    pub(super) fn withhold_command(&mut self, rank: u32, error: Errno) -> bool {
        let folder = self.files.undo_log.as_ref().expect("it has failed").folder_in_use();
        let text = format!("{}: {error}, before a command of rank {rank}", folder.display());
        if is_full(error) || self.witness.is_none() {
            (self.outage, self.no_room) = (self.outage.or((!is_full(error)).then_some(error)), text);
            return false;
        }
        self.actions.push_back(Action::Failed(format!("cannot write to {text}")));
        true
    }

    /// False if the request must wait, and be tried again.
    pub(super) fn answer(&mut self, rank: u32, request: &Request, outcome: Result<Answer, Errno>) -> bool {
        if matches!(outcome, Err(Errno::MFILE)) {
            self.notice(
                rank,
                "was refused a file, since the launcher has no descriptor left; raise `ulimit -Hn` there",
            );
        }
        match outcome {
            Err(error) if is_full(error) || self.witness.is_none() && is_worth_waiting(request, error) => {
                self.outage = self.outage.filter(|it| is_outage(*it)).or((!is_full(error)).then_some(error));
                self.no_room = format!("{} for rank {rank}: {error}", self.files.name(rank, request));
                return false;
            }
            Err(error) if request.is_one_way() || self.witness.is_some() && is_outage(error) => {
                let name = self.files.name(rank, request);
                self.actions.push_back(Action::Failed(format!("cannot use {name} for rank {rank}: {error}")));
            }
            _ if request.is_one_way() => {}
            _ => self.reply(rank, &outcome.map_err(|error| error.raw_os_error())),
        }
        // The error may have been that of earlier writes, which no rank has any more.
        if self.outage.take().is_some_and(is_outage) {
            let failure = self.sync().err();
            self.actions.extend(failure.map(Action::Failed));
        }
        true
    }
}

fn is_full(error: Errno) -> bool {
    matches!(error, Errno::NOSPC | Errno::DQUOT)
}

/// Other errors are the program's to hear of, or its own fault.
fn is_worth_waiting(request: &Request, error: Errno) -> bool {
    is_outage(error) || matches!(request, Request::Write { .. } | Request::Resize { .. }) && may_pass(error)
}
