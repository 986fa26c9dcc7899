//! Lets the next launcher on this computer learn how a command of `system` has ended.
//!
//! The command's parent is a process outside its sandbox, which outlives the launcher. It writes the command's status and
//! output to a file among the job's records, and has that locked until then. Nothing is synced, so a record counts only
//! in the boot that has made it. Removing it ends the command.

#![expect(unsafe_code, reason = "the waiter is a `fork`")]

use std::ffi::CString;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, FlockOperation, flock};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{self, RecvFlags, SendFlags};
use rustix::process::{self, Pid, PidfdFlags, Signal, WaitOptions};

use super::disk;
use super::supervisor::{self, check, close_range};
use crate::wire::Answer;

/// Among the job's records.
pub const COMMANDS_FOLDER: &str = "commands";
/// A record has one of these, the boot's id, the wait status, the length of stdout, and then stdout and stderr.
const NEW: u8 = b'n';
const WITHDRAWN: u8 = b'w';
const BEGUN: u8 = b'b';
const ENDED: u8 = b'e';
const STATUS_AT: u64 = 64;
const OUTPUT_AT: u64 = STATUS_AT + 16;
const LOOK_AGAIN: Timespec = Timespec { tv_sec: 0, tv_nsec: 250_000_000 };
/// How long the end of a command whose record has been removed is waited for. Its waiter may be stopped.
const END_TIME: Duration = Duration::from_secs(5);
/// These may be a shutdown's, which the rank must not hear of as the command's result.
const STOPPING: [i32; 4] = [libc::SIGHUP, libc::SIGINT, libc::SIGTERM, libc::SIGKILL];

/// Where the end of one command is written down.
#[derive(Clone)]
pub(super) struct Record(PathBuf);

/// What a record tells a later launcher.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fate {
    /// Nor will it begin now.
    NotBegun,
    /// It has ended, or its waiter is still there.
    Followed,
    Unknown,
}

impl Record {
    pub fn at(records: &Path, id: u64) -> Record {
        Record(records.join(COMMANDS_FOLDER).join(format!("{id:016x}")))
    }

    /// Fails if there can be no waiter, as before Linux 5.9. Returns its id.
    pub fn create(records: &Path) -> io::Result<u64> {
        close_range(u32::MAX, u32::MAX)?;
        let mut id = [0; 8];
        rustix::rand::getrandom(&mut id, rustix::rand::GetRandomFlags::empty())?;
        let Record(path) = Record::at(records, u64::from_ne_bytes(id));
        fs::create_dir(records.join(COMMANDS_FOLDER)).ok();
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        let made = flock(&file, FlockOperation::NonBlockingLockExclusive).map_err(Into::into);
        let made = made.and_then(|()| file.write_all(&[&[NEW], &crate::boot_id()[..]].concat()));
        // A command that another thread is starting may have a copy of the descriptor.
        flock(&file, FlockOperation::Unlock).ok();
        made.inspect_err(|_| _ = fs::remove_file(&path)).map(|()| u64::from_ne_bytes(id))
    }

    pub fn remove(&self) {
        fs::remove_file(&self.0).ok();
    }

