//! Makes names for a rank and its children where their sandbox lets them make none, as the launcher does for commands.
//!
//! A process can have only one seccomp listener, and a child that runs again for a replay needs one for its guard. So this
//! supervisor passes the calls of such a child on to the guard first. The guard is the job's, and can only refuse a call.

#![expect(unsafe_code, reason = "no crate wraps these calls")]

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use holdfast_sandbox::Policy;
use libc::{seccomp_notif, sock_filter};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{MemfdFlags, OFlags, memfd_create};
use rustix::io::{Errno, Result};
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};
use rustix::process::{WaitOptions, waitpgid};

use super::making::Maker;
use super::relay;
use super::supervisor::{NOTIFICATION, check, install, receive, send};
use super::system_calls::{self, Calls};
use crate::wire::guard::{ALLOW, DISCARD, DISCARD_UNTIL_EXEC, MARK};

/// How often it looks whether a guard still has a process.
const LOOK: Duration = Duration::from_millis(100);
/// A guard that never answers must not fill the agent's memory.
const WAITING_MAX: usize = 4096;

/// The way to a thread that serves one rank's processes, until the last of them has ended.
pub struct RankSupervisor {
    /// What is sent on the first reaches the thread, and on the second the [`relay`].
    sockets: [OwnedFd; 2],
    filter: Vec<sock_filter>,
}

impl RankSupervisor {
    /// None if a sandbox of this `policy` can make its names itself. Only a rank that `replays` can have guards.
    pub fn start(policy: &Policy, replays: bool) -> io::Result<Option<RankSupervisor>> {
        if policy.guarded_home().is_none() {
            return Ok(None);
        }
        let ((socket, other), (report, result)) = (socket_pair()?, channel());
        let (number, policy) = (other.as_raw_fd(), policy.clone());
        let group = relay::start(socket.try_clone()?)?;
        std::thread::Builder::new().name("supervisor".into()).spawn(move || {
            let (other, outcome) = match keep_only(number) {
                Ok(other) => (Some(other), Ok(())),
                Err(error) => (None, Err(error)),
            };
            report.send(outcome).ok();
            if let Some((Ok(listener), relay)) = other.map(|it| (receive(it.as_fd(), RecvFlags::empty()), it)) {
                Server { maker: Maker::new(policy, listener), relay, guards: BTreeMap::new() }.serve();
            }
            rustix::io::retry_on_intr(|| waitpgid(group, WaitOptions::empty())).ok();
        })?;
        result.recv().map_err(io::Error::other)??;
        let filter = system_calls::filter(if replays { Calls::Guarded } else { Calls::Making });
        Ok(Some(RankSupervisor { sockets: [socket, other], filter }))
    }

    /// For the rank's process, once it is in its sandbox. Only makes system calls.
    pub fn enter(&mut self) -> io::Result<()> {
        // Under another supervisor it is merely refused those names.
        let Ok(listener) = install(&mut self.filter) else { return Ok(()) };
        self.sockets.iter().try_for_each(|socket| send(socket, listener.as_fd()))
    }
}

impl Drop for RankSupervisor {
    /// If no listener has been sent, the thread and the relay must not wait for one.
    fn drop(&mut self) {
        self.sockets.iter().for_each(|it| _ = net::send(it, &[0], SendFlags::NOSIGNAL | SendFlags::DONTWAIT));
    }
}

fn socket_pair() -> Result<(OwnedFd, OwnedFd)> {
    net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)
}

/// Gives this thread a table of descriptors of its own, with that one, so that a job cannot use up the agent's.
pub(super) fn keep_only(number: RawFd) -> io::Result<OwnedFd> {
    for (first, last) in [(number as u32 + 1, u32::MAX), (3, number as u32 - 1)].into_iter().filter(|(a, b)| a <= b) {
        // SAFETY: it closes only copies, and this thread has no value that owns one.
        check(unsafe { libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) })?;
    }
    // SAFETY: nothing else owns the copy.
    Ok(unsafe { OwnedFd::from_raw_fd(number) })
}

/// What tells the processes of one guard from all others.
pub(super) fn mark_of(process: u32) -> Option<u64> {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the kernel writes one limit.
    (unsafe { libc::prlimit(process as i32, MARK, std::ptr::null(), &raw mut limit) } == 0).then_some(limit.rlim_max)
}

struct Guard {
    /// None once it has ended. Its processes' calls then fail, as they would without a listener.
    socket: Option<OwnedFd>,
    /// It has been sent the first.
    waiting: VecDeque<seccomp_notif>,
    /// A search can miss a process that starts during it, so one does not show that there is none.
    was_missed: bool,
}

