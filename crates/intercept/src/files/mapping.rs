//! A mapping of one of the job's files is of a copy. A shared one follows the writes to the file: the rank's own at once, and
//! others' at the next message, or reply to a file call or command. After a message it asks the launcher only while
//! it knows of a writer, or once messages are marked. The launcher is told of one that cannot be followed so, and stops
//! the job if its file changes.
//!
//! The copy is a nameless file. Anonymous memory would turn to zeros when the program gives its pages back.

pub(super) mod holds;
pub(crate) mod moved_locks;
pub(crate) mod overlay;

use holdfast_files::wire::{FileId, Handle, MAPPED, OPEN_FILES, Request, Status};
use libc::c_int;
use rustix::fs::{MemfdFlags, Mode, OFlags};
use rustix::io::Result;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::Files;
use crate::Kind;
use crate::kernel::{self, interpose};

const PAGE: usize = 4096;
const PIECE: u64 = 1 << 20;
/// Above the descriptors that the program gets.
const COPIES_FROM: c_int = 1012;
/// Each watched mapping takes a descriptor here and at the launcher. Beyond so many, only those are watched whose file has a writer.
const WATCHED_MAX: usize = 80;
/// So many of them, if their files are not read-only, each cost a wait after every file call.
const POLLED_MAX: usize = 16;
/// After so many such waits the user is told of them.
const WAITS_UNSAID: u64 = 4096;

/// Whether any mapping has ever been one of [`Unfollowed`].
static HAS_UNFOLLOWED: AtomicBool = AtomicBool::new(false);
/// Whether any has ever been [`Followed`].
pub(super) static HAS_FOLLOWED: AtomicBool = AtomicBool::new(false);
/// Whether a reply has said that a mapped file may have changed. Unlike a marked message, that has its place among file calls.
pub(super) static IS_MARKED_BY_REPLY: AtomicBool = AtomicBool::new(false);

/// The addresses and files of the shared mappings that others' writes do not reach.
pub(super) type Unfollowed = Vec<(Range<usize>, FileId)>;

interpose! {
    fn munmap(start: usize, length: usize) -> c_int = |real| {
        if start.is_multiple_of(PAGE) && HAS_UNFOLLOWED.load(Relaxed) {
            before_unmapping(holds::pages(start, length));
        }
        holds::before_unmapping(start, length);
        crate::mapped_segments::before_unmapping(start..start.saturating_add(length));
        real(start, length)
    };
    fn mremap(old: usize, old_length: usize, length: usize, flags: c_int, target: usize) -> isize = |real| {
        let call = || usize::try_from(real(old, old_length, length, flags, target)).map_err(|_| kernel::last_error());
        kernel::returned(holds::remap([old, old_length, length, flags as _, target, 0], call))
    };
}

/// Allocators unmap memory as often as timing has it, so only a call that ends such a mapping is a file call.
fn before_unmapping(gone: Range<usize>) {
    let is_gone = |range: &Range<usize>| gone.start <= range.start && range.end <= gone.end;
    if super::order::enter_out_of_turn().is_some_and(|files| files.unfollowed.iter().any(|it| is_gone(&it.0))) {
        super::enter().into_iter().for_each(|mut files| files.end_unfollowed(is_gone));
    }
}

/// A shared mapping whose file may change.
pub(super) struct Followed {
    id: FileId,
    path: Vec<u8>,
    /// None if the rank's machine lacked the file when it was mapped.
    inode_here: Option<u64>,
    /// It has been without a name while the rank had no child, so none can have it; nor had any other process at a child's start.
    is_out_of_reach: bool,
    range: Range<u64>,
    copy: OwnedFd,
    /// Unless it takes only the rank's own writes, a handle to watch it by, and the count of changes that the copy has.
    watched: Option<(Handle, u64)>,
    /// It is looked at after a file call even if no reply has said that a mapped file may have changed.
    is_polled: bool,
    /// The last view has found another writer, or a change that the copy lacks. That writer may not mark its messages.
    is_due: bool,
    looks: u64,
    waits: u64,
}

