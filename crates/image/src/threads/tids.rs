//! Thread ids after a restore.
//!
//! glibc caches each thread's id, and uses it in two ways: as the owner of a recursive mutex or a write lock, and to
//! name the thread to the kernel. A restored thread has a new id. Were the cache patched, a lock held across the
//! snapshot could never be released, and we cannot find such locks. So the cache keeps the old id, and the few calls
//! that hand it to the kernel are interposed here.

use std::ffi::{CStr, c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI32, AtomicU64, AtomicUsize, Ordering::SeqCst};

use holdfast_image_format::syscall;
use libc::{cpu_set_t, pthread_attr_t, pthread_mutexattr_t, pthread_t, sched_param};

use super::attendance::THREADS_MAX;
use super::mask::SignalMask;
use super::names;
use super::scheduling;
use crate::context::thread_pointer;
use crate::error::Failure;
use crate::stack;

/// A thread whose cached id is not the kernel's.
struct Renamed {
    thread: AtomicU64,
    cached: AtomicI32,
    real: AtomicI32,
}

static RENAMED: [Renamed; THREADS_MAX] =
    [const { Renamed { thread: AtomicU64::new(0), cached: AtomicI32::new(0), real: AtomicI32::new(0) } }; THREADS_MAX];
static COUNT: AtomicUsize = AtomicUsize::new(0);
/// Where in a `pthread_t` the id is cached.
static CACHE_OFFSET: AtomicU64 = AtomicU64::new(0);

fn renamed() -> &'static [Renamed] {
    &RENAMED[..COUNT.load(SeqCst).min(THREADS_MAX)]
}

/// # Safety
/// The thread must exist, and [`find_cache`] must have found the place.
unsafe fn cache(thread: pthread_t) -> &'static AtomicI32 {
    // SAFETY: the caller's promise; glibc and the kernel treat this word as atomic.
    unsafe { AtomicI32::from_ptr((thread + CACHE_OFFSET.load(SeqCst)) as *mut i32) }
}

fn note_own(cached: i32) {
    if let Some(entry) = RENAMED.get(COUNT.fetch_add(1, SeqCst)) {
        entry.cached.store(cached, SeqCst);
        entry.real.store(rustix::thread::gettid().as_raw_pid(), SeqCst);
        entry.thread.store(thread_pointer(), SeqCst);
    }
}

/// Begins a restored process's list.
pub fn forget_all() {
    COUNT.store(0, SeqCst);
}

/// Finds where ids are cached, and fails unless the calling thread's is there.
pub fn find_cache() -> Result<(), Failure> {
    // Before glibc 2.43, the word that the kernel clears as a thread ends is that cache.
    let cleared = || Some(cleared_word()).filter(|it| *it != 0).map(|it| it.wrapping_sub(thread_pointer()));
    let Some(offset) = holdfast_glibc::tid_offset().map(u64::from).or_else(cleared) else { return Ok(()) };
    CACHE_OFFSET.store(offset, SeqCst);
    let tid = rustix::thread::gettid().as_raw_pid();
    // SAFETY: this is the calling thread.
    if unsafe { real_tid(thread_pointer()).unwrap_or_else(|| cache(thread_pointer()).load(SeqCst)) } != tid {
        return Err(Failure::Thread { tid, what: "a glibc that keeps threads' ids in an unknown place" });
    }
    Ok(())
}

/// The address that the kernel clears when the calling thread ends, which is how a join returns; or zero.
pub fn cleared_word() -> u64 {
    let mut address = 0_u64;
    // SAFETY: the kernel writes one address.
    let _ = unsafe { syscall!(libc::SYS_prctl, libc::PR_GET_TID_ADDRESS, &raw mut address) };
    address
}

/// Notes the calling thread's new id.
pub fn note_revived() {
    if CACHE_OFFSET.load(SeqCst) != 0 {
        // SAFETY: this is the calling thread.
        note_own(unsafe { cache(thread_pointer()) }.load(SeqCst));
    }
}

/// The kernel's id for a thread, if it is not the cached one.
///
/// # Safety
/// The thread must exist.
unsafe fn real_tid(thread: pthread_t) -> Option<i32> {
    let entry = renamed().iter().rfind(|entry| entry.thread.load(SeqCst) == thread)?;
    // A later thread may have been given the same memory, and a forked child has its own id cached.
    // SAFETY: the caller's promise.
    (unsafe { cache(thread) }.load(SeqCst) == entry.cached.load(SeqCst)).then(|| entry.real.load(SeqCst))
}

