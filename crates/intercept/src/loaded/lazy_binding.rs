//! Lets `dlopen` with `RTLD_LAZY` load a library that names a missing function, although ranks run under `LD_BIND_NOW`.
//!
//! Before the loader relocates the library, such a function is withdrawn from it. A call then goes through the library's own
//! procedure linkage table to a resolver of ours, which unlike the loader's works on any processor.

use holdfast_rank::unnoticed;
use libc::{Elf64_Phdr, Elf64_Sym, dl_phdr_info};
use rustix::mm::{MprotectFlags, mprotect};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::ffi::{CStr, c_char, c_int};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::{_r_debug, DT_NEEDED, DT_SONAME, DT_STRTAB, DT_SYMTAB, PAGE, Symbols};
use super::{address_of, addresses, any_object, dynamic_entries, names, value_of};
use crate::kernel::hidden;

const DT_PLTRELSZ: u64 = 2;
const DT_PLTGOT: u64 = 3;
const DT_JMPREL: u64 = 23;

/// How many objects the loader had when its list was last whole. It adds new ones at the end.
static KNOWN: AtomicUsize = AtomicUsize::new(0);

thread_local!(static IS_LAZY: Cell<bool> = const { Cell::new(false) });

/// The program is about to call `dlopen` with these flags.
pub(crate) fn before_loading(flags: c_int) {
    IS_LAZY.set(flags & (libc::RTLD_LAZY | libc::RTLD_NOW) == libc::RTLD_LAZY);
}

/// The loader's list is whole, and the caller has its lock.
pub(crate) fn after_mapping() {
    let mut count = 0;
    each_object(|_, _| count += 1);
    let known = KNOWN.swap(count, Relaxed);
    if count <= known || known == 0 || !IS_LAZY.take() {
        return;
    }
    let (mut missing, mut index) = (BTreeSet::new(), 0);
    each_object(|object, headers| {
        index += 1;
        missing.extend((index > known).then(|| lazy_calls(object, headers)).into_iter().flatten().map(|it| it.name));
    });
    missing.retain(|name| look_up(global_scope(), name).is_none());
    forget_needed_definitions(known, &mut missing);
    if missing.is_empty() {
        return;
    }
    unnoticed::note_processor();
    index = 0;
    each_object(|object, headers| {
        index += 1;
        if index > known {
            lazy_calls(object, headers).filter(|it| missing.contains(it.name)).for_each(|it| it.defer(object, headers));
        }
    });
}

fn each_object(mut visit: impl FnMut(&dl_phdr_info, &[Elf64_Phdr])) {
    any_object(&mut |object, headers| {
        visit(object, headers);
        false
    });
}

/// Unlike `RTLD_DEFAULT`, the program's handle does not keep what it finds from being unloaded.
fn global_scope() -> usize {
    // SAFETY: that is the program's, which never changes.
    unsafe { _r_debug.first_map }
}

fn look_up(handle: usize, name: &CStr) -> Option<usize> {
    // SAFETY: the handle is the loader's. A lookup that succeeds leaves nothing for the program's `dlerror`.
    unsafe {
        let found = Some(libc::dlsym(handle as _, name.as_ptr()) as usize).filter(|it| *it != 0);
        found.is_none().then(|| libc::dlsym(global_scope() as _, c"exit".as_ptr()));
        found
    }
}

/// Removes the names that are defined by the objects from `first_new` on, or by any that they need.
/// The loader also knows a library by its inode. So a needed name that no object has may stand for any of them.
fn forget_needed_definitions(first_new: usize, missing: &mut BTreeSet<&CStr>) {
    let (mut searched, mut needed, mut has_grown) = (BTreeSet::new(), BTreeSet::<Vec<u8>>::new(), true);
    let mut known_names = BTreeSet::<Vec<u8>>::new();
    while std::mem::take(&mut has_grown) && !missing.is_empty() {
        let mut index = 0;
        each_object(|object, headers| {
            index += 1;
            let own_names =
                || names(object, headers, DT_SONAME).chain([path_of(object)]).map(|it| file_name(it.to_bytes()));
            let is_in_scope = index > first_new || own_names().any(|it| needed.contains(it));
            if is_in_scope && searched.insert(index) {
                has_grown = true;
                known_names.extend(own_names().map(Vec::from));
                needed.extend(names(object, headers, DT_NEEDED).map(|it| file_name(it.to_bytes()).into()));
                each_definition(object, headers, |name| _ = missing.remove(name));
            }
        });
    }
    if !missing.is_empty() && !needed.is_subset(&known_names) {
        each_object(|object, headers| each_definition(object, headers, |name| _ = missing.remove(name)));
    }
}

fn file_name(path: &[u8]) -> &[u8] {
    path.rsplit(|&byte| byte == b'/').next().unwrap_or(path)
}

fn path_of(object: &dl_phdr_info) -> &CStr {
    // SAFETY: the loader gives each object's name as a C string.
    unsafe { CStr::from_ptr(object.dlpi_name) }
}

fn each_definition(object: &dl_phdr_info, headers: &[Elf64_Phdr], mut visit: impl FnMut(&CStr)) {
    Symbols::of(object, headers).inspect(|symbols| symbols.each_definition(|name, _| visit(name)));
}

/// An entry of a procedure linkage table. It must not be used once its object is unloaded.
struct Call {
    /// Its offset, its symbol's index with its kind, and an addend.
    relocation: *mut [u64; 3],
    slot: *mut u64,
    name: &'static CStr,
    symbol: Elf64_Sym,
}

