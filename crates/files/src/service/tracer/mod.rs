//! Traces each program that cannot load the retry library, and does for it what that library does for others.
//!
//! A supervisor calls [`answer_exec`] while a thread waits in `execve`. The tracer is a process of its own, since its tracees may
//! outlive their launcher or agent. `journal/tracer.md` has the reasons.

#![expect(unsafe_code, reason = "no crate wraps these calls for a process that may not allocate")]

mod calls;
mod first_exec;
mod program;
mod retries;
mod thread;
mod ticks;
mod tracees;

use std::fmt::Display;
use std::io::{self, Read, Write};
use std::path::Path;
use std::ptr::{null, null_mut};

use holdfast_image_format::retrying::MAY_CONSENT;
use holdfast_sandbox::Policy;
use libc::seccomp_notif;
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{self, Pid, WaitOptions};

use super::supervisor::{block_signals, check, close_range, go_on_as_sibling};
use super::system_calls::NATIVE;
pub use first_exec::FirstExec;
use program::Linkage;
use thread::Thread;

/// This program is run with that argument and the id of a thread, to call [`trace_calls`].
pub const TRACER_ARGUMENT: &str = "trace-calls";

/// Whether it executes a program. A 32-bit one's is not picked, since that has a tracer already.
pub(super) fn is_exec(call: &seccomp_notif) -> bool {
    call.data.arch == NATIVE && calls::is_exec(call.data.nr.into())
}

/// Why a program cannot have the tracer that it needs.
pub(super) struct Refusal {
    /// It goes on from "a command ".
    reason: String,
    may_lack_consent: bool,
}

/// Gives what the `call` is to return instead, if it cannot go on. If the job cannot either, `stop` has been told why.
pub(super) fn answer_exec(
    call: &seccomp_notif,
    policy: &Policy,
    stop: impl FnOnce(String),
) -> Option<Result<i32, Errno>> {
    let Refusal { reason, may_lack_consent } = before_exec(call).err()?;
    if may_lack_consent && offers_consent(call) {
        return Some(Ok(process::getpid().as_raw_pid()));
    }
    if policy.allows_unsupervised {
        return None;
    }
    stop(reason);
    Some(Err(Errno::PERM))
}

fn offers_consent(call: &seccomp_notif) -> bool {
    libc::c_long::from(call.data.nr) == libc::SYS_execve && call.data.args[3] == MAY_CONSENT as u64
}

/// Its folder, and the address of its name.
fn program_of(call: &seccomp_notif) -> (i32, u64) {
    let [first, second, ..] = call.data.args;
    match call.data.nr.into() {
        libc::SYS_execveat => (first as i32, second),
        _ => (libc::AT_FDCWD, first),
    }
}

/// Gives the caller a tracer if its next program needs one.
pub(super) fn before_exec(call: &seccomp_notif) -> Result<(), Refusal> {
    trace_if_named(Thread(call.pid as i32), program_of(call))
}

fn trace_if_named(thread: Thread, (folder, address): (i32, u64)) -> Result<(), Refusal> {
    // Without a name the call will fail, or its process is gone.
    thread.name_at(address).map_or(Ok(()), |name| trace_if_needed(thread, folder, &name))
}

fn trace_if_needed(thread: Thread, folder: i32, name: &Path) -> Result<(), Refusal> {
    let Some(linkage) = Linkage::of(thread, folder, name).filter(|it| *it != Linkage::Glibc) else { return Ok(()) };
    let (cause, may_lack_consent) = match thread.tracer() {
        Some(tracer) if is_own(tracer) || linkage != Linkage::Static => return Ok(()),
        Some(tracer) => (format!("process {tracer}, such as a debugger, traces it already"), false),
        None => match start_and_collect(thread) {
            Err(error) if error != Errno::SRCH && linkage != Linkage::Unknown => {
                (format!("`ptrace` fails: {error}"), error == Errno::PERM)
            }
            _ => return Ok(()),
        },
    };
    Err(Refusal { reason: reason(name.display(), &cause), may_lack_consent })
}

/// It goes on from "a command ".
pub(super) fn reason(program: impl Display, cause: &str) -> String {
    format!(
        "runs {program}, which can load none of Holdfast's libraries, and cannot be traced either ({cause}). It could lose writes \
         unnoticed, so the job is stopped; link it dynamically against glibc, allow `ptrace` (see kernel.yama.ptrace_scope), or \
         pass --allow-unsupervised"
    )
}

