//! What a library's file says of the others that it needs, before it is loaded.
//!
//! The crates for this pick code by processor, which a checkpoint would carry to another, or read whole symbol tables.

use holdfast_rank::marked::pread;
use rustix::fs::{Mode, OFlags};
use std::ffi::{CStr, OsStr};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use crate::loaded::{DT_NEEDED, DT_SONAME, DT_STRTAB, value_of};

const DT_RPATH: u64 = 15;
const DT_RUNPATH: u64 = 29;

pub(crate) struct LibraryFile {
    pub path: PathBuf,
    pub soname: Option<PathBuf>,
    pub needed: Vec<PathBuf>,
    /// Searched before `LD_LIBRARY_PATH`, also for what those libraries need.
    pub rpath: Vec<PathBuf>,
    /// Searched after it.
    pub runpath: Vec<PathBuf>,
}

impl LibraryFile {
    /// A name without a slash is sought in the folders.
    pub fn find(name: &Path, folders: &[PathBuf]) -> Option<LibraryFile> {
        match name.as_os_str().as_bytes().contains(&b'/') {
            true => LibraryFile::read(name.into()),
            false => folders.iter().find_map(|folder| LibraryFile::read(folder.join(name))),
        }
    }

    fn read(path: PathBuf) -> Option<LibraryFile> {
        // As the loader does, this reads the machine's file. The launcher must not hear of it, since the folders differ in a replay.
        let file = holdfast_rank::marked::open(&path, OFlags::CLOEXEC | OFlags::NONBLOCK, Mode::empty()).ok()?;
        let (entries, strings) = dynamic_section(&file)?;
        let texts = |tag| {
            Vec::from_iter(
                entries.iter().filter(|it| it[0] == tag).flat_map(|it| text(&file, strings.wrapping_add(it[1]))),
            )
        };
        let origin = path.parent()?.to_string_lossy();
        let expand = |list: PathBuf| list.to_string_lossy().replace("${ORIGIN}", &origin).replace("$ORIGIN", &origin);
        let folders = |tag| texts(tag).pop().map_or(Vec::new(), |list| std::env::split_paths(&expand(list)).collect());
        let runpath = folders(DT_RUNPATH);
        let rpath = if runpath.is_empty() { folders(DT_RPATH) } else { Vec::new() };
        Some(LibraryFile { soname: texts(DT_SONAME).pop(), needed: texts(DT_NEEDED), rpath, runpath, path })
    }
}

/// Its tags and values, and where in the file its strings are.
fn dynamic_section(file: &OwnedFd) -> Option<(Vec<[u64; 2]>, u64)> {
    let header = records::<8>(file, 0, 1).pop().filter(|header| header[0].to_le_bytes().starts_with(b"\x7fELF\x02"))?;
    // Each begins with its type, offset, address, physical address and size.
    let segments = records::<7>(file, header[4], header[7] & 0xffff);
    let dynamic = segments.iter().find(|it| it[0] as u32 == libc::PT_DYNAMIC)?;
    let entries = records::<2>(file, dynamic[1], dynamic[4] / 16).into_iter();
    let entries = Vec::from_iter(entries.take_while(|entry| entry[0] != 0));
    let address = value_of(&entries, DT_STRTAB)?;
    let holder = segments.iter().find(|it| it[0] as u32 == libc::PT_LOAD && address.wrapping_sub(it[2]) < it[4])?;
    Some((entries, address.wrapping_sub(holder[2]).wrapping_add(holder[1])))
}

/// Up to `count` of them, as far as the file has any.
fn records<const WORDS: usize>(file: &OwnedFd, offset: u64, count: u64) -> Vec<[u64; WORDS]> {
    /// A damaged file must not ask for all memory.
    const COUNT_MAX: u64 = 1 << 16;
    let mut records = vec![[[0; 8]; WORDS]; count.min(COUNT_MAX) as usize];
    let length = pread(file, records.as_flattened_mut().as_flattened_mut(), offset).unwrap_or(0);
    records[..length / (8 * WORDS)].iter().map(|it| it.map(u64::from_le_bytes)).collect()
}

fn text(file: &OwnedFd, offset: u64) -> Option<PathBuf> {
    [256, 1 << 16].into_iter().find_map(|room| {
        let mut bytes = vec![0; room];
        pread(file, &mut bytes[..], offset).ok()?;
        Some(OsStr::from_bytes(CStr::from_bytes_until_nul(&bytes).ok()?.to_bytes()).into())
    })
}
