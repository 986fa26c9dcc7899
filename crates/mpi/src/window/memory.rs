//! The memory that a rank exposes in a window.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use crate::buffer::Buffer;
use crate::datatype::{Block, Layout};
use crate::error::{Result, ensure, error};

/// The values of `MPI_WIN_CREATE_FLAVOR`.
pub mod flavor {
    pub const CREATE: usize = 1;
    pub const ALLOCATE: usize = 2;
    pub const DYNAMIC: usize = 3;
    pub const SHARED: usize = 4;
}

/// The program is given pointers to the numbers, as the window's attributes.
pub struct Memory {
    pub base: usize,
    pub size: usize,
    pub unit: usize,
    pub flavor: usize,
    /// The size of each region, by its address. Only a dynamic window has other than one.
    regions: RefCell<BTreeMap<usize, usize>>,
}

impl Memory {
    /// # Safety
    /// The bytes must stay valid until the window is freed, and no reference to them may be live in an MPI call.
    pub unsafe fn new(base: usize, size: usize, unit: usize, flavor: usize) -> Memory {
        let regions = BTreeMap::from_iter((flavor != flavor::DYNAMIC).then_some((base, size))).into();
        Memory { base, size, unit, flavor, regions }
    }

    fn require_dynamic(&self) -> Result {
        ensure!(self.flavor == flavor::DYNAMIC, RmaFlavor, "the window is not from MPI_Win_create_dynamic");
        Ok(())
    }

    /// # Safety
    /// As for [`Memory::new`], until they are detached.
    pub unsafe fn attach(&self, base: usize, size: usize) -> Result {
        self.require_dynamic()?;
        self.regions.borrow_mut().entry(base).and_modify(|known| *known = size.max(*known)).or_insert(size);
        Ok(())
    }

    pub fn detach(&self, base: usize) -> Result {
        self.require_dynamic()?;
        self.regions.borrow_mut().remove(&base).map(drop).ok_or_else(|| error!(Base, "nothing is attached there"))
    }

    /// `count` items of a layout, so many units into the window.
    pub fn locate(&self, displacement: isize, count: usize, layout: Rc<Layout>) -> Result<Buffer> {
        let start = self.base.wrapping_add_signed(displacement.wrapping_mul(self.unit as isize));
        let regions = self.regions.borrow();
        let mut is_exposed = |offset: isize, length: usize| {
            let first = start.wrapping_add_signed(offset);
            // Regions that abut count as one.
            let mut reached = first;
            while let Some((base, size)) =
                regions.range(..=reached).next_back().filter(|(base, size)| *base + *size > reached)
            {
                reached = base + size;
            }
            reached - first >= length
        };
        let hull = Block::array(0, count, &layout).spread(&layout.true_bounds);
        let is_inside = is_exposed(hull.start, hull.len()) || layout.runs(0, count, layout.extent(), &mut is_exposed);
        ensure!(is_inside, RmaRange, "bytes {hull:?} from displacement {displacement} are not all in the window");
        // SAFETY: each byte lies in a region that the caller of `new` or `attach` vouched for.
        Ok(unsafe { Buffer::new(start as *mut u8, count, layout) })
    }
}