impl Guard {
    /// Sends it the first call that waits.
    fn ask(&mut self, maker: &Maker) {
        self.waiting.retain(|call| maker.is_waiting(call));
        while let Some(&call) = self.waiting.front() {
            // SAFETY: it consists of integers, without padding.
            let bytes = unsafe { std::mem::transmute::<seccomp_notif, [u8; NOTIFICATION]>(call) };
            let flags = SendFlags::NOSIGNAL | SendFlags::DONTWAIT;
            if self.socket.as_ref().is_some_and(|socket| net::send(socket, &bytes, flags).is_ok()) {
                return;
            }
            self.socket = None;
            maker.respond(&call, Some(Err(Errno::NOSYS)));
            self.waiting.pop_front();
        }
    }

    fn hear(&mut self, maker: &mut Maker) {
        let mut verdict = [0];
        let length = self.socket.as_ref().map(|socket| net::recv(socket, &mut verdict, RecvFlags::DONTWAIT));
        let discard = |maker: &Maker, call, flags| {
            let file = memfd_create(c"discarded", MemfdFlags::CLOEXEC);
            maker.respond(&call, Some(file.and_then(|file| maker.hand_over(&call, &file, flags))));
        };
        match (length, verdict, self.waiting.front().copied()) {
            (Some(Ok((1, _))), [ALLOW], Some(call)) => maker.answer_or_leave(&call),
            (Some(Ok((1, _))), [DISCARD], Some(call)) => discard(maker, call, OFlags::empty()),
            (Some(Ok((1, _))), [DISCARD_UNTIL_EXEC], Some(call)) => discard(maker, call, OFlags::CLOEXEC),
            _ => self.socket = None,
        }
        if self.socket.is_some() {
            self.waiting.pop_front();
        }
        self.ask(maker);
    }
}

struct Server {
    maker: Maker,
    relay: OwnedFd,
    /// By their marks.
    guards: BTreeMap<u64, Guard>,
}

impl Server {
    /// Never waits for a guard, which may itself be waiting for a call of the rank's.
    fn serve(mut self) {
        let mut looked = Instant::now();
        loop {
            let sockets = || self.guards.iter().filter_map(|(mark, it)| Some((*mark, it.socket.as_ref()?)));
            let all = [&self.relay].into_iter().chain(sockets().map(|(_, socket)| socket));
            let mut watched = Vec::from_iter(all.map(|it| PollFd::new(it, PollFlags::IN)));
            poll(&mut watched, Timespec::try_from(LOOK).ok().filter(|_| !self.guards.is_empty()).as_ref()).ok();
            let ready = sockets().zip(&watched[1..]).filter(|(_, it)| !it.revents().is_empty());
            let (ready, events) = (Vec::from_iter(ready.map(|((mark, _), _)| mark)), watched[0].revents());
            if events.contains(PollFlags::HUP) {
                return;
            }
            for mark in ready {
                self.guards.entry(mark).and_modify(|guard| guard.hear(&mut self.maker));
            }
            if events.contains(PollFlags::IN) {
                self.take_call();
            }
            if !self.guards.is_empty() && looked.elapsed() >= LOOK {
                self.dismiss_guards();
                looked = Instant::now();
            }
        }
    }

    fn take_call(&mut self) {
        let mut bytes = [0; NOTIFICATION];
        if rustix::io::read(&self.relay, &mut bytes) != Ok(NOTIFICATION) {
            return;
        }
        // SAFETY: it consists of integers.
        let call = unsafe { std::mem::transmute::<[u8; NOTIFICATION], seccomp_notif>(bytes) };
        let mark = mark_of(call.pid);
        if i64::from(call.data.nr) == libc::SYS_seccomp {
            let added = mark.ok_or(Errno::SRCH).and_then(|mark| self.add_guard(&call, mark));
            return self.maker.respond(&call, Some(added));
        }
        match mark.and_then(|mark| self.guards.get_mut(&mark)) {
            None => self.maker.answer_or_leave(&call),
            Some(guard) if guard.waiting.len() == WAITING_MAX => self.maker.respond(&call, Some(Err(Errno::NOMEM))),
            Some(guard) => {
                guard.waiting.push_back(call);
                if guard.waiting.len() == 1 {
                    guard.ask(&self.maker);
                }
            }
        }
    }

    /// Returns the caller's number for the socket that stands in for a listener.
    fn add_guard(&mut self, call: &seccomp_notif, mark: u64) -> Result<i32> {
        let (socket, other) = socket_pair()?;
        let number = self.maker.hand_over(call, &other, OFlags::CLOEXEC)?;
        let guard = Guard { socket: Some(socket), waiting: VecDeque::new(), was_missed: false };
        // An earlier one had a monitor of the same id, which has ended, so none of its calls waits.
        self.guards.insert(mark, guard);
        Ok(number)
    }

    /// Hangs up on those that have no process left, as the kernel does on a listener.
    fn dismiss_guards(&mut self) {
        let Ok(entries) = std::fs::read_dir("/proc") else { return };
        let marks =
            BTreeSet::from_iter(entries.flatten().filter_map(|it| mark_of(it.file_name().to_str()?.parse().ok()?)));
        self.guards.retain(|mark, guard| {
            let is_missed = !marks.contains(mark);
            !(std::mem::replace(&mut guard.was_missed, is_missed) && is_missed)
        });
    }
}
