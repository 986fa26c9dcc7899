//! What a rank's machine runs before the MPI program. A shell script is handed to the launcher, and a tool is passed over.

use holdfast_files::client::Client;
use holdfast_files::wire::script::{Cue, Invocation, Reached, SOCKET_VARIABLE, Setting};
use holdfast_files::wire::{frame, script};
use holdfast_rank::World;
use rustix::fs::{Mode, OFlags};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::ffi::{CString, OsStr};
use std::io::Write;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use crate::files::{self, Launcher};
use crate::stand_in::IGNORED;
use crate::{loaded, staged};

pub(crate) const SHELLS: [&str; 11] =
    ["sh", "dash", "bash", "ksh", "ksh93", "mksh", "zsh", "csh", "bsd-csh", "tcsh", "perl"];
/// These only start their command, and touch no file.
const HARMLESS: [&str; 9] = ["env", "nice", "ionice", "chrt", "taskset", "numactl", "stdbuf", "setarch", "timeout"];
/// These watch their command, which does not need them once it runs.
const TOOLS: [&str; 9] = ["time", "flock", "gdb", "gdbserver", "strace", "ltrace", "perf", "valgrind", "valgrind.bin"];

/// The largest program that passes through the launcher, and the most for all ranks together.
const KEPT_MAX: u64 = 64 << 20;
const ALL_KEPT_MAX: u64 = 2 << 30;

/// A file with the name of the first tool or script that runs on this machine without joining.
fn first_wrapper() -> PathBuf {
    files::joining::folder().join("wrapper")
}

/// Whether the user lets scripts and other wrappers run beside the rank, and be lost with it.
pub(crate) fn are_unprotected() -> bool {
    std::env::var_os("HOLDFAST_SCRIPTS").is_some_and(|place| place == "machine")
}

/// Whether a process that is not seen to be the MPI program leaves the rank's place to a later one. If the rank
/// `is_new`, this never returns in a script's shell.
pub(crate) fn is_passed_over(is_new: bool) -> bool {
    let path = std::env::current_exe().unwrap_or_default();
    let name = &*path.file_name().unwrap_or_default().to_string_lossy();
    let (is_shell, is_first) = (SHELLS.contains(&name), !first_wrapper().exists());
    if is_shell && is_new && is_first && !are_unprotected() {
        hand_to_launcher();
    }
    let is_named = TOOLS.contains(&name) || is_new && are_unprotected() && (is_shell || !is_first);
    is_named.then(|| files::joining::write_file(&first_wrapper(), OFlags::EXCL, name.as_bytes()));
    is_named || HARMLESS.contains(&name)
}

/// Tells the user, now that the process has joined, of what runs on this machine without.
pub(crate) fn report() {
    if let Ok(name) = std::fs::read_to_string(first_wrapper()) {
        files::report(|| {
            format!(
                "was started by {name}, which runs on the rank's machine. Files that it and its other children write \
                 are not protected, and what it does around or after the program is lost if the rank is restored. \
                 A shell script runs exactly once, at the launcher, unless HOLDFAST_SCRIPTS=machine"
            )
        });
    }
}

/// The setting that the script gave the program, if this process is what [`meet`] made of the shell.
pub(crate) fn setting() -> Option<Setting> {
    // Valgrind's launcher leaves it to the program.
    let is_valgrind = || std::env::current_exe().is_ok_and(|path| path.file_stem().is_some_and(|it| it == "valgrind"));
    script::receive(&holdfast_rank::caller_state()?[..]).ok().filter(|_| !is_valgrind())
}

fn hand_to_launcher() -> ! {
    let (World { rank, size }, mut client) = (holdfast_rank::attach_until_exec(), Client::new(Launcher));
    let is_replay = holdfast_rank::may_be_repeating();
    let progress = client.cue(Cue::Start).unwrap_or_else(|error| {
        holdfast_rank::abort(1, &format!("the launcher cannot run the script of rank {rank}: {error}"))
    });
    std::io::stdout().write_all(&progress.stdout).and_then(|()| std::io::stdout().flush()).ok();
    std::io::stderr().write_all(&progress.stderr).ok();
    match progress.reached {
        Reached::Program(mut invocation, mut setting) => {
            use_staged_files(&mut invocation);
            if let Some(program) = read_program(&mut client, &invocation.executable, size) {
                setting.is_kept = true;
                use_copy_if_changed(&mut invocation, &program, is_replay).unwrap_or_else(|error| {
                    holdfast_rank::abort(1, &format!("rank {rank} cannot make a copy of its program: {error}"))
                });
            }
            holdfast_rank::marked::chdir(&setting.folder[..]).ok();
            // For the files that the program makes before it joins.
            setting.masks.map(|(mask, _)| rustix::process::umask(rustix::fs::Mode::from_bits_truncate(mask)));
            holdfast_rank::prepare_exec(frame(&setting));
            let (error, path) = (exec(&invocation), OsStr::from_bytes(&invocation.executable).display());
            let advice = "the program must be at the same path on every machine, or named by --stage-also";
            holdfast_rank::abort(1, &format!("rank {rank} cannot start {path} on its machine: {error}; {advice}"))
        }
        Reached::End { code: 0 } => holdfast_rank::abort(
            1,
            &format!("rank {rank} ended without calling MPI_Init; Holdfast runs MPI programs that are built for MPICH"),
        ),
        Reached::End { code } => {
            holdfast_rank::abort(code, &format!("the script of rank {rank} exited with code {code} before MPI_Init"))
        }
        Reached::Transferred(_) => unreachable!("nothing was read or written"),
    }
}

