//! Keeps what a rollback takes back as commands' appends. Another program may have appended while such a command ran, and
//! a file does not tell who wrote which bytes.

use std::fs::{self, DirBuilder};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;

use super::awaited::Cut;
use super::{DryRun, copy, later, sync_folder};
use crate::service::paths::Place;

impl DryRun {
    /// Copies the ends of those files to their full paths below `folder`, which is made if there are any. Returns the paths.
    pub fn keep_appended(&self, folder: &Path) -> io::Result<Vec<PathBuf>> {
        let keep = |now: &Path, from, path: &Path| {
            let to = PathBuf::from_iter(folder.iter().chain(path.iter().filter(|name| *name != "/" && *name != "..")));
            // Several files may have had that name, one after another.
            let to =
                std::iter::successors(Some(to), |to| Some(to.with_added_extension("other"))).find(|to| !to.exists());
            let (to, mut file) = (to.expect("there is no last name"), Place::exactly(now)?.open_plain(OFlags::RDONLY)?);
            DirBuilder::new().recursive(true).mode(0o700).create(to.with_file_name(""))?;
            file.seek(SeekFrom::Start(from)).and_then(|_| copy(file, &Place::of(&to)?))?;
            let mut made = to.ancestors().take_while(|it| it.starts_with(folder));
            made.try_for_each(|it| sync_folder(&it.with_file_name("")))?;
            let doubted = self.unmeasured.get(now).filter(|_| self.may_be_edited(now)).or(self.watched.get(now));
            // The job itself has removed a file that is kept beside a log.
            match doubted.filter(|_| !later::is_kept(now)) {
                Some(logs) => Cut { path: now.into(), from, copy: to.into() }.note(logs),
                None => Ok(()),
            }
        };
        let kept = self.appended.iter().map(|(now, (from, path))| match keep(now, *from, path) {
            Ok(()) => Ok(path.clone()),
            Err(error) => Err(io::Error::other(format!("{}: {error}", now.display()))),
        });
        // Nothing has changed yet, and the next try needs the room.
        kept.collect::<io::Result<_>>().inspect_err(|_| _ = fs::remove_dir_all(folder))
    }
}
