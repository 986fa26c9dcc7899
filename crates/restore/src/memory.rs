//! Replacing our address space with the image's.
//!
//! Contents are read into fresh memory, not mapped from the image: the process may later `mremap` that memory or
//! expect zeros after `MADV_DONTNEED`, and the image's file may be reused.

use holdfast_image_format::addresses::{RESERVED, USER_END};
use holdfast_image_format::kernel::Errno;
use holdfast_image_format::{Backing, Image, Region, Run, Span, syscall};

use crate::failure::OrFail;
use crate::sources::Sources;
use crate::system::Fd;
use crate::vdso;

const HUGE_PAGE: u64 = 2 << 20;
const WRITABLE: u64 = (libc::PROT_READ | libc::PROT_WRITE) as u64;

pub fn restore(image: &Image, file: Fd, sources: &Sources) {
    let parked = vdso::park();
    for ours in [Span::between(0, RESERVED.start), Span::between(RESERVED.end, USER_END)] {
        // SAFETY: all that this program still uses is in the reserved addresses.
        unsafe { syscall!(libc::SYS_munmap, ours.start, ours.length) }
            .or_fail(format_args!("cannot clear the address space"));
    }
    parked.put_in_place(image);
    for region in image.regions().filter(|region| region.backing != Backing::Kernel) {
        let Span { start, length } = region.addresses;
        restore_region(image, file, sources, region)
            .or_fail(format_args!("cannot restore {length} bytes at {start:#x}"));
    }
}

fn restore_region(image: &Image, file: Fd, sources: &Sources, region: Region) -> Result<(), Errno> {
    let Span { start, length } = region.addresses;
    let protection = if region.runs.length == 0 { region.protection } else { WRITABLE };
    let (flags, descriptor) = match region.backing {
        Backing::Private => (libc::MAP_PRIVATE | libc::MAP_NORESERVE, sources.mappable(region.source)),
        Backing::Shared => (libc::MAP_SHARED, sources.mappable(region.source)),
        Backing::Stack => (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_GROWSDOWN, Fd::MAX),
        // Programs reserve far more than they use, and we cannot tell which regions were mapped so.
        _ => (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE, Fd::MAX),
    };
    // SAFETY: the decoder checked that the region is outside the reserved addresses.
    unsafe { syscall!(libc::SYS_mmap, start, length, protection, flags | libc::MAP_FIXED, descriptor, region.offset) }?;

    let huge = region.backing == Backing::Anonymous && ask_for_huge_pages(image, region);
    image.runs(region.runs).try_for_each(|run| fill(file, run))?;
    if huge {
        // The advice split the mapping, and `mremap` works only within one. Uniform advice joins the pieces again, and
        // the huge pages that are there stay.
        advise(region.addresses, libc::MADV_NOHUGEPAGE);
    }
    if protection != region.protection {
        // SAFETY: the region is the image's, not ours.
        unsafe { syscall!(libc::SYS_mprotect, start, length, region.protection) }?;
    }
    Ok(())
}

/// Asks for a huge page wherever at least half of one is about to be filled. Says whether it asked for any.
fn ask_for_huge_pages(image: &Image, region: Region) -> bool {
    let mut asked = false;
    let (mut page, mut filled) = (0, 0);
    for run in image.runs(region.runs) {
        let (mut position, end) = (run.position, run.position + run.contents.length);
        while position < end {
            if position >= page + HUGE_PAGE {
                (page, filled) = (position / HUGE_PAGE * HUGE_PAGE, 0);
            }
            let count = end.min(page + HUGE_PAGE) - position;
            let tips = filled < HUGE_PAGE / 2 && filled + count >= HUGE_PAGE / 2;
            if tips && region.addresses.start <= page && page + HUGE_PAGE <= region.addresses.end() {
                if !asked {
                    share_ancestry(region);
                }
                asked = true;
                advise(Span { start: page, length: HUGE_PAGE }, libc::MADV_HUGEPAGE);
            }
            filled += count;
            position += count;
        }
    }
    asked
}

/// The kernel joins pieces of a mapping only if it had a page before it was split.
fn share_ancestry(region: Region) {
    // SAFETY: the region has just been mapped writable, and holds zeros.
    unsafe { (region.addresses.start as *mut u8).write_volatile(0) };
}

fn fill(file: Fd, run: Run) -> Result<(), Errno> {
    let mut done = 0;
    while done < run.contents.length {
        // A huge page at a time, so that what the kernel has just zeroed is still in the cache.
        let position = run.position + done;
        let piece =
            Span { start: position, length: (run.contents.length - done).min(HUGE_PAGE - position % HUGE_PAGE) };
        advise(piece, libc::MADV_POPULATE_WRITE);
        // SAFETY: the decoder checked that the run lies inside its region.
        match unsafe { syscall!(libc::SYS_pread64, file, piece.start, piece.length, run.contents.start + done) }? {
            0 => return Err(Errno(libc::EIO)),
            count => done += count,
        }
    }
    Ok(())
}

/// Advice is only for speed, and a kernel may not know it.
fn advise(addresses: Span, advice: i32) {
    // SAFETY: none of the advice given here changes contents.
    let _ = unsafe { syscall!(libc::SYS_madvise, addresses.start, addresses.length, advice) };
}
