//! Passes a rank's calls on to its [`super::RankSupervisor`], and leaves them to the kernel once that is gone.
//!
//! They would fail if nobody listened, and a rank's child may outlive its agent. So the relay is a process of its own.
//!
//! A child's reads of installed files need only be noted. Once the supervisor has said so of a thread, the relay answers them itself, which
//! spares two wake-ups each, and sends their names along with the next call.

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

use super::child_reads::read_by;
use super::guards::mark_of;
use super::making::Maker;
use super::sights::may_be_jobs;
use super::supervisor::{NOTIFICATION, RECEIVE, check, close_range, receive, send, socket_pair};
use super::system_calls::is_look;

/// This program is run with that argument, to call [`relay_calls`].
pub const RELAY_ARGUMENT: &str = "relay-calls";

/// The most that the supervisor is sent at once. Half of it has room for the call and any one name.
pub(super) const MESSAGE_MAX: usize = 32 << 10;

const THREADS_MAX: usize = 256;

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

/// Has the relay answer the reads of this thread, or with none, those of no thread any more.
pub(super) fn leave_reads(relay: &OwnedFd, thread: Option<u32>) {
    // A socket is writable only while it is mostly empty. So room is left for the word that must not be dropped.
    if thread.is_none() || poll(&mut [PollFd::new(relay, PollFlags::OUT)], Some(&Default::default())) == Ok(1) {
        retry_on_intr(|| net::send(relay, &thread.unwrap_or(0).to_ne_bytes(), SendFlags::NOSIGNAL)).ok();
    }
}

fn hear_of_threads(agent: &OwnedFd, unjudged: &mut Vec<u32>) {
    let mut word = [0; 4];
    while let Ok((4, _)) = net::recv(agent, &mut word, RecvFlags::DONTWAIT) {
        match u32::from_ne_bytes(word) {
            thread @ 1.. if unjudged.len() < THREADS_MAX => unjudged.push(thread),
            _ => unjudged.clear(),
        }
    }
}

fn relay_one_ranks(agent: &OwnedFd) -> io::Result<()> {
    let (mut taken, mut has_agent) = (Vec::new(), true);
    let (mut unjudged, mut reads) = (Vec::new(), Vec::new());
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
            let call = unsafe { std::mem::transmute::<[u64; NOTIFICATION / 8], seccomp_notif>(words) };
            hear_of_threads(agent, &mut unjudged);
            let is_own = has_agent && unjudged.contains(&call.pid) && is_look(&call) && reads.len() < MESSAGE_MAX / 2;
            if let Some(read) = is_own.then(|| read_by(&call)).flatten().filter(|it| !may_be_jobs(&it[1..it.len() - 1]))
            {
                reads.extend(read);
                maker.respond(&call, None);
                continue;
            }
            taken.push(call);
            let bytes = [words.map(u64::to_ne_bytes).as_flattened(), &std::mem::take(&mut reads)].concat();
            has_agent &= retry_on_intr(|| net::send(agent, &bytes, SendFlags::NOSIGNAL)).is_ok();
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
