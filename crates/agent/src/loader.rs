//! Looks at a job's program with no more than the job's own rights.
//!
//! The dynamic loader runs a program's audit libraries even when it is only asked for a list. So it runs in the job's
//! sandbox, and what it prints is the job's word.

use holdfast_platform::{Environment, Inspector};
use holdfast_sandbox::{Access, Policy, Sandbox};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{MemfdFlags, Mode, OFlags, memfd_create};
use rustix::process::{PidfdFlags, Resource, Rlimit, Signal, getrlimit, pidfd_open, setrlimit};
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use crate::child::{Child, Dying, Invocation};

/// In seconds. Other jobs' ranks may be waiting to start.
const TIME_MAX: u32 = 60;
const OUTPUT_MAX: u64 = 1 << 20;

/// Reads files and runs the dynamic loader under a job's policy.
pub struct Loader {
    policy: Policy,
    folder: PathBuf,
}

impl Loader {
    /// For ranks that start in `folder`, which this machine need not have.
    pub fn new(policy: Policy, folder: &Path) -> Loader {
        let is_here = folder.canonicalize().is_ok_and(|it| it.is_dir() && policy.access(&it) > Access::Hidden);
        Loader { policy: policy.read_only(), folder: if is_here { folder.into() } else { "/".into() } }
    }
}

impl Inspector for Loader {
    fn folder(&self) -> &Path {
        &self.folder
    }

    fn open(&self, path: &Path) -> io::Result<File> {
        // What has been found is checked, and then just that is opened.
        let found = File::from(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?);
        let link = format!("/proc/self/fd/{}", found.as_raw_fd());
        let real = std::fs::read_link(&link)?;
        if self.policy.access(&real) == Access::Hidden {
            return Err(io::Error::other(format!("the job {}", self.policy.refusal(&real, Access::Read))));
        }
        if !found.metadata()?.is_file() || real.starts_with("/proc") {
            return Err(io::Error::other("it is no ordinary file"));
        }
        File::open(link)
    }

    fn run(&self, command: &[&OsStr], environment: &Environment) -> io::Result<(bool, Vec<u8>)> {
        let mut sandbox = Sandbox::new(&self.policy, &self.folder)?;
        let (nothing, mut output) =
            (File::open("/dev/null")?, File::from(memfd_create("libraries", MemfdFlags::CLOEXEC)?));
        let size_max = getrlimit(Resource::Fsize).maximum.unwrap_or(OUTPUT_MAX).min(OUTPUT_MAX);
        let invocation = Invocation {
            path: command[0].into(),
            arguments: command.iter().map(Into::into).collect(),
            environment: environment.clone().into_iter().collect(),
        };
        let child = Child::spawn(invocation, || {
            sandbox.enter()?;
            rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
            setrlimit(Resource::Fsize, Rlimit { current: Some(size_max), maximum: Some(size_max) })?;
            rustix::stdio::dup2_stdin(&nothing)?;
            rustix::stdio::dup2_stdout(&output)?;
            Ok(rustix::stdio::dup2_stderr(&nothing)?)
        })?;
        let has_ended = pidfd_open(child.pid, PidfdFlags::empty()).map(|process| {
            // Second by second, so that a machine which was frozen meanwhile does not give up.
            let second = Timespec { tv_sec: 1, tv_nsec: 0 };
            (0..TIME_MAX).any(|_| poll(&mut [PollFd::new(&process, PollFlags::IN)], Some(&second)) == Ok(1))
        });
        let status = Dying::kill(child).wait()?;
        if !has_ended? {
            return Err(io::Error::other(format!("it has not listed the program's libraries in {TIME_MAX} s")));
        }
        let mut listing = Vec::new();
        output.rewind().and_then(|()| output.take(OUTPUT_MAX).read_to_end(&mut listing))?;
        Ok((status.success(), listing))
    }
}
