//! Reads links in `/proc`. A computer may have thousands of processes, so each link is looked up from an open folder.

use std::ffi::OsString;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use rustix::fs::{self, Mode, OFlags, RawDir};

/// `/proc`, or a process's folder of descriptors.
pub(crate) struct NumberedFolder(OwnedFd);

impl NumberedFolder {
    pub fn open(path: &str) -> io::Result<NumberedFolder> {
        Ok(NumberedFolder(fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?))
    }

    /// The first entries that are numbers. The kernel works for each that it lists, so it is asked for few at a time.
    pub fn numbers(&self, at_most: usize) -> io::Result<Vec<u32>> {
        let mut room = [MaybeUninit::uninit(); 2048];
        let (mut entries, mut numbers) = (RawDir::new(&self.0, &mut room), Vec::new());
        while numbers.len() < at_most
            && let Some(entry) = entries.next()
        {
            numbers.extend(entry?.file_name().to_str().ok().and_then(|name| name.parse::<u32>().ok()));
        }
        Ok(numbers)
    }

    pub fn read_link(&self, link: &str) -> io::Result<PathBuf> {
        Ok(OsString::from_vec(fs::readlinkat(&self.0, link, Vec::new())?.into_bytes()).into())
    }
}
