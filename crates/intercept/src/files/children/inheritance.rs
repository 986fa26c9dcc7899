//! The descriptors that a child starts with. It gets pipes in place of the rank's streams, and of the outputs that cannot be lent.

use holdfast_files::wire::{Handle, Status};
use libc::pid_t;
use rustix::fs::{FileType, MemfdFlags, Mode, OFlags, SealFlags, SeekFrom};
use rustix::io::{Errno, Result};
use rustix::pipe::{PipeFlags, pipe_with};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CStr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::rc::Rc;
use std::sync::atomic::{AtomicI32, AtomicPtr, Ordering::*};

use super::decoy::Decoy;
use super::destination::Destination;
use super::guard::{self, Guard};
use super::monitor::{self, Monitor, Output};
use super::updates::Update;
use super::{Child, Way, refusals};
use crate::files::descriptors::streams::STREAM_COPY;
use crate::files::descriptors::{Backing, is_ours, on_placeholder};
use crate::files::names::shown;
use crate::files::places::Places;
use crate::files::{Files, borrowed, write_all};
use crate::kernel;

/// The program's descriptors are below the runtime's. Ours are above those, so that they change none of its numbers.
pub(super) const RUNTIME: std::ops::RangeInclusive<RawFd> = 1000..=1005;
const OWN_FROM: RawFd = 1010;
/// Under `ulimit -n 1024` there is little room up there.
const OWN_ELSE_FROM: RawFd = 500;
/// Each start copies the files that have no name, whether or not the child will read them.
pub(super) const COPY_MAX: u64 = 256 << 20;
/// A pool's workers each keep their copies for as long as they live.
const FORKED_COPY_MAX: u64 = 16 << 20;
/// So many of a child's files are found again by descriptor, lest a start run out of those.
const HELD_MAX: usize = 16;

/// Where a child's reads of a job file come from.
pub(super) enum Input {
    /// This machine's file of the launcher's name, with the status of the launcher's if that is a regular file.
    Named(Vec<u8>, Option<Status>),
    /// The contents of one that no longer has the name under which it was opened, or never had any.
    Copied(Vec<u8>),
    /// The size of such a one, and the limit that it is above.
    TooLarge(u64, u64),
    /// The rest of the job's standard input or of a script's pipe, if that is known.
    Stream(Option<Vec<u8>>),
}

/// What the program has open.
#[derive(Default)]
pub(super) struct Inventory {
    pipes: Vec<Pipe>,
    outputs: Vec<Destination>,
    /// Job files that are open for reading, as this machine has them.
    inputs: Vec<(OwnedFd, Vec<RawFd>)>,
    pub decoys: Vec<Decoy>,
    pub updates: Vec<Update>,
    /// Such as a socket, a pseudo-terminal, or a file of the machine's that a child could write.
    pub has_other_channels: bool,
}

struct Pipe {
    number: RawFd,
    inode: u64,
    is_readable: bool,
}

