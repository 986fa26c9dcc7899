//! Has glibc's stub for cancellable calls keep each call's number, so that a checkpoint can resume the wait.
//!
//! From glibc 2.41 on, all such calls share one stub, which is written in assembly and so is alike in every build. Just
//! before the call, it stores its first argument in a stack slot that nothing reads. One changed byte makes that the
//! second argument, the number, and `holdfast_image` finds it there.

use std::ffi::CStr;

const FIRST_VERSION: [u32; 2] = [2, 41];
/// `mov r11, rdi; mov rax, rsi`, around the byte that names `rdi`.
const BEFORE_SOURCE: [u8; 2] = [0x49, 0x89];
const AFTER_SOURCE: [u8; 3] = [0x48, 0x89, 0xf0];
const FROM_RDI: u8 = 0xfb;
const FROM_RSI: u8 = 0xf3;
/// `mov [rsp + 8], r11; syscall; ret`.
const ENDING: [u8; 8] = [0x4c, 0x89, 0x5c, 0x24, 0x08, 0x0f, 0x05, 0xc3];
/// From the first of those instructions to the last.
const STUB_BYTES: usize = 36;

pub(crate) fn keep_numbers() -> Result<(), String> {
    // SAFETY: it gives a constant C string.
    let version = unsafe { CStr::from_ptr(libc::gnu_get_libc_version()) }.to_string_lossy();
    if version.split('.').map_while(|part| part.parse::<u32>().ok()).lt(FIRST_VERSION) {
        return Ok(());
    }
    let source = source_byte().ok_or_else(|| format!("glibc {version} makes cancellable calls in an unknown way"))?;
    // SAFETY: the byte is libc's code. A thread that runs it meanwhile finds either instruction whole.
    unsafe { crate::redirect::change_code(source..source + 1, || (source as *mut u8).write_volatile(FROM_RSI)) }
}

fn source_byte() -> Option<usize> {
    // SAFETY: the name is a C string.
    let in_libc = unsafe { libc::dlsym(libc::RTLD_NEXT, c"gnu_get_libc_version".as_ptr()) };
    let segment = crate::loaded::segment_around(in_libc as usize)?;
    // SAFETY: libc's code can be read, and stays mapped.
    let code = unsafe { std::slice::from_raw_parts(segment.start as *const u8, segment.len()) };
    let is_stub = |code: &[u8]| match code.strip_prefix(&BEFORE_SOURCE) {
        Some([FROM_RDI | FROM_RSI, rest @ ..]) => rest.starts_with(&AFTER_SOURCE) && rest.ends_with(&ENDING),
        _ => false,
    };
    Some(segment.start + code.windows(STUB_BYTES).position(is_stub)? + BEFORE_SOURCE.len())
}