/// What `pthread_getcpuclockid` gives in place of the kernel's id for a thread's clock.
pub static NAME_CLOCK: OnceLock<fn(pthread_t, libc::clockid_t) -> libc::clockid_t> = OnceLock::new();

fn clock_of(tid: i32) -> libc::clockid_t {
    /// The kernel's mark for the processor time of one thread.
    const OF_THREAD: c_int = 6;
    !tid << 3 | OF_THREAD
}

/// The kernel's id for the clock of a thread, if the last restore has revived that.
pub fn revived_clock(thread: pthread_t) -> Option<libc::clockid_t> {
    renamed().iter().find(|entry| entry.thread.load(SeqCst) == thread).map(|entry| clock_of(entry.real.load(SeqCst)))
}

/// For a thread that is ending. The kernel frees its robust mutexes only if they have its real id.
pub fn rename_robust_mutexes() {
    /// The bits of a mutex that name its owner, and the most entries that the kernel follows.
    const OWNER: i32 = (1 << 30) - 1;
    const ENTRIES_MAX: usize = 2048;
    // SAFETY: this is the calling thread. Only it changes its list, whose entries are in mutexes that it holds.
    unsafe {
        let Some(real) = real_tid(thread_pointer()) else { return };
        let (cached, mut head, mut length) = (cache(thread_pointer()).load(SeqCst), 0_u64, 0_usize);
        if syscall!(libc::SYS_get_robust_list, 0, &raw mut head, &raw mut length).is_err() || head == 0 {
            return;
        }
        let (offset, next) = ((head as *const i64).add(1).read(), |entry: &u64| (*entry as *const u64).read() & !1);
        let entries = std::iter::successors(Some(next(&head)), |entry| Some(next(entry)).filter(|next| *next != 0));
        for entry in entries.take_while(|entry| *entry != head).take(ENTRIES_MAX) {
            let word = AtomicI32::from_ptr(entry.wrapping_add_signed(offset) as *mut i32);
            let _ = word.fetch_update(SeqCst, SeqCst, |it| (it & OWNER == cached).then_some(it & !OWNER | real));
        }
    }
}

/// glibc's own version of an interposed function.
macro_rules! next {
    ($name:literal as $type:ty) => {{
        static ADDRESS: AtomicUsize = AtomicUsize::new(0);
        std::mem::transmute::<usize, $type>(look_up(&ADDRESS, $name))
    }};
}

fn look_up(address: &AtomicUsize, name: &CStr) -> usize {
    if address.load(SeqCst) == 0 {
        address.store(holdfast_glibc::hidden::next(name) as usize, SeqCst);
    }
    address.load(SeqCst)
}

fn error_number(result: Result<u64, holdfast_image_format::kernel::Errno>) -> c_int {
    result.err().map_or(0, |errno| errno.0)
}

/// # Safety
/// As for libc's.
unsafe fn pthread_kill(thread: pthread_t, signal: c_int) -> c_int {
    // SAFETY: the caller keeps to the C function's contract.
    unsafe {
        match real_tid(thread) {
            Some(tid) => error_number(syscall!(libc::SYS_tgkill, rustix::process::getpid().as_raw_pid(), tid, signal)),
            None => next!(c"pthread_kill" as extern "C" fn(pthread_t, c_int) -> c_int)(thread, signal),
        }
    }
}

/// # Safety
/// As for libc's.
unsafe fn pthread_setaffinity_np(thread: pthread_t, size: usize, set: *const cpu_set_t) -> c_int {
    type Function = extern "C" fn(pthread_t, usize, *const cpu_set_t) -> c_int;
    // SAFETY: the caller keeps to the C function's contract.
    unsafe {
        if thread == thread_pointer() {
            // By way of libc, where whoever keeps the thread's first answer about its cores sees the change.
            return if libc::sched_setaffinity(0, size, set) == 0 { 0 } else { *libc::__errno_location() };
        }
        match real_tid(thread) {
            Some(tid) => error_number(syscall!(libc::SYS_sched_setaffinity, tid, size, set)),
            None => next!(c"pthread_setaffinity_np" as Function)(thread, size, set),
        }
    }
}

