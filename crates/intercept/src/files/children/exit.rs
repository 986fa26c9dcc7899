//! What becomes of the children that a rank leaves running.
//!
//! As under `mpiexec` they outlive it, and the agent waits while any has its stdout or stderr. But a guard cannot outlive the
//! rank, and on a machine without the job's directory only the rank would find what they have written.

use libc::{c_char, pid_t};
use rustix::fs::{Access, FileType, Mode, OFlags};
use std::collections::BTreeMap;
use std::ffi::CStr;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use super::destination::Destination;
use super::inheritance;
use super::monitor::{Left, Monitor};
use super::{Child, backlog, decoy, has_real_children, has_started, say, starts, unwatched, with_children};
use crate::files::descriptors::on_placeholder;
use crate::files::order::enter_out_of_turn;
use crate::files::{Files, enter, is_entered};

const BETWEEN_LOOKS: Duration = Duration::from_millis(50);
/// Children that end within this time have all their output passed on by the rank.
const GRACE: Duration = Duration::from_secs(2);
const UNSAID: Duration = Duration::from_secs(5);
/// For what cannot outlive the rank, and may be a daemon.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq)]
enum End {
    Success,
    /// With another code than 0, before `MPI_Finalize`.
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
    let is_program = holdfast_rank::marked::access(path, Access::EXEC_OK).is_ok()
        && holdfast_rank::marked::stat(path).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file());
    drop(files);
    if is_program {
        if !leave(End::Exec) {
            holdfast_rank::abort(1, "a rank executes another program, and must cut off a child process");
        }
        enter().iter_mut().for_each(|files| files.client.settle_all());
    }
}

fn leave(end: End) -> bool {
    let ends_well = end != End::Failure;
    if is_entered() || !has_started() {
        return true;
    }
    // Not amid another thread's call, which may be passing their writes on.
    let files = enter_out_of_turn();
    let mut all = with_children(|children| {
        children.transcript = None;
        std::mem::take(&mut children.all)
    });
    drop(files);
    let updates = Vec::from_iter(all.iter_mut().flat_map(|child| child.updates.drain(..)));
    all.retain(|child| child.monitor.is_some());
    if end != End::Exec {
        all.iter().for_each(restore_streams);
    }
    let ids = Vec::from_iter(monitors(&mut all).map(|monitor| monitor.pid));
    let is_whole = !ends_well || await_children(&mut all, &ids, end);
    let mut open = Vec::new();
    if ends_well {
        enter_out_of_turn().inspect(|_| super::loans::close_all(false));
        unwatched::close_all();
        decoy::check();
        updates.iter().for_each(|update| update.check());
        for Child { monitor, destinations, .. } in &mut all {
            let pipes = monitor.iter_mut().flat_map(Monitor::dismiss);
            open.extend(pipes.map(|(index, left)| (left, destinations[index].clone())));
        }
    }
    all.iter_mut().for_each(Child::pass_on_output);
    all.iter().filter(|_| ends_well).for_each(Child::check_refusals);
    ends_well.then(backlog::check_none_left);
    // The monitors may still be on their stacks.
    std::mem::forget(all);
    let is_whole = is_whole && (open.is_empty() || enter().is_some_and(|mut files| hand_over(&mut files, open)));
    if !(ends_well && is_whole) {
        starts::kill_left_running(&ids);
    }
    crate::supervisor::before_exit();
    is_whole
}

/// Takes back the streams that the program has since led into a child, such as `tee`, for what the exit has yet to print.
fn restore_streams(child: &Child) {
    let pipes = with_children(|children| children.pipes.clone());
    let leads_to_child = |number: &_| inheritance::pipe_at(*number).is_some_and(|pipe| pipes.contains(&pipe));
    for destination in &child.destinations {
        if let Some(number) = destination.stream().filter(leads_to_child)
            && let Ok(stream) = destination.open_stream()
        {
            on_placeholder(libc::SYS_dup3, [stream.as_raw_fd(), number, 0]).ok();
        }
    }
}

fn monitors(all: &mut [Child]) -> impl Iterator<Item = &mut Monitor> {
    all.iter_mut().flat_map(|child| &mut child.monitor)
}

