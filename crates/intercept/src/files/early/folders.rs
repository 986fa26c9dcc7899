//! The job's folders as a process knows them before it joins.
//!
//! A replay must make the same requests, though its time and its process id are others, and Python has stored bytecode since.
//! So a name with a digit is sought in its folder's listing, and asked for only if its file is older than the job.

use holdfast_files::wire::{Answer, Entry, FileId, Request, Status};
use libc::c_int;
use rustix::fs::{AtFlags, FileType, Mode, SeekFrom};
use rustix::io::Result;
use std::os::unix::ffi::OsStringExt;

use super::{Early, has_had_child, is_code, on_machine, with_streams};
use crate::files::names::Name;
use crate::files::places::{is_within, tidy};
use crate::files::{borrowed, structures};

const STAND_IN: &str = "early-folder-";

/// As it was when it was last listed.
pub(super) struct Folder {
    /// One that is newer than the job, and has a digit in its name, has the inode 0.
    entries: Vec<Entry>,
    status: Status,
    code_changes: i64,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Listed {
    /// Or the listing does not tell.
    Old,
    New,
    Not,
}

/// Each folder on the way from `root` to `name`, with the next part of the way.
fn steps<'a>(root: &[u8], name: &'a [u8]) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
    let slashes = (root.len()..name.len()).filter(|&at| name[at] == b'/');
    slashes.map(|at| (&name[..at], name[at + 1..].split(|&byte| byte == b'/').next().unwrap_or_default()))
}

impl Folder {
    /// Some file systems ignore the case.
    fn find(&self, part: &[u8]) -> Option<&Entry> {
        self.entries.iter().find(|entry| entry.name.eq_ignore_ascii_case(part))
    }
}

impl Early {
    /// As [`Self::walk`], for a name that may differ in a replay, or lead to one that does.
    pub(super) fn seek(&mut self, name: &[u8]) -> Listed {
        let may_vary = name[self.launched_in.len()..].iter().any(u8::is_ascii_digit);
        if may_vary || self.unlisted.iter().any(|it| is_within(name, it)) { self.walk(name) } else { Listed::Old }
    }

    /// Lists each folder on the way, once.
    pub(super) fn walk(&mut self, name: &[u8]) -> Listed {
        for (folder, part) in steps(&self.launched_in, name) {
            if !self.folders.contains_key(folder) && self.fetch(folder).is_none() {
                break;
            }
            match self.folders[folder].find(part) {
                Some(entry) if entry.inode == 0 => return Listed::New,
                Some(_) => {}
                None => {
                    self.unlisted.insert([folder, b"/", part].concat());
                    return Listed::Not;
                }
            }
        }
        Listed::Old
    }

    fn fetch(&mut self, folder: &[u8]) -> Option<()> {
        with_streams(|| {
            let status = self.client.status_at(folder, true).ok()?;
            let handle = self.client.open(folder, libc::O_DIRECTORY as u32, 0).ok()?;
            let answer = self.client.request(&Request::List { handle, new_since: Some(self.launched) });
            self.client.close(handle);
            let Ok(Answer::Entries(entries)) = answer else { return None };
            self.folders.insert(folder.into(), Folder { entries, status, code_changes: self.code_changes });
            Some(())
        })
    }

    /// Python lists a folder again if its time has changed, and must then find a module that this process has written.
    pub(super) fn note_code(&mut self, name: Vec<u8>, is_changed: bool) {
        let lacks = |(folder, part): (&[u8], &[u8])| self.folders.get(folder).is_some_and(|it| it.find(part).is_none());
        if is_changed || steps(&self.launched_in, &name).any(lacks) {
            self.code_changes += 1;
            self.changed.insert(name);
        }
    }

    /// Whether the process has removed all that it has found in the folder.
    pub(super) fn is_emptied(&self, name: &[u8]) -> bool {
        let is_gone =
            |part: &[u8]| matches!(part, b"." | b"..") || is_code(part) || self.is_gone(&[name, b"/", part].concat());
        self.folders.get(name).is_some_and(|it| it.entries.iter().all(|entry| is_gone(&entry.name)))
    }

    /// The status of a folder that has been listed, which takes no request.
    pub(super) fn known_status(&self, name: &[u8]) -> Option<Status> {
        let status = self.folders.get(name)?.status;
        let (seconds, nanoseconds) = status.modified;
        Some(Status { modified: (seconds, (nanoseconds + 1000 * self.code_changes) % 1_000_000_000), ..status })
    }