/// # Safety
/// As for libc's.
unsafe fn pthread_getaffinity_np(thread: pthread_t, size: usize, set: *mut cpu_set_t) -> c_int {
    type Function = extern "C" fn(pthread_t, usize, *mut cpu_set_t) -> c_int;
    // SAFETY: the caller keeps to the C function's contract.
    unsafe {
        if thread == thread_pointer() {
            return if libc::sched_getaffinity(0, size, set) == 0 { 0 } else { *libc::__errno_location() };
        }
        let Some(tid) = real_tid(thread) else {
            return next!(c"pthread_getaffinity_np" as Function)(thread, size, set);
        };
        set.cast::<u8>().write_bytes(0, size);
        error_number(syscall!(libc::SYS_sched_getaffinity, tid, size, set))
    }
}

/// glibc signals a thread that must be interrupted, and by then has done all the rest.
///
/// # Safety
/// As for libc's.
unsafe fn pthread_cancel(thread: pthread_t) -> c_int {
    const SIGCANCEL: c_int = 32;
    // SAFETY: the caller keeps to the C function's contract.
    unsafe {
        let tid = real_tid(thread);
        match (next!(c"pthread_cancel" as extern "C-unwind" fn(pthread_t) -> c_int)(thread), tid) {
            (libc::ESRCH, Some(tid)) => {
                // It may have ended meanwhile, which is no error.
                let _ = syscall!(libc::SYS_tgkill, rustix::process::getpid().as_raw_pid(), tid, SIGCANCEL);
                0
            }
            (result, _) => result,
        }
    }
}

/// # Safety
/// As for libc's.
unsafe fn pthread_getcpuclockid(thread: pthread_t, clock: *mut libc::clockid_t) -> c_int {
    type Function = extern "C" fn(pthread_t, *mut libc::clockid_t) -> c_int;
    // SAFETY: the caller keeps to the C function's contract.
    unsafe {
        match real_tid(thread) {
            Some(tid) => clock.write(clock_of(tid)),
            None => match next!(c"pthread_getcpuclockid" as Function)(thread, clock) {
                0 => {}
                error => return error,
            },
        }
        NAME_CLOCK.get().inspect(|name| clock.write(name(thread, clock.read())));
        0
    }
}

/// # Safety
/// As for libc's.
unsafe fn pthread_getschedparam(thread: pthread_t, policy: *mut c_int, priority: *mut sched_param) -> c_int {
    type Function = extern "C" fn(pthread_t, *mut c_int, *mut sched_param) -> c_int;
    // SAFETY: the caller keeps to the C function's contract.
    unsafe {
        let Some(tid) = real_tid(thread) else {
            return next!(c"pthread_getschedparam" as Function)(thread, policy, priority);
        };
        if thread == libc::pthread_self() {
            [*policy, (*priority).sched_priority] = scheduling::policy();
            return 0;
        }
        let found = syscall!(libc::SYS_sched_getscheduler, tid).inspect(|&found| policy.write(found as c_int));
        error_number(found.and_then(|_| syscall!(libc::SYS_sched_getparam, tid, priority)))
    }
}

/// # Safety
/// As for libc's.
unsafe fn pthread_setschedparam(thread: pthread_t, policy: c_int, priority: *const sched_param) -> c_int {
    type Function = extern "C" fn(pthread_t, c_int, *const sched_param) -> c_int;
    // SAFETY: the caller keeps to the C function's contract.
    unsafe {
        match real_tid(thread) {
            Some(tid) => error_number(syscall!(libc::SYS_sched_setscheduler, tid, policy, priority)),
            None => next!(c"pthread_setschedparam" as Function)(thread, policy, priority),
        }
    }
}

/// Run-time systems ask this of their own thread, to find its stack; glibc adds the affinity, by the cached id.
///
/// # Safety
/// As for libc's.
unsafe fn pthread_getattr_np(thread: pthread_t, attributes: *mut pthread_attr_t) -> c_int {
    // SAFETY: the caller keeps to the C function's contract. A thread's own cache can be changed for a moment, since
    // it takes no lock meanwhile that it will still hold afterwards.
    unsafe {
        let glibc = next!(c"pthread_getattr_np" as extern "C" fn(pthread_t, *mut pthread_attr_t) -> c_int);
        let Some(tid) = real_tid(thread).filter(|_| thread == thread_pointer()) else {
            return glibc(thread, attributes);
        };
        let _no_snapshot_meanwhile = SignalMask::block_all();
        let cached = cache(thread).swap(tid, SeqCst);
        let result = glibc(thread, attributes);
        cache(thread).store(cached, SeqCst);
        result
    }
}

