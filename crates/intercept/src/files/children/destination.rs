//! Where a child's output belongs: in the stream or file that it has inherited, whatever becomes of the rank's descriptors,
//! or of the file's name.

use holdfast_files::wire::supervisor::WAS_SOUGHT;
use holdfast_files::wire::{FileId, Request};
use libc::c_int;
use rustix::fs::{FileType, Mode, OFlags};
use rustix::io::{Errno, Result};
use std::cell::RefCell;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::rc::{Rc, Weak};
use std::sync::Arc;

use super::inheritance::{pipe_at, set_aside};
use crate::files::descriptors::{Description, Operation};
use crate::files::names::{NameOperation, shown};
use crate::files::order::{enter_for_child, enter_out_of_turn};
use crate::files::places::{Places, is_within, tidy};
use crate::files::{Entered, Files, borrowed, write_all};

#[derive(Clone)]
pub(super) struct Destination {
    /// The child's descriptors.
    pub numbers: Vec<RawFd>,
    target: Target,
}

#[derive(Clone)]
enum Target {
    /// A pipe's inode. It is held only as a path, since a forked daemon would keep it open otherwise.
    Stream(u64, Option<Arc<OwnedFd>>),
    /// With its path and identity, unless it leads to a script or a command.
    File(Weak<RefCell<Description>>, Option<(Vec<u8>, FileId)>),
}

