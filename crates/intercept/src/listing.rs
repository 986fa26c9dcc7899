//! Finds `getdents64` in a glibc before 2.30, which lists every folder through it but does not export it.

const CALL: u8 = 0xe8;
/// `mov eax, SYS_getdents64`.
const LOAD_NUMBER: [u8; 5] = [0xb8, libc::SYS_getdents64 as u8, 0, 0, 0];
const READDIR_BYTES: usize = 256;
const WRAPPER_BYTES: usize = 16;

/// The function that `readdir` calls, and that makes the system call or `is_redirected` already.
pub(crate) fn hidden_getdents(readdir: usize, is_redirected: impl Fn(usize) -> bool) -> Option<usize> {
    let segment = crate::loaded::segment_around(readdir)?;
    // SAFETY: libc's code can be read, and stays mapped.
    let code = unsafe { std::slice::from_raw_parts(segment.start as *const u8, segment.len()) };
    let bytes = |address: usize, length: usize| code.get(address.checked_sub(segment.start)?..)?.get(..length);
    bytes(readdir, READDIR_BYTES)?.windows(5).zip(readdir + 5..).find_map(|(instruction, next)| {
        let &[CALL, a, b, c, d] = instruction else { return None };
        let entry = next.wrapping_add_signed(i32::from_le_bytes([a, b, c, d]) as isize);
        let loads_number = bytes(entry, WRAPPER_BYTES)?.windows(LOAD_NUMBER.len()).any(|it| it == LOAD_NUMBER);
        (entry.is_multiple_of(16) && (loads_number || is_redirected(entry))).then_some(entry)
    })
}
