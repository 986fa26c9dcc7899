//! The library behind the layer, and which interface the layer presents.

use std::ffi::{CStr, CString, c_void};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// A column of `constants.txt`.
#[derive(Clone, Copy, PartialEq)]
pub enum Interface {
    Standard = 1,
    OpenMpi = 2,
}

static OWN_PATH: LazyLock<String> = LazyLock::new(|| {
    // SAFETY: the address is in this library, so the loader fills in its name.
    unsafe {
        let mut found: libc::Dl_info = std::mem::zeroed();
        libc::dladdr(symbol as *const c_void, &raw mut found);
        CStr::from_ptr(found.dli_fname).to_string_lossy().into_owned()
    }
});

pub static INTERFACE: LazyLock<Interface> = LazyLock::new(|| {
    let is_standard = OWN_PATH.rsplit('/').next().is_some_and(|name| name.starts_with("libmpi_abi"));
    if is_standard { Interface::Standard } else { Interface::OpenMpi }
});

/// Under `holdfast run` it is loaded already.
static LIBRARY: LazyLock<usize> = LazyLock::new(|| {
    let folder = OWN_PATH.rsplit_once('/').map_or(".", |(folder, _)| folder);
    let path = CString::new(format!("{folder}/libmpich.so.12")).expect("it is made of a C string");
    // SAFETY: the library is our own.
    let library = unsafe { libc::dlopen(path.as_ptr(), libc::RTLD_NOW) };
    if library.is_null() {
        fail(&format!("cannot load {path:?}; copy the installation whole"));
    }
    // SAFETY: that is the symbol's type.
    let flag = unsafe { libc::dlsym(library, c"HOLDFAST_FOR_OPEN_MPI".as_ptr()).cast::<AtomicBool>().as_ref() };
    flag.expect("the library is of this version").store(*INTERFACE == Interface::OpenMpi, Relaxed);
    library as usize
});

/// The address of one of the library's symbols. The name ends with a null byte.
pub fn symbol(name: &str) -> usize {
    // SAFETY: the handle and the name are valid.
    match unsafe { libc::dlsym(*LIBRARY as *mut c_void, name.as_ptr().cast()) } as usize {
        0 => fail(&format!("{}: Holdfast does not support this call", name.trim_matches(['P', '\0']))),
        address => address,
    }
}

pub fn fail(message: &str) -> ! {
    eprintln!("{message}");
    std::process::exit(1)
}

/// Calls the library's `PMPI_$name`, in an `unsafe` block.
macro_rules! call {
    ($name:literal($($argument:expr),*) -> $result:ty) => {
        $crate::library::call!(symbol concat!("PMPI_", $name), ($($argument),*) -> $result)
    };
    (symbol $name:expr, ($($argument:expr),*) -> $result:ty) => {{
        static ADDRESS: std::sync::LazyLock<usize> =
            std::sync::LazyLock::new(|| $crate::library::symbol(concat!($name, "\0")));
        let function: unsafe extern "C" fn($($crate::library::word!($argument)),*) -> $result = std::mem::transmute(*ADDRESS);
        function($($argument),*)
    }};
}

macro_rules! word {
    ($argument:expr) => {
        usize
    };
}

pub(crate) use {call, word};
