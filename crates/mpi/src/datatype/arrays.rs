//! Parts of multidimensional arrays: `MPI_Type_create_subarray` and `MPI_Type_create_darray`.

use std::rc::Rc;

use super::{Block, Layout};
use crate::error::{Result, ensure, error};

const ORDER_C: i32 = 56;
const ORDER_FORTRAN: i32 = 57;
const DISTRIBUTE_BLOCK: i32 = 121;
const DISTRIBUTE_CYCLIC: i32 = 122;
const DISTRIBUTE_NONE: i32 = 123;
const DEFAULT_WIDTH: i32 = -49767;

/// The indices taken along one dimension: stripes of `width`, every `period` from `start`, cut off at `size`.
pub struct Stripes {
    size: i64,
    start: i64,
    width: i64,
    period: i64,
}

impl Stripes {
    pub fn window(size: i64, width: i64, start: i64) -> Result<Stripes> {
        let fits = size >= 0 && width >= 0 && start >= 0 && width <= size - start;
        ensure!(fits, Arg, "{width} items from index {start} do not lie within a dimension of {size}");
        Ok(Stripes { size, start, width, period: size })
    }

    /// The share of process `position` among `processes`.
    pub fn share(size: i64, distribution: i32, width: i32, processes: i64, position: i64) -> Result<Stripes> {
        ensure!(size >= 0, Arg, "a dimension has the negative size {size}");
        ensure!(
            width > 0 || width == DEFAULT_WIDTH || distribution == DISTRIBUTE_NONE,
            Arg,
            "{width} is no block size"
        );
        let even = (size + processes - 1) / processes;
        let width = match (distribution, width) {
            (DISTRIBUTE_NONE, _) | (DISTRIBUTE_BLOCK, DEFAULT_WIDTH) => even,
            (DISTRIBUTE_CYCLIC, DEFAULT_WIDTH) => 1,
            (DISTRIBUTE_BLOCK | DISTRIBUTE_CYCLIC, width) => width.into(),
            _ => return Err(error!(Arg, "{distribution} is no distribution")),
        };
        ensure!(distribution != DISTRIBUTE_BLOCK || width >= even, Arg, "blocks of {width} do not cover {size} items");
        Ok(Stripes { size, start: position * width, width, period: processes * width })
    }

    fn select(&self, item: Rc<Layout>) -> Rc<Layout> {
        let bytes = |index: i64| (index as isize).wrapping_mul(item.extent());
        let room = self.size - self.start - self.width;
        let whole = if self.width > 0 && room >= 0 { room / self.period + 1 } else { 0 };
        let rest_start = self.start + whole * self.period;
        let rest = (self.size - rest_start).clamp(0, self.width);
        let stripe = Layout::of([Block::array(0, self.width as usize, &item)]);
        let stripes =
            Block { offset: bytes(self.start), count: whole as usize, stride: bytes(self.period), of: stripe };
        Layout::of([stripes, Block::array(bytes(rest_start), rest as usize, &item)]).resized(0, bytes(self.size))
    }
}

/// The items chosen along every dimension, with the extent of the whole array.
pub fn select(dimensions: &[Stripes], order: i32, item: &Rc<Layout>) -> Result<Rc<Layout>> {
    let nest = |inner, dimension: &Stripes| dimension.select(inner);
    match order {
        ORDER_C => Ok(dimensions.iter().rev().fold(item.clone(), nest)),
        ORDER_FORTRAN => Ok(dimensions.iter().fold(item.clone(), nest)),
        _ => Err(error!(Arg, "{order} is neither MPI_ORDER_C nor MPI_ORDER_FORTRAN")),
    }
}
