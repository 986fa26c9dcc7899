//! Fortran's array sections that are not contiguous, such as `u(3,:,:)`.
//!
//! The standard applies counts, displacements and datatypes to a contiguous copy of the section. No such copy is made
//! here: its offsets are turned into addresses as the data move, so requests need no care of their own.

use std::ops::Range;

use super::Column;

#[repr(C)]
#[derive(Clone, Copy, PartialEq)]
struct Dimension {
    extent: usize,
    /// In bytes.
    stride: isize,
}

/// Equal runs of bytes in at least one dimension. `crates/abi/mpich-fortran.h` declares the same structure.
#[repr(C)]
#[derive(Clone, Copy, PartialEq)]
pub struct Section {
    first: isize,
    run: usize,
    /// What the run is if the array is polymorphic, or 0 if it cannot be.
    whole_element: usize,
    rank: usize,
    dimensions: [Dimension; 15],
}

impl Section {
    /// The section that the bindings have passed for a buffer. They set high bits in its address that no address has.
    #[inline]
    pub fn passed_as(buffer: usize) -> Option<*const Section> {
        const TAG: usize = 0x5ec7 << 48;
        (buffer >> 48 == TAG >> 48).then_some((buffer ^ TAG) as *const Section)
    }

    /// gfortran describes a `class(t)` array of an extended type as it does a pointer to a component of type `t`.
    /// Only the items tell them apart: by their extent, or by a `reach` from the start that no such component holds.
    /// None if they do not, and the two readings differ.
    pub fn for_items_of(self, extent: isize, reach: &Range<isize>) -> Option<Section> {
        let overflows = reach.start == 0 && reach.end as usize > self.bytes();
        if self.whole_element == 0 {
            Some(self)
        } else if extent as usize == self.whole_element || overflows {
            Some(Section { run: self.whole_element, ..self })
        } else {
            (extent as usize == self.run || reach.end as usize <= self.run).then_some(self)
        }
    }

    pub fn bytes(&self) -> usize {
        self.dimensions[..self.rank].iter().fold(self.run, |bytes, it| bytes * it.extent)
    }

    /// Visits the memory of a column of offsets, in order.
    #[cold]
    pub fn locate(&self, offsets: Column, visit: &mut dyn FnMut(Column)) {
        let inner = self.dimensions[0];
        for start in (0..offsets.count).map(|run| offsets.start_of(run) as usize) {
            let (mut at, end) = (start, start.wrapping_add(offsets.length));
            while at < end {
                let (run, within) = (at / self.run, at % self.run);
                let length = (self.run - within).min(end - at);
                let count =
                    if length < self.run { 1 } else { ((end - at) / length).min(inner.extent - run % inner.extent) };
                visit(Column {
                    count,
                    stride: inner.stride,
                    ..Column::run(self.start_of(run) + within as isize, length)
                });
                at += count * length;
            }
        }
    }

    fn start_of(&self, mut run: usize) -> isize {
        let mut address = self.first;
        for dimension in &self.dimensions[..self.rank] {
            address += (run % dimension.extent) as isize * dimension.stride;
            run /= dimension.extent;
        }
        assert_eq!(run, 0, "the call has checked that its items lie within the section");
        address
    }
}
