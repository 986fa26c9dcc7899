//! Holds up each system call by which a command may change a file, until the undo log has how that file was.
//!
//! A seccomp filter notifies a supervisor of those calls. They would fail once nobody listens, and a command may outlive its
//! launcher. So the supervisor is a process of its own: it asks the launcher while there is one, and lasts as long as the command.
//! If another launcher may come, it holds the calls up until one has connected, so that a restart finds nothing that the log lacks.

#![expect(unsafe_code, reason = "no crate wraps these calls, and the supervisor is a `fork`")]

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};

use holdfast_sandbox::{Policy, SystemV};
use libc::{seccomp_notif, sock_filter};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
};
use rustix::process::{self, Pid, WaitOptions};

use super::background::is_locked;
use super::making::{Maker, is_waiting};
use super::system_calls::{self, Change};
use super::waiter;

pub(super) const RECEIVE: u32 = 0xc050_2100;
const RESPOND: u32 = 0xc018_2101;
pub(super) const NOTIFICATION: usize = size_of::<seccomp_notif>();
/// So many of a command's threads can wait in a call without a signal's interrupting it.
const TAKEN_MAX: usize = 256;
const LOOK_AGAIN: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };

/// What a command does.
pub(super) enum Event {
    /// It waits until the sender is used or dropped. The latter means that the launcher has left.
    Changes(Change, Sender<()>),
    /// It has been refused something, so the job must stop. The reason goes on from "a command ".
    Refused(String),
    /// It waits for room on a disk, for this file if that is known. It says so several times a second.
    NoRoom(Option<PathBuf>),
    /// What it changes cannot be learnt.
    Unseen,
    /// Its rank gets its result, but it has left something running.
    Returned,
    /// None of its processes is left.
    Ended,
}

pub(super) type Report = Arc<dyn Fn(Event) + Send + Sync>;

/// What it takes to supervise a command.
pub(super) struct Terms {
    pub report: Report,
    /// A file, and what to append to it if the command changes any while it has no launcher.
    pub mark: (File, Vec<u8>),
    /// The record that its waiter keeps, and where a later launcher would connect.
    pub record: Option<(File, Option<OwnedFd>)>,
}

pub(super) struct Supervisor {
    socket: OwnedFd,
    group: Pid,
    report: Report,
}

/// A command that has been started under a supervisor.
pub(super) struct Supervised {
    listener: OwnedFd,
    report: Report,
}

impl Supervisor {
    /// Starts one for `command`, which must be in its sandbox already.
    pub fn start(command: &mut Command, terms: Terms, policy: &Policy, is_logged: bool) -> io::Result<Supervisor> {
        // It came with Linux 5.9, as did the news that a filter's last process has ended.
        close_range(u32::MAX, u32::MAX)?;
        let (socket, other) = socket_pair()?;
        let (for_supervisor, mut filter) = (socket.try_clone()?, system_calls::filter(is_logged));
        filter.splice(..0, policy.system_v.iter().flat_map(|_| SystemV::filter()));
        // SAFETY: the child only makes system calls, and neither allocates nor locks.
        let Some(pid) = Pid::from_raw(check(unsafe { libc::fork() }.into())?) else {
            let code = i32::from(supervise(other.as_fd(), &terms).is_err());
            // SAFETY: it runs none of the launcher's handlers.
            unsafe { libc::_exit(code) }
        };
        let ended = retry_on_intr(|| process::waitpid(Some(pid), WaitOptions::empty()))?;
        ended.filter(|(_, status)| status.exit_status() == Some(0)).ok_or(io::ErrorKind::OutOfMemory)?;
        let enter = move || match install(&mut filter) {
            Ok(listener) => [&other, &for_supervisor].into_iter().try_for_each(|to| send(to, listener.as_fd())),
            Err(_) => Ok(()),
        };
        // SAFETY: the closure only makes system calls, and neither allocates nor locks.
        unsafe { command.pre_exec(enter) };
        Ok(Supervisor { socket, group: pid, report: terms.report })
    }

