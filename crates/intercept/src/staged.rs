//! `dlopen` of a staged library after a restore. The loader still searches the folder of the machine where the rank started.

use std::ffi::{CStr, CString, OsStr, c_char};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;

use holdfast_rank::stack::EntryPoint;

use crate::from_program;
use crate::kernel::hidden;

/// Jumps to libc's, which takes its caller's search path from the return address.
///
/// # Safety
/// As for libc's.
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn dlopen() {
    std::arch::naked_asm!(
        "push rsi; push rdi; push 0",
        "lea rdi, [rsp + 8]",
        "call [rip + {}]",
        "pop rdi; pop rdi; pop rsi",
        "jmp rax",
        sym BEFORE_DLOPEN,
    )
}

/// May replace the name, and returns libc's `dlopen`.
static BEFORE_DLOPEN: EntryPoint = holdfast_rank::entry_point!(|name: *mut *const c_char| {
    // SAFETY: `name` points to null or a C string. Of libc's function only the address is used.
    unsafe {
        if let Some(path) =
            (from_program() && !(*name).is_null()).then(|| on_this_machine(CStr::from_ptr(*name))).flatten()
        {
            *name = path.into_raw();
        }
        hidden!("dlopen", EntryPoint) as usize
    }
});

fn on_this_machine(name: &CStr) -> Option<CString> {
    let (name, first) = (Path::new(OsStr::from_bytes(name.to_bytes())), std::env::var_os("HOLDFAST_STAGED")?);
    let name = name.strip_prefix(&first).unwrap_or(name);
    let folder = holdfast_rank::staged_dir()?;
    let is_moved = folder != first && name.parent() == Some(Path::new(""));
    let path = is_moved.then(|| folder.join(name)).filter(|path| rustix::fs::stat(path).is_ok())?;
    CString::new(path.into_os_string().into_vec()).ok()
}
