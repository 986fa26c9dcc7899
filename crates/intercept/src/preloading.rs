//! Libraries that must get the program's MPI calls before this one, which is preloaded: tools that wrap those calls, and
//! the layer for [other interfaces](crate::other_interfaces). Also ours for those of a [replaced](crate::replaced) MPI.
//!
//! Only the loader knows which a program has, so the process starts again with them preloaded first.

use holdfast_rank::retrying;
use std::ffi::{CStr, CString, OsStr, c_char};
use std::os::unix::ffi::{OsStrExt, OsStringExt};

use crate::files::joining::constructors;
use crate::loaded::{DT_NEEDED, DT_SONAME};
use crate::{kernel, loaded, other_interfaces, replaced};

/// While a process starts again, what `LD_PRELOAD` is to be afterwards. A program's tools are not its children's.
const FOR_CHILDREN: &str = "HOLDFAST_PRELOAD";

/// Returns only if none needs to come first. Then nothing of the process may have used its environment yet.
pub(crate) fn put_wrappers_first(arguments: *const *const c_char) {
    if let Some(preloaded) = std::env::var_os(FOR_CHILDREN) {
        // SAFETY: the process is being loaded, and has one thread.
        unsafe {
            std::env::set_var("LD_PRELOAD", preloaded);
            std::env::remove_var(FOR_CHILDREN);
        }
        return;
    }
    let mut preloaded = std::env::var_os("LD_PRELOAD").unwrap_or_default().into_vec();
    // `LD_PRELOAD=tool` drops this library from the list. In Fortran or Python it is then loaded after libc, and hides nothing.
    // After a `dlopen` the program has begun, and must not begin again.
    let is_behind_libc = !preloaded.is_empty() && !loaded::libc_comes_later() && constructors::are_running();
    if is_behind_libc {
        preloaded.extend([b":", loaded::own_path()].concat());
    }
    let (mut first, layer) = (bypassed_tools(), other_interfaces::missing_layer(&preloaded));
    let replacements = replaced::replacements();
    if !replacements.is_empty() && !holdfast_rank::valgrind::is_running() {
        first.extend(fortran_tools().into_iter().chain(replacements));
    }
    if preloaded.is_empty() || first.is_empty() && layer.is_none() && !is_behind_libc {
        return;
    }
    let for_children = [layer.unwrap_or_default(), preloaded].concat();
    first.push(for_children.clone());
    first.extend(replaced::own_compilers_libraries());
    let list = first.join(&b':');
    if holdfast_rank::valgrind::is_running() {
        let problem = "Valgrind cannot follow a program with a PMPI tool, or one that is built for another MPI";
        eprintln!("holdfast: {problem}; build it with Holdfast's compilers and without the tool");
        std::process::exit(1);
    }
    start_again(arguments, &[("LD_PRELOAD", &list), (FOR_CHILDREN, &for_children)]);
}

/// As [`loaded::needs_any`], but without the objects that only `LD_PRELOAD` has brought, as it does to all of a script's commands.
pub(crate) fn program_needs_any(libraries: &[&CStr]) -> bool {
    let file_name = |path: &[u8]| path.rsplit(|byte| *byte == b'/').next().unwrap_or_default().to_vec();
    // Each has its own names, and those that it needs. The program's first is empty.
    let mut objects = Vec::new();
    loaded::any_object(&mut |object, headers| {
        let names = |tag| loaded::names(object, headers, tag).map(|name| file_name(name.to_bytes()));
        // SAFETY: the loader gives each object's name as a C string.
        let own = [file_name(unsafe { CStr::from_ptr(object.dlpi_name) }.to_bytes())];
        objects.push((Vec::from_iter(own.into_iter().chain(names(DT_SONAME))), Vec::from_iter(names(DT_NEEDED))));
        false
    });
    let mut take_with_needed = |mut names: Vec<Vec<u8>>| {
        let mut taken = Vec::new();
        while let Some(name) = names.pop() {
            for object in objects.extract_if(.., |(own, _)| own.contains(&name)) {
                names.extend_from_slice(&object.1);
                taken.push(object);
            }
        }
        taken
    };
    let linked = take_with_needed(vec![Vec::new()]);
    let preloaded = std::env::var_os("LD_PRELOAD").unwrap_or_default();
    take_with_needed(preloaded.as_bytes().split(|byte| b": ".contains(byte)).map(file_name).collect());
    let mut needed = linked.iter().chain(&objects).flat_map(|(_, needed)| needed);
    needed.any(|name| libraries.iter().any(|library| library.to_bytes() == name))
}