/// As `mmap`, of what `read` gives. Also gives the copy.
pub(super) fn map_copy(
    address: usize,
    length: usize,
    access: c_int,
    flags: c_int,
    read: impl FnOnce(&mut [u8]) -> Result<usize>,
) -> Result<(usize, OwnedFd)> {
    let length = length.checked_next_multiple_of(PAGE).ok_or(rustix::io::Errno::NOMEM)?;
    let copy = rustix::fs::memfd_create(c"copy", MemfdFlags::CLOEXEC)?;
    holdfast_rank::marked::ftruncate(&copy, length as u64)?;
    let map = |address, length, access: c_int, flags: c_int, file: RawFd| {
        // SAFETY: the program asked for a mapping here, and nothing else uses it until it is returned.
        unsafe { kernel::call(libc::SYS_mmap, [address, length, access as _, flags as _, file as _, 0]) }
    };
    let placed = flags & (libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE);
    let start = map(address, length, libc::PROT_READ | libc::PROT_WRITE, placed | libc::MAP_SHARED, copy.as_raw_fd())?;
    let sharing = if flags & libc::MAP_SHARED == 0 { libc::MAP_PRIVATE } else { libc::MAP_SHARED };
    // Through this, `mprotect` cannot make a shared mapping writable, whose stores would never reach the file.
    let read_only =
        || holdfast_rank::open(format!("/proc/self/fd/{}", copy.as_raw_fd()), OFlags::CLOEXEC, Mode::empty());
    // A database maps far more than its file has, and a snapshot would give memory to each such page of the copy. A writer
    // may yet make the file longer, so it gets zeros there, which take none until they are written.
    let finish = |size: usize| {
        holdfast_rank::marked::ftruncate(&copy, size as u64)?;
        map(start, length, access, sharing | libc::MAP_FIXED, read_only()?.as_raw_fd())?;
        let (end, zeros) = (size.next_multiple_of(PAGE), libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE);
        if access & libc::PROT_WRITE != 0 && end < length {
            map(start + end, length - end, access, zeros | libc::MAP_FIXED, -1)?;
        }
        Ok(start)
    };
    // SAFETY: the memory has just been mapped, and is not used again if it is unmapped.
    unsafe {
        read(std::slice::from_raw_parts_mut(start as *mut u8, length))
            .and_then(finish)
            .inspect_err(|_| _ = kernel::call(libc::SYS_munmap, [start, length, 0, 0, 0, 0]))
    }
    .map(|start| (start, copy))
}

/// As `mmap`, of a file that a rank has as shared memory.
pub(super) fn map_shared(
    at: Range<usize>,
    access: c_int,
    flags: c_int,
    file: BorrowedFd,
    offset: u64,
) -> Result<usize> {
    let arguments = [at.start, at.len(), access as _, flags as _, file.as_raw_fd() as _, offset as _];
    crate::sharing::note_passed(file.as_raw_fd());
    // SAFETY: the program has asked for a mapping of this file here.
    unsafe { kernel::call(libc::SYS_mmap, arguments) }
        .inspect(|at| crate::mapped_segments::note_mapping(*at, arguments))
}

/// A mapping's addresses, rights and offset.
type Piece = (Range<usize>, c_int, u64);

/// The shared mappings of a copy, or else of a real file, that has this inode.
fn pieces_of(inode: u64, is_copy: bool) -> Vec<Piece> {
    let piece = |line: &str| {
        let [addresses, rights, offset, _, number, name, ..] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            return None;
        };
        let is_kind = name.starts_with("/memfd:") == is_copy && rights.ends_with('s') && !rights.contains('w');
        (is_kind && number.parse() == Ok(inode)).then_some(())?;
        let (hexadecimal, (start, end)) = (|text| usize::from_str_radix(text, 16).ok(), addresses.split_once('-')?);
        let access = [('r', libc::PROT_READ), ('x', libc::PROT_EXEC)].into_iter().filter(|it| rights.contains(it.0));
        Some((hexadecimal(start)?..hexadecimal(end)?, access.map(|it| it.1).sum(), hexadecimal(offset)? as u64))
    };
    let maps = holdfast_rank::open(c"/proc/self/maps", OFlags::CLOEXEC, Mode::empty());
    let (mut text, mut part) = (Vec::new(), [0; PAGE]);
    while let Ok(Ok(length @ 1..)) = maps.as_ref().map(|maps| rustix::io::read(maps, &mut part)) {
        text.extend_from_slice(&part[..length]);
    }
    String::from_utf8_lossy(&text).lines().filter_map(piece).collect()
}

