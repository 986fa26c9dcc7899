//! Keeps track of what commands leave running, for whichever launcher ends the job.
//!
//! A command's waiter stays for as long as its process group has members, or anything has its output open. Meanwhile it holds
//! the lock of a file in [`Background`], which it removes once that work has ended by itself and is durable. So a file
//! without a lock stands for work that was cut short. Removing the file releases the work; removing the waiter's other
//! file, among the commands' records, ends it. What the work prints is kept beside the first, with the stream's number added to its name.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, CString, OsString};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, FlockOperation, Mode, OFlags, Timespec, flock};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{self, Pid, Signal, WaitOptions, WaitStatus};

use super::capture::Capture;
use super::commands::loans::relay::Relay;
use super::script_signals::SHUTDOWN_SPREAD;
use crate::wire::command_setup::{Outlet, USUAL_OUTLETS};

/// A file has one of these, the boot's id, and the command's text.
const AWAITED: u8 = b'a';
/// It has closed the command's output, so `mpiexec` would not wait for it.
const DETACHED: u8 = b'd';
/// This counts only in that boot, since nothing has been synced yet.
const ENDED: u8 = b'e';
const CUT_SHORT: u8 = b'c';
const STREAMS: [&[u8]; 2] = [b".1", b".2"];
/// Beside those is a file with their [`Outlet`]s, unless they are the usual ones.
const PLACES: &str = "to";
const PLAIN: OFlags = OFlags::NOFOLLOW.union(OFlags::NONBLOCK).union(OFlags::CLOEXEC);
const TEXT_AT: usize = 64;
const LOOK_AGAIN: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };
/// Work that is just ending gets this long. A process closes its output, which wakes the waiter, before it can be reaped.
const GRACE_PERIOD: Duration = Duration::from_secs(1);

/// The folder of those files. They have the names of their commands' records.
pub(super) struct Background(PathBuf);

impl Background {
    /// `home` must outlast all launchers of the job, and its restarts.
    pub fn of(home: &Path) -> Background {
        Background(home.join("background"))
    }

    /// The names of the commands whose work or output is kept here.
    pub fn commands(&self) -> BTreeSet<OsString> {
        self.entries().filter_map(|entry| Some(entry.path().file_stem()?.to_owned())).collect()
    }

    fn names(&self) -> Vec<OsString> {
        self.entries().map(|entry| entry.file_name()).filter(|name| Path::new(name).extension().is_none()).collect()
    }

    fn entries(&self) -> impl Iterator<Item = fs::DirEntry> {
        fs::read_dir(&self.0).into_iter().flatten().flatten()
    }

    /// Gives the stdout and the stderr that are kept here, and removes them unless the job `may_restart`.
    pub fn take_output(&self, may_restart: bool) -> Vec<(Outlet, Vec<u8>)> {
        let (Ok(folder), mut entries) = (open_folder(&self.0), Vec::from_iter(self.entries())) else {
            return Default::default();
        };
        entries.sort_by_cached_key(|entry| entry.metadata().and_then(|it| it.modified()).ok());
        let take = |name: OsString| {
            let file = File::from(rustix::fs::openat(&folder, &name, PLAIN, Mode::empty()).ok()?);
            let bytes = super::disk::read(&file, 0, file.metadata().ok()?.len()).ok();
            (!may_restart).then(|| rustix::fs::unlinkat(&folder, name, AtFlags::empty()));
            bytes
        };
        let mut places = BTreeMap::new();
        let with_place = |name: OsString| {
            let stream = STREAMS.iter().position(|end| name.as_encoded_bytes().ends_with(end))?;
            let read = |note: &PathBuf| {
                take(note.into()).and_then(|it| postcard::from_bytes(&it).ok()).unwrap_or(USUAL_OUTLETS)
            };
            let place = places.entry(Path::new(&name).with_extension(PLACES)).or_insert_with_key(read)[stream];
            Some((place, take(name)?))
        };
        entries.iter().map(|entry| entry.file_name()).filter_map(with_place).collect()
    }

    /// Forgets the work of commands that will run again.
    pub fn retain(&self, kept: &[OsString]) {
        let Ok(folder) = open_folder(&self.0) else { return };
        let is_kept = |name: &OsString| kept.iter().any(|it| Some(&**it) == Path::new(name).file_stem());
        let others = self.entries().map(|entry| entry.file_name()).filter(|name| !is_kept(name));
        others.for_each(|name| _ = rustix::fs::unlinkat(&folder, name, AtFlags::empty()));
    }

    /// Lets it all outlive the job.
    pub fn release(&self) {
        fs::remove_dir_all(&self.0).ok();
    }

    /// How each command's work stands, and its text.
    fn states(&self) -> impl Iterator<Item = (u8, String)> {
        self.names().into_iter().filter_map(|name| self.state(&name))
    }

