//! Lets the next launcher on this computer learn how a command of `system` has ended.
//!
//! The command's parent is a process outside its sandbox, which outlives the launcher. It writes the command's status and
//! output to a file among the job's records, and has that locked until then. Nothing is synced, so a record counts only
//! in the boot that has made it. Removing it ends the command. The waiter then stays for the [`super::background`].

#![expect(unsafe_code, reason = "the waiter is a `fork`")]

use std::ffi::{CString, OsStr};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant};

use rustix::event::Timespec;
use rustix::fs::{AtFlags, FlockOperation, flock};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketAddrUnix, SocketFlags, SocketType};
use rustix::process::{self, Pid, PidfdFlags, WaitOptions};

use super::background::{self, Background, Watch, is_gone, is_locked};
use super::capture::Capture;
use super::command_input::taken;
use super::commands::loans::Loan;
use super::commands::loans::relay::Relay;
use super::disk;
use super::supervisor::{self, check, close_all_but, close_range};
use crate::wire::Answer;
use crate::wire::command_setup::{Outlet, Position};
use crate::wire::script::TERMINATING;

/// Among the job's records.
pub const COMMANDS_FOLDER: &str = "commands";
/// A record has one of these, the boot's id, the wait status, the lengths of stdout and stderr, and then those two and the
/// positions of the command's files.
const NEW: u8 = b'n';
const WITHDRAWN: u8 = b'w';
const BEGUN: u8 = b'b';
const ENDED: u8 = b'e';
/// What it has read of its input.
const TAKEN_AT: u64 = 40;
/// The process id of the last launcher whose connection the supervisor has accepted.
const ACCEPTED_AT: u64 = 52;
/// The process id of the latest launcher to wait for the command, unless that is the first.
const HEIR_AT: u64 = 56;
/// This byte is set if it has run a program without the tracer that it needs.
const UNTRACED_AT: u64 = 61;
/// This byte is set if such a launcher does not follow the command's calls.
const UNFOLLOWED_AT: u64 = 62;
/// And this once the command has gone on to change a file without a launcher.
const UNSERVED_AT: u64 = 63;
const STATUS_AT: u64 = 64;
const OUTPUT_AT: u64 = STATUS_AT + 24;
/// The extension of the file that a waiter has locked while it stays for what its command has left running.
pub(super) const LEASH: &str = "left";
// SAFETY: it is used only by a waiter, which keeps it open then.
const INPUT: BorrowedFd = unsafe { BorrowedFd::borrow_raw(0) };
const OWN_DESCRIPTORS: usize = 12;
const LOOK_AGAIN: Timespec = Timespec { tv_sec: 0, tv_nsec: 250_000_000 };
/// How long the end of a command whose record has been removed is waited for. Its waiter may be stopped.
const END_TIME: Duration = Duration::from_secs(5);

