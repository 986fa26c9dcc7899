//! What a program asks about its machine's processors, memory and load. Models print these, and size their work by them.

use holdfast_rank::{outcome, outcome_bytes, recording};
use libc::{c_int, c_long, cpu_set_t};
use std::cell::Cell;
use std::sync::OnceLock;

use crate::identity::{self, first_answer};
use crate::kernel::{interpose, last_error, returned};
use crate::{Kind, from_program};

fn recorded(live: impl FnOnce() -> c_long) -> c_long {
    c_long::from_le_bytes(outcome(Kind::Hardware as u8, || live().to_le_bytes()))
}

/// Allocators and thread pools ask these as often as timing has it, so only the first answer is recorded, and kept.
macro_rules! constant {
    ($live:expr) => {{
        static KEPT: OnceLock<c_long> = OnceLock::new();
        if from_program() { first_answer(&KEPT, || recorded(|| $live)) } else { $live }
    }};
}

thread_local! {
    /// The thread's first answer from `sched_getaffinity`, which holds until the program itself binds it.
    static CORES: Cell<Option<[u8; size_of::<cpu_set_t>()]>> = const { Cell::new(None) };
}

pub(crate) fn forget_cores() {
    CORES.set(None);
}

/// Records what `live` returns, its `errno`, and the `size` bytes that it leaves at `into`.
///
/// # Safety
/// `into` must be null or have room for `size` bytes.
unsafe fn filled<T>(into: *mut T, size: usize, live: impl FnOnce() -> c_int) -> c_int {
    if !recording() || into.is_null() {
        return live();
    }
    let bytes = outcome_bytes(Kind::Hardware as u8, || {
        // SAFETY: the caller says so. Padding and whatever a failure leaves alone are then the same on a replay.
        unsafe { into.cast::<u8>().write_bytes(0, size) };
        let result = live();
        let result = if result < 0 { -last_error().raw_os_error() } else { result };
        // SAFETY: the caller gave the room, and all of it has just been written.
        [&result.to_le_bytes()[..], unsafe { std::slice::from_raw_parts(into.cast(), size) }].concat()
    });
    let (result, contents) = bytes.split_first_chunk().expect("it was recorded so");
    // SAFETY: no more is written than the caller gave room for.
    unsafe { into.cast::<u8>().copy_from(contents.as_ptr(), contents.len().min(size)) };
    let result = c_int::from_le_bytes(*result);
    returned(usize::try_from(result).map_err(|_| rustix::io::Errno::from_raw_os_error(-result))) as c_int
}

interpose! {
    fn sysconf(name: c_int) -> c_long = |real| match name {
        libc::_SC_NPROCESSORS_ONLN => constant!(real(name)),
        libc::_SC_NPROCESSORS_CONF => constant!(real(name)),
        libc::_SC_PHYS_PAGES => constant!(real(name)),
        libc::_SC_AVPHYS_PAGES => recorded(|| real(name)),
        _ => real(name),
    };

    fn get_nprocs() -> c_int = |_| sysconf(libc::_SC_NPROCESSORS_ONLN) as c_int;

    fn get_nprocs_conf() -> c_int = |_| sysconf(libc::_SC_NPROCESSORS_CONF) as c_int;

    fn sched_getcpu() -> c_int = |real| constant!(real().into()) as c_int;

    fn sched_getaffinity(pid: libc::pid_t, size: usize, into: *mut cpu_set_t) -> c_int = |real| {
        let pid = identity::to_kernel(pid);
        let is_own = pid == 0 || pid == rustix::process::getpid().as_raw_pid();
        if !is_own || !recording() || into.is_null() {
            return filled(into, size, || real(pid, size, into));
        }
        let (given, mut cores) = (std::slice::from_raw_parts_mut(into.cast::<u8>(), size), CORES.get());
        match cores {
            Some(kept) if kept[size.min(kept.len())..].iter().all(|&byte| byte == 0) => {
                given.iter_mut().zip(kept.into_iter().chain(std::iter::repeat(0))).for_each(|(to, from)| *to = from);
                0
            }
            _ => {
                let result = filled(into, size, || real(pid, size, into));
                cores.insert([0; _]).iter_mut().zip(given).for_each(|(to, from)| *to = *from);
                CORES.set(cores.filter(|_| result == 0));
                result
            }
        }
    };

    fn sysinfo(into: *mut libc::sysinfo) -> c_int = |real| filled(into, size_of::<libc::sysinfo>(), || real(into));

    fn getloadavg(into: *mut f64, count: c_int) -> c_int =
        |real| filled(into, count.clamp(0, 3) as usize * size_of::<f64>(), || real(into, count));
}
