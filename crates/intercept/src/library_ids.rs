//! Keeps the loader from taking a new file for a library that it has, because the file has that one's device and inode.
//!
//! A mapping would keep the number taken. But a rank's code is cut loose from its files, and a restored rank's machine has other
//! files of those numbers. So before each `dlopen`, the ids that no longer name their libraries are spoilt in the loader's list.

use holdfast_rank::marked;
use libc::Elf64_Phdr;
use rustix::fs::{Mode, OFlags};
use std::collections::BTreeMap;
use std::ffi::CStr;
use std::sync::{Mutex, OnceLock};

use crate::loaded::{_r_debug, LinkMap, any_object};

const PAGE: usize = 4096;
/// No device has this bit.
const SPOILT: u64 = 1 << 63;
/// In words, less than any glibc's `struct link_map` has.
const MAP_WORDS: usize = 136;

type FileId = [u64; 2];
type Paths = BTreeMap<FileId, Vec<u8>>;

/// Where in it the id lies, in words.
static ID_AT: OnceLock<usize> = OnceLock::new();

/// The working directory of the last loading; and by their ids, the whole paths of the libraries that have relative names.
static FOLDERS: Mutex<(Vec<u8>, Paths)> = Mutex::new((Vec::new(), BTreeMap::new()));

fn working_folder() -> Vec<u8> {
    rustix::process::getcwd([]).unwrap_or_default().into_bytes()
}

/// Calls `visit` with each library's entry, path and headers, while the list cannot change.
fn each_library(mut visit: impl FnMut(*mut LinkMap, &CStr, &[Elf64_Phdr])) {
    // SAFETY: that is the program's, which never changes.
    let mut next = unsafe { _r_debug.first_map } as *mut LinkMap;
    any_object(&mut |object, headers| {
        // SAFETY: the loader walks the same list meanwhile.
        unsafe {
            let Some(map) = Some(next).filter(|map| !map.is_null() && (**map).name == object.dlpi_name) else {
                return true;
            };
            next = (*map).next;
            Some(CStr::from_ptr((*map).name))
                .filter(|path| path.to_bytes().contains(&b'/'))
                .inspect(|path| visit(map, path, headers));
        }
        false
    });
}

fn id_at(path: impl rustix::path::Arg) -> Option<FileId> {
    marked::stat(path).ok().map(|status| [status.st_dev, status.st_ino])
}

/// For a process that has not been restored. The place is found by a library whose file is still there.
pub(crate) fn find_place() -> Result<(), String> {
    FOLDERS.lock().expect("a panic aborts").0 = working_folder();
    let mut has_tried = false;
    each_library(|map, path, _| {
        if let Some(id) = ID_AT.get().is_none().then(|| id_at(path)).flatten() {
            // SAFETY: the structure is longer.
            let words = unsafe { std::slice::from_raw_parts(map.cast::<u64>(), MAP_WORDS) };
            words.windows(2).position(|pair| pair == id).map(|at| ID_AT.set(at));
            has_tried = true;
        }
    });
    (ID_AT.get().is_some() || !has_tried)
        .then_some(())
        .ok_or_else(|| "this glibc's loader keeps its files' numbers in an unknown place".into())
}

/// For the name that the loader is about to be given.
pub(crate) fn before_loading(name: &CStr) {
    let Some(&at) = ID_AT.get() else { return };
    let wanted = name.to_bytes().contains(&b'/').then(|| id_at(name)).flatten();
    // A child may have been forked while another thread had this.
    let Ok((folder, known)) = FOLDERS.try_lock().map(|it| it.clone()) else { return };
    let mut paths = BTreeMap::new();
    each_library(|map, path, headers| {
        // SAFETY: the id lies there, and the library is mapped as its headers say.
        unsafe {
            let kept = map.cast::<u64>().add(at);
            let id = [*kept & !SPOILT, *kept.add(1)];
            let whole = || {
                known
                    .get(&id)
                    .filter(|it| it.ends_with(path.to_bytes()))
                    .cloned()
                    .unwrap_or_else(|| [&folder[..], b"/", path.to_bytes()].concat())
            };
            let whole = (!path.to_bytes().starts_with(b"/")).then(whole).filter(|it| id_at(&it[..]) == Some(id));
            let is_there = whole.is_some() || id_at(path) == Some(id);
            paths.extend(whole.map(|whole| (id, whole)));
            let holds = match wanted == Some(id) && name != path {
                true => compare(name, (*map).base, headers).unwrap_or(is_there),
                false => is_there,
            };
            kept.write_volatile(if holds { id[0] } else { id[0] | SPOILT });
        }
    });
    if let Ok(mut folders) = FOLDERS.try_lock() {
        *folders = (working_folder(), paths);
    }
}

/// Whether that file is the library. None if they have no build id, and could differ only in their variables.
///
/// # Safety
/// An object with these headers must be loaded at `base`.
unsafe fn compare(path: &CStr, base: u64, headers: &[Elf64_Phdr]) -> Option<bool> {
    let file = holdfast_rank::open(path, OFlags::CLOEXEC, Mode::empty()).ok()?;
    let (mut piece, is_constant) = (vec![0; 16 * PAGE], |flags| flags & (libc::PF_R | libc::PF_W) == libc::PF_R);
    for segment in headers.iter().filter(|it| it.p_type == libc::PT_LOAD && is_constant(it.p_flags)) {
        // SAFETY: the caller says so.
        let loaded =
            unsafe { std::slice::from_raw_parts((base + segment.p_vaddr) as *const u8, segment.p_filesz as usize) };
        for (offset, loaded) in (segment.p_offset..).step_by(piece.len()).zip(loaded.chunks(piece.len())) {
            let length = marked::pread(&file, &mut piece[..loaded.len()], offset).unwrap_or(0);
            let ids = [loaded, &piece[..length]].map(holdfast_image_format::build_id);
            if offset == 0 && ids[0].is_some() {
                return Some(ids[0] == ids[1]);
            } else if *loaded != piece[..length] {
                return Some(false);
            }
        }
    }
    None
}
