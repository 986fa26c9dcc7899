//! The library's own heap. Were it the program's, the timing of messages would change what `malloc` returns.

use dlmalloc::{Allocator, Dlmalloc};
use rustix::mm::{MapFlags, ProtFlags};
use std::alloc::{GlobalAlloc, Layout};
use std::cell::{Cell, UnsafeCell};
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::runtime::this_thread;
use crate::signals;

/// Above the arena, in the range that the runtime keeps for itself.
const START: usize = 0x2800_0000_0000;

struct Pages {
    end: Cell<usize>,
    may_grow: Cell<bool>,
}

// SAFETY: `alloc` returns fresh zeroed pages, and only `free_part` takes any back.
unsafe impl Allocator for Pages {
    fn alloc(&self, size: usize) -> (*mut u8, usize, u32) {
        if !self.may_grow.get() {
            return (std::ptr::null_mut(), 0, 0);
        }
        (self.end.get() == START).then(crate::sanitizers::reclaim_addresses);
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::FIXED_NOREPLACE);
        // SAFETY: the mapping replaces nothing.
        let Ok(pages) = (unsafe { rustix::mm::mmap_anonymous(self.end.get() as _, size, access, flags) }) else {
            return (std::ptr::null_mut(), 0, 0);
        };
        self.end.set(self.end.get() + size);
        (pages.cast(), size, 0)
    }

    fn remap(&self, _: *mut u8, _: usize, _: usize, _: bool) -> *mut u8 {
        std::ptr::null_mut()
    }

    // Memory is kept: a collective's buffers come back at once, and fresh pages cost several times a copy.
    fn free_part(&self, _: *mut u8, _: usize, _: usize) -> bool {
        false
    }

    fn free(&self, _: *mut u8, _: usize) -> bool {
        false
    }

    fn can_release_part(&self, _: u32) -> bool {
        false
    }

    fn allocates_zeros(&self) -> bool {
        true
    }

    fn page_size(&self) -> usize {
        4096
    }
}

struct Locked {
    /// The thread that holds it, or 0.
    busy: AtomicUsize,
    heap: UnsafeCell<Dlmalloc<Pages>>,
}

// SAFETY: `heap` is reached only while `busy` is held.
unsafe impl Sync for Locked {}

static HEAP: Locked = Locked {
    busy: AtomicUsize::new(0),
    heap: UnsafeCell::new(Dlmalloc::new_with_allocator(Pages { end: Cell::new(START), may_grow: Cell::new(true) })),
};

/// While this lives, every thread that allocates or frees waits, its own included.
pub(crate) struct Guard(());

pub(crate) fn lock() -> Guard {
    while HEAP.busy.compare_exchange(0, this_thread(), Ordering::Acquire, Ordering::Relaxed).is_err() {
        rustix::thread::sched_yield();
    }
    Guard(())
}

impl Drop for Guard {
    fn drop(&mut self) {
        HEAP.busy.store(0, Ordering::Release);
        signals::deliver();
    }
}

pub(crate) fn is_held_here() -> bool {
    HEAP.busy.load(Ordering::Relaxed) == this_thread()
}

fn with_heap<T>(act: impl FnOnce(&mut Dlmalloc<Pages>) -> T) -> T {
    let _guard = lock();
    // SAFETY: `busy` is held.
    act(unsafe { &mut *HEAP.heap.get() })
}

/// Before a snapshot: gives the kernel back the pages of large free blocks, such as a reduction's scratch.
pub(crate) fn discard_unused() {
    with_heap(|heap| {
        let size = (heap.allocator().end.get() - START).next_power_of_two();
        heap.allocator().may_grow.set(false);
        discard_blocks(heap, size);
        heap.allocator().may_grow.set(true);
    });
}

/// dlmalloc lists no free blocks, so they are taken, the largest first.
fn discard_blocks(heap: &mut Dlmalloc<Pages>, size: usize) {
    const SMALLEST: usize = 1 << 20;
    if size < SMALLEST {
        return;
    }
    let page = heap.allocator().page_size();
    // SAFETY: the block is ours until it is freed, and has whole pages.
    unsafe {
        let block = heap.malloc(size, page);
        discard_blocks(heap, if block.is_null() { size / 2 } else { size });
        if !block.is_null() {
            rustix::mm::madvise(block.cast(), size, rustix::mm::Advice::LinuxDontNeed).ok();
            heap.free(block, size, page);
        }
    }
}

/// A global allocator in a fixed range of addresses, apart from the program's heap but part of its image.
pub struct PrivateHeap;

// SAFETY: each method passes its caller's guarantees on to dlmalloc.
unsafe impl GlobalAlloc for PrivateHeap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: a layout's alignment is a power of two.
        with_heap(|heap| unsafe { heap.malloc(layout.size(), layout.align()) })
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller got `pointer` here, with this layout.
        with_heap(|heap| unsafe { heap.free(pointer, layout.size(), layout.align()) })
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller got `pointer` here, with this layout.
        with_heap(|heap| unsafe { heap.realloc(pointer, layout.size(), layout.align(), size) })
    }
}
