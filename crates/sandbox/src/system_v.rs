//! Keeps a job from the System V segments, queues and semaphores that it has not made. Landlock does not cover them.
//!
//! A seccomp filter picks those calls, and a supervisor judges them here. It makes each object itself, and so learns its id.
//! All that it looks at is in registers, so the caller cannot change it meanwhile.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use libc::{
    BPF_ABS, BPF_ALU, BPF_AND, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, IPC_CREAT, IPC_EXCL, c_long, seccomp_data,
    sock_filter,
};
use rustix::io::{Errno, Result};

/// `--allow-ipc` is a grant to write this, where the kernel lists them.
pub const SYSTEM_V_GRANT: &str = "/proc/sysvipc";

const I386: u32 = 0x4000_0003;
/// `ipc`, and the calls that it stands for.
const ON_I386: [u32; 12] = [117, 393, 394, 395, 396, 397, 398, 399, 400, 401, 402, 420];
const X32_BIT: u32 = 0x4000_0000;

struct Kind {
    name: &'static str,
    /// Each with the place of its flags or command among the arguments.
    get: (c_long, usize),
    control: (c_long, usize),
    others: &'static [c_long],
    /// The commands that take no id, and tell no more than `/proc/sysvipc`.
    listing: [i32; 4],
}

#[rustfmt::skip]
const KINDS: [Kind; 3] = {
    use libc::*;
    [
        Kind { name: "shared memory", get: (SYS_shmget, 2), control: (SYS_shmctl, 1), others: &[SYS_shmat], listing: [IPC_INFO, 13, 14, 15] },
        Kind { name: "queue", get: (SYS_msgget, 1), control: (SYS_msgctl, 1), others: &[SYS_msgsnd, SYS_msgrcv], listing: [IPC_INFO, 11, 12, 13] },
        Kind { name: "semaphores", get: (SYS_semget, 2), control: (SYS_semctl, 2), others: &[SYS_semop, SYS_semtimedop], listing: [IPC_INFO, 18, 19, 20] },
    ]
};

impl Kind {
    fn calls(&self) -> impl Iterator<Item = c_long> {
        self.others.iter().copied().chain([self.get.0, self.control.0])
    }

    /// The caller's `get`, with other flags.
    fn get(&self, mut arguments: [u64; 6], flags: i32) -> Result<i32> {
        arguments[self.get.1] = flags as u64;
        // SAFETY: the call takes no pointer.
        checked(unsafe { libc::syscall(self.get.0, arguments[0], arguments[1], arguments[2]) })
    }

    fn exists(&self, id: i32) -> bool {
        let (mut status, mut arguments) = ([0u64; 32], [id as u64, 0, 0, 0]);
        arguments[self.control.1..][..2].copy_from_slice(&[libc::IPC_STAT as u64, status.as_mut_ptr() as u64]);
        let [first, second, third, fourth] = arguments;
        // SAFETY: `status` is larger than the structure of any kind.
        let found = checked(unsafe { libc::syscall(self.control.0, first, second, third, fourth) });
        !matches!(found, Err(Errno::INVAL | Errno::IDRM))
    }
}

fn checked(result: c_long) -> Result<i32> {
    match result {
        ..0 => Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)),
        _ => Ok(result as i32),
    }
}

/// What is to become of a call.
#[derive(Debug, PartialEq)]
pub enum Ruling {
    /// It has this result; or else the kernel is to carry it out.
    Allowed(Option<Result<i32>>),
    /// The job must stop. The reason goes on from "rank 3 ".
    Refused(String),
}

/// Which object a call is about. A number stands for its kind.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SystemVTarget {
    /// None, since it only lists them.
    Listing,
    /// A new one without a key.
    Private(usize),
    /// That of this id.
    Id(usize, i32),
    /// That of a key, or whichever a 32-bit program means.
    Any,
}

impl SystemVTarget {
    /// None unless [`SystemV::filter`] picks the `call`.
    pub fn of(call: &seccomp_data) -> Option<SystemVTarget> {
        SystemV::picks(call).then_some(())?;
        let Some(index) = kind_of(call) else { return Some(SystemVTarget::Any) };
        let (kind, first) = (&KINDS[index], call.args[0] as i32);
        Some(match c_long::from(call.nr) {
            number if number == kind.control.0 && kind.listing.contains(&(call.args[kind.control.1] as i32)) => {
                SystemVTarget::Listing
            }
            number if number != kind.get.0 => SystemVTarget::Id(index, first),
            _ if first == libc::IPC_PRIVATE => SystemVTarget::Private(index),
            _ => SystemVTarget::Any,
        })
    }
}

