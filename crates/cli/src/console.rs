//! The terminal, which the job's output, our own lines and the live line share.

use std::fmt::Display;
use std::io::{self, IsTerminal};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex};

use holdfast_files::{sync_file, sync_path};
use holdfast_launcher::{Chunk, Retry, Sink};
use indicatif::{ProgressBar, ProgressStyle};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

/// The line at the bottom of a terminal, and whether there is room for it.
#[derive(Default)]
struct Screen {
    live: Option<ProgressBar>,
    /// The job has begun a line, perhaps a prompt, that the live line would wipe out.
    mid_line: bool,
}

static SCREEN: LazyLock<Mutex<Screen>> = LazyLock::new(Mutex::default);

/// Our stdout or stderr.
#[derive(Clone, Copy, PartialEq)]
pub enum Outlet {
    Stdout,
    Stderr,
}

impl Outlet {
    pub fn descriptor(self) -> BorrowedFd<'static> {
        if self == Outlet::Stdout { rustix::stdio::stdout() } else { rustix::stdio::stderr() }
    }

    /// The file behind it, if it is one.
    pub fn file(self) -> Option<PathBuf> {
        std::fs::read_link(format!("/proc/self/fd/{}", self.descriptor().as_raw_fd()))
            .ok()
            .filter(|path| path.is_file())
    }

    /// The shell has probably just made that file.
    pub fn sync_name(self) -> io::Result<()> {
        self.file().as_deref().and_then(Path::parent).map_or(Ok(()), sync_path)
    }

    /// Writes all of `bytes`, unbuffered, above the live line.
    pub fn write(self, bytes: &[u8], retry: Retry) -> io::Result<()> {
        self.write_by(bytes, |descriptor| write_all(descriptor, bytes, retry))
    }

    /// Makes room above the live line while `write` writes `bytes`.
    pub fn write_by<T>(self, bytes: &[u8], write: impl FnOnce(BorrowedFd) -> T) -> T {
        let descriptor = self.descriptor();
        if !descriptor.is_terminal() {
            return write(descriptor);
        }
        let mut screen = SCREEN.lock().expect("a panic aborts");
        screen.mid_line = bytes.last().map_or(screen.mid_line, |&last| last != b'\n');
        if screen.mid_line {
            screen.live.take().inspect(|live| live.finish_and_clear());
        }
        match &screen.live {
            Some(live) => live.suspend(|| write(descriptor)),
            None => write(descriptor),
        }
    }
}

/// Whoever shares the descriptor may have made it non-blocking.
pub fn write_all(descriptor: BorrowedFd, mut bytes: &[u8], retry: Retry) -> io::Result<()> {
    while !bytes.is_empty() {
        match rustix::io::write(descriptor, bytes) {
            Ok(written) => bytes = &bytes[written..],
            Err(Errno::AGAIN) => _ = poll(&mut [PollFd::new(&descriptor, PollFlags::OUT)], None),
            Err(Errno::INTR) => {}
            Err(error) => retry(error.into())?,
        }
    }
    Ok(())
}

impl Sink for Outlet {
    fn publish(&mut self, chunks: &[Chunk], retry: Retry) -> io::Result<()> {
        let written = self.write(&chunks.iter().map(|chunk| &chunk.bytes[..]).collect::<Vec<_>>().concat(), retry);
        // A job is not stopped for want of a place to complain.
        if *self == Outlet::Stderr { Ok(()) } else { written }
    }

    fn waits_for_storage(&self) -> bool {
        *self == Outlet::Stdout && self.file().is_some()
    }

    fn sync(&mut self) -> io::Result<()> {
        let synced = sync_file(self.descriptor()).and_then(|()| self.sync_name());
        if *self == Outlet::Stderr { Ok(()) } else { synced }
    }
}

/// Tells the user one line, on stderr.
pub fn say(line: impl Display) {
    Outlet::Stderr.write(format!("holdfast: {line}\n").as_bytes(), &mut Err).ok();
}

/// Prints a command's result. A reader that has seen enough is no error.
pub fn print(text: impl Display) {
    Outlet::Stdout.write(format!("{text}\n").as_bytes(), &mut Err).ok();
}

/// Shows the live line, if stderr is a terminal.
pub fn show_live(text: String) {
    let mut screen = SCREEN.lock().expect("a panic aborts");
    if !screen.mid_line {
        let style = || ProgressStyle::with_template("{wide_msg:.dim}").expect("a valid template");
        screen.live.get_or_insert_with(|| ProgressBar::no_length().with_style(style())).set_message(text);
    }
}

/// Takes the live line away.
pub fn hide_live() {
    SCREEN.lock().expect("a panic aborts").live.take().inspect(|live| live.finish_and_clear());
}

/// Lines up rows whose cells are separated by tabs.
pub fn table(rows: impl IntoIterator<Item = String>) -> String {
    let mut writer = tabwriter::TabWriter::new(Vec::new());
    rows.into_iter().try_for_each(|row| io::Write::write_all(&mut writer, (row + "\n").as_bytes())).expect("in memory");
    let text = writer.into_inner().expect("in memory");
    String::from_utf8_lossy(&text).lines().map(str::trim_end).collect::<Vec<_>>().join("\n")
}

/// The complaint itself, on one line and without the usage.
pub fn first_paragraph(error: &clap::Error) -> String {
    let text = error.to_string();
    let lines = text.trim_start_matches("error: ").lines().take_while(|line| !line.is_empty());
    lines.map(str::trim).collect::<Vec<_>>().join(" ")
}