    /// For when the `Command` has been spawned and dropped. None if it has no filter, as under another supervisor.
    /// The names that its sandbox withholds, and System V objects, are made by the policy for `making`.
    pub fn follow(self, making: Option<Policy>) -> Option<Supervised> {
        let (listener, report) = (receive(self.socket.as_fd(), RecvFlags::DONTWAIT).ok(), self.report.clone());
        let has_filter = listener.is_some();
        (!has_filter).then(|| report(Event::Unseen));
        let maker = making.and_then(|policy| Some(Maker::new(policy, listener.as_ref()?.try_clone().ok()?)));
        let follow = move || {
            if has_filter {
                relay(&self.socket, &*self.report, maker);
                (self.report)(Event::Ended);
            }
            drop(self.socket);
            retry_on_intr(|| process::waitpgid(self.group, WaitOptions::empty())).ok();
        };
        std::thread::Builder::new().spawn(follow).ok()?;
        Some(Supervised { listener: listener?, report })
    }

    /// Likewise, for a `report` that uses no descriptor. It then takes none of the launcher's, which all ranks' commands share.
    pub fn follow_apart(self, making: Option<Policy>) {
        let (Supervisor { socket, group, report }, (copying, copied)) = (self, channel::<()>());
        let number = socket.as_raw_fd();
        let follow = move || {
            let socket = super::rank_supervisor::keep_only(number).ok()?;
            drop(copying);
            Supervisor { socket, group, report }.follow(making).map(drop)
        };
        std::thread::Builder::new().spawn(follow).ok();
        copied.recv().ok();
    }
}

/// Answers the supervisor at `socket` until it hangs up.
pub(super) fn relay(socket: &OwnedFd, report: &dyn Fn(Event), mut maker: Option<Maker>) {
    let mut bytes = [0; NOTIFICATION];
    while retry_on_intr(|| rustix::io::read(socket, &mut bytes)) == Ok(NOTIFICATION) {
        // SAFETY: it consists of integers.
        let call = unsafe { std::mem::transmute::<[u8; NOTIFICATION], seccomp_notif>(bytes) };
        let mut is_logged = true;
        maker.iter().for_each(|maker| _ = maker.answer_system_v(&call, |reason| report(Event::Refused(reason))));
        let refuses = |maker: &Maker, change: &Change| {
            maker.check_move(change).inspect_err(|error| maker.respond(&call, Some(Err(*error)))).is_err()
        };
        match Change::of(&call) {
            _ if system_calls::asks_for_room(&call) => {
                report(Event::NoRoom(
                    std::fs::read_link(format!("/proc/{}/fd/{}", call.pid, call.data.args[0] as i32)).ok(),
                ));
            }
            Ok(Some(change)) if maker.as_ref().is_some_and(|maker| refuses(maker, &change)) => {}
            Ok(Some(change)) => {
                let (logged, wait) = channel();
                report(Event::Changes(change, logged));
                is_logged = wait.recv().is_ok();
            }
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => report(Event::Unseen),
            // The call will fail, or its process is gone.
            Ok(None) | Err(_) => {}
        }
        // The supervisor's own response then comes too late, and fails.
        maker.iter_mut().for_each(|maker| maker.answer(&call));
        retry_on_intr(|| net::send(socket, &[is_logged.into()], SendFlags::NOSIGNAL)).ok();
    }
}

impl Supervised {
    /// For when its first process has been reaped.
    pub fn finish(self) {
        let mut listener = [PollFd::new(&self.listener, PollFlags::empty())];
        retry_on_intr(|| poll(&mut listener, Some(&Timespec::default()))).ok();
        (self.report)(if listener[0].revents().contains(PollFlags::HUP) { Event::Ended } else { Event::Returned });
    }
}

pub(super) fn socket_pair() -> rustix::io::Result<(OwnedFd, OwnedFd)> {
    net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)
}

