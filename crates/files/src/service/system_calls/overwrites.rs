//! The calls by which a file that is open to append can lose its old bytes, of which the undo log has saved none;
//! those that change a status without an open for writing; and `bind`, which may make a name. They are picked only for an archive.

use std::ffi::CStr;
use std::io::{self, Write};
use std::os::unix::ffi::OsStringExt;

use holdfast_image_format::supervision::mark;
use libc::{BPF_JEQ, BPF_JSET, SYS_bind, SYS_fallocate, SYS_fcntl, SYS_pwritev2, c_long, seccomp_notif};
use rustix::fs::{Access, FileType, Mode, OFlags};
use serde::{Deserialize, Serialize};

use super::{Caller, Change, Name, read_memory};
use crate::service::bpf::{ALLOW, NOTIFY, NUMBER, Steps, UPPER, argument, case, load, when};
use crate::service::disk::status_at;

const RWF_NOAPPEND: u32 = 0x20;
const ADDRESS_MAX: usize = size_of::<libc::sockaddr_un>();

/// Of a status, other than the mode.
#[derive(Clone, Copy, Eq, Hash, PartialEq, Serialize, Deserialize)]
pub(in crate::service) enum Part {
    Times,
    Owner,
    Attributes,
}

/// Whether a call follows a link at the end of its path.
#[derive(Clone, Copy)]
enum Follows {
    Always,
    Never,
    /// The argument of this number has its flags.
    ByFlags(usize),
}

/// A call that sets a status, which is the mode where there is no [`Part`].
type Setter = (c_long, Name, Follows, Option<Part>);

const SETTERS: [Setter; 15] = {
    use Follows::*;
    use Name::*;
    use libc::*;
    [
        (SYS_fchmod, Descriptor(0), Always, None),
        (SYS_utime, Path(0), Always, Some(Part::Times)),
        (SYS_utimes, Path(0), Always, Some(Part::Times)),
        (SYS_futimesat, At(0), Always, Some(Part::Times)),
        (SYS_utimensat, At(0), ByFlags(3), Some(Part::Times)),
        (SYS_chown, Path(0), Always, Some(Part::Owner)),
        (SYS_lchown, Path(0), Never, Some(Part::Owner)),
        (SYS_fchown, Descriptor(0), Always, Some(Part::Owner)),
        (SYS_fchownat, At(0), ByFlags(4), Some(Part::Owner)),
        (SYS_setxattr, Path(0), Always, Some(Part::Attributes)),
        (SYS_lsetxattr, Path(0), Never, Some(Part::Attributes)),
        (SYS_fsetxattr, Descriptor(0), Always, Some(Part::Attributes)),
        (SYS_removexattr, Path(0), Always, Some(Part::Attributes)),
        (SYS_lremovexattr, Path(0), Never, Some(Part::Attributes)),
        (SYS_fremovexattr, Descriptor(0), Always, Some(Part::Attributes)),
    ]
};

/// Picks them, and otherwise goes on with the call's number loaded. It cannot tell a file from a pipe.
pub(in crate::service) fn filter() -> Steps {
    let is_own = |number| match mark(number) {
        0 => Steps::new(),
        mark => when(argument(5) + UPPER, BPF_JEQ, (mark >> 32) as u32, &[ALLOW]),
    };
    let sets_flags =
        [is_own(SYS_fcntl), when(argument(2), BPF_JSET, libc::O_APPEND as u32, &[ALLOW]), vec![NOTIFY]].concat();
    let setters = SETTERS.map(|(number, ..)| (number, [is_own(number), vec![NOTIFY]].concat()));
    let picked = [
        (SYS_fcntl, when(argument(1), BPF_JEQ, libc::F_SETFL as u32, &sets_flags)),
        (SYS_fallocate, when(argument(1), BPF_JSET, !libc::FALLOC_FL_KEEP_SIZE as u32, &[NOTIFY])),
        (SYS_pwritev2, when(argument(5), BPF_JSET, RWF_NOAPPEND, &[NOTIFY])),
        (SYS_bind, [is_own(SYS_bind), vec![NOTIFY]].concat()),
    ];
    picked
        .into_iter()
        .chain(setters)
        .flat_map(|(number, then)| case(number as u32, &[then, load(NUMBER)].concat()))
        .collect()
}

/// For a native call.
pub(super) fn is_picked(call: &seccomp_notif) -> bool {
    [SYS_fcntl, SYS_fallocate, SYS_pwritev2, SYS_bind].contains(&call.data.nr.into()) || setter(call).is_some()
}

