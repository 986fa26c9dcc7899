//! Writing into the caller's memfd.
//!
//! Pages that the file already has are written through a mapping that is kept from one snapshot to the next, which is
//! a plain copy. New pages are written with `pwrite`, which spares the kernel zeroing them first, and turns a full
//! machine into an error and not a `SIGBUS`.

use std::arch::x86_64::{__cpuid, __m128i, _mm_loadu_si128, _mm_sfence, _mm_stream_si128};
use std::os::fd::BorrowedFd;
use std::sync::Mutex;

use holdfast_image_format::addresses::{IMAGES, PAGE, WINDOW};
use holdfast_image_format::syscall;
use rustix::mm::{Advice, MapFlags, ProtFlags};

use crate::error::{Context, Failure};

#[derive(Clone, Copy)]
struct Window {
    address: u64,
    /// Device and inode of the file that is mapped there.
    file: (u64, u64),
    mapped: u64,
}

const UNUSED: [Window; 2] =
    [Window { address: IMAGES, file: (0, 0), mapped: 0 }, Window { address: IMAGES + WINDOW, file: (0, 0), mapped: 0 }];

/// The one used last comes first. Only the capturing thread takes the lock, and not while memory is copied.
static WINDOWS: Mutex<[Window; 2]> = Mutex::new(UNUSED);

/// A restored process has neither window.
pub fn forget_mappings() {
    *WINDOWS.lock().expect("a panic ends the process") = UNUSED;
}

pub struct Buffer<'a> {
    pub file: BorrowedFd<'a>,
    window: Window,
    /// Asked anew for each image, since a rank moves between processors.
    is_amd: bool,
}

impl<'a> Buffer<'a> {
    pub fn open(file: BorrowedFd<'a>) -> Result<Buffer<'a>, Failure> {
        let status = rustix::fs::fstat(file).to("examine the image's buffer")?;
        let size = (status.st_size as u64 / PAGE * PAGE).min(WINDOW);
        let mut windows = WINDOWS.lock().expect("a panic ends the process");
        if windows[0].file != (status.st_dev, status.st_ino) {
            windows.swap(0, 1);
        }
        let window = &mut windows[0];
        if window.file != (status.st_dev, status.st_ino) || size < window.mapped {
            // SAFETY: the window is ours, and no buffer that used it is left.
            unsafe { rustix::mm::munmap(window.address as _, WINDOW as usize) }.to("unmap an old image")?;
            (window.file, window.mapped) = ((status.st_dev, status.st_ino), 0);
        }
        if size > window.mapped {
            let (address, length) = ((window.address + window.mapped) as _, (size - window.mapped) as usize);
            let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::FIXED);
            // A file that was only truncated to its size has nothing to map yet, and may be far larger than the image.
            let filled = status.st_blocks as u64 * 512 >= size;
            let populate = if filled { MapFlags::POPULATE } else { MapFlags::empty() };
            // SAFETY: the window is ours, and this part of it is not mapped yet.
            unsafe {
                rustix::mm::mmap(address, length, access, flags | populate, file, window.mapped)
                    .to("map the image's buffer")?;
                // Our record of the windows is then wrong in a forked child, which takes no snapshots.
                let _ = rustix::mm::madvise(address, length, Advice::LinuxDontFork);
            }
            window.mapped = size;
        }
        Ok(Buffer { file, window: *window, is_amd: __cpuid(0).ebx.to_le_bytes() == *b"Auth" })
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Failure> {
        // SAFETY: a slice is readable.
        unsafe { self.copy(offset, bytes.as_ptr() as u64, bytes.len() as u64) }
    }

    /// # Safety
    /// The `length` bytes at `address` must be readable.
    pub unsafe fn copy(&mut self, offset: u64, address: u64, length: u64) -> Result<(), Failure> {
        let mut done = self.window.mapped.saturating_sub(offset).min(length);
        let stream = if self.is_amd { stream::<1> } else { stream::<4> };
        // SAFETY: the destination is mapped, and is not the source since no window is ever saved.
        unsafe { stream(self.window.address + offset, address, done) };
        while done < length {
            let file = std::os::fd::AsRawFd::as_raw_fd(&self.file);
            // SAFETY: the kernel only reads.
            done += unsafe { syscall!(libc::SYS_pwrite64, file, address + done, length - done, offset + done) }
                .to("write the image")?;
        }
        Ok(())
    }
}

/// Copies past the caches, which stay the program's, and need not first read what is overwritten. It copies so many
/// `PAGES` at once: Intel's processors prefetch within a page only, while AMD's are fastest with one (journal/restores-at-link-rate.md).
///
/// # Safety
/// As for `memcpy`.
unsafe fn stream<const PAGES: u64>(to: u64, from: u64, length: u64) {
    let group_bytes = PAGES * PAGE;
    let streamed = if to.is_multiple_of(64) { length / group_bytes * group_bytes } else { 0 };
    for group in 0..streamed / group_bytes {
        for line in 0..PAGE / 64 {
            for page in 0..PAGES {
                let at = group * group_bytes + page * PAGE + line * 64;
                let (to, from) = ((to + at) as *mut __m128i, (from + at) as *const __m128i);
                // SAFETY: the line is within both, and aligned where it is stored.
                (0..4).for_each(|part| unsafe { _mm_stream_si128(to.add(part), _mm_loadu_si128(from.add(part))) });
            }
        }
    }
    // SAFETY: the caller's promise. The fence puts the streamed stores before whatever announces the image.
    unsafe {
        _mm_sfence();
        // A sanitizer's `memcpy` would refuse its own red zones and shadow.
        std::arch::asm!("rep movsb", inout("rdi") to + streamed => _, inout("rsi") from + streamed => _, inout("rcx") length - streamed => _);
    }
}
