//! Lets a file that a rank has written and closed be executed. Linux refuses that while any process has it open for writing,
//! as each fork of the launcher's does until it starts its command.

use std::collections::VecDeque;
use std::io::{PipeReader, PipeWriter};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{self, Mode, OFlags};

use crate::service::logging::starts_command;
use crate::service::other_openers::bars_lease;
use crate::wire::Request;
use crate::wire::script::Cue;

const CLOSED_MAX: usize = 64;
const FORK_TIME_MAX: Duration = Duration::from_secs(5);
/// A fork closes its descriptors one by one. A writer that stays for longer is another process.
const CLOSING_TIME_MAX: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct Executables {
    /// The last files that were written and closed since the last start of a process.
    closed: VecDeque<PathBuf>,
    /// Each fork has its write end for as long as it has those.
    pipe: Option<(PipeReader, PipeWriter)>,
}

fn wait_until(limit: Duration, is_met: impl Fn() -> bool) {
    let began = Instant::now();
    while !is_met() && began.elapsed() < limit {
        std::thread::sleep(Duration::from_micros(500));
    }
}

fn has_writer(path: &Path) -> bool {
    let Ok(file) = fs::open(path, OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()) else {
        return false;
    };
    bars_lease(&file.into(), libc::F_RDLCK) == Some(true)
}

impl Executables {
    pub fn note_closed(&mut self, path: impl FnOnce() -> PathBuf) {
        if self.pipe.is_some() {
            self.closed.truncate(CLOSED_MAX - 1);
            self.closed.push_front(path());
        }
    }

    /// If `request` starts a process that may execute one, waits for the forks that are under way.
    pub fn before(&mut self, request: &Request) {
        let forks = starts_command(request) || matches!(request, Request::Script(Cue::Start));
        if !forks && !matches!(request, Request::BeforeChild) {
            return;
        }
        // One that is gone may have been renamed.
        let may_run = |path: &PathBuf| path.metadata().map_or(true, |it| it.is_file() && it.mode() & 0o111 != 0);
        let closed = Vec::from_iter(self.closed.drain(..).filter(may_run));
        if closed.is_empty() && (!forks || self.pipe.is_some()) {
            return;
        }
        if let Some((reader, writer)) = std::mem::replace(&mut self.pipe, std::io::pipe().ok()) {
            drop(writer);
            let are_over = || poll(&mut [PollFd::new(&reader, PollFlags::IN)], Some(&Default::default())) == Ok(1);
            wait_until(FORK_TIME_MAX, are_over);
            wait_until(CLOSING_TIME_MAX, || !closed.iter().any(|path| has_writer(path)));
        }
    }
}