/// The program's descriptors that are the kernel's, by rising number.
fn open_descriptors() -> Vec<(RawFd, rustix::fs::Stat, OFlags)> {
    let folder = holdfast_rank::open(c"/proc/self/fd", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
    let entries = folder.and_then(rustix::fs::Dir::new).into_iter().flatten().flatten();
    let numbers: BTreeSet<RawFd> = entries.filter_map(|it| it.file_name().to_str().ok()?.parse().ok()).collect();
    let describe = |number| {
        let descriptor = borrowed(number).ok().filter(|_| !is_ours(number))?;
        Some((number, rustix::fs::fstat(descriptor).ok()?, rustix::fs::fcntl_getfl(descriptor).ok()? & OFlags::ACCMODE))
    };
    numbers.range(..RUNTIME.start()).copied().filter_map(describe).collect()
}

/// The inode of the pipe that this descriptor is.
pub(super) fn pipe_at(descriptor: RawFd) -> Option<u64> {
    let status = borrowed(descriptor).and_then(rustix::fs::fstat).ok().filter(|_| !is_ours(descriptor))?;
    FileType::from_raw_mode(status.st_mode).is_fifo().then_some(status.st_ino)
}

pub(super) fn descriptors_of(pipes: &BTreeSet<u64>) -> Vec<RawFd> {
    let open = if pipes.is_empty() { Vec::new() } else { open_descriptors() };
    open.into_iter().map(|it| it.0).filter(|it| pipe_at(*it).is_some_and(|pipe| pipes.contains(&pipe))).collect()
}

pub(in crate::files) fn set_aside(descriptor: impl AsFd) -> Result<OwnedFd> {
    let copy = |from| rustix::io::fcntl_dupfd_cloexec(&descriptor, from);
    copy(OWN_FROM).or_else(|_| copy(OWN_ELSE_FROM))
}

/// The job files that a child may read, by descriptor. One that is open for both counts only if it has
/// bytes left to read, since writes through a pipe need no shared file system.
pub(super) fn with_input(files: &mut Files, way: Way) -> BTreeMap<RawFd, Input> {
    let input = |files: &mut Files, number| {
        files.follow_children(&mut Rc::clone(files.descriptors.get(&number)?).borrow_mut(), 0);
        if let Some(input) = stream_at(files, number) {
            return Some((number, input));
        }
        let (flags, position) = files
            .descriptors
            .get(&number)
            .map(|it| it.borrow())
            .filter(|it| it.loan.is_none())
            .map(|it| (it.flags, it.position))?;
        let (handle, path) = files.handle_of(number).zip(files.path_of(number))?;
        let is_input = flags & libc::O_ACCMODE == libc::O_RDONLY
            || flags & libc::O_ACCMODE == libc::O_RDWR && position? < files.client.status(handle).ok()?.size;
        // A child is likely to write a log, which it cannot do to a copy.
        let is_log = is_input && flags & libc::O_APPEND != 0;
        let path = is_log.then(|| files.follow_renaming(number)).flatten().unwrap_or(path);
        let name = is_input.then(|| files.launchers_name(&path))?;
        Some((number, input_of(files, handle, name, if way == Way::Fork { FORKED_COPY_MAX } else { COPY_MAX })))
    };
    let mut numbers = Vec::from_iter(files.descriptors.keys().copied());
    // The requests must repeat, and where threads open pipes, timing decides the numbers.
    numbers.sort_by_key(|number| files.handle_of(*number));
    numbers.into_iter().filter_map(|number| input(files, number)).collect()
}

/// None also for one at its end, which the placeholder stands for well enough.
fn stream_at(files: &mut Files, number: RawFd) -> Option<Input> {
    let shared = files.descriptors.get(&number)?.clone();
    let description = &mut *shared.borrow_mut();
    match &description.backing {
        Backing::Copy(contents) => Some(Input::Copied(contents.to_vec())),
        Backing::Input(_) | Backing::Pipe(..) if description.flags & libc::O_ACCMODE == libc::O_RDONLY => {
            let rest = files.rest_of(description);
            rest.as_ref().is_none_or(|it| !it.is_empty()).then_some(Input::Stream(rest))
        }
        _ => None,
    }
}

fn input_of(files: &mut Files, handle: Handle, name: Vec<u8>, limit: u64) -> Input {
    let status = files.client.status(handle).ok().filter(|it| FileType::from_raw_mode(it.mode).is_file());
    let Some(status) = status else { return Input::Named(name, None) };
    // Its count of links does not tell, since the launcher gives it a name among its records.
    if files.client.status_at(&name, true).is_ok_and(|named| named.id == status.id) {
        return Input::Named(name, Some(status));
    }
    if status.size > limit {
        files.report(format!(
            "has a file open that has no name and over {} MiB; this child cannot read that",
            limit >> 20
        ));
        return Input::TooLarge(status.size, limit);
    }
    let mut contents = vec![0; status.size as usize];
    let Ok(length) = files.client.read(handle, 0, &mut contents) else { return Input::Named(name, Some(status)) };
    contents.truncate(length);
    Input::Copied(contents)
}

impl Inventory {
    pub fn take(files: &Files, with_input: &BTreeMap<RawFd, Input>, guard: Option<&Guard>) -> Inventory {
        let mut all = Inventory::default();
        for (number, status, access) in open_descriptors() {
            match FileType::from_raw_mode(status.st_mode) {
                FileType::Fifo => {
                    all.pipes.push(Pipe { number, inode: status.st_ino, is_readable: access != OFlags::WRONLY })
                }
                FileType::CharacterDevice => all.has_other_channels |= status.st_rdev == rustix::fs::makedev(5, 2),
                _ => all.has_other_channels |= access != OFlags::RDONLY,
            }
        }
        for (&first, shared) in &files.descriptors {
            let duplicates = files.descriptors.iter().filter(|(_, other)| Rc::ptr_eq(other, shared));
            let (numbers, description) = (Vec::from_iter(duplicates.map(|(number, _)| *number)), shared.borrow());
            let (access, position) = (description.flags & libc::O_ACCMODE, description.position);
            let (is_stream, loan) = (description.is_stream(), description.loan);
            drop(description);
            match with_input.get(&first) {
                _ if numbers[0] != first => {}
                Some(input) => {
                    let is_shared = access == libc::O_RDONLY
                        && matches!(input, Input::Named(_, Some(_)) | Input::Copied(_) | Input::Stream(Some(_)));
                    let mut file = open_input(input, guard);
                    if access == libc::O_RDWR || is_shared {
                        let mut update = Update::new(shared, files.path_of(first).unwrap_or_default());
                        file = file.and_then(|readable| update.open(input, readable));
                        all.updates.push(update);
                    }
                    let position = match position {
                        _ if is_shared && file.is_ok() || is_stream => SeekFrom::Current(0),
                        position => SeekFrom::Start(position.unwrap_or(0)),
                    };
                    let file = file.or_else(|error| {
                        let decoy = decoy_for(input, error).ok_or(error)?;
                        set_aside(&decoy.file).inspect(|_| all.decoys.push(decoy))
                    });
                    all.inputs.extend(at_position(file, position).map(|it| (it, numbers)));
                }
                None if access == libc::O_RDONLY => {}
                None if let Some(key) = loan => all.inputs.extend(super::loans::file_of(key).map(|it| (it, numbers))),
                None => all.outputs.push(Destination::for_file(numbers, files)),
            }
        }
        all.updates.sort_by_key(Update::key);
        all
    }

    /// A pipe whose other end the rank has never had is one of its streams.
    pub fn pipes_to_children(&self, earlier: &BTreeSet<u64>) -> BTreeSet<u64> {
        self.pipes.iter().filter(|it| it.is_readable || earlier.contains(&it.inode)).map(|it| it.inode).collect()
    }

    pub fn streams(&self, to_children: &BTreeSet<u64>, children: &[Child]) -> Vec<Destination> {
        let others = || self.pipes.iter().filter(|pipe| !to_children.contains(&pipe.inode));
        let duplicates = |of: &Pipe| Vec::from_iter(others().filter(|it| it.inode == of.inode).map(|it| it.number));
        let firsts = others().filter(|pipe| duplicates(pipe)[0] == pipe.number);
        let earlier = || children.iter().flat_map(|child| &child.destinations);
        firsts.map(|pipe| Destination::for_stream(duplicates(pipe), pipe.inode, earlier())).collect()
    }

    pub fn destinations(&self, streams: Vec<Destination>) -> Vec<Destination> {
        [streams, self.outputs.clone()].concat()
    }

    pub fn set_up(
        &self,
        destinations: &[Destination],
        places: &Places,
        guard: Option<Guard>,
    ) -> Result<(Setup, Option<Monitor>)> {
        let (mut replacements, mut outputs, mut monitors_ends) = (Vec::new(), Vec::new(), Vec::new());
        for (input, numbers) in &self.inputs {
            replacements.push((set_aside(input)?, numbers.clone()));
        }
        for destination in destinations {
            let (reader, writer) = pipe_with(PipeFlags::CLOEXEC)?;
            rustix::io::ioctl_fionbio(&reader, true)?;
            destination.file().inspect(|_| refusals::watch(&writer));
            replacements.push((set_aside(writer)?, destination.numbers.clone()));
            outputs.push(Output::new(reader.as_raw_fd(), destination.stream().is_some(), destination.is_stderr()));
            monitors_ends.push(reader);
        }
        let sockets = guard.as_ref().map(|_| guard::socket_pair()).transpose()?;
        let files =
            destinations.iter().zip(&mut outputs).filter_map(|(it, output)| Some((it.hold_file(places)?, output)));
        for (file, output) in files.take(HELD_MAX) {
            output.file = Some(file.as_raw_fd());
            monitors_ends.push(file);
        }
        let first_start = guard.as_ref().map_or(0, |guard| guard.first_start);
        let guard = guard.zip(sockets.as_ref().map(|(ours, _)| ours.as_raw_fd()));
        let monitor = (guard.is_some() || !outputs.is_empty()).then(|| Monitor::start(outputs, guard)).transpose()?;
        let socket = sockets.map(|(_, childs)| set_aside(childs)).transpose()?;
        Ok((Setup::Run { replacements, guard: socket.zip(monitor.as_ref().map(|it| (it.pid, first_start))) }, monitor))
    }
}

fn open_input(input: &Input, guard: Option<&Guard>) -> Result<OwnedFd> {
    match input {
        Input::Named(path, _) => holdfast_rank::open(&path[..], OFlags::CLOEXEC | OFlags::NONBLOCK, Mode::empty())
            .and_then(|file| {
                let status = rustix::fs::fstat(&file)?;
                if guard.is_some_and(|guard| guard.finds_changed(&status)) { Err(Errno::STALE) } else { Ok(file) }
            }),
        Input::Copied(contents) => sealed_copy(c"input", contents),
        Input::Stream(rest) => sealed_copy(STREAM_COPY, rest.as_ref().ok_or(Errno::AGAIN)?),
        Input::TooLarge(..) => Err(Errno::FBIG),
    }
}

fn decoy_for(input: &Input, error: Errno) -> Option<Decoy> {
    let (size, description) = match input {
        Input::Stream(_) => return Decoy::for_stream().ok(),
        Input::Named(path, status) if error == Errno::STALE => {
            ((*status)?.size, format!("{}, which has changed since the child's first run", shown(path)))
        }
        Input::Named(path, status) => {
            ((*status)?.size, format!("{}, which its machine cannot open: {error}", shown(path)))
        }
        Input::Copied(contents) => (contents.len() as u64, format!("without a name, which cannot be copied: {error}")),
        Input::TooLarge(size, limit) => (*size, format!("without a name, which has over {} MiB", limit >> 20)),
    };
    Decoy::new(size, description).ok()
}

/// Without a file, the child's reads fail.
fn at_position(file: Result<OwnedFd>, position: SeekFrom) -> Result<OwnedFd> {
    let file = file.and_then(|file| holdfast_rank::marked::seek(&file, position).map(|_| file));
    set_aside(file.or_else(|_| holdfast_rank::open(c"/dev/null", OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty()))?)
}

/// Writes to it fail, since they would not reach the job's file.
fn sealed_copy(name: &CStr, contents: &[u8]) -> Result<OwnedFd> {
    let file = rustix::fs::memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
    write_all(&file, contents)?;
    rustix::fs::fcntl_add_seals(&file, SealFlags::WRITE | SealFlags::GROW | SealFlags::SHRINK)?;
    Ok(file)
}

/// What a child does before anything else.
pub(super) enum Setup {
    Exit,
    Run {
        replacements: Vec<(OwnedFd, Vec<RawFd>)>,
        /// A socket to the monitor, and its id.
        guard: Option<(OwnedFd, (pid_t, u64))>,
    },
}

/// While libc starts a child: its setup, this process's id, and then the child's.
static PENDING: AtomicPtr<Setup> = AtomicPtr::new(std::ptr::null_mut());
static PARENT: AtomicI32 = AtomicI32::new(0);
static SPAWNED: AtomicI32 = AtomicI32::new(0);

/// Runs in each redirected call, the last of which is `execve` for a child of libc's.
#[inline]
pub(crate) fn prepare_if_child() {
    if !PENDING.load(Acquire).is_null() && rustix::process::getpid().as_raw_pid() != PARENT.load(Relaxed) {
        SPAWNED.store(rustix::process::getpid().as_raw_pid(), Relaxed);
        // SAFETY: the parent waits for this child's `execve`, or else the child has a copy of its memory.
        unsafe { PENDING.swap(std::ptr::null_mut(), AcqRel).as_ref() }.inspect(|setup| setup.apply());
    }
}

/// The id of the child that libc has just started. Before glibc 2.29, `popen` forks, so it is this thread's latest.
pub(crate) fn spawned() -> usize {
    let latest = || std::fs::read_to_string("/proc/thread-self/children").ok()?.split_whitespace().last()?.parse().ok();
    Some(SPAWNED.load(Relaxed)).filter(|id| *id != pid_t::MAX).or_else(latest).unwrap_or(pid_t::MAX) as usize
}

impl Setup {
    pub fn apply_to(mut self, way: Way, start: impl FnOnce() -> Result<usize>) -> Result<usize> {
        PARENT.store(rustix::process::getpid().as_raw_pid(), Relaxed);
        SPAWNED.store(pid_t::MAX, Relaxed);
        PENDING.store(&raw mut self, Release);
        let started = if way == Way::Spawn { start() } else { monitor::exclusively(start) };
        prepare_if_child();
        PENDING.store(std::ptr::null_mut(), Release);
        if started == Ok(0) {
            std::mem::forget(self);
        }
        started
    }

    /// Only makes system calls.
    fn apply(&self) {
        let Setup::Run { replacements, guard } = self else {
            // SAFETY: the call takes no pointer.
            unsafe { kernel::call(libc::SYS_exit_group, [0; 6]) }.ok();
            return;
        };
        for (new, numbers) in replacements {
            for &number in numbers {
                let closes = on_placeholder(libc::SYS_fcntl, [number, libc::F_GETFD, 0]) != Ok(0);
                on_placeholder(libc::SYS_dup3, [new.as_raw_fd(), number, if closes { libc::O_CLOEXEC } else { 0 }])
                    .ok();
            }
            monitor::close(new.as_raw_fd());
        }
        guard.iter().for_each(|(socket, (monitor, start))| guard::submit(socket.as_raw_fd(), *monitor, *start));
    }
}

/// Whether a forked child would share memory with the program, as it does a semaphore.
pub(super) fn has_shared_memory() -> bool {
    let is_shared = |line: &str| {
        let access = line.split(' ').nth(1).unwrap_or_default();
        let start = line.split('-').next().and_then(|it| usize::from_str_radix(it, 16).ok()).unwrap_or(0);
        access.contains('w') && access.ends_with('s') && !holdfast_rank::OWN_MAPPINGS.contains(&start)
    };
    std::fs::read("/proc/self/maps").ok().is_none_or(|maps| String::from_utf8_lossy(&maps).lines().any(is_shared))
}

/// Replaces what waits in each of these pipes by what `exchange` gives for it. Fails if more may come from another process.
pub(super) fn refill(pipes: &BTreeSet<u64>, exchange: impl Fn(RawFd, Vec<u8>) -> Vec<u8>) -> Result<()> {
    let mut open = open_descriptors();
    open.retain(|(number, ..)| pipe_at(*number).is_some_and(|pipe| pipes.contains(&pipe)));
    for (number, status, _) in open.iter().filter(|(.., access)| *access != OFlags::WRONLY) {
        let mut reader = [rustix::event::PollFd::from_borrowed_fd(borrowed(*number)?, rustix::event::PollFlags::IN)];
        rustix::event::poll(&mut reader, Some(&Default::default()))?;
        let is_own = open.iter().any(|(_, other, access)| other.st_ino == status.st_ino && *access != OFlags::RDONLY);
        if !is_own && !reader[0].revents().contains(rustix::event::PollFlags::HUP) {
            super::note_other_channel();
        }
        let flags = OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let pipe = holdfast_rank::open(format!("/proc/self/fd/{number}"), flags, Mode::empty())?;
        if !super::IS_TRANSCRIBING.load(Relaxed) {
            break;
        }
        let mut rest = vec![0; rustix::io::ioctl_fionread(&pipe)? as usize];
        let length = rustix::io::read(&pipe, &mut rest[..]).unwrap_or(0);
        rest.truncate(length);
        write_all(&pipe, &exchange(*number, rest))?;
    }
    Ok(())
}

fn is_inherited(number: RawFd) -> bool {
    on_placeholder(libc::SYS_fcntl, [number, libc::F_GETFD, 0]) == Ok(0)
}

/// Closes what the exit or `exec` is about to, since a child may wait for that. True if an `exec` keeps any such channel.
pub(super) fn close_channels(pipes: &BTreeSet<u64>, is_exec: bool) -> bool {
    let mut channels = open_descriptors();
    channels.retain(|(number, status, _)| {
        FileType::from_raw_mode(status.st_mode).is_socket() || pipe_at(*number).is_some_and(|it| pipes.contains(&it))
    });
    channels.extract_if(.., |it| !(is_exec && is_inherited(it.0))).for_each(|it| monitor::close(it.0));
    !channels.is_empty()
}

/// Keeps the program's descriptors from what `act` starts.
pub(super) fn with_all_closed_on_exec<T>(act: impl FnOnce() -> T) -> T {
    let inherited = Vec::from_iter(open_descriptors().into_iter().map(|it| it.0).filter(|it| is_inherited(*it)));
    let set = |flags| inherited.iter().for_each(|&it| _ = on_placeholder(libc::SYS_fcntl, [it, libc::F_SETFD, flags]));
    set(libc::FD_CLOEXEC);
    let result = act();
    set(0);
    result
}