/// Where the end of one command is written down.
#[derive(Clone)]
pub(super) struct Record(pub PathBuf);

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

    pub fn of(path: PathBuf) -> Record {
        Record(path)
    }

    /// See [`LEASH`]. A later launcher calls the waiter by it, as it calls a supervisor by the record.
    pub fn leash(&self) -> Record {
        Record(self.0.with_extension(LEASH))
    }

    pub fn is_locked(&self) -> bool {
        self.open().is_ok_and(|it| is_locked(&it))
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

    pub fn name(&self) -> &OsStr {
        self.0.file_name().unwrap_or_default()
    }

    pub fn remove(&self) {
        fs::remove_file(&self.0).ok();
    }

    /// Makes its fate unknown, as a power cut would, by spoiling the boot's id.
    pub fn void(&self) {
        self.open().and_then(|file| file.write_all_at(b"?", 1)).ok();
    }

    pub fn open(&self) -> io::Result<File> {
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

    /// The name at which the command's supervisor takes calls from later launchers.
    fn address(&self) -> io::Result<SocketAddrUnix> {
        Ok(SocketAddrUnix::new_abstract_name(&[b"holdfast-command-", self.name().as_encoded_bytes()].concat())?)
    }

    pub fn listen(&self) -> io::Result<OwnedFd> {
        let socket = socket(SocketFlags::NONBLOCK)?;
        Ok(net::bind(&socket, &self.address()?).and_then(|()| net::listen(&socket, 16)).map(|()| socket)?)
    }

    /// Has the command's supervisor ask this launcher from now on, and `follow`s it until that hangs up.
    pub fn adopt(&self, follow: impl FnOnce(OwnedFd)) -> io::Result<()> {
        let (file, socket) = (self.open()?, socket(SocketFlags::empty())?);
        let (id, mut accepted) = (std::process::id().to_ne_bytes(), [0; 4]);
        file.write_all_at(&accepted, ACCEPTED_AT).and_then(|()| file.write_all_at(&id, HEIR_AT))?;
        net::connect(&socket, &self.address()?)?;
        // Once the supervisor has ended, the job can take its name, and have us read any process's memory. It cannot write the record.
        retry_on_intr(|| net::recv(&socket, &mut [0], RecvFlags::PEEK))?;
        file.read_exact_at(&mut accepted, ACCEPTED_AT)?;
        if accepted == id {
            follow(socket);
        }
        Ok(())
    }

    /// Has the supervisor hold up no more calls.
    pub fn note_unfollowed(&self) {
        self.open().and_then(|file| file.write_all_at(&[1], UNFOLLOWED_AT)).ok();
    }

    pub fn has_run_untraced(&self) -> bool {
        self.open().is_ok_and(|file| is_set(&file, UNTRACED_AT))
    }

    /// Waits for the command's end. Fails if that has not been recorded.
    pub fn await_end(&self) -> io::Result<Answer> {
        let file = self.open()?;
        retry_on_intr(|| flock(&file, FlockOperation::LockShared))?;
        let bytes = disk::read(&file, 0, file.metadata()?.len())?;
        let parse = || {
            let word = |at: u64| Some(u64::from_ne_bytes(*bytes.get(at as usize..)?.first_chunk()?));
            let (stdout, rest) = bytes.get(OUTPUT_AT as usize..)?.split_at_checked(word(STATUS_AT + 8)? as usize)?;
            let (stderr, mut rest) = rest.split_at_checked(word(STATUS_AT + 16)? as usize)?;
            let mut positions = Vec::new();
            while let Ok((position, after)) = postcard::take_from_bytes(rest) {
                positions.push(position);
                rest = after;
            }
            let (stdout, stderr) = (stdout.to_vec().into(), stderr.to_vec().into());
            let taken = postcard::from_bytes(&bytes[TAKEN_AT as usize..]).ok()?;
            (bytes[0] == ENDED).then_some(Answer::Ran {
                wait_status: word(STATUS_AT)? as i32,
                stdout,
                stderr,
                taken,
                positions,
            })
        };
        parse().ok_or(Errno::SRCH.into())
    }
}

fn is_set(record: &File, at: u64) -> bool {
    let mut byte = [0];
    record.read_exact_at(&mut byte, at).is_ok() && byte != [0]
}

fn socket(flags: SocketFlags) -> Result<OwnedFd, Errno> {
    net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, flags | SocketFlags::CLOEXEC, None)
}

/// Whether the command of this `record` still runs, so that a later launcher would follow its calls.
pub(super) fn expects_heir(record: &File) -> bool {
    !is_set(record, UNFOLLOWED_AT) && is_locked(record)
}

/// Anybody can connect, but only a launcher can write its id into the `record`. Another user may have that id by now.
pub(super) fn accept_heir(socket: &OwnedFd, record: &File) -> Option<OwnedFd> {
    let (heir, mut id) = (net::accept(socket).ok()?, [0; 4]);
    record.read_exact_at(&mut id, HEIR_AT).ok()?;
    let mut peer = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let (place, mut size) = ((&raw mut peer).cast(), size_of::<libc::ucred>() as u32);
    // SAFETY: the kernel writes at most `size` bytes. The id is 0 for a process of another namespace, which `Pid` cannot be.
    unsafe { libc::getsockopt(heir.as_raw_fd(), libc::SOL_SOCKET, libc::SO_PEERCRED, place, &raw mut size) };
    let is_named = peer.pid != 0 && peer.pid == i32::from_ne_bytes(id) && peer.uid == process::geteuid().as_raw();
    (is_named && record.write_all_at(&id, ACCEPTED_AT).is_ok()).then_some(heir)
}

pub(super) fn note_untraced(record: &File) {
    record.write_all_at(&[1], UNTRACED_AT).ok();
}

pub(super) fn note_unserved(record: &File) {
    record.write_all_at(&[1], UNSERVED_AT).ok();
}

/// Ends the commands that have outlived a job's launchers and what they have left running, and waits for that, since a
/// restart may follow.
pub fn end_recorded_commands(records: &Path) {
    let (folder, began) = (records.join(COMMANDS_FOLDER), Instant::now());
    // A command that ends meanwhile may add a file, and NFS keeps a name for one that is open.
    for _ in 0..3 {
        let (Ok(opened), mut running) = (background::open_folder(&folder), Vec::new()) else { return };
        for entry in fs::read_dir(&folder).into_iter().flatten().flatten() {
            running.extend(Record(entry.path()).open().ok().filter(is_locked));
            rustix::fs::unlinkat(&opened, entry.file_name(), AtFlags::empty()).ok();
        }
        while running.iter().any(is_locked) && began.elapsed() < END_TIME {
            std::thread::sleep(Duration::from_millis(5));
        }
        drop(running);
        fs::remove_dir(&folder).ok();
    }
}

