//! What the agent does when a check on shared memory fails. Ranks can write all of it.
//!
//! In a rank that is a panic. The agent serves other jobs too, so it marks the arena as *corrupt*, and goes on with values that
//! are harmless: nothing is available, no chain is followed, and any block will do. Nothing that it has read may then be used.

use holdfast_protocol::Offset;
use std::panic::Location;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};

use crate::arena::{Arena, BLOCK, BLOCKS};

/// A longer stretch of a tape is held against the pages that the arena has, so that no cycle of blocks is followed for long.
const UNCHECKED_LENGTH: u64 = 256 << 20;
/// No stream gets this far, and sums of offsets below it do not overflow.
const OFFSET_MAX: Offset = 1 << 60;

/// What the agent knows of an arena by itself, where no rank can change it.
#[derive(Default)]
pub(crate) struct Findings {
    is_corrupt: AtomicBool,
    failed_check: OnceLock<&'static Location<'static>>,
    /// A block has not come back from the disk as it was written.
    pub disk_has_failed: AtomicBool,
    /// And that block was needed.
    pub is_damaged: AtomicBool,
    /// The CRC of each block of the spill file, from when it has been written until it is written again.
    pub checksums: Mutex<Vec<Option<u32>>>,
}

impl Arena {
    pub(crate) fn findings(&self) -> &Findings {
        self.findings.as_ref().expect("only the agent asks")
    }

    /// Whether the agent has found something here that Holdfast has not written. It stays so.
    #[inline]
    pub fn is_corrupt(&self) -> bool {
        self.findings.as_ref().is_some_and(|it| it.is_corrupt.load(Relaxed) || !self.require(self.has_canary()))
    }

    /// Returns whether it `holds`. If not, the arena is corrupt.
    #[inline]
    #[track_caller]
    pub fn require(&self, holds: bool) -> bool {
        if !holds {
            self.set_corrupt();
        }
        holds
    }

    #[cold]
    #[track_caller]
    fn set_corrupt(&self) {
        let findings = self.findings.as_ref().expect("the program has overwritten Holdfast's shared memory");
        if !findings.is_corrupt.swap(true, Relaxed) {
            findings.failed_check.set(Location::caller()).ok();
        }
    }

    /// Where in Holdfast's source the first check has failed.
    pub fn failed_check(&self) -> Option<&Location<'static>> {
        self.findings().failed_check.get().copied()
    }

    #[inline]
    #[track_caller]
    pub(crate) fn checked_offset(&self, offset: Offset) -> Offset {
        if self.require(offset < OFFSET_MAX) { offset } else { 0 }
    }

    /// Whether a tape can have so many bytes. In an arena that is corrupt, none has any.
    #[inline]
    #[track_caller]
    pub(crate) fn could_hold(&self, length: u64) -> bool {
        let Some(findings) = &self.findings else { return true };
        !findings.is_corrupt.load(Relaxed) && (length <= UNCHECKED_LENGTH || self.require(length <= self.allocated()))
    }

    #[cold]
    fn allocated(&self) -> u64 {
        let in_memory = rustix::fs::fstat(self.descriptors()[0]).map_or(0, |memory| memory.st_blocks as u64 * 512);
        let on_disk = self.findings().checksums.lock().expect("a panic aborts").len() * BLOCK;
        (UNCHECKED_LENGTH + in_memory + on_disk as u64).min((BLOCKS * BLOCK) as u64)
    }
}
