//! Logs the files that commands inherit from their ranks.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use super::{FindName, UndoLog, disk};
use crate::wire::FileId;
use crate::wire::command_setup::CommandFile;

impl UndoLog {
    /// For before a command gets a descriptor by which it may write `file` unseen, on these `terms`.
    pub(in crate::service) fn before_loan(&mut self, file: (&File, FindName), terms: &CommandFile) -> io::Result<()> {
        self.begin_request();
        let id = disk::status(rustix::fs::fstat(file.0)?).id;
        let old_size = self.changed.get(&id).map(|it| it.old_size);
        self.ends.before_loan(id, &file.0.metadata()?, old_size, terms.flags & libc::O_APPEND != 0)?;
        self.before_change_to(file, terms.saved())?;
        self.stamps.before_unseen(Path::new(&format!("/proc/self/fd/{}", file.0.as_raw_fd())))
    }

    /// For before each request. One that `is_for_position` appends in place of a write at a position that it shares with a child.
    pub(in crate::service) fn expect_append(&mut self, is_for_position: bool) {
        self.ends.is_for_position = is_for_position;
    }

    /// For when no command has that file any more. If this fails, its end stays unknown.
    pub(in crate::service) fn after_loans(&mut self, id: FileId, file: &File) {
        self.ends.after_loans(id, file).ok();
    }
}
