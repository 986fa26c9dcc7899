//! Columns: runs of one length at one stride or at listed places, which a tight loop packs or unpacks (journal/packing.md).

/// `count` runs of `length` bytes, the first at `start` and each `stride` bytes after the last.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Column<'a> {
    pub start: isize,
    pub length: usize,
    pub count: usize,
    pub stride: isize,
    /// If there are any, the stride is zero, and each run begins so far from `start`.
    pub offsets: &'a [isize],
}

/// Says which of a run and its packed form is copied to the other.
trait Order: Fn(*mut u8, *mut u8) -> (*mut u8, *mut u8) {}
impl<F: Fn(*mut u8, *mut u8) -> (*mut u8, *mut u8)> Order for F {}

impl Column<'_> {
    #[inline]
    pub fn run(start: isize, length: usize) -> Self {
        Column { start, length, count: 1, stride: 0, offsets: &[] }
    }

    #[inline]
    pub fn bytes(self) -> usize {
        self.count * self.length
    }

    /// Where a run begins.
    #[inline]
    pub fn start_of(self, run: usize) -> isize {
        self.start.wrapping_add(self.offsets.get(run).copied().unwrap_or(run as isize * self.stride))
    }

    /// Splits off as many of the first runs as fit in `bytes`.
    #[inline]
    pub fn take(&mut self, bytes: usize) -> Self {
        let mut front = Column { count: if self.bytes() <= bytes { self.count } else { bytes / self.length }, ..*self };
        self.start = self.start.wrapping_add(self.stride.wrapping_mul(front.count as isize));
        (front.offsets, self.offsets) = self.offsets.split_at_checked(front.count).unwrap_or_default();
        self.count -= front.count;
        front
    }

    /// Copies the runs to the start of `packed`.
    ///
    /// # Safety
    /// `start` is an address, and the runs are valid for reads and apart from `packed`.
    #[inline(always)]
    pub unsafe fn pack(self, packed: &mut [u8]) {
        // SAFETY: the slice has room for all runs.
        unsafe { self.copy(packed[..self.bytes()].as_mut_ptr(), |run, packed| (run, packed)) }
    }

    /// Fills the runs from the start of `packed`.
    ///
    /// # Safety
    /// `start` is an address, and the runs are valid for writes and apart from `packed`.
    #[inline(always)]
    pub unsafe fn unpack(self, packed: &[u8]) {
        // SAFETY: the slice has all runs, and is only read.
        unsafe { self.copy(packed[..self.bytes()].as_ptr().cast_mut(), |run, packed| (packed, run)) }
    }

    /// A call to `memcpy` would cost more than a short run's copy, so each class of lengths has a loop of its own.
    ///
    /// # Safety
    /// The runs and their packed form are apart. `order` makes of each pair one that may be read and one that may be written.
    #[inline(always)]
    unsafe fn copy(self, packed: *mut u8, order: impl Order) {
        // SAFETY: each arm copies exactly `length` bytes of each run.
        unsafe {
            match self.length {
                8 => self.each(packed, order, |from, to| to.copy_from_nonoverlapping(from, 8)),
                4 => self.each(packed, order, |from, to| to.copy_from_nonoverlapping(from, 4)),
                1 => self.each(packed, order, |from, to| to.copy_from_nonoverlapping(from, 1)),
                length @ 2..4 => self.each(packed, order, |from, to| copy_ends::<2>(from, to, length)),
                length @ 5..8 => self.each(packed, order, |from, to| copy_ends::<4>(from, to, length)),
                length @ 9..=16 => self.each(packed, order, |from, to| copy_ends::<8>(from, to, length)),
                length @ 17..=32 => self.each(packed, order, |from, to| copy_ends::<16>(from, to, length)),
                length @ 33..=64 => self.each(packed, order, |from, to| copy_ends::<32>(from, to, length)),
                0 => {}
                length => self.each(packed, order, |from, to| to.copy_from_nonoverlapping(from, length)),
            }
        }
    }

    #[inline(always)]
    fn each(self, mut packed: *mut u8, order: impl Order, copy: impl Fn(*const u8, *mut u8)) {
        let mut copy_at = |offset: isize| {
            let (from, to) = order(self.start.wrapping_add(offset) as *mut u8, packed);
            copy(from, to);
            packed = packed.wrapping_add(self.length);
        };
        match self.offsets {
            // An unrolled loop is slow to start.
            [] if self.count == 1 => copy_at(0),
            [] => (0..self.count as isize).for_each(|index| copy_at(index * self.stride)),
            offsets => offsets.iter().for_each(|offset| copy_at(*offset)),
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
