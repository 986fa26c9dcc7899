//! Runs the program that makes a lookup, unseen by the rank's own.
//!
//! An `exec` would make a child's end raise `SIGCHLD`, so that program is a grandchild. The child between has the only
//! descriptors for it, and shares the caller's memory. The caller takes no signal meanwhile, so no snapshot finds any of this.

use holdfast_names::{Answer, PROGRAM, decode};
use libc::{c_char, c_int, c_void};
use rustix::io::{Errno, Result, retry_on_intr};
use rustix::net::{self, AddressFamily, Shutdown, SocketFlags, SocketType};
use rustix::process::Signal;
use std::ffi::{CStr, CString, OsStr};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::PathBuf;

use crate::interruptions::mask;
use crate::{files, kernel, loaded};

const STACK_BYTES: usize = 128 << 10;
/// The child shares this memory, and the caller waits until it has ended or executed a program.
const VFORK: c_int = libc::CLONE_VM | libc::CLONE_VFORK;

pub(super) fn ask(question: &[u8]) -> Result<Answer> {
    let folder =
        holdfast_rank::libraries_dir().unwrap_or_else(|| PathBuf::from(OsStr::from_bytes(&loaded::own_folder())));
    let path = CString::new(folder.join(PROGRAM).into_os_string().into_vec()).expect("made of C strings");
    // The job's library path may lead to a module, but also to libraries on which that program cannot run.
    ask_with(&path, &variables(&[b"LD_PRELOAD=", b"LD_AUDIT="]), question)
        .or_else(|_| ask_with(&path, &variables(&[b"LD_"]), question))
}

/// The process's own, but for those that begin so.
fn variables(left_out: &[&[u8]]) -> Vec<CString> {
    let all = std::env::vars_os().map(|(name, value)| [name, value].join(OsStr::new("=")).into_vec());
    all.filter(|it| !left_out.iter().any(|start| it.starts_with(start))).flat_map(CString::new).collect()
}

fn ask_with(path: &CStr, variables: &[CString], question: &[u8]) -> Result<Answer> {
    let variables = Vec::from_iter(variables.iter().map(|it| it.as_ptr()).chain([std::ptr::null()]));
    let blocked = mask(libc::SIG_BLOCK, !0);
    let bytes = holdfast_rank::during_lookup(|| {
        if holdfast_rank::valgrind::is_running() {
            return converse_under_valgrind(path, &variables, question);
        }
        let mut bytes = Err(Errno::CHILD);
        let child = clone(VFORK, &mut new_stack(), &mut || bytes = converse(path, &variables, question));
        child.and_then(collect).and(bytes)
    });
    mask(libc::SIG_SETMASK, blocked);
    decode(&bytes?).ok_or(Errno::PIPE)
}

/// Runs in the child, whose descriptors are copies.
fn converse(path: &CStr, variables: &[*const c_char], question: &[u8]) -> Result<Vec<u8>> {
    // SAFETY: the call takes no pointer. Before Linux 5.9 the copies stay, which does no harm.
    unsafe { kernel::retry(libc::SYS_close_range, [0, u32::MAX as usize, 0, 0, 0, 0]) }.ok();
    let (others, own) = net::socketpair(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::empty(), None)?;
    let mut failure = Ok(0);
    let program = clone(VFORK, &mut new_stack(), &mut || failure = execute(path, variables, [&others, &own]))?;
    drop(others);
    let bytes = failure.and_then(|_| exchange(&own, question));
    // The kernel does that itself if the rank ignores `SIGCHLD`.
    collect(program).ok();
    bytes
}

/// Valgrind lets no child share memory, and prints a report for one that ends by itself. So the caller converses, and kills it.
fn converse_under_valgrind(path: &CStr, variables: &[*const c_char], question: &[u8]) -> Result<Vec<u8>> {
    let (others, own) = net::socketpair(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::empty(), None)?;
    // The child could find the heap locked.
    let mut stack = new_stack();
    let child = clone(0, &mut new_stack(), &mut || {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL)).ok();
        clone(0, &mut stack, &mut || _ = execute(path, variables, [&others, &own])).and_then(collect).ok();
        net::shutdown(&others, Shutdown::Both).ok();
        loop {
            // SAFETY: the call takes no pointer.
            unsafe { kernel::call(libc::SYS_pause, [0; 6]) }.ok();
        }
    })?;
    drop(others);
    let bytes = exchange(&own, question);
    // SAFETY: likewise.
    unsafe { kernel::retry(libc::SYS_kill, [child as usize, libc::SIGKILL as usize, 0, 0, 0, 0]) }?;
    collect(child).and(bytes)
}

/// Becomes the program, with its end of the connection as its standard input.
fn execute(path: &CStr, variables: &[*const c_char], [programs, ranks]: [&OwnedFd; 2]) -> Result<usize> {
    let words = [path.as_ptr(), std::ptr::null()];
    // SAFETY: both lists are of C strings, and end with a null.
    unsafe {
        kernel::retry(libc::SYS_close, [ranks.as_raw_fd() as usize, 0, 0, 0, 0, 0]).ok();
        kernel::retry(libc::SYS_dup2, [programs.as_raw_fd() as usize, 0, 0, 0, 0, 0]).ok();
        kernel::retry(libc::SYS_execve, [words[0] as _, words.as_ptr() as _, variables.as_ptr() as _, 0, 0, 0])
    }
}

fn exchange(connection: &OwnedFd, question: &[u8]) -> Result<Vec<u8>> {
    let (mut bytes, mut piece) = (Vec::new(), [0; 4096]);
    let asked = files::write_all(connection, question).and(net::shutdown(connection, Shutdown::Write));
    while let Ok(count @ 1..) = retry_on_intr(|| rustix::io::read(connection, &mut piece)) {
        bytes.extend(&piece[..count]);
    }
    asked.map(|()| bytes)
}

fn new_stack() -> Vec<u128> {
    Vec::with_capacity(STACK_BYTES / size_of::<u128>())
}

/// Runs `body` in a child whose end raises no signal. The `flags` are none, or [`VFORK`].
fn clone(flags: c_int, stack: &mut Vec<u128>, mut body: &mut dyn FnMut()) -> Result<c_int> {
    unsafe extern "C" {
        /// ThreadSanitizer replaces it under its usual name, and takes every child for a copy.
        fn __clone(
            run: extern "C" fn(*mut c_void) -> c_int,
            top: *mut c_void,
            flags: c_int,
            body: *mut c_void,
            ...
        ) -> c_int;
    }
    extern "C" fn run(body: *mut c_void) -> c_int {
        // SAFETY: it is the pointer that is given below, and its owner waits or has its own copy.
        (unsafe { &mut *body.cast::<&mut dyn FnMut()>() })();
        0
    }
    let top = stack.spare_capacity_mut().as_mut_ptr_range().end;
    // SAFETY: the child has a stack of its own. If it shares the memory, it is the only one to act as this thread until the call returns.
    match unsafe { __clone(run, top.cast(), flags, (&raw mut body).cast()) } {
        -1 => Err(kernel::last_error()),
        child => Ok(child),
    }
}

fn collect(child: c_int) -> Result<()> {
    // SAFETY: the call is given no pointer.
    let wait = || unsafe { kernel::retry(libc::SYS_wait4, [child as usize, 0, libc::__WALL as usize, 0, 0, 0]) };
    retry_on_intr(wait).map(drop)
}
