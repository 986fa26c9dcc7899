//! Makes a lookup that begins at libc find the interposed functions too.
//!
//! Preloading wins only in the global scope. A plug-in of `RTLD_DEEPBIND` and `dlsym` on libc's handle pass that by, so
//! libc's own dynamic symbols are given the addresses of ours.

use libc::Elf64_Sym;
use rustix::mm::{MprotectFlags, mprotect};
use std::collections::BTreeMap;
use std::ffi::CStr;

use holdfast_glibc::hidden::{ORIGINALS, next};
use holdfast_rank::stack::EntryPoint;

use crate::kernel::hidden;
use crate::loaded::{self, Object};

const PAGE: usize = 4096;
const STT_FUNC: u8 = 2;
/// Before glibc 2.34, the others had some of libc's functions.
const GLIBC: [&[u8]; 4] = [b"/libc.so.6", b"/libpthread.so.0", b"/librt.so.1", b"/libdl.so.2"];

/// Changes the symbols. Those of a function that a later library interposes as well stay, since that looks libc's up.
pub(crate) fn install() {
    let objects = loaded::objects();
    let own = objects.iter().find(|it| it.path == loaded::own_path());
    let Some(own) = own.filter(|_| loaded::libc_comes_later()) else { return };
    let glibc = Vec::from_iter(objects.iter().filter(|it| GLIBC.iter().any(|name| it.path.ends_with(name))));
    let is_mpi = |name: &CStr| name.to_bytes().windows(3).take(2).any(|it| it.eq_ignore_ascii_case(b"mpi"));
    let mut ours = BTreeMap::new();
    loaded::each_definition(&own.path, |name, symbol| {
        if symbol.st_info & 0xf == STT_FUNC && !is_mpi(name) {
            ours.insert(name.to_owned(), own.base + symbol.st_value as usize);
        }
    });
    let (mut originals, mut changes) = (BTreeMap::new(), Vec::new());
    for library in &glibc {
        let mut symbols = Vec::new();
        loaded::each_definition(&library.path, |name, symbol| {
            let Some(&function) = ours.get(name) else { return };
            let original = next(name) as usize;
            // For the clocks, libc may choose the vDSO's.
            let is_vdso = |it: &&Object| it.path == b"linux-vdso.so.1";
            if glibc.iter().copied().chain(objects.iter().filter(is_vdso)).any(|it| it.span().contains(&original)) {
                originals.insert(name.into(), original);
                symbols.push((std::ptr::from_ref(symbol) as usize, function));
            }
        });
        changes.push((library, symbols));
    }
    ORIGINALS.set(originals).expect("a process starts once");
    for (library, symbols) in changes {
        // SAFETY: each is a symbol of that library, and our function of its name does for it.
        if let Err(error) = unsafe { point_to(library, &symbols) } {
            holdfast_rank::abort(1, &format!("libc's symbols cannot be made writable ({error})"));
        }
    }
}

/// The address of libc's own function of this name, or 0.
pub(crate) fn in_libc(name: &CStr) -> usize {
    let unchanged = || {
        let path = loaded::path_of(b"libc.so.6")?;
        // SAFETY: this finds a library that is loaded, and runs nothing.
        Some(unsafe { libc::dlsym(libc::dlopen(path.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD), name.as_ptr()) }
            as usize)
    };
    ORIGINALS.get().and_then(|all| all.get(name).copied()).or_else(unchanged).unwrap_or(0)
}

/// Makes each symbol, at the first address, stand for the function at the second.
///
/// # Safety
/// They must be in the library's table, in its order, and each function must do for its symbol.
unsafe fn point_to(library: &Object, symbols: &[(usize, usize)]) -> rustix::io::Result<()> {
    let Some(((first, _), (last, _))) = symbols.first().zip(symbols.last()) else { return Ok(()) };
    let (start, end) = (first / PAGE * PAGE, last + size_of::<Elf64_Sym>());
    let mut flags = MprotectFlags::READ;
    flags.set(MprotectFlags::EXEC, library.code().any(|it| it.contains(first)));
    // SAFETY: the pages keep the rights that they had, and the caller vouches for the rest.
    unsafe {
        mprotect(start as _, end - start, flags | MprotectFlags::WRITE)?;
        for &(symbol, function) in symbols {
            let symbol = &mut *(symbol as *mut Elf64_Sym);
            symbol.st_info = symbol.st_info & 0xf0 | STT_FUNC;
            symbol.st_value = function.wrapping_sub(library.base) as u64;
        }
        mprotect(start as _, end - start, flags)
    }
}

/// Jumps to libc's, which takes its caller's search path from the return address.
///
/// # Safety
/// As for libc's.
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn dlmopen() {
    std::arch::naked_asm!(
        "push rdi; push rsi; push rdx",
        "call [rip + {}]",
        "pop rdx; pop rsi; pop rdi",
        "jmp rax",
        sym BEFORE_DLMOPEN,
    )
}

/// Returns libc's `dlmopen`.
static BEFORE_DLMOPEN: EntryPoint = holdfast_rank::entry_point!(|namespace: libc::Lmid_t| {
    if namespace != libc::LM_ID_BASE {
        crate::files::report(|| {
            "loaded a library by dlmopen, which gives it a libc of its own. Holdfast does not protect its files, commands or \
             clocks, and the job stops if a replay would repeat what it writes. Load it by dlopen, with RTLD_DEEPBIND to keep its names apart"
                .into()
        });
    }
    // SAFETY: only its address is used.
    unsafe { hidden!("dlmopen", EntryPoint) as usize }
});
