//! Noticing that the job's directory has been moved where no supervisor could refuse that (journal/bugs/m580-threads-getcwd.md).

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};

use super::FileService;

pub(super) struct JobDirectory {
    folder: File,
    pub name: PathBuf,
}

impl JobDirectory {
    /// A disk that has failed or been unmounted is no move: the folder then has no name that leads to it.
    fn moved_to(&self) -> Option<PathBuf> {
        let now = name_of(&self.folder).filter(|now| *now != self.name)?;
        let (there, own) = (now.metadata().ok()?, self.folder.metadata().ok()?);
        ((there.dev(), there.ino()) == (own.dev(), own.ino())).then_some(now)
    }
}

fn name_of(folder: &File) -> Option<PathBuf> {
    std::fs::read_link(format!("/proc/self/fd/{}", folder.as_raw_fd())).ok()
}

impl FileService {
    /// No rank gets a command's result unless `directory` still has this name.
    pub fn set_job_directory(&mut self, directory: &Path) {
        let folder = rustix::fs::open(directory, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok().map(File::from);
        self.directory = folder.and_then(|folder| Some(JobDirectory { name: name_of(&folder)?, folder }));
    }

    pub(super) fn check_job_directory(&mut self, rank: u32) {
        let Some((directory, now)) = self.directory.as_ref().and_then(|it| Some((it, it.moved_to()?))) else { return };
        self.stop(format!(
            "the job's directory {} has been moved to {} before a command or script of rank {rank} ended. A job may not move \
             it, since its files are defined by that name; rename it after the job has ended",
            directory.name.display(),
            now.display()
        ));
    }
}
