//! Requests name files by their paths. So a descriptor that stands for a path must follow its file when that is renamed.

use holdfast_files::removed_folder::{FolderCalls, RemovedFolder};
use holdfast_files::wire::command_setup::REMOVED;
use holdfast_files::wire::{AS_ENTERED, Handle, Request};
use holdfast_rank::marked;
use libc::c_int;
use rustix::io::{Errno, Result};
use std::ffi::CStr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::Files;
use super::names::{Name, NameOperation};
use super::places::{Place, is_within, tidy};
use crate::kernel;

impl Files {
    /// `fstatfs` of a file that was opened at this `path`. If it has left that, it is still on its folder's file system.
    pub(super) fn space_around(&mut self, mut path: &[u8], into: &mut libc::statfs) -> Result<usize> {
        loop {
            let result = self.at_launcher(path, NameOperation::Space(into));
            match path.iter().rposition(|byte| *byte == b'/') {
                Some(end @ 1..) if result == Err(Errno::NOENT) => path = &path[..end],
                _ => return result,
            }
        }
    }

    /// Whether this thread's `getcwd` asks the launcher. A thread without MPI may call that as often as timing has it, which a
    /// replay could not repeat. So it asks only once the rank has had a process of its own, which may rename the folder,
    /// or if its machine shows that somebody has.
    pub(super) fn asks_for_working_folder(&self) -> bool {
        self.entered.is_some_and(|it| self.has_had_process || !super::is_other_thread() || self.finds_renamed(it))
    }

    /// A replay would find that too early, so it goes by the records alone.
    fn finds_renamed(&self, entered: Handle) -> bool {
        static NEXT_KEY: AtomicU64 = AtomicU64::new(1 << 58);
        let (key, own) = (NEXT_KEY.fetch_add(1, Relaxed), self.client.id_of(entered).inode);
        let is_own = |path: &[u8]| marked::stat(path).is_ok_and(|it| it.st_ino == own);
        let is_renamed = !is_own(&self.folder) && is_own(b".");
        crate::supervisor::finding(key, is_renamed, || !holdfast_rank::may_be_repeating())
    }

    /// For before a child or command starts. What that leaves in the background may outlast it.
    pub(super) fn before_process(&mut self) {
        self.has_had_process = true;
        self.tell_node();
    }

    /// For the open folders that a call's names are relative to. Nothing is in one that has been removed, whatever has its name now.
    pub(super) fn follow_folders(&mut self, name: Name, operation: &NameOperation) -> Result<()> {
        let source = match *operation {
            NameOperation::Rename { from, .. } | NameOperation::Link { from, .. } => Some(from.past_own_links()),
            _ => None,
        };
        for relative in source.iter().chain([&name]).filter(|it| !it.text.starts_with(b"/")) {
            if let Some(handle) = self.handle_of(relative.folder) {
                self.client.is_folder(handle).then_some(()).ok_or(Errno::NOTDIR)?;
                self.follow_renaming(relative.folder).ok_or(Errno::NOENT)?;
            } else if relative.folder == libc::AT_FDCWD && self.leads_to_launcher(name) && !self.follow_working_folder()
            {
                // A removed folder still has its parent.
                let (first, rest) = relative.text.split_at_checked(2).ok_or(Errno::NOENT)?;
                (first == b".." && matches!(rest, [] | [b'/', ..])).then_some(()).ok_or(Errno::NOENT)?;
            }
        }
        Ok(())
    }

    /// Makes `folder` the working directory. One of the job's is kept open, unless it is the job's own, which nobody may rename.
    pub(super) fn set_working_folder(&mut self, folder: Vec<u8>) {
        self.leave_working_folder();
        if self.places.of(&folder) == Place::Job && !self.places.is_directory(&folder) {
            self.entered = self.client.open(&folder, AS_ENTERED.bits(), 0).ok();
        }
        (self.folder, self.is_folder_removed) = (folder, false);
    }

    pub(super) fn leave_working_folder(&mut self) {
        self.entered.take().into_iter().for_each(|handle| self.client.close_own(handle));
    }

    /// False if it has been removed.
    pub(super) fn follow_working_folder(&mut self) -> bool {
        let Some(handle) = self.entered else { return true };
        let path = self.request_bytes(&Request::Path { handle });
        self.is_folder_removed = path.is_err();
        let Ok(path) = path else { return false };
        if path != self.folder {
            marked::chdir(&path[..]).ok();
            self.folder = path;
        }
        true
    }

    /// Another folder may have the path of one that has been removed.
    pub(super) fn folder_for_command(&self) -> Vec<u8> {
        if self.is_folder_removed { [REMOVED, &tidy(&self.folder)].concat() } else { self.folder.clone() }
    }

    /// For a child. A restore enters the working directory by a path, which may have been another folder's by then.
    pub(super) fn reenter_working_folder(&mut self) {
        let Some(handle) = self.entered else { return };
        let (path, here) = (self.request_bytes(&Request::Path { handle }), marked::stat(c"."));
        match path {
            Ok(path) if !here.is_ok_and(|it| it.st_ino == self.client.id_of(handle).inode) => {
                _ = marked::chdir(&path[..])
            }
            Err(_) if here.is_ok_and(|it| it.st_nlink > 0) => {
                let rmdir = |path: &CStr| {
                    // SAFETY: the kernel only reads the path.
                    unsafe { kernel::call(libc::SYS_rmdir, [path.as_ptr() as _, 0, 0, 0, 0, 0]) }.map(drop)
                };
                let calls: FolderCalls = (|path, mode| marked::mkdir(path, mode), |path| marked::chdir(path), rmdir);
                RemovedFolder::new(&tidy(&self.folder), self.rank).enter(calls).ok();
            }
            _ => {}
        }
    }

    /// The path for a name that leads up from a removed working directory, through which no path leads any more.
    pub(super) fn above_removed_folder(&self, text: &[u8]) -> Vec<u8> {
        let steps = text.split_inclusive(|&byte| byte == b'/').take_while(|it| matches!(*it, b".." | b"../"));
        let (up, rest) = text.split_at(steps.map(<[u8]>::len).sum());
        [&tidy(&[&self.folder, &b"/"[..], up].concat()), &b"/"[..], rest].concat()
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
