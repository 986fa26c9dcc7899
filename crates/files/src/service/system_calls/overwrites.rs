//! The calls by which a file that is open to append can lose its old bytes, of which the undo log has saved none;
//! and those by which a file that is not open loses its times.

use std::ffi::CStr;
use std::io::{self, Write};
use std::os::unix::ffi::OsStringExt;

use holdfast_image_format::supervision::mark;
use libc::{BPF_JEQ, BPF_JSET, SYS_fallocate, SYS_fcntl, SYS_pwritev2, seccomp_notif};
use rustix::fs::{FileType, Mode, OFlags};

use super::{Caller, Change, Name, TIMES};
use crate::service::bpf::{ALLOW, NOTIFY, NUMBER, Steps, UPPER, argument, case, load, when};
use crate::service::disk::status_at;

const RWF_NOAPPEND: u32 = 0x20;

/// Picks them, and otherwise goes on with the call's number loaded. It cannot tell a file from a pipe.
pub(in crate::service) fn filter() -> Steps {
    let is_own = |number| when(argument(5) + UPPER, BPF_JEQ, (mark(number) >> 32) as u32, &[ALLOW]);
    let sets_flags =
        [is_own(SYS_fcntl), when(argument(2), BPF_JSET, libc::O_APPEND as u32, &[ALLOW]), vec![NOTIFY]].concat();
    let times = TIMES.map(|(number, name)| {
        let path = argument(usize::from(matches!(name, Name::At(_))));
        (number, [is_own(number), [0, UPPER].map(|half| when(path + half, BPF_JSET, !0, &[NOTIFY])).concat()].concat())
    });
    let picked = [
        (SYS_fcntl, when(argument(1), BPF_JEQ, libc::F_SETFL as u32, &sets_flags)),
        (SYS_fallocate, when(argument(1), BPF_JSET, !libc::FALLOC_FL_KEEP_SIZE as u32, &[NOTIFY])),
        (SYS_pwritev2, when(argument(5), BPF_JSET, RWF_NOAPPEND, &[NOTIFY])),
    ];
    picked
        .into_iter()
        .chain(times)
        .flat_map(|(number, then)| case(number as u32, &[then, load(NUMBER)].concat()))
        .collect()
}

/// For a native call.
pub(super) fn is_picked(call: &seccomp_notif) -> bool {
    [SYS_fcntl, SYS_fallocate, SYS_pwritev2].contains(&call.data.nr.into()) || timed(call).is_some()
}

fn timed(call: &seccomp_notif) -> Option<Name> {
    TIMES.into_iter().find(|(number, _)| *number == i64::from(call.data.nr)).map(|(_, name)| name)
}

/// Allocates nothing.
pub(super) fn may_change(call: &seccomp_notif) -> bool {
    timed(call).is_some() || appends(call)
}

/// The open that would allow the same: one for update, or that of `touch`. With `O_PATH` it counts as no new writer.
pub(super) fn change(call: &seccomp_notif) -> io::Result<Option<Change>> {
    let open = |path, flags| Change::Open(path, OFlags::WRONLY | OFlags::PATH | flags);
    let Some(name) = timed(call) else { return Ok(path(call).map(|path| open(path, OFlags::empty()))) };
    let follows =
        i64::from(call.data.nr) != libc::SYS_utimensat || call.data.args[3] as i32 & libc::AT_SYMLINK_NOFOLLOW == 0;
    let path = Caller::of(call)?.path(name)?;
    let is_file = status_at(&path, follows).is_ok_and(|it| FileType::from_raw_mode(it.mode).is_file());
    Ok(is_file.then(|| open(path, OFlags::NOCTTY | OFlags::NONBLOCK)))
}

/// Whether its descriptor is open to append. Allocates nothing.
fn appends(call: &seccomp_notif) -> bool {
    let flags = || {
        let (mut path, mut text) = ([0; 48], [0; 128]);
        write!(&mut path[..], "/proc/{}/fdinfo/{}", call.pid, call.data.args[0] as i32).ok()?;
        let file = rustix::fs::open(CStr::from_bytes_until_nul(&path).ok()?, OFlags::CLOEXEC, Mode::empty()).ok()?;
        let length = rustix::io::read(file, &mut text).ok()?;
        let flags = str::from_utf8(&text[..length]).ok()?.lines().find_map(|it| it.strip_prefix("flags:"))?;
        u32::from_str_radix(flags.trim(), 8).ok().map(OFlags::from_bits_retain)
    };
    flags().is_some_and(|it| it.contains(OFlags::APPEND) && it.intersects(OFlags::ACCMODE))
}

/// The name of its file, if that is open to append.
fn path(call: &seccomp_notif) -> Option<Vec<u8>> {
    let overwrites = i64::from(call.data.nr) != SYS_pwritev2 || call.data.args[5] as u32 & RWF_NOAPPEND != 0;
    let link = (overwrites && appends(call)).then(|| format!("/proc/{}/fd/{}", call.pid, call.data.args[0] as i32))?;
    std::fs::read_link(link).ok().filter(|it| it.is_absolute() && it.is_file()).map(|it| it.into_os_string().into_vec())
}
