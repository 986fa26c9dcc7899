//! Enters a removed folder, for a command or a restored rank whose working directory is one.
//!
//! The launcher's descriptor of that folder would lead out of the sandbox. But removed folders differ only in their parents,
//! so the process makes one of its own there, enters it and removes it.

use std::ffi::{CStr, CString, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustix::fs::Mode;
use rustix::io::{Errno, Result};

/// The paths that [`Self::enter`] needs, which may not allocate.
pub struct RemovedFolder {
    name: CString,
    /// That name in each folder above the removed one, from the nearest on.
    in_parents: Vec<CString>,
    /// Likewise, above the working directory.
    above: Vec<CString>,
}

/// How this process calls `mkdir`, `chdir` and `rmdir`.
pub type FolderCalls = (fn(&CStr, Mode) -> Result<()>, fn(&CStr) -> Result<()>, fn(&CStr) -> Result<()>);

impl RemovedFolder {
    /// For the folder of `rank` that has had this `path`.
    pub fn new(path: &[u8], rank: u32) -> RemovedFolder {
        static MADE: AtomicU64 = AtomicU64::new(0);
        let name = format!(".removed-{rank}-{}-{}", rustix::process::getpid(), MADE.fetch_add(1, Relaxed));
        let text = |folder: &Path| CString::new(folder.join(&name).as_os_str().as_bytes()).unwrap_or_default();
        let in_parents = Vec::from_iter(Path::new(OsStr::from_bytes(path)).ancestors().skip(1).map(text));
        let above = (1..=in_parents.len()).map(|up| text("../".repeat(up).as_ref())).collect();
        RemovedFolder { name: text("".as_ref()), in_parents, above }
    }

    /// Parents that are gone are made and removed too.
    pub fn enter(&self, (mkdir, chdir, rmdir): FolderCalls) -> Result<()> {
        let make_and_enter = |path: &CStr| mkdir(path, Mode::RWXU | Mode::RWXG | Mode::RWXO).and_then(|()| chdir(path));
        let mut tries = self.in_parents.iter().map(|path| make_and_enter(path)).enumerate();
        let (gone, entered) =
            tries.find(|(_, it)| !matches!(it, Err(Errno::NOENT | Errno::NOTDIR))).ok_or(Errno::NOENT)?;
        entered?;
        (0..gone).try_for_each(|_| make_and_enter(&self.name))?;
        self.above[..=gone].iter().try_for_each(|path| rmdir(path))
    }
}