    /// An empty folder that is opened in place of one that this machine lacks, as after the first process has removed it.
    pub(super) fn stand_in(&mut self, name: &[u8]) -> Vec<u8> {
        let index = self.stand_ins.iter().position(|it| it == name).unwrap_or_else(|| {
            self.stand_ins.push(name.into());
            self.stand_ins.len() - 1
        });
        let path = holdfast_rank::scratch_dir().join(format!("{STAND_IN}{index}")).into_os_string().into_vec();
        rustix::io::retry_on_intr(|| rustix::fs::mkdir(&path[..], Mode::RWXU)).ok();
        path
    }

    pub(super) fn stood_in_for(&self, path: &[u8]) -> Option<Vec<u8>> {
        let index = path.rsplit(|&byte| byte == b'/').next()?.strip_prefix(STAND_IN.as_bytes())?;
        self.stand_ins.get(str::from_utf8(index).ok()?.parse::<usize>().ok()?).cloned()
    }

    /// A folder is opened on the machine, and programs check that it is the one that they have looked at.
    pub(super) fn as_opened(&mut self, given: Name, name: &[u8], status: Status) -> Status {
        let own = status.is_folder().then(|| on_machine(given).or_else(|_| rustix::fs::stat(&self.stand_in(name)[..])));
        let own = own.and_then(Result::ok).filter(|own| FileType::from_raw_mode(own.st_mode).is_dir());
        Status { id: own.map_or(status.id, |it| FileId { device: it.st_dev, inode: it.st_ino }), ..status }
    }

    /// The descriptor's position counts the entries.
    pub(super) fn list(&mut self, descriptor: c_int, into: &mut [u8]) -> Option<Result<usize>> {
        let path = tidy(&self.job_path(Name { folder: descriptor, text: b"", argument: 0 })?);
        let folder = borrowed(descriptor).ok()?;
        let mut position = rustix::fs::tell(folder).ok()?;
        if position == 0 {
            self.listings.remove(&descriptor);
            let mut entries = self.launchers_entries(&path)?;
            let on_machine = |part: &[u8]| rustix::fs::statat(folder, part, AtFlags::SYMLINK_NOFOLLOW).ok();
            entries.retain(|it| it.name[..] != *b"__pycache__" || on_machine(&it.name).is_some());
            entries.iter_mut().for_each(|it| it.inode = it.inode.max(1));
            for name in &self.changed {
                let part = name.strip_prefix(&path[..]).and_then(|rest| rest.strip_prefix(b"/"));
                let Some(part) = part.filter(|part| !part.contains(&b'/')) else { continue };
                entries.retain(|it| it.name[..] != *part);
                entries.extend(on_machine(part).filter(|_| !self.is_gone(name)).map(|it| Entry {
                    name: part.to_vec().into(),
                    inode: it.st_ino,
                    kind: (it.st_mode >> 12) as u8,
                }));
            }
            entries.sort_by(|a, b| a.name.cmp(&b.name));
            self.listings.insert(descriptor, (path.clone(), entries));
        }
        let (_, entries) = self.listings.get(&descriptor).filter(|(listed, _)| *listed == path)?;
        let filled = structures::put_entries(entries, &mut position, into);
        Some(rustix::fs::seek(folder, SeekFrom::Start(position)).and(filled))
    }

    /// None if the machine's folder is to be listed.
    fn launchers_entries(&mut self, path: &[u8]) -> Option<Vec<Entry>> {
        let may_be_import = std::mem::take(&mut self.looked_at) == path;
        if has_had_child() {
            // The program goes on to use the names that it finds.
            self.changed.extend((!may_be_import).then(|| path.into()));
            return None;
        }
        if self.is_changed(path) {
            return self.removed.iter().any(|it| is_within(path, it)).then(Vec::new);
        }
        (self.seek(path) == Listed::Old).then_some(())?;
        match self.folders.get_mut(path).filter(|it| may_be_import && it.code_changes != self.code_changes) {
            Some(folder) => folder.code_changes = self.code_changes,
            None => self.fetch(path)?,
        }
        Some(self.folders[path].entries.clone())
    }
}