fn is_beyond_children(status: Status) -> bool {
    status.links == 0 && super::children::is_alone()
}

/// Whether this machine has the folder in which that name lies.
fn has_folder_of(path: &[u8]) -> bool {
    path.iter().rposition(|byte| *byte == b'/').is_some_and(|end| holdfast_rank::marked::stat(&path[..=end]).is_ok())
}

impl Files {
    /// Makes the shared mappings of the launcher's file show the machine's `file`.
    pub(super) fn replace_copies(&mut self, id: FileId, file: BorrowedFd) {
        self.mappings.iter().filter(|it| it.id == id).for_each(Followed::lift_overlay);
        for Followed { range, copy, watched, .. } in Vec::from_iter(self.mappings.extract_if(.., |it| it.id == id)) {
            let inode = rustix::fs::fstat(&copy).map_or(0, |it| it.st_ino);
            for (at, access, offset) in pieces_of(inode, true) {
                map_shared(at, access, libc::MAP_SHARED | libc::MAP_FIXED, file, range.start + offset)
                    .expect("it takes the place of a mapping as large");
            }
            match (watched, self.unfollowed.iter().position(|it| it.1 == id)) {
                (Some((handle, _)), _) => self.client.close_own(handle),
                (None, Some(index)) => {
                    _ = self.client.request(&Request::Unmapped { id: self.unfollowed.remove(index).1 })
                }
                (None, None) => {}
            }
        }
    }

    /// For a shared mapping, at `start`, of that `range` of the file.
    pub(super) fn follow_writes(
        &mut self,
        handle: Handle,
        path: &[u8],
        start: usize,
        range: Range<u64>,
        copy: &OwnedFd,
    ) {
        let (id, addresses) = (self.client.id_of(handle), start..start + (range.end - range.start) as usize);
        let followed = self.follow(handle, path, range, copy);
        if followed.as_ref().is_none_or(|it| it.watched.is_none())
            && let Ok(status) = self.client.status(handle)
        {
            let copied = followed.is_none().then_some((status.size, status.modified));
            self.client.request(&Request::Unfollowed { handle, copied }).ok();
            self.unfollowed.push((addresses, id));
            HAS_UNFOLLOWED.store(true, Relaxed);
        }
        HAS_FOLLOWED.fetch_or(followed.is_some(), Relaxed);
        let first = self.mappings.len();
        self.mappings.extend(followed);
        if self.client.has_children() {
            self.expose_mappings(first, super::children::present_run());
        }
    }

    /// Tells the launcher of those that are gone.
    pub(super) fn end_unfollowed(&mut self, is_gone: impl Fn(&Range<usize>) -> bool) {
        for (_, id) in self.unfollowed.extract_if(.., |it| is_gone(&it.0)) {
            self.client.request(&Request::Unmapped { id }).ok();
        }
    }

    fn follow(&mut self, handle: Handle, path: &[u8], range: Range<u64>, copy: &OwnedFd) -> Option<Followed> {
        let (id, (changes, has_writer)) = (self.client.id_of(handle), self.client.others_at(handle));
        // On another thread, scheduling would decide after which message the looks begin.
        let may_change = holdfast_rank::recording();
        if !may_change && !has_writer && !self.client.writes(id) {
            return None;
        }
        self.forget_unmapped();
        let expects_writers =
            may_change && self.mappings.iter().filter(|it| it.watched.is_some()).count() < WATCHED_MAX;
        if !expects_writers && !has_writer && !self.client.writes(id) {
            return None;
        }
        let is_polled = expects_writers
            && self.mappings.iter().filter(|it| it.is_polled).count() < POLLED_MAX
            && self.client.status(handle).is_ok_and(|it| it.mode & 0o222 != 0);
        let is_out_of_reach = self.client.status(handle).is_ok_and(is_beyond_children);
        let copy = rustix::io::fcntl_dupfd_cloexec(copy, COPIES_FROM).ok()?;
        let name = (has_writer || expects_writers).then(|| self.launchers_name(path));
        let mut watched = name.and_then(|path| self.client.open(&path, libc::O_RDONLY as u32 | MAPPED, 0).ok());
        // The name may be another file's by now.
        watched.take_if(|it| self.client.id_of(*it) != id).into_iter().for_each(|other| self.client.close_own(other));
        let has_left_name = watched.is_none() && (has_writer || expects_writers);
        if has_left_name {
            let path = format!("{OPEN_FILES}{}", handle.0);
            watched = self.client.open(path.as_bytes(), libc::O_RDONLY as u32 | MAPPED, 0).ok();
        }
        watched.inspect(|_| holdfast_rank::arm_after_receive());
        let is_due = !expects_writers || self.client.others_at(handle) != (changes, false);
        let watched = watched.map(|handle| (handle, changes));
        let inode_here = match has_left_name || may_change && holdfast_rank::may_be_repeating() {
            true => has_folder_of(path).then_some(id.inode),
            false => holdfast_rank::marked::stat(path).ok().map(|it| it.st_ino),
        };
        Some(Followed {
            id,
            path: path.into(),
            inode_here,
            is_out_of_reach,
            range,
            copy,
            watched,
            is_polled,
            is_due,
            looks: 0,
            waits: 0,
        })
    }