/// Executes the program anew, with these variables set.
pub(crate) fn start_again(arguments: *const *const c_char, changed: &[(&str, &[u8])]) -> ! {
    let kept = std::env::vars_os().filter(|(name, _)| changed.iter().all(|(other, _)| name != other));
    let all = kept.chain(changed.iter().map(|(name, value)| (name.into(), OsStr::from_bytes(value).into())));
    let text = |bytes| CString::new(bytes).expect("made of C strings");
    let variables = Vec::from_iter(all.map(|(name, value)| text([name, value].join(OsStr::new("=")).into_vec())));
    let list = Vec::from_iter(variables.iter().map(|it| it.as_ptr()).chain([std::ptr::null()]));
    // By its own path, or the process would be named `exe`.
    let program = text(std::fs::read_link("/proc/self/exe").unwrap_or_default().into_os_string().into_vec());
    // SAFETY: both lists are of C strings that outlive the call, and end with a null.
    let failure =
        unsafe { kernel::call(libc::SYS_execve, [program.as_ptr() as _, arguments as _, list.as_ptr() as _, 0, 0, 0]) };
    eprintln!("holdfast: cannot start {program:?} again: {failure:?}");
    std::process::exit(1);
}

/// In `MPI_Init`. A tool that the program has loaded as it ran would see none of its calls.
pub(crate) fn refuse_late_tools() {
    if let Some(tool) = bypassed_tools().first().map(|path| String::from_utf8_lossy(path)) {
        let problem = format!("the program loads {tool}, which wraps MPI calls, too late for it to see them");
        holdfast_rank::abort(1, &format!("{problem}; give `--env LD_PRELOAD={tool}`"));
    }
}

/// The libraries after this one that define some MPI call, and have a way to pass it on.
fn bypassed_tools() -> Vec<Vec<u8>> {
    loaded::later_libraries(|path, symbols| {
        let is_call = |name: &[u8]| matches!(name, [b'M', b'P', b'I', b'_', _, b'a'..=b'z', ..]);
        let passes_on = |name: &[u8]| name == b"dlsym" || name.strip_prefix(b"P").is_some_and(is_call);
        !is_part_of_an_mpi(path) && symbols.imported().any(passes_on) && symbols.defined().any(is_call)
    })
}

/// A list of `preloaded` libraries without those that call MPI, since a program that has no MPI could not load them.
pub(crate) fn without_mpi_tools(preloaded: &[u8]) -> Vec<u8> {
    let is_call = |name: &[u8]| [&b"PMPI_"[..], b"MPI_", b"pmpi_"].iter().any(|prefix| name.starts_with(prefix));
    let is_tool = |name: &[u8]| {
        loaded::has_library(|path, symbols| {
            path.ends_with(name) && symbols.imported().chain(symbols.defined()).any(is_call)
        })
    };
    let names = preloaded.split(|byte| b": ".contains(byte));
    Vec::from_iter(names.filter(|name| !name.is_empty() && !is_tool(name))).join(&b':')
}

/// Those that wrap Fortran's calls, which preloaded bindings would hide.
fn fortran_tools() -> Vec<Vec<u8>> {
    loaded::later_libraries(|path, symbols| {
        let passes_on = |name: &[u8]| name == b"dlsym" || name.starts_with(b"pmpi");
        !is_part_of_an_mpi(path)
            && symbols.imported().any(passes_on)
            && symbols.defined().any(|it| it.starts_with(b"mpi_"))
    })
}

fn is_part_of_an_mpi(path: &[u8]) -> bool {
    let name = path.rsplit(|byte| *byte == b'/').next().unwrap_or_default();
    let stem = name.split(|byte| b".-_".contains(byte)).next().unwrap_or_default();
    let binding = stem.strip_prefix(b"libmpich").or(stem.strip_prefix(b"libmpi"));
    matches!(binding, Some(b"" | b"fort" | b"f90" | b"cxx"))
}

/// How this library's path begins, and the path of the one that only retries.
static RETRYING: std::sync::OnceLock<(Vec<u8>, CString)> = std::sync::OnceLock::new();

/// A child of `vfork` could not ask the loader.
pub(crate) fn find_retrying_library() {
    let folder = [&loaded::own_folder()[..], b"/"].concat();
    let path = CString::new([&folder, retrying::LIBRARY].concat()).expect("made of C strings");
    RETRYING.set(([&folder[..], b"libmpi"].concat(), path)).ok();
}

/// `execve`. A program that would lose this library gets the one that only retries, which hides no other MPI.
///
/// # Safety
/// As for that call.
#[cold]
pub(crate) unsafe fn exec([program, words, environment, ..]: kernel::Arguments) -> rustix::io::Result<usize> {
    // SAFETY: the caller says so.
    unsafe {
        let exec = |environment: retrying::Strings| {
            retrying::exec_consenting(|offer| {
                kernel::retry(libc::SYS_execve, [program, words, environment as _, offer, 0, 0])
            })
        };
        let variables = || retrying::strings(environment as _);
        let keeps = |own: &[u8]| {
            variables().any(|it| it.starts_with(b"HOLDFAST_RANK="))
                && retrying::preloaded(variables()).windows(own.len()).any(|it| it == own)
        };
        match RETRYING.get().filter(|(own, _)| !keeps(own)) {
            Some((_, library)) => retrying::with_library(program, environment as _, library, exec),
            None => exec(environment as _),
        }
    }
}
