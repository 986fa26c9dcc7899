//! What is printed after the end of its command or script, by something that was left running. No rank hears of it.

use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use super::background::is_held;
use super::{FileService, disk};
use crate::wire::Request;
use crate::wire::script::Cue;

/// The script may wait for those of the other ranks, which never go on.
const TIME_AFTER_CRASH: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct LateOutput {
    /// Each file with its stream, 0 for stdout and 1 for stderr, and how much of it has been passed on.
    files: Vec<(usize, Arc<File>, u64)>,
    gathered: [Vec<u8>; 2],
}

impl LateOutput {
    pub fn add(&mut self, stream: usize, file: Arc<File>, told: u64) {
        self.gather(|file| !is_held(file));
        self.files.push((stream, file, told));
    }

    pub fn is_open(&self) -> bool {
        self.files.iter().any(|(_, file, _)| is_held(file))
    }

    pub fn take(&mut self) -> [Vec<u8>; 2] {
        self.gather(|_| true);
        std::mem::take(&mut self.gathered)
    }

    /// Closes the files that are `done`, and keeps the rest of their bytes.
    fn gather(&mut self, done: impl Fn(&File) -> bool) {
        for (stream, file, told) in self.files.extract_if(.., |(_, file, _)| done(file)) {
            let length = file.metadata().map_or(0, |it| it.len().saturating_sub(told));
            self.gathered[stream].extend(disk::read(&file, told, length).unwrap_or_default());
        }
    }
}

impl FileService {
    /// Runs what follows the program in the script of a rank that has crashed with this `code`.
    /// False if there is no such script.
    pub fn resume_script(&mut self, rank: u32, code: i32) -> bool {
        let has_script = self.errands.has_script(rank);
        if has_script {
            self.files.log_change(rank, &Request::Script(Cue::Exit { code }), &[]).ok();
            self.files.unsynced.is_anywhere = true;
            self.errands.resume_script(rank, code);
        }
        has_script
    }

    /// Whether such a script still runs, and has time left.
    pub fn has_resumed_script(&mut self) -> bool {
        let Some(since) = self.errands.script_resumed_at() else { return false };
        self.files.unsynced.is_anywhere = true;
        since.elapsed() < TIME_AFTER_CRASH
    }

    /// What to tell the user if the job ends now.
    pub fn cut_script(&self) -> Option<String> {
        let seconds = self.errands.script_resumed_at()?.elapsed().as_secs();
        Some(format!("the script of the rank that crashed still runs after {seconds} s, and is killed"))
    }

    /// Whether a script or a command may be passing on what a rank has written.
    pub fn has_readers(&self) -> bool {
        self.errands.has_readers()
    }

    /// The stdout and stderr of what commands and scripts have left running, for when the job has ended.
    pub fn take_late_output(&mut self) -> [Vec<u8>; 2] {
        self.errands.take_late_output()
    }
}
