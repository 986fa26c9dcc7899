//! What is printed after the end of its command or script, by something that was left running. No rank hears of it.

use std::fs::File;
use std::sync::Arc;

use super::background::is_held;
use super::{FileService, disk};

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
    /// The stdout and stderr of what commands and scripts have left running, for when the job has ended.
    pub fn take_late_output(&mut self) -> [Vec<u8>; 2] {
        self.errands.take_late_output()
    }
}
