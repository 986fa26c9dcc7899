//! A mapping keeps the open file description that it was made from, and so that description's locks, until it is unmapped.

use holdfast_files::wire::Handle;
use libc::{c_int, c_long};
use rustix::io::Result;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{PoisonError, RwLock};

use super::{PAGE, moved_locks};
use crate::files::{Entered, Files, enter, order};
use crate::kernel::{self, Arguments};

const LISTED_MAX: usize = 64;

/// How many pieces [`Holds`] has, and the first of them. An allocator's `munmap` must not wait for the files.
static COUNT: AtomicUsize = AtomicUsize::new(0);
static LISTED: RwLock<[Range<usize>; LISTED_MAX]> = RwLock::new([const { 0..0 }; LISTED_MAX]);

#[derive(Default)]
pub(in crate::files) struct Holds {
    /// What is still mapped of each open handle.
    pieces: Vec<(Range<usize>, Handle)>,
    /// The handles through which a lock of the description's has been taken.
    locked: BTreeSet<Handle>,
    /// Those that only a mapping keeps open.
    kept: BTreeSet<Handle>,
}

fn overlap(one: &Range<usize>, other: &Range<usize>) -> bool {
    one.start < other.end && other.start < one.end
}

impl Holds {
    fn publish(&self) {
        let mut listed = LISTED.write().unwrap_or_else(PoisonError::into_inner);
        for (index, slot) in listed.iter_mut().enumerate() {
            *slot = self.pieces.get(index).map_or(0..0, |it| it.0.clone());
        }
        COUNT.store(self.pieces.len(), Relaxed);
    }

    fn cut(&mut self, gone: &Range<usize>) {
        for (range, handle) in Vec::from_iter(self.pieces.extract_if(.., |it| overlap(&it.0, gone))) {
            let rest = [range.start..gone.start, gone.end..range.end].into_iter().filter(|it| !it.is_empty());
            self.pieces.extend(rest.map(|it| (it, handle)));
        }
        self.publish();
    }

    pub(in crate::files) fn note_mapping(&mut self, handle: Handle, start: usize, length: usize) {
        self.pieces.push((start..start + length.next_multiple_of(PAGE), handle));
        self.publish();
    }

    pub(in crate::files) fn note_locked(&mut self, handle: Handle) {
        self.locked.insert(handle);
    }

    pub(super) fn note_unlocked(&mut self, handle: Handle) {
        self.locked.remove(&handle);
    }

    fn is_mapped(&self, handle: Handle) -> bool {
        self.pieces.iter().any(|it| it.1 == handle)
    }
}

/// The files, if any piece lies at these `places`. It is a file call only if it may release a lock.
fn enter_for(places: &[Range<usize>]) -> Option<Entered> {
    let is_concerned = |piece: &Range<usize>| places.iter().any(|it| overlap(piece, it));
    let count = COUNT.load(Relaxed);
    let is_unlisted = || LISTED.try_read().is_ok_and(|listed| !listed.iter().any(is_concerned));
    if count == 0 || count <= LISTED_MAX && is_unlisted() {
        return None;
    }
    let files = order::enter_out_of_turn()?;
    if !files.holds.pieces.iter().any(|it| is_concerned(&it.0) && files.holds.locked.contains(&it.1)) {
        return Some(files);
    }
    drop(files);
    enter()
}

pub(super) fn pages(start: usize, length: usize) -> Range<usize> {
    start..start.saturating_add(length.checked_next_multiple_of(PAGE).unwrap_or(0))
}

/// For a call that ends whatever is mapped there.
pub(super) fn before_unmapping(start: usize, length: usize) {
    let gone = pages(start, length);
    if start.is_multiple_of(PAGE)
        && !gone.is_empty()
        && let Some(mut files) = enter_for(std::slice::from_ref(&gone))
    {
        files.end_holds(&gone);
    }
}

/// Follows a call of `mremap` with these arguments, which `real` makes.
pub(super) fn remap(
    [old, old_length, length, flags, target, _]: Arguments,
    real: impl FnOnce() -> Result<usize>,
) -> Result<usize> {
    let replaced = if flags as c_int & libc::MREMAP_FIXED == 0 { 0..0 } else { pages(target, length) };
    let Some(mut files) = enter_for(&[pages(old, old_length.max(1)), replaced]) else { return real() };
    let start = real()?;
    let handle = files.holds.pieces.iter().find(|it| it.0.contains(&old)).map(|it| it.1);
    if flags as c_int & libc::MREMAP_DONTUNMAP == 0 && old_length > 0 {
        files.holds.cut(&pages(old, old_length));
    }
    files.holds.cut(&pages(start, length));
    handle.inspect(|it| files.holds.note_mapping(*it, start, length));
    files.close_unmapped();
    Ok(start)
}

/// Carries out a system call if it moves a mapping, or is about the locks of a file that has moved.
///
/// # Safety
/// The arguments must be valid for the call.
#[inline]
pub(in crate::files) unsafe fn dispatch(number: c_long, arguments: Arguments) -> Option<Result<usize>> {
    let [start, length, _, flags, ..] = arguments;
    match number {
        libc::SYS_munmap => before_unmapping(start, length),
        libc::SYS_mmap if flags as c_int & libc::MAP_FIXED != 0 => before_unmapping(start, length),
        // SAFETY: the caller says so.
        libc::SYS_mremap => return Some(remap(arguments, || unsafe { kernel::call(number, arguments) })),
        // SAFETY: the caller says so.
        _ => return unsafe { moved_locks::dispatch(number, arguments) },
    }
    None
}

impl Files {
    /// For a handle that has no descriptor left. If a mapping keeps its lock, this does the rest of what others notice of a close.
    pub(in crate::files) fn keep_for_mapping(&mut self, handle: Handle) -> bool {
        let is_mapped = self.holds.is_mapped(handle);
        if is_mapped && self.holds.locked.contains(&handle) {
            self.holds.kept.insert(handle);
            self.client.settle_all();
            self.close_duplicate(handle);
            return true;
        }
        self.moved_locks.note_close(self.client.id_of(handle), Some(handle));
        self.holds.note_unlocked(handle);
        self.holds.kept.remove(&handle);
        if is_mapped {
            self.holds.pieces.retain(|it| it.1 != handle);
            self.holds.publish();
        }
        false
    }

    /// Closes the handles that only mappings at these addresses have kept.
    pub(super) fn end_holds(&mut self, gone: &Range<usize>) {
        self.holds.cut(gone);
        self.close_unmapped();
    }

    fn close_unmapped(&mut self) {
        for handle in self.holds.kept.clone() {
            if !self.holds.is_mapped(handle) {
                self.holds.kept.remove(&handle);
                self.close_if_unused(handle);
            }
        }
    }
}
