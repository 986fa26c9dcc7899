//! Copies a command's stdout and stderr from pipes to the files that keep them.
//!
//! The command cannot have the files themselves: it would empty one by opening `/dev/stderr`. A waiter does the copying after
//! a `fork`, so that only makes system calls.

use std::borrow::Borrow;
use std::fs::File;
use std::io::{self, PipeReader, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::process::Command;
use std::sync::{Arc, Mutex};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Each pipe with its file, until the pipe's end. The file is [`super::background::is_held`] for so long.
pub(super) struct Capture<P = PipeReader, F = File>([Option<(P, F)>; 2]);
/// One that a thread copies.
pub(super) type Shared = Arc<Mutex<Capture<Arc<PipeReader>, Arc<File>>>>;

impl Capture {
    pub fn new(command: &mut Command, [stdout, stderr]: [File; 2]) -> io::Result<Capture> {
        let (out, errors) = (io::pipe()?, io::pipe()?);
        [&out.0, &errors.0].into_iter().try_for_each(|pipe| rustix::io::ioctl_fionbio(pipe, true))?;
        command.stdout(out.1).stderr(errors.1);
        Ok(Capture([Some((out.0, stdout)), Some((errors.0, stderr))]))
    }

    /// Of pipes that do not block.
    pub fn of(streams: [Option<(PipeReader, File)>; 2]) -> Capture {
        Capture(streams)
    }

    /// Gives `spare` for each that it has closed.
    pub fn descriptors<'a>(&'a self, spare: BorrowedFd<'a>) -> [[BorrowedFd<'a>; 2]; 2] {
        self.0.each_ref().map(|it| it.as_ref().map_or([spare; 2], |(pipe, file)| [pipe.as_fd(), file.as_fd()]))
    }

    /// Waits for output, for `also` to be readable, or for the `limit`, and copies. True if `also` is readable.
    pub fn wait(&mut self, also: Option<BorrowedFd>, limit: &Timespec) -> bool {
        let [stdout, stderr] = self.0.each_ref().map(|it| it.as_ref().map(|(pipe, _)| pipe.as_fd()));
        let is_ready = match also.or(stdout).or(stderr) {
            Some(first) => {
                let all = [first, stdout.unwrap_or(first), stderr.unwrap_or(first)];
                let mut watched = all.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
                poll(&mut watched, Some(limit)).is_ok() && !watched[0].revents().is_empty()
            }
            None => poll(&mut [], Some(limit)).is_err(),
        };
        self.copy();
        is_ready && also.is_some()
    }

    /// Has a thread copy until the pipes' ends.
    pub fn finish_on_thread(mut self) -> io::Result<()> {
        let finish = move || {
            while self.0.iter().any(Option::is_some) {
                self.wait(None, &Timespec { tv_sec: 60, tv_nsec: 0 });
            }
        };
        std::thread::Builder::new().spawn(finish).map(drop)
    }

    pub fn close(&mut self) {
        self.0 = [None, None];
    }

    /// For a command without a waiter: has a thread copy to `output`, until the pipes' ends. It takes no descriptors but
    /// the pipes, since a job may have hundreds of filters. So the files are not held until [`Capture::hold`].
    pub fn on_thread(self, output: &[Arc<File>; 2]) -> io::Result<Shared> {
        let pipes = self.0.map(|it| it.map(|(pipe, _)| Arc::new(pipe)));
        let shared = Arc::new(Mutex::new(Capture([0, 1].map(|it| Some((pipes[it].clone()?, output[it].clone()))))));
        // Another thread may copy too, and let go of a pipe.
        let mut pipes = Vec::from_iter(pipes.into_iter().enumerate().filter_map(|(index, it)| Some((index, it?))));
        let own = shared.clone();
        std::thread::Builder::new().spawn(move || {
            while !pipes.is_empty() {
                poll(&mut Vec::from_iter(pipes.iter().map(|(_, pipe)| PollFd::new(pipe, PollFlags::IN))), None).ok();
                let mut capture = own.lock().expect("a panic aborts");
                capture.copy();
                pipes.retain(|(index, _)| capture.0[*index].is_some());
            }
        })?;
        Ok(shared)
    }
}

impl Capture<Arc<PipeReader>, Arc<File>> {
    /// From now on, each file is `held` until its pipe's end.
    pub fn hold(&mut self, held: impl Fn(&File) -> io::Result<File>) -> io::Result<()> {
        self.0.iter_mut().flatten().try_for_each(|(_, file)| held(file).map(|held| *file = Arc::new(held)))
    }
}

impl<P: Borrow<PipeReader>, F: Borrow<File>> Capture<P, F> {
    /// Copies all that has been written so far. It does not keep up with a process that writes on.
    pub fn copy(&mut self) {
        let mut buffer = [0; 1 << 15];
        for stream in &mut self.0 {
            let Some((pipe, file)) = stream else { continue };
            let (mut pipe, mut file): (&PipeReader, &File) = ((*pipe).borrow(), (*file).borrow());
            // The last read finds the end, if that has come.
            let reads = rustix::io::ioctl_fionread(pipe).unwrap_or(0).div_ceil(buffer.len() as u64) + 1;
            let mut counts = (0..reads).map_while(|_| {
                let count = pipe.read(&mut buffer).ok()?;
                file.write_all(&buffer[..count]).ok();
                Some(count)
            });
            if counts.any(|count| count == 0) {
                *stream = None;
            }
        }
    }
}
