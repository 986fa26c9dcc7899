//! Requests that may take any time, and so get a thread: reading standard input, `fsync`, and running a command or a script.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};

use holdfast_sandbox::{Groups, Policy, Sandbox};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FlockOperation, MemfdFlags, flock, memfd_create};
use rustix::io::Errno;
use serde_bytes::ByteBuf;

use super::disk;
use super::script::Script;
use crate::wire::script::{Cue, Progress};
use crate::wire::{Answer, Reply};

const INPUT_CHUNK: usize = 1 << 20;

pub(super) struct Errands {
    wake: Arc<dyn Fn() + Send + Sync>,
    sender: Sender<(u32, Reply)>,
    finished: Receiver<(u32, Reply)>,
    scripts: Waiting,
    groups: Groups,
    policy: Arc<Policy>,
    /// The output of commands that had left something running when they ended. None if there has been no such command.
    background: Arc<Mutex<Option<Vec<File>>>>,
}

/// By rank, the scripts that wait for a cue.
#[derive(Clone, Default)]
struct Waiting(Arc<Mutex<HashMap<u32, Script>>>);

impl Waiting {
    fn take(&self, rank: u32) -> Option<Script> {
        self.0.lock().expect("a panic aborts").remove(&rank)
    }

    fn put_back(&self, rank: u32, script: Script, progress: Progress) -> Answer {
        if script.is_waiting() {
            self.0.lock().expect("a panic aborts").insert(rank, script);
        }
        Answer::Script(progress)
    }
}

impl Drop for Errands {
    fn drop(&mut self) {
        self.groups.kill_all();
    }
}

/// Looks at standard input, and leaves what is there.
pub(super) fn poll_input() -> Reply {
    let input = std::io::stdin();
    match poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&Timespec::default())) {
        Ok(1) => Ok(Answer::Done),
        _ => Err(Errno::AGAIN.raw_os_error()),
    }
}

impl Errands {
    pub fn new(policy: Policy, wake: impl Fn() + Send + Sync + 'static) -> Self {
        let (sender, finished) = channel();
        let (wake, policy) = (Arc::new(wake), Arc::new(policy));
        Self {
            wake,
            sender,
            finished,
            scripts: Waiting::default(),
            groups: Groups::default(),
            policy,
            background: Arc::default(),
        }
    }

    pub fn poll_finished(&mut self) -> Option<(u32, Reply)> {
        self.finished.try_recv().ok()
    }

    /// Input is read only on demand, so a job that never reads it leaves it to the script around the launcher.
    pub fn read_input(&self, rank: u32) {
        self.start(rank, || {
            let mut bytes = vec![0; INPUT_CHUNK];
            let length = loop {
                match std::io::stdin().read(&mut bytes) {
                    Err(error) if error.kind() == std::io::ErrorKind::Interrupted => {}
                    result => break result?,
                }
            };
            bytes.truncate(length);
            Ok(Answer::Bytes(bytes.into()))
        });
    }

    /// A large file may take minutes.
    pub fn persist(&self, rank: u32, file: std::io::Result<File>) {
        self.start(rank, || file?.sync_all().map(|()| Answer::Done));
    }

    pub fn run(&self, rank: u32, command: &[u8], folder: &[u8]) {
        let mut shell = Command::new("/bin/sh");
        shell.arg("-c").arg(OsStr::from_bytes(command)).current_dir(OsStr::from_bytes(folder));
        let (policy, groups, background) = (self.policy.clone(), self.groups.clone(), self.background.clone());
        self.start(rank, move || {
            Sandbox::surround(&mut shell, &policy)?;
            // Files rather than pipes, or a command that leaves something running would never be seen to end.
            let (stdout, stderr) = (unnamed_file()?, unnamed_file()?);
            shell.stdin(Stdio::null()).stdout(held(&stdout)?).stderr(held(&stderr)?);
            let status = groups.wait(&mut groups.spawn(&mut shell)?)?;
            drop(shell);
            // Ctrl-C or a shutdown may be stopping the launcher too. The rank must not hear of that as the command's result.
            if status.signal().is_some() {
                std::thread::sleep(std::time::Duration::from_secs(1));
            }
            let wait_status = status.into_raw();
            let answer = Answer::Ran { wait_status, stdout: contents(&stdout)?, stderr: contents(&stderr)? };
            for output in [stdout, stderr].into_iter().filter(is_held) {
                let mut background = background.lock().expect("a panic aborts");
                background.get_or_insert_default().retain(is_held);
                background.get_or_insert_default().push(output);
            }
            Ok(answer)
        });
    }

    /// Whether anything still has a command's stdout or stderr open, which is what `mpiexec` waits for. None if nothing ever had.
    pub fn has_background(&self) -> Option<bool> {
        self.background.lock().expect("a panic aborts").as_ref().map(|outputs| outputs.iter().any(is_held))
    }

    pub fn start_script(&self, rank: u32, command: std::io::Result<Command>) {
        let (scripts, groups, policy) = (self.scripts.clone(), self.groups.clone(), self.policy.clone());
        self.start(rank, move || {
            let mut command = command?;
            Sandbox::surround(&mut command, &policy)?;
            let (script, progress) = Script::start(command, rank == 0, groups)?;
            Ok(scripts.put_back(rank, script, progress))
        });
    }

    pub fn cue_script(&self, rank: u32, cue: Cue) {
        let scripts = self.scripts.clone();
        self.start(rank, move || {
            let mut script = scripts.take(rank).ok_or(Errno::SRCH)?;
            let progress = script.follow(&cue)?;
            Ok(scripts.put_back(rank, script, progress))
        });
    }

    fn start(&self, rank: u32, errand: impl FnOnce() -> std::io::Result<Answer> + Send + 'static) {
        let finish = {
            let (sender, wake) = (self.sender.clone(), self.wake.clone());
            move |result: std::io::Result<Answer>| {
                let reply = result.map_err(|error| error.raw_os_error().unwrap_or(Errno::IO.raw_os_error()));
                if sender.send((rank, reply)).is_ok() {
                    wake();
                }
            }
        };
        let finish_there = finish.clone();
        if let Err(error) = std::thread::Builder::new().spawn(move || finish_there(errand())) {
            finish(Err(error));
        }
    }
}

fn unnamed_file() -> std::io::Result<File> {
    Ok(memfd_create("command output", MemfdFlags::CLOEXEC)?.into())
}

/// Opens `file` again, with a lock that lasts until the last process has closed it.
fn held(file: &File) -> std::io::Result<File> {
    let held = File::options().write(true).open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
    flock(&held, FlockOperation::LockShared)?;
    Ok(held)
}

fn is_held(file: &File) -> bool {
    flock(file, FlockOperation::NonBlockingLockExclusive) == Err(Errno::WOULDBLOCK)
}

fn contents(file: &File) -> std::io::Result<ByteBuf> {
    Ok(disk::read(file, 0, file.metadata()?.len())?.into())
}