/// What it takes to give a command a waiter.
pub(super) struct Orders {
    pub record: Record,
    /// The diary names the record, so that a later launcher can give the rank the command's result.
    pub is_inheritable: bool,
    /// The launcher makes names for it.
    pub needs_launcher: bool,
    pub background: Background,
    pub text: Vec<u8>,
}

/// The launcher's connection to a waiter.
pub(super) struct Waiter(UnixStream, pub Record);

/// What a waiter has.
struct Post {
    launcher: UnixStream,
    folder: File,
    name: CString,
    record: File,
    output: [File; 2],
    capture: Capture,
    watch: Watch,
    /// Room for the numbers of all its descriptors.
    kept: Vec<u32>,
    is_inheritable: bool,
    needs_launcher: bool,
}

impl Waiter {
    /// Makes the process that `command` spawns the waiter, and the command its child. So this comes before the sandbox.
    /// It takes the `capture`, unless it fails.
    pub fn interpose(
        command: &mut Command,
        orders: &Orders,
        (output, outlets, loans): (&[File; 2], &[Outlet; 2], &[Option<Loan>]),
        capture: &mut Option<Capture>,
    ) -> io::Result<Waiter> {
        let ((ours, launcher), record) = (UnixStream::pair()?, &orders.record);
        let name = CString::new(record.name().as_encoded_bytes())?;
        let relay = Relay::new(record, loans, &orders.text)?;
        let mut post = Post {
            kept: relay.descriptors().chain([0; OWN_DESCRIPTORS]).collect(),
            launcher,
            folder: File::open(record.0.with_file_name(""))?,
            watch: Watch::new(&orders.background, &name, &orders.text, outlets)?.with(relay),
            name,
            is_inheritable: orders.is_inheritable,
            needs_launcher: orders.needs_launcher,
            record: record.open()?,
            output: [output[0].try_clone()?, output[1].try_clone()?],
            capture: capture.take().ok_or(Errno::BADF)?,
        };
        // SAFETY: the closure only makes system calls, and neither allocates nor locks.
        unsafe { command.pre_exec(move || post.fork()) };
        Ok(Waiter(ours, record.leash()))
    }

    /// The command's process and a pidfd of it, for when the `Command` has been spawned and dropped.
    pub fn leader(&mut self) -> Option<(Pid, Option<OwnedFd>)> {
        let mut id = [0; 4];
        self.0.read_exact(&mut id).ok()?;
        Some((Pid::from_raw(i32::from_ne_bytes(id))?, supervisor::receive(self.0.as_fd(), RecvFlags::empty()).ok()))
    }

    /// Waits for the command. If the waiter stays for what that has left running, it keeps the stdout and stderr beyond
    /// these lengths. None if it has been killed.
    pub fn wait(mut self) -> Option<End> {
        let mut words = [[0; 8]; 4];
        self.0.read_exact(words.as_flattened_mut()).ok()?;
        let [status, stays, told @ ..] = words.map(u64::from_ne_bytes);
        Some((ExitStatus::from_raw(status as i32), (stays != 0).then_some(told)))
    }
}

pub(super) type End = (ExitStatus, Option<[u64; 2]>);

impl Post {
    /// Returns only in the command's process, or if there is none.
    fn fork(&mut self) -> io::Result<()> {
        process::setsid()?;
        retry_on_intr(|| flock(&self.record, FlockOperation::LockExclusive))?;
        let mut state = [0];
        self.record.read_exact_at(&mut state, 0)?;
        if state != [NEW] {
            return Err(Errno::CANCELED.into());
        }
        self.record.write_all_at(&[BEGUN], 0)?;
        // An `init` that reaps nothing, as in a container, would keep the command's group from ever being empty.
        process::set_child_subreaper(Some(process::getpid()))?;
        // SAFETY: without `CLONE_VM` this is a `fork`.
        let forked = unsafe { libc::syscall(libc::SYS_clone, libc::SIGCHLD as usize, 0usize, 0usize, 0usize) };
        let Some(command) = Pid::from_raw(check(forked)?) else { return Ok(()) };
        self.follow(command);
        // SAFETY: it runs none of the launcher's handlers.
        unsafe { libc::_exit(0) }
    }