impl Destination {
    /// It shares what any of the `others` holds, lest many children use up the rank's descriptors.
    pub fn for_stream<'a>(numbers: Vec<RawFd>, inode: u64, mut others: impl Iterator<Item = &'a Self>) -> Self {
        let shared = others.find_map(|other| match &other.target {
            Target::Stream(same, held) if *same == inode => held.clone(),
            _ => None,
        });
        let open = || open_again(numbers[0], OFlags::PATH).ok().map(Arc::new);
        Destination { target: Target::Stream(inode, shared.or_else(open)), numbers }
    }

    pub fn for_file(numbers: Vec<RawFd>, files: &Files) -> Self {
        let id = files.handle_of(numbers[0]).map(|handle| files.client.id_of(handle));
        let target = Target::File(Rc::downgrade(&files.descriptors[&numbers[0]]), files.path_of(numbers[0]).zip(id));
        Destination { numbers, target }
    }

    pub fn is_stderr(&self) -> bool {
        self.stream() == Some(2)
    }

    /// The number that it had at the child's start.
    pub fn stream(&self) -> Option<RawFd> {
        matches!(self.target, Target::Stream(..)).then(|| self.numbers[0])
    }

    pub fn file(&self) -> Option<(&[u8], FileId)> {
        if let Target::File(_, Some((path, id))) = &self.target { Some((path, *id)) } else { None }
    }

    pub fn description(&self) -> Option<Rc<RefCell<Description>>> {
        if let Target::File(description, _) = &self.target { description.upgrade() } else { None }
    }

    pub fn is_for(&self, description: &Rc<RefCell<Description>>) -> bool {
        matches!(&self.target, Target::File(own, _) if own.as_ptr() == Rc::as_ptr(description))
    }

    /// For when the rank has renamed a file or folder.
    pub fn follow(&mut self, from: &[u8], to: &[u8]) {
        if let Target::File(_, Some((path, _))) = &mut self.target
            && is_within(&tidy(path), from)
        {
            *path = [to, &tidy(path)[from.len()..]].concat();
        }
    }

    /// For when no more output can come, so that a snapshot finds no descriptor of ours.
    pub fn release_stream(&mut self) {
        if let Target::Stream(_, held) = &mut self.target {
            *held = None;
        }
    }

    /// This machine's file, as a path. Outside the job's directory the name may differ.
    pub fn hold_file(&self, places: &Places) -> Option<OwnedFd> {
        let (path, _) = self.file().filter(|(path, _)| places.is_in_directory(path))?;
        let file = holdfast_rank::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        FileType::from_raw_mode(rustix::fs::fstat(&file).ok()?.st_mode).is_file().then_some(file)
    }

    pub fn open_stream(&self) -> Result<OwnedFd> {
        let Target::Stream(inode, held) = &self.target else { return Err(Errno::BADF) };
        let is_it = |number: &RawFd| pipe_at(*number) == Some(*inode);
        if let Some(number) = self.numbers.iter().copied().find(is_it) {
            return set_aside(borrowed(number)?);
        }
        let held = held.as_ref().map(|it| it.as_raw_fd()).filter(is_it).ok_or(Errno::BADF)?;
        let _files = enter_out_of_turn();
        // A named pipe would wait for a reader.
        let stream = open_again(held, OFlags::WRONLY | OFlags::NONBLOCK)?;
        rustix::io::retry_on_intr(|| rustix::fs::fcntl_setfl(&stream, OFlags::empty())).map(|()| stream)
    }

    /// The launcher's present name for the file. None if it has none, so that nobody would see its output.
    pub fn name(&self, files: &mut Files) -> Result<Option<Vec<u8>>> {
        let Target::File(description, Some((path, id))) = &self.target else { return Err(Errno::BADF) };
        let (name, handle) = (files.launchers_name(path), description.upgrade().and_then(|it| it.borrow().handle()));
        files.client.doubt_caches();
        if files.client.status_at(&name, true).is_ok_and(|found| found.id == *id) {
            return Ok(Some(name));
        }
        Ok(files.request_bytes(&Request::Path { handle: handle.ok_or(Errno::STALE)? }).ok())
    }

    /// For the user.
    pub fn shown(&self) -> String {
        self.file().map_or_else(|| format!("descriptor {}", self.numbers[0]), |(path, _)| shown(path).to_string())
    }

    /// The files, to write these bytes to this one or else to close it.
    pub fn enter(&self, bytes: Option<&[u8]>) -> Option<Entered> {
        enter_for_child(self.file().map(|(path, _)| path), bytes)
    }

    /// Stops the job if it is not to be found any more.
    pub fn write(&self, bytes: &[u8]) {
        let written = match &self.target {
            Target::Stream(inode, _) if pipe_at(self.numbers[0]) == Some(*inode) => {
                borrowed(self.numbers[0]).map(|stream| _ = write_all(stream, bytes))
            }
            Target::Stream(..) => self.open_stream().map(|stream| _ = write_all(stream, bytes)),
            Target::File(..) => self.enter(Some(bytes)).map_or(Ok(()), |mut files| self.write_file(&mut files, bytes)),
        };
        written.unwrap_or_else(|_| self.give_up());
    }

    /// Stops the job if a child may have told a reader of bytes that were still in its pipe. The files must be entered.
    pub fn check_unread(&self) {
        let status = self.file().and_then(|(path, _)| holdfast_rank::marked::stat(path).ok());
        let why = if self.description().is_some_and(|it| it.borrow().is_shared_without_name) {
            "that has no name, and another rank has it open"
        } else if status.is_some_and(|it| crate::supervisor::request(WAS_SOUGHT, it.st_ino) == Ok(1)) {
            "its machine cannot write that, and a child there has looked at it"
        } else {
            return;
        };
        let (file, advice) =
            (self.shown(), "The job is stopped, since its answer could be wrong; give the child a pipe");
        holdfast_rank::abort(
            1,
            &format!("a child process's writes reach its rank's open file {file} late, since {why}. {advice}"),
        );
    }

    pub fn give_up(&self) -> ! {
        let (what, advice) = (self.shown(), "Close it only after waiting for the child");
        holdfast_rank::abort(
            1,
            &format!("a child process's output to {what} is lost, since its rank has closed that. {advice}"),
        )
    }

    pub fn write_file(&self, files: &mut Files, bytes: &[u8]) -> Result<()> {
        let Target::File(description, _) = &self.target else { return Err(Errno::BADF) };
        let write = Operation::Write { from: vec![bytes], at: None, flags: 0 };
        if let Some(description) = description.upgrade() {
            files.operate_on(&mut description.borrow_mut(), write).ok();
            return Ok(());
        }
        let (path, id) = self.file().ok_or(Errno::BADF)?;
        let opened =
            files.at_launcher(path, NameOperation::Open { flags: libc::O_WRONLY | libc::O_APPEND, mode: 0 })?;
        let opened = opened as c_int;
        files.handle_of(opened).filter(|handle| files.client.id_of(*handle) == id).ok_or(Errno::STALE)?;
        files.operate(opened, write).ok();
        files.operate(opened, Operation::Close).map(drop)
    }
}

/// The files must be entered.
fn open_again(descriptor: RawFd, flags: OFlags) -> Result<OwnedFd> {
    set_aside(holdfast_rank::open(format!("/proc/self/fd/{descriptor}"), flags | OFlags::CLOEXEC, Mode::empty())?)
}