/// A mutex with priority inheritance names its owner to the kernel by the cached id. Ranks have no priorities to inherit.
///
/// # Safety
/// As for libc's.
unsafe fn pthread_mutexattr_setprotocol(attributes: *mut pthread_mutexattr_t, protocol: c_int) -> c_int {
    type Function = extern "C" fn(*mut pthread_mutexattr_t, c_int) -> c_int;
    let protocol = if protocol == libc::PTHREAD_PRIO_INHERIT { libc::PTHREAD_PRIO_NONE } else { protocol };
    // SAFETY: the caller keeps to the C function's contract.
    unsafe { next!(c"pthread_mutexattr_setprotocol" as Function)(attributes, protocol) }
}

/// These take other paths in a restored process, so they keep off the program's stack.
macro_rules! export {
    ($($name:ident($($argument:ident: $type:ty),*);)*) => {$(
        const _: stack::EntryPoint = crate::entry_point!(
            #[unsafe(export_name = stringify!($name))]
            // SAFETY: the caller keeps to the C function's contract.
            |$($argument: $type),*| unsafe { $name($($argument),*) }
        );
    )*};
}

export! {
    pthread_kill(thread: pthread_t, signal: c_int);
    pthread_setaffinity_np(thread: pthread_t, size: usize, set: *const cpu_set_t);
    pthread_getaffinity_np(thread: pthread_t, size: usize, set: *mut cpu_set_t);
    pthread_getattr_np(thread: pthread_t, attributes: *mut pthread_attr_t);
    pthread_cancel(thread: pthread_t);
    pthread_getcpuclockid(thread: pthread_t, clock: *mut libc::clockid_t);
    pthread_getschedparam(thread: pthread_t, policy: *mut c_int, priority: *mut sched_param);
    pthread_setschedparam(thread: pthread_t, policy: c_int, priority: *const sched_param);
    pthread_mutexattr_setprotocol(attributes: *mut pthread_mutexattr_t, protocol: c_int);
    pthread_create(thread: *mut pthread_t, attributes: *const pthread_attr_t, routine: Routine, argument: *mut c_void);
    thrd_create(thread: *mut pthread_t, routine: Routine, argument: *mut c_void);
}

type Routine = unsafe extern "C-unwind" fn(*mut c_void) -> *mut c_void;

/// The kernel may give a new thread the id that a restored one has cached, and each would then take the other's locks
/// for its own. So in a restored process a new thread checks its id first. It also gets its name and its second stack.
///
/// # Safety
/// As for libc's.
unsafe fn pthread_create(
    thread: *mut pthread_t,
    attributes: *const pthread_attr_t,
    routine: Routine,
    argument: *mut c_void,
) -> c_int {
    type Function = extern "C" fn(*mut pthread_t, *const pthread_attr_t, Routine, *mut c_void) -> c_int;
    // SAFETY: the caller keeps to the C function's contract, and `begin` takes the box that is made here.
    unsafe {
        let glibc = next!(c"pthread_create" as Function);
        let start = Box::into_raw(Box::new((
            Start { routine, argument },
            names::name_next_child(routine as _),
            scheduling::REFUSED.get(),
        )));
        let mut result = glibc(thread, attributes, begin, start.cast());
        // The cores that the program knows are those of the rank's first machine, which this one may lack.
        if result == libc::EINVAL && !attributes.is_null() {
            result = with_any_core(attributes, |unbound| glibc(thread, unbound, begin, start.cast()));
        }
        if result != 0 {
            drop(Box::from_raw(start));
        }
        super::IS_HANDLED.load(std::sync::atomic::Ordering::SeqCst).then(super::handle_stop_signal);
        result
    }
}

/// libc's would pass [`pthread_create`] by. The routine returns an `int`, which is all that `thrd_join` reads of a result.
///
/// # Safety
/// As for libc's.
unsafe fn thrd_create(thread: *mut pthread_t, routine: Routine, argument: *mut c_void) -> c_int {
    const THRD_ERROR: c_int = 2;
    const THRD_NOMEM: c_int = 3;
    // SAFETY: the caller keeps to the C function's contract.
    match unsafe { pthread_create(thread, std::ptr::null(), routine, argument) } {
        0 => 0,
        libc::ENOMEM => THRD_NOMEM,
        _ => THRD_ERROR,
    }
}

