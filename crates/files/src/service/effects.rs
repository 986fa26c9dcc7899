//! The system calls by which a process reaches the world, other than to change a file's name or bytes or to send a signal.
//!
//! No image has a socket, a device or a pipe to another process. So a follower starts with no way out, and it is enough to pick
//! the calls that open one or need none, as a lock does (journal/followers.md).

use holdfast_image_format::supervision::ATTRIBUTES;
use libc::{BPF_JEQ, BPF_JSET, c_long, seccomp_data};

use super::bpf::*;
use super::system_calls::I386;

#[rustfmt::skip]
const ALWAYS: [c_long; 7] = {
    use libc::*;
    [SYS_socket, SYS_mq_open, SYS_mq_unlink, SYS_process_vm_writev, SYS_pidfd_getfd, SYS_execveat, SYS_flock]
};
/// The first three of those.
const ALWAYS_ON_I386: [u32; 3] = [359, 277, 278];
const I386_SOCKETCALL: u32 = 102;
const SOCKETCALL_SOCKET: u32 = 1;

/// The steps that pick those which have no mark, by the number that is loaded.
pub(super) fn filter() -> Steps {
    let attaches = [libc::PTRACE_ATTACH, libc::PTRACE_SEIZE].map(|it| when(argument(0), BPF_JEQ, it, &[NOTIFY]));
    let locks = [libc::F_SETLK, libc::F_SETLKW, libc::F_OFD_SETLK, libc::F_OFD_SETLKW, libc::F_SETLEASE]
        .map(|it| when(argument(1), BPF_JEQ, it as u32, &[NOTIFY]));
    [
        case(libc::SYS_fcntl as u32, &[locks.concat(), vec![ALLOW]].concat()),
        ALWAYS.map(|number| case(number as u32, &[NOTIFY])).concat(),
        // Only a pair for datagrams can send to a third.
        case(libc::SYS_socketpair as u32, &only_if(1, BPF_JSET, libc::SOCK_DGRAM as u32)),
        case(libc::SYS_ptrace as u32, &[attaches.concat(), vec![ALLOW]].concat()),
    ]
    .concat()
}

pub(super) fn i386_filter() -> Steps {
    let always = ALWAYS_ON_I386.map(|number| case(number, &[NOTIFY])).concat();
    [always, case(I386_SOCKETCALL, &only_if(0, BPF_JEQ, SOCKETCALL_SOCKET))].concat()
}

/// Whether the call is picked for no other reason.
pub(super) fn picks(call: &seccomp_data) -> bool {
    if call.arch == I386 {
        return ALWAYS_ON_I386.contains(&(call.nr as u32)) || call.nr as u32 == I386_SOCKETCALL;
    }
    ALWAYS
        .iter()
        .chain(&ATTRIBUTES)
        .chain(&[libc::SYS_fcntl, libc::SYS_socketpair, libc::SYS_ptrace])
        .any(|it| *it == call.nr.into())
}
