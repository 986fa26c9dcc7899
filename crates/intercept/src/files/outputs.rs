//! Files that a process has opened only for writing, or made anew, before it joined, such as logs. Those that are still open then become the job's,
//! until they are mapped for writing.

use holdfast_files::wire::{frame, script};
use libc::c_int;
use rustix::fs::{FileType, Mode, OFlags};
use rustix::io::Result;
use std::os::unix::ffi::OsStrExt;
use std::sync::Mutex;

use super::descriptors::Operation;
use super::names::NameOperation;
use super::{Files, borrowed};
use crate::Kind;

/// What has been written so far is recorded, so a longer file stays the machine's.
const RECORDED_MAX: u64 = 256 << 10;

/// Programs have few files open by then, and the lowest numbers are given out first.
const DESCRIPTORS_MAX: c_int = 256;

struct Opened {
    path: Vec<u8>,
    flags: c_int,
    id: Option<(u64, u64)>,
}

/// With their descriptors. Each may have been closed since.
static OPENED: Mutex<Vec<(c_int, Opened)>> = Mutex::new(Vec::new());

/// A descriptor with its path, flags, mode and position, and unless it only appends, the file's contents.
type Output = (c_int, Vec<u8>, c_int, u32, u64, Vec<u8>);

pub(super) fn decode(recorded: &[u8]) -> Vec<Output> {
    script::receive(recorded).unwrap_or_default()
}

fn only_appends(flags: c_int) -> bool {
    flags & (libc::O_APPEND | libc::O_RDWR) == libc::O_APPEND
}

/// The stores to a mapping would go on reaching the machine's file.
fn is_mapped(inode: u64) -> bool {
    let (maps, inode) = (std::fs::read("/proc/self/maps").unwrap_or_default(), inode.to_string());
    String::from_utf8_lossy(&maps).lines().any(|line| line.split_whitespace().nth(4) == Some(&inode))
}

fn id_of(descriptor: c_int) -> Option<(u64, u64)> {
    let status = borrowed(descriptor).and_then(rustix::fs::fstat).ok()?;
    FileType::from_raw_mode(status.st_mode).is_file().then_some((status.st_dev, status.st_ino))
}

pub(super) fn note(descriptor: c_int, path: Vec<u8>, flags: c_int) {
    let (mut opened, id) = (OPENED.lock().expect("a panic aborts"), id_of(descriptor));
    opened.retain(|(number, earlier)| (*number, earlier.id) != (descriptor, id));
    opened.push((descriptor, Opened { path, flags, id }));
}

fn examine(descriptor: c_int, Opened { path, flags, id }: Opened) -> Option<Output> {
    id.filter(|_| id == id_of(descriptor))?;
    // A duplicate, such as stdout, would no longer share its position.
    (0..DESCRIPTORS_MAX).all(|other| other == descriptor || id_of(other) != id).then_some(())?;
    let name = format!("/proc/self/fd/{descriptor}");
    // It may have been renamed or removed; or be what a replay has in its place.
    let last = |path: &[u8]| path.rsplit(|&byte| byte == b'/').next().map(<[u8]>::to_vec);
    let now = rustix::fs::readlink(&name, []).ok()?.into_bytes();
    (last(&now) == last(&path) || now.starts_with(b"/memfd:")).then_some(())?;
    let file = borrowed(descriptor).ok()?;
    let status = rustix::fs::fstat(file).ok().filter(|it| flags & libc::O_RDWR == 0 || !is_mapped(it.st_ino))?;
    let size = if only_appends(flags) { 0 } else { status.st_size as u64 };
    let mut bytes = vec![0; (size <= RECORDED_MAX).then_some(size)? as usize];
    rustix::io::pread(rustix::fs::open(name, OFlags::CLOEXEC, Mode::empty()).ok()?, &mut bytes[..], 0).ok()?;
    Some((descriptor, path, flags, status.st_mode & 0o777, rustix::fs::tell(file).ok()?, bytes))
}

impl Files {
    /// Their names and contents may hold a time or a process id, so a replay goes on with those of the first process.
    pub(super) fn adopt_outputs(&mut self) {
        let opened = std::mem::take(&mut *OPENED.lock().expect("a panic aborts"));
        if opened.is_empty() && !crate::early_files::has_opened() {
            return;
        }
        let is_open = |it: &Opened| it.id.is_some() && (0..DESCRIPTORS_MAX).any(|number| id_of(number) == it.id);
        let still_open = opened.into_iter().filter(|(_, it)| is_open(it));
        let outputs: Vec<_> = still_open.map(|(number, it)| examine(number, it)).collect();
        // Tells a replay that it need write none of them on its machine.
        holdfast_rank::outcome(Kind::EarlyOutputs as u8, || [outputs.iter().all(Option::is_some).into()]);
        let found = || frame(&Vec::from_iter(outputs.into_iter().flatten()));
        let recorded = holdfast_rank::outcome_bytes(Kind::AdoptedOutputs as u8, found);
        for output in decode(&recorded) {
            // The folder may be the machine's alone.
            self.adopt(output).ok();
        }
    }

    fn adopt(&mut self, (descriptor, path, flags, mode, position, bytes): Output) -> Result<()> {
        let flags = match flags & !libc::O_EXCL | libc::O_CREAT {
            flags if only_appends(flags) => flags & !libc::O_TRUNC,
            flags if flags & libc::O_APPEND != 0 => flags | libc::O_TRUNC,
            flags => flags,
        };
        let opened = self.at_launcher(&path, NameOperation::Open { flags, mode })? as c_int;
        self.descriptors[&opened].borrow_mut().is_adopted = true;
        // In the agent's folder it would be taken for a lost file.
        let local = rustix::fs::readlink(format!("/proc/self/fd/{descriptor}"), []).unwrap_or_default();
        if local.as_bytes().starts_with(holdfast_rank::scratch_dir().join("").as_os_str().as_bytes()) {
            rustix::fs::unlink(local).ok();
        }
        self.operate(opened, Operation::Write { from: vec![&bytes], at: None, flags: 0 })?;
        self.operate(opened, Operation::Seek { offset: position as i64, from: libc::SEEK_SET })?;
        if opened != descriptor {
            self.operate(
                opened,
                Operation::DuplicateTo { target: descriptor, close_on_exec: flags & libc::O_CLOEXEC != 0 },
            )?;
            self.operate(opened, Operation::Close)?;
        }
        Ok(())
    }
}