    fn state(&self, name: &OsString) -> Option<(u8, String)> {
        let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
        let file = File::options().read(true).custom_flags(flags).open(self.0.join(name)).ok()?;
        let (is_watched, bytes) = (is_locked(&file), super::disk::read(&file, 0, 1 << 12).unwrap_or_default());
        let state = match bytes.split_first() {
            Some((state, _)) if is_watched => *state,
            Some((&ENDED, boot)) if boot.starts_with(&crate::boot_id()) => ENDED,
            _ if file.metadata().is_ok_and(|it| it.nlink() == 0) => ENDED,
            _ => CUT_SHORT,
        };
        Some((state, String::from_utf8_lossy(bytes.get(TEXT_AT..).unwrap_or_default()).into_owned()))
    }

    pub fn is_cut_short(&self, name: &OsString) -> bool {
        self.state(name).is_some_and(|(state, _)| state == CUT_SHORT)
    }

    /// Whether any of that output is for [`Outlet::Elsewhere`].
    pub fn has_misplaced_output(&self) -> bool {
        self.take_output(true).iter().any(|(outlet, bytes)| *outlet == Outlet::Elsewhere && !bytes.is_empty())
    }

    pub fn is_awaited(&self) -> bool {
        self.states().any(|(state, _)| state == AWAITED)
    }

    /// Tells the user of work that may not have been done.
    pub fn loss(&self) -> Option<String> {
        let (_, text) = self.states().find(|(state, _)| *state == CUT_SHORT)?;
        Some(format!("what `{text}` had left running in the background may have been cut short; finish that by hand"))
    }
}

/// Follows no link: another job that may write in this one's directory could have planted one.
pub(super) fn open_folder(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(libc::O_NOFOLLOW | libc::O_DIRECTORY).open(path)
}

/// Whether somebody holds its exclusive lock.
pub(super) fn is_locked(file: &File) -> bool {
    let is_locked = flock(file, FlockOperation::NonBlockingLockShared) == Err(Errno::WOULDBLOCK);
    flock(file, FlockOperation::Unlock).ok();
    is_locked
}

/// Whether a process still has this output of a command open.
pub(super) fn is_held(output: &File) -> bool {
    flock(output, FlockOperation::NonBlockingLockExclusive) == Err(Errno::WOULDBLOCK)
}

pub(super) fn is_gone(folder: &File, name: &CStr) -> bool {
    matches!(rustix::fs::statat(folder, name, AtFlags::empty()), Err(Errno::NOENT))
}

/// Reaps the orphans that have ended. Returns the status of `command` if it is among them, and whether any child is left.
pub(super) fn reap(command: Pid) -> (Option<WaitStatus>, bool) {
    let mut found = None;
    loop {
        match process::wait(WaitOptions::NOHANG) {
            Ok(Some((id, status))) => found = found.or((id == command).then_some(status)),
            other => return (found, other.is_ok()),
        }
    }
}

/// Kills the group of `command`, and waits for the members that are children of this process.
pub(super) fn end_group(command: Pid) {
    process::kill_process_group(command, Signal::KILL).ok();
    while retry_on_intr(|| process::waitpgid(command, WaitOptions::empty())).is_ok() {}
}

/// The copy on disk of what is printed to one stream.
struct Saved {
    name: CString,
    file: Option<File>,
    length: u64,
}

impl Saved {
    /// Adds what is new in `output`, of which the first bytes have been `told` to a rank. After an error it may be called again.
    fn update(&mut self, folder: &File, output: &File, told: u64) -> io::Result<()> {
        let (mut buffer, end) = ([0; 1 << 15], rustix::fs::fstat(output)?.st_size as u64);
        while told + self.length < end {
            let count = output.read_at(&mut buffer, told + self.length)?;
            let file = self.file.take().map_or_else(|| create(folder, &self.name), Ok)?;
            self.file.insert(file).write_all_at(&buffer[..count], self.length)?;
            self.length += count as u64;
        }
        Ok(())
    }
}

pub(super) fn create(folder: &File, name: &CStr) -> rustix::io::Result<File> {
    rustix::fs::openat(folder, name, PLAIN | OFlags::RDWR | OFlags::CREATE | OFlags::EXCL, Mode::RUSR | Mode::WUSR)
        .map(File::from)
}

fn create_locked(folder: &File, name: &CStr) -> io::Result<File> {
    let file = create(folder, name)?;
    Ok(retry_on_intr(|| flock(&file, FlockOperation::LockExclusive)).map(|()| file)?)
}

/// What a waiter needs for its part. It is a copy of a process with threads, so it only makes system calls.
pub(super) struct Watch {
    pub folder: File,
    name: CString,
    /// That of the other file.
    leash: CString,
    contents: Vec<u8>,
    saved: [Saved; 2],
    /// The name and contents of the file of [`PLACES`].
    places: Option<(CString, Vec<u8>)>,
    pub relay: Option<Relay>,
}

