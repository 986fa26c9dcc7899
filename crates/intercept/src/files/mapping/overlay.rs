//! While a rank has children, its shared mappings show the machine's real file in place of their copies.
//!
//! A child writes that file itself, and may say so by a store to memory, at which nothing could refresh a copy. The copies are
//! kept up to date all the same, and come back before a snapshot. A child that runs again for a replay gets no overlay, since the
//! real file may be newer than the first run found it. So such a child must not write a mapped file.
//! The supervisor is told of any other mapping that may not show the real file, and judges the children that write that.

use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use holdfast_files::wire::supervisor::{MAPPING, Mapping, Reach, has_inode_now};
use holdfast_files::wire::{Request, frame, script};
use holdfast_rank::marked;
use libc::c_int;
use rustix::fs::{Mode, OFlags};

use super::{COPIES_FROM, Followed, PIECE, Piece, pieces_of};
use crate::files::{Files, borrowed, children};
use crate::interruptions::mask;
use crate::kernel;

struct Overlay {
    copy: RawFd,
    /// The part of the file that the copy has.
    range: Range<u64>,
    inode: u64,
    /// Where the real file was put. A program may have several mappings of one file, and each must get its own copy back.
    places: Vec<Piece>,
    /// The file, which may leave its name. None if the launcher is on this computer, since its writes then show at once.
    remote: Option<OwnedFd>,
}

static IS_ANY: AtomicBool = AtomicBool::new(false);

/// A snapshot may come amid a file call, so these are not among the [`Files`].
fn with_overlays<T>(act: impl FnOnce(&mut Vec<Overlay>) -> T) -> T {
    static OVERLAYS: Mutex<Vec<Overlay>> = Mutex::new(Vec::new());
    let signals = mask(libc::SIG_BLOCK, !0);
    let mut overlays = OVERLAYS.lock().expect("a panic aborts");
    let result = act(&mut overlays);
    IS_ANY.store(!overlays.is_empty(), Relaxed);
    drop(overlays);
    mask(libc::SIG_SETMASK, signals);
    result
}

fn map_over(addresses: &Range<usize>, access: c_int, file: RawFd, offset: u64) {
    let flags = libc::MAP_SHARED | libc::MAP_FIXED;
    let arguments = [addresses.start, addresses.len(), access as _, flags as _, file as _, offset as _];
    // SAFETY: the program's mapping of the same bytes is there.
    unsafe { kernel::call(libc::SYS_mmap, arguments) }.ok();
}

fn reopen(file: RawFd) -> rustix::io::Result<OwnedFd> {
    holdfast_rank::open(format!("/proc/self/fd/{file}"), OFlags::CLOEXEC, Mode::empty())
}

impl Overlay {
    fn has_placed(&self, (at, _, offset): &Piece) -> bool {
        let is_here = |(place, _, start): &Piece| {
            place.contains(&at.start) && self.range.start + start + (at.start - place.start) as u64 == *offset
        };
        self.places.iter().any(is_here)
    }

    /// Mapping a file anew makes a network file system fetch what other computers have written. False if that fails.
    fn renew(&self, pieces: &[Piece]) -> bool {
        let Some(remote) = &self.remote else { return true };
        let is_same = |file: &OwnedFd| has_inode_now(file, self.inode);
        let Some(file) = reopen(remote.as_raw_fd()).ok().filter(is_same) else { return false };
        for (at, access, offset) in pieces {
            map_over(at, *access, file.as_raw_fd(), *offset);
        }
        true
    }

    /// Whether this machine's cache of the real file has just what the copy has.
    fn equals_copy(&self) -> bool {
        let (Some(remote), Ok(copy)) = (&self.remote, borrowed(self.copy)) else { return false };
        let mut pieces = [vec![0; PIECE as usize], vec![0; PIECE as usize]];
        self.range.clone().step_by(PIECE as usize).all(|offset| {
            let [real, copied] = pieces.each_mut().map(|it| &mut it[..PIECE.min(self.range.end - offset) as usize]);
            match (marked::pread(remote, real, offset), marked::pread(copy, copied, offset - self.range.start)) {
                (Ok(length), Ok(copied_length)) => real[..length] == copied[..copied_length],
                _ => false,
            }
        })
    }
}

/// The places where the overlay at `index` shows the real file now.
fn pieces(all: &[Overlay], index: usize) -> Vec<Piece> {
    let real = pieces_of(all[index].inode, false);
    let rivals = || all.iter().enumerate().filter(|(_, it)| it.inode == all[index].inode);
    // `mremap` may have moved a mapping, whose overlay then has nothing in its old place.
    let has_left = |overlay: &Overlay| !real.iter().any(|piece| overlay.has_placed(piece));
    let owner = |piece: &Piece| {
        let moved = || {
            let candidates = rivals().filter(|(_, it)| it.range.contains(&piece.2));
            candidates.max_by_key(|(_, it)| (has_left(it), it.range.start == piece.2, it.range.end))
        };
        rivals().rfind(|(_, it)| it.has_placed(piece)).or_else(moved).map(|(owner, _)| owner)
    };
    real.iter().filter(|piece| owner(piece) == Some(index)).cloned().collect()
}

/// The copy `takes_contents` if no refresh follows, since the program may have seen them.
fn lift(all: &mut Vec<Overlay>, index: usize, takes_contents: bool) {
    let (pieces, Overlay { copy, range, .. }) = (pieces(all, index), all.remove(index));
    let read_only = reopen(copy).expect("a process can open its own memory file");
    for (at, access, offset) in pieces {
        let (offset, length) = (offset - range.start, at.len().min(range.end.saturating_sub(offset) as usize));
        if let (true, Ok(copy)) = (takes_contents, borrowed(copy)) {
            // SAFETY: only the kernel reads them, and it stops at the file's end.
            let mut rest = unsafe { std::slice::from_raw_parts(at.start as *const u8, length) };
            while let Ok(written @ 1..) = marked::pwrite(copy, rest, offset + (length - rest.len()) as u64) {
                rest = &rest[written..];
            }
        }
        map_over(&at, access, read_only.as_raw_fd(), offset);
    }
}

