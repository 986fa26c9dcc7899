//! Typed memory: the program's buffers and our own temporary ones, read and written as packed bytes.

use std::ops::Range;
use std::ptr;
use std::rc::Rc;

use crate::datatype::{Element, Layout, external};

/// Scattered data pass to and from the runtime in pieces of this size, which stay in cache.
const STAGING_BYTES: usize = 32 << 10;
/// A run this long is worth a call of its own.
const LONG_RUN_BYTES: usize = 2 << 10;

/// `count` items of a layout in memory.
#[derive(Clone)]
pub struct Buffer {
    base: *mut u8,
    count: usize,
    layout: Rc<Layout>,
}

impl Buffer {
    /// # Safety
    /// The items, and those that are reached through [`Buffer::part`], must stay valid while the buffer or a copy of
    /// it is used, and be writable if it is written. While one buffer writes them, no other may read or write them.
    /// MPI asks just this of a program.
    pub unsafe fn new(base: *mut u8, count: usize, layout: Rc<Layout>) -> Buffer {
        Buffer { base, count, layout }
    }

    pub fn base(&self) -> *mut u8 {
        self.base
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn bytes(&self) -> usize {
        self.count * self.layout.size
    }

    /// Whether both start at one place with one layout.
    pub fn is_same_as(&self, other: &Buffer) -> bool {
        self.base == other.base && Rc::ptr_eq(&self.layout, &other.layout)
    }

    /// Some of the items of the array that starts here.
    pub fn part(&self, items: Range<usize>) -> Buffer {
        let base = self.base.wrapping_offset(items.start as isize * self.layout.extent());
        Buffer { base, count: items.len(), layout: self.layout.clone() }
    }

    /// Where some bytes lie. Those that the layout names are valid, since `new`'s caller vouched for them.
    #[inline]
    fn memory(&self, offset: isize, length: usize) -> *mut [u8] {
        // The base is null for `MPI_BOTTOM`, hence the arithmetic on addresses; and may be anything if there are no data.
        let start =
            if length == 0 { ptr::dangling_mut() } else { (self.base as isize).wrapping_add(offset) as *mut u8 };
        ptr::slice_from_raw_parts_mut(start, length)
    }

    /// The data as they lie in memory, if that is also their packed form.
    #[inline]
    pub fn contiguous(&self) -> Option<&[u8]> {
        let plain = self.layout.is_one_run(self.count, self.layout.extent()) && !self.layout.padded;
        // SAFETY: the layout is this one run.
        plain.then(|| unsafe { &*self.memory(self.layout.true_bounds.start, self.bytes()) })
    }

    /// The data from this byte on as an array of bytes, if they are [contiguous](Buffer::contiguous).
    pub fn rest_from(&self, start: usize) -> Option<Buffer> {
        let count = self.contiguous()?.len() - start;
        let base = self.memory(self.layout.true_bounds.start + start as isize, count).cast();
        Some(Buffer { base, count, layout: Layout::basic(Element::Plain(1), 1) })
    }

    /// As [`Buffer::pack_into`], in the external32 representation.
    pub fn pack_external(&self, mut packed: &mut [u8]) {
        self.each_element(|element, native| {
            external::encode(
                element,
                native,
                packed.split_off_mut(..external::size(element)).expect("it was measured"),
            );
        });
    }

    /// Fills the elements that `packed` covers, and says how many bytes of the buffer those are.
    pub fn unpack_external(&self, mut packed: &[u8]) -> usize {
        let mut filled = 0;
        self.each_element_mut(|element, native| match packed.split_off(..external::size(element)) {
            Some(bytes) => {
                external::decode(element, bytes, native);
                filled += native.len();
            }
            None => packed = &[],
        });
        filled
    }

    /// Visits each element, to read it. A buffer that is only sent may lie in memory that cannot be written.
    fn each_element(&self, mut visit: impl FnMut(Element, &[u8])) {
        // SAFETY: the layout names these bytes.
        self.each_place(|element, bytes| visit(element, unsafe { &*bytes }));
    }

    /// Visits each element, to write it.
    fn each_element_mut(&self, mut visit: impl FnMut(Element, &mut [u8])) {
        // SAFETY: the layout names these bytes, and each slice ends before the next is made.
        self.each_place(|element, bytes| visit(element, unsafe { &mut *bytes }));
    }

    fn each_place(&self, mut visit: impl FnMut(Element, *mut [u8])) {
        for index in 0..self.count as isize {
            let mut visit = |offset, element: Element| visit(element, self.memory(offset, element.size()));
            self.layout.each_element(index * self.layout.extent(), &mut visit);
        }
    }

    /// Visits the packed form in order. Padding is given as zeros: it holds leftovers that a replay would not repeat.
    #[inline]
    fn each_run(&self, mut visit: impl FnMut(&[u8])) {
        if self.layout.padded {
            return self.each_element(|element, bytes| {
                let kept = if element == Element::Extended { Element::EXTENDED_VALUE_BYTES } else { bytes.len() };
                visit(&bytes[..kept]);
                visit(&[0; 16][kept..bytes.len()]);
            });
        }
        self.layout.runs(0, self.count, self.layout.extent(), &mut |offset, length| {
            // SAFETY: the layout names these bytes.
            visit(unsafe { &*self.memory(offset, length) });
            true
        });
    }

    /// Visits the memory of the first `bytes` of the packed form, to fill it.
    #[inline]
    fn each_gap(&self, mut bytes: usize, mut fill: impl FnMut(&mut [u8])) {
        self.layout.runs(0, self.count, self.layout.extent(), &mut |offset, length| {
            let length = length.min(bytes);
            // SAFETY: the layout names these bytes, and each slice ends before the next is made.
            fill(unsafe { &mut *self.memory(offset, length) });
            bytes -= length;
            bytes > 0
        });
    }

    /// `packed` must be exactly as long as the data.
    pub fn pack_into(&self, mut packed: &mut [u8]) {
        self.each_run(|run| copy(run, packed.split_off_mut(..run.len()).expect("the caller made room")));
    }

    pub fn append_to(&self, packed: &mut Vec<u8>) {
        if let Some(bytes) = self.contiguous() {
            return packed.extend_from_slice(bytes);
        }
        let start = packed.len();
        packed.resize(start + self.bytes(), 0);
        self.pack_into(&mut packed[start..]);
    }

    pub fn pack(&self) -> Vec<u8> {
        let mut packed = Vec::new();
        self.append_to(&mut packed);
        packed
    }

    /// Fills as much of the buffer as `packed` covers, and ignores what does not fit.
    pub fn unpack(&self, mut packed: &[u8]) {
        self.each_gap(packed.len(), |gap| copy(packed.split_off(..gap.len()).expect("gaps end with the data"), gap));
    }

    /// Copies as much as fits from another buffer, which is this very one or does not overlap it.
    pub fn copy_from(&self, source: &Buffer) {
        if self.is_same_as(source) {
            return;
        }
        match source.contiguous() {
            Some(bytes) => self.unpack(bytes),
            None => self.unpack(&source.pack()),
        }
    }

    /// Gives `prefix` and then the packed form to `write` in pieces, without ever holding all of it.
    pub fn stream_out(&self, prefix: &[u8], staging: &mut Vec<u8>, mut write: impl FnMut(&[u8])) {
        staging.resize(STAGING_BYTES, 0);
        let mut staged = 0;
        let mut add = |run: &[u8]| {
            let long = run.len() >= LONG_RUN_BYTES;
            if staged > 0 && (long || staged + run.len() > STAGING_BYTES) {
                write(&staging[..staged]);
                staged = 0;
            }
            if long {
                return write(run);
            }
            copy(run, &mut staging[staged..][..run.len()]);
            staged += run.len();
        };
        add(prefix);
        self.each_run(add);
        if staged > 0 {
            write(&staging[..staged]);
        }
    }

    /// Fills the first `bytes` of the buffer from `read`, which is asked for exactly that many in all.
    pub fn stream_in(&self, bytes: usize, staging: &mut Vec<u8>, mut read: impl FnMut(&mut [u8])) {
        if self.layout.is_one_run(self.count, self.layout.extent()) {
            assert!(bytes <= self.bytes(), "more bytes than the buffer holds");
            // SAFETY: they are the start of the layout's one run.
            return read(unsafe { &mut *self.memory(self.layout.true_bounds.start, bytes) });
        }
        staging.resize(STAGING_BYTES, 0);
        let (mut unread, mut staged) = (bytes, 0..0);
        self.each_gap(bytes, |mut gap| {
            while gap.len() > staged.len() {
                let (front, back) = gap.split_at_mut(staged.len());
                front.copy_from_slice(&staging[staged.clone()]);
                if back.len() >= LONG_RUN_BYTES {
                    (unread, staged) = (unread - back.len(), 0..0);
                    return read(back);
                }
                staged = 0..unread.min(STAGING_BYTES);
                unread -= staged.len();
                read(&mut staging[staged.clone()]);
                gap = back;
            }
            copy(&staging[staged.start..][..gap.len()], gap);
            staged.start += gap.len();
        });
    }
}

/// The column of a halo is many runs of one number each, where a call to `memcpy` would cost more than the copy.
#[inline(always)]
fn copy(from: &[u8], to: &mut [u8]) {
    match from.len() {
        4 => to[..4].copy_from_slice(&from[..4]),
        8 => to[..8].copy_from_slice(&from[..8]),
        16 => to[..16].copy_from_slice(&from[..16]),
        _ => to.copy_from_slice(from),
    }
}

/// Memory of our own in the layout of one of the program's buffers, as its reduction functions expect.
pub struct Scratch {
    _storage: Vec<u128>,
    buffer: Buffer,
}

impl Scratch {
    pub fn new(count: usize, layout: Rc<Layout>) -> Scratch {
        Scratch::like(&Buffer { base: ptr::null_mut(), count, layout })
    }

