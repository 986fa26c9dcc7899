//! Keeps a library that retries supervised calls in each process of a rank, whatever environment `execve` is given.
//!
//! The loader heeds the last `LD_PRELOAD`. So one is added at the end, which that library removes before the program runs.
//! The caller may be a child of `vfork`, so this does not use the heap.

use core::ffi::{CStr, c_char};

use crate::syscall;

/// That library's name.
pub const LIBRARY: &[u8] = b"libholdfast_retry.so";
/// How the added variable begins. The loader skips empty names.
pub const ADDED: &[u8] = b"LD_PRELOAD=: :";
/// A command or child that has met a full disk calls `mkdirat` with its descriptor, no name and this mode. Its supervisor answers 1 if it is to wait.
pub const NO_ROOM: u64 = u64::from_le_bytes(*b"no room?");
const ON_STACK: usize = 1024;

/// A list of C strings that ends with a null.
pub type Strings = *const *const c_char;

/// # Safety
/// The list must be null or valid, and outlive the result.
pub unsafe fn strings<'a>(list: Strings) -> impl Iterator<Item = &'a [u8]> + Clone {
    // SAFETY: the caller says so.
    (0..).map_while(move |at| unsafe {
        (!list.is_null() && !(*list.add(at)).is_null()).then(|| CStr::from_ptr(*list.add(at)).to_bytes())
    })
}

/// The libraries that these variables have the loader preload.
pub fn preloaded<'a>(variables: impl Iterator<Item = &'a [u8]>) -> &'a [u8] {
    variables.filter_map(|it| it.strip_prefix(b"LD_PRELOAD=")).last().unwrap_or_default()
}

/// # Safety
/// The arguments must be valid for the call.
unsafe fn call(number: i64, [a, b, c]: [usize; 3]) -> isize {
    loop {
        // SAFETY: the caller says so.
        match unsafe { syscall!(number, a, b, c) } {
            Ok(result) => return result as isize,
            Err(error) if error.0 == libc::EINTR => {}
            Err(error) => return -error.0 as isize,
        }
    }
}

/// Any other program would keep the variable, or print a warning. So would one in a container that lacks the library.
fn can_load(program: usize, library: &CStr) -> bool {
    let mut start = [0u8; 2048];
    // SAFETY: the kernel checks the paths, and writes only to `start`.
    unsafe {
        let file = call(libc::SYS_open, [program, (libc::O_CLOEXEC | libc::O_NONBLOCK) as usize, 0]);
        let Ok(file) = usize::try_from(file) else { return false };
        call(libc::SYS_read, [file, start.as_mut_ptr() as usize, start.len()]);
        call(libc::SYS_close, [file, 0, 0]);
        (start.starts_with(b"#!") || start.array_windows().any(|it| it == b"ld-linux-x86-64"))
            && call(libc::SYS_access, [library.as_ptr() as usize, libc::R_OK as usize, 0]) == 0
    }
}

/// Calls `exec` with the `environment`, to which the `library` is added if the `program` can load that.
///
/// # Safety
/// The first two must be valid for `execve`.
#[inline(never)]
pub unsafe fn with_library<T>(program: usize, environment: Strings, library: &CStr, exec: impl Fn(Strings) -> T) -> T {
    // SAFETY: the caller says so.
    let variables = unsafe { strings(environment) };
    let parts = [ADDED, preloaded(variables.clone()), b":", library.to_bytes_with_nul()];
    if !can_load(program, library) {
        return exec(environment);
    }
    let (count, mut on_stack) = (variables.clone().count(), [0usize; ON_STACK]);
    let bytes = (count + 2) * size_of::<usize>() + parts.iter().map(|it| it.len()).sum::<usize>();
    let (access, kind) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: either room is zeroed, and has so many bytes: for the list, its null, and then the new variable.
    unsafe {
        let mapped =
            (bytes > size_of_val(&on_stack)).then(|| syscall!(libc::SYS_mmap, 0, bytes, access, kind, -1isize, 0));
        let Ok(mapped) = mapped.transpose() else { return exec(environment) };
        let list = mapped.map_or(on_stack.as_mut_ptr().cast(), |it| it as *mut *const u8);
        let added = list.add(count + 2).cast::<u8>();
        parts.into_iter().flatten().enumerate().for_each(|(at, byte)| *added.add(at) = *byte);
        variables.map(<[u8]>::as_ptr).chain([added.cast_const()]).enumerate().for_each(|(at, it)| *list.add(at) = it);
        let failure = exec(list.cast());
        mapped.inspect(|it| _ = syscall!(libc::SYS_munmap, *it, bytes));
        failure
    }
}

/// Whether this is a regular file on a disk. `/dev/full` and the kernel's own files can give `ENOSPC` too.
pub fn is_on_disk(file: i32) -> bool {
    // SAFETY: both structures consist of integers, and each call writes one.
    unsafe {
        let (mut disk, mut status): (libc::statfs, libc::stat) = core::mem::zeroed();
        call(libc::SYS_fstat, [file as usize, &raw mut status as usize, 0]);
        status.st_mode & libc::S_IFMT == libc::S_IFREG
            && call(libc::SYS_fstatfs, [file as usize, &raw mut disk as usize, 0]) == 0
            && disk.f_blocks > 0
    }
}

/// Whether a call that has found no room is to be made again, for which this has paused. It wrote to this `file`, or made a name.
pub fn awaits_room(file: Option<i32>) -> bool {
    let pause = libc::timespec { tv_sec: 0, tv_nsec: 200_000_000 };
    // SAFETY: the kernel checks the name, and reads one time.
    unsafe {
        let waits = file.is_none_or(is_on_disk)
            && crate::kernel::call_with_mark(libc::SYS_mkdirat, &[file.unwrap_or(-1) as u64, 0, NO_ROOM], 0)
                .map_or_else(|error| error.0 == libc::EINTR, |answer| answer == 1);
        waits.then(|| syscall!(libc::SYS_nanosleep, &raw const pause, 0));
        waits
    }
}
