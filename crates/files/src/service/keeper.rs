//! Keeps a job's file locks while it has no launcher, and the open files that the next one might not find by a name.
//!
//! The kernel's locks belong to open file descriptions, so the keeper is a process that shares those with the launcher, and
//! hands them to the next one on this computer. No lock is free in between. The job's records say where it listens, with a
//! secret, and it ends when they no longer do.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::sockopt::{self, Timeout};
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType,
};

use super::disk;
use crate::wire::FileId;

/// This program is run with that argument, to call [`keep_locks`].
pub const KEEPER_ARGUMENT: &str = "keep-locks";
/// Among the job's records. It has the socket's name, and then the secret.
const RECORD: &str = "keeper";
type Record = [u8; 32];
/// A keeper that stands still for longer is given up.
const PATIENCE: Duration = Duration::from_secs(5);
const LOOK_AGAIN: Timespec = Timespec { tv_sec: 0, tv_nsec: 250_000_000 };
const MESSAGE_MAX: usize = 1 << 16;
/// Each of the first two comes with a description. The last follows those that a new launcher gets.
const KEEP: &[u8] = b"+";
const FORGET: &[u8] = b"-";
const END: &[u8] = b".";
/// A rank's number follows these. The first comes with a description of its script's. The second, which is answered by
/// [`END`], closes those; without a number, every rank's.
const HOLD: u8 = b'h';
const RELEASE: u8 = b'r';

/// By file, and by whether the description only pins that.
pub(super) type Kept = HashMap<(FileId, bool), OwnedFd>;

/// The descriptions of scripts that wait, each with its rank's number. A new launcher is only shown them.
type Held = Vec<(Vec<u8>, OwnedFd)>;

/// A launcher's connection to the keeper.
pub(super) struct Keeper(OwnedFd);

impl Keeper {
    /// Starts one, which is given the `terms`.
    pub fn start(records: &Path, terms: &[u8]) -> io::Result<Keeper> {
        let (mut record, path) = (Record::default(), std::path::absolute(records.join(RECORD))?);
        rustix::rand::getrandom(&mut record, rustix::rand::GetRandomFlags::empty())?;
        let listener = socket()?;
        net::bind(&listener, &address(&record)?)?;
        net::listen(&listener, 8)?;
        std::fs::remove_file(&path).ok();
        File::options().write(true).create_new(true).mode(0o600).open(&path)?.write_all(&record)?;
        let (ours, its) = net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        limit_waits(&ours, PATIENCE)?;
        let greeting = (record, path.into_os_string(), terms);
        send(&ours, &postcard::to_allocvec(&greeting).expect("plain data"), Some(listener.as_fd()))?;
        let mut command = holdfast_sandbox::without_loader_settings(Command::new("/proc/self/exe"));
        command.arg0("holdfast").arg(KEEPER_ARGUMENT).current_dir("/");
        let mut child = command.stdin(its).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        std::thread::Builder::new().spawn(move || child.wait())?;
        Ok(Keeper(ours))
    }

    /// Takes the last launcher's place with a keeper on this computer. Also gives the descriptions that it has, and the ranks
    /// for whose scripts it holds any.
    pub fn find(records: &Path) -> io::Result<(Keeper, Kept, HashSet<u32>)> {
        let (record, socket) = (read_record(&records.join(RECORD))?, socket()?);
        let (mut kept, mut ranks) = (HashMap::new(), HashSet::new());
        limit_waits(&socket, PATIENCE)?;
        net::connect(&socket, &address(&record)?)?;
        check_peer(&socket)?;
        send(&socket, &record, None)?;
        while let (word, Some(description)) = receive(&socket, RecvFlags::empty())? {
            match word[..] {
                [HOLD, a, b, c, d] => _ = ranks.insert(u32::from_le_bytes([a, b, c, d])),
                _ => _ = kept.insert(id_of(&description)?, description),
            }
        }
        Ok((Keeper(socket), kept, ranks))
    }

    /// Has one that cannot be reached end soon. False if there has been none.
    pub fn dismiss(records: &Path) -> bool {
        std::fs::remove_file(records.join(RECORD)).is_ok()
    }

    pub fn keep(&self, description: BorrowedFd) -> io::Result<()> {
        send(&self.0, KEEP, Some(description))
    }

    pub fn forget(&self, description: BorrowedFd) -> io::Result<()> {
        send(&self.0, FORGET, Some(description))
    }

    pub fn hold_for_script(&self, rank: u32, description: BorrowedFd) -> io::Result<()> {
        send(&self.0, &[&[HOLD][..], &rank.to_le_bytes()].concat(), Some(description))
    }

    /// Returns once they are closed, since the script may want the lock again at once.
    pub fn release_scripts(&self, only: Option<u32>) -> io::Result<()> {
        let rank = only.into_iter().flat_map(u32::to_le_bytes);
        send(&self.0, &Vec::from_iter([RELEASE].into_iter().chain(rank)), None)?;
        receive(&self.0, RecvFlags::empty()).map(drop)
    }
}