fn lift_each(takes_contents: bool) {
    with_overlays(|all| (0..all.len()).rev().for_each(|index| lift(all, index, takes_contents)));
}

/// For a rank that is about to drop its copies.
pub(super) fn lift_all() {
    if IS_ANY.load(Relaxed) {
        lift_each(false);
    }
}

/// For a snapshot, or a rank that no longer waits for its writes.
pub(crate) fn lift_if_alone() {
    if IS_ANY.load(Relaxed) && children::is_alone() {
        lift_each(true);
    }
}

impl Followed {
    fn with_overlay<T>(&self, act: impl FnOnce(&mut Vec<Overlay>, usize) -> T) -> Option<T> {
        IS_ANY.load(Relaxed).then_some(())?;
        with_overlays(|all| all.iter().position(|it| it.copy == self.copy.as_raw_fd()).map(|index| act(all, index)))
    }

    pub(super) fn lift_overlay(&self) {
        self.with_overlay(|all, index| lift(all, index, false));
    }

    /// Whether the real file shows anywhere in the copy's place.
    pub(super) fn is_overlaid(&self) -> bool {
        self.with_overlay(|all, index| !pieces(all, index).is_empty()) == Some(true)
    }

    /// For when the launcher has changed the file. If the real one cannot be made to show that, the copy comes back.
    pub(super) fn renew_overlay(&self) {
        self.renew_overlay_unless(|_| false);
    }

    /// Likewise, for a copy that has just been refreshed. A rename alone, or a child's write, leaves the real file as it should be.
    pub(super) fn renew_overlay_if_different(&self) {
        self.renew_overlay_unless(Overlay::equals_copy);
    }

    fn renew_overlay_unless(&self, is_current: impl Fn(&Overlay) -> bool) {
        let lifted = self.with_overlay(|all, index| {
            let overlay = &all[index];
            if overlay.remote.is_none() || overlay.renew(&pieces(all, index)) || is_current(overlay) {
                return None;
            }
            let inode = overlay.inode;
            lift(all, index, false);
            Some(inode)
        });
        if let Some(inode) = lifted.flatten() {
            self.tell_supervisor(inode);
        }
    }

    /// Returns only if no child can write the launcher's file of this `inode` unnoticed.
    fn tell_supervisor(&self, inode: u64) {
        let shown = match self.with_overlay(|all, index| all[index].remote.as_ref().map(AsRawFd::as_raw_fd)) {
            Some(None) => return,
            Some(remote) => remote,
            None => None,
        };
        let Ok(copy) = rustix::fs::fstat(&self.copy) else { return };
        let inodes = [inode, self.inode_here.unwrap_or(inode)];
        let mapping = Mapping { copy: copy.st_ino, inodes, shown, runtime: holdfast_rank::OWN_MAPPINGS };
        crate::supervisor::request_with(MAPPING, &frame(&mapping)).ok();
    }

    /// Does nothing if this machine lacks the file, since its children cannot write that either.
    fn overlay(&self, path: &[u8], reach: &Reach) {
        // One that has been renamed may be cached apart from what the overlay shows.
        self.renew_overlay();
        let file = holdfast_rank::open(path, OFlags::CLOEXEC | OFlags::NONBLOCK, Mode::empty());
        let (Some(file), Ok(copy)) = (file.ok().filter(|it| reach.file.is(it)), rustix::fs::fstat(&self.copy)) else {
            return;
        };
        let remote = (!reach.file.is_local()).then(|| rustix::io::fcntl_dupfd_cloexec(&file, COPIES_FROM));
        let Ok(remote) = remote.transpose() else { return };
        with_overlays(|all| {
            if let Some(index) = all.iter().position(|it| it.copy == self.copy.as_raw_fd()) {
                if all[index].inode == reach.file.inode {
                    all[index].remote = remote;
                    return;
                }
                lift(all, index, false);
            }
            let (range, places) = (self.range.clone(), pieces_of(copy.st_ino, true));
            for (at, access, offset) in &places {
                map_over(at, *access, file.as_raw_fd(), range.start + offset);
            }
            all.push(Overlay { copy: self.copy.as_raw_fd(), range, inode: reach.file.inode, places, remote });
        });
    }
}

/// Which run of its children a rank is in.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::files) enum Run {
    First,
    /// They run again for a replay.
    Second,
    /// A replay reads what they have said.
    Transcribed,
}

impl Files {
    /// For the mappings from this index on, as a child starts or lives. The requests are the same in every `run`.
    pub(in crate::files) fn expose_mappings(&mut self, first: usize, run: Run) {
        for index in first..self.mappings.len() {
            let Some((handle, _)) = self.mappings[index].watched else { continue };
            let Ok(reach) = self.request_bytes(&Request::Reach { handle }) else { continue };
            let reach: Reach = script::receive(&reach[..]).expect("the launcher has this release");
            self.mappings[index].is_out_of_reach &= reach.is_private;
            match (self.request_bytes(&Request::Path { handle }), run) {
                (Ok(path), Run::First) => self.mappings[index].overlay(&path, &reach),
                (Ok(path), Run::Second) => children::bar_writes(self.rank, &path),
                _ => {}
            }
            let mapping = &self.mappings[index];
            if run == Run::First && !reach.is_private && mapping.inode_here.is_some() {
                mapping.tell_supervisor(reach.file.inode);
            }
        }
    }
}