    pub fn like(model: &Buffer) -> Scratch {
        const WORD: isize = size_of::<u128>() as isize;
        let (layout, extent) = (&model.layout, model.layout.extent());
        let last = (model.count.max(1) as isize - 1) * extent;
        // A function that assigns whole structures touches the padding after the last field too.
        let item_end = layout.true_bounds.end.max(layout.true_bounds.start + extent);
        let start = (layout.true_bounds.start + last.min(0)).div_euclid(WORD) * WORD;
        let mut storage = vec![0; ((item_end + last.max(0) - start) / WORD + 1) as usize];
        let base = storage.as_mut_ptr().cast::<u8>().wrapping_offset(-start);
        Scratch { _storage: storage, buffer: Buffer { base, ..model.clone() } }
    }

    pub fn copy_of(source: &Buffer) -> Scratch {
        let scratch = Scratch::like(source);
        scratch.copy_from(source);
        scratch
    }
}

impl std::ops::Deref for Scratch {
    type Target = Buffer;
    fn deref(&self) -> &Buffer {
        &self.buffer
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::datatype::Block;

    fn over(memory: &mut [u8], count: usize, layout: &Rc<Layout>) -> Buffer {
        // SAFETY: each test makes the memory large enough and keeps it.
        unsafe { Buffer::new(memory.as_mut_ptr(), count, layout.clone()) }
    }

    #[test]
    fn padding_of_long_doubles_never_reaches_a_message() {
        let mut memory = [0xaa; 32];
        let buffer = over(&mut memory, 2, &Layout::basic(Element::Extended, 1));
        assert!(buffer.contiguous().is_none());
        assert_eq!(buffer.pack(), [[0xaa; 10].as_slice(), &[0; 6], &[0xaa; 10], &[0; 6]].concat());
    }

    proptest! {
        #[test]
        fn streaming_equals_packing(lengths in prop::collection::vec(1..5000usize, 1..8), count in 1..12usize, cut in 0..9000usize) {
            let byte = Layout::basic(Element::Plain(1), 1);
            let layout = Layout::of(lengths.iter().zip(0..).map(|(&length, index)| Block::array(index * 5001, length, &byte)));
            let mut source: Vec<u8> = (0..count * layout.extent() as usize).map(|index| (index % 251) as u8).collect();
            let (mut unpacked, mut streamed) = (vec![0; source.len()], vec![0; source.len()]);
            let (source, mut staging, mut sent) = (over(&mut source, count, &layout), Vec::new(), Vec::new());
            source.stream_out(&[], &mut staging, |piece| sent.extend_from_slice(piece));
            prop_assert!(sent == source.pack());

            let mut unread = &sent[..sent.len().saturating_sub(cut)];
            over(&mut unpacked, count, &layout).unpack(unread);
            over(&mut streamed, count, &layout).stream_in(unread.len(), &mut staging, |gap| {
                gap.copy_from_slice(unread.split_off(..gap.len()).unwrap());
            });
            prop_assert!(unread.is_empty() && streamed == unpacked);
        }
    }
}
