//! `rdtsc` and `rdtscp` read a clock like any other.
//!
//! As each object is loaded, and before its constructors run, these instructions and their neighbours give way to a jump
//! to a *trampoline*, which has the neighbours and a call of ours. `journal/cycle-counter.md` says why they are not trapped.

mod functions;
mod sites;
mod trampolines;

use holdfast_rank::{entry_point, unnoticed};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use crate::loaded::{self, _r_debug, Object};
use crate::{clocks, from_program, redirect};
use trampolines::Trampolines;

/// The objects that have been searched, by their first address. Only the holder of the loader's lock comes here.
static SEARCHED: Mutex<BTreeMap<usize, Option<Trampolines>>> = Mutex::new(BTreeMap::new());

/// Patches what is loaded now, and whatever is loaded later.
pub(crate) fn install() {
    const INT3: u8 = 0xcc;
    patch_new_objects();
    loaded::lazy_binding::after_mapping();
    // SAFETY: the loader has filled in the structure, and changes it only on the thread that calls its empty function.
    unsafe {
        // A debugger would put its byte back into the middle of our jump.
        if _r_debug.breakpoint.read() != INT3 {
            let on_change = entry_point!(|_none: usize| if is_list_whole() {
                patch_new_objects();
                loaded::lazy_binding::after_mapping();
            });
            redirect::try_jump(_r_debug.breakpoint as usize, on_change);
        }
    }
}

fn is_list_whole() -> bool {
    // SAFETY: the caller has the loader's lock.
    unsafe { _r_debug.is_changing == 0 }
}

fn patch_new_objects() {
    // A child may have been forked while another thread was here.
    let Ok(mut searched) = SEARCHED.try_lock() else { return };
    let objects = loaded::objects();
    let starts = BTreeSet::from_iter(objects.iter().map(|object| object.span().start));
    searched.retain(|start, _| starts.contains(start));
    for object in objects.iter().filter(|object| !is_beneath_us(object) && !has_no_reads(object) && !only_spins(object))
    {
        searched.entry(object.span().start).or_insert_with(|| Trampolines::install(object, &sites::find(object)));
    }
}

/// This library, libc, the loader and the vDSO, on which the recording itself relies.
fn is_beneath_us(object: &Object) -> bool {
    // SAFETY: these calls have no preconditions.
    let [loader, vdso, libc] = unsafe {
        [libc::getauxval(libc::AT_BASE), libc::getauxval(libc::AT_SYSINFO_EHDR), libc::gnu_get_libc_version() as u64]
    };
    [loader, vdso, libc, install as *const () as u64].iter().any(|address| object.span().contains(&(*address as usize)))
}

/// Nearly every program has these two. They have the bytes only within other instructions, and the decoder that would find
/// that out adds half a MiB to each image.
fn has_no_reads(object: &Object) -> bool {
    [&b"/libm.so.6"[..], b"/libgcc_s.so.1"].iter().any(|name| object.path.ends_with(name))
}

/// LLVM's and Intel's OpenMP and TBB read the counter to limit their spinning, and as often as that takes.
fn only_spins(object: &Object) -> bool {
    let name = object.path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    matches!(name.split(|byte| b".-".contains(byte)).next(), Some(b"libomp" | b"libiomp5" | b"libtbb"))
}

/// What a trampoline calls. It changes only `rax` and `rdx`, as `rdtsc` does.
#[unsafe(naked)]
extern "C" fn in_place_of_rdtsc() {
    std::arch::naked_asm!("lea rax, [rip + {}]", "jmp {}", sym read, sym unnoticed::switch)
}

#[repr(C)]
struct Halves(u64, u64);

extern "C" fn read() -> Halves {
    // SAFETY: every thread has an `errno`.
    let (errno, before) = unsafe { (libc::__errno_location(), *libc::__errno_location()) };
    let cycles = if from_program() { clocks::cycles() } else { clocks::real_cycles() } as u64;
    // SAFETY: as above.
    unsafe { errno.write(before) };
    Halves(cycles & 0xffff_ffff, cycles >> 32)
}
