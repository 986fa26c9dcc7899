//! Keeps the libraries of the MPI that a program was built with out of its process.
//!
//! The loader searches an `RPATH` before our folder, but it does not search at all for a soname that it has loaded. Our
//! folder has a library for each such soname, so it is enough to load that one first.

use std::collections::BTreeSet;
use std::ffi::{CString, OsStr};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use crate::library_file::LibraryFile;
use crate::{loaded, other_interfaces};

const FORTRAN: Option<&str> = Some("libgfortran.so.5");
const CXX: Option<&str> = Some("libstdc++.so.6");

/// Each soname, and the compiler's library that ours needs.
const SONAMES: [(&str, Option<&str>); 12] = [
    ("libmpi.so.12", None),
    ("libmpich.so.12", None),
    ("libmpifort.so.12", FORTRAN),
    ("libmpichfort.so.12", FORTRAN),
    ("libmpicxx.so.12", CXX),
    ("libmpichcxx.so.12", CXX),
    ("libmpi_abi.so.1", None),
    ("libmpi.so.40", None),
    ("libmpi_cxx.so.40", None),
    ("libmpi_mpifh.so.40", None),
    ("libmpi_usempi_ignore_tkr.so.40", None),
    ("libmpi_usempif08.so.40", None),
];

fn known(soname: &[u8]) -> Option<(&'static str, Option<&'static str>)> {
    SONAMES.into_iter().find(|(name, _)| name.as_bytes() == soname)
}

fn own_folder() -> PathBuf {
    OsStr::from_bytes(&loaded::own_folder()).into()
}

fn is_ours(path: &[u8]) -> bool {
    let folder = |path| Path::new(OsStr::from_bytes(path)).parent();
    folder(path) == folder(loaded::own_path())
}

/// Our libraries for those that the loader has taken from elsewhere. It allocates only if there are any.
pub(crate) fn replacements() -> Vec<Vec<u8>> {
    let mut paths = Vec::new();
    loaded::each_soname(|path, soname| {
        let replaced = known(soname).filter(|_| !is_ours(path));
        paths.extend(replaced.map(|(name, _)| own_folder().join(name).into_os_string().into_vec()));
    });
    paths
}

/// The compilers' libraries that those need, and that the program has found outside the system's folders. Ours, being preloaded,
/// would ask for them first, and get the system's.
pub(crate) fn own_compilers_libraries() -> Vec<Vec<u8>> {
    let mut needed = BTreeSet::new();
    loaded::each_soname(|path, soname| needed.extend(known(soname).filter(|_| !is_ours(path)).and_then(|it| it.1)));
    let paths = needed.into_iter().filter_map(|name| loaded::path_of(name.as_bytes())).map(CString::into_bytes);
    let can_be_preloaded = |path: &Vec<u8>| !path.contains(&b' ') && !path.contains(&b':');
    paths.filter(|path| !path.starts_with(b"/lib/") && !path.starts_with(b"/lib64/")).filter(can_be_preloaded).collect()
}

/// What `dlopen` is to open instead, if `name` is one of those libraries.
pub(crate) fn substitute(name: &[u8], caller: usize) -> Option<CString> {
    let name = Path::new(OsStr::from_bytes(name));
    name.file_name().filter(|it| it.as_bytes().starts_with(b"libmpi"))?;
    let (soname, _) = known(LibraryFile::find(name, &folders_of(caller))?.soname?.as_os_str().as_bytes())?;
    CString::new(own_folder().join(soname).into_os_string().into_vec()).ok()
}

fn folders_of(caller: usize) -> Vec<PathBuf> {
    loaded::search_path(caller).iter().map(|folder| OsStr::from_bytes(folder).into()).collect()
}

/// The next library to open before `name`, with its flags, if `name` would bring in a replaced one.
pub(crate) fn to_open_before(name: &[u8], caller: usize) -> Option<(PathBuf, libc::c_int)> {
    let (mut seen, callers) = (BTreeSet::new(), folders_of(caller));
    let mut pending = vec![(LibraryFile::find(Path::new(OsStr::from_bytes(name)), &callers)?, Vec::new())];
    while let Some((library, inherited)) = pending.pop() {
        let inherited = [&library.rpath[..], &inherited].concat();
        let folders = [&inherited[..], &callers, &library.runpath].concat();
        for needed in &library.needed {
            let replaced = known(needed.as_os_str().as_bytes()).inspect(|it| other_interfaces::make_way_for(it.0));
            let is_new = seen.insert(needed.clone()) && !loaded::has_name(needed.as_os_str().as_bytes());
            let found = is_new.then(|| LibraryFile::find(needed, &folders)).flatten();
            let Some(found) = found.filter(|it| !is_ours(it.path.as_os_str().as_bytes())) else { continue };
            let Some((soname, compilers)) = replaced else {
                pending.push((found, inherited.clone()));
                continue;
            };
            // The system's may be too old for the program.
            let lacking = compilers.map(Path::new).filter(|it| loaded::path_of(it.as_os_str().as_bytes()).is_none());
            return Some(match lacking.and_then(|it| LibraryFile::find(it, &folders)) {
                Some(compilers) => (compilers.path, libc::RTLD_NOW),
                // `MPI_IN_PLACE` is a common block, of which a Fortran library would otherwise use its own copy.
                None => (own_folder().join(soname), libc::RTLD_NOW | libc::RTLD_GLOBAL),
            });
        }
    }
    None
}
