//! Installed files, such as Python's modules, are read on the rank's own machine, and a replay must find the same there.
//!
//! The first use of each since the last snapshot leaves a record of its path and contents. A new process holds all the
//! records that it is to replay against its machine before it goes on, and leaves if one differs. Nothing depends on their
//! order, since what Python opens varies with the bytecode that a machine has cached.
//!
//! The rank also remembers all files that it has ever opened, and is restored on no machine that has another version of one.
//! Otherwise what it reads later could come from a second installation. The version that its machine had at the snapshot
//! will do too, since the rank would have gone on with that.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use holdfast_shm::{Arena, OutcomeHeader, Ticket};
use rustix::fs::{FileType, Mode, OFlags};

use crate::runtime::{Entered, recording, visit, visit_if_free};

/// The kind of such a record. It takes no index.
pub(crate) const INSTALLED: u8 = 251;
/// Of a longer file so many pieces count, evenly spread from its start, where a library has its build id, to its end.
const PIECES: u64 = 16;
const PIECE: u64 = 64 << 10;

/// A file's size and checksum.
type Identity = [u8; 12];

/// A restore reads no more than this to compare the files that its rank has opened. Each counts as a piece at least.
const COMPARED_MAX: u64 = 1 << 30;

struct Versions {
    first: Identity,
    latest: Identity,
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
    compared: u64,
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
fn identify(path: &Path) -> Option<Identity> {
    let status = crate::marked::stat(path).ok().filter(|status| FileType::from_raw_mode(status.st_mode).is_file())?;
    let file = crate::open(path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let size = status.st_size as u64;
    let (mut hasher, mut piece) = (crc32fast::Hasher::new(), vec![0; size.min(PIECE) as usize]);
    let (count, last) = (size.div_ceil(PIECE).min(PIECES), size.saturating_sub(PIECE));
    for index in 0..count {
        let length = crate::marked::pread(&file, &mut piece[..], last * index / (count - 1).max(1)).ok()?;
        hasher.update(&piece[..length]);
    }
    [&size.to_le_bytes()[..], &hasher.finalize().to_le_bytes()].concat().try_into().ok()
}

/// None for a rank that cannot be restored. A thread that does not use MPI waits for no other.
fn enter() -> Option<Entered> {
    if recording() { Some(visit()) } else { visit_if_free() }.filter(|runtime| runtime.link.ticket.journal.is_some())
}

/// As [`note_installed`], for a file that the program reads itself. An image has or names the code that the loader has mapped.
pub fn note_opened(path: &[u8]) {
    note_installed(path);
    let Some(mut runtime) = enter() else { return };
    let Opened { files, compared } = &mut runtime.opened;
    if *compared < COMPARED_MAX
        && !files.contains_key(path)
        && let (stamp, Some(first)) = (stamp(path), identify(Path::new(OsStr::from_bytes(path))))
    {
        *compared += u64::from_le_bytes(*first.first_chunk().expect("its size")).clamp(PIECE, PIECES * PIECE);
        files.insert(path.into(), Versions { first, latest: first, stamp });
    }
}

/// The program uses the installed file at this absolute path.
pub fn note_installed(path: &[u8]) {
    let Some(mut runtime) = enter() else { return };
    if runtime.installed.contains(path) || runtime.has_more_to_replay() {
        return;
    }
    if let Some(identity) = identify(Path::new(OsStr::from_bytes(path))) {
        runtime.installed.insert(path.into());
        runtime.append(INSTALLED, &[&identity[..], path].concat());
    }
}

/// Why this machine cannot replay the journal of `ticket`, if it has another file than the rank has used.
pub(crate) fn find_difference(arena: &Arena, ticket: &Ticket, opened: &Opened) -> Option<String> {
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
        if ![path, &copy].into_iter().any(|path| identify(path) == Some(*identity)) {
            return Some(reason(path));
        }
    }
    opened.find_difference(&read_again).map(reason)
}
