//! Files that a process has opened for writing before it joined, such as logs and databases. Those that are still open then
//! become the job's, until they are mapped for writing.
//!
//! A small one that the process has written alone is written again at the launcher. Any other is opened there as it is, if
//! that is the same file; or is copied there, if the process has made it and the launcher has none of that name.

use holdfast_files::wire::{Handle, Lock, LockFamily, LockMode, Request, Timestamp, frame, script};
use libc::c_int;
use rustix::fs::{FileType, FlockOperation, Mode, OFlags, Stat};
use rustix::io::{Errno, FdFlags, Result};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::Mutex;

use super::descriptors::Operation;
use super::names::{NameOperation, shown};
use super::places::{Place, is_within, last_part};
use super::{Files, borrowed, early};
use crate::Kind;

/// What has been written so far is recorded, unless it is longer.
const RECORDED_MAX: u64 = 256 << 10;
const PIECE: u64 = 1 << 20;

/// Programs have few files open by then, and the lowest numbers are given out first.
pub(super) const DESCRIPTORS_MAX: c_int = 256;

/// How a file has become the job's.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Adopted {
    /// All that it held was the rank's own work.
    Own,
    /// Other ranks may be changing it too.
    Common,
}

/// As the file was last opened.
#[derive(Serialize, Deserialize)]
pub(super) struct Opened {
    pub path: Vec<u8>,
    pub flags: c_int,
    /// The process has made or emptied it.
    pub is_new: bool,
    pub is_in_workspace: bool,
}

/// By device and inode. Each may have been closed since.
static OPENED: Mutex<BTreeMap<(u64, u64), Opened>> = Mutex::new(BTreeMap::new());

/// Those that it has emptied, or made exclusively, and so takes for its own.
static EMPTIED: Mutex<BTreeSet<(u64, u64)>> = Mutex::new(BTreeSet::new());

/// A file that is open as the process joins.
#[derive(Serialize, Deserialize)]
pub(super) struct Output {
    pub opened: Opened,
    pub modified: Timestamp,
    /// They are duplicates. Each is true if an `exec` closes it.
    descriptors: Vec<(c_int, bool)>,
    mode: u32,
    position: u64,
    size: u64,
    bytes: Option<Vec<u8>>,
    locks: Vec<Lock>,
}

impl Output {
    fn is_written_again(&self) -> bool {
        self.opened.is_in_workspace && early::is_output(self.opened.flags) && self.bytes.is_some()
    }

    fn on_machine(&self) -> Result<Stat> {
        borrowed(self.descriptors[0].0).and_then(rustix::fs::fstat)
    }
}

