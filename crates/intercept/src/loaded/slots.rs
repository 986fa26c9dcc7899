//! Words that the loader fills in once, and may then protect.

use libc::Elf64_Phdr;
use rustix::mm::{MprotectFlags, mprotect};

use super::{DT_INIT_ARRAY, DT_INIT_ARRAYSZ, LinkMap, PAGE, addresses, any_object, value_of};

pub(crate) struct Slot {
    address: usize,
    is_read_only: bool,
}

impl Slot {
    /// The one at this `offset` in an object.
    pub(super) fn of(base: u64, headers: &[Elf64_Phdr], offset: u64) -> Slot {
        let address = (base + offset) as usize;
        let relro = headers.iter().find(|header| header.p_type == libc::PT_GNU_RELRO);
        let pages = relro.map(|header| addresses(base, header)).map_or(0..0, |it| it.start / PAGE..it.end / PAGE);
        Slot { address, is_read_only: pages.contains(&(address / PAGE)) }
    }

    /// # Safety
    /// The object must still be loaded.
    pub unsafe fn read(&self) -> usize {
        // SAFETY: the caller says so.
        unsafe { *(self.address as *const usize) }
    }

    /// Does nothing if the word cannot be made writable.
    ///
    /// # Safety
    /// The object must still be loaded, and `value` must do for the old one.
    pub unsafe fn write(&self, value: usize) {
        let page = self.address / PAGE * PAGE;
        // SAFETY: the page stays readable, and one store replaces the word.
        unsafe {
            let protect = |flags| !self.is_read_only || mprotect(page as _, PAGE, flags).is_ok();
            if protect(MprotectFlags::READ | MprotectFlags::WRITE) {
                (self.address as *mut usize).write_volatile(value);
                protect(MprotectFlags::READ);
            }
        }
    }
}

/// The word with this value among those that the loader itself sets only once.
pub(crate) fn loaders_word(value: u64) -> Option<Slot> {
    let mut found = None;
    // SAFETY: it only reads the auxiliary vector.
    let base = unsafe { libc::getauxval(libc::AT_BASE) };
    any_object(&mut |object, headers| {
        let relro = headers.iter().filter(|it| it.p_type == libc::PT_GNU_RELRO && object.dlpi_addr == base);
        let mut words =
            relro.flat_map(|it| (0..it.p_memsz / 8).map(move |at| (base + it.p_vaddr + 8 * at) as usize & !7));
        // SAFETY: the segment is mapped.
        found = words.find(|at| unsafe { *(*at as *const u64) } == value);
        found.is_some()
    });
    found.map(|address| Slot { address, is_read_only: true })
}

/// The last entry in a library's list of constructors.
pub(crate) fn last_constructor(library: &LinkMap) -> Option<Slot> {
    let entries = library.entries();
    let (start, size) = value_of(entries, DT_INIT_ARRAY).zip(value_of(entries, DT_INIT_ARRAYSZ))?;
    Some(Slot::of(library.base, library.headers(), start + size.checked_sub(8)?))
}