fn await_children(all: &mut [Child], ids: &[pid_t], end: End) -> bool {
    let (pipes, has_handled_ends) = with_children(|children| (children.pipes.clone(), children.has_handled_ends));
    let scratch = holdfast_rank::scratch_dir();
    let lacks_directory =
        rustix::process::getcwd([]).is_ok_and(|it| it.as_bytes().starts_with(scratch.as_os_str().as_bytes()));
    let mut missing = BTreeMap::new();
    if end == End::Exec
        && !(monitors(all).any(Monitor::is_guarding) || lacks_directory || misses_file(all, &mut missing))
    {
        return true;
    }
    // A child may wait for the next program to close such a one.
    let keeps_channel = inheritance::close_channels(&pipes, end == End::Exec);
    let now = || Duration::from_nanos(starts::nanoseconds(rustix::time::ClockId::Monotonic));
    let (began, mut is_said) = (now(), false);
    loop {
        let has_printers = monitors(all).any(Monitor::has_printers)
            || has_handled_ends && has_real_children() && starts::has_printing_child(ids);
        if !has_printers && !starts::has_left_running(ids) && !misses_file(all, &mut missing) {
            return true;
        }
        let (waited, is_guarded) = (now() - began, monitors(all).any(Monitor::is_guarding));
        if waited > GRACE && !(is_guarded || lacks_directory || misses_file(all, &mut missing)) {
            say(
                "holdfast: a rank has ended, and leaves a child process running. The job waits while that has its stdout or stderr\n",
            );
            return true;
        }
        if waited > PATIENCE && (!has_printers || keeps_channel) {
            let why = match (is_guarded, lacks_directory) {
                (true, _) => "a replay has run it again",
                (_, true) => "its machine lacks the job's directory",
                _ => "only that can write one of its files",
            };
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

/// Whether a child may still write to a file that this machine lacks, or a script's pipe, so that only the rank can pass that on.
/// The launcher is asked about each only once, and `missing` has the answers by the child's key and the file's index.
fn misses_file(all: &mut [Child], missing: &mut BTreeMap<(u64, usize), bool>) -> bool {
    Monitor::empty_pipes(monitors(all));
    let is_missing = |destination: &Destination| {
        let Some(mut files) = enter() else { return false };
        destination
            .name(&mut files)
            .map_or(true, |name| name.is_some_and(|name| holdfast_rank::marked::stat(name).is_err()))
    };
    all.iter_mut().any(|Child { key, monitor, destinations, .. }| {
        destinations.iter().enumerate().any(|(index, destination)| {
            destination.stream().is_none()
                && monitor.as_mut().is_some_and(|it| it.progress(index).1 && !it.holds_file(index))
                && *missing.entry((*key, index)).or_insert_with(|| is_missing(destination))
        })
    })
}

/// Has `cat` empty each pipe from now on, since a monitor would keep the rank's memory.
fn hand_over(files: &mut Files, open: Vec<(Left, Destination)>) -> bool {
    if open.iter().any(|(_, destination)| destination.stream().is_none()) {
        // A replay that lacks this request stops, rather than write the same bytes again.
        files.report("has left a child process that may write to its files. That is not protected from now on".into());
        files.client.settle_all();
    }
    let start = |(Left { pipe, file }, destination): (Left, Destination)| {
        let append = |name| holdfast_rank::open(name, OFlags::WRONLY | OFlags::APPEND | OFlags::CLOEXEC, Mode::empty());
        let output = match file {
            Some(file) => file.map(Some),
            None if destination.stream().is_some() => destination.open_stream().map(Some),
            None => destination.name(files).and_then(|it| it.map(append).transpose()),
        };
        let started = output.and_then(|output| Ok((pipe?, output))).map_err(Into::into).and_then(|(pipe, output)| {
            let output = output.map_or_else(Stdio::null, Stdio::from);
            Command::new("/bin/cat").env_clear().stdin(pipe).stdout(output).stderr(Stdio::null()).spawn()
        });
        let complain = |error: &_| {
            say(&format!("holdfast: a child process's further output to {} is lost: {error}\n", destination.shown()))
        };
        started.inspect_err(complain).is_ok()
    };
    inheritance::with_all_closed_on_exec(|| open.into_iter().all(start))
}
