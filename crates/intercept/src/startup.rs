//! When a process joins its job.
//!
//! The library is preloaded into wrapper scripts and all of their children, and only one process a rank may attach.
//! That is certainly the one that calls `MPI_Init`, but programs read clocks and open files before then. So a process
//! attaches as it is loaded if it can be seen to be the MPI program, and otherwise in `MPI_Init`.

use holdfast_rank::{Hooks, World};
use std::ffi::{CStr, OsStr, c_int, c_void};
use std::io::Read;
use std::os::unix::ffi::OsStrExt;

use crate::{children, clocks, files, random, redirect};

#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn() = on_load;

extern "C" fn on_load() {
    let Some(rank) = std::env::var_os("HOLDFAST_RANK") else { return };
    holdfast_rank::set_hooks(Hooks {
        after_attach,
        before_snapshot: clocks::before_snapshot,
        after_restore: clocks::after_restore,
        before_send: files::settle,
    });
    let early = std::env::var_os("HOLDFAST_ATTACH").is_none_or(|when| when != "init");
    if early && (links_mpi() || (is_python() && arguments().iter().any(|argument| names_mpi4py(argument)))) {
        holdfast_rank::attach();
    } else if is_python() || !early {
        // It may yet be the MPI program, and Python seeds its hashes and its `random` module before anything else.
        random::derive_from((std::env::var_os("HOLDFAST_JOB"), rank, arguments()));
        // SAFETY: the handler only stores a number.
        unsafe { libc::pthread_atfork(None, None, Some(random::stop_deriving)) };
    }
}

fn after_attach(world: World) {
    files::start(world.rank);
    if let Err(problem) = redirect::install() {
        holdfast_rank::abort(1, &format!("rank {} cannot take over libc's file calls: {problem}", world.rank));
    }
    // SAFETY: the handler does no more than a write to a file does.
    unsafe { libc::pthread_atfork(Some(children::before_fork), None, None) };
}

fn arguments() -> Vec<Vec<u8>> {
    let line = std::fs::read("/proc/self/cmdline").unwrap_or_default();
    line.split(|&byte| byte == 0).skip(1).map(<[u8]>::to_vec).collect()
}

fn is_python() -> bool {
    let name = std::env::current_exe().ok().and_then(|path| path.file_name().map(OsStr::to_owned));
    name.is_some_and(|name| name.as_bytes().starts_with(b"python"))
}

/// Whether this argument of Python's is `mpi4py`, or code or a script that imports it.
fn names_mpi4py(argument: &[u8]) -> bool {
    let mut text = argument.to_vec();
    let path = std::path::Path::new(OsStr::from_bytes(argument));
    if let Some(file) = path.is_file().then(|| std::fs::File::open(path).ok()).flatten() {
        text.clear();
        file.take(256 << 10).read_to_end(&mut text).ok();
    }
    let imports = |words: &[u8]| text.windows(words.len()).any(|window| window == words);
    argument == b"mpi4py" || imports(b"from mpi4py") || imports(b"import mpi4py")
}

/// Whether the program, or a library that it has loaded, asks for an MPI library by name.
fn links_mpi() -> bool {
    unsafe extern "C" fn visit(object: *mut libc::dl_phdr_info, _: usize, _: *mut c_void) -> c_int {
        // SAFETY: the loader describes an object that is mapped.
        let needed = unsafe { needed_libraries(&*object) };
        needed.iter().any(|name| matches!(name.to_bytes(), b"libmpi.so.12" | b"libmpich.so.12")).into()
    }
    // SAFETY: `visit` only reads.
    unsafe { libc::dl_iterate_phdr(Some(visit), std::ptr::null_mut()) != 0 }
}

/// # Safety
/// `object` must describe a loaded object.
unsafe fn needed_libraries(object: &libc::dl_phdr_info) -> Vec<&CStr> {
    const DT_NEEDED: u64 = 1;
    const DT_STRTAB: u64 = 5;
    // SAFETY: its headers, dynamic section and strings are mapped, and laid out as ELF says.
    unsafe {
        let headers = std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into());
        let Some(dynamic) = headers.iter().find(|header| header.p_type == libc::PT_DYNAMIC) else { return Vec::new() };
        let first = (object.dlpi_addr + dynamic.p_vaddr) as *const [u64; 2];
        let entries = || (0..).map(|index| first.add(index).read()).take_while(|&[tag, _]| tag != 0);
        let Some([_, strings]) = entries().find(|&[tag, _]| tag == DT_STRTAB) else { return Vec::new() };
        // The loader has added the base already, unless the section is read-only.
        let strings = if strings < object.dlpi_addr { strings + object.dlpi_addr } else { strings };
        entries().filter(|&[tag, _]| tag == DT_NEEDED).map(|[_, name]| CStr::from_ptr((strings + name) as _)).collect()
    }
}
