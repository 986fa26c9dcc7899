//! The commands that `wordexp` runs are children like any other.
//!
//! libc starts them by its own `posix_spawn`, past the interposed one. So that is redirected, in a process that expands a
//! command, and `posix_spawnp` does its work.

use libc::{c_char, c_int, c_void, pid_t, posix_spawn_file_actions_t as Actions, posix_spawnattr_t as Attributes};
use std::cell::Cell;
use std::ffi::CStr;
use std::sync::Once;

use crate::kernel::{hidden, interpose};
use crate::{from_program, redirect};

type Strings = *const *mut c_char;
type Spawn =
    unsafe extern "C" fn(*mut pid_t, *const c_char, *const Actions, *const Attributes, Strings, Strings) -> c_int;

thread_local!(static IS_EXPANDING: Cell<bool> = const { Cell::new(false) });

static SPAWN: holdfast_rank::stack::EntryPoint =
    holdfast_rank::entry_point!(|pid: *mut pid_t,
                                 path: *const c_char,
                                 actions: usize,
                                 attributes: usize,
                                 words: Strings,
                                 variables: Strings| {
        let is_expanding = IS_EXPANDING.replace(false);
        // SAFETY: the caller keeps the contract of `posix_spawn`, which for a path with a slash is that of `posix_spawnp`.
        let result = unsafe {
            let path = CStr::from_ptr(path).to_bytes_with_nul();
            let here = (path.len() > 1 && !path.contains(&b'/')).then(|| [b"./", path].concat());
            let spawn: Spawn = if is_expanding { libc::posix_spawnp } else { hidden!("posix_spawnp", Spawn) };
            spawn(pid, here.as_deref().unwrap_or(path).as_ptr().cast(), actions as _, attributes as _, words, variables)
        };
        IS_EXPANDING.set(is_expanding);
        result
    });

fn redirect_spawn() {
    let entry = crate::symbol_lookups::in_libc(c"posix_spawn");
    let done = if entry != 0 && entry.is_multiple_of(16) {
        // SAFETY: the function is aligned, and the replacement does for it.
        unsafe { redirect::write_jumps(&[(entry, SPAWN as usize)]) }
    } else {
        Err("this libc's posix_spawn is not glibc's".into())
    };
    if let Err(problem) = done {
        holdfast_rank::abort(1, &format!("a rank cannot watch the commands of wordexp: {problem}"));
    }
}

interpose! {
    fn wordexp(text: *const c_char, into: *mut c_void, flags: c_int) -> c_int = |real| {
        static REDIRECTED: Once = Once::new();
        if !CStr::from_ptr(text).to_bytes().iter().any(|it| b"(`".contains(it)) || !from_program() {
            return real(text, into, flags);
        }
        REDIRECTED.call_once(redirect_spawn);
        IS_EXPANDING.set(true);
        let result = real(text, into, flags);
        IS_EXPANDING.set(false);
        result
    };
}
