//! Keeps a library that retries supervised calls in each process of a rank, whatever environment `execve` is given.
//!
//! The loader heeds the last `LD_PRELOAD`. So one is added at the end, which that library removes before the program runs.
//! The caller may be a child of `vfork`, so this does not use the heap.

use core::ffi::{CStr, c_char, c_int};
use core::time::Duration;

use crate::supervision::is_supervised;
use crate::syscall;

/// That library's name.
pub const LIBRARY: &[u8] = b"libholdfast_retry.so";
/// How the added variable begins. The loader skips empty names.
pub const ADDED: &[u8] = b"LD_PRELOAD=: :";
/// A command or child that has met a full disk calls `mkdirat` with its descriptor, no name and this mode. Its supervisor answers 1 if it is to wait.
pub const NO_ROOM: u64 = u64::from_le_bytes(*b"no room?");
/// As a fourth argument of `execve`, this lets its supervisor answer with a process's id. See [`exec_consenting`].
pub const MAY_CONSENT: usize = usize::from_le_bytes(*b"tracer ?");
/// Between two attempts of a call that has met a full disk.
pub const PAUSE_FOR_ROOM: Duration = Duration::from_millis(200);
/// Likewise, of an open that has met a lease.
pub const PAUSE_FOR_LEASE: Duration = Duration::from_millis(1);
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

/// Whether these bytes of a program name the loader that Holdfast's libraries need.
pub fn names_loader(bytes: &[u8]) -> bool {
    bytes.array_windows().any(|it| it == b"ld-linux-x86-64")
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
        (start.starts_with(b"#!") || names_loader(&start))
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

/// Calls `exec` with a fourth argument for `execve`, and gives its result.
///
/// The next program may need a tracer, and under Yama only the process itself can allow that. Its supervisor then asks for consent
/// by naming the tracer's parent.
pub fn exec_consenting<Error>(exec: impl Fn(usize) -> Result<usize, Error>) -> Result<usize, Error> {
    let parent = exec(MAY_CONSENT)?;
    // SAFETY: the call takes no pointer.
    let _ = unsafe { syscall!(libc::SYS_prctl, libc::PR_SET_PTRACER, parent) };
    exec(0)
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
    // SAFETY: the kernel checks the name.
    unsafe {
        let waits = file.is_none_or(is_on_disk)
            && crate::kernel::call_with_mark(libc::SYS_mkdirat, &[file.unwrap_or(-1) as u64, 0, NO_ROOM], 0)
                .map_or_else(|error| error.0 == libc::EINTR, |answer| answer == 1);
        if waits {
            pause(PAUSE_FOR_ROOM);
        }
        waits
    }
}

fn pause(length: Duration) {
    let time = libc::timespec { tv_sec: length.as_secs() as i64, tv_nsec: length.subsec_nanos().into() };
    // SAFETY: the kernel reads one time.
    let _ = unsafe { syscall!(libc::SYS_nanosleep, &raw const time, 0) };
}

/// The folder and name of an open that would fail with `EAGAIN` during a lease, since it does not wait.
/// Holdfast takes leases for a moment, to learn who else has a file open. No program expects that of a regular file.
pub fn impatient_open(number: i64, [first, second, third, ..]: [usize; 6]) -> Option<(c_int, usize)> {
    let (folder, name, flags) = match number {
        libc::SYS_open => (libc::AT_FDCWD, first, second),
        libc::SYS_openat => (first as c_int, second, third),
        _ => return None,
    };
    (flags as c_int & libc::O_NONBLOCK != 0).then_some((folder, name))
}

/// Whether a call that has failed with `EAGAIN` has met a lease and is to be made again, for which this has paused.
/// The failure has told the lease's holder, and the kernel ends any lease within a limit from then.
pub fn awaits_lease(number: i64, arguments: [usize; 6]) -> bool {
    let Some((folder, name)) = impatient_open(number, arguments) else { return false };
    // SAFETY: the structure consists of integers. The kernel checks the name, and writes one.
    let mode = unsafe {
        let mut status: libc::stat = core::mem::zeroed();
        while syscall!(libc::SYS_newfstatat, folder, name, &raw mut status, 0).is_err_and(|it| it.0 == libc::EINTR) {}
        status.st_mode
    };
    let waits = mode & libc::S_IFMT == libc::S_IFREG;
    if waits {
        pause(PAUSE_FOR_LEASE);
    }
    waits
}

/// Which of this call's arguments is the descriptor that it writes to.
pub fn written(number: i64) -> Option<usize> {
    match number {
        libc::SYS_write | libc::SYS_writev | libc::SYS_pwrite64 | libc::SYS_pwritev | libc::SYS_pwritev2 => Some(0),
        libc::SYS_sendfile => Some(0),
        libc::SYS_copy_file_range | libc::SYS_splice => Some(2),
        _ => None,
    }
}

/// Whether this call is to wait for room. `fallocate` is not, since it asks whether there is some.
pub fn may_lack_room(number: i64) -> bool {
    use libc::*;
    written(number).is_some()
        || [SYS_open, SYS_openat, SYS_openat2, SYS_creat, SYS_mkdir, SYS_mkdirat, SYS_mknod, SYS_mknodat]
            .contains(&number)
        || [SYS_link, SYS_linkat, SYS_symlink, SYS_symlinkat, SYS_rename, SYS_renameat, SYS_renameat2].contains(&number)
}

/// What a call that a signal has interrupted may have waited for.
pub enum Wait {
    /// Nothing else would have let the signal in, so the call is to be made again.
    ForSupervisor,
    /// Likewise, unless it opens a pipe. That waits for its other end, and a program may limit that wait by an alarm.
    OfOpen {
        /// The descriptor that the name is relative to.
        folder: c_int,
        /// Its address.
        name: usize,
    },
    /// The program must expect the interruption.
    Other,
}

/// For the call with this number and these arguments.
pub fn wait_of(number: i64, [first, second, ..]: [usize; 6]) -> Wait {
    use libc::*;
    let changes_status = [SYS_chown, SYS_lchown, SYS_fchown, SYS_fchownat].contains(&number)
        || (SYS_setxattr..=SYS_fremovexattr).contains(&number);
    match number {
        libc::SYS_open | libc::SYS_creat => Wait::OfOpen { folder: AT_FDCWD, name: first },
        libc::SYS_openat | libc::SYS_openat2 => Wait::OfOpen { folder: first as c_int, name: second },
        libc::SYS_execve | libc::SYS_execveat | libc::SYS_fallocate => Wait::ForSupervisor,
        libc::SYS_fcntl if second as c_int != F_SETFL => Wait::Other,
        // These work on pipes too.
        libc::SYS_preadv2 | libc::SYS_pwritev2 => Wait::Other,
        _ if changes_status || is_supervised(number) => Wait::ForSupervisor,
        _ => Wait::Other,
    }
}
