//! Whether a program can load Holdfast's libraries.

use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use elf::ElfStream;
use elf::abi::{DT_SONAME, PT_INTERP};
use elf::endian::AnyEndian;
use holdfast_image_format::retrying;

use super::thread::Thread;

/// The kernel reads so many bytes of a `#!` line, and follows so many of them.
const LINE_MAX: usize = 256;
const SCRIPTS_MAX: usize = 5;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Linkage {
    /// It is dynamic, against the kind of libc that Holdfast's libraries need.
    Glibc,
    /// It is dynamic, against another: a 32-bit one, or musl.
    Foreign,
    Static,
    /// Only a look after the `execve` can tell.
    Unknown,
}

impl Linkage {
    /// That of the program which this `thread` would get by executing a `name` in a `folder`. None if that would fail.
    pub fn of(thread: Thread, folder: i32, name: &Path) -> Option<Linkage> {
        let mut path = thread.path_to(folder, name);
        for _ in 0..=SCRIPTS_MAX {
            match path.metadata() {
                Ok(status) if status.is_file() && status.mode() & 0o111 != 0 => {}
                // The thread may have other mounts, in which that link does lead somewhere.
                Err(_) if path.is_symlink() => return Some(Linkage::Unknown),
                _ => return None,
            }
            let Ok(file) = File::open(&path) else { return Some(Linkage::Unknown) };
            let mut start = [0; LINE_MAX];
            file.read_at(&mut start, 0).ok();
            let Some(line) = start.strip_prefix(b"#!") else {
                return Some(Linkage::of_binary(&file).unwrap_or(Linkage::Unknown));
            };
            let interpreter = line.split(|byte| b" \t\n\0".contains(byte)).find(|word| !word.is_empty())?;
            path = thread.path_to(libc::AT_FDCWD, OsStr::from_bytes(interpreter).as_ref());
        }
        None
    }

    fn of_binary(file: &File) -> Option<Linkage> {
        let mut binary = ElfStream::<AnyEndian, _>::open_stream(file).ok()?;
        let (mut loader, is_native) = ([0; libc::PATH_MAX as usize], binary.ehdr.e_machine == elf::abi::EM_X86_64);
        let Some(header) = binary.segments().iter().find(|it| it.p_type == PT_INTERP) else {
            // A loader can itself be executed, as `ldd` does. Unlike a static program it has a library's name.
            let is_loader = binary.dynamic().ok()?.is_some_and(|table| table.iter().any(|it| it.d_tag == DT_SONAME));
            return Some(match (is_loader, is_native) {
                (true, true) => Linkage::Glibc,
                (true, false) => Linkage::Foreign,
                (false, _) => Linkage::Static,
            });
        };
        let loader = loader.get_mut(..header.p_filesz as usize)?;
        file.read_exact_at(loader, header.p_offset).ok()?;
        Some(if retrying::names_loader(loader) { Linkage::Glibc } else { Linkage::Foreign })
    }
}

/// Whether the program that this thread has just begun will have a library that retries its calls.
pub(super) fn has_library(thread: Thread) -> bool {
    let variables = std::fs::read(thread.file("environ")).unwrap_or_default();
    let preloaded = retrying::preloaded(variables.split(|byte| *byte == 0));
    let is_own =
        |path: &[u8]| path.rsplit(|byte| *byte == b'/').next().is_some_and(|it| it.starts_with(b"libholdfast_"));
    preloaded.split(|byte| b": ".contains(byte)).any(is_own)
        && File::open(thread.file("exe")).ok().and_then(|it| Linkage::of_binary(&it)) == Some(Linkage::Glibc)
}
