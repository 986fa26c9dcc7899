//! Puts a copy in the place of a file that a silent child may write. Nothing else takes a descriptor from a process elsewhere.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use holdfast_sandbox::{Access, OWN_PREFIX};
use rustix::fs::{AtFlags, Mode, OFlags};

use crate::service::copying::{Naming, copy_to};
use crate::service::disk;
use crate::service::open_files::OpenFiles;
use crate::service::other_openers::descriptors_of;
use crate::service::paths::Place;

/// The folders in `/proc` of this computer's processes that have `file` open for writing, but for this launcher's service.
pub(super) fn writers_of(file: &File) -> Vec<PathBuf> {
    let own = Path::new("/proc/self").canonicalize().ok();
    Vec::from_iter(descriptors_of(file, |_| true).into_iter().filter_map(|link| {
        let process = link.ancestors().nth(2)?;
        let is_services = Some(process) == own.as_deref() && !link.ends_with("1") && !link.ends_with("2");
        // The link's mode shows the descriptor's access.
        let is_writable = link.symlink_metadata().is_ok_and(|it| it.mode() & 0o200 != 0);
        (is_writable && !is_services).then(|| process.into())
    }))
}

/// Whether the environment of that `process` has this entry.
pub(super) fn has_setting(process: &Path, setting: &str) -> bool {
    fs::read(process.join("environ")).is_ok_and(|it| it.split(|byte| *byte == 0).any(|it| it == setting.as_bytes()))
}

/// False once that `process` has begun to exit. It loses its environment before its descriptors, so ask this after any other look.
pub(super) fn still_runs(process: &Path) -> bool {
    let status = fs::read(process.join("stat")).unwrap_or_default();
    let flags = String::from_utf8_lossy(&status).rsplit(") ").next().and_then(|it| it.split(' ').nth(6)?.parse().ok());
    flags.is_some_and(|it: u32| it & libc::PF_EXITING as u32 == 0)
}

/// Whether such a writer is not of the child's `job`.
fn is_other_writer(process: &Path, job: u32) -> bool {
    !has_setting(process, &format!("HOLDFAST_JOB={job}")) && still_runs(process)
}

/// What the user is told of one of the job's own files that could not be fenced, and `why`.
pub(in crate::service) fn unfenced(path: &Path, why: &str) -> String {
    let path = path.display();
    format!("a child on a silent machine may still write to {path}. No copy can take its place safely, since {why}")
}

impl OpenFiles {
    /// For an output of a child of `job` that is now at `path`. The old file is kept under another name if `keeps`, since a writer on another
    /// computer cannot be ruled out. Gives a notice, or why it has not been done.
    pub fn fence(&mut self, job: u32, path: &Path, keeps: bool) -> Result<String, String> {
        let failed = |error: io::Error| format!("that has failed: {error}");
        let place = Place::exactly(path).map_err(|it| failed(it.into()))?;
        let file = place.open_plain(OFlags::RDONLY).map_err(|it| failed(it.into()))?;
        let old = file.metadata().map_err(failed)?;
        let kept = format!("{OWN_PREFIX}fenced-{}", old.ino());
        // An earlier try may have got so far.
        if path.with_file_name(&kept).symlink_metadata().is_ok_and(|it| it.ino() == old.ino()) && old.nlink() > 1 {
            rustix::fs::unlinkat(&place.folder, &kept, AtFlags::empty()).ok();
        }
        if file.metadata().map_err(failed)?.nlink() > 1 {
            return Err("it has several names".into());
        } else if old.uid() != rustix::process::geteuid().as_raw() {
            return Err("it is another user's".into());
        } else if self.paths.access(&path.with_file_name("")) != Access::Write {
            return Err("the job may not write its folder".into());
        } else if let Some(process) = writers_of(&file).into_iter().find(|it| is_other_writer(it, job)) {
            return Err(format!("process {} is writing it too", process.file_name().unwrap_or_default().display()));
        }
        self.swap((&file, &old), &place, Some(&*kept).filter(|_| keeps)).map_err(failed)?;
        let rest = if keeps { format!("; the old file is kept beside it as {kept}") } else { String::new() };
        Ok(format!(
            "a child on a silent machine may still write to {}, so a copy has taken its place{rest}",
            path.display()
        ))
    }

    fn swap(&mut self, (file, old): (&File, &Metadata), place: &Place, kept: Option<&str>) -> io::Result<()> {
        if let Some(kept) = kept {
            rustix::fs::linkat(&place.folder, place.name(), &place.folder, kept, AtFlags::empty())?;
        }
        let copy = copy_to(file, Mode::from_raw_mode(old.mode()), place, Naming::Replacing)?;
        // A write that the copy may have in part shows in its time.
        copy.set_modified(file.metadata()?.modified()?)?;
        place.sync_folder()?;
        let id = self.aliases.id(disk::status(rustix::fs::fstat(file)?).id);
        if self.files.contains_key(&id) {
            self.replace_file(id, &copy)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};

    use super::*;

    #[test]
    fn a_writer_that_ends_after_it_was_found_bars_no_copy() {
        let mut writer = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let process = PathBuf::from(format!("/proc/{}", writer.id()));
        assert!(is_other_writer(&process, 1));
        drop(writer.stdin.take());
        waitid(WaitId::Pid(Pid::from_child(&writer)), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
        assert!(!is_other_writer(&process, 1));
        writer.wait().unwrap();
        assert!(!is_other_writer(&process, 1));
    }
}
