//! The ledger's file. Its entries change twice for each write of a rank's, so it is mapped where that is safe.

#![expect(unsafe_code, reason = "no crate stores to a mapping in an order that a kill cannot tear")]

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU8, Ordering};

use rustix::mm::{self, MapFlags, ProtFlags};

/// An entry has two halves, and its first byte says which of them counts. The other takes the next value.
pub(super) const ROOM: usize = 256;
const HALVES: [usize; 2] = [1, ROOM / 2];
/// So much of the file is mapped.
const WINDOW: usize = 16 << 20;
/// On ext4, XFS and tmpfs, a store to bytes that have been written needs no room. Elsewhere a full disk would raise `SIGBUS`.
const IN_PLACE: [u32; 3] = [0xef53, 0x5846_5342, 0x0102_1994];

struct Mapping(NonNull<u8>);

impl Mapping {
    fn of(file: &File) -> Option<Mapping> {
        rustix::fs::fstatfs(file).ok().filter(|it| IN_PLACE.contains(&(it.f_type as u32)))?;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the place.
        let start = unsafe { mm::mmap(std::ptr::null_mut(), WINDOW, access, MapFlags::SHARED, file, 0) };
        NonNull::new(start.ok()?.cast()).map(Mapping)
    }

    fn entry(&self, at: usize) -> Option<&[AtomicU8; ROOM]> {
        // SAFETY: it lies within the mapping, and any bytes are valid.
        (at + ROOM <= WINDOW).then(|| unsafe { self.0.add(at).cast().as_ref() })
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: no entry outlives it.
        unsafe { mm::munmap(self.0.as_ptr().cast(), WINDOW) }.ok();
    }
}

pub(super) struct Entries {
    pub file: File,
    mapping: Option<Mapping>,
}

impl Entries {
    pub fn new(file: File) -> Entries {
        Entries { mapping: Mapping::of(&file), file }
    }

    /// The values of all, each with whatever follows it in its half.
    pub fn read(&self) -> io::Result<Vec<Vec<u8>>> {
        let mut bytes = Vec::new();
        (&self.file).read_to_end(&mut bytes)?;
        Ok(bytes.chunks_exact(ROOM).map(|entry| entry[HALVES[usize::from(entry[0] & 1)]..].to_vec()).collect())
    }

    /// Makes the entry `at` that offset. If that fails, all entries are dropped, so that none is out of date.
    pub fn write(&mut self, at: u64, value: &[u8]) -> io::Result<()> {
        let mut entry = [0; ROOM];
        entry[HALVES[0]..][..value.len()].copy_from_slice(value);
        self.file.write_all_at(&entry, at).or_else(|_| {
            self.mapping = None;
            self.file.set_len(0)
        })
    }

    /// Likewise for an entry that has been written since the file was last cut.
    pub fn update(&mut self, at: u64, value: &[u8]) -> io::Result<()> {
        let Some(entry) = self.mapping.as_ref().and_then(|it| it.entry(at as usize)) else {
            return self.write(at, value);
        };
        let next = !entry[0].load(Ordering::Relaxed) & 1;
        let half = &entry[HALVES[usize::from(next)]..][..ROOM / 2 - 1];
        half[..value.len()].iter().zip(value).for_each(|(cell, byte)| cell.store(*byte, Ordering::Relaxed));
        entry[0].store(next, Ordering::SeqCst);
        Ok(())
    }
}
