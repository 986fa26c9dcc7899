//! Gives a command what its [`CommandSetup`] says.

#![expect(unsafe_code, reason = "that is done between `fork` and `exec`, with resources that are known by number")]

use std::collections::BTreeMap;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::ptr::{null, null_mut};

use crate::service::background::Place;
use crate::wire::command_setup::{CommandSetup, Outlet};

/// With the places of the output of what the command leaves running.
pub(in crate::service) type Setup = (CommandSetup, [Place; 2]);

pub(in crate::service) fn complete(rank: u32, setup: &CommandSetup) -> Setup {
    let place = |stream: usize| match setup.outlets[stream] {
        Outlet::File(handle) => Place::File { key: (rank, handle), stream },
        Outlet::Own => Place::Stream(stream),
        Outlet::Stderr => Place::Stream(1),
        Outlet::Stdout => Place::Stream(0),
        Outlet::Null => Place::Nowhere,
    };
    (setup.clone(), [0, 1].map(place))
}

/// This process's soft and hard limit.
pub(in crate::service) fn own_limit(resource: u32) -> [u64; 2] {
    let mut limit = [0; 2];
    // SAFETY: the kernel writes one limit.
    unsafe { libc::syscall(libc::SYS_prlimit64, 0, resource, null::<()>(), &raw mut limit) };
    limit
}

/// Must come last before the `command` is spawned, or its waiter and supervisor would get the limits too.
pub(in crate::service) fn apply(setup: &CommandSetup, command: &mut Command) {
    let capped = |&(resource, limit): &(u32, [u64; 2])| (resource, limit.map(|it| it.min(own_limit(resource)[1])));
    let (limits, joins_output) = (BTreeMap::from_iter(setup.limits.iter().map(capped)), setup.joins_output);
    // SAFETY: the closure only makes system calls, and neither allocates nor locks. The kernel reads one limit.
    unsafe {
        command.pre_exec(move || {
            joins_output.then(|| libc::syscall(libc::SYS_dup3, 2, 1, 0));
            for (resource, limit) in &limits {
                libc::syscall(libc::SYS_prlimit64, 0, *resource, limit.as_ptr(), null_mut::<()>());
            }
            Ok(())
        });
    }
}
