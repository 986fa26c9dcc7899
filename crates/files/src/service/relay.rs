//! Passes a rank's calls on to its [`super::RankSupervisor`], and leaves them to the kernel once that is gone.
//!
//! They would fail if nobody listened, and a rank's child may outlive its agent. So the relay is a process of its own. If the rank
//! has not exited by then, its children change no name and open nothing for writing any more.
//!
//! A child's reads of installed files need only be noted. Once the supervisor has said so of a thread, the relay answers them itself, which
//! spares two wake-ups each, and sends their names along with the next call.

#![expect(unsafe_code, reason = "no crate wraps these calls")]

use std::ffi::OsStr;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;

use holdfast_sandbox::{Access, Policy};
use libc::{c_long, seccomp_notif};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::FileType;
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{self, RecvFlags, SendFlags};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::child_reads::read_by;
use super::guards::mark_of;
use super::making::{Maker, wake_on_same_core};
use super::rank_supervisor::is_thread_of;
use super::sights::may_be_jobs;
use super::supervisor::{NOTIFICATION, close_range, go_on_as_sibling, receive, send, socket_pair, take_call};
use super::system_calls::{Change, is_look};
use super::tracer;
use crate::wire::supervisor::{END, EXIT, START};

/// This program is run with that argument, to call [`relay_calls`].
pub const RELAY_ARGUMENT: &str = "relay-calls";

/// The most that the supervisor is sent at once. Half of it has room for the call and any one name.
pub(super) const MESSAGE_MAX: usize = 32 << 10;

const THREADS_MAX: usize = 256;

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
    if !go_on_as_sibling()? {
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

/// Has the relay leave word in this `folder` before it lets a change pass that no launcher has logged.
pub(super) fn tell_of_undo_folder(relay: &OwnedFd, folder: &Path) {
    retry_on_intr(|| net::send(relay, folder.as_os_str().as_bytes(), SendFlags::NOSIGNAL)).ok();
}

/// What a supervisor sends is a thread, or else that folder.
fn hear_supervisor(agent: &OwnedFd, unjudged: &mut Vec<u32>, undo_folder: &mut Option<PathBuf>) {
    let mut room = [0; libc::PATH_MAX as usize];
    while let Ok((length @ 4.., _)) = net::recv(agent, &mut room, RecvFlags::DONTWAIT) {
        match room[..length].try_into().map(u32::from_ne_bytes) {
            Ok(thread @ 1..) if unjudged.len() < THREADS_MAX => unjudged.push(thread),
            Ok(_) => unjudged.clear(),
            Err(_) => *undo_folder = Some(OsStr::from_bytes(&room[..length]).into()),
        }
    }
}

/// Whether it may change a file, rather than write to a device.
fn may_change_file(call: &seccomp_notif) -> bool {
    let is_device =
        |name: &[u8]| rustix::fs::stat(name).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_char_device());
    match Change::of(call) {
        Ok(Some(Change::Open(name, _))) => !is_device(&name),
        change => !matches!(change, Ok(None)),
    }
}

fn relay_one_ranks(agent: &OwnedFd) -> io::Result<()> {
    let (mut taken, mut has_agent, mut is_amid_children, mut first) = (Vec::new(), true, false, None);
    let (mut unjudged, mut reads, mut undo_folder) = (Vec::new(), Vec::new(), None);
    let maker = Maker::new(Policy::uniform(Access::Hidden), receive(agent.as_fd(), RecvFlags::empty())?);
    wake_on_same_core(&maker.listener);
    loop {
        let mut watched = [PollFd::new(&maker.listener, PollFlags::IN), PollFd::new(&agent, PollFlags::empty())];
        poll(&mut watched[..=usize::from(has_agent)], None).ok();
        if watched[0].revents().contains(PollFlags::HUP) {
            return Ok(());
        }
        has_agent &= watched[1].revents().is_empty();
        taken.retain(|call| maker.is_waiting(call));
        if let Some(words) = take_call(&watched[0]) {
            // SAFETY: it consists of integers.
            let call = unsafe { std::mem::transmute::<[u64; NOTIFICATION / 8], seccomp_notif>(words) };
            hear_supervisor(agent, &mut unjudged, &mut undo_folder);
            let is_own = has_agent && unjudged.contains(&call.pid) && is_look(&call) && reads.len() < MESSAGE_MAX / 2;
            if let Some(read) = is_own.then(|| read_by(&call)).flatten().filter(|it| !may_be_jobs(&it[1..it.len() - 1]))
            {
                reads.extend(read);
                maker.respond(&call, None);
                continue;
            }
            match (c_long::from(call.data.nr), call.data.args[0] as u32) {
                (libc::SYS_seccomp, request @ (START | END | EXIT)) if has_agent => is_amid_children = request == START,
                _ => {}
            }
            first.get_or_insert(call.pid);
            taken.push(call);
            let bytes = [words.map(u64::to_ne_bytes).as_flattened(), &std::mem::take(&mut reads)].concat();
            has_agent &= retry_on_intr(|| net::send(agent, &bytes, SendFlags::NOSIGNAL)).is_ok();
        }
        for call in taken.extract_if(.., |_| !has_agent) {
            if tracer::is_exec(&call) {
                // No job is left that a refusal could stop.
                tracer::before_exec(&call).ok();
            }
            // A child that runs again must not go on without its guard.
            let has_guard = mark_of(call.pid) != mark_of(std::process::id());
            let refusal = (has_guard || holdfast_sandbox::SystemV::picks(&call.data)).then_some(Errno::NOSYS);
            // The rank dies with the agent. If that was amid children, they run again, and the files are that run's.
            let is_lost = is_amid_children || first.is_some_and(|rank| is_thread_of(rank, call.pid));
            let is_change = refusal.is_none() && (is_lost || undo_folder.is_some()) && may_change_file(&call);
            undo_folder.take_if(|_| is_change && !is_lost).map(|folder| super::undo::note_orphans_change(&folder));
            maker.respond(&call, refusal.or((is_change && is_lost).then_some(Errno::STALE)).map(Err));
        }
    }
}
