//! Makes a whole and durable copy of an open file.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::MetadataExt;

use holdfast_sandbox::OWN_PREFIX;
use rustix::fs::{self, AtFlags, Mode, OFlags, SeekFrom};
use rustix::io::{Errno, Result};

use super::other_openers::open_anew;
use super::paths::{Place, errno};
use super::unsynced::sync_file;

/// How a copy takes its name, once it is whole.
pub(super) enum Naming {
    None,
    /// It fails if the name is taken.
    New,
    Replacing,
}

/// Copies `file` to the folder of `place`.
pub(super) fn copy_to(file: &File, mode: Mode, place: &Place, naming: Naming) -> Result<File> {
    let draft = format!("{OWN_PREFIX}copy-{}", fs::fstat(file)?.st_ino);
    let remove_draft = || _ = fs::unlinkat(&place.folder, &draft, AtFlags::empty());
    let make = || {
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let copy = File::from(fs::openat(&place.folder, &draft, flags, Mode::RUSR | Mode::WUSR)?);
        copy_contents(file, &copy).map_err(errno)?;
        copy_attributes(file, &copy);
        fs::fchmod(&copy, mode)?;
        // It takes the place of bytes that may have been durable for years.
        sync_file(&copy).map_err(errno)?;
        match naming {
            Naming::None => {}
            Naming::New => fs::linkat(&place.folder, &draft, &place.folder, place.name(), AtFlags::empty())?,
            Naming::Replacing => fs::renameat(&place.folder, &draft, &place.folder, place.name())?,
        }
        Ok(copy)
    };
    remove_draft();
    let copy = make();
    remove_draft();
    copy
}

/// The extended ones, which include access control lists. Some only root may set.
fn copy_attributes(from: &File, to: &File) {
    /// The kernel's limit on a value, and on the list of names.
    const SIZE_MAX: usize = 64 << 10;
    let (mut names, mut value) = (vec![0_u8; SIZE_MAX], vec![0_u8; SIZE_MAX]);
    let length = fs::flistxattr(from, &mut names[..]).unwrap_or(0);
    for name in names[..length].split(|byte| *byte == 0).filter(|it| !it.is_empty()) {
        if let Ok(length) = fs::fgetxattr(from, name, &mut value[..]) {
            fs::fsetxattr(to, name, &value[..length], fs::XattrFlags::empty()).ok();
        }
    }
}

/// Shares the blocks where the file system can, and leaves holes as they are.
fn copy_contents(open: &File, mut to: &File) -> io::Result<()> {
    // The job may have opened it only for writing.
    let mut from = open_anew(open, OFlags::RDONLY)?;
    let mut end = 0;
    loop {
        let start = match fs::seek(&from, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => break,
            found => found?,
        };
        end = fs::seek(&from, SeekFrom::Hole(start))?;
        from.seek(io::SeekFrom::Start(start)).and(to.seek(io::SeekFrom::Start(start)))?;
        io::copy(&mut (&from).take(end - start), &mut to)?;
    }
    let original = from.metadata()?;
    std::os::unix::fs::fchown(to, None, Some(original.gid())).ok();
    to.set_len(original.len())
}