fn is_own(tracer: i32) -> bool {
    let words = std::fs::read(format!("/proc/{tracer}/cmdline")).unwrap_or_default();
    words.split(|byte| *byte == 0).nth(1) == Some(TRACER_ARGUMENT.as_bytes())
}

/// As [`before_exec`], for a supervisor that may not allocate. A helper process looks at the program.
/// Gives the id with which to ask for consent, if the `call` is to return that instead.
pub(super) fn before_exec_apart(call: &seccomp_notif) -> Result<Option<i32>, Errno> {
    let (folder, address) = program_of(call);
    match run_helper(&[call.pid.into(), folder.into(), address as i64])? {
        (_, Err(Errno::PERM)) if offers_consent(call) => Ok(Some(process::getpid().as_raw_pid())),
        (_, traced) => traced.map(|()| None),
    }
}

/// Starts a tracer for this `thread`, which it leaves again if the next program needs none.
fn start_and_collect(thread: Thread) -> Result<(), Errno> {
    let (group, attached) = run_helper(&[thread.0.into()])?;
    std::thread::Builder::new().spawn(move || retry_on_intr(|| process::waitpgid(group, WaitOptions::empty()))).ok();
    attached
}

/// Runs [`trace_calls`] with these `numbers`. Gives its process's id and result. Allocates nothing.
fn run_helper(numbers: &[i64]) -> Result<(Pid, Result<(), Errno>), Errno> {
    let (mut text, mut id) = ([0u8; 96], 0);
    let mut rest = &mut text[..];
    write!(rest, "{TRACER_ARGUMENT}\0").expect("there is room");
    numbers.iter().try_for_each(|number| write!(rest, "{number} ")).expect("there is room");
    let words = [c"holdfast".as_ptr().cast(), text.as_ptr(), text[TRACER_ARGUMENT.len() + 1..].as_ptr(), null()];
    let (path, no_variables) = (c"/proc/self/exe".as_ptr(), [null_mut()]);
    // SAFETY: both lists have C strings, and end with a null.
    match unsafe { libc::posix_spawn(&raw mut id, path, null(), null(), words.as_ptr().cast(), no_variables.as_ptr()) }
    {
        0 => {}
        error => return Err(Errno::from_raw_os_error(error)),
    }
    let group = Pid::from_raw(id).expect("a new process has an id");
    let ended = retry_on_intr(|| process::waitpid(Some(group), WaitOptions::empty()))?;
    Ok(match ended.and_then(|(_, status)| status.exit_status()) {
        Some(0) => (group, Ok(())),
        error => (group, Err(error.map_or(Errno::CANCELED, Errno::from_raw_os_error))),
    })
}

/// Traces the thread that the next argument names. If that goes on with a program's folder and the address of its name, this only
/// starts a tracer where one is needed.
pub fn trace_calls() -> io::Result<()> {
    let argument = std::env::args().nth(2).unwrap_or_default();
    match Vec::from_iter(argument.split_whitespace().map_while(|it| it.parse::<i64>().ok()))[..] {
        [thread] => trace(Thread(thread as i32)),
        [thread, folder, address] => {
            let code = match trace_if_named(Thread(thread as i32), (folder as i32, address as u64)) {
                Ok(()) => 0,
                Err(refusal) if refusal.may_lack_consent => libc::EPERM,
                Err(_) => libc::EBUSY,
            };
            std::process::exit(code)
        }
        _ => Err(Errno::INVAL.into()),
    }
}

/// The life of a tracer, in a process without threads. The first process exits with the `errno` of the attempt to attach.
fn trace(thread: Thread) -> io::Result<()> {
    block_signals();
    // SAFETY: no handler is installed. An ignored `SIGCHLD` would not tell of a tracee's stops.
    check(unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) } as _)?;
    process::setsid()?;
    process::chdir("/")?;
    close_range(0, u32::MAX)?;
    let (mut reader, mut writer) = io::pipe()?;
    if !go_on_as_sibling()? {
        drop(writer);
        let mut error = [0];
        reader.read_exact(&mut error)?;
        std::process::exit(error[0].into());
    }
    let attached = thread.seize();
    writer.write_all(&[attached.err().map_or(0, Errno::raw_os_error) as u8])?;
    attached?;
    tracees::serve(thread);
    Ok(())
}
