//! Programs that are built with AddressSanitizer or ThreadSanitizer (journal/programs-environment.md).

use std::ffi::c_char;

use holdfast_image_format::syscall;

/// AddressSanitizer would refuse to start behind a preloaded library. This one replaces none of its allocator.
#[unsafe(no_mangle)]
extern "C" fn __asan_default_options() -> *const c_char {
    c"verify_asan_link_order=0".as_ptr()
}

/// The function that starts a sanitizer, if the process has it.
macro_rules! weak {
    ($name:literal) => {{
        let address: usize;
        // SAFETY: it reads an entry that the loader has filled in with that function's address, or with 0.
        unsafe {
            std::arch::asm!(concat!(".weak ", $name), concat!("mov {}, [rip + ", $name, "@GOTPCREL]"), out(reg) address);
            std::mem::transmute::<usize, Option<extern "C" fn()>>(address)
        }
    }};
}

/// ThreadSanitizer's shadow memory lies where our stacks and the restorer would, so such a rank has no second stacks and no checkpoints.
pub fn has_thread_sanitizer() -> bool {
    weak!("__tsan_init").is_some()
}

/// Starts the process's sanitizer, as its `.preinit_array` would. That must come before libc's functions are used, and may be repeated.
pub fn start() {
    let all = [weak!("__asan_init"), weak!("__tsan_init"), weak!("__lsan_init"), weak!("__msan_init")];
    all.into_iter().flatten().for_each(|start| start());
}

/// Starts the program again if it has ThreadSanitizer, which needs the kernel's usual layout. It calls nothing that a sanitizer replaces.
///
/// # Safety
/// Both lists must be the process's own.
pub unsafe fn choose_layout(arguments: *const *const c_char, variables: *const *mut c_char) {
    const ASK: u32 = u32::MAX;
    let ours = libc::ADDR_COMPAT_LAYOUT as u64;
    // SAFETY: the caller says so, and the kernel keeps the program's path on the stack.
    unsafe {
        if has_thread_sanitizer()
            && let Ok(flags) = syscall!(libc::SYS_personality, ASK)
            && flags & ours != 0
        {
            let _ = syscall!(libc::SYS_personality, flags & !ours);
            let _ = syscall!(libc::SYS_execve, libc::getauxval(libc::AT_EXECFN), arguments, variables);
        }
    }
}

/// ThreadSanitizer maps all the addresses that it expects nobody to use, and so those of the arena and of our heap.
pub(crate) fn reclaim_addresses() {
    const UNUSED: std::ops::Range<usize> = holdfast_shm::Arena::IN_RANKS.start..0x3000_0000_0000;
    if has_thread_sanitizer() {
        // SAFETY: nothing there can be read or written yet.
        let _ = unsafe { syscall!(libc::SYS_munmap, UNUSED.start, UNUSED.len()) };
    }
}