fn setter(call: &seccomp_notif) -> Option<Setter> {
    let (number, name, follows, part) = SETTERS.into_iter().find(|it| it.0 == i64::from(call.data.nr))?;
    // That is how libc makes `futimens`.
    let has_no_path = matches!(name, Name::At(_)) && call.data.args[1] == 0;
    Some((number, if has_no_path { Name::Descriptor(0) } else { name }, follows, part))
}

/// Allocates nothing.
pub(super) fn may_change(call: &seccomp_notif) -> bool {
    match setter(call) {
        None if is_bind(call) => socket_path(call, &mut [0; ADDRESS_MAX]).is_some(),
        // The open for writing has had the times saved.
        Some((_, Name::Descriptor(_), _, Some(Part::Times))) => !has_flags(call, OFlags::empty()),
        setter => setter.is_some() || has_flags(call, OFlags::APPEND),
    }
}

fn is_bind(call: &seccomp_notif) -> bool {
    c_long::from(call.data.nr) == SYS_bind
}

/// The name that a `bind` would make. It need not end with a null. Allocates nothing.
fn socket_path<'a>(call: &seccomp_notif, room: &'a mut [u8; ADDRESS_MAX]) -> Option<&'a [u8]> {
    let address = room.get_mut(..call.data.args[2] as u32 as usize)?;
    read_memory(call, 1, address);
    let path = address.strip_prefix(&(libc::AF_UNIX as u16).to_ne_bytes())?;
    path.split(|byte| *byte == 0).next().filter(|it| !it.is_empty())
}

/// The open that would allow the same, if there is one. With `O_PATH` it counts as no new writer.
pub(super) fn change(call: &seccomp_notif) -> io::Result<Option<Change>> {
    if is_bind(call) {
        let make = |text: &[u8]| Caller::of(call)?.resolve(libc::AT_FDCWD, text).map(Change::Make);
        return socket_path(call, &mut [0; ADDRESS_MAX]).map(make).transpose();
    }
    let open = |path| Change::Open(path, OFlags::WRONLY | OFlags::PATH);
    let Some((_, name, follows, part)) = setter(call) else { return Ok(path(call).map(open)) };
    if !may_change(call) {
        return Ok(None);
    }
    let follows = match follows {
        Follows::ByFlags(at) => call.data.args[at] as i32 & libc::AT_SYMLINK_NOFOLLOW == 0,
        fixed => matches!(fixed, Follows::Always),
    };
    let caller = Caller::of(call)?;
    let path = caller.path(name).or_else(|error| caller.reopened(name).ok_or(error))?;
    let Ok(found) = status_at(&path, follows) else { return Ok(None) };
    // Such a file's time goes back only while it has the bytes that the command has left.
    let is_writable =
        FileType::from_raw_mode(found.mode).is_file() && rustix::fs::access(&path[..], Access::WRITE_OK).is_ok();
    Ok(Some(match part {
        None => Change::SetMode(path),
        Some(Part::Times) if is_writable => open(path),
        Some(part) => Change::SetStatus(path, follows, part),
    }))
}

/// A field of `fdinfo` for the descriptor in its first argument. Allocates nothing.
pub(in crate::service) fn descriptor_field(call: &seccomp_notif, name: &str, radix: u32) -> Option<u64> {
    let (mut path, mut text) = ([0; 48], [0; 128]);
    write!(&mut path[..], "/proc/{}/fdinfo/{}", call.pid, call.data.args[0] as i32).ok()?;
    let file = rustix::fs::open(CStr::from_bytes_until_nul(&path).ok()?, OFlags::CLOEXEC, Mode::empty()).ok()?;
    let length = rustix::io::read(file, &mut text).ok()?;
    let value = str::from_utf8(&text[..length]).ok()?.lines().find_map(|it| it.strip_prefix(name))?;
    u64::from_str_radix(value.trim(), radix).ok()
}

/// Whether that descriptor is open for writing, with the `wanted` flags. Allocates nothing.
pub(in crate::service) fn has_flags(call: &seccomp_notif, wanted: OFlags) -> bool {
    let flags = descriptor_field(call, "flags:", 8).map(|it| OFlags::from_bits_retain(it as u32));
    flags.is_some_and(|it| it.contains(wanted) && it.intersects(OFlags::ACCMODE))
}

/// The name of its file, if that is open to append.
fn path(call: &seccomp_notif) -> Option<Vec<u8>> {
    let overwrites = i64::from(call.data.nr) != SYS_pwritev2 || call.data.args[5] as u32 & RWF_NOAPPEND != 0;
    let link = (overwrites && has_flags(call, OFlags::APPEND))
        .then(|| format!("/proc/{}/fd/{}", call.pid, call.data.args[0] as i32))?;
    std::fs::read_link(link).ok().filter(|it| it.is_absolute() && it.is_file()).map(|it| it.into_os_string().into_vec())
}
