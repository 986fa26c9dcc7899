//! The part of the address space that belongs to the checkpointer, and is never in an image.
//!
//! It lies far from where the kernel places mappings, so using it shifts none of the program's addresses. A rank's
//! go up from 0x2aaa_aaaa_b000; in the usual layout, with an unlimited stack, they go down from 0x1555_5555_6000.

use core::ops::Range;

/// The size of a page.
pub const PAGE: u64 = 4096;
/// The end of the addresses that a process gets without asking for more.
pub const USER_END: u64 = 0x7fff_ffff_f000;
/// All that the checkpointer may map.
pub const RESERVED: Range<u64> = 0x1600_0000_0000..0x1e00_0000_0000;
/// The room for one large mapping.
pub const WINDOW: u64 = 1 << 40;
/// Two windows on images: those being written, or the one being restored.
pub const IMAGES: u64 = RESERVED.start;
/// A window on a file whose identity is being computed.
pub const FILE_WINDOW: u64 = RESERVED.start + 2 * WINDOW;
/// Working memory.
pub const SCRATCH: u64 = RESERVED.start + 3 * WINDOW;
/// Where the kernel's own mappings wait while the restorer clears the address space.
pub const PARKING: u64 = RESERVED.start + 4 * WINDOW;
/// Where the restorer is linked.
pub const RESTORER: u64 = RESERVED.start + 7 * WINDOW;
