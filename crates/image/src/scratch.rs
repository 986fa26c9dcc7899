//! Working memory for a snapshot, which cannot use the allocator and must not appear in the image.

use std::cell::Cell;
use std::mem::MaybeUninit;
use std::ops::{Deref, DerefMut};

use holdfast_image_format::addresses::{PAGE, SCRATCH, WINDOW};
use rustix::io::Errno;
use rustix::mm::{MapFlags, ProtFlags};

use crate::error::{Context, Failure};

/// The scratch window. All that was taken from it goes when it is dropped.
pub struct Scratch {
    free: Cell<u64>,
}

impl Scratch {
    pub fn new() -> Scratch {
        Scratch { free: Cell::new(SCRATCH) }
    }

    /// Zeroed bytes, which cost nothing until they are touched.
    #[expect(clippy::mut_from_ref, reason = "each call maps pages of its own")]
    pub fn bytes(&self, length: usize) -> Result<&mut [u8], Failure> {
        let address = self.free.replace(self.free.get() + (length as u64).next_multiple_of(PAGE));
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE | MapFlags::FIXED;
        // SAFETY: the window is ours, these addresses are handed out once, and they stay mapped until `self` goes.
        unsafe {
            rustix::mm::mmap_anonymous(address as _, length, ProtFlags::READ | ProtFlags::WRITE, flags)
                .to("map working memory")?;
            Ok(std::slice::from_raw_parts_mut(address as *mut u8, length))
        }
    }

    pub fn table<T: Copy>(&self, capacity: usize) -> Result<Table<'_, T>, Failure> {
        let bytes = self.bytes(capacity * size_of::<T>())?;
        // SAFETY: the bytes are page-aligned, ours alone, and enough.
        let entries = unsafe { std::slice::from_raw_parts_mut(bytes.as_mut_ptr().cast(), capacity) };
        Ok(Table { entries, length: 0 })
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // SAFETY: nothing borrowed from `self` is left.
        let _ = unsafe { rustix::mm::munmap(SCRATCH as _, WINDOW as usize) };
    }
}

/// A vector that cannot grow beyond its first capacity.
pub struct Table<'a, T> {
    entries: &'a mut [MaybeUninit<T>],
    length: usize,
}

impl<T> Table<'_, T> {
    /// Appends an entry and returns its index.
    pub fn push(&mut self, entry: T) -> Result<u64, Failure> {
        self.entries.get_mut(self.length).ok_or(Errno::NOBUFS).to("list so many mappings and files")?.write(entry);
        self.length += 1;
        Ok(self.length as u64 - 1)
    }
}

impl<T> Deref for Table<'_, T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        // SAFETY: the first `length` entries have been written.
        unsafe { std::slice::from_raw_parts(self.entries.as_ptr().cast(), self.length) }
    }
}

impl<T> DerefMut for Table<'_, T> {
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as for `deref`.
        unsafe { std::slice::from_raw_parts_mut(self.entries.as_mut_ptr().cast(), self.length) }
    }
}
