//! `dlopen` of a [replaced](crate::replaced) library, or of a staged one after a restore.
//! Then the loader still searches the folder of the machine where the rank started.

use std::ffi::{CStr, CString, OsStr, c_char};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use holdfast_rank::stack::EntryPoint;

use crate::kernel::{hidden, interpose};
use crate::{files, from_program, loaded, replaced};

/// Jumps to libc's, which takes its caller's search path from the return address.
///
/// # Safety
/// As for libc's.
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn dlopen() {
    std::arch::naked_asm!(
        "push rsi; push rdi; push 0",
        "mov rsi, [rsp + 24]; call {}",
        "lea rdi, [rsp + 8]; mov rsi, [rsp + 24]",
        "call [rip + {}]",
        "pop rdi; pop rdi; pop rsi",
        "jmp rax",
        sym open_replacements,
        sym BEFORE_DLOPEN,
    )
}

/// Runs on the program's stack, as the constructors of what it opens must.
extern "C" fn open_replacements(name: *const c_char, caller: usize) {
    type Open = unsafe extern "C" fn(*const c_char, libc::c_int) -> usize;
    type Next = unsafe extern "C" fn(*const c_char, usize, *mut (*const c_char, libc::c_int)) -> Option<Open>;
    let mut next = (std::ptr::null(), 0);
    // SAFETY: those are the entry point's parameters and result.
    unsafe {
        let find = std::mem::transmute::<EntryPoint, Next>(NEXT_REPLACEMENT);
        let mut last = 0;
        while let Some(opened) =
            find(name, caller, &raw mut next).map(|open| open(next.0, next.1)).filter(|it| *it != last)
        {
            last = opened;
        }
    }
}

/// Returns libc's `dlopen` if it has left the arguments for that in `next`.
static NEXT_REPLACEMENT: EntryPoint =
    holdfast_rank::entry_point!(|name: *const c_char, caller: usize, next: *mut (*const c_char, libc::c_int)| {
        // SAFETY: `name` is null or a C string, and `next` is the caller's. Of libc's function only the address is used.
        unsafe {
            let found =
                (!name.is_null()).then(|| replaced::to_open_before(CStr::from_ptr(name).to_bytes(), caller)).flatten();
            let Some((path, flags)) = found else { return 0 };
            holdfast_rank::note_loading();
            *next = (CString::new(path.into_os_string().into_vec()).expect("it is a path").into_raw(), flags);
            hidden!("dlopen", EntryPoint) as usize
        }
    });

/// May replace the name, and returns libc's `dlopen`.
static BEFORE_DLOPEN: EntryPoint = holdfast_rank::entry_point!(|name: *mut *const c_char, caller: usize| {
    // SAFETY: `name` points to null or a C string, and the flags follow it. Of libc's function only the address is used.
    unsafe {
        if !(*name).is_null() && name.add(1).cast::<libc::c_int>().read() & libc::RTLD_NOLOAD == 0 {
            holdfast_rank::note_loading();
        }
        if let Some(path) =
            (!(*name).is_null()).then(|| replaced::substitute(CStr::from_ptr(*name).to_bytes(), caller)).flatten()
        {
            *name = path.into_raw();
        }
        if let Some(path) = (from_program() && !(*name).is_null()).then(|| substitute(CStr::from_ptr(*name))).flatten()
        {
            *name = path.into_raw();
        }
        loaded::lazy_binding::before_loading(name.add(1).cast::<libc::c_int>().read());
        (!(*name).is_null()).then(|| crate::library_ids::before_loading(CStr::from_ptr(*name)));
        hidden!("dlopen", EntryPoint) as usize
    }
});

interpose! {
    // What it unloads must have been noted.
    fn dlclose(library: *mut libc::c_void) -> libc::c_int = |real| {
        if from_program() {
            holdfast_rank::before_output();
            holdfast_rank::note_loading();
        }
        real(library)
    };
}

/// The folder of staged files that the loader searches, if it does.
static SEARCHED: OnceLock<PathBuf> = OnceLock::new();
/// That of the machine where the rank started, in any case.
static FIRST: OnceLock<PathBuf> = OnceLock::new();

pub(crate) fn note_folder() {
    holdfast_rank::staged_dir().map(|folder| FIRST.set(folder));
    let searched = std::env::var_os("LD_LIBRARY_PATH").unwrap_or_default();
    let folder = holdfast_rank::staged_dir().filter(|folder| std::env::split_paths(&searched).any(|it| it == *folder));
    folder.map(|folder| SEARCHED.set(folder));
}

pub(crate) fn is_staged(path: &[u8]) -> bool {
    let path = Path::new(OsStr::from_bytes(path));
    let folders = FIRST.get().cloned().into_iter().chain(holdfast_rank::staged_dir());
    folders.chain([holdfast_rank::STAGED_PATH.into()]).any(|folder| path.starts_with(folder))
}

fn substitute(name: &CStr) -> Option<CString> {
    // The agent's folders and the installation may lie in a temporary folder, or in the job's.
    let own = PathBuf::from(OsStr::from_bytes(&loaded::own_folder()));
    let agents = Vec::from_iter(FIRST.get().cloned().into_iter().chain(holdfast_rank::staged_dir()).chain([own]));
    let is_agents = |path: &[u8]| agents.iter().any(|folder| Path::new(OsStr::from_bytes(path)).starts_with(folder));
    let bytes = name.to_bytes();
    let is_staged = || {
        holdfast_rank::staged_dir()
            .is_some_and(|folder| holdfast_rank::marked::stat(folder.join(OsStr::from_bytes(bytes))).is_ok())
    };
    on_this_machine(name).or_else(|| match bytes.contains(&b'/') {
        _ if is_agents(bytes) || bytes.ends_with(b"libmpich.so.12") => None,
        true => files::libraries::substitute(bytes),
        false if is_staged() => None,
        false => files::libraries::substitute_sought(
            bytes,
            loaded::search_path(0).into_iter().filter(|it| !is_agents(it)).collect(),
        ),
    })
}

fn on_this_machine(name: &CStr) -> Option<CString> {
    let (name, first) = (Path::new(OsStr::from_bytes(name.to_bytes())), SEARCHED.get()?);
    let name = name.strip_prefix(first).unwrap_or(name);
    let folder = holdfast_rank::staged_dir()?;
    let is_moved = folder != *first && name.parent() == Some(Path::new(""));
    let path = is_moved.then(|| folder.join(name)).filter(|path| holdfast_rank::marked::stat(path).is_ok())?;
    // By another path, a library that is loaded already would be loaded again.
    loaded::path_of(name.as_os_str().as_bytes()).or_else(|| CString::new(path.into_os_string().into_vec()).ok())
}
