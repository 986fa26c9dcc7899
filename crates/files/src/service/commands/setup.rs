//! Gives a command what its [`CommandSetup`] says.

#![expect(unsafe_code, reason = "that is done between `fork` and `exec`, with resources that are known by number")]

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::ptr::{null, null_mut};

use rustix::io::fcntl_dupfd_cloexec;

use crate::service::background::Place;
use crate::service::supervisor::check;
use crate::wire::command_setup::{CommandSetup, Outlet};

pub(in crate::service) struct Setup {
    pub wanted: CommandSetup,
    /// Of the output of what the command leaves running.
    pub places: [Place; 2],
    /// Each with the number that the command has it by.
    pub pipes: Vec<(i32, OwnedFd)>,
}

impl Setup {
    /// A later launcher's shell may have another than the launch had.
    pub fn begin_with_stack_limit(&mut self, of_launch: Option<u64>) {
        self.wanted.limits.insert(0, (libc::RLIMIT_STACK, [of_launch.unwrap_or(u64::MAX), u64::MAX]));
    }
}

pub(in crate::service) fn complete(rank: u32, setup: &CommandSetup) -> Setup {
    let place = |stream: usize| match setup.outlets[stream] {
        Outlet::File(handle) => Place::File { key: (rank, handle), stream },
        Outlet::Own => Place::Stream(stream),
        Outlet::Stderr => Place::Stream(1),
        Outlet::Stdout => Place::Stream(0),
        Outlet::Null => Place::Nowhere,
    };
    Setup { wanted: setup.clone(), places: [0, 1].map(place), pipes: Vec::new() }
}

/// This process's soft and hard limit.
pub(in crate::service) fn own_limit(resource: u32) -> [u64; 2] {
    let mut limit = [0; 2];
    // SAFETY: the kernel writes one limit.
    unsafe { libc::syscall(libc::SYS_prlimit64, 0, resource, null::<()>(), &raw mut limit) };
    limit
}

/// Must come last before the `command` is spawned, or its waiter and supervisor would get the limits too.
pub(in crate::service) fn apply(Setup { wanted: setup, pipes, .. }: Setup, command: &mut Command) -> io::Result<()> {
    let capped = |&(resource, limit): &(u32, [u64; 2])| (resource, limit.map(|it| it.min(own_limit(resource)[1])));
    let (limits, joins_output) = (BTreeMap::from_iter(setup.limits.iter().map(capped)), setup.joins_output);
    // Or putting one in its place might close another.
    let above = pipes.iter().map(|(number, _)| number.saturating_add(1)).max().unwrap_or(0);
    let raised = pipes.into_iter().map(|(number, pipe)| Ok((number, fcntl_dupfd_cloexec(pipe, above)?)));
    let pipes = raised.collect::<io::Result<Vec<_>>>()?;
    // SAFETY: the closure only makes system calls, and neither allocates nor locks. The kernel reads one limit.
    unsafe {
        command.pre_exec(move || {
            joins_output.then(|| libc::syscall(libc::SYS_dup3, 2, 1, 0));
            for (number, pipe) in &pipes {
                check(libc::syscall(libc::SYS_dup3, pipe.as_raw_fd(), *number, 0))?;
            }
            for (resource, limit) in &limits {
                libc::syscall(libc::SYS_prlimit64, 0, *resource, limit.as_ptr(), null_mut::<()>());
            }
            Ok(())
        });
    }
    Ok(())
}
