//! Child processes and sockets, whose effects no replay can repeat or undo. `system`, and `popen` for writing,
//! are made safe; the rest is named.

use libc::{FILE, c_char, c_int, pid_t, posix_spawn_file_actions_t as Actions, posix_spawnattr_t as Attributes};
use std::ffi::CStr;

use crate::files;
use crate::kernel::{interpose, returned};

type Strings = *const *mut c_char;

fn child_notice(what: &str) -> String {
    format!(
        "started a child process ({what}). It runs on the rank's machine, and again on a replay; Holdfast does not \
         protect what it reads or writes. A command given to system() runs exactly once, in the launcher's directory"
    )
}

pub(crate) extern "C" fn before_fork() {
    files::before_child(|| child_notice("by fork"));
}

/// Runs `spawn` with files left to the kernel: its child calls libc while it still shares this process's memory.
///
/// # Safety
/// `name` must be a C string.
unsafe fn spawning<T>(name: *const c_char, spawn: impl FnOnce() -> T) -> T {
    // SAFETY: the caller says so.
    files::before_child(|| child_notice(&unsafe { CStr::from_ptr(name) }.to_string_lossy()));
    let _suspended = files::enter();
    spawn()
}

interpose! {
    fn system(command: *const c_char) -> c_int = |real| {
        let ran = (!command.is_null()).then(|| files::run(CStr::from_ptr(command).to_bytes()));
        ran.flatten().map_or_else(|| real(command), |status| returned(status) as c_int)
    };

    fn popen(command: *const c_char, mode: *const c_char) -> *mut FILE = |real| {
        let writes = CStr::from_ptr(mode).to_bytes().starts_with(b"w");
        let filter = writes.then(|| files::filters::open(CStr::from_ptr(command).to_bytes())).flatten();
        filter.unwrap_or_else(|| spawning(command, || real(command, mode)))
    };

    fn pclose(stream: *mut FILE) -> c_int =
        |real| files::filters::close(stream).map_or_else(|| real(stream), |status| returned(status) as c_int);

    fn posix_spawn(
        pid: *mut pid_t, path: *const c_char, actions: *const Actions, attributes: *const Attributes,
        arguments: Strings, environment: Strings
    ) -> c_int = |real| spawning(path, || real(pid, path, actions, attributes, arguments, environment));

    fn posix_spawnp(
        pid: *mut pid_t, name: *const c_char, actions: *const Actions, attributes: *const Attributes,
        arguments: Strings, environment: Strings
    ) -> c_int = |real| spawning(name, || real(pid, name, actions, attributes, arguments, environment));

    // Other files in /dev/shm start as the job's.
    fn shm_open(name: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int = |real| {
        if flags & (libc::O_ACCMODE | libc::O_CREAT) != libc::O_RDONLY {
            files::report(|| files::SHARED_MEMORY_NOTICE.into());
        }
        let _suspended = files::enter();
        real(name, flags, mode)
    };

    fn shm_unlink(name: *const c_char) -> c_int = |real| {
        let _suspended = files::enter();
        real(name)
    };

    // Not redirected, because libc opens sockets to look names up, or not, depending on the machine.
    fn socket(domain: c_int, kind: c_int, protocol: c_int) -> c_int = |real| {
        if matches!(domain, libc::AF_INET | libc::AF_INET6) {
            files::report(|| "opened a network socket; what passes through it is neither recorded nor replayed".into());
        }
        real(domain, kind, protocol)
    };
}
