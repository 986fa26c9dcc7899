//! Installed files, such as Python's modules, are read on the rank's own machine, and a replay must find the same there.
//!
//! The first use of each since the last snapshot leaves a record of its path and contents. A new process holds all the
//! records that it is to replay against its machine before it goes on, and leaves if one differs. Nothing depends on their
//! order, since what Python opens varies with the bytecode that a machine has cached.
//!
//! The rank also remembers all files that it has ever opened, and is restored on no machine that has another version of one.
//! Otherwise what it reads later could come from a second installation. The version that its machine had at the snapshot
//! will do too, since the rank would have gone on with that.
//!
//! A file that a rank first uses away from its first machine is compared with other machines' by its agent. If they differ, the
//! rank records that the file is disputed, and dies. It is then restored only on a machine for which the dispute is over.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use holdfast_shm::{FileVersion, Note, OutcomeHeader, file_version};
use rustix::fs::{FileType, Mode, OFlags};

use crate::link::Link;
use crate::runtime::{Entered, recording, visit, visit_if_free};

/// The kind of such a record. It takes no index.
pub(crate) const INSTALLED: u8 = 251;
/// In such a record, in place of a version. No file is so long.
const DISPUTED: FileVersion = [u8::MAX; _];
const LOOK_EVERY: Duration = Duration::from_micros(200);

struct Versions {
    first: FileVersion,
    latest: FileVersion,
    /// When the latest was read.
    stamp: Option<Stamp>,
}

/// A file's inode, size and time of change.
type Stamp = (u64, i64, i64, u64);

fn stamp(path: &[u8]) -> Option<Stamp> {
    crate::marked::stat(path).ok().map(|it| (it.st_ino, it.st_size, it.st_ctime, it.st_ctime_nsec))
}

/// The files that the rank has opened since its start.
#[derive(Default)]
pub(crate) struct Opened {
    files: BTreeMap<Vec<u8>, Versions>,
    /// All that it has used, loaded or sought in vain, as they last were.
    used: BTreeMap<Vec<u8>, (Option<Stamp>, Option<FileVersion>)>,
}

impl Opened {
    /// Takes note of upgrades on this machine.
    pub fn before_snapshot(&mut self) {
        for (path, versions) in &mut self.files {
            let stamp = stamp(path);
            if stamp != versions.stamp
                && let Some(latest) = identify(Path::new(OsStr::from_bytes(path)))
            {
                (versions.latest, versions.stamp) = (latest, stamp);
            }
        }
    }

    /// A file that is missing here can give no other bytes. Those that were `read_again` have been compared as they then were.
    fn find_difference(&self, read_again: &BTreeSet<Vec<u8>>) -> Option<&Path> {
        self.files.iter().filter(|(path, _)| !read_again.contains(*path)).find_map(|(path, versions)| {
            let path = Path::new(OsStr::from_bytes(path));
            (![versions.first, versions.latest].contains(&identify(path)?)).then_some(path)
        })
    }
}

/// None unless it is a regular file that can be read.
fn identify(path: &Path) -> Option<FileVersion> {
    let status = crate::marked::stat(path).ok().filter(|status| FileType::from_raw_mode(status.st_mode).is_file())?;
    let file = crate::open(path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok()?;
    file_version(status.st_size as u64, |piece, at| crate::marked::pread(&file, piece, at).ok())
}

/// Whether the rank has come from elsewhere, and the job's other machines have another version of this file.
fn is_disputed(link: &mut Link, path: &Path) -> bool {
    if !link.process_slot().comparison.is_needed.load(SeqCst) {
        return false;
    }
    link.note(&Note::Compare(path.into()));
    loop {
        match link.process_slot().comparison.take() {
            Some(agrees) => return !agrees,
            None => std::thread::sleep(LOOK_EVERY),
        }
    }
}

/// None for a rank that cannot be restored. A thread that does not use MPI waits for no other.
fn enter() -> Option<Entered> {
    if recording() { Some(visit()) } else { visit_if_free() }.filter(|runtime| runtime.link.ticket.journal.is_some())
}

/// As [`note_installed`], for a file that the program reads itself. An image has or names the code that the loader has mapped.
pub fn note_opened(path: &[u8]) {
    note_installed(path);
    let Some(mut runtime) = enter() else { return };
    let Opened { files, used } = &mut runtime.opened;
    if let Some(&(stamp, Some(first))) = used.get(path).filter(|_| !files.contains_key(path)) {
        files.insert(path.into(), Versions { first, latest: first, stamp });
    }
}

/// The program uses the installed file at this absolute path.
pub fn note_installed(path: &[u8]) {
    let Some(mut runtime) = enter() else { return };
    if runtime.installed.contains(path) {
        return;
    }
    let (name, stamp, last) = (Path::new(OsStr::from_bytes(path)), stamp(path), runtime.opened.used.get(path).copied());
    let version = last.filter(|(then, _)| *then == stamp).map_or_else(|| identify(name), |(_, version)| version);
    runtime.opened.used.insert(path.into(), (stamp, version));
    if runtime.has_more_to_replay() {
        return;
    }
    if last.is_none() && !runtime.link.matched_files.contains(path) && is_disputed(&mut runtime.link, name) {
        runtime.append(INSTALLED, &[&DISPUTED[..], path].concat());
        rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL).expect("it is its own");
    }
    if let Some(version) = version {
        runtime.installed.insert(path.into());
        runtime.append(INSTALLED, &[&version[..], path].concat());
    }
}

/// Why this machine cannot replay the journal of a new process, if it has another file than the rank has used.
pub(crate) fn find_difference(link: &mut Link, opened: &Opened) -> Option<String> {
    let (Link { arena, ticket, .. }, mut disputed) = (&*link, Vec::new());
    let reason = |path: &Path| format!("its {} is not the one that rank {} has read", path.display(), ticket.rank);
    let (mut replay, mut read_again) = (ticket.replay, BTreeSet::new());
    while replay.available(arena) > 0 {
        let header = OutcomeHeader::read(&mut replay, arena);
        if header.kind != INSTALLED {
            replay = replay.at(arena, replay.offset + u64::from(header.length));
            continue;
        }
        let record = replay.read_to_vec(arena, header.length as usize);
        let (identity, path) = record.split_first_chunk().expect("it was recorded so");
        read_again.insert(path.to_vec());
        let path = Path::new(OsStr::from_bytes(path));
        let copy = ticket.staged.join(path.file_name().unwrap_or_default());
        if *identity == DISPUTED {
            disputed.push(path.to_owned());
        } else if ![path, &copy].into_iter().any(|path| identify(path) == Some(*identity)) {
            return Some(reason(path));
        }
    }
    let difference = opened.find_difference(&read_again).map(reason);
    link.matched_files = read_again;
    difference.or_else(|| {
        let (path, rank) = (disputed.iter().find(|path| is_disputed(link, path))?.display(), link.ticket.rank);
        Some(format!("its {path}, which rank {rank} needs, differs from that of the job's other machines"))
    })
}
