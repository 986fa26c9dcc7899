//! gfortran's asynchronous `WRITE`s are done before they return, as the standard allows.
//!
//! Its library flushes all units before a command, without waiting for the thread that fills their buffers. So scheduling would
//! decide what is written when.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::loaded;

/// Among the flags with which a statement's description begins.
const HAS_ID: u32 = 1 << 16;
const HAS_ASYNCHRONOUS: u32 = 1 << 18;
/// Where that has the address of the `ID`. Compiled programs put it there, so it is part of `libgfortran.so.5`'s interface.
const ID_AT: usize = 144;

static BEGIN_WRITE: AtomicUsize = AtomicUsize::new(0);

/// Leaves nothing on the program's stack. An `ID` gets 0, which a `WAIT` takes for a transfer that is over.
///
/// # Safety
/// As for `_gfortran_st_write`.
#[unsafe(naked)]
unsafe extern "C" fn begin_write(flags: *mut u32) {
    std::arch::naked_asm!(
        "btr dword ptr [rdi], {asynchronous}",
        "btr dword ptr [rdi], {has_id}; jnc 2f",
        "mov rax, [rdi + {id}]; mov dword ptr [rax], 0",
        "2: jmp [rip + {real}]",
        has_id = const HAS_ID.trailing_zeros(), id = const ID_AT,
        asynchronous = const HAS_ASYNCHRONOUS.trailing_zeros(), real = sym BEGIN_WRITE,
    )
}

pub(crate) fn install() {
    const NAME: &std::ffi::CStr = c"_gfortran_st_write";
    // SAFETY: the name is a C string.
    let real =
        loaded::needs_any(&[c"libgfortran.so.5"]).then(|| unsafe { libc::dlsym(libc::RTLD_DEFAULT, NAME.as_ptr()) });
    let Some(real) = real.filter(|real| !real.is_null()) else { return };
    BEGIN_WRITE.store(real as usize, Relaxed);
    for imports in loaded::imports().iter().filter(|all| all.iter().any(|it| *it.name == *c"_gfortran_st_wait_async")) {
        // SAFETY: the replacement does for that function.
        imports
            .iter()
            .filter(|it| *it.name == *NAME)
            .for_each(|it| unsafe { it.rebind(begin_write as *const () as usize) });
    }
}
