//! Which pages of a private mapping the process has written. The rest are zeros or are still the file's.

use std::os::fd::{AsRawFd, OwnedFd};

use holdfast_image_format::addresses::PAGE;
use holdfast_image_format::{Span, syscall};

use crate::error::{Context, Failure};
use crate::procfs;
use crate::scratch::Scratch;

const BATCH_BYTES: usize = 48 << 10;

/// `struct pm_scan_arg`.
#[repr(C)]
#[derive(Default)]
struct Scan {
    size: u64,
    flags: u64,
    start: u64,
    end: u64,
    walk_end: u64,
    found: u64,
    found_capacity: u64,
    max_pages: u64,
    inverted: u64,
    all_of: u64,
    any_of: u64,
    reported: u64,
}

pub struct PageMap<'a> {
    file: OwnedFd,
    batch: &'a mut [u8],
    can_scan: bool,
}

type Visit<'a> = &'a mut dyn FnMut(Span) -> Result<(), Failure>;
/// Is also told whether the kernel calls the pages swapped, as it does those of a guard region too.
type VisitUsed<'a> = &'a mut dyn FnMut(Span, bool) -> Result<(), Failure>;

impl<'a> PageMap<'a> {
    pub fn open(scratch: &'a Scratch) -> Result<PageMap<'a>, Failure> {
        let file = procfs::open(c"/proc/self/pagemap").to("open /proc/self/pagemap")?;
        Ok(PageMap { file, batch: scratch.bytes(BATCH_BYTES)?, can_scan: true })
    }

    /// Visits the written pages among `addresses`, in rising order.
    pub fn each_written(&mut self, addresses: Span, visit: Visit) -> Result<(), Failure> {
        self.each_used(addresses, &mut |pages, _| visit(pages))
    }

    /// As [`Self::each_written`], but keeps swapped pages apart from present ones.
    pub fn each_used(&mut self, addresses: Span, visit: VisitUsed) -> Result<(), Failure> {
        let mut position = addresses.start;
        while position < addresses.end() {
            let rest = Span::between(position, addresses.end());
            position = if self.can_scan { self.scan(rest, visit)? } else { self.read(rest, visit)? };
        }
        Ok(())
    }

    /// Asks for ranges, which skips untouched address space at no cost. Needs Linux 6.7. Returns how far it got.
    fn scan(&mut self, addresses: Span, visit: VisitUsed) -> Result<u64, Failure> {
        const PAGEMAP_SCAN: u64 = 0xc060_6610;
        const FILE: u64 = 1 << 2;
        const PRESENT: u64 = 1 << 3;
        const SWAPPED: u64 = 1 << 4;
        /// A start, an end and categories.
        const RANGE_BYTES: usize = 24;
        let mut scan = Scan {
            size: size_of::<Scan>() as u64,
            start: addresses.start,
            end: addresses.end(),
            found: self.batch.as_mut_ptr() as u64,
            // Asked for more than its own batch of 512, the kernel can report a stale `walk_end`.
            found_capacity: 256,
            inverted: FILE,
            all_of: FILE,
            any_of: PRESENT | SWAPPED,
            reported: SWAPPED,
            ..Scan::default()
        };
        // SAFETY: the kernel writes to `scan`, and no more ranges than the batch holds.
        let Ok(count) = (unsafe { syscall!(libc::SYS_ioctl, self.file.as_raw_fd(), PAGEMAP_SCAN, &raw mut scan) })
        else {
            self.can_scan = false;
            return Ok(addresses.start);
        };
        for range in self.batch.chunks_exact(RANGE_BYTES).take(count as usize) {
            let words = range.as_chunks().0;
            let [start, end, categories] = [0, 1, 2].map(|index| u64::from_ne_bytes(words[index]));
            visit(Span::between(start, end), categories & SWAPPED != 0)?;
        }
        Ok(scan.walk_end)
    }

    /// Reads a word for each page, which works on any kernel. Returns how far it got.
    fn read(&mut self, addresses: Span, visit: VisitUsed) -> Result<u64, Failure> {
        const FILE: u64 = 1 << 61;
        const SWAPPED: u64 = 1 << 62;
        const SWAPPED_OR_PRESENT: u64 = 3 << 62;
        let wanted = BATCH_BYTES.min((addresses.length / PAGE * 8) as usize);
        let length = crate::marked::pread(&self.file, &mut self.batch[..wanted], addresses.start / PAGE * 8)
            .and_then(|length| if length < 8 { Err(rustix::io::Errno::IO) } else { Ok(length) })
            .to("read /proc/self/pagemap")?;
        let swapped_if_used = |entry: &[u8; 8]| {
            let entry = u64::from_ne_bytes(*entry);
            (entry & SWAPPED_OR_PRESENT != 0 && entry & FILE == 0).then_some(entry & SWAPPED != 0)
        };
        let mut position = addresses.start;
        for alike in self.batch[..length].as_chunks().0.chunk_by(|a, b| swapped_if_used(a) == swapped_if_used(b)) {
            let pages = Span { start: position, length: alike.len() as u64 * PAGE };
            if let Some(is_swapped) = swapped_if_used(&alike[0]) {
                visit(pages, is_swapped)?;
            }
            position = pages.end();
        }
        Ok(position)
    }
}

#[cfg(test)]
mod tests {
    use rustix::mm::{Advice, MapFlags, ProtFlags};

    use super::*;

    #[test]
    fn old_and_new_kernels_find_exactly_the_written_pages() {
        const PAGES: u64 = 20_000;
        let written: Vec<u64> = (0..PAGES).filter(|page| page % 7 < 3).collect();
        let (length, access) = ((PAGES * PAGE) as usize, ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: a fresh mapping, written within its bounds.
        let start = unsafe {
            let start = rustix::mm::mmap_anonymous(std::ptr::null_mut(), length, access, MapFlags::PRIVATE).unwrap();
            let _ = rustix::mm::madvise(start, length, Advice::LinuxNoHugepage);
            written.iter().for_each(|page| start.cast::<u8>().add((page * PAGE) as usize).write_volatile(1));
            start as u64
        };
        let scratch = Scratch::new();
        for can_scan in [true, false] {
            let mut map = PageMap { can_scan, ..PageMap::open(&scratch).unwrap() };
            let mut found = Vec::new();
            let mut note = |pages: Span| {
                found.extend((pages.start - start) / PAGE..(pages.end() - start) / PAGE);
                Ok(())
            };
            map.each_written(Span { start, length: length as u64 }, &mut note).unwrap();
            assert_eq!(found, written);
        }
    }
}
