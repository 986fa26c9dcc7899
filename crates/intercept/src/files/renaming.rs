//! Requests name files by their paths. So a descriptor that stands for a path must follow its file when that is renamed.

use holdfast_files::wire::Request;
use libc::c_int;
use rustix::io::{Errno, Result};

use super::Files;
use super::names::{Name, NameOperation};
use super::places::{is_within, tidy};

impl Files {
    /// For the open folders that a call's names are relative to. Nothing is in one that has been removed, whatever has its name now.
    pub(super) fn follow_folders(&mut self, name: Name, operation: &NameOperation) -> Result<()> {
        let source = match *operation {
            NameOperation::Rename { from, .. } | NameOperation::Link { from, .. } => Some(from),
            _ => None,
        };
        for relative in source.iter().chain([&name]).filter(|it| !it.text.starts_with(b"/")) {
            if self.handle_of(relative.folder).is_some() {
                self.follow_renaming(relative.folder).ok_or(Errno::NOENT)?;
            }
        }
        Ok(())
    }

    /// Gives the path that leads to an open file of the job's now, if one does.
    pub(super) fn follow_renaming(&mut self, descriptor: c_int) -> Option<Vec<u8>> {
        let (handle, path) = self.handle_of(descriptor).zip(self.path_of(descriptor))?;
        let id = self.client.id_of(handle);
        let known_as = self.launchers_name(&path);
        if self.client.status_at(&known_as, true).is_ok_and(|found| found.id == id) {
            return Some(path);
        }
        let path = self.request_bytes(&Request::Path { handle }).ok()?;
        self.set_path(descriptor, path.clone());
        Some(path)
    }

    /// The working directory and the children's output follow what their own rank renames.
    pub(super) fn note_renamed(&mut self, from: &[u8], to: &[u8]) {
        super::children::note_renamed(from, to);
        let folder = tidy(&self.folder);
        if is_within(&folder, from) {
            self.folder = [to, &folder[from.len()..]].concat();
        }
    }
}
