//! Debuggers and profilers that a script starts. The script runs at the launcher, so they would watch the
//! [stand-in](crate::stand_in) and report on nothing of the program.

use holdfast_files::wire::script::{Invocation, SOCKET_VARIABLE};
use std::ffi::c_char;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;

use crate::preloading;

/// Valgrind's command, with [`SEPARATOR`] between the words.
const VALGRIND_COMMAND: &str = "HOLDFAST_VALGRIND";
const SEPARATOR: u8 = 0x1f;

/// A stand-in under Valgrind starts again without it, lest it print a report, and keeps its command for the rank.
pub(crate) fn leave_valgrind(arguments: *const *const c_char) {
    let is_set = |name| std::env::var_os(name).is_some();
    if !holdfast_rank::valgrind::is_running() || !is_set(SOCKET_VARIABLE) || is_set(VALGRIND_COMMAND) {
        return;
    }
    // Valgrind shows the program's in `/proc/self`.
    let [line, environment] = ["cmdline", "environ"].map(|name| read("thread-self", name));
    let path = environment.split(|byte| *byte == 0).find_map(|it| it.strip_prefix(b"VALGRIND_LAUNCHER="));
    let words = line.strip_suffix(b"\0").unwrap_or_default().split(|byte| *byte == 0);
    let command = Vec::from_iter(path.into_iter().chain(words.skip(1))).join(&SEPARATOR);
    preloading::start_again(arguments, &[(VALGRIND_COMMAND, &command)]);
}

/// Has the rank start the program under Valgrind, if the script has.
pub(crate) fn add_valgrind(invocation: &mut Invocation) {
    if let Some(command) = std::env::var_os(VALGRIND_COMMAND) {
        let words = command.into_vec();
        invocation.arguments = words.split(|byte| *byte == SEPARATOR).map(|word| word.to_vec().into()).collect();
        invocation.executable = invocation.arguments[0].clone();
    }
}

/// Ends the stand-in if another process of its script traces it or counts its events.
pub(crate) fn refuse_watchers() {
    let is_in_script = |process: &String| {
        read(process, "environ").split(|byte| *byte == 0).any(|it| it.starts_with(SOCKET_VARIABLE.as_bytes()))
    };
    let counts_events = |process: &String| {
        let descriptors = std::fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten().flatten();
        descriptors.flat_map(|it| it.path().read_link()).any(|it| it == Path::new("anon_inode:[perf_event]"))
    };
    let ancestors = std::iter::successors(field("self", "PPid:"), |process| field(process, "PPid:"));
    let tracer = field("self", "TracerPid:").filter(is_in_script);
    if let Some(tool) = tracer.or_else(|| ancestors.take_while(is_in_script).find(counts_events)) {
        let name = field(&tool, "Name:").unwrap_or_default();
        eprintln!(
            "holdfast: {name} in a script runs at the launcher, and would not see the program; put it straight after \
             the options of `holdfast run`, or set HOLDFAST_SCRIPTS=machine"
        );
        // SAFETY: it has no preconditions.
        unsafe { libc::_exit(1) }
    }
}

fn read(process: &str, name: &str) -> Vec<u8> {
    std::fs::read(format!("/proc/{process}/{name}")).unwrap_or_default()
}

fn field(process: &str, name: &str) -> Option<String> {
    let status = read(process, "status");
    String::from_utf8_lossy(&status).lines().find_map(|line| Some(line.strip_prefix(name)?.trim().into()))
}
