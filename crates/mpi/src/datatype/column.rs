//! Columns: runs of one length at one stride, which a tight loop packs or unpacks (journal/packing.md).

/// `count` runs of `length` bytes, the first at `start` and each `stride` bytes after the last.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Column {
    pub start: isize,
    pub length: usize,
    pub count: usize,
    pub stride: isize,
}

impl Column {
    #[inline]
    pub fn run(start: isize, length: usize) -> Column {
        Column { start, length, count: 1, stride: 0 }
    }

    #[inline]
    pub fn bytes(self) -> usize {
        self.count * self.length
    }

    /// Where each run begins.
    pub fn starts(self) -> impl Iterator<Item = isize> {
        (0..self.count as isize).map(move |index| self.start.wrapping_add(index * self.stride))
    }

    /// Splits off as many of the first runs as fit in `bytes`.
    #[inline]
    pub fn take(&mut self, bytes: usize) -> Column {
        let front = Column { count: if self.bytes() <= bytes { self.count } else { bytes / self.length }, ..*self };
        self.start = self.start.wrapping_add(self.stride.wrapping_mul(front.count as isize));
        self.count -= front.count;
        front
    }

    /// Copies the runs to the start of `packed`.
    ///
    /// # Safety
    /// `start` is an address, and the runs are valid for reads and apart from `packed`.
    #[inline(always)]
    pub unsafe fn pack(self, packed: &mut [u8]) {
        let to = (packed[..self.bytes()].as_mut_ptr(), self.length as isize);
        // SAFETY: the slice has room for all runs.
        unsafe { self.copy((self.start as *const u8, self.stride), to) }
    }

    /// Fills the runs from the start of `packed`.
    ///
    /// # Safety
    /// `start` is an address, and the runs are valid for writes and apart from `packed`.
    #[inline(always)]
    pub unsafe fn unpack(self, packed: &[u8]) {
        let from = (packed[..self.bytes()].as_ptr(), self.length as isize);
        // SAFETY: the slice has all runs.
        unsafe { self.copy(from, (self.start as *mut u8, self.stride)) }
    }

    /// A call to `memcpy` would cost more than a short run's copy, so each class of lengths has a loop of its own.
    ///
    /// # Safety
    /// Each side is an address and a stride at which all runs are valid, and the sides are apart.
    #[inline(always)]
    unsafe fn copy(self, from: (*const u8, isize), to: (*mut u8, isize)) {
        // SAFETY: each arm copies exactly `length` bytes of each run.
        unsafe {
            match self.length {
                8 => self.each(from, to, |from, to| to.copy_from_nonoverlapping(from, 8)),
                4 => self.each(from, to, |from, to| to.copy_from_nonoverlapping(from, 4)),
                1 => self.each(from, to, |from, to| to.copy_from_nonoverlapping(from, 1)),
                length @ 2..4 => self.each(from, to, |from, to| copy_ends::<2>(from, to, length)),
                length @ 5..8 => self.each(from, to, |from, to| copy_ends::<4>(from, to, length)),
                length @ 9..=16 => self.each(from, to, |from, to| copy_ends::<8>(from, to, length)),
                length @ 17..=32 => self.each(from, to, |from, to| copy_ends::<16>(from, to, length)),
                length @ 33..=64 => self.each(from, to, |from, to| copy_ends::<32>(from, to, length)),
                0 => {}
                length => self.each(from, to, |from, to| to.copy_from_nonoverlapping(from, length)),
            }
        }
    }

    #[inline(always)]
    fn each(self, mut from: (*const u8, isize), mut to: (*mut u8, isize), copy: impl Fn(*const u8, *mut u8)) {
        // The blocks of an indexed type or a structure are single runs, for which an unrolled loop is slow to start.
        if self.count == 1 {
            return copy(from.0, to.0);
        }
        for _ in 0..self.count {
            copy(from.0, to.0);
            (from.0, to.0) = (from.0.wrapping_offset(from.1), to.0.wrapping_offset(to.1));
        }
    }
}

/// Copies the first and the last `N` bytes, which may overlap.
///
/// # Safety
/// As for `copy_nonoverlapping` of `length` bytes, which must be from `N` to twice that.
#[inline(always)]
unsafe fn copy_ends<const N: usize>(from: *const u8, to: *mut u8, length: usize) {
    // SAFETY: both ends lie within the run.
    unsafe {
        to.copy_from_nonoverlapping(from, N);
        to.add(length - N).copy_from_nonoverlapping(from.add(length - N), N);
    }
}
