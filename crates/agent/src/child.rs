//! Starting a process without copying the agent.
//!
//! The standard library forks whenever the child has anything to prepare. A fork holds the lock on the agent's address
//! space, so the event loop stops at its next page fault for as long as the fork is kept waiting: seconds, on a busy host.

use holdfast_shm::tree::{Process, Tree, orphans_of, processes};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, WaitOptions, getpid, kill_process, waitid, waitpid};
use std::ffi::{CString, OsString, c_char, c_int, c_void};
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const STACK: usize = 256 << 10;

static STARTS: AtomicU64 = AtomicU64::new(0);

/// What to run.
pub struct Invocation {
    /// The program, which is sought on the `PATH` if it has no slash.
    pub path: PathBuf,
    /// The first is the program's name.
    pub arguments: Vec<OsString>,
    /// All of it: nothing is inherited.
    pub environment: Vec<(OsString, OsString)>,
}

impl From<Invocation> for Command {
    fn from(Invocation { path, arguments, environment }: Invocation) -> Command {
        let mut command = Command::new(path);
        command.arg0(&arguments[0]).args(&arguments[1..]).env_clear().envs(environment);
        command
    }
}

/// A process of ours, whose id stays taken until it has been seen to end.
#[derive(Clone)]
pub(crate) struct Child {
    pub pid: Pid,
    pub tree: Tree,
    status: Option<ExitStatus>,
}

impl Child {
    /// Runs `prepare` in the new process, which shares our memory until then. So it may only make system calls.
    pub fn spawn(invocation: Invocation, mut prepare: impl FnMut() -> io::Result<()>) -> io::Result<Child> {
        extern "C" fn run(begin: *mut c_void) -> c_int {
            // SAFETY: it points to `begin` below, whose thread stands still until this process has gone on or ended.
            unsafe { (*begin.cast::<&mut dyn FnMut()>())() };
            127
        }
        let Invocation { path, arguments, environment } = invocation;
        let text = |text: OsString| CString::new(text.into_vec());
        let setting = |(name, value)| text([name, value].join("=".as_ref()));
        let path = text(path.into())?;
        let arguments = arguments.into_iter().map(text).collect::<Result<Vec<_>, _>>()?;
        let environment = environment.into_iter().map(setting).collect::<Result<Vec<_>, _>>()?;
        let (argv, envp, mut failure) = (pointers(&arguments), pointers(&environment), None);
        let (serial, mut tree) = (STARTS.fetch_add(1, Relaxed), None);
        rustix::process::set_child_subreaper(Some(getpid()))?;
        if rustix::process::getrlimit(rustix::process::Resource::Locks).maximum.is_some() {
            return Err(io::Error::other("the agent has a limit on file locks; start it after `ulimit -x unlimited`"));
        }
        let mut begin: &mut dyn FnMut() = &mut || {
            let begun = Tree::begin(serial).map(|new| tree = Some(new));
            failure = begun.map_err(Into::into).and_then(|()| prepare()).err().or_else(|| {
                // SAFETY: both lists end with a null pointer, and their strings outlive the call.
                unsafe { libc::execvpe(path.as_ptr(), argv.as_ptr(), envp.as_ptr()) };
                Some(io::Error::last_os_error())
            });
        };
        // For a script without `#!`, the C library copies the arguments to the stack.
        let mut stack = Vec::<u128>::with_capacity(STACK / size_of::<u128>() + argv.len());
        let (top, flags) = (stack.spare_capacity_mut().as_mut_ptr_range().end, libc::CLONE_VM | libc::CLONE_VFORK);
        // SAFETY: the child has a stack of its own, and borrows the rest from this thread, which waits.
        let id = unsafe { libc::clone(run, top.cast(), flags | libc::SIGCHLD, (&raw mut begin).cast()) };
        let pid = Pid::from_raw(id.max(0)).ok_or_else(io::Error::last_os_error)?;
        let tree = failure.map_or_else(|| tree.ok_or_else(|| io::Error::other("it was killed at once")), Err);
        tree.map(|tree| Child { pid, tree, status: None }).inspect_err(|_| _ = waitpid(Some(pid), WaitOptions::empty()))
    }

    pub fn id(&self) -> u32 {
        self.pid.as_raw_nonzero().get() as u32
    }

    /// Whether a signal has stopped it.
    pub fn is_stopped(&self) -> bool {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        self.status.is_none() && matches!(waitid(WaitId::Pid(self.pid), options), Ok(Some(_)))
    }

    /// Whether it has exited rather than been killed, if it has ended. Its id stays taken.
    pub fn has_exited(&self) -> Option<bool> {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let ended = self.status.is_none().then(|| waitid(WaitId::Pid(self.pid), options))?.ok()??;
        Some(ended.exited())
    }

    /// How it ended, if it has.
    pub fn try_wait(&mut self) -> io::Result<Option<ExitStatus>> {
        if self.status.is_none() {
            let ended = waitpid(Some(self.pid), WaitOptions::NOHANG)?;
            self.status = ended.map(|(_, status)| ExitStatus::from_raw(status.as_raw()));
        }
        Ok(self.status)
    }
}

fn pointers(strings: &[CString]) -> Vec<*const c_char> {
    strings.iter().map(|string| string.as_ptr()).chain([std::ptr::null()]).collect()
}

/// Signals a child and all that it has started.
pub(crate) fn signal_group(child: &Child, signal: Signal) {
    let _ = rustix::process::kill_process_group(child.pid, signal);
}

/// One of its living processes that have become the agent's children.
pub(crate) fn orphan_in(tree: Tree) -> Option<Process> {
    tree.orphan(getpid().as_raw_pid())
}

/// Collects those that have ended, in any tree. The agent's own children are left to whoever has started them.
pub(crate) fn reap_orphans() {
    let all = orphans_of(getpid().as_raw_pid()).into_iter().filter_map(Process::read);
    for orphan in all.filter(|it| it.is_zombie && it.tree().is_some_and(|tree| tree.root() != it.id)) {
        Pid::from_raw(orphan.id).inspect(|pid| _ = waitpid(Some(*pid), WaitOptions::NOHANG));
    }
}

/// A process that has been killed, with all that it started.
pub(crate) struct Dying(Child);

impl Dying {
    pub fn kill(child: Child) -> Dying {
        signal_group(&child, Signal::KILL);
        Dying(child)
    }

    pub fn wait(self) -> io::Result<ExitStatus> {
        let ended = rustix::io::retry_on_intr(|| waitpid(Some(self.0.pid), WaitOptions::empty()))?;
        Ok(ExitStatus::from_raw(ended.expect("the call blocks").1.as_raw()))
    }

    pub fn try_wait(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok()?
    }

    pub fn is_gone(&mut self) -> bool {
        !matches!(self.0.try_wait(), Ok(None)) && (orphan_in(self.0.tree).is_none() || !self.kill_daemons())
    }

    /// Kills those that have left the process group, and would go on beside their own replay. False if it has reached none.
    fn kill_daemons(&self) -> bool {
        let living = processes().filter(|it| self.0.tree.has_living(it)).filter_map(|it| Pid::from_raw(it.id));
        living.filter(|pid| kill_process(*pid, Signal::KILL).is_ok()).count() > 0
    }
}
