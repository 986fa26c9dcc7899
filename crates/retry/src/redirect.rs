//! Makes one of libc's own functions jump to another, so that libc's calls of it get there too.

use core::ffi::CStr;

const PAGE: usize = 4096;
/// `mov rax`, with which a jump begins.
const LOAD: [u8; 2] = [0x48, 0xb8];

pub(crate) type Wrapper = unsafe extern "C" fn(usize, usize, usize, usize, usize) -> usize;

/// Leaves a function that the MPI library has redirected.
///
/// # Safety
/// The `wrapper` must do for libc's function, which no thread may be in.
pub(crate) unsafe fn redirect(library: &CStr, name: &CStr, wrapper: Wrapper) {
    // SAFETY: glibc starts each function on a 16-byte boundary, which leaves room for the jump.
    unsafe {
        let library = libc::dlopen(library.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        if library.is_null() {
            libc::dlerror();
            return;
        }
        let entry = libc::dlsym(library, name.as_ptr()).cast::<u8>();
        let protect =
            |more| libc::mprotect((entry as usize / PAGE * PAGE) as _, PAGE, libc::PROT_READ | libc::PROT_EXEC | more);
        let is_free = !entry.is_null() && entry.addr().is_multiple_of(16) && *entry.cast::<[u8; 2]>() != LOAD;
        if is_free && protect(libc::PROT_WRITE) == 0 {
            let jump = LOAD.into_iter().chain((wrapper as usize).to_le_bytes()).chain([0xff, 0xe0]);
            jump.enumerate().for_each(|(at, byte)| *entry.add(at) = byte);
            protect(0);
        }
    }
}