    fn open(&self) -> io::Result<File> {
        File::options().read(true).write(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(&self.0)
    }

    pub fn fate(&self) -> Fate {
        let look = || {
            let (file, boot) = (self.open()?, crate::boot_id());
            let is_locked = flock(&file, FlockOperation::NonBlockingLockExclusive) == Err(Errno::WOULDBLOCK);
            let mut start = vec![0; 1 + boot.len()];
            file.read_exact_at(&mut start, 0)?;
            io::Result::Ok(match start[0] {
                _ if boot.is_empty() || start[1..] != boot => Fate::Unknown,
                _ if is_locked => Fate::Followed,
                NEW | WITHDRAWN => file.write_all_at(&[WITHDRAWN], 0).map(|()| Fate::NotBegun)?,
                ENDED => Fate::Followed,
                _ => Fate::Unknown,
            })
        };
        look().unwrap_or(Fate::Unknown)
    }

    /// Waits for the command's end. Fails if that has not been recorded.
    pub fn await_end(&self) -> io::Result<Answer> {
        let file = self.open()?;
        retry_on_intr(|| flock(&file, FlockOperation::LockShared))?;
        let bytes = disk::read(&file, 0, file.metadata()?.len())?;
        let parse = || {
            let word = |at: u64| Some(u64::from_ne_bytes(*bytes.get(at as usize..)?.first_chunk()?));
            let (stdout, stderr) = bytes.get(OUTPUT_AT as usize..)?.split_at_checked(word(STATUS_AT + 8)? as usize)?;
            let (stdout, stderr) = (stdout.to_vec().into(), stderr.to_vec().into());
            (bytes[0] == ENDED).then_some(Answer::Ran { wait_status: word(STATUS_AT)? as i32, stdout, stderr })
        };
        parse().ok_or(Errno::SRCH.into())
    }
}

/// Ends the commands that have outlived a job's launchers, and waits for that, since a restart may follow.
pub fn end_recorded_commands(records: &Path) {
    let (folder, began) = (records.join(COMMANDS_FOLDER), Instant::now());
    let all = fs::read_dir(&folder).into_iter().flatten().flatten();
    let is_locked = |file: &File| flock(file, FlockOperation::NonBlockingLockShared) == Err(Errno::WOULDBLOCK);
    let running = Vec::from_iter(all.filter_map(|entry| Record(entry.path()).open().ok()).filter(is_locked));
    fs::remove_dir_all(&folder).ok();
    while running.iter().any(is_locked) && began.elapsed() < END_TIME {
        std::thread::sleep(Duration::from_millis(5));
    }
    // NFS keeps a name for a file that is open.
    drop(running);
    fs::remove_dir_all(&folder).ok();
}

/// The launcher's connection to a waiter.
pub(super) struct Waiter(UnixStream);

/// What a waiter has.
struct Post {
    launcher: UnixStream,
    folder: File,
    name: CString,
    record: File,
    output: [File; 2],
}

impl Waiter {
    /// Makes the process that `command` spawns the waiter, and the command its child. So this comes before the sandbox.
    pub fn interpose(command: &mut Command, record: &Record, output: &[File; 2]) -> io::Result<Waiter> {
        let (ours, launcher) = UnixStream::pair()?;
        let post = Post {
            launcher,
            folder: File::open(record.0.with_file_name(""))?,
            name: CString::new(record.0.file_name().unwrap_or_default().as_encoded_bytes())?,
            record: record.open()?,
            output: [output[0].try_clone()?, output[1].try_clone()?],
        };
        // SAFETY: the closure only makes system calls, and neither allocates nor locks.
        unsafe { command.pre_exec(move || post.fork()) };
        Ok(Waiter(ours))
    }

    /// The command's process and a pidfd of it, for when the `Command` has been spawned and dropped.
    pub fn leader(&mut self) -> Option<(Pid, Option<OwnedFd>)> {
        let mut id = [0; 4];
        self.0.read_exact(&mut id).ok()?;
        Some((Pid::from_raw(i32::from_ne_bytes(id))?, supervisor::receive(self.0.as_fd(), RecvFlags::empty()).ok()))
    }

    /// Waits for the command. None if the waiter has been killed.
    pub fn wait(mut self) -> Option<ExitStatus> {
        let mut status = [0; 4];
        self.0.read_exact(&mut status).ok().map(|()| ExitStatus::from_raw(i32::from_ne_bytes(status)))
    }
}

impl Post {
    /// Returns only in the command's process, or if there is none.
    fn fork(&self) -> io::Result<()> {
        process::setsid()?;
        retry_on_intr(|| flock(&self.record, FlockOperation::LockExclusive))?;
        let mut state = [0];
        self.record.read_exact_at(&mut state, 0)?;
        if state != [NEW] {
            return Err(Errno::CANCELED.into());
        }
        self.record.write_all_at(&[BEGUN], 0)?;
        // SAFETY: without `CLONE_VM` this is a `fork`.
        let forked = unsafe { libc::syscall(libc::SYS_clone, libc::SIGCHLD as usize, 0usize, 0usize, 0usize) };
        let Some(command) = Pid::from_raw(check(forked)?) else { return Ok(()) };
        self.follow(command);
        // SAFETY: it runs none of the launcher's handlers.
        unsafe { libc::_exit(0) }
    }