impl Watch {
    pub fn new(background: &Background, name: &CStr, text: &[u8], places: &[Outlet; 2]) -> io::Result<Watch> {
        fs::create_dir(&background.0).ok();
        let mut contents = [&[AWAITED], &crate::boot_id()[..]].concat();
        contents.resize(TEXT_AT, 0);
        contents.extend(text);
        let leash = CString::new([name.to_bytes(), b".", super::waiter::LEASH.as_bytes()].concat())?;
        let saved =
            |end| CString::new([name.to_bytes(), end].concat()).map(|name| Saved { name, file: None, length: 0 });
        let saved = [saved(STREAMS[0])?, saved(STREAMS[1])?];
        let note = CString::new([name.to_bytes(), b".", PLACES.as_bytes()].concat())?;
        let places = postcard::to_allocvec(places).ok().filter(|_| *places != USUAL_OUTLETS).map(|it| (note, it));
        Ok(Watch {
            folder: open_folder(&background.0)?,
            name: name.into(),
            leash,
            contents,
            saved,
            places,
            relay: None,
        })
    }

    pub fn with(self, relay: Relay) -> Watch {
        Watch { relay: Some(relay), ..self }
    }

    /// Makes both files, before the command's end is told.
    pub fn begin(&self, records: &File) -> io::Result<[File; 2]> {
        let leash = create_locked(records, &self.leash)?;
        self.places.iter().for_each(|(name, bytes)| _ = create(&self.folder, name).map(|it| it.write_all_at(bytes, 0)));
        Ok([self.announce()?, leash])
    }

    fn announce(&self) -> io::Result<File> {
        // On a full disk the later states are missing too, which errs on the safe side.
        create_locked(&self.folder, &self.name).inspect(|file| _ = file.write_all_at(&self.contents, 0))
    }

    /// False if the disk has not taken it all.
    fn save(&mut self, output: &[File; 2], told: [u64; 2]) -> bool {
        (0..2).all(|stream| self.saved[stream].update(&self.folder, &output[stream], told[stream]).is_ok())
    }

    /// For work that has ended by itself.
    fn retire(&self) {
        if rustix::fs::syncfs(&self.folder).is_ok() {
            rustix::fs::unlinkat(&self.folder, &*self.name, AtFlags::empty()).ok();
            self.folder.sync_all().ok();
        }
    }

    /// Has a thread do a waiter's part for what a script has left running. The launcher ends that when it `has_left`.
    pub fn keep_on_thread(
        mut self,
        output: [File; 2],
        mut capture: Capture,
        has_left: Arc<AtomicBool>,
    ) -> io::Result<()> {
        let file = self.announce();
        let keep = move || {
            while output.iter().any(is_held) | !self.save(&output, [0; 2]) {
                capture.wait(None, &LOOK_AGAIN);
            }
            let note = |state| file.iter().for_each(|file| _ = file.write_all_at(&[state], 0));
            note(DETACHED);
            std::thread::sleep(SHUTDOWN_SPREAD);
            if !has_left.load(SeqCst) {
                note(ENDED);
                self.retire();
            }
        };
        std::thread::Builder::new().spawn(keep).map(drop)
    }

    /// Returns when the work of `command` has ended or is released. It `has_failed` if a call of its may have, for want of a launcher.
    pub fn keep(
        &mut self,
        [file, leash]: [File; 2],
        (command, output, capture): (Pid, &[File; 2], &mut Capture),
        told: [u64; 2],
        records: &File,
        has_failed: impl Fn() -> bool,
    ) {
        let (mut has_members, mut due_since, mut noted) = (true, None, AWAITED);
        loop {
            let looked_at = Instant::now();
            // A process that has left the group may still use the loans.
            let has_borrower = reap(command).1 && self.relay.as_ref().is_some_and(Relay::is_needed);
            self.relay.iter().for_each(|relay| relay.serve(&leash));
            // The id of an empty group may be given to another.
            has_members = has_members && process::test_kill_process_group(command).is_ok();
            // A job releases its work before it removes its records.
            let must_end = due_since.is_some_and(|since| looked_at >= since + GRACE_PERIOD);
            due_since = due_since.or_else(|| is_gone(records, &self.leash).then(Instant::now));
            // The output counts as held until the ends of its pipes are read, which may have come since the last wait.
            capture.copy();
            let is_awaited = output.iter().any(is_held) | !self.save(output, told);
            let is_over = !has_members && !is_awaited && !has_borrower;
            let state = match is_awaited {
                true if !must_end => AWAITED,
                _ if has_failed() || must_end && !is_over => CUT_SHORT,
                _ if is_over => ENDED,
                _ => DETACHED,
            };
            if is_gone(&self.folder, &self.name) {
                break;
            }
            if std::mem::replace(&mut noted, state) != state {
                file.write_all_at(&[state], 0).ok();
            }
            if is_over || must_end {
                has_members.then(|| end_group(command));
                break;
            }
            capture.wait(None, &LOOK_AGAIN);
        }
        self.relay.iter().for_each(|relay| relay.note_fault(records));
        drop(leash);
        rustix::fs::unlinkat(records, &*self.leash, AtFlags::empty()).ok();
        if noted == ENDED {
            if due_since.is_none() {
                self.relay.iter().for_each(|relay| relay.note_offsets(records));
            }
            self.retire();
        }
    }
}