/// Those that an earlier process of the rank has handed over, from its two records.
pub(super) fn adopted(open: &[u8], verdicts: &[u8]) -> impl Iterator<Item = Output> + use<> {
    let outputs: Vec<Output> = script::receive(open).unwrap_or_default();
    outputs.into_iter().zip(verdicts.to_vec()).filter_map(|(output, verdict)| (verdict == 1).then_some(output))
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

fn modified(status: &Stat) -> Timestamp {
    (status.st_mtime, status.st_mtime_nsec as i64)
}

pub(super) fn note(descriptor: c_int, mut opened: Opened) {
    let Some(id) = id_of(descriptor) else { return };
    if opened.flags & (libc::O_TRUNC | libc::O_EXCL) != 0 {
        EMPTIED.lock().expect("a panic aborts").insert(id);
    }
    let mut all = OPENED.lock().expect("a panic aborts");
    opened.is_new |= all.get(&id).is_some_and(|earlier| earlier.is_new && earlier.path == opened.path);
    all.insert(id, opened);
}

fn flags_of(descriptor: c_int) -> Result<OFlags> {
    borrowed(descriptor).and_then(rustix::fs::fcntl_getfl)
}

/// Duplicates share their flags, and this one means nothing to a file.
fn are_duplicates(descriptors: &[c_int]) -> Result<bool> {
    let (first, flags) = (borrowed(descriptors[0])?, flags_of(descriptors[0])?);
    let all_have = |flags| descriptors.iter().all(|it| flags_of(*it) == Ok(flags));
    let were_alike = all_have(flags);
    rustix::fs::fcntl_setfl(first, flags ^ OFlags::NONBLOCK)?;
    let are_alike = all_have(flags ^ OFlags::NONBLOCK);
    rustix::fs::fcntl_setfl(first, flags).map(|()| were_alike && are_alike)
}

/// From a line such as `lock: 1: FLOCK ADVISORY WRITE 359 00:13:11691 0 EOF`.
fn lock_in(line: &str) -> Option<Lock> {
    let ["lock:", _, family, _, mode, _, _, start, last] = Vec::from_iter(line.split_whitespace())[..] else {
        return None;
    };
    let family = match family {
        "FLOCK" => LockFamily::Flock,
        "POSIX" => LockFamily::Process,
        "OFDLCK" => LockFamily::Description,
        _ => return None,
    };
    let mode = if mode == "WRITE" { LockMode::Exclusive } else { LockMode::Shared };
    Some(Lock { family, mode, start: start.parse().ok()?, end: last.parse().map_or(u64::MAX, |last: u64| last + 1) })
}

fn open_to_read(descriptor: c_int) -> Result<OwnedFd> {
    holdfast_rank::open(format!("/proc/self/fd/{descriptor}"), OFlags::CLOEXEC, Mode::empty())
}

fn examine(descriptors: &[c_int], opened: Opened) -> Option<Output> {
    let (first, flags) = (descriptors[0], opened.flags);
    (are_duplicates(descriptors).ok()? && (flags_of(first).ok()?.bits() as c_int ^ flags) & libc::O_ACCMODE == 0)
        .then_some(())?;
    // It may have been renamed or removed; or be what a replay has in its place.
    let now = path_of(first)?;
    (last_part(&now) == last_part(&opened.path) || now.starts_with(b"/memfd:")).then_some(())?;
    let file = borrowed(first).ok()?;
    let status = rustix::fs::fstat(file).ok().filter(|it| flags & libc::O_RDWR == 0 || !is_mapped(it.st_ino))?;
    let locks = std::fs::read_to_string(format!("/proc/self/fdinfo/{first}")).unwrap_or_default();
    let size = if only_appends(flags) { 0 } else { status.st_size as u64 };
    let mut bytes =
        (size <= RECORDED_MAX && (opened.is_new || early::is_output(flags))).then(|| vec![0; size as usize]);
    if let Some(bytes) = &mut bytes {
        // Closing another descriptor would release its locks.
        let other = (flags & libc::O_RDWR == 0).then(|| open_to_read(first)).transpose().ok()?;
        rustix::io::pread(other.as_ref().map_or(file, std::os::fd::AsFd::as_fd), &mut bytes[..], 0).ok()?;
    }
    let closes = |it| borrowed(it).and_then(rustix::io::fcntl_getfd).is_ok_and(|it| it.contains(FdFlags::CLOEXEC));
    Some(Output {
        opened,
        modified: modified(&status),
        descriptors: descriptors.iter().map(|it| (*it, closes(*it))).collect(),
        mode: status.st_mode & 0o777,
        position: rustix::fs::tell(file).ok()?,
        size,
        bytes,
        locks: locks.lines().filter_map(lock_in).collect(),
    })
}

/// Those that can be handed over. Also whether they include all in the workspace that a replay could leave unwritten.
fn still_open(mut opened: BTreeMap<(u64, u64), Opened>) -> (Vec<Output>, bool) {
    let ids = Vec::from_iter((0..DESCRIPTORS_MAX).filter_map(|number| Some((number, id_of(number)?))));
    let (mut outputs, mut is_complete, mut has_others) = (Vec::new(), true, early::has_child());
    for (_, id) in ids.iter().filter(|(number, _)| flags_of(*number).is_ok_and(|it| it.bits() & 3 != 0)) {
        let Some(opened) = opened.remove(id) else { continue };
        let descriptors = Vec::from_iter(ids.iter().filter(|it| it.1 == *id).map(|it| it.0));
        let is_needed = may_be_left_unwritten(&opened);
        let output = examine(&descriptors, opened);
        (is_complete, has_others) = (is_complete && (output.is_some() || !is_needed), has_others || output.is_none());
        outputs.extend(output);
    }
    // A child, or a mapped index such as SQLite's, would go on using the machine's file, which lags behind the job's.
    let stays = |it: &mut Output| has_others && !(it.is_written_again() && it.descriptors.len() == 1);
    is_complete &= outputs.extract_if(.., stays).filter(|it| may_be_left_unwritten(&it.opened)).count() == 0;
    (outputs, is_complete)
}

fn path_of(descriptor: c_int) -> Option<Vec<u8>> {
    Some(rustix::fs::readlink(format!("/proc/self/fd/{descriptor}"), []).ok()?.into_bytes())
}

/// The machine's files of which a copy would do, by descriptor, path and inode. Through any other, ranks may tell each other things.
fn staying() -> Vec<(c_int, Vec<u8>, u64)> {
    let emptied = EMPTIED.lock().expect("a panic aborts");
    let ids = Vec::from_iter((0..DESCRIPTORS_MAX).filter_map(|number| Some((number, id_of(number)?))));
    let only_writes = |number| flags_of(number).is_ok_and(|it| it & OFlags::ACCMODE == OFlags::WRONLY);
    let is_own = |id: &(u64, u64)| emptied.contains(id) || ids.iter().all(|it| it.1 != *id || only_writes(it.0));
    let has_name = |number| borrowed(number).and_then(rustix::fs::fstat).is_ok_and(|it| it.st_nlink > 0);
    let own = ids.iter().filter(|(number, id)| is_own(id) && has_name(*number));
    // No other process can make a file in this one's scratch folder.
    let scratch = holdfast_rank::scratch_dir();
    let outside = |number| path_of(number).filter(|path| !is_within(path, scratch.as_os_str().as_bytes()));
    own.filter_map(|(number, id)| Some((*number, outside(*number)?, id.1))).collect()
}

fn may_be_left_unwritten(opened: &Opened) -> bool {
    opened.is_in_workspace && (opened.is_new || early::is_output(opened.flags))
}

impl Files {
    /// Their names and contents may hold a time or a process id, so a replay goes on with those of the first process.
    pub(super) fn adopt_outputs(&mut self) {
        let opened = std::mem::take(&mut *OPENED.lock().expect("a panic aborts"));
        if opened.is_empty() && !crate::early_files::has_opened() {
            return;
        }
        let open = holdfast_rank::outcome_bytes(Kind::OpenOutputs as u8, || frame(&still_open(opened)));
        let (outputs, is_complete): (Vec<Output>, bool) = script::receive(&open[..]).expect("it was recorded so");
        let found = Vec::from_iter(outputs.iter().map(|it| (!it.is_written_again()).then(|| self.find(it))));
        let live = || found.iter().map(|it| it.is_none_or(|it| it.is_ok_and(|it| it.is_usable)).into()).collect();
        let verdicts = holdfast_rank::outcome_bytes(Kind::AdoptedOutputs as u8, live);
        let stays =
            outputs.iter().zip(&verdicts).any(|(it, verdict)| *verdict == 0 && may_be_left_unwritten(&it.opened));
        // Tells a replay that it need write none of them on its machine.
        holdfast_rank::outcome(Kind::EarlyOutputs as u8, || [(is_complete && !stays).into()]);
        for ((output, found), verdict) in outputs.iter().zip(found).zip(verdicts) {
            let adopted = match found {
                // The folder may be the machine's alone.
                None => self.write_again(output).or(Ok(())),
                Some(Ok(found)) if verdict == 1 => self.take_over(output, found),
                Some(found) => Ok(_ = found.map(|it| self.operate(it.descriptor, Operation::Close))),
            };
            if let Err(error) = adopted {
                let (rank, name) = (self.rank, shown(&output.opened.path));
                holdfast_rank::abort(1, &format!("rank {rank} cannot hand {name} over to the launcher: {error}"));
            }
        }
        self.find_local_files();
    }

    /// Has checkpoints hold the files that stay, if the launcher lacks them: no other machine may have them either.
    fn find_local_files(&mut self) {
        let staying = holdfast_rank::outcome_bytes(Kind::MachineFile as u8, || frame(&staying()));
        let mut staying: Vec<(c_int, Vec<u8>, u64)> = script::receive(&staying[..]).expect("it was recorded so");
        staying.retain(|(_, path, inode)| {
            self.places.of(path) == Place::Job
                && !self.client.status_at(path, true).is_ok_and(|it| it.id.inode == *inode)
        });
        // A replay's may have other names.
        holdfast_rank::set_local_files(staying.iter().filter_map(|it| path_of(it.0)).collect());
    }

    fn write_again(&mut self, output: &Output) -> Result<()> {
        let flags = match output.opened.flags & !libc::O_EXCL | libc::O_CREAT {
            flags if only_appends(flags) => flags & !libc::O_TRUNC,
            flags if flags & libc::O_APPEND != 0 => flags | libc::O_TRUNC,
            flags => flags,
        };
        let opened = self.at_launcher(&output.opened.path, NameOperation::Open { flags, mode: output.mode })? as c_int;
        let from = Vec::from_iter(output.bytes.as_deref());
        self.operate(opened, Operation::Write { from, at: None, flags: 0 })?;
        self.put_in_place(output, opened, Adopted::Own)
    }

    /// Opens the launcher's file of that name.
    fn find(&mut self, output: &Output) -> Result<Found> {
        // A network file system may not have had the writes yet.
        borrowed(output.descriptors[0].0).and_then(rustix::fs::fdatasync).ok();
        let (Opened { path, flags, is_new, is_in_workspace }, before) = (&output.opened, output.on_machine());
        let flags = flags & !(libc::O_CREAT | libc::O_EXCL | libc::O_TRUNC | libc::O_APPEND);
        let (opened, is_made) = match self.at_launcher(path, NameOperation::Open { flags, mode: 0 }) {
            Err(Errno::NOENT) if *is_new && *is_in_workspace => {
                let flags = flags | libc::O_CREAT | libc::O_EXCL;
                (self.at_launcher(path, NameOperation::Open { flags, mode: output.mode }), true)
            }
            opened => (opened, false),
        };
        let descriptor = opened? as c_int;
        let handle = self.handle_of(descriptor).ok_or(Errno::BADF)?;
        let status = self.client.status(handle)?;
        // Machines that were made from one image have the same inodes. Another rank may be writing meanwhile.
        let is_same = before.ok().zip(output.on_machine().ok()).is_some_and(|(before, after)| {
            before.st_ino == status.id.inode && (modified(&before)..=modified(&after)).contains(&status.modified)
        });
        Ok(Found { descriptor, handle, is_made, is_usable: is_made || is_same })
    }

    fn take_over(&mut self, output: &Output, Found { descriptor, handle, is_made, .. }: Found) -> Result<()> {
        if is_made {
            self.copy_to_launcher(output, handle)?;
        }
        self.operate(descriptor, Operation::SetFlags(output.opened.flags))?;
        let is_emptied = output.opened.flags & (libc::O_TRUNC | libc::O_EXCL) != 0;
        self.put_in_place(output, descriptor, if is_made || is_emptied { Adopted::Own } else { Adopted::Common })
    }

    /// What was too long to record a replay has written again, or else its requests differ.
    fn copy_to_launcher(&mut self, output: &Output, handle: Handle) -> Result<()> {
        self.client.resize(handle, output.size, false)?;
        if let Some(bytes) = &output.bytes {
            self.client.write(handle, Some(0), bytes)?;
        } else {
            let file = open_to_read(output.descriptors[0].0)?;
            for offset in (0..output.size).step_by(PIECE as usize) {
                let mut piece = vec![0; PIECE.min(output.size - offset) as usize];
                rustix::io::pread(&file, &mut piece[..], offset)?;
                if piece.iter().any(|&byte| byte != 0) {
                    self.client.write(handle, Some(offset), &piece)?;
                }
            }
        }
        self.client.request(&Request::Settle).map(drop)
    }

    /// Gives the program's descriptors the job's file that is `opened`, with their position and their locks.
    fn put_in_place(&mut self, output: &Output, opened: c_int, how: Adopted) -> Result<()> {
        self.descriptors[&opened].borrow_mut().adopted = Some(how);
        let first = output.descriptors[0].0;
        // In the agent's folder it would be taken for a lost file.
        let local = rustix::fs::readlink(format!("/proc/self/fd/{first}"), []).unwrap_or_default();
        if local.as_bytes().starts_with(holdfast_rank::scratch_dir().join("").as_os_str().as_bytes()) {
            rustix::io::retry_on_intr(|| rustix::fs::unlink(&local[..])).ok();
        }
        // A child may share that lock.
        borrowed(first).and_then(|file| rustix::fs::flock(file, FlockOperation::Unlock)).ok();
        self.operate(opened, Operation::Seek { offset: output.position as i64, from: libc::SEEK_SET })?;
        for &(target, close_on_exec) in &output.descriptors {
            self.operate(opened, Operation::DuplicateTo { target, close_on_exec })?;
        }
        if output.descriptors.iter().all(|it| it.0 != opened) {
            self.operate(opened, Operation::Close)?;
        }
        let handle = self.handle_of(first).ok_or(Errno::BADF)?;
        output.locks.iter().try_for_each(|lock| self.client.lock(handle, *lock, false))
    }
}

/// The launcher's file for an [`Output`].
#[derive(Clone, Copy)]
struct Found {
    descriptor: c_int,
    handle: Handle,
    /// It had none.
    is_made: bool,
    /// Only this may differ in a replay.
    is_usable: bool,
}
