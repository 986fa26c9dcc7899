//! What becomes of the children that a rank leaves running.
//!
//! As under `mpiexec` they outlive it, and the agent waits while any has its stdout or stderr. But a guard cannot outlive the
//! rank, and on a machine without the job's directory only the rank would find what they have written.

use libc::{c_char, pid_t};
use rustix::fs::{Access, FileType, Mode, OFlags};
use std::ffi::CStr;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use super::inheritance::{self, Destination};
use super::monitor::{Left, Monitor};
use super::{Child, decoy, has_real_children, has_started, say, starts, unwatched, with_children};
use crate::files::descriptors::on_placeholder;
use crate::files::names::shown;
use crate::files::order::enter_out_of_turn;
use crate::files::{Files, borrowed, enter, is_entered};

const BETWEEN_LOOKS: Duration = Duration::from_millis(50);
/// Children that end within this time have all their output passed on by the rank.
const GRACE: Duration = Duration::from_secs(2);
const UNSAID: Duration = Duration::from_secs(5);
/// For what cannot outlive the rank, and may be a daemon.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq)]
enum End {
    Success,
    Failure,
    /// The process goes on as another program, with the descriptors that stay open.
    Exec,
}

/// Passes on what is left of the children's output. False if a rank that `ends_well` must cut some of them off.
pub(in crate::files) fn finish(ends_well: bool) -> bool {
    leave(if ends_well { End::Success } else { End::Failure })
}

/// Likewise for a rank that is done with MPI, and becomes the program at `path`.
///
/// # Safety
/// That must be null or a C string.
pub(crate) unsafe fn before_exec(path: *const c_char) {
    if path.is_null() || is_entered() || !has_started() || !holdfast_rank::is_finalized() {
        return;
    }
    // SAFETY: the caller says so.
    let (path, files) = (unsafe { CStr::from_ptr(path) }, enter_out_of_turn());
    // A search of `PATH` tries names in vain, and the program may go on if all fail.
    let is_program = rustix::fs::access(path, Access::EXEC_OK).is_ok()
        && rustix::fs::stat(path).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file());
    drop(files);
    if is_program && has_lost_stream() {
        say("holdfast: a rank has led its stdout or stderr into a child process. Its children's output is lost\n");
    } else if is_program {
        if !leave(End::Exec) {
            holdfast_rank::abort(1, "a rank executes another program, and must cut off a child process");
        }
        enter().iter_mut().for_each(|files| files.client.settle_all());
    }
}

/// Whether a descriptor to which children's output is passed on now leads to a child, which would get its own output back.
fn has_lost_stream() -> bool {
    let (streams, pipes) = with_children(|children| {
        let destinations = children.all.iter().filter(|it| it.monitor.is_some()).flat_map(|it| &it.destinations);
        (Vec::from_iter(destinations.filter_map(Destination::stream)), children.pipes.clone())
    });
    streams.into_iter().filter_map(inheritance::pipe_at).any(|pipe| pipes.contains(&pipe))
}

fn leave(end: End) -> bool {
    let ends_well = end != End::Failure;
    if is_entered() || !has_started() {
        return true;
    }
    let mut all = with_children(|children| {
        children.transcript = None;
        std::mem::take(&mut children.all)
    });
    let updates = Vec::from_iter(all.iter_mut().flat_map(|child| child.updates.drain(..)));
    all.retain(|child| child.monitor.is_some());
    if end != End::Exec {
        all.iter_mut().for_each(restore_streams);
    }
    let is_whole = !ends_well || await_children(&mut all, end);
    let mut open = Vec::new();
    if ends_well {
        unwatched::close_all();
        decoy::check();
        updates.iter().for_each(|update| update.check());
        for Child { monitor, destinations, .. } in &mut all {
            let pipes = monitor.iter_mut().flat_map(Monitor::dismiss);
            open.extend(pipes.map(|(index, left)| (left, destinations[index].clone())));
        }
    }
    all.iter_mut().for_each(Child::pass_on_output);
    // The monitors may still be on their stacks.
    std::mem::forget(all);
    is_whole && (open.is_empty() || enter().is_some_and(|mut files| hand_over(&mut files, open)))
}

/// Takes back the streams that the program has since led into a child, such as `tee`, whose own output is due there.
fn restore_streams(Child { monitor, destinations, .. }: &mut Child) {
    let pipes = with_children(|children| children.pipes.clone());
    let leads_to_child = |number: &_| inheritance::pipe_at(*number).is_some_and(|pipe| pipes.contains(&pipe));
    for (index, destination) in destinations.iter().enumerate() {
        if let Some(number) = destination.stream().filter(leads_to_child)
            && let Some(stream) = monitor.as_mut().and_then(|it| it.reopen(index))
        {
            on_placeholder(libc::SYS_dup3, [stream.as_raw_fd(), number, 0]).ok();
        }
    }
}