/// The life of a keeper. `follow` gets a thread, the terms and whether there is a launcher. It may end the process.
pub fn keep_locks(follow: fn(&[u8], &dyn Fn() -> bool)) -> io::Result<()> {
    rustix::process::setsid().ok();
    super::supervisor::close_range(3, u32::MAX).ok();
    let first = io::stdin().as_fd().try_clone_to_owned()?;
    let (greeting, listener) = receive(&first, RecvFlags::empty())?;
    let (record, path, terms): (Record, std::ffi::OsString, Vec<u8>) =
        postcard::from_bytes(&greeting).map_err(io::Error::other)?;
    let (listener, path) = (listener.ok_or(Errno::INVAL)?, PathBuf::from(path));
    let has_launcher = Arc::new(AtomicBool::new(true));
    let seen = has_launcher.clone();
    std::thread::Builder::new().spawn(move || follow(&terms, &|| seen.load(Relaxed)))?;
    let (mut launcher, mut kept, mut held) = (Some(first), HashMap::new(), Held::new());
    // A file server that is away does not say that the job is over.
    let is_dismissed = || read_record(&path).map_or_else(|it| it.kind() == io::ErrorKind::NotFound, |it| it != record);
    while launcher.is_some() || kept.len() + held.len() > 0 && !is_dismissed() {
        let mut watched = Vec::from_iter(launcher.iter().chain([&listener]).map(|it| PollFd::new(it, PollFlags::IN)));
        poll(&mut watched, launcher.is_none().then_some(&LOOK_AGAIN)).ok();
        let is_called = watched.last().is_some_and(|it| !it.revents().is_empty());
        let successor = is_called.then(|| admit(&listener, &record).ok()).flatten();
        launcher.take_if(|launcher| !take_news(launcher, &mut kept, &mut held));
        if let Some(successor) = successor {
            let handed = kept.values().try_for_each(|it| send(&successor, KEEP, Some(it.as_fd())));
            let show =
                |(rank, it): &(Vec<u8>, OwnedFd)| send(&successor, &[&[HOLD], &rank[..]].concat(), Some(it.as_fd()));
            let handed = handed.and_then(|()| held.iter().try_for_each(show));
            launcher = handed.and_then(|()| send(&successor, END, None)).map(|()| successor).ok();
        }
        has_launcher.store(launcher.is_some(), Relaxed);
    }
    Ok(())
}

/// False if the launcher is gone.
fn take_news(launcher: &OwnedFd, kept: &mut Kept, held: &mut Held) -> bool {
    loop {
        match receive(launcher, RecvFlags::DONTWAIT) {
            Ok((word, Some(it))) if word == KEEP => kept.extend(id_of(&it).map(|id| (id, it))),
            Ok((word, Some(it))) if word[0] == HOLD => held.push((word[1..].into(), it)),
            Ok((word, None)) if word[0] == RELEASE => {
                held.retain(|(rank, _)| !rank.starts_with(&word[1..]));
                send(launcher, END, None).ok();
            }
            Ok((_, it)) => _ = it.and_then(|it| kept.remove(&id_of(&it).ok()?)),
            Err(error) => return error.kind() == io::ErrorKind::WouldBlock,
        }
    }
}

/// Other jobs run as the same user, so it takes the secret too.
fn admit(listener: &OwnedFd, record: &Record) -> io::Result<OwnedFd> {
    let socket = net::accept_with(listener, SocketFlags::CLOEXEC)?;
    check_peer(&socket)?;
    limit_waits(&socket, PATIENCE / 2)?;
    if receive(&socket, RecvFlags::empty())?.0 == record { Ok(socket) } else { Err(Errno::ACCESS.into()) }
}

fn check_peer(socket: &OwnedFd) -> rustix::io::Result<()> {
    if sockopt::socket_peercred(socket)?.uid == rustix::process::geteuid() { Ok(()) } else { Err(Errno::ACCESS) }
}

fn read_record(path: &Path) -> io::Result<Record> {
    let mut record = Record::default();
    File::options().read(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(path)?.read_exact(&mut record)?;
    Ok(record)
}

fn id_of(description: &OwnedFd) -> io::Result<(FileId, bool)> {
    let is_pin = rustix::fs::fcntl_getfl(description)?.contains(rustix::fs::OFlags::PATH);
    Ok((disk::status(rustix::fs::fstat(description)?).id, is_pin))
}

fn socket() -> rustix::io::Result<OwnedFd> {
    net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)
}

fn address(record: &Record) -> rustix::io::Result<SocketAddrUnix> {
    let digits = String::from_iter(record[..16].iter().map(|byte| format!("{byte:02x}")));
    SocketAddrUnix::new_abstract_name(format!("holdfast-keeper-{digits}").as_bytes())
}

fn limit_waits(socket: &OwnedFd, limit: Duration) -> rustix::io::Result<()> {
    [Timeout::Send, Timeout::Recv].into_iter().try_for_each(|it| sockopt::set_socket_timeout(socket, it, Some(limit)))
}

pub(super) fn send(socket: &OwnedFd, bytes: &[u8], descriptor: Option<BorrowedFd>) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    if descriptor.is_some() {
        control.push(SendAncillaryMessage::ScmRights(descriptor.as_slice()));
    }
    retry_on_intr(|| net::sendmsg(socket, &[IoSlice::new(bytes)], &mut control, SendFlags::NOSIGNAL))?;
    Ok(())
}

pub(super) fn receive(socket: &OwnedFd, flags: RecvFlags) -> io::Result<(Vec<u8>, Option<OwnedFd>)> {
    let (mut space, mut bytes) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], vec![0; MESSAGE_MAX]);
    let (mut control, flags) = (RecvAncillaryBuffer::new(&mut space), flags | RecvFlags::CMSG_CLOEXEC);
    let length = retry_on_intr(|| net::recvmsg(socket, &mut [IoSliceMut::new(&mut bytes)], &mut control, flags))?.bytes;
    bytes.truncate(length);
    match control.drain().next() {
        _ if length == 0 => Err(io::ErrorKind::UnexpectedEof.into()),
        Some(RecvAncillaryMessage::ScmRights(mut all)) => Ok((bytes, all.next())),
        _ => Ok((bytes, None)),
    }
}
