//! Requests that may take any time, and so get a thread: reading standard input and running a command.

use std::ffi::OsStr;
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::Errno;
use serde_bytes::ByteBuf;

use super::disk;
use crate::wire::{Answer, Reply};

const INPUT_CHUNK: usize = 1 << 20;

pub(super) struct Errands {
    wake: Arc<dyn Fn() + Send + Sync>,
    sender: Sender<(u32, Reply)>,
    finished: Receiver<(u32, Reply)>,
}

impl Errands {
    pub fn new(wake: impl Fn() + Send + Sync + 'static) -> Self {
        let (sender, finished) = channel();
        Self { wake: Arc::new(wake), sender, finished }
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

    pub fn run(&self, rank: u32, command: &[u8], folder: &[u8]) {
        let mut shell = Command::new("/bin/sh");
        shell.arg("-c").arg(OsStr::from_bytes(command)).current_dir(OsStr::from_bytes(folder));
        self.start(rank, move || {
            // Files rather than pipes, or a command that leaves something running would never be seen to end.
            let (stdout, stderr) = (unnamed_file()?, unnamed_file()?);
            shell.stdin(Stdio::null()).stdout(stdout.try_clone()?).stderr(stderr.try_clone()?);
            let wait_status = shell.status()?.into_raw();
            Ok(Answer::Ran { wait_status, stdout: contents(&stdout)?, stderr: contents(&stderr)? })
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

fn contents(file: &File) -> std::io::Result<ByteBuf> {
    Ok(disk::read(file, 0, file.metadata()?.len())?.into())
}
