//! What is printed after the end of its command or script, by something that was left running. No rank hears of it.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use rustix::fs::{Mode, OFlags};

use super::background::{Place, is_held};
use super::open_files::OpenFiles;
use super::{FileService, disk};
use crate::wire::script::Cue;
use crate::wire::{Handle, Request, first_frame};

/// How much has been passed on of a file whose rest goes to the [`super::background`].
pub(super) const ON_DISK: u64 = i64::MAX as u64;

#[derive(Default)]
pub(super) struct LateOutput {
    /// Each file with how much of it has been passed on.
    files: Vec<(Place, Arc<File>, u64)>,
    gathered: Vec<(Place, Vec<u8>)>,
}

impl LateOutput {
    pub fn add(&mut self, place: Place, file: Arc<File>, told: u64) {
        self.gather(|file| !is_held(file));
        self.files.push((place, file, told));
    }

    pub fn push(&mut self, place: Place, bytes: Vec<u8>) {
        self.gathered.push((place, bytes));
    }

    pub fn is_open(&self) -> bool {
        self.files.iter().any(|(_, file, _)| is_held(file))
    }

    pub fn take(&mut self) -> Vec<(Place, Vec<u8>)> {
        self.gather(|_| true);
        std::mem::take(&mut self.gathered)
    }

    /// Closes the files that are `done`, and keeps the rest of their bytes.
    fn gather(&mut self, done: impl Fn(&File) -> bool) {
        for (place, file, told) in self.files.extract_if(.., |(_, file, _)| done(file)) {
            let length = file.metadata().map_or(0, |it| it.len().saturating_sub(told));
            self.gathered.push((place, disk::read(&file, told, length).unwrap_or_default()));
        }
    }
}

/// The version of each open file as its rank's script went on after the program.
#[derive(Default)]
pub(super) struct LeftFiles(HashMap<(u32, Handle), Version>);

/// The size, and the time of the last write.
type Version = Option<(u64, i64, i64)>;

fn version(file: &File) -> Version {
    file.metadata().ok().map(|it| (it.size(), it.mtime(), it.mtime_nsec()))
}

impl LeftFiles {
    pub fn note(&mut self, rank: u32, files: &OpenFiles) {
        self.0.extend(files.handles.iter().filter(|(key, _)| key.0 == rank).map(|(key, it)| (*key, version(&it.file))));
    }
}

impl FileService {
    /// Runs what follows the program in the script of a rank that has crashed with this `code`.
    /// False if there is no such script.
    pub fn resume_script(&mut self, rank: u32, code: i32) -> bool {
        let has_script = self.errands.has_script(rank);
        if has_script {
            self.errands.left_files.note(rank, &self.files);
            self.files.log_change(rank, &Request::Script(Cue::Exit { code }), &[]).ok();
            self.files.unsynced.is_anywhere = true;
            self.errands.follow_rest_of_script(rank, &mut self.files);
            self.files.locking.release_script(rank);
            self.errands.resume_script(rank, code);
        }
        has_script
    }

    /// For a job that has failed: does the same for the scripts that have told their programs to end.
    pub fn resume_terminating_scripts(&mut self) {
        self.errands.terminated().into_iter().for_each(|(rank, code)| _ = self.resume_script(rank, code));
    }

    /// Whether a script of either kind still runs. The latter may also have gone on at its program's own exit.
    pub fn has_resumed_script(&mut self) -> bool {
        let is_exiting = |rank| {
            let errand = self.streams.get(&rank).and_then(|stream| first_frame(&stream.errand));
            matches!(errand.map(postcard::from_bytes), Some(Ok(Request::Script(Cue::Exit { .. }))))
        };
        let runs =
            self.errands.has_resumed_script() || self.errands.terminated().into_iter().any(|it| is_exiting(it.0));
        self.files.unsynced.is_anywhere |= runs;
        runs
    }

    /// Passes on the signals that scripts have sent to their programs. A launcher that is leaving must not call this.
    pub fn relay_signals(&self) {
        self.errands.relay_signals();
    }

    /// Whether a script or a command may be passing on what a rank has written.
    pub fn has_readers(&self) -> bool {
        self.errands.has_readers()
    }

    /// The stdout and stderr of what commands and scripts have left running, for when the job has ended. What belongs in a file is
    /// appended to that instead, unless that fails, or the launcher `may_write` no more, or a restart would find it there.
    pub fn take_late_output(&mut self, may_write: bool, has_failed: bool) -> [Vec<u8>; 2] {
        let may_restart = has_failed && self.files.undo_log.is_some();
        let may_write = may_write && !may_restart;
        let (mut printed, kept) =
            ([Vec::new(), Vec::new()], self.files.background().map(|it| it.take_output(may_restart)));
        for (place, bytes) in kept.into_iter().flatten().chain(self.errands.take_late_output()) {
            match place {
                _ if bytes.is_empty() => {}
                Place::File { key, .. } if may_write && self.append_late(key, &bytes).is_ok() => {}
                Place::File { stream, .. } | Place::Stream(stream) => printed[stream % 2].extend(bytes),
                Place::Nowhere => {}
            }
        }
        printed
    }

    /// Fails if the rank has closed the file, or its script has written it since. It may hold something else by now.
    fn append_late(&mut self, key: (u32, Handle), bytes: &[u8]) -> io::Result<()> {
        let (opened, left) =
            (self.files.handles.get(&key).ok_or(io::ErrorKind::NotFound)?, &mut self.errands.left_files.0);
        let (path, inode) = (opened.path(), opened.file.metadata()?.ino());
        let flags = OFlags::WRONLY | OFlags::APPEND | OFlags::NONBLOCK;
        let mut file = File::from(self.files.paths.open(path.as_os_str().as_bytes(), flags, Mode::empty())?.0);
        if file.metadata()?.ino() != inode || left.get(&key).is_some_and(|it| *it != version(&file)) {
            return Err(io::ErrorKind::NotFound.into());
        }
        left.remove(&key);
        file.write_all(bytes).and_then(|()| file.sync_data())
    }
}
