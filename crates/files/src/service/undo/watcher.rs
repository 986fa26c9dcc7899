//! The process that makes the proofs of [`super::own_appends`]. A command may go on appending after its launcher's death, so
//! it stays until the job's writers have closed those files.

use std::collections::HashSet;
use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Deserialize, Serialize};

use super::own_appends::{Slot, Watches};
use crate::service::supervisor::{check, close_range};
use crate::wire::{frame, script::receive};

/// This program is run with that argument, to call [`watch_appends`].
pub const WATCHER_ARGUMENT: &str = "watch-appends";
/// A watcher that stands still for longer is given up.
const PATIENCE: Duration = Duration::from_secs(30);
/// Between two looks at a file that is written all the time.
const PAUSE: Timespec = Timespec { tv_sec: 0, tv_nsec: 2_000_000 };
const LOOK_AGAIN: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

/// From the launcher, which waits until it is carried out.
#[derive(Serialize, Deserialize)]
pub(super) enum Order {
    /// A command is about to open a file of this size, or one that is not there, to append.
    Watch(OsString, Option<u64>),
    /// It is about to make one, whose proofs take no lease.
    WatchNew(OsString),
    /// That file's proofs go here too.
    ProveIn(OsString, Slot),
    /// Something of the job is about to open it for writing.
    Announce(OsString),
    /// Brings all proofs up to date.
    Prove,
    /// The command with these slots has ended, and only those files are still appended to.
    End(Vec<Slot>, HashSet<OsString>),
}

/// A launcher's connection to it, from the first append on.
#[derive(Default)]
pub(super) struct Watcher(Option<UnixStream>);

impl Watcher {
    pub fn order(&mut self, order: Order) {
        if self.0.is_none() && matches!(order, Order::Watch(..) | Order::WatchNew(_)) {
            self.0 = start().ok();
        }
        self.0.take_if(|socket| socket.write_all(&frame(&order)).and_then(|()| socket.read_exact(&mut [0])).is_err());
    }
}

fn start() -> io::Result<UnixStream> {
    let (ours, its) = UnixStream::pair()?;
    ours.set_read_timeout(Some(PATIENCE)).and_then(|()| ours.set_write_timeout(Some(PATIENCE)))?;
    let mut command = holdfast_sandbox::without_loader_settings(Command::new("/proc/self/exe"));
    command.arg0("holdfast").arg(WATCHER_ARGUMENT).current_dir("/").stdin(OwnedFd::from(its));
    command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?.wait().ok();
    Ok(ours)
}

/// The life of a watcher, in a process without threads.
#[expect(unsafe_code, reason = "it forks")]
pub fn watch_appends() -> io::Result<()> {
    rustix::process::setsid()?;
    close_range(3, u32::MAX).ok();
    // A local pool takes the launcher's children that lead groups for ranks, and ends them. So a child goes on.
    // SAFETY: there is no other thread.
    if check(unsafe { libc::fork() }.into())? > 0 {
        return Ok(());
    }
    let (mut watches, mut launcher) =
        (Watches::new()?, Some(UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?)));
    while launcher.is_some() || watches.has_writers() {
        let socket = launcher.as_ref().map(AsFd::as_fd);
        let mut all = Vec::from_iter(
            [watches.inotify.as_fd()].into_iter().chain(socket).map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)),
        );
        poll(&mut all[1..], Some(&PAUSE)).and_then(|_| poll(&mut all, Some(&LOOK_AGAIN))).ok();
        if all.get(1).is_some_and(|it| !it.revents().is_empty()) {
            launcher.take_if(|socket| obey(socket, &mut watches).is_err());
        }
        watches.prove_by_opens();
    }
    Ok(())
}

fn obey(launcher: &mut UnixStream, watches: &mut Watches) -> io::Result<()> {
    match receive(&*launcher)? {
        Order::Watch(path, size) => watches.watch(path.as_ref(), size, true),
        Order::WatchNew(path) => watches.watch(path.as_ref(), None, false),
        Order::ProveIn(path, slot) => watches.prove_in(path.as_ref(), slot),
        Order::Announce(path) => watches.announce_open(path.as_ref()),
        Order::Prove => watches.prove(),
        Order::End(slots, needed) => {
            watches.release(&slots);
            watches.retain(|path| needed.contains(path.as_os_str()));
        }
    }
    launcher.write_all(&[0])
}
