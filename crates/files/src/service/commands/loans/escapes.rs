//! The calls after which an inherited file can be written by no call that the filter could pick: `io_setup`, cloning, and the
//! passing or taking of descriptors. The undo log first saves each file that the caller could overwrite.

use std::fs;
use std::io;
use std::mem::offset_of;
use std::os::unix::ffi::OsStringExt;

use libc::{BPF_JEQ, c_long, mmsghdr, msghdr, seccomp_notif};
use rustix::fs::OFlags;

use crate::service::bpf::{ALLOW, ARCHITECTURE, NOTIFY, NUMBER, Steps, argument, case, load, when};
use crate::service::supervisor::OWN_SEND;
use crate::service::system_calls::{Change, NATIVE, read_memory};

const CALLS: [c_long; 4] = [libc::SYS_io_setup, libc::SYS_sendmsg, libc::SYS_sendmmsg, libc::SYS_pidfd_getfd];
const CLONES: [u32; 2] = [libc::FICLONE as u32, libc::FICLONERANGE as u32];
/// A call with more messages is taken to pass descriptors.
const MESSAGES_MAX: usize = 64;

/// Picks them, and otherwise goes on.
pub(super) fn filter() -> Steps {
    let own = when(NUMBER, BPF_JEQ, libc::SYS_sendmsg as u32, &when(argument(2), BPF_JEQ, OWN_SEND.bits(), &[ALLOW]));
    let picked = CALLS.map(|number| case(number as u32, &[NOTIFY])).concat();
    let clones = CLONES.map(|request| when(argument(1), BPF_JEQ, request, &[NOTIFY])).concat();
    let clones = when(NUMBER, BPF_JEQ, libc::SYS_ioctl as u32, &clones);
    when(ARCHITECTURE, BPF_JEQ, NATIVE, &[own, clones, load(NUMBER), picked].concat())
}

pub(in crate::service) fn is_picked(call: &seccomp_notif) -> bool {
    let number = c_long::from(call.data.nr);
    let is_clone = number == libc::SYS_ioctl && CLONES.contains(&(call.data.args[1] as u32));
    call.data.arch == NATIVE && (is_clone || CALLS.contains(&number))
}

/// False for messages without control data. Allocates nothing.
pub(super) fn is_escape(call: &seccomp_notif) -> bool {
    const SIZE: usize = size_of::<mmsghdr>();
    let length = match c_long::from(call.data.nr) {
        _ if !is_picked(call) => return false,
        libc::SYS_sendmsg => size_of::<msghdr>(),
        libc::SYS_sendmmsg => call.data.args[2] as u32 as usize * SIZE,
        _ => return true,
    };
    // What cannot be read counts as control data.
    let mut room = [u8::MAX; MESSAGES_MAX * SIZE];
    let Some(headers) = room.get_mut(..length) else { return true };
    read_memory(call, 1, headers);
    headers.chunks(SIZE).any(|it| it[offset_of!(msghdr, msg_controllen)..][..size_of::<usize>()] != [0; 8])
}

/// The opens that would allow the same. With `O_PATH` they count as no new writers.
pub(in crate::service) fn changes(call: &seccomp_notif) -> io::Result<Vec<Change>> {
    // The caller need not have that file yet, so a restart refuses.
    if c_long::from(call.data.nr) == libc::SYS_pidfd_getfd {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    let open = |entry: io::Result<fs::DirEntry>| {
        let entry = entry.ok()?;
        let text = fs::read_to_string(format!("/proc/{}/fdinfo/{}", call.pid, entry.file_name().to_str()?)).ok()?;
        let flags = text.lines().find_map(|it| it.strip_prefix("flags:"))?;
        let flags = OFlags::from_bits_retain(u32::from_str_radix(flags.trim(), 8).ok()?);
        let path = fs::read_link(entry.path()).ok().filter(|it| it.is_absolute() && it.is_file())?;
        (flags.intersects(OFlags::ACCMODE) && !flags.contains(OFlags::APPEND))
            .then(|| Change::Open(path.into_os_string().into_vec(), OFlags::WRONLY | OFlags::PATH))
    };
    Ok(fs::read_dir(format!("/proc/{}/fd", call.pid))?.filter_map(open).collect())
}
