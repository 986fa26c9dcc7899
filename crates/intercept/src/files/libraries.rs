//! `dlopen` of a library that the job may have made. The loader reads this machine's file, which on a replay may be a newer one.
//! So the library is also read at the launcher, and if the two differ, the loader is given a copy of that.

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{DupFlags, Errno, Result};
use std::collections::BTreeMap;
use std::ffi::{CString, OsStr};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;

use super::names::Name;
use super::places::tidy;
use super::{Files, enter, write_all};
use crate::random::mix;

/// Above the descriptors that the program gets.
const COPIES_FROM: libc::c_int = 1012;

/// Each by the program's name for it.
#[derive(Default)]
pub(super) struct Libraries {
    /// Each keeps its number, since the loader knows by name what it has loaded.
    copies: BTreeMap<Vec<u8>, OwnedFd>,
    /// The name that the loader has it by, and a digest of its path and bytes.
    given: BTreeMap<Vec<u8>, (Vec<u8>, u64)>,
}

/// What the loader must open in place of `name`, if anything.
pub(crate) fn substitute(name: &[u8]) -> Option<CString> {
    let mut files = (name.contains(&b'/') && !name.contains(&b'$')).then(super::order::enter_out_of_turn).flatten()?;
    let path = files.job_path(Name { folder: libc::AT_FDCWD, text: name, argument: 0 }).ok();
    let path = path.filter(|path| files.places.is_workspace(path))?;
    drop(files);
    super::installed::note_served(name);
    let loaded = crate::loaded::paths();
    files = enter()?;
    let (wanted, local) = (files.read_whole(&path), std::fs::read(OsStr::from_bytes(name)).ok());
    (!holdfast_rank::has_started_threads()).then(holdfast_rank::note_jobs_library);
    // The loader would not look at the file for a name that it has, and would know the same file under another.
    let digest = wanted.as_ref().ok().map(|bytes| mix((tidy(&path), bytes)));
    files.libraries.given.retain(|_, it| loaded.contains(&it.0));
    let known = &files.libraries.given;
    let same = known.get(name).or_else(|| known.values().find(|it| Some(it.1) == digest));
    let given = match (same.cloned(), wanted) {
        (Some(same), _) => same,
        _ if loaded.iter().any(|it| it == name) => return None,
        (_, Ok(bytes)) if local.as_ref() != Some(&bytes) || files.libraries.copies.contains_key(name) => {
            (format!("/proc/self/fd/{}", files.copy_library(name, &bytes).unwrap_or(-1)).into_bytes(), digest?)
        }
        (_, Err(Errno::NOENT)) if local.is_some() => return CString::new([b"/proc/self/fd/-1/", name].concat()).ok(),
        _ => (name.into(), digest?),
    };
    files.libraries.given.insert(name.into(), given.clone());
    CString::new(given.0).ok().filter(|given| given.as_bytes() != name)
}

/// Likewise for a bare name, which the loader will seek in `folders`.
pub(crate) fn substitute_sought(name: &[u8], folders: Vec<Vec<u8>>) -> Option<CString> {
    for sought in folders.into_iter().map(|folder| [&folder, &b"/"[..], name].concat()) {
        let files = super::order::enter_out_of_turn()?;
        let path = files.job_path(Name { folder: libc::AT_FDCWD, text: &sought, argument: 0 }).ok();
        let path = path.filter(|path| files.places.is_in_directory(path));
        let is_copied = files.libraries.copies.contains_key(&sought);
        drop(files);
        match path {
            // The loader does not look for what it has.
            Some(path) if enter()?.client.status_at(&path, true).is_ok() => {
                return substitute(&sought).filter(|_| is_copied || crate::loaded::path_of(name).is_none());
            }
            None if holdfast_rank::marked::stat(&sought[..]).is_ok() => return None,
            _ => {}
        }
    }
    None
}

impl Files {
    fn read_whole(&mut self, path: &[u8]) -> Result<Vec<u8>> {
        let path = self.launchers_name(path);
        let handle = self.client.open(&path, libc::O_RDONLY as u32, 0)?;
        let bytes = self.client.status(handle).and_then(|status| {
            let mut bytes = vec![0; status.size as usize];
            self.client.read(handle, 0, &mut bytes).map(|_| bytes)
        });
        self.client.close_own(handle);
        bytes
    }

    fn copy_library(&mut self, name: &[u8], bytes: &[u8]) -> Result<libc::c_int> {
        let copy = memfd_create(c"library", MemfdFlags::CLOEXEC)?;
        write_all(&copy, bytes)?;
        match self.libraries.copies.get_mut(name) {
            Some(kept) => rustix::io::dup3(&copy, kept, DupFlags::CLOEXEC)?,
            None => _ = self.libraries.copies.insert(name.into(), rustix::io::fcntl_dupfd_cloexec(&copy, COPIES_FROM)?),
        }
        Ok(self.libraries.copies[name].as_raw_fd())
    }
}