    fn follow(&self, command: Pid) {
        take_default_signals();
        let leader = process::pidfd_open(command, PidfdFlags::empty()).ok();
        self.tell(&command.as_raw_pid().to_ne_bytes());
        if leader.as_ref().is_none_or(|it| supervisor::send(&self.launcher, it.as_fd()).is_err()) {
            self.tell(&[0]);
        }
        let [stdout, stderr] = self.output.each_ref().map(AsFd::as_fd);
        let watched = leader.as_ref().map_or(stdout, AsFd::as_fd);
        let kept = [self.launcher.as_fd(), self.folder.as_fd(), self.record.as_fd(), stdout, stderr, watched];
        close_all_but(kept.map(|it| it.as_raw_fd() as u32));
        process::chdir(c"/").ok();
        while poll(&mut [PollFd::new(&watched, PollFlags::IN)], Some(&LOOK_AGAIN)) == Ok(0) {
            if matches!(rustix::fs::statat(&self.folder, &*self.name, AtFlags::empty()), Err(Errno::NOENT)) {
                process::kill_process_group(command, Signal::KILL).ok();
            }
        }
        let Ok(Some((_, status))) = retry_on_intr(|| process::waitpid(Some(command), WaitOptions::empty())) else {
            return;
        };
        if !status.terminating_signal().is_some_and(|signal| STOPPING.contains(&signal)) {
            self.write_end(status.as_raw()).ok();
        }
        flock(&self.record, FlockOperation::Unlock).ok();
        self.tell(&status.as_raw().to_ne_bytes());
    }

    fn tell(&self, bytes: &[u8]) {
        net::send(&self.launcher, bytes, SendFlags::NOSIGNAL).ok();
    }

    fn write_end(&self, status: i32) -> io::Result<()> {
        let (mut at, mut buffer) = (OUTPUT_AT, [0; 1 << 15]);
        let mut copy = |file: &File| {
            let size = rustix::fs::fstat(file)?.st_size as u64;
            for offset in (0..size).step_by(buffer.len()) {
                let piece = &mut buffer[..(size - offset).min(1 << 15) as usize];
                file.read_exact_at(piece, offset).and_then(|()| self.record.write_all_at(piece, at))?;
                at += piece.len() as u64;
            }
            io::Result::Ok(size)
        };
        let (length, _) = (copy(&self.output[0])?, copy(&self.output[1])?);
        self.record.write_all_at([status as u64, length].map(u64::to_ne_bytes).as_flattened(), STATUS_AT)?;
        self.record.write_all_at(&[ENDED], 0)
    }
}

/// What stops everything on the computer ends the waiter too. Other signals would run the launcher's handlers.
fn take_default_signals() {
    let mut blocked = MaybeUninit::uninit();
    // SAFETY: the set is filled before it is read.
    unsafe {
        libc::sigfillset(blocked.as_mut_ptr());
        for signal in STOPPING {
            libc::signal(signal, libc::SIG_DFL);
            libc::sigdelset(blocked.as_mut_ptr(), signal);
        }
        libc::sigprocmask(libc::SIG_SETMASK, blocked.as_ptr(), std::ptr::null_mut());
    }
}

fn close_all_but(mut kept: [u32; 6]) {
    kept.sort_unstable();
    let mut from = 0;
    for to in kept.into_iter().chain([u32::MAX]) {
        (from < to).then(|| close_range(from, to - 1));
        from = to.saturating_add(1);
    }
}