fn calls(object: &dl_phdr_info, headers: &[Elf64_Phdr]) -> impl Iterator<Item = Call> + use<> {
    let (entries, base) = (dynamic_entries(object, headers), object.dlpi_addr);
    let [table, symbols, strings] = [DT_JMPREL, DT_SYMTAB, DT_STRTAB].map(|tag| address_of(object, entries, tag));
    let (tables, count) = (table.zip(symbols).zip(strings), value_of(entries, DT_PLTRELSZ).unwrap_or(0) as usize / 24);
    (0..count).filter_map(move |index| {
        let ((table, symbols), strings) = tables?;
        // SAFETY: the tables are mapped, and a symbol's name is an offset into the strings.
        unsafe {
            let relocation = (table as *mut [u64; 3]).add(index);
            let symbol = (symbols as *const Elf64_Sym).add(((*relocation)[1] >> 32) as usize).read();
            let name = CStr::from_ptr((strings + u64::from(symbol.st_name)) as _);
            Some(Call { relocation, slot: (base + (*relocation)[0]) as _, name, symbol })
        }
    })
}

/// Those of other objects' functions that the loader would leave for later. None once it has relocated the object.
fn lazy_calls(object: &dl_phdr_info, headers: &[Elf64_Phdr]) -> impl Iterator<Item = Call> {
    /// `DT_BIND_NOW`, `DT_FLAGS` and `DT_FLAGS_1`, each with the bits by which it forbids that.
    const BINDS_NOW: [[u64; 2]; 3] = [[24, !0], [30, 8], [0x6fff_fffb, 1]];
    const R_X86_64_JUMP_SLOT: u32 = 7;
    const STB_GLOBAL: u8 = 1;
    let entries = dynamic_entries(object, headers);
    let is_lazy =
        BINDS_NOW.iter().all(|&[tag, bits]| value_of(entries, tag).is_none_or(|it| bits != !0 && it & bits == 0));
    let is_code = move |offset: u64| {
        headers.iter().any(|it| it.p_flags & libc::PF_X != 0 && addresses(0, it).contains(&(offset as usize)))
    };
    calls(object, headers).take_while(move |_| is_lazy).filter(move |call| {
        // SAFETY: both are mapped.
        let (kind, target) = unsafe { ((*call.relocation)[1] as u32, *call.slot) };
        let is_import = call.symbol.st_shndx == 0 && call.symbol.st_info >> 4 == STB_GLOBAL;
        kind == R_X86_64_JUMP_SLOT && is_import && target != 0 && is_code(target)
    })
}

impl Call {
    /// Does to the slot what lazy binding does, and turns the relocation into an `R_X86_64_NONE`.
    fn defer(&self, object: &dl_phdr_info, headers: &[Elf64_Phdr]) {
        let (base, kind) = (object.dlpi_addr, self.relocation as usize + 8);
        let segment = headers.iter().find(|it| it.p_type == libc::PT_LOAD && addresses(base, it).contains(&kind));
        let table = address_of(object, dynamic_entries(object, headers), DT_PLTGOT);
        let Some((segment, table)) = segment.zip(table) else { return };
        let (mut rights, page) = (MprotectFlags::READ, (kind / PAGE * PAGE) as _);
        rights.set(MprotectFlags::WRITE, segment.p_flags & libc::PF_W != 0);
        rights.set(MprotectFlags::EXEC, segment.p_flags & libc::PF_X != 0);
        // SAFETY: nothing of the object has run, its global offset table is still writable, and the page gets its rights back.
        unsafe {
            if mprotect(page, PAGE, rights | MprotectFlags::WRITE).is_ok() {
                (kind as *mut u32).write_volatile(0);
                mprotect(page, PAGE, rights).ok();
                *self.slot += base;
                (table as *mut u64).add(1).cast::<[u64; 2]>().write([base, resolver as *const () as u64]);
            }
        }
    }
}

/// The procedure linkage table has pushed the call's index, and then the object's base.
#[unsafe(naked)]
extern "C" fn resolver() {
    std::arch::naked_asm!(
        "push rax; push rdx; push rdi; push rsi",
        "mov rdi, [rsp + 32]; mov rsi, [rsp + 40]",
        "lea rax, [rip + {}]; call {}",
        "mov r11, rax",
        "pop rsi; pop rdi; pop rdx; pop rax; add rsp, 16",
        "jmp r11",
        sym bind,
        sym unnoticed::switch,
    )
}

/// A library that was loaded since may have the function.
extern "C" fn bind(base: u64, index: usize) -> usize {
    let mut found = None;
    each_object(|object, headers| {
        if object.dlpi_addr == base {
            found = calls(object, headers).nth(index).map(|call| (call, path_of(object).to_owned()));
        }
    });
    let (call, path) = found.expect("the caller is loaded");
    let Some(function) = look_up(libc::RTLD_DEFAULT as usize, call.name).or_else(|| look_up_anywhere(call.name)) else {
        let (path, name) = (path.to_string_lossy(), call.name.to_string_lossy());
        holdfast_rank::abort(127, &format!("symbol lookup error: {path}: undefined symbol: {name}"))
    };
    // SAFETY: the slots of a library that binds lazily stay writable.
    unsafe { call.slot.write_volatile(function as u64) };
    function
}

/// A library that needs the caller has added its scope to the caller's. The one that has the function stays loaded from now on.
fn look_up_anywhere(name: &CStr) -> Option<usize> {
    type Open = unsafe extern "C" fn(*const c_char, c_int) -> usize;
    let mut last = None;
    each_object(|object, headers| {
        each_definition(object, headers, |it| _ = (it == name).then(|| last = Some(path_of(object).to_owned())))
    });
    // SAFETY: that is the function's type. It finds a library that is loaded, and runs nothing.
    let handle = unsafe { hidden!("dlopen", Open)(last?.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD) };
    look_up(handle, name)
}
