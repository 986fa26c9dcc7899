//! Tells the undo log of each request of a rank's before it is carried out.

use std::io;

use rustix::io::{Errno, Result};

use super::nameless::{Name, UNKNOWN_NAME};
use super::open_files::{OpenFiles, Opened};
use super::paths::errno;
use super::undo::FIRST_OF_CHILDREN;
use super::unsynced::is_outage;
use crate::wire::Request;
use crate::wire::script::Cue;

/// Whether the log has it as a command.
pub(super) fn starts_command(request: &Request) -> bool {
    matches!(request, Request::Run { .. } | Request::OpenFilter { .. } | Request::Script(Cue::Exit { .. }))
}

impl OpenFiles {
    /// Has the undo log note what `request` will change. Fails if that may work later: otherwise the log is given up.
    pub fn log_change(&mut self, rank: u32, request: &Request, later: &[u8]) -> Result<()> {
        if matches!(request, Request::BeforeChild) {
            self.unlogged.has_children = true;
            self.record_children();
        }
        let mut logged = self.try_to_log(rank, request, later);
        if logged.as_ref().is_err_and(|error| error.to_string() == UNKNOWN_NAME) {
            self.find_lost_names(self.opened_by(rank, request).map(|it| it.id));
            logged = self.try_to_log(rank, request, later);
        }
        let may_pass = |error| matches!(error, Errno::NOSPC | Errno::DQUOT) || is_outage(error);
        match logged {
            Err(error) if !Errno::from_io_error(&error).is_some_and(may_pass) => {
                self.undo_log.iter().try_for_each(|log| log.abandon()).map_err(errno)?;
                let loss = "the job cannot be restarted from its archive until the next set";
                self.notice = Some(format!("changed a file in a way that cannot be undone ({error}); {loss}"));
                self.undo_log = None;
                Ok(())
            }
            logged => logged.map_err(errno),
        }
    }

    fn try_to_log(&mut self, rank: u32, request: &Request, later: &[u8]) -> io::Result<()> {
        let Some(mut log) = self.undo_log.take() else { return Ok(()) };
        let opened = self.opened_by(rank, request).filter(|opened| opened.changeable);
        let name = || opened.map_or(Ok(Name::None), |opened| self.name_of(opened));
        let file = opened.map(|opened| (&opened.file, &name as _));
        let logged = log.before((request, later), file, &self.paths, |id| self.has_writer(id));
        let lent = opened.filter(|it| it.writable && matches!(request, Request::Lend { .. }));
        let mut note = |it: &Opened| log.note_writer(FIRST_OF_CHILDREN + u64::from(rank), &it.file.metadata()?);
        let logged = logged.and_then(|()| lent.map_or(Ok(()), &mut note));
        self.undo_log = Some(log);
        logged
    }
}