pub(super) fn check(result: libc::c_long) -> io::Result<i32> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result as i32) }
}

pub(super) fn close_range(first: u32, last: u32) -> io::Result<i32> {
    // SAFETY: only the supervisor, the keeper and the waiter close anything so, and they use none of that again.
    check(unsafe { libc::syscall(libc::SYS_close_range, first, last, 0) })
}

pub(super) fn close_all_but<const COUNT: usize>(mut kept: [u32; COUNT]) {
    kept.sort_unstable();
    let mut from = 0;
    for to in kept.into_iter().chain([u32::MAX]) {
        (from < to).then(|| close_range(from, to - 1));
        from = to.saturating_add(1);
    }
}

/// Returns the filter's listener.
pub(super) fn install(filter: &mut [sock_filter]) -> io::Result<OwnedFd> {
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    let with = |more: libc::c_ulong| {
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW | more;
        // SAFETY: the kernel only reads the program, whose length it is told.
        check(unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const program) })
    };
    // From Linux 5.19, no signal interrupts a call that the supervisor has taken.
    let listener = with(libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV).or_else(|_| with(0))?;
    // SAFETY: the descriptor is new.
    Ok(unsafe { std::os::fd::FromRawFd::from_raw_fd(listener) })
}

pub(super) fn send(socket: &impl AsFd, descriptor: BorrowedFd) -> io::Result<()> {
    let (mut space, descriptors) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [descriptor]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    Ok(net::sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL).map(drop)?)
}

pub(super) fn receive(socket: BorrowedFd, flags: RecvFlags) -> io::Result<OwnedFd> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (mut control, flags) = (RecvAncillaryBuffer::new(&mut space), flags | RecvFlags::CMSG_CLOEXEC);
    let mut take = || retry_on_intr(|| net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, flags));
    // A peer that has ended with a message unread is reported once, before what it has sent.
    take().or_else(|error| if error == Errno::CONNRESET { take() } else { Err(error) })?;
    match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(mut all)) => all.next().ok_or(io::ErrorKind::NotFound.into()),
        _ => Err(io::ErrorKind::NotFound.into()),
    }
}

/// The supervisor's life. It is a copy of a process with threads, so it only makes system calls.
fn supervise(launcher: BorrowedFd, terms: &Terms) -> io::Result<()> {
    let mut all = MaybeUninit::uninit();
    // SAFETY: the set is filled before it is read.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::sigprocmask(libc::SIG_SETMASK, all.as_ptr(), std::ptr::null_mut());
    }
    process::setsid()?;
    // A local pool takes the launcher's children that lead groups for ranks, and ends them. So a sibling goes on.
    let as_sibling = (libc::CLONE_PARENT | libc::SIGCHLD) as usize;
    // SAFETY: without `CLONE_VM` this is a `fork`.
    if check(unsafe { libc::syscall(libc::SYS_clone, as_sibling, 0usize, 0usize, 0usize) })? > 0 {
        return Ok(());
    }
    process::chdir(c"/").ok();
    let record = terms.record.as_ref().map_or(launcher, |(record, _)| record.as_fd());
    let door = terms.record.as_ref().and_then(|(_, door)| door.as_ref()).map_or(launcher, AsFd::as_fd);
    close_all_but([launcher, terms.mark.0.as_fd(), record, door].map(|it| it.as_raw_fd() as u32));
    serve(receive(launcher, RecvFlags::empty())?, launcher, terms);
    Ok(())
}