    /// That is recorded, since any thread may have unmapped them.
    fn forget_unmapped(&mut self) {
        if self.mappings.is_empty() {
            return;
        }
        let maps = std::fs::read("/proc/self/maps").unwrap_or_default();
        let maps = String::from_utf8_lossy(&maps);
        let copies = maps.lines().filter(|line| line.contains("/memfd:"));
        let inodes: Vec<u64> = copies.filter_map(|line| line.split_whitespace().nth(4)?.parse().ok()).collect();
        let is_gone = |it: &Followed| {
            !maps.is_empty()
                && rustix::fs::fstat(&it.copy).is_ok_and(|it| !inodes.contains(&it.st_ino))
                && !it.is_overlaid()
        };
        let live = || self.mappings.iter().map(|it| is_gone(it).into()).collect();
        let mut gone = holdfast_rank::outcome_bytes(Kind::Unmapped as u8, live).into_iter();
        for mapping in self.mappings.extract_if(.., |_| gone.next() == Some(1)) {
            mapping.lift_overlay();
            mapping.watched.into_iter().for_each(|(handle, _)| self.client.close_own(handle));
        }
    }

    pub(super) fn stop_following(&mut self) {
        self.end_unfollowed(|_| true);
        self.end_moved_locks(0..=c_int::MAX);
        self.end_holds(&(0..usize::MAX));
        overlay::lift_all();
        self.mappings.drain(..).filter_map(|it| it.watched).for_each(|(handle, _)| self.client.close_own(handle));
    }

    /// Changes the size of the file, and of its mappings.
    pub(super) fn resize(&mut self, handle: Handle, size: u64, grow_only: bool) -> Result<()> {
        self.client.resize(handle, size, grow_only).map(|()| self.write_to_mappings(handle, None, &[]))
    }

    /// For this rank's own write. Without an offset, the file's size has changed.
    pub(super) fn write_to_mappings(&mut self, handle: Handle, offset: Option<u64>, bytes: &[u8]) {
        if self.mappings.is_empty() {
            return;
        }
        let id = self.client.id_of(handle);
        for mapping @ Followed { range, copy, .. } in self.mappings.iter().filter(|it| it.id == id) {
            mapping.renew_overlay();
            let offset = offset.unwrap_or_else(|| {
                let size = self.client.status(handle).map_or(range.end, |it| it.size);
                holdfast_rank::marked::ftruncate(copy, size.clamp(range.start, range.end) - range.start).ok();
                let end = if bytes.is_empty() { size } else { self.client.appended_to(handle).unwrap_or(size) };
                end.saturating_sub(bytes.len() as u64)
            });
            let (start, end) = (offset.max(range.start), range.end.min(offset + bytes.len() as u64));
            if start < end {
                holdfast_rank::marked::pwrite(
                    copy,
                    &bytes[(start - offset) as usize..(end - offset) as usize],
                    start - range.start,
                )
                .ok();
            }
        }
    }

