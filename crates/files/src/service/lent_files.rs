//! The open files that ranks' children write by themselves, as far as the launcher knows of them.

use std::collections::{BTreeSet, HashMap};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use rustix::io::{Errno, Result};
use twox_hash::XxHash3_64;

use super::open_files::{Key, OpenFiles};
use super::{Doubt, FileService};
use crate::wire::supervisor::LentFile;
use crate::wire::{Answer, FileId, Request, frame};

#[derive(Default)]
pub(super) struct LentFiles {
    /// By file, the handle that has lent it, until anything else is asked about that file. A new launcher knows of none.
    unasked: HashMap<FileId, Key>,
    parents: BTreeSet<u32>,
}

impl LentFiles {
    /// For a launcher that goes on from another, under which any rank may have started children.
    pub fn suspect_all(&mut self) {
        self.parents.insert(u32::MAX);
    }

    /// The ranks that have started a child under this launcher.
    pub fn known_parents(&self) -> impl Iterator<Item = &u32> {
        self.parents.range(..u32::MAX)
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
        let Request::SharedAppend { handle, position, bytes } = request else { return };
        let Some(own) = self.handles.get(&(rank, *handle)) else { return };
        let has_other_writer = self.handles.iter().any(|(key, it)| key.0 != rank && it.id == own.id && it.writable);
        *position = position.filter(|_| has_other_writer);
        position.inspect(|at| self.note_append((rank, *handle), at.saturating_add(bytes.len() as u64)));
    }

    pub(super) fn doubt_append(&self, key @ (rank, handle): Key, bytes: &[u8]) -> Option<Doubt> {
        let (length, checksum) = (bytes.len() as u64, XxHash3_64::oneshot(bytes));
        Some(Doubt::SharedAppend { rank, handle, size: self.size(key)?, length, checksum })
    }

    /// Answers [`Request::Lend`].
    pub(super) fn lend(&self, key: Key) -> Result<Answer> {
        let size = self.size(key).ok_or(Errno::SPIPE)?;
        let opened = &self.handles[&key];
        let has_other_writer = self.handles_of(opened.id).filter(|it| it.writable).count() > 1;
        let has_other_rank = self.handles.iter().any(|((rank, _), it)| *rank != key.0 && it.id == opened.id);
        let mode = rustix::fs::fstat(&opened.file)?.st_mode & !libc::S_IFMT;
        let file = LentFile {
            inode: opened.real_id.inode,
            size,
            mode,
            boot: crate::boot_id(),
            has_other_writer,
            has_other_rank,
        };
        Ok(Answer::Bytes(frame(&file).into()))
    }
}

impl FileService {
    /// Stops the job if anybody may have seen the file otherwise than a child's second run leaves it. With `is_last_act`,
    /// other processes do not count, as they do not where that child writes a file of its own anew.
    pub(super) fn judge_second_run(&mut self, key: Key, id: FileId, is_last_act: bool, problem: String) {
        let has_readers = self.has_run_commands || self.lent.has_other_parent(key.0);
        if self.lent.unasked.get(&id) != Some(&key) || has_readers && !is_last_act {
            self.stop(problem);
        }
    }

    /// Finds out whether the last launcher has made an append, since to cut it off could take a child's bytes too.
    pub(super) fn resolve_shared_append(&mut self, doubt: &Doubt) -> std::result::Result<(), String> {
        let Doubt::SharedAppend { rank, handle, size, length, checksum } = *doubt else { return Ok(()) };
        let key = (rank, handle);
        let Some(opened) = self.files.handles.get(&key).filter(|_| self.files.size(key) > Some(size)) else {
            return Ok(());
        };
        let mut found = vec![0; length as usize];
        let file = std::fs::File::open(format!("/proc/self/fd/{}", opened.file.as_raw_fd()));
        if file.and_then(|it| it.read_exact_at(&mut found, size)).is_ok() && XxHash3_64::oneshot(&found) == checksum {
            self.files.note_append(key, size + length);
            self.files.unsynced.add_handle(key);
            self.lasting_doubts.insert(rank, Doubt::Done(rank));
        } else if !self.files.is_forced {
            return Err(format!(
                "rank {rank} was writing to {} beside a child process; remove that write if it is there, and attach with \
                 --force to repeat it",
                opened.name
            ));
        }
        Ok(())
    }
}
