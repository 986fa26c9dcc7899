//! Puts a launcher in the background, once the pool has its job.

use std::fs::File;
use std::io::{self, IsTerminal, PipeWriter, Read, Write, pipe};
use std::process::ExitCode;

use anyhow::Result;
use rustix::fs::FileType;
use rustix::process::{Pid, WaitOptions, setsid, waitpid};
use rustix::stdio::{stderr, stdin, stdout};

use crate::console::print;

pub enum Side {
    /// The user's command, which is over.
    Foreground(ExitCode),
    Background(Foreground),
}

/// The user's command, which waits to hear the job's number.
pub struct Foreground(PipeWriter);

/// Whether keeping standard input would hold up the user: it is a terminal, or a socket that is stdout or stderr too.
fn is_input_awaited() -> bool {
    let id = |stream| rustix::fs::fstat(stream).ok().map(|it| (it.st_dev, it.st_ino));
    let is_socket = rustix::fs::fstat(stdin()).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_socket());
    stdin().is_terminal() || is_socket && [id(stdout()), id(stderr())].contains(&id(stdin()))
}

/// Splits this process in two. It must have no other thread yet.
pub fn split() -> Result<Side> {
    let (mut reader, writer) = pipe()?;
    // SAFETY: with only one thread, no lock is held and the child may do all that the parent could.
    let child = unsafe { libc::fork() };
    if child < 0 {
        return Err(io::Error::last_os_error().into());
    }
    let Some(child) = Pid::from_raw(child) else {
        setsid()?;
        if is_input_awaited() {
            rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
        }
        return Ok(Side::Background(Foreground(writer)));
    };
    drop(writer);
    let mut job = String::new();
    reader.read_to_string(&mut job)?;
    if job.is_empty() {
        // It has said why.
        waitpid(Some(child), WaitOptions::empty())?;
        return Ok(Side::Foreground(ExitCode::FAILURE));
    }
    print(job);
    Ok(Side::Foreground(ExitCode::SUCCESS))
}

impl Foreground {
    /// Lets go of the user's terminal or pipes, and has the command print the job's number and end.
    pub fn release(mut self, job: u32) -> io::Result<()> {
        let nowhere = File::options().write(true).open("/dev/null")?;
        rustix::stdio::dup2_stdout(&nowhere)?;
        rustix::stdio::dup2_stderr(&nowhere)?;
        self.0.write_all(job.to_string().as_bytes())
    }
}
