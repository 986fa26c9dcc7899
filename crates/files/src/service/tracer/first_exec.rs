//! Gives a tracer to the first program of a rank or command. No filter picks that `execve`, since its starter waits for it.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;

use rustix::process::{self, PTracer, Pid};

use super::program::Linkage;
use super::thread::Thread;
use super::trace_if_needed;

/// A new process's way to a thread of its starter.
pub struct FirstExec {
    socket: UnixStream,
    starter: Pid,
}

impl FirstExec {
    /// None if the `program` is known to need no tracer. If it cannot have one, `may_go_on` is asked, with the reason.
    pub fn of(
        program: &Path,
        may_go_on: impl FnOnce(String) -> bool + Send + 'static,
    ) -> io::Result<Option<FirstExec>> {
        let (program, starter) = (program.to_owned(), process::getpid());
        if Linkage::of(Thread(starter.as_raw_pid()), libc::AT_FDCWD, &program) == Some(Linkage::Glibc) {
            return Ok(None);
        }
        let (mut ours, socket) = UnixStream::pair()?;
        std::thread::Builder::new().spawn(move || {
            let mut id = [0; 4];
            ours.read_exact(&mut id)?;
            let traced = trace_if_needed(Thread(i32::from_ne_bytes(id)), libc::AT_FDCWD, &program);
            ours.write_all(&[traced.err().is_none_or(|it| may_go_on(it.reason)).into()])
        })?;
        Ok(Some(FirstExec { socket, starter }))
    }

    /// For the new process, once it is in its sandbox. Only makes system calls.
    pub fn await_tracer(&self) -> io::Result<()> {
        // Only Yama knows this call.
        process::set_ptracer(PTracer::ProcessID(self.starter)).ok();
        let mut may_go_on = [0];
        (&self.socket).write_all(&process::getpid().as_raw_pid().to_ne_bytes())?;
        (&self.socket).read_exact(&mut may_go_on)?;
        if may_go_on == [1] { Ok(()) } else { Err(rustix::io::Errno::PERM.into()) }
    }
}