/// Takes each call at once, since a signal would interrupt it until then, and asks the launcher about one after another.
fn serve(listener: OwnedFd, first: BorrowedFd, Terms { mark: (marks, mark), record, .. }: &Terms) {
    let (mut taken, mut waiting) = ([[0u64; NOTIFICATION / 8]; TAKEN_MAX], 0..0);
    let (mut mark, mut is_asked, mut has_launcher) = (Some(mark), false, true);
    let (door, mut heir) = (record.as_ref().and_then(|(record, door)| Some((door.as_ref()?, record))), None);
    // False if the call must wait for the next launcher.
    let mut let_go = |words, is_logged: bool| {
        // SAFETY: it consists of integers.
        let call = unsafe { std::mem::transmute::<[u64; NOTIFICATION / 8], seccomp_notif>(words) };
        // A launcher that has judged one of those has answered it already.
        let is_refused = SystemV::picks(&call.data);
        let asks_for_room = system_calls::asks_for_room(&call);
        if !is_logged && !is_refused && !asks_for_room && mark.is_some() && system_calls::may_change(&call) {
            if door.is_some_and(|(_, record)| waiter::expects_heir(record)) {
                return false;
            }
            if let Some(mark) = mark.take_if(|_| is_waiting(&listener, &call)) {
                rustix::io::write(marks, mark).and_then(|_| rustix::fs::fdatasync(marks)).ok();
                record.iter().for_each(|(record, _)| waiter::note_unserved(record));
            }
        }
        let (val, error, flags) = match () {
            _ if is_refused => (0, -libc::EACCES, 0),
            // What outlives the job gets the error.
            _ if asks_for_room => ((is_logged || record.as_ref().is_some_and(|it| is_locked(&it.0))).into(), 0, 0),
            _ => (0, 0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
        };
        let response = libc::seccomp_notif_resp { id: call.id, val, error, flags };
        // SAFETY: the kernel reads one response.
        unsafe { libc::ioctl(listener.as_raw_fd(), RESPOND as _, &raw const response) };
        true
    };
    loop {
        let wanted = if waiting.len() < TAKEN_MAX { PollFlags::IN } else { PollFlags::empty() };
        if let Some(next) = door.and_then(|(door, record)| waiter::accept_heir(door, record)) {
            (heir, has_launcher, is_asked) = (Some(next), true, false);
        }
        let launcher = heir.as_ref().map_or(first, AsFd::as_fd);
        let mut watched = [PollFd::new(&listener, wanted), PollFd::new(&launcher, PollFlags::IN)];
        let timeout = (door.is_some() && !waiting.is_empty()).then_some(&LOOK_AGAIN);
        if poll(&mut watched[..=usize::from(is_asked)], timeout).is_ok()
            && watched[0].revents().contains(PollFlags::HUP)
        {
            return;
        }
        let mut words = [0u64; NOTIFICATION / 8];
        // SAFETY: the kernel writes one notification.
        let mut take = || unsafe { libc::ioctl(listener.as_raw_fd(), RECEIVE as _, &raw mut words) } == 0;
        if watched[0].revents().contains(PollFlags::IN) && take() {
            taken[waiting.end % TAKEN_MAX] = words;
            waiting.end += 1;
        }
        if !watched[1].revents().is_empty() {
            let mut is_logged = [0];
            retry_on_intr(|| rustix::io::read(launcher, &mut is_logged)).ok();
            (has_launcher, is_asked) = (is_logged == [1], false);
            waiting.start += usize::from(has_launcher && let_go(taken[waiting.start % TAKEN_MAX], true));
        }
        while !is_asked && !waiting.is_empty() {
            let words = taken[waiting.start % TAKEN_MAX];
            let bytes = words.map(u64::to_ne_bytes);
            is_asked = has_launcher && net::send(launcher, bytes.as_flattened(), SendFlags::NOSIGNAL).is_ok();
            if is_asked || !let_go(words, false) {
                break;
            }
            waiting.start += 1;
        }
    }
}

#[test]
fn a_supervisor_gets_its_listener_although_the_launcher_has_ended_without_taking_its_own() {
    let pair = net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None);
    let ((launcher, supervisor), listener) = (pair.unwrap(), tempfile::tempfile().unwrap());
    [&launcher, &supervisor].into_iter().for_each(|to| send(to, listener.as_fd()).unwrap());
    drop(launcher);
    receive(supervisor.as_fd(), RecvFlags::empty()).unwrap();
}
