//! The memory of parcels that are kept here. It comes in slabs of huge pages, which one parcel leaves to the next, since
//! fresh pages cost more than the transfer into them (journal/copies-in-memory.md).

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use rustix::mm::{Advice, MapFlags, ProtFlags};

use super::direct::HUGE_PAGE;
use super::parcel::{Parcel, STEP};
use super::reserve::{can_spare, leaves_free};
use super::sink::Sink;
use crate::worker::{self, lock};

/// Small enough to waste little of the last one, and large enough that 100 GB stay within the kernel's count of mappings.
const SLAB: usize = 4 * HUGE_PAGE;
/// A parcel is refused unless the machine's memory would have one part in so many left, since the kernel would kill a process for it.
const LAST_PART: u64 = 32;

/// The address of a mapping that nothing else points into.
struct Slab(usize);

impl Slab {
    fn map() -> io::Result<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: a new mapping, which is cut down to whole huge pages. No advice changes a byte, and any may be refused.
        unsafe {
            let around = rustix::mm::mmap_anonymous(std::ptr::null_mut(), SLAB + HUGE_PAGE, access, MapFlags::PRIVATE)?;
            let before = around.cast::<u8>().align_offset(HUGE_PAGE);
            let start = around.add(before);
            for (excess, length) in [(around, before), (start.add(SLAB), HUGE_PAGE - before)] {
                let _ = rustix::mm::munmap(excess, length);
            }
            for advice in [Advice::LinuxHugepage, Advice::LinuxDontFork, Advice::LinuxDontDump] {
                let _ = rustix::mm::madvise(start, SLAB, advice);
            }
            Ok(Self(start as usize))
        }
    }

    fn bytes(&self) -> &[u8] {
        // SAFETY: it is mapped until it is dropped.
        unsafe { std::slice::from_raw_parts(self.0 as *const u8, SLAB) }
    }

    fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: likewise, and only this value gives access to it.
        unsafe { std::slice::from_raw_parts_mut(self.0 as *mut u8, SLAB) }
    }
}

impl Drop for Slab {
    fn drop(&mut self) {
        // SAFETY: the mapping is ours, and nothing borrows it any more.
        let _ = unsafe { rustix::mm::munmap(self.0 as _, SLAB) };
    }
}

/// A blob store's slabs.
#[derive(Clone, Default)]
pub(super) struct Slabs(Arc<Mutex<Stock>>);

#[derive(Default)]
struct Stock {
    free: Vec<Slab>,
    lent: usize,
    /// So many in all are kept, also if they are unused.
    wanted: usize,
    is_filling: bool,
    /// The most that were lent in this period, and in the last.
    peaks: [usize; 2],
    is_reused: bool,
}

impl Stock {
    /// Frees the unused ones beyond so many in all, unless they are wanted.
    fn cut_to(&mut self, count: usize) {
        let staying = count.max(self.wanted).saturating_sub(self.lent);
        if staying < self.free.len() {
            let excess = self.free.split_off(staying);
            worker::spawn(c"reserve", || drop(excess));
        }
    }
}

impl Slabs {
    /// Ends a period. What neither this one nor the last has needed is freed, beyond `least` bytes in all.
    pub fn review(&self, least: u64, touches: bool) {
        let mut stock = lock(&self.0);
        let needed = stock.peaks[0].max(stock.peaks[1]);
        (stock.wanted, stock.peaks) = (least.div_ceil(SLAB as u64) as usize, [stock.lent, stock.peaks[0]]);
        stock.cut_to(needed);
        if touches && stock.lent + stock.free.len() < stock.wanted && !std::mem::replace(&mut stock.is_filling, true) {
            let slabs = self.clone();
            worker::spawn(c"reserve", move || while slabs.add_one() {});
        }
    }

    /// Frees what is unused, and what becomes so before the next parcel.
    pub fn clear(&self) {
        let mut stock = lock(&self.0);
        (stock.wanted, stock.peaks, stock.is_reused) = (0, [0, 0], false);
        stock.cut_to(0);
    }

