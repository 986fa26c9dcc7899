//! The job files that a child may both read and write through its rank's descriptors, and the inputs that it may read.
//!
//! It gets its machine's file, as if it had opened that itself. Where that is not the launcher's it gets a copy, and a write
//! to that stops the job, since its rank may not look at its status.

use holdfast_files::wire::Handle;
use rustix::fs::{MemfdFlags, Mode, OFlags};
use rustix::io::{Errno, Result};
use std::cell::RefCell;
use std::hash::{DefaultHasher, Hasher};
use std::io::Read;
use std::os::fd::OwnedFd;
use std::rc::{Rc, Weak};

use super::decoy::clear_times;
use super::inheritance::{COPY_MAX, Input, set_aside};
use super::starts::await_tick_after;
use super::{observe, with_children};
use crate::files::descriptors::shared_input::{Share, SharedInput};
use crate::files::descriptors::{Description, Operation};
use crate::files::names::shown;
use crate::files::{Files, enter, this_thread, write_all};

pub(super) struct Update {
    description: Weak<RefCell<Description>>,
    path: Vec<u8>,
    /// The position that the child starts at.
    start: u64,
    /// `O_APPEND`, or none.
    appending: OFlags,
    /// The child's open file, and its version then.
    file: Option<(OwnedFd, Version)>,
    /// If that is a copy, its checksum then.
    copy: Option<u64>,
    /// In place of those, for what is only read.
    shared: Option<Share>,
}

/// The size, and the time of the last write.
type Version = Option<(i64, i64, u64)>;

fn version(file: &OwnedFd) -> Version {
    rustix::fs::fstat(file).ok().map(|it| (it.st_size, it.st_mtime, it.st_mtime_nsec))
}

fn checksum(file: &OwnedFd) -> Result<u64> {
    let (mut hasher, mut buffer, mut at) = (DefaultHasher::new(), vec![0; 1 << 16], 0);
    loop {
        match rustix::io::retry_on_intr(|| holdfast_rank::marked::pread(file, &mut buffer[..], at))? {
            0 => return Ok(hasher.finish()),
            length => {
                hasher.write(&buffer[..length]);
                at += length as u64;
            }
        }
    }
}

impl Update {
    pub fn new(description: &Rc<RefCell<Description>>, path: Vec<u8>) -> Update {
        let Description { position, flags, shared_input, .. } = &mut *description.borrow_mut();
        let share = || shared_input.get_or_insert_default().add_child(position.unwrap_or(0));
        let shared = (*flags & libc::O_ACCMODE == libc::O_RDONLY).then(share);
        Update {
            description: Rc::downgrade(description),
            path,
            start: position.unwrap_or(0),
            appending: OFlags::from_bits_retain(*flags as u32) & OFlags::APPEND,
            file: None,
            copy: None,
            shared,
        }
    }

    /// Sorts alike in a replay, where threads may have given the descriptors other numbers.
    pub fn key(&self) -> Option<Handle> {
        self.description.upgrade()?.borrow().handle()
    }

    /// What the child gets in place of `readable`, on which its writes would fail unseen.
    pub fn open(&mut self, input: &Input, readable: OwnedFd) -> Result<OwnedFd> {
        if let Some(shared) = &self.shared {
            // The copy of a stream has only what is left.
            let first = if matches!(input, Input::Stream(_)) { self.start } else { 0 };
            return shared.open(set_aside(readable)?, first, |file| set_aside(file));
        }
        let opened = match input {
            Input::Named(path, Some(status)) => {
                let is_launchers =
                    |file: &OwnedFd| rustix::fs::fstat(file).is_ok_and(|it| it.st_ino == status.id.inode);
                // Without the mark, since the supervisor must know that the file may change.
                let open =
                    || rustix::fs::open(&path[..], OFlags::RDWR | OFlags::CLOEXEC | self.appending, Mode::empty());
                let file = rustix::io::retry_on_intr(open);
                file.ok().filter(is_launchers).map_or_else(|| self.copy_file(&readable), Ok)
            }
            Input::Copied(contents) => self.copy_of(contents),
            _ => return Ok(readable),
        };
        let (own, childs) = opened.and_then(|file| Ok((set_aside(&file)?, file)))?;
        let before = version(&childs);
        // Another child may just have written it, and this one's write must give it another time.
        before.inspect(|&(_, seconds, rest)| {
            await_tick_after((seconds as u64).wrapping_mul(1_000_000_000).wrapping_add(rest))
        });
        self.file = Some((own, before));
        Ok(childs)
    }

    fn copy_file(&mut self, file: &OwnedFd) -> Result<OwnedFd> {
        if rustix::fs::fstat(file)?.st_size as u64 > COPY_MAX {
            return Err(Errno::FBIG);
        }
        let mut contents = Vec::new();
        std::fs::File::from(set_aside(file)?).read_to_end(&mut contents).map_err(|_| Errno::IO)?;
        self.copy_of(&contents)
    }

    fn copy_of(&mut self, contents: &[u8]) -> Result<OwnedFd> {
        let file = rustix::fs::memfd_create(c"update", MemfdFlags::CLOEXEC)?;
        write_all(&file, contents)?;
        let sum = checksum(&file)?;
        clear_times(&file)?;
        self.copy = Some(sum);
        Ok(file)
    }

