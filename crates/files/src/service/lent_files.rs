//! The open files that ranks' children write by themselves, as far as the launcher knows of them.

use std::collections::{HashMap, HashSet};

use rustix::io::{Errno, Result};

use super::FileService;
use super::nameless::Name;
use super::open_files::{Key, OpenFiles};
use crate::wire::supervisor::{LentFile, Reach};
use crate::wire::{Answer, FileId, Request, frame};

#[derive(Default)]
pub(super) struct LentFiles {
    /// By file, the handle that has lent it, until anything else is asked about that file. A new launcher knows of none.
    unasked: HashMap<FileId, Key>,
    parents: HashSet<u32>,
}

impl LentFiles {
    /// For a launcher that goes on from another, under which any rank may have started children.
    pub fn suspect_all(&mut self) {
        self.parents.insert(u32::MAX);
    }

    pub fn has_other_parent(&self, rank: u32) -> bool {
        self.parents.iter().any(|it| *it != rank)
    }

    pub fn note(&mut self, rank: u32, request: &Request, concerned: &[FileId]) {
        let key = request.handle().map(|handle| (rank, handle));
        match request {
            Request::Lend { .. } => self.unasked.extend(concerned.first().copied().zip(key)),
            Request::BeforeChild => _ = self.parents.insert(rank),
            Request::Settle | Request::Sync | Request::Run { .. } => {}
            _ => {
                for id in concerned {
                    if self.unasked.get(id).is_some_and(|lender| Some(*lender) != key) {
                        self.unasked.remove(id);
                    }
                }
            }
        }
    }
}

impl OpenFiles {
    /// Decides where a [`Request::SharedAppend`] goes.
    pub(super) fn place_append(&mut self, rank: u32, request: &mut Request) {
        if let Some(log) = &mut self.undo_log {
            log.expect_append(matches!(request, Request::SharedAppend { position: Some(_), .. }));
        }
        let Request::SharedAppend { handle, position, bytes } = request else { return };
        let Some(own) = self.handles.get(&(rank, *handle)) else { return };
        let has_other_writer = self.keys_of(own.id).any(|key| key.0 != rank && self.handles[&key].writable);
        *position = position.filter(|_| has_other_writer);
        position.inspect(|at| self.note_append((rank, *handle), at.saturating_add(bytes.len() as u64)));
    }

    /// Answers [`Request::Lend`].
    pub(super) fn lend(&self, key: Key) -> Result<Answer> {
        Ok(Answer::Bytes(frame(&self.describe(key)?).into()))
    }

    /// Answers [`Request::Reach`].
    pub(super) fn reach(&mut self, key: Key) -> Result<Answer> {
        let (file, opened) = (self.describe(key)?, &self.handles[&key]);
        let is_private =
            matches!(self.name_of(opened), Ok(Name::None)) && self.is_open_elsewhere(opened.id) == Some(false);
        Ok(Answer::Bytes(frame(&Reach { file, is_private }).into()))
    }

    fn describe(&self, key: Key) -> Result<LentFile> {
        let size = self.size(key).ok_or(Errno::SPIPE)?;
        let opened = &self.handles[&key];
        let has_other_writer = self.handles_of(opened.id).filter(|it| it.writable).count() > 1;
        let has_other_rank = self.keys_of(opened.id).any(|(rank, _)| rank != key.0);
        let mode = rustix::fs::fstat(opened.file.get())?.st_mode & !libc::S_IFMT;
        Ok(LentFile {
            inode: opened.real_id.inode,
            size,
            mode,
            boot: crate::boot_id(),
            has_other_writer,
            has_other_rank,
            supervises_commands: super::supervisor::Supervisor::is_possible(),
        })
    }
}

impl FileService {
    /// The open files that are lent or have offers. A request that concerns all files changes nothing about the others.
    pub(super) fn files_of_children(&mut self) -> Vec<FileId> {
        let OpenFiles { files, offered, .. } = &mut self.files;
        offered.retain(|id| files.get(id).is_some_and(|usage| !usage.offers.is_empty()));
        let lent = self.lent.unasked.keys().filter(|id| files.contains_key(id) && !offered.contains(id));
        offered.iter().chain(lent).copied().collect()
    }

    /// Stops the job if anybody may have seen the file otherwise than a child's second run leaves it. With `is_last_act`,
    /// other processes do not count, as they do not where that child writes a file of its own anew.
    pub(super) fn judge_second_run(&mut self, key: Key, id: FileId, is_last_act: bool, problem: String) {
        let has_readers = self.has_run_commands || self.lent.has_other_parent(key.0);
        if self.lent.unasked.get(&id) != Some(&key) || has_readers && !is_last_act {
            self.stop_by(super::Action::StopReplay(problem));
        }
    }
}