/// The program as the launcher has it, which on a replay is as it first was. None if it is installed, staged or too
/// large, or if a copy might not find its libraries.
fn read_program(client: &mut Client<Launcher>, path: &[u8], ranks: u32) -> Option<Vec<u8>> {
    let is_wanted = files::installed::is_jobs(path) && !staged::is_staged(path);
    let handle = is_wanted.then(|| client.open(path, libc::O_RDONLY as u32, 0).ok()).flatten()?;
    let size = client.status(handle).ok().map(|status| status.size);
    let bytes = size.filter(|size| *size <= KEPT_MAX.min(ALL_KEPT_MAX / u64::from(ranks))).and_then(|size| {
        let mut bytes = vec![0; size as usize];
        (client.read(handle, 0, &mut bytes) == Ok(bytes.len())).then_some(bytes)
    });
    client.close(handle);
    bytes.filter(|bytes| !bytes.windows(7).any(|window| matches!(window, b"$ORIGIN" | b"{ORIGIN")))
}

/// The user may have rebuilt or deleted the program since the rank's first process started.
fn use_copy_if_changed(invocation: &mut Invocation, program: &[u8], is_replay: bool) -> std::io::Result<()> {
    let path = Path::new(OsStr::from_bytes(&invocation.executable));
    if std::fs::read(path).map_or(is_replay, |local| local != program) {
        let folder = holdfast_rank::scratch_dir().join("program");
        let copy = folder.join(path.file_name().unwrap_or_default());
        std::fs::create_dir(folder)?;
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::CLOEXEC;
        files::write_all(holdfast_rank::open(&copy, flags, Mode::RWXU)?, program)?;
        invocation.executable = copy.into_os_string().into_vec().into();
    }
    Ok(())
}

/// Under `--stage`, the program and its libraries are in a folder of the agent's.
fn use_staged_files(invocation: &mut Invocation) {
    let Some(folder) = std::env::var_os("HOLDFAST_STAGED") else { return };
    let name = Path::new(OsStr::from_bytes(&invocation.executable)).file_name().unwrap_or_default();
    let staged = Path::new(&folder).join(name);
    if staged.is_file() {
        invocation.executable = staged.into_os_string().into_vec().into();
    }
    const SEARCH: &[u8] = b"LD_LIBRARY_PATH=";
    for variable in invocation.environment.iter_mut().filter(|it| it.starts_with(SEARCH)) {
        *variable =
            [SEARCH, folder.as_bytes(), b":", holdfast_rank::STAGED_PATH.as_bytes(), b":", &variable[SEARCH.len()..]]
                .concat()
                .into();
    }
}

fn exec(invocation: &Invocation) -> std::io::Error {
    let maximum = getrlimit(Resource::Stack).maximum;
    let current = [invocation.stack_limit, maximum].into_iter().flatten().min();
    setrlimit(Resource::Stack, Rlimit { current, maximum }).ok();
    let text = |bytes: &[u8]| CString::new(bytes).expect("made of C strings");
    let variables = invocation.environment.iter().filter(|it| !it.starts_with(SOCKET_VARIABLE.as_bytes()));
    let (ignored, variables): (Vec<_>, Vec<_>) = variables.partition(|it| it.starts_with(IGNORED));
    for signal in ignored.into_iter().filter_map(|it| it.last()) {
        // SAFETY: ignoring a signal has no preconditions.
        unsafe { libc::signal((*signal).into(), libc::SIG_IGN) };
    }
    let environment: Vec<_> =
        variables.into_iter().map(|it| text(&with_own_libraries(it, &invocation.libraries))).collect();
    let arguments: Vec<_> = invocation.arguments.iter().map(|it| text(it)).collect();
    let list = |all: &[CString]| -> Vec<_> { all.iter().map(|it| it.as_ptr()).chain([std::ptr::null()]).collect() };
    // SAFETY: both lists are of C strings that outlive the call, and end with a null.
    unsafe {
        libc::execve(text(&invocation.executable).as_ptr(), list(&arguments).as_ptr(), list(&environment).as_ptr())
    };
    std::io::Error::last_os_error()
}

/// One of the loader's variables, with this machine's folder of Holdfast's libraries in place of the launcher's.
fn with_own_libraries(variable: &[u8], launchers: &[u8]) -> Vec<u8> {
    if variable.starts_with(b"LD_") { with_own_folder(variable, launchers) } else { variable.to_vec() }
}

fn with_own_folder(variable: &[u8], launchers: &[u8]) -> Vec<u8> {
    let found = variable.windows(launchers.len().max(1)).position(|window| window == launchers);
    match found {
        Some(at) => {
            [&variable[..at], &loaded::own_folder(), &with_own_folder(&variable[at + launchers.len()..], launchers)]
                .concat()
        }
        None => variable.to_vec(),
    }
}
