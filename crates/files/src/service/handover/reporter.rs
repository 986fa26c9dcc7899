//! Tells a successor how far the write had got amid which a launcher was killed or stopped (journal/proof-or-refusal.md).
//!
//! The kernel moves an open file description's position in the very call that writes. While the launcher writes through one,
//! a duplicate of it lies in a socket. The reporter is a process with that socket's other end. It takes nothing out, and looks at
//! the position only once the launcher has ended or stands still. So a write costs no switch to another process.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::OFlags;
use rustix::io::retry_on_intr;
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
};
use serde::{Deserialize, Serialize};

use crate::service::disk;
use crate::service::paths::Place;
use crate::service::supervisor::close_range;
use crate::service::undo::notes::{all_checked, with_checksum};

/// This program is run with that argument, to call [`report_position`].
pub const REPORTER_ARGUMENT: &str = "report-position";
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };
/// A reporter that says nothing for so long has been lost with its launcher.
const PATIENCE: Duration = Duration::from_secs(10);
const REPORT_MAX: usize = 64;

#[derive(Serialize, Deserialize)]
struct Report {
    /// It counts the reports. None is in the last, when the launcher has ended.
    number: Option<u64>,
    position: u64,
}

fn path_of(records: &Path, id: u64) -> PathBuf {
    records.join(format!("position-{id:x}"))
}

/// A launcher's side.
pub(super) struct Reporter {
    pub id: u64,
    report: (File, PathBuf),
    sender: OwnedFd,
    receiver: OwnedFd,
    /// The descriptor whose duplicate lies in the socket, and how many have.
    shown: Option<RawFd>,
    count: u64,
}

impl Reporter {
    pub fn start(records: &Path) -> io::Result<Reporter> {
        let mut id = [0; 8];
        rustix::rand::getrandom(&mut id, rustix::rand::GetRandomFlags::empty())?;
        let id = u64::from_le_bytes(id);
        let (sender, receiver) =
            net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let path = path_of(records, id);
        let reporter =
            Reporter { id, report: (Place::of(&path)?.create()?, path), sender, receiver, shown: None, count: 0 };
        // The disk may be full later.
        reporter.report.0.write_all_at(&[0; REPORT_MAX], 0)?;
        let mut command = Command::new("/proc/self/exe");
        command.arg0("holdfast").arg(REPORTER_ARGUMENT).env_clear().current_dir("/").process_group(0);
        let mut child =
            command.stdin(reporter.receiver.try_clone()?).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        std::thread::Builder::new().spawn(move || child.wait())?;
        Ok(reporter)
    }

    /// Makes `file` the one whose position is reported. It must stay open until the next call of this or [`Self::withdraw`].
    pub fn show(&mut self, file: &File) -> io::Result<()> {
        if self.shown == Some(file.as_raw_fd()) {
            return Ok(());
        }
        self.withdraw();
        self.count += 1;
        let (mut space, both) =
            ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))], [file.as_fd(), self.report.0.as_fd()]);
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&both));
        let flags = SendFlags::NOSIGNAL | SendFlags::DONTWAIT;
        net::sendmsg(&self.sender, &[IoSlice::new(&self.count.to_le_bytes())], &mut control, flags)?;
        self.shown = Some(file.as_raw_fd());
        Ok(())
    }

    /// The duplicate would keep a closed file open, and pass for another process's.
    pub fn withdraw(&mut self) {
        if self.shown.take().is_some() {
            net::recv(&self.receiver, &mut [0; 8], RecvFlags::DONTWAIT).ok();
        }
    }
}

impl Drop for Reporter {
    fn drop(&mut self) {
        self.withdraw();
        std::fs::remove_file(&self.report.1).ok();
    }
}

/// The life of a reporter.
pub fn report_position() -> io::Result<()> {
    // Whatever kills or stops the launcher with its descendants must not find this process among them.
    #[expect(unsafe_code, reason = "no crate that is in use wraps this call")]
    // SAFETY: the process has one thread.
    if unsafe { libc::fork() } > 0 {
        return Ok(());
    }
    rustix::process::setsid().ok();
    close_range(3, u32::MAX).ok();
    let (stdin, mut last) = (io::stdin(), None);
    let socket = stdin.as_fd();
    let wait = |events, limit| retry_on_intr(|| poll(&mut [PollFd::new(&socket, events)], limit));
    for number in 0.. {
        wait(PollFlags::IN, None)?;
        if wait(PollFlags::RDHUP, Some(&LOOK_EVERY))? > 0 {
            break;
        }
        let mut count = [0; 8];
        let shown = net::recv(socket, &mut count, RecvFlags::PEEK | RecvFlags::DONTWAIT).ok().map(|_| count);
        if std::mem::replace(&mut last, shown) == shown {
            report(socket, Some(number)).ok();
        }
    }
    report(socket, None)
}

fn report(socket: BorrowedFd, number: Option<u64>) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0; 8])], &mut control, RecvFlags::PEEK | RecvFlags::DONTWAIT)?;
    let Some(RecvAncillaryMessage::ScmRights(mut both)) = control.drain().next() else { return Ok(()) };
    let Some((written, report)) = both.next().zip(both.next()) else { return Ok(()) };
    // This waits for a write that is under way.
    let position = rustix::fs::tell(written)?;
    File::from(report).write_all_at(&with_checksum(&Report { number, position }), 0)
}

/// The position that the reporter with this `id` finds. Its launcher must have ended, or be fenced.
pub(super) fn reported_position(records: &Path, id: u64) -> Option<u64> {
    let file = Place::of(&path_of(records, id)).and_then(|it| it.open_plain(OFlags::RDONLY)).ok()?;
    let (began, mut first) = (Instant::now(), None);
    while began.elapsed() < PATIENCE {
        match all_checked(&disk::read(&file, 0, REPORT_MAX as u64).ok()?).next() {
            Some(Report { number: None, position }) => return Some(position),
            // The next after the first may have been measured before the fence, too.
            Some(Report { number: Some(number), position }) if number > *first.get_or_insert(number) + 1 => {
                return Some(position);
            }
            _ => std::thread::sleep(Duration::from_millis(5)),
        }
    }
    None
}
