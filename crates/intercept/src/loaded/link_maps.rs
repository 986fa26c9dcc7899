//! The loader's list of objects, as it shows that to debuggers. Reading it takes no call.

use libc::{Elf64_Ehdr, Elf64_Phdr};
use std::ffi::{c_char, c_int};

/// The loader's `struct r_debug`.
#[repr(C)]
pub(crate) struct Rendezvous {
    _version: usize,
    pub first_map: usize,
    /// An empty function, which the loader calls before and after it changes its list.
    pub breakpoint: *const u8,
    pub is_changing: c_int,
}

unsafe extern "C" {
    pub(crate) static mut _r_debug: Rendezvous;
}

/// The public start of a `struct link_map`.
#[repr(C)]
pub(crate) struct LinkMap {
    pub base: u64,
    pub name: *const c_char,
    dynamic: *const [u64; 2],
    pub next: *mut LinkMap,
}

impl LinkMap {
    /// The caller must be the loader's, and may keep only those that are never unloaded.
    pub fn all() -> impl Iterator<Item = &'static LinkMap> {
        // SAFETY: the list does not change while the loader waits for the caller.
        unsafe { std::iter::successors((_r_debug.first_map as *const LinkMap).as_ref(), |it| it.next.as_ref()) }
    }

    /// That of the library which has this address.
    pub fn around(address: u64) -> Option<&'static LinkMap> {
        // A library whose base is 0 does not begin there.
        LinkMap::all()
            .filter(|it| it.base != 0 && (it.base..it.dynamic as u64).contains(&address))
            .max_by_key(|it| it.base)
    }

    pub fn entries(&self) -> &[[u64; 2]] {
        // SAFETY: the loader has found the section there.
        unsafe { super::entries_at(self.dynamic) }
    }

    pub(super) fn headers(&self) -> &[Elf64_Phdr] {
        // SAFETY: a library's first segment lies at its base, and begins with its headers.
        unsafe {
            let file = &*(self.base as *const Elf64_Ehdr);
            std::slice::from_raw_parts((self.base + file.e_phoff) as _, file.e_phnum.into())
        }
    }
}
