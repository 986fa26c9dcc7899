//! Files that never reach the launcher. A machine that lacks the job's directory starts its ranks in a folder of the agent's,
//! which is deleted afterwards. That is where children write.

use rustix::fs::{Dir, FileType, Mode, OFlags};
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::Files;
use super::names::shown;
use super::places::is_bytecode;

/// Holdfast's own names in that folder.
const OWN: [&[u8]; 5] = [b".", b"..", b"temporary", b"program", b"joining"];

/// Whether this very process has found [`Files::stray`], so that a later look can show that it has been removed.
static IS_HERE: AtomicBool = AtomicBool::new(false);

pub(crate) fn after_snapshot(restored: bool) {
    IS_HERE.fetch_and(!restored, Relaxed);
}

/// The path of some file below `folder`, from there.
fn any_file(folder: &[u8]) -> Option<Vec<u8>> {
    let listing = holdfast_rank::open(folder, OFlags::CLOEXEC, Mode::empty()).and_then(Dir::new).ok()?;
    listing.flatten().find_map(|entry| {
        let name = entry.file_name().to_bytes();
        let path = [folder, b"/", name].concat();
        (!OWN.contains(&name) && !is_bytecode(&path)).then_some(())?;
        match FileType::from_raw_mode(holdfast_rank::marked::lstat(&path[..]).ok()?.st_mode) {
            FileType::Directory => any_file(&path).map(|rest| [name, b"/", &rest].concat()),
            kind => kind.is_file().then(|| name.into()),
        }
    })
}

/// The name of such a file, or nothing.
pub(super) fn look() -> Vec<u8> {
    any_file(holdfast_rank::scratch_dir().as_os_str().as_bytes()).unwrap_or_default()
}

impl Files {
    /// `found` is what [`look`] has given: to this process if `is_live`, and else to an earlier one.
    pub(super) fn note_stray(&mut self, found: Vec<u8>, is_live: bool) {
        if !is_live || self.stray.is_empty() || IS_HERE.load(Relaxed) {
            self.stray = found;
            IS_HERE.store(is_live, Relaxed);
        }
    }

    /// False if the rank ends with such a file, which is then named. Not by a request, since that depends on the machine.
    pub(super) fn finish_strays(&mut self) -> bool {
        self.note_stray(look(), true);
        if !self.stray.is_empty() {
            super::children::say(&format!(
                "holdfast: {} is lost: a child of rank {} wrote it on a machine that \
                 lacks the job's directory. Use a shared file system, or system() after MPI_Init\n",
                shown(&self.stray),
                self.rank
            ));
        }
        self.stray.is_empty()
    }
}
