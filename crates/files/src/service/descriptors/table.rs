//! A thread with a table of descriptors of its own. The limit on open files holds for each table.
#![expect(unsafe_code, reason = "no safe call blocks signals, or tells of a failed close")]

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};
use std::sync::mpsc::{Sender, channel};

use rustix::net::{self, AddressFamily, RecvFlags, SocketFlags, SocketType};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::service::keeper::{receive, send};
use crate::service::rank_supervisor::keep_only;

/// A descriptor in a table.
pub type Number = RawFd;

const PIDFD_THREAD: PidfdFlags = PidfdFlags::from_bits_retain(libc::O_EXCL as u32);
/// A table has the three standard streams and its socket too.
const OWN_DESCRIPTORS: usize = 4;
/// Each message has one of these and a [`Number`]. Each is answered by a number, which is negative for a failure.
const STORE: u8 = b'+';
const FETCH: u8 = b'?';
const CLOSE: u8 = b'-';

/// The thread ends when this is dropped.
pub struct Table {
    socket: OwnedFd,
    /// Through this a descriptor is fetched without waking the thread, from Linux 6.9 on.
    pub pidfd: Option<OwnedFd>,
    length: usize,
}

/// Gives the place of a duplicate of `file` in one of the `tables`, each of which has at most `limit` descriptors.
pub fn store(tables: &mut Vec<Table>, file: &File, limit: usize) -> Option<(usize, Number)> {
    let index = tables.iter().position(|it| it.length + OWN_DESCRIPTORS < limit).unwrap_or(tables.len());
    if index == tables.len() {
        tables.push(Table::start().ok()?);
    }
    let (number, _) = tables[index].ask(STORE, 0, Some(file.as_fd())).ok()?;
    tables[index].length += 1;
    Some((index, number))
}

/// Unlike a drop, this gives the error.
pub fn close(file: File) -> io::Result<()> {
    // SAFETY: nothing else has that descriptor.
    let is_closed = unsafe { libc::close(file.into_raw_fd()) } == 0;
    Some(io::Error::last_os_error())
        .filter(|it| !is_closed && it.kind() != io::ErrorKind::Interrupted)
        .map_or(Ok(()), Err)
}

impl Table {
    fn start() -> io::Result<Table> {
        let (socket, its) = net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let ((ready, is_ready), number) = (channel(), its.as_raw_fd());
        let thread = std::thread::Builder::new().name("descriptors".into());
        // A signal's handler would take a descriptor of the thread's for the process's of that number.
        without_signals(|| thread.spawn(move || serve(number, &ready)))?;
        let pidfd = pidfd_open(is_ready.recv().map_err(io::Error::other)?, PIDFD_THREAD).ok();
        Ok(Table { socket, pidfd, length: 0 })
    }

    /// None if this process has no room for another descriptor.
    pub fn fetch(&self, number: Number) -> Option<File> {
        let taken = self.pidfd.as_ref().and_then(|it| pidfd_getfd(it, number, PidfdGetfdFlags::empty()).ok());
        taken.or_else(|| self.ask(FETCH, number, None).ok()?.1).map(File::from)
    }

    /// Returns once it is closed, since a file that is open for writing cannot be executed.
    pub fn close(&mut self, number: Number) {
        self.length -= usize::from(self.ask(CLOSE, number, None).is_ok());
    }

    fn ask(&self, verb: u8, number: Number, file: Option<BorrowedFd>) -> io::Result<(Number, Option<OwnedFd>)> {
        send(&self.socket, &[&[verb][..], &number.to_le_bytes()].concat(), file)?;
        let (answer, file) = receive(&self.socket, RecvFlags::empty())?;
        let number = answer.try_into().map(Number::from_le_bytes).ok().filter(|it| *it >= 0);
        Ok((number.ok_or(io::ErrorKind::Other)?, file))
    }
}

fn without_signals<T>(act: impl FnOnce() -> T) -> T {
    let (mut all, mut old) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: the first call fills `all`, and the second `old`.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), old.as_mut_ptr());
    }
    let result = act();
    // SAFETY: `old` has been filled.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, old.as_ptr(), std::ptr::null_mut()) };
    result
}

/// The life of the thread. The process keeps `socket` open until this is `ready` or has ended.
fn serve(socket: RawFd, ready: &Sender<Pid>) {
    let Ok(socket) = keep_only(socket) else { return };
    ready.send(rustix::thread::gettid()).ok();
    let mut stored = HashMap::new();
    while let Ok((message, file)) = receive(&socket, RecvFlags::empty())
        && let [verb, a, b, c, d] = message[..]
    {
        let number = file
            .as_ref()
            .map_or(if verb == STORE { -1 } else { Number::from_le_bytes([a, b, c, d]) }, AsRawFd::as_raw_fd);
        stored.extend(file.map(|file| (number, file)));
        if verb == CLOSE {
            stored.remove(&number);
        }
        let fetched = stored.get(&number).filter(|_| verb == FETCH).map(AsFd::as_fd);
        // Ending here would close the files, so the process hears of the failure instead.
        if send(&socket, &number.to_le_bytes(), fetched).is_err() {
            send(&socket, &Number::to_le_bytes(-1), None).ok();
        }
    }
}
