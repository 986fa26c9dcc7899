//! Passes a rank's calls on to its [`super::RankSupervisor`], and leaves them to the kernel once that is gone.
//!
//! They would fail if nobody listened, and a rank's child may outlive its agent. So the relay is a process of its own.

#![expect(unsafe_code, reason = "no crate wraps these calls")]

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::Mutex;

use holdfast_sandbox::{Access, Policy};
use libc::seccomp_notif;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{self, RecvFlags, SendFlags};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::guards::mark_of;
use super::making::Maker;
use super::supervisor::{NOTIFICATION, RECEIVE, check, close_range, receive, send, socket_pair};

/// This program is run with that argument, to call [`relay_calls`].
pub const RELAY_ARGUMENT: &str = "relay-calls";

const SET_FLAGS: u32 = 0x4008_2104;
/// From Linux 6.6, a caller and its listener wake each other on the same core.
const SYNC_WAKE_UP: usize = 1;

/// Has this agent's relay expect a listener on `socket`. It is started if there is none.
pub(super) fn add(socket: &OwnedFd) -> io::Result<()> {
    static RELAY: Mutex<Option<OwnedFd>> = Mutex::new(None);
    let mut relay = RELAY.lock().expect("a panic aborts");
    match relay.as_ref().map(|relay| send(relay, socket.as_fd())) {
        Some(Ok(())) => Ok(()),
        _ => send(relay.insert(start()?), socket.as_fd()),
    }
}

fn start() -> io::Result<OwnedFd> {
    let (socket, other) = socket_pair()?;
    let mut command = holdfast_sandbox::without_loader_settings(Command::new("/proc/self/exe"));
    command.arg0("holdfast").arg(RELAY_ARGUMENT).current_dir("/");
    let has_started = command.stdin(other).stdout(Stdio::null()).stderr(Stdio::null()).status()?.success();
    has_started.then_some(socket).ok_or_else(|| io::Error::other("its relay did not start"))
}

/// The life of a relay, which lasts as long as its agent or any process of that agent's ranks. This process must have one thread.
pub fn relay_calls() -> io::Result<()> {
    rustix::process::setsid()?;
    close_range(3, u32::MAX)?;
    // A local pool takes the children that lead groups for ranks, and ends them. So a sibling goes on.
    let as_sibling = (libc::CLONE_PARENT | libc::SIGCHLD) as usize;
    // SAFETY: without `CLONE_VM` this is a `fork`.
    if check(unsafe { libc::syscall(libc::SYS_clone, as_sibling, 0usize, 0usize, 0usize) })? > 0 {
        return Ok(());
    }
    let limit = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit }).ok();
    std::thread::scope(|scope| {
        while let Ok(agent) = receive(io::stdin().as_fd(), RecvFlags::empty()) {
            std::thread::Builder::new().spawn_scoped(scope, move || relay_one_ranks(&agent)).ok();
        }
    });
    Ok(())
}

fn relay_one_ranks(agent: &OwnedFd) -> io::Result<()> {
    let (mut taken, mut has_agent) = (Vec::new(), true);
    let maker = Maker::new(Policy::uniform(Access::Hidden), receive(agent.as_fd(), RecvFlags::empty())?);
    // SAFETY: the call takes no pointer.
    unsafe { libc::ioctl(maker.listener.as_raw_fd(), SET_FLAGS as _, SYNC_WAKE_UP) };
    loop {
        let mut watched = [PollFd::new(&maker.listener, PollFlags::IN), PollFd::new(&agent, PollFlags::empty())];
        poll(&mut watched[..=usize::from(has_agent)], None).ok();
        if watched[0].revents().contains(PollFlags::HUP) {
            return Ok(());
        }
        has_agent &= watched[1].revents().is_empty();
        taken.retain(|call| maker.is_waiting(call));
        let mut words = [0u64; NOTIFICATION / 8];
        // SAFETY: the kernel writes one notification.
        let mut take = || unsafe { libc::ioctl(maker.listener.as_raw_fd(), RECEIVE as _, &raw mut words) } == 0;
        if watched[0].revents().contains(PollFlags::IN) && take() {
            // SAFETY: it consists of integers.
            taken.push(unsafe { std::mem::transmute::<[u64; NOTIFICATION / 8], seccomp_notif>(words) });
            let bytes = words.map(u64::to_ne_bytes);
            has_agent &= retry_on_intr(|| net::send(agent, bytes.as_flattened(), SendFlags::NOSIGNAL)).is_ok();
        }
        for call in taken.extract_if(.., |_| !has_agent) {
            // A child that runs again must not go on without its guard.
            let has_guard = mark_of(call.pid) != mark_of(std::process::id());
            maker.respond(
                &call,
                (has_guard || holdfast_sandbox::SystemV::picks(&call.data)).then_some(Err(Errno::NOSYS)),
            );
        }
    }
}
