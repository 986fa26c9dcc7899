//! Passes the calls of a child that runs again on to its guard, which is the job's and can only refuse a call.

#![expect(unsafe_code, reason = "no crate wraps these calls")]

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use libc::seccomp_notif;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::OFlags;
use rustix::io::{Errno, Result};
use rustix::net::{self, RecvFlags, SendFlags};

use super::making::Maker;
use super::supervisor::socket_pair;
use crate::wire::supervisor::{ALLOW, DISCARD, DISCARD_UNTIL_EXEC, GUARD_MARK, GUARD_MARK_BITS, Question};

/// How often it looks whether a guard still has a process.
pub(super) const LOOK: Duration = Duration::from_millis(100);
/// A guard that never answers must not fill the agent's memory.
const WAITING_MAX: usize = 4096;

/// What tells the processes of one guard from all others.
pub(super) fn mark_of(process: u32) -> Option<u64> {
    marked_limit(process).map(|limit| limit & GUARD_MARK_BITS)
}

/// Likewise for those of one rank.
pub(super) fn tree_of(process: u32) -> Option<u64> {
    marked_limit(process).map(|limit| limit & !GUARD_MARK_BITS)
}

fn marked_limit(process: u32) -> Option<u64> {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the kernel writes one limit.
    (unsafe { libc::prlimit(process as i32, GUARD_MARK, std::ptr::null(), &raw mut limit) } == 0)
        .then_some(limit.rlim_max)
}

/// A call that may go on. If it is to open a stand-in for its file, with the flags of that descriptor.
pub(super) type Allowed = (seccomp_notif, Option<OFlags>);

struct Guard {
    /// None once it has ended. Its processes' calls then fail, as they would without a listener.
    socket: Option<OwnedFd>,
    /// It has been sent the first.
    waiting: VecDeque<Question>,
    /// A search can miss a process that starts during it, so one does not show that there is none.
    was_missed: bool,
    /// When its child was first started, in nanoseconds of the Unix epoch.
    first_start: u64,
}

impl Guard {
    /// Sends it the first call that waits.
    fn ask(&mut self, maker: &Maker) {
        self.waiting.retain(|it| maker.is_waiting(&it.call));
        while let Some(&question) = self.waiting.front() {
            // SAFETY: it consists of integers, without padding.
            let bytes = unsafe { std::mem::transmute::<Question, [u8; size_of::<Question>()]>(question) };
            let flags = SendFlags::NOSIGNAL | SendFlags::DONTWAIT;
            if self.socket.as_ref().is_some_and(|socket| net::send(socket, &bytes, flags).is_ok()) {
                return;
            }
            self.socket = None;
            maker.respond(&question.call, Some(Err(Errno::NOSYS)));
            self.waiting.pop_front();
        }
    }

    /// Returns the call if it may go on.
    fn hear(&mut self, maker: &Maker) -> Option<Allowed> {
        let (mut verdict, mut allowed) = ([0], None);
        let length = self.socket.as_ref().map(|socket| net::recv(socket, &mut verdict, RecvFlags::DONTWAIT));
        match (length, verdict, self.waiting.front().map(|it| it.call)) {
            (Some(Ok((1, _))), [ALLOW], Some(call)) => allowed = Some((call, None)),
            (Some(Ok((1, _))), [DISCARD], Some(call)) => allowed = Some((call, Some(OFlags::empty()))),
            (Some(Ok((1, _))), [DISCARD_UNTIL_EXEC], Some(call)) => allowed = Some((call, Some(OFlags::CLOEXEC))),
            _ => self.socket = None,
        }
        if self.socket.is_some() {
            self.waiting.pop_front();
        }
        self.ask(maker);
        allowed
    }
}

#[derive(Default)]
pub(super) struct Guards {
    by_mark: BTreeMap<u64, Guard>,
    looked: Option<Instant>,
}

impl Guards {
    /// Waits for them and for the `relay`, but if that `is_brief` for one [`LOOK`] at most. Returns the calls that they allow, and the relay's events.
    /// Anything to read from the `other` ends the wait too.
    pub fn poll(
        &mut self,
        relay: &OwnedFd,
        other: Option<&OwnedFd>,
        maker: &Maker,
        is_brief: bool,
    ) -> (Vec<Allowed>, PollFlags) {
        if !self.by_mark.is_empty() && self.looked.is_none_or(|it| it.elapsed() >= LOOK) {
            self.dismiss_unneeded();
        }
        let sockets = || self.by_mark.iter().filter_map(|(mark, it)| Some((*mark, it.socket.as_ref()?)));
        let all = [relay].into_iter().chain(sockets().map(|(_, socket)| socket)).chain(other);
        let mut watched = Vec::from_iter(all.map(|it| PollFd::new(it, PollFlags::IN)));
        poll(&mut watched, Timespec::try_from(LOOK).ok().filter(|_| is_brief || !self.by_mark.is_empty()).as_ref())
            .ok();
        let ready = sockets().zip(&watched[1..]).filter(|(_, it)| !it.revents().is_empty());
        let (ready, events) = (Vec::from_iter(ready.map(|((mark, _), _)| mark)), watched[0].revents());
        (ready.iter().filter_map(|mark| self.by_mark.get_mut(mark)?.hear(maker)).collect(), events)
    }

    /// Whether the process runs again under one.
    pub fn has(&self, process: u32) -> bool {
        self.first_start(process).is_some()
    }

    /// If so, when its first run was started.
    pub fn first_start(&self, process: u32) -> Option<u64> {
        let mark = (!self.by_mark.is_empty()).then(|| mark_of(process))??;
        self.by_mark.get(&mark).map(|guard| guard.first_start)
    }

    /// False if the caller has no guard. This never waits for one, which may itself be waiting for a call of the rank's.
    pub fn pass_on(&mut self, question @ Question { call, .. }: &Question, maker: &Maker) -> bool {
        let mark = (!self.by_mark.is_empty()).then(|| mark_of(call.pid)).flatten();
        let Some(guard) = mark.and_then(|mark| self.by_mark.get_mut(&mark)) else { return false };
        if guard.waiting.len() == WAITING_MAX {
            maker.respond(call, Some(Err(Errno::NOMEM)));
            return true;
        }
        guard.waiting.push_back(*question);
        if guard.waiting.len() == 1 {
            guard.ask(maker);
        }
        true
    }

    /// Returns the caller's number for the socket to its guard.
    pub fn add(&mut self, call: &seccomp_notif, maker: &Maker, first_start: u64) -> Result<i32> {
        let (mark, (socket, other)) = (mark_of(call.pid).ok_or(Errno::SRCH)?, socket_pair()?);
        let number = maker.hand_over(call, &other, OFlags::CLOEXEC)?;
        // An earlier one had a monitor of the same id, which has ended, so none of its calls waits.
        self.by_mark
            .insert(mark, Guard { socket: Some(socket), waiting: VecDeque::new(), was_missed: false, first_start });
        Ok(number)
    }

    /// Hangs up on those that have no process left.
    fn dismiss_unneeded(&mut self) {
        let Ok(entries) = std::fs::read_dir("/proc") else { return };
        let marks =
            BTreeSet::from_iter(entries.flatten().filter_map(|it| mark_of(it.file_name().to_str()?.parse().ok()?)));
        self.by_mark.retain(|mark, guard| {
            let is_missed = !marks.contains(mark);
            !(std::mem::replace(&mut guard.was_missed, is_missed) && is_missed)
        });
        self.looked = Some(Instant::now());
    }
}