/// Calls `act` with a copy of `attributes` that names no cores. glibc keeps them opaque.
///
/// # Safety
/// They must have been initialised.
unsafe fn with_any_core(attributes: *const pthread_attr_t, act: impl FnOnce(*const pthread_attr_t) -> c_int) -> c_int {
    type GetMask = Option<extern "C" fn(*const pthread_attr_t, *mut libc::sigset_t) -> c_int>;
    type SetMask = Option<extern "C" fn(*mut pthread_attr_t, *const libc::sigset_t) -> c_int>;
    unsafe extern "C" {
        fn pthread_attr_getdetachstate(attributes: *const pthread_attr_t, state: *mut c_int) -> c_int;
    }
    // SAFETY: the caller's promise; all of these types may be zero, and each call is given places of its own types.
    unsafe {
        let (mut copy, mut number, mut size, mut stack, mut priority, mut mask) = std::mem::zeroed();
        libc::pthread_attr_init(&raw mut copy);
        pthread_attr_getdetachstate(attributes, &raw mut number);
        libc::pthread_attr_setdetachstate(&raw mut copy, number);
        libc::pthread_attr_getguardsize(attributes, &raw mut size);
        libc::pthread_attr_setguardsize(&raw mut copy, size);
        libc::pthread_attr_getstacksize(attributes, &raw mut size);
        libc::pthread_attr_setstacksize(&raw mut copy, size);
        libc::pthread_attr_getstack(attributes, &raw mut stack, &raw mut size);
        // Without a stack of the program's own, its top is null.
        if (stack as usize).wrapping_add(size) != 0 {
            libc::pthread_attr_setstack(&raw mut copy, stack, size);
        }
        libc::pthread_attr_getinheritsched(attributes, &raw mut number);
        if number == libc::PTHREAD_EXPLICIT_SCHED {
            libc::pthread_attr_setinheritsched(&raw mut copy, number);
            libc::pthread_attr_getschedpolicy(attributes, &raw mut number);
            libc::pthread_attr_setschedpolicy(&raw mut copy, number);
            libc::pthread_attr_getschedparam(attributes, &raw mut priority);
            libc::pthread_attr_setschedparam(&raw mut copy, &raw const priority);
        }
        // From glibc 2.32.
        let get = next!(c"pthread_attr_getsigmask_np" as GetMask);
        if get.is_some_and(|get| get(attributes, &raw mut mask) == 0) {
            next!(c"pthread_attr_setsigmask_np" as SetMask).map(|set| set(&raw mut copy, &raw const mask));
        }
        let result = act(&raw const copy);
        libc::pthread_attr_destroy(&raw mut copy);
        result
    }
}

#[repr(C)]
struct Start {
    routine: Routine,
    argument: *mut c_void,
}

/// Jumps to the routine, so that `pthread_exit` and cancellation have no Rust frame to unwind.
///
/// # Safety
/// `start` must be the box that [`prepare_thread`] takes.
#[unsafe(naked)]
unsafe extern "C-unwind" fn begin(start: *mut c_void) -> *mut c_void {
    std::arch::naked_asm!(
        "push rax; call {}; pop rcx",
        "mov r11, rax; mov edi, 4096; call {}",
        "mov rdi, rdx",
        ".irp name, edx, esi, r8d, r9d, r10d; xor \\name, \\name; .endr",
        "jmp r11",
        sym prepare_thread,
        sym stack::clear_below,
    )
}

extern "C" fn prepare_thread(start: Box<(Start, [u64; 2], scheduling::Refused)>) -> Start {
    names::adopt(start.1);
    scheduling::REFUSED.set(start.2);
    stack::install_in_new_thread();
    if !renamed().is_empty() {
        avoid_cached_ids();
    }
    start.0
}

fn avoid_cached_ids() {
    /// Above every id that the kernel gives, and below the bits that a mutex keeps for flags.
    static NEXT_ALIAS: AtomicI32 = AtomicI32::new(1 << 23);
    // SAFETY: this is the calling thread, and one was revived.
    let own = unsafe { cache(thread_pointer()) };
    if renamed().iter().any(|entry| entry.cached.load(SeqCst) == own.load(SeqCst)) {
        let alias = NEXT_ALIAS.fetch_add(1, SeqCst);
        note_own(alias);
        own.store(alias, SeqCst);
    }
}
