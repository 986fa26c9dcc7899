//! A full or failing disk at the launcher: what waits for it, and why the job is paused meanwhile.

use std::io;
use std::time::Instant;

use holdfast_files::FileService;
use holdfast_protocol::Stream;

use crate::printer::{Printer, RETRY_EVERY, advice};

#[derive(Default)]
pub(crate) struct Shortage {
    /// What came while an earlier file request or the diary waited, in order. The streams' windows bound them.
    pub requests: Vec<(Stream, Vec<u8>)>,
    retried_at: Option<Instant>,
    /// Why the diary lacks an entry. Until it has that, nothing is served or printed.
    pub diary: Option<io::Error>,
}

impl Shortage {
    /// Whether every file request that has come has been given to the service, and none waits for room there.
    pub fn is_over(&self, files: &FileService) -> bool {
        self.requests.is_empty() && self.diary.is_none() && files.no_room().is_none()
    }

    /// Tries again the request that waits for room, if that is due.
    pub fn retry(&mut self, files: &mut FileService) {
        if files.no_room().is_some() && self.retried_at.is_none_or(|at| at.elapsed() >= RETRY_EVERY) {
            self.retried_at = Some(Instant::now());
            files.retry();
        }
    }

    pub fn reason(&self, files: &FileService, printers: [&Printer; 2]) -> Option<String> {
        let output = || printers.iter().find_map(|it| Some(format!("the job's output: {}", it.no_room.as_ref()?)));
        let diary = || Some(format!("its records of the job: {}; {}", self.diary.as_ref()?, advice(true)));
        let what = files
            .no_room()
            .map(|(_, what)| format!("{what}; {}", advice(files.outage().is_none())))
            .or_else(|| Some(format!("{}; {}", files.no_room_for_command()?, advice(true))))
            .or_else(output)
            .or_else(diary)?;
        Some(format!("the launcher cannot write {what}"))
    }
}