fn await_children(all: &mut [Child], end: End) -> bool {
    let misses_file = all.iter_mut().any(misses_file);
    let mut monitors = Vec::from_iter(all.iter_mut().flat_map(|child| &mut child.monitor));
    let ids: Vec<pid_t> = monitors.iter().map(|monitor| monitor.pid).collect();
    let (pipes, has_handled_ends) = with_children(|children| (children.pipes.clone(), children.has_handled_ends));
    let scratch = holdfast_rank::scratch_dir();
    let lacks_directory =
        rustix::process::getcwd([]).is_ok_and(|it| it.as_bytes().starts_with(scratch.as_os_str().as_bytes()));
    let is_guarded = monitors.iter_mut().any(|monitor| monitor.is_guarding());
    if end == End::Exec && !(is_guarded || lacks_directory || misses_file) {
        return true;
    }
    inheritance::close_channels(&pipes, end == End::Exec);
    let now = || Duration::from_nanos(starts::nanoseconds(rustix::time::ClockId::Monotonic));
    let (began, mut is_said) = (now(), false);
    loop {
        let has_printers = monitors.iter_mut().any(|monitor| monitor.has_printers())
            || has_handled_ends && has_real_children() && starts::has_printing_child(&ids);
        if !has_printers && !starts::has_left_running(&ids) {
            return true;
        }
        let (waited, is_guarded) = (now() - began, monitors.iter_mut().any(|monitor| monitor.is_guarding()));
        let is_needed = is_guarded || lacks_directory || misses_file && has_printers;
        if waited > GRACE && !is_needed {
            say(
                "holdfast: a rank has ended, and leaves a child process running. The job waits while that has its stdout or stderr\n",
            );
            return true;
        }
        if waited > PATIENCE && !has_printers {
            let why = if is_guarded { "a replay has run it again" } else { "its machine lacks the job's directory" };
            say(&format!(
                "holdfast: a child process cannot outlive its rank, since {why}. It is killed now, and its work may be missing\n"
            ));
            return false;
        }
        if waited > UNSAID && !std::mem::replace(&mut is_said, true) {
            // Not by a request, since timing decides this.
            say("holdfast: a rank has ended, and waits for a child process that it has left running\n");
        }
        // A child that has closed its streams is most often about to end.
        let pause = (waited / 4).clamp(Duration::from_micros(200), BETWEEN_LOOKS);
        let _ = rustix::thread::nanosleep(&pause.try_into().expect("it is short"));
    }
}

/// Whether the child may still write to a file that this machine lacks, so that only the rank can pass that on.
fn misses_file(Child { monitor, destinations, .. }: &mut Child) -> bool {
    let _files = enter_out_of_turn();
    let is_missing = |it: &Destination| it.path().is_some_and(|path| rustix::fs::stat(path).is_err());
    (0..destinations.len())
        .any(|index| monitor.as_mut().is_some_and(|it| it.progress(index).1) && is_missing(&destinations[index]))
}

/// Has `cat` empty each pipe from now on, since a monitor would keep the rank's memory.
fn hand_over(files: &mut Files, open: Vec<(Left, Destination)>) -> bool {
    if open.iter().any(|(_, destination)| destination.stream().is_none()) {
        // A replay that lacks this request stops, rather than write the same bytes again.
        files.report("has left a child process that may write to its files. That is not protected from now on".into());
        files.client.settle_all();
    }
    let start = |(Left { pipe, file }, destination): (Left, Destination)| {
        let output = match destination.stream() {
            Some(number) => borrowed(number).and_then(|stream| rustix::io::fcntl_dupfd_cloexec(stream, 3)).ok(),
            None => destination.path().and_then(|path| {
                let flags = OFlags::WRONLY | OFlags::APPEND | OFlags::CLOEXEC;
                let is_named = |error: &_| *error != rustix::io::Errno::ISDIR;
                let name = files.launchers_name(path);
                let file = file.unwrap_or_else(|| holdfast_rank::open(name, flags, Mode::empty()));
                if let Some(error) = file.as_ref().err().copied().filter(is_named) {
                    say(&format!("holdfast: a child process cannot write to {} any more: {error}\n", shown(path)));
                }
                file.ok()
            }),
        };
        let mut cat = Command::new("/bin/cat");
        cat.env_clear().stdout(output.map_or_else(Stdio::null, Stdio::from)).stderr(Stdio::null());
        let started = pipe.map_err(Into::into).and_then(|pipe| cat.stdin(pipe).spawn());
        started
            .inspect_err(|error| say(&format!("holdfast: a child process's further output is lost: {error}\n")))
            .is_ok()
    };
    inheritance::with_all_closed_on_exec(|| open.into_iter().all(start))
}
