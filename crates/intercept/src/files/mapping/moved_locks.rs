//! The locks of a descriptor that becomes the kernel's, because it is mapped shared and writable.
//!
//! No lock can pass from the launcher to this process without a moment in which another could take it. So the launcher keeps
//! those that the descriptor has then, until the program releases them or nothing refers to the description any more.
//! If the machine's file is another than the launcher's, it gets the same locks.

use holdfast_files::wire::{FileId, Handle, Lock, LockFamily, LockMode};
use libc::{c_int, c_long};
use rustix::io::{Result, retry_on_intr};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::files::locks::{self, LockCall};
use crate::files::{Files, enter, is_ours, order, recorded};
use crate::kernel::{self, Arguments};

static ARE_ANY: AtomicBool = AtomicBool::new(false);

#[derive(Default)]
pub(in crate::files) struct MovedLocks {
    /// The changes that lead to the present locks of the descriptors which may yet move, or have.
    changes: Vec<(FileId, Handle, Lock)>,
    descriptors: BTreeMap<c_int, Moved>,
}

#[derive(Clone, Copy)]
pub(in crate::files) struct Moved {
    handle: Handle,
    /// The machine's file is the launcher's, so a lock of this process's would be in the way of the launcher's.
    is_same_file: bool,
}

impl MovedLocks {
    pub fn note_change(&mut self, id: FileId, handle: Handle, lock: Lock) {
        let is_owners = |(file, other, earlier): &(FileId, Handle, Lock)| {
            earlier.family == lock.family && (*other == handle || lock.family == LockFamily::Process && *file == id)
        };
        self.changes.retain(|it| !(is_owners(it) && lock.start <= it.2.start && it.2.end <= lock.end));
        let overlaps = |it: &(FileId, Handle, Lock)| is_owners(it) && it.2.start < lock.end && lock.start < it.2.end;
        if lock.mode != LockMode::Unlocked || self.changes.iter().any(overlaps) {
            self.changes.push((id, handle, lock));
        }
    }

    /// Closing any descriptor of a file ends the process's record locks, and the `last` one its description's.
    pub fn note_close(&mut self, id: FileId, last: Option<Handle>) {
        self.changes.retain(|(file, handle, lock)| match lock.family {
            LockFamily::Process => *file != id,
            _ => Some(*handle) != last,
        });
    }

    fn changes_of(&self, id: FileId, handle: Handle) -> impl Iterator<Item = Lock> {
        let is_its =
            move |it: &&(FileId, Handle, Lock)| it.1 == handle || it.2.family == LockFamily::Process && it.0 == id;
        self.changes.iter().filter(is_its).map(|it| it.2)
    }

    pub fn add(&mut self, descriptor: c_int, moved: Moved) {
        self.descriptors.insert(descriptor, moved);
        ARE_ANY.store(true, Relaxed);
    }

    /// The one that has the locks of this descriptor of the kernel's.
    pub fn handle_of(&self, descriptor: c_int) -> Option<Handle> {
        self.descriptors.get(&descriptor).map(|it| it.handle)
    }

    pub fn uses(&self, handle: Handle) -> bool {
        self.descriptors.values().any(|it| it.handle == handle)
    }
}

impl Files {
    /// For a `handle` whose place the machine's `file` takes. None if it has no lock.
    pub(in crate::files) fn move_locks(
        &mut self,
        handle: Handle,
        path: &[u8],
        file: BorrowedFd,
    ) -> Result<Option<Moved>> {
        let id = self.client.id_of(handle);
        let changes = Vec::from_iter(self.moved_locks.changes_of(id, handle));
        if changes.iter().all(|it| it.mode == LockMode::Unlocked) {
            return Ok(None);
        }
        // A shared file system's device has another number on each computer.
        let own = rustix::fs::fstat(file)?;
        let is_same_file = own.st_ino == id.inode && (own.st_dev == id.device || !self.places.is_in_memory(path));
        let moved = Moved { handle, is_same_file: recorded(is_same_file) };
        if !is_same_file && !moved.is_same_file {
            changes
                .into_iter()
                .try_for_each(|lock| retry_on_intr(|| locks::await_at_kernel(file.as_raw_fd(), lock)))?;
        }
        Ok(Some(moved))
    }

