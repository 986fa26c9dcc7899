//! Cutting a process loose from the files of its program and libraries, which the user may rebuild at any time.
//!
//! Overwriting a mapped file changes the running code, and a restore could not find the old contents. So each mapping
//! is replaced by one of the job's staged copy of that file. Code that has no copy, such as a plug-in or what a script has
//! started, becomes anonymous memory, and so part of every image. Installed software is left as it is.

use std::ffi::CStr;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use holdfast_image_format::addresses::{FILE_WINDOW, PAGE};
use rustix::mm::{MapFlags, MprotectFlags, MremapFlags, ProtFlags};

use crate::error::{Context, Failure};
use crate::maps::{self, Mapping};
use crate::procfs::{self, PATH_MAX};
use crate::scratch::Scratch;

/// The most that code without a staged copy may add to an image.
const ANONYMOUS_MAX: u64 = 64 << 20;
const BOUNCE_BYTES: usize = 256 << 10;
const INSTALLED: [&[u8]; 7] = [b"/usr/lib", b"/usr/bin/", b"/usr/sbin/", b"/opt/", b"/nix/", b"/gnu/", b"/snap/"];

static ANONYMOUS: AtomicU64 = AtomicU64::new(0);

/// No other thread may run meanwhile. `staged` is the folder of the copies, which have the files' names.
pub fn detach_from_files(staged: &[u8]) -> Result<(), Failure> {
    let scratch = Scratch::new();
    let mappings = maps::parse(maps::read(&scratch)?);
    let (path, bounce) = (scratch.bytes(2 * PATH_MAX)?, scratch.bytes(BOUNCE_BYTES)?);
    let memory = procfs::open(c"/proc/self/mem").to("open /proc/self/mem")?;
    let here = detach_from_files as *const () as u64;
    let ours = mappings.clone().find(|mapping| mapping.addresses.end() > here).map(|mapping| split(mapping.name).0);
    let is_code =
        |mapping: &Mapping| mapping.name.starts_with(b"/") && mapping.protection & libc::PROT_EXEC as u64 != 0;
    for code in mappings.clone().filter(is_code) {
        let (folder, name) = split(code.name.strip_suffix(b" (deleted)").unwrap_or(code.name));
        if folder == staged || Some(folder) == ours {
            continue;
        }
        let parts = mappings.clone().filter(|it| it.inode == code.inode && it.name == code.name && !it.shared);
        let copy = procfs::open(join(staged, name, path)).ok();
        if copy.is_some_and(|copy| parts.clone().all(|part| replace(part, Some(&copy), &memory, bounce).is_ok())) {
            continue;
        }
        let size: u64 = parts.clone().map(|part| part.addresses.length).sum();
        if !is_installed(code.name) && ANONYMOUS.load(Relaxed) + size <= ANONYMOUS_MAX {
            ANONYMOUS.fetch_add(size, Relaxed);
            parts.clone().try_for_each(|part| replace(part, None, &memory, bounce)).to("copy the program's code")?;
        }
    }
    Ok(())
}

fn is_installed(path: &[u8]) -> bool {
    let is_for_python = |part: &[u8]| matches!(part, b"site-packages" | b"dist-packages");
    INSTALLED.iter().any(|folder| path.starts_with(folder)) || path.split(|&byte| byte == b'/').any(is_for_python)
}

/// Into folder and name.
fn split(path: &[u8]) -> (&[u8], &[u8]) {
    path.iter().rposition(|&byte| byte == b'/').map_or((&[], path), |at| (&path[..at], &path[at + 1..]))
}

fn join<'a>(folder: &[u8], name: &[u8], room: &'a mut [u8]) -> &'a CStr {
    room.iter_mut().zip([folder, b"/", name, b"\0"].into_iter().flatten()).for_each(|(to, from)| *to = *from);
    CStr::from_bytes_until_nul(room).unwrap_or_default()
}

/// Puts in the place of `old` a mapping of `file`, or of zeros, with those pages written that differ. So the process sees
/// the same bytes whatever the file holds.
fn replace(old: Mapping, file: Option<&OwnedFd>, memory: &OwnedFd, bounce: &mut [u8]) -> rustix::io::Result<()> {
    let (start, length) = (old.addresses.start, old.addresses.length as usize);
    let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::FIXED);
    let size = file.map(rustix::fs::fstat).transpose()?.map(|status| status.st_size as u64);
    let is_beyond = size.is_some_and(|size| size.next_multiple_of(PAGE) < old.offset + length as u64);
    let file = file.filter(|_| !is_beyond);
    // Only the gaps between a library's segments may reach beyond its file.
    if is_beyond && old.protection != 0 {
        return Err(rustix::io::Errno::NXIO);
    }
    // SAFETY: the window is ours, and all of it is within the file. What moves over the old mapping has its bytes and its
    // protection, and no other thread can have written in between.
    unsafe {
        let window = match file {
            Some(file) => rustix::mm::mmap(FILE_WINDOW as _, length, access, flags, file, old.offset),
            None => rustix::mm::mmap_anonymous(FILE_WINDOW as _, length, access, flags),
        }?;
        let mut new = std::slice::from_raw_parts_mut(window.cast::<u8>(), length).chunks_mut(PAGE as usize);
        let mut done = 0;
        while done < length {
            let wanted = bounce.len().min(length - done);
            // Pages beyond the end of the old file cannot be read, and hold nothing.
            let Ok(count @ 1..) = crate::marked::pread(memory, &mut bounce[..wanted], start + done as u64) else {
                break;
            };
            let pages = bounce[..count].chunks(PAGE as usize).zip(&mut new);
            pages.filter(|(old, new)| old != new).for_each(|(old, new)| new.copy_from_slice(old));
            done += count;
        }
        rustix::mm::mprotect(window, length, MprotectFlags::from_bits_retain(old.protection as u32))
            .and_then(|()| rustix::mm::mremap_fixed(window, length, length, MremapFlags::MAYMOVE, start as _).map(drop))
            .inspect_err(|_| _ = rustix::mm::munmap(window, length))
    }
}