    fn is_written(&self) -> bool {
        self.file.as_ref().is_some_and(|(file, before)| version(file) != *before)
    }

    fn position(&self) -> u64 {
        self.file.as_ref().and_then(|(file, _)| holdfast_rank::marked::tell(file).ok()).unwrap_or(self.start)
    }

    fn explain(&self, problem: &str) -> String {
        let advice = "The job is stopped, since its answer could be wrong; give the child a pipe";
        format!("a child process has used its rank's open file {}, {problem}. {advice}", shown(&self.path))
    }

    fn lost_write(&self) -> Option<String> {
        let (sum, (file, _)) = self.copy.zip(self.file.as_ref())?;
        // A write through a mapping may leave the time of the last write alone, but the mapping counts as an access.
        let is_used = rustix::fs::fstat(file).is_ok_and(|it| it.st_atime != 0);
        (self.is_written() || is_used && checksum(file).is_ok_and(|now| now != sum))
            .then(|| self.explain("and its writes are lost, since its machine cannot open that by a name"))
    }

    /// The reason to stop the job, if the rank will not take over the child's position.
    pub fn problem_if_uncollected(&self) -> Option<String> {
        let problem = "and the rank cannot go on after its writes, since SIGCHLD is handled or ignored";
        let has_moved = || self.appending.is_empty() && self.position() != self.start;
        self.lost_write().or_else(|| (has_moved() && self.is_written()).then(|| self.explain(problem)))
    }

    pub fn close(&mut self) {
        (self.file, self.shared) = (None, None);
    }

    /// Stops the job if the child has written a copy.
    pub fn check(&self) {
        if let Some(problem) = self.lost_write() {
            holdfast_rank::abort(1, &problem);
        }
    }

    /// Has the rank go on where its child has ended. Only for the thread that has started that does a replay repeat this point.
    pub fn finish(self, is_starter: bool) {
        if let Some(Share(shared)) = &self.shared {
            let moved = observe_move(shared, 0);
            let Some(mut files) = (is_starter || moved.is_some()).then(enter).flatten() else { return };
            files.client.doubt_caches();
            let Some((description, position)) = self.description.upgrade().zip(moved) else { return };
            return files.go_on_at(&mut description.borrow_mut(), position);
        }
        self.check();
        let end = observe(libc::SYS_lseek, 0, || (Ok(self.position() as usize), Vec::new())).0;
        let end = end.map_or(self.start, |it| it as u64);
        let Some(mut files) = (is_starter || end != self.start).then(enter).flatten() else { return };
        files.client.doubt_caches();
        let Some(description) = self.description.upgrade().filter(|_| end != self.start) else { return };
        if description.borrow().position == Some(self.start) {
            description.borrow_mut().position = Some(end);
        } else if self.appending.is_empty() && self.is_written() {
            drop(files);
            let problem = "while the rank or another child has too, so one may have written over the other";
            holdfast_rank::abort(1, &self.explain(problem));
        }
    }
}

/// Any entry of another thread's would spoil the transcript, so that makes none while the children leave its input alone.
fn observe_move(shared: &SharedInput, claimed: u64) -> Option<u64> {
    let moved = shared.take_move(claimed);
    let is_own = || with_children(|it| it.transcript.as_ref().is_some_and(|it| it.thread == this_thread()));
    let live = || (moved.map(|it| it as usize).ok_or(Errno::AGAIN), Vec::new());
    (moved.is_some() || is_own()).then(|| observe(libc::SYS_lseek, 0, live).0.ok()).flatten().map(|it| it as u64)
}

impl Files {
    pub(super) fn go_on_at(&mut self, input: &mut Description, position: u64) {
        if input.is_stream() {
            self.skip(input, position.saturating_sub(input.position.unwrap_or(0)));
        } else {
            input.position = Some(position);
        }
    }

    /// Has the rank go on in an `input` after what its children have read of it so far. The next `claimed` bytes are its own.
    pub(in crate::files) fn follow_children(&mut self, input: &mut Description, claimed: u64) {
        let Some(shared) = input.shared_input.take() else { return };
        let has_children = shared.has_children();
        let moved = if has_children { observe_move(&shared, claimed) } else { shared.take_move(0) };
        moved.into_iter().for_each(|position| self.go_on_at(input, position));
        input.shared_input = has_children.then_some(shared);
    }

    /// As [`Self::operate_on`], at the position that any children share.
    pub(in crate::files) fn operate_on_input(
        &mut self,
        input: &mut Description,
        operation: Operation,
    ) -> Result<usize> {
        if !matches!(operation, Operation::Read { at: None, .. } | Operation::Seek { .. } | Operation::CountUnread(_)) {
            return self.operate_on(input, operation);
        }
        let claimed =
            if let Operation::Read { into, .. } = &operation { into.iter().map(|it| it.len() as u64).sum() } else { 0 };
        // A file system may refuse a position that is further on.
        let claimed = u64::min(claimed, 1 << 40);
        self.follow_children(input, claimed);
        let (before, result) = (input.position, self.operate_on(input, operation));
        match (&input.shared_input, input.position, claimed.saturating_sub(result.unwrap_or(0) as u64)) {
            (Some(shared), _, unread @ 1..) => shared.give_back(unread),
            (Some(shared), Some(position), _) if claimed == 0 && input.position != before => shared.move_to(position),
            _ => {}
        }
        result
    }
}