    /// For descriptors that have been closed.
    pub(super) fn end_moved_locks(&mut self, closed: RangeInclusive<c_int>) {
        for (_, Moved { handle, .. }) in Vec::from_iter(self.moved_locks.descriptors.extract_if(closed, |_, _| true)) {
            if self.client.is_open(handle) {
                self.close_duplicate(handle);
                self.close_if_unused(handle);
            }
        }
        ARE_ANY.store(!self.moved_locks.descriptors.is_empty(), Relaxed);
    }

    /// Leaves all later locks to the kernel, if the launcher has none left.
    fn leave_locks_to_kernel(&mut self, handle: Handle) {
        let id = self.client.id_of(handle);
        if self.moved_locks.changes_of(id, handle).all(|it| it.mode == LockMode::Unlocked) {
            self.moved_locks.descriptors.retain(|_, it| it.handle != handle);
            ARE_ANY.store(!self.moved_locks.descriptors.is_empty(), Relaxed);
            self.holds.note_unlocked(handle);
            self.close_if_unused(handle);
        }
    }
}

fn first_among(descriptors: RangeInclusive<c_int>) -> Option<Moved> {
    let files = (ARE_ANY.load(Relaxed) && !descriptors.is_empty()).then(order::enter_out_of_turn)??;
    files.moved_locks.descriptors.range(descriptors).next().map(|(_, moved)| *moved)
}

/// Carries out a call if it is about the locks of such a descriptor.
///
/// # Safety
/// The arguments must be valid for the call.
#[inline]
pub(super) unsafe fn dispatch(number: c_long, arguments: Arguments) -> Option<Result<usize>> {
    ARE_ANY.load(Relaxed).then_some(())?;
    // SAFETY: the caller says so.
    let (descriptor, call) = (arguments[0] as c_int, unsafe { LockCall::decode(number, arguments) }?);
    let Moved { handle, is_same_file } = first_among(descriptor..=descriptor).filter(|_| !is_ours(descriptor))?;
    let result = match is_same_file {
        true => locks::carry_out(enter()?, descriptor, call),
        // SAFETY: the caller says so.
        false => unsafe { kernel::call(number, arguments) },
    };
    if let Some(mut files) = enter().filter(|it| it.moved_locks.handle_of(descriptor) == Some(handle)) {
        // SAFETY: the caller says so.
        let call = unsafe { LockCall::decode(number, arguments) }.filter(|it| !is_same_file && !it.is_test());
        if let Some(Ok((lock, _))) = call.filter(|_| result.is_ok()).map(|it| files.lock_of(descriptor, &it)) {
            files.set_lock(descriptor, Lock { mode: LockMode::Unlocked, ..lock }, false).ok();
        }
        files.leave_locks_to_kernel(handle);
    }
    Some(result)
}

/// Follows the duplicates and mappings of such descriptors, after a call that has given this `result`.
#[inline]
pub(crate) fn note_result(number: c_long, arguments: Arguments, result: usize) {
    if ARE_ANY.load(Relaxed) {
        follow(number, arguments, result);
    }
}

#[cold]
fn follow(number: c_long, arguments: Arguments, result: usize) {
    let ([first, second, third, flags, mapped, _], new) = (arguments.map(|it| it as c_int), result as c_int);
    let (source, closed) = match number {
        libc::SYS_close => (None, Some(first..=first)),
        libc::SYS_close_range if third as u32 & libc::CLOSE_RANGE_CLOEXEC == 0 => {
            (None, Some(first..=(second as u32).try_into().unwrap_or(c_int::MAX)))
        }
        libc::SYS_dup2 | libc::SYS_dup3 if first != second => (Some(first), Some(new..=new)),
        libc::SYS_dup => (Some(first), None),
        libc::SYS_fcntl if matches!(second, libc::F_DUPFD | libc::F_DUPFD_CLOEXEC) => (Some(first), None),
        libc::SYS_mmap if flags & libc::MAP_ANONYMOUS == 0 => (Some(mapped), None),
        _ => return,
    };
    let source = source.and_then(|it| first_among(it..=it));
    let closed = closed.filter(|it| first_among(it.clone()).is_some());
    let Some(mut files) = (source.is_some() || closed.is_some()).then(enter).flatten() else { return };
    closed.into_iter().for_each(|it| files.end_moved_locks(it));
    match source {
        Some(Moved { handle, .. }) if number == libc::SYS_mmap => {
            files.holds.note_mapping(handle, result, arguments[1])
        }
        Some(moved) => files.moved_locks.add(new, moved),
        None => {}
    }
}
