//! The job's shell commands: those of `system`, and the filters that ranks write to by `popen`. Their calls block.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard};

use holdfast_sandbox::{Groups, Policy, Sandbox};
use rustix::fs::{FlockOperation, MemfdFlags, flock, memfd_create};
use rustix::io::Errno;
use serde_bytes::ByteBuf;

use super::disk;
use super::supervisor::{Event, Supervised, Supervisor, Terms};
use crate::wire::{Answer, Variables};

/// A rank, and its number for a filter.
type FilterKey = (u32, u64);

pub(super) struct Commands {
    pub policy: Policy,
    pub groups: Groups,
    filters: Mutex<HashMap<FilterKey, Running>>,
    /// The output of commands that had left something running when they ended. None if there has been no such command.
    background: Mutex<Option<Vec<File>>>,
}

pub(super) struct Running {
    child: Child,
    /// Files rather than pipes, or a command that leaves something running would never be seen to end.
    output: [File; 2],
    supervised: Option<Supervised>,
}

pub(super) fn shell(command: &[u8], folder: &[u8], variables: &Variables) -> Command {
    let mut shell = Command::new("/bin/sh");
    shell.arg("-c").arg(OsStr::from_bytes(command)).current_dir(OsStr::from_bytes(folder));
    for (name, value) in variables {
        match value {
            Some(value) => shell.env(OsStr::from_bytes(name), OsStr::from_bytes(value)),
            None => shell.env_remove(OsStr::from_bytes(name)),
        };
    }
    shell
}

impl Commands {
    pub fn new(policy: Policy) -> Commands {
        Commands { policy, groups: Groups::default(), filters: Mutex::default(), background: Mutex::default() }
    }

    pub fn spawn(&self, mut shell: Command, input: Stdio, terms: Option<Terms>) -> io::Result<Running> {
        Sandbox::surround(&mut shell, &self.policy)?;
        let output = [unnamed_file()?, unnamed_file()?];
        shell.stdin(input).stdout(held(&output[0])?).stderr(held(&output[1])?);
        let report = terms.as_ref().map(|terms| terms.report.clone());
        let (child, supervised) = self.spawn_supervised(shell, terms);
        if let Some(report) = report.filter(|_| supervised.is_none()) {
            child.iter().for_each(|_| report(Event::Unseen));
            report(Event::Ended);
        }
        Ok(Running { child: child?, output, supervised })
    }

    /// Starts `command`, which is in its sandbox. It has a supervisor if there are `terms`, or if it needs names made.
    pub fn spawn_supervised(
        &self,
        mut command: Command,
        terms: Option<Terms>,
    ) -> (io::Result<Child>, Option<Supervised>) {
        let making = self.policy.writable_homes().next().map(|_| self.policy.clone());
        let unlogged = || Some(Terms { report: Arc::new(drop), mark: (unnamed_file().ok()?, Vec::new()) });
        let terms = terms.or_else(|| making.as_ref().and_then(|_| unlogged()));
        let supervisor = terms.and_then(|terms| Supervisor::start(&mut command, terms).ok());
        let child = self.groups.spawn(&mut command);
        drop(command);
        (child, supervisor.and_then(|it| it.follow(making)))
    }

    /// Ends its input, and waits for it.
    pub fn finish(&self, Running { mut child, output, supervised }: Running) -> io::Result<Answer> {
        let status = self.groups.wait(&mut child)?;
        supervised.into_iter().for_each(Supervised::finish);
        // Ctrl-C or a shutdown may be stopping the launcher too. The rank must not hear of that as the command's result.
        if status.signal().is_some() {
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
        let (stdout, stderr) = (contents(&output[0])?, contents(&output[1])?);
        output.into_iter().filter(is_held).for_each(|output| self.add_background(output));
        Ok(Answer::Ran { wait_status: status.into_raw(), stdout, stderr })
    }

    pub fn open_filter(&self, key: FilterKey, shell: Command, terms: Option<Terms>) -> io::Result<()> {
        let running = self.spawn(shell, Stdio::piped(), terms)?;
        self.filters().insert(key, running);
        Ok(())
    }

    pub fn feed(&self, key: FilterKey, bytes: &[u8]) -> io::Result<()> {
        let mut running = self.filters().remove(&key).ok_or(Errno::SRCH)?;
        let written = running.child.stdin.as_mut().expect("it has a pipe").write_all(bytes);
        self.filters().insert(key, running);
        written
    }

    pub fn close_filter(&self, key: FilterKey) -> io::Result<Answer> {
        let running = self.filters().remove(&key).ok_or(Errno::SRCH)?;
        self.finish(running)
    }

    fn filters(&self) -> MutexGuard<'_, HashMap<FilterKey, Running>> {
        self.filters.lock().expect("a panic aborts")
    }

    /// Counts whatever writes to `pipe` as left running.
    pub fn await_end_of(&self, pipe: OwnedFd) -> io::Result<()> {
        let output = unnamed_file()?;
        let held = held(&output)?;
        rustix::io::ioctl_fionbio(&pipe, false)?;
        std::thread::Builder::new().spawn(move || {
            io::copy(&mut File::from(pipe), &mut io::sink()).ok();
            drop(held);
        })?;
        self.add_background(output);
        Ok(())
    }

    fn add_background(&self, output: File) {
        let mut background = self.background.lock().expect("a panic aborts");
        background.get_or_insert_default().retain(is_held);
        background.get_or_insert_default().push(output);
    }

    /// Whether anything still has a command's stdout or stderr open, which is what `mpiexec` waits for. None if nothing ever had.
    pub fn has_background(&self) -> Option<bool> {
        self.background.lock().expect("a panic aborts").as_ref().map(|outputs| outputs.iter().any(is_held))
    }
}

fn unnamed_file() -> io::Result<File> {
    Ok(memfd_create("command output", MemfdFlags::CLOEXEC)?.into())
}

/// Opens `file` again, with a lock that lasts until the last process has closed it.
fn held(file: &File) -> io::Result<File> {
    let held = File::options().write(true).open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
    flock(&held, FlockOperation::LockShared)?;
    Ok(held)
}

fn is_held(file: &File) -> bool {
    flock(file, FlockOperation::NonBlockingLockExclusive) == Err(Errno::WOULDBLOCK)
}

fn contents(file: &File) -> io::Result<ByteBuf> {
    Ok(disk::read(file, 0, file.metadata()?.len())?.into())
}