    /// Says whether to go on.
    fn add_one(&self) -> bool {
        let mut made = can_spare(SLAB as u64).then(|| Slab::map().ok()).flatten();
        let pages = made.iter_mut().flat_map(|slab| slab.bytes_mut().iter_mut().step_by(4096));
        pages.for_each(|byte| *byte = std::hint::black_box(0));
        let mut stock = lock(&self.0);
        stock.is_filling = made.is_some() && stock.lent + stock.free.len() < stock.wanted;
        if stock.is_filling {
            stock.free.extend(made);
        }
        stock.is_filling
    }

    fn lend(&self) -> io::Result<Lent> {
        let used = lock(&self.0).free.pop();
        let slab = used.map_or_else(Slab::map, Ok)?;
        let stock = &mut *lock(&self.0);
        stock.lent += 1;
        (stock.peaks[0], stock.is_reused) = (stock.peaks[0].max(stock.lent), true);
        Ok(Lent { slab: Some(slab), home: self.clone() })
    }
}

/// A slab that goes back when its parcel has been released, and the last transfer of that has ended.
struct Lent {
    slab: Option<Slab>,
    home: Slabs,
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        self.slab.as_ref().map_or(&[], Slab::bytes)
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        let mut stock = lock(&self.home.0);
        stock.lent -= 1;
        if stock.is_reused {
            stock.free.extend(self.slab.take());
        }
    }
}

/// Receives a parcel straight into the memory that it is kept in.
pub(super) struct MemorySink {
    slabs: Vec<Lent>,
    /// The end of the parcel, if that is too short for a huge page.
    tail: Vec<u8>,
    filled: usize,
    length: usize,
}

impl MemorySink {
    pub fn new(from: &Slabs, length: u64) -> io::Result<Self> {
        let length = length as usize;
        let tail = Some(length % SLAB).filter(|rest| *rest < HUGE_PAGE).unwrap_or(0);
        let count = (length - tail).div_ceil(SLAB);
        let lacking = count.saturating_sub(lock(&from.0).free.len());
        if lacking > 0 && leaves_free((lacking * SLAB) as u64, LAST_PART) == Some(false) {
            return Err(ErrorKind::OutOfMemory.into());
        }
        let slabs = (0..count).map(|_| from.lend()).collect::<io::Result<_>>()?;
        Ok(Self { slabs, tail: vec![0; tail], filled: 0, length })
    }

    /// Whoever pulls it checks it against the publisher's `checksum`.
    pub fn into_parcel(self, checksum: u64) -> Parcel {
        let starts = (0..).step_by(SLAB);
        let slabs =
            starts.zip(self.slabs).map(|(at, slab)| Bytes::from_owner(slab).slice(..SLAB.min(self.length - at)));
        Parcel::kept(slabs.chain([self.tail.into()]).collect(), checksum)
    }
}

impl Sink for MemorySink {
    fn left(&self) -> u64 {
        (self.length - self.filled) as u64
    }

    fn room(&mut self) -> &mut [u8] {
        let slab = self.slabs.get_mut(self.filled / SLAB).and_then(|lent| lent.slab.as_mut());
        let piece = slab.map_or(&mut self.tail[..], Slab::bytes_mut);
        &mut piece[self.filled % SLAB..][..STEP.min(self.length - self.filled)]
    }

    fn advance(&mut self) -> io::Result<()> {
        self.filled += self.room().len();
        Ok(())
    }
}

const _: () = assert!(SLAB.is_multiple_of(STEP), "a step lies in one slab");

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parcel_leaves_its_memory_to_the_next_unless_that_has_long_been_unused() {
        let slabs = Slabs::default();
        let address_of_next = || MemorySink::new(&slabs, SLAB as u64).unwrap().room().as_ptr();
        let first = MemorySink::new(&slabs, SLAB as u64).unwrap().into_parcel(0);
        let second = address_of_next();
        assert_ne!(first.in_place(0, STEP).unwrap().as_ptr(), second);
        assert_eq!((address_of_next(), lock(&slabs.0).free.len()), (second, 1));
        for left in [1, 1, 0] {
            slabs.review(0, false);
            assert_eq!(lock(&slabs.0).free.len(), left);
        }
        slabs.clear();
        drop(first);
        assert!(lock(&slabs.0).free.is_empty());
    }
}