    fn follow(&mut self, command: Pid) {
        take_default_signals();
        let leader = process::pidfd_open(command, PidfdFlags::empty()).ok();
        self.tell(&command.as_raw_pid().to_ne_bytes());
        if leader.as_ref().is_none_or(|it| supervisor::send(&self.launcher, it.as_fd()).is_err()) {
            self.tell(&[0]);
        }
        let [stdout, stderr] = self.output.each_ref().map(AsFd::as_fd);
        let watched = leader.as_ref().map(AsFd::as_fd);
        let [[a, b], [c, d]] = self.capture.descriptors(stdout);
        let [folder, record, background] = [&self.folder, &self.record, &self.watch.folder].map(AsFd::as_fd);
        // A filter's pipe must break when that ends.
        let input = if self.is_inheritable { INPUT } else { a };
        let kept: [_; OWN_DESCRIPTORS] = [
            self.launcher.as_fd(),
            folder,
            record,
            background,
            stdout,
            stderr,
            watched.unwrap_or(a),
            input,
            a,
            b,
            c,
            d,
        ];
        self.kept.iter_mut().rev().zip(kept).for_each(|(number, it)| *number = it.as_raw_fd() as u32);
        close_all_but(&mut self.kept[..]);
        process::chdir(c"/").ok();
        let mut ended = None;
        while ended.is_none() && !self.capture.wait(watched, &LOOK_AGAIN) {
            if is_gone(&self.folder, &self.name) {
                return background::end_group(command);
            }
            ended = background::reap(command).0;
        }
        let wait = || Some(retry_on_intr(|| process::waitpid(Some(command), WaitOptions::empty())).ok()??.1);
        let Some(status) = ended.or_else(wait) else { return };
        let has_left_any = background::reap(command).1;
        self.capture.copy();
        if !has_left_any {
            // A command that another thread is starting may have a copy of the pipes.
            self.capture.close();
        }
        let files = has_left_any.then(|| self.watch.begin(&self.folder).ok()).flatten();
        if has_left_any && files.is_none() && is_gone(&self.folder, &self.name) {
            return background::end_group(command);
        }
        self.watch.relay.iter_mut().for_each(Relay::note_return);
        // Such a signal may be a shutdown's, which the rank must not hear of as the command's result.
        if self.is_inheritable && !status.terminating_signal().is_some_and(|signal| TERMINATING.contains(&signal)) {
            self.write_end(status.as_raw(), has_left_any).ok();
        }
        self.watch.relay.iter().for_each(Relay::close_those_of_script);
        flock(&self.record, FlockOperation::Unlock).ok();
        let told = self.output.each_ref().map(|file| rustix::fs::fstat(file).map_or(0, |it| it.st_size as u64));
        self.tell(
            [status.as_raw() as u64, files.is_some().into(), told[0], told[1]].map(u64::to_ne_bytes).as_flattened(),
        );
        let has_failed =
            || self.needs_launcher && is_set(&self.record, UNSERVED_AT) || is_set(&self.record, UNTRACED_AT);
        if let Some(files) = files {
            self.watch.keep(files, (command, &self.output, &mut self.capture), told, &self.folder, has_failed);
        }
    }

    fn tell(&self, bytes: &[u8]) {
        net::send(&self.launcher, bytes, SendFlags::NOSIGNAL).ok();
    }

    fn write_end(&self, status: i32, has_left_any: bool) -> io::Result<()> {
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
        let words = [status as u64, copy(&self.output[0])?, copy(&self.output[1])?];
        self.record.write_all_at(words.map(u64::to_ne_bytes).as_flattened(), STATUS_AT)?;
        for loan in self.watch.relay.iter().flat_map(|it| &it.loans) {
            let position: Option<Position> = loan.as_ref().map(|it| it.position(has_left_any));
            let bytes = postcard::to_slice(&position, &mut buffer).map_err(|_| Errno::INVAL)?;
            self.record.write_all_at(bytes, at)?;
            at += bytes.len() as u64;
        }
        let taken = postcard::to_slice(&taken(INPUT), &mut buffer).map_err(|_| Errno::INVAL)?;
        self.record.write_all_at(taken, TAKEN_AT)?;
        self.record.write_all_at(&[ENDED], 0)
    }
}

/// What stops everything on the computer ends the waiter too. Other signals would run the launcher's handlers.
fn take_default_signals() {
    let mut blocked = MaybeUninit::uninit();
    // SAFETY: the set is filled before it is read.
    unsafe {
        libc::sigfillset(blocked.as_mut_ptr());
        for signal in TERMINATING {
            libc::signal(signal, libc::SIG_DFL);
            libc::sigdelset(blocked.as_mut_ptr(), signal);
        }
        libc::sigprocmask(libc::SIG_SETMASK, blocked.as_ptr(), std::ptr::null_mut());
    }
}

#[cfg(test)]
mod tests;