fn kind_of(call: &seccomp_data) -> Option<usize> {
    KINDS.iter().position(|kind| call.arch != I386 && kind.calls().any(|it| it == call.nr.into()))
}

/// The objects that a job has made under one agent, or at its launcher. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct SystemV(Arc<Mutex<BTreeSet<(usize, i32)>>>);

impl SystemV {
    /// The start of a seccomp filter, which picks these calls and goes on for any other.
    pub fn filter() -> Vec<sock_filter> {
        let step = |code: u32, k, jf| sock_filter { code: code as u16, jt: 0, jf, k };
        let pick = |number| [step(BPF_JMP | BPF_JEQ, number, 1), step(BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0)];
        let [number, architecture] = [0, 4].map(|offset| step(BPF_LD | BPF_ABS, offset, 0));
        let mut native = vec![number, step(BPF_ALU | BPF_AND, !X32_BIT, 0)];
        native.extend(KINDS.iter().flat_map(Kind::calls).flat_map(|it| pick(it as u32)));
        let i386 = [&[number], ON_I386.map(pick).as_flattened(), &[step(BPF_JMP, native.len() as u32, 0)]].concat();
        [vec![architecture, step(BPF_JMP | BPF_JEQ, I386, i386.len() as u8)], i386, native].concat()
    }

    /// Whether that filter picks `call`, which must fail if nobody can judge it. Allocates nothing.
    pub fn picks(call: &seccomp_data) -> bool {
        match call.arch {
            I386 => ON_I386.contains(&(call.nr as u32)),
            _ => KINDS.iter().flat_map(Kind::calls).any(|it| it as u32 == call.nr as u32 & !X32_BIT),
        }
    }

    /// None unless it is such a call.
    pub fn judge(&self, call: &seccomp_data) -> Option<Ruling> {
        if SystemVTarget::of(call)? == SystemVTarget::Listing {
            return Some(Ruling::Allowed(None));
        }
        let refuse = |what: String| {
            Some(Ruling::Refused(format!("uses System V {what}; to allow that, run it with `--allow-ipc`")))
        };
        let Some(index) = kind_of(call) else {
            return refuse("objects from a 32-bit program".into());
        };
        let (kind, mut own) = (&KINDS[index], self.0.lock().expect("a panic aborts"));
        let (id, result) = match c_long::from(call.nr) {
            number if number == kind.get.0 => match make_or_find(kind, call.args) {
                Ok((id, is_new)) => {
                    if is_new {
                        // The kernel uses an id again in the end.
                        own.retain(|(index, id)| KINDS[*index].exists(*id));
                        own.insert((index, id));
                    }
                    (id, Some(Ok(id)))
                }
                Err(error) => return Some(Ruling::Allowed(Some(Err(error)))),
            },
            _ => (call.args[0] as i32, None),
        };
        match own.contains(&(index, id)) {
            true => Some(Ruling::Allowed(result)),
            false if !kind.exists(id) => Some(Ruling::Allowed(Some(Err(Errno::INVAL)))),
            false => refuse(format!("{} {id}, which the job has not made on that machine", kind.name)),
        }
    }
}

/// Carries out a `get`. Also tells whether that has made the object.
fn make_or_find(kind: &Kind, arguments: [u64; 6]) -> Result<(i32, bool)> {
    let flags = arguments[kind.get.1] as i32;
    if flags & IPC_CREAT == 0 {
        return kind.get(arguments, flags).map(|id| (id, arguments[0] as i32 == libc::IPC_PRIVATE));
    }
    loop {
        match kind.get(arguments, flags | IPC_EXCL) {
            Err(Errno::EXIST) if flags & IPC_EXCL == 0 => {}
            made => return made.map(|id| (id, true)),
        }
        match kind.get(arguments, flags & !IPC_CREAT) {
            Err(Errno::NOENT) => {}
            found => return found.map(|id| (id, false)),
        }
    }
}
