//! What HDF5 needs of a read that passes the end of its file.
//!
//! It zeroes what the count says is missing as if the buffer were a plain array, and so destroys data in any other. ROMIO
//! mostly hides that by reporting the full count. The standard asks for the true one, which every other caller gets.

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::buffer::Buffer;

/// The source of HDF5's driver for MPI-IO, which its error messages name. A static HDF5 exports no symbol to look for.
static DRIVER: [u8; 10] = *b"H5FDmpio.c";

/// Zeroes all but the first `came` bytes of the buffer's data, if HDF5 would damage them, and gives the count to report.
pub fn complete_read(data: &Buffer, came: usize) -> usize {
    let layout = data.layout();
    let is_array = layout.is_one_run(data.count(), layout.extent()) && layout.true_bounds.start == 0;
    // HDF5 builds its datatypes of bytes.
    if came == data.bytes() || is_array || layout.elements != layout.size || !is_linked() {
        return came;
    }
    let mut packed = data.pack();
    packed[came..].fill(0);
    data.unpack(&packed);
    packed.len()
}

fn is_linked() -> bool {
    static IS_FOUND: AtomicBool = AtomicBool::new(false);
    // SAFETY: the callback takes no argument of ours.
    let is_found =
        IS_FOUND.load(Relaxed) || unsafe { libc::dl_iterate_phdr(Some(has_driver), std::ptr::null_mut()) } != 0;
    IS_FOUND.store(is_found, Relaxed);
    is_found
}

/// # Safety
/// `object` must be as the loader gives it.
unsafe extern "C" fn has_driver(object: *mut libc::dl_phdr_info, _: usize, _: *mut c_void) -> c_int {
    // SAFETY: the loader describes an object that is mapped.
    let (base, headers) =
        unsafe { ((*object).dlpi_addr, std::slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into())) };
    let constants = headers.iter().filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & !libc::PF_X == libc::PF_R);
    let mut found = constants.map(|segment| {
        let (start, length) = (base.wrapping_add(segment.p_vaddr) as *const c_void, segment.p_filesz as usize);
        // SAFETY: the segment is mapped and readable.
        unsafe { libc::memmem(start, length, DRIVER.as_ptr().cast(), DRIVER.len()) }
    });
    found.any(|it| !it.is_null() && it.cast_const() != DRIVER.as_ptr().cast()).into()
}
