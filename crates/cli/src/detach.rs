//! Puts a launcher in the background, once the pool has its job.

use std::fs::File;
use std::io::{self, PipeWriter, Read, Write, pipe};
use std::process::ExitCode;

use anyhow::Result;
use rustix::process::{Pid, WaitOptions, setsid, waitpid};

use crate::console::print;

pub enum Side {
    /// The user's command, which is over.
    Foreground(ExitCode),
    Background(Foreground),
}

/// The user's command, which waits to hear the job's number.
pub struct Foreground(PipeWriter);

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
        // A file is the job's input, and holds up nobody.
        if !std::fs::metadata("/proc/self/fd/0").is_ok_and(|input| input.is_file()) {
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
