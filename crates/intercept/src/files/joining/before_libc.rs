//! The few constructors that the loader runs before libc's: that of a library which asks to be the first, a program's
//! `.preinit_array`, and those of a library that names no other. If there is any, libc's are run sooner, and so the process joins.

use holdfast_rank::sanitizers;
use rustix::mm::{MprotectFlags, mprotect};
use std::ffi::{CStr, c_int};
use std::sync::OnceLock;

use super::constructors::{Constructor, Strings, libcs_map};
use crate::loaded::{DT_INIT, DT_INIT_ARRAY, DT_INIT_ARRAYSZ, DT_NEEDED, LinkMap, value_of};

const PAGE: usize = 4096;
const DT_PREINIT_ARRAY: u64 = 32;
const DT_FLAGS_1: u64 = 0x6fff_fffb;
const DF_1_INITFIRST: u64 = 0x20;
/// Their constructors touch no file, and must come before anything else.
const HARMLESS: [&[u8]; 2] = [b"/libholdfast_first.so", b"/libpthread.so.0"];

/// Where the constructors of a library lie, by the values in its dynamic section.
#[derive(Clone, Copy)]
struct Constructors {
    base: u64,
    single: Option<u64>,
    list: Option<(u64, u64)>,
}

impl Constructors {
    fn of(library: &LinkMap) -> Constructors {
        let value = |tag| value_of(library.entries(), tag);
        Constructors {
            base: library.base,
            single: value(DT_INIT),
            list: value(DT_INIT_ARRAY).zip(value(DT_INIT_ARRAYSZ)),
        }
    }

    /// # Safety
    /// The library must be relocated, and the arguments must be the loader's.
    unsafe fn run(self, count: c_int, command_line: Strings, variables: Strings) {
        let entries = self.list.into_iter().flat_map(|(start, size)| (start..start + size).step_by(size_of::<u64>()));
        // SAFETY: the caller says so, and the loader would call each of them so.
        unsafe {
            let listed = entries.map(|at| *((self.base + at) as *const u64));
            for function in self.single.map(|at| self.base + at).into_iter().chain(listed) {
                std::mem::transmute::<u64, Constructor>(function)(count, command_line, variables);
            }
        }
    }
}

/// Those that [`as_first`] has replaced.
static REPLACED: OnceLock<Constructors> = OnceLock::new();
static LIST: [Constructor; 1] = [as_first];

fn asks_to_be_first(library: &&LinkMap) -> bool {
    value_of(library.entries(), DT_FLAGS_1).is_some_and(|flags| flags & DF_1_INITFIRST != 0)
}

/// Puts [`as_first`] in place of the very first constructors. As the loader is still relocating, this calls nothing of libc's.
pub(crate) fn go_first() {
    // The last to ask gets the place.
    let Some(first) = LinkMap::all().filter(asks_to_be_first).last() else { return };
    let replaced = *REPLACED.get_or_init(|| Constructors::of(first));
    let offset = |address: usize| (address as u64).wrapping_sub(first.base);
    for entry @ [tag, _] in first.entries() {
        let value = match *tag {
            DT_INIT => offset(as_first as *const () as usize),
            DT_INIT_ARRAY => offset(LIST.as_ptr() as usize),
            DT_INIT_ARRAYSZ => {
                if replaced.single.is_some() {
                    0
                } else {
                    size_of_val(&LIST) as u64
                }
            }
            _ => continue,
        };
        let address = entry.as_ptr() as usize + size_of::<u64>();
        // SAFETY: the loader adds the library's base to these values. The page stays writable, since it may yet be relocated.
        unsafe {
            if mprotect((address / PAGE * PAGE) as _, PAGE, MprotectFlags::READ | MprotectFlags::WRITE).is_ok() {
                (address as *mut u64).write_volatile(value);
            }
        }
    }
}

/// # Safety
/// Only the loader may call it.
unsafe extern "C" fn as_first(count: c_int, command_line: Strings, variables: Strings) {
    let replaced = *REPLACED.get().expect("it was set before this was entered");
    // SAFETY: the loader gives each object's name as a C string, and has relocated all. libc's constructors may run twice.
    unsafe {
        let is_at_start = libc::environ.is_null();
        let first = LinkMap::all().find(|it| it.base == replaced.base).map(|it| CStr::from_ptr(it.name).to_bytes());
        let is_harmless = first.is_some_and(|path| HARMLESS.iter().any(|name| path.ends_with(name)));
        if is_harmless {
            replaced.run(count, command_line, variables);
        }
        if is_at_start
            && (!is_harmless || LinkMap::all().any(may_precede_libc))
            && let Some(libc) = libcs_map()
        {
            sanitizers::choose_layout(command_line, variables.cast());
            sanitizers::start();
            Constructors::of(libc).run(count, command_line, variables);
        }
        if !is_harmless {
            replaced.run(count, command_line, variables);
        }
    }
}

fn may_precede_libc(object: &LinkMap) -> bool {
    let has = |tag| value_of(object.entries(), tag).is_some();
    has(DT_PREINIT_ARRAY) || (has(DT_INIT) || has(DT_INIT_ARRAY)) && !has(DT_NEEDED) && !asks_to_be_first(&object)
}