    /// Whether this machine may have any with such a status. That of one which has left its name is unknown.
    pub(super) fn may_have_mapped_file(&self, is_wanted: impl Fn(&rustix::fs::Stat) -> bool) -> bool {
        self.mappings.iter().filter(|it| !it.is_out_of_reach).any(|it| {
            match holdfast_rank::marked::stat_anew(&it.path[..]) {
                Ok(status) => it.inode_here.is_some_and(|inode| inode != status.st_ino) || is_wanted(&status),
                Err(_) => it.inode_here.is_some(),
            }
        })
    }

    pub(super) fn refresh_after_message(&mut self) {
        let is_marked = holdfast_rank::marks_messages();
        let asked = self.mappings.iter_mut().filter(|it| it.watched.is_some() && (it.is_due || is_marked));
        asked.for_each(|it| it.waits += 1);
        if self.mappings.iter().any(|it| it.is_polled && it.waits == WAITS_UNSAID) {
            self.report(
                "asks after each message whether a file that it has mapped has changed, which is slow. If it never does, \
                 make it read-only (chmod a-w)"
                    .into(),
            );
        }
        self.refresh_mappings(is_marked, false);
    }

    /// Ranks may order themselves by files and locks, so any reply may tell the program that a mapped file has changed.
    pub(super) fn refresh_after_reply(&mut self) {
        if holdfast_rank::recording() {
            self.refresh_mappings(holdfast_rank::marks_messages(), true);
        } else if IS_MARKED_BY_REPLY.load(Relaxed) {
            self.refresh_mappings(true, true);
        }
    }

    /// It asks about the files that have a writer; `and_polled` about those too; and about all if any `may_have_changed`.
    pub(super) fn refresh_mappings(&mut self, may_have_changed: bool, and_polled: bool) {
        let is_recorded = holdfast_rank::recording();
        if is_recorded && self.mappings.iter().any(|it| it.watched.is_some() && (it.looks + 1).is_power_of_two()) {
            self.forget_unmapped();
        }
        for mapping in &mut self.mappings {
            let Followed { range, copy, watched, is_polled, is_due, looks, is_out_of_reach, .. } = mapping;
            let Some((handle, seen)) = *watched else { continue };
            *looks += u64::from(is_recorded);
            if !(*is_due || may_have_changed || and_polled && *is_polled) {
                holdfast_rank::arm_after_receive();
                continue;
            }
            let status = self.client.status(handle);
            *is_out_of_reach = status.is_ok_and(|it| it.links == 0 && *is_out_of_reach || is_beyond_children(it));
            let end = status.map(|it| it.size.clamp(range.start, range.end));
            let (changes, has_writer) = self.client.others_at(handle);
            if let (Ok(end), true) = (end, changes != seen) {
                holdfast_rank::marked::ftruncate(&*copy, end - range.start).ok();
            }
            let end = end.unwrap_or(0);
            for offset in (range.start..end).step_by(PIECE as usize).filter(|_| changes != seen) {
                let mut piece = vec![0; PIECE.min(end - offset) as usize];
                let length = self.client.read(handle, offset, &mut piece).unwrap_or(0);
                holdfast_rank::marked::pwrite(&*copy, &piece[..length], offset - range.start).ok();
            }
            *is_due = has_writer || self.client.stores_to(handle).is_some();
            *watched = Some((handle, changes));
            if changes != seen {
                mapping.renew_overlay_if_different();
            }
            holdfast_rank::arm_after_receive();
        }
        self.join_shared_memory();
    }

    /// For the mapped files that another rank has mapped for writing since.
    fn join_shared_memory(&mut self) {
        let mut is_shared =
            |it: &Followed| it.watched.is_some_and(|(handle, _)| self.client.stores_to(handle).is_some());
        if !self.mappings.iter().any(&mut is_shared) {
            return;
        }
        holdfast_rank::recording().then(|| self.forget_unmapped());
        for id in Vec::from_iter(self.mappings.iter().map(|it| it.id)) {
            let watched =
                self.mappings.iter().filter(|it| it.id == id).find_map(|it| Some((it.watched?.0, it.path.clone())));
            if let Some((handle, path)) = watched.filter(|it| self.client.stores_to(it.0).is_some())
                && let Some(file) = self.shared_in_place_of(handle, &path)
            {
                self.replace_copies(id, file.as_fd());
            }
        }
    }
}
