//! A full disk at the launcher: what waits for room, and why the job is paused meanwhile.

use std::io;
use std::time::Instant;

use holdfast_files::FileService;
use holdfast_protocol::{Offset, Rank, Stream};

use crate::printer::{Printer, RETRY_EVERY, lacks_room};

#[derive(Default)]
pub(crate) struct Shortage {
    /// File requests that came while an earlier one waited, in order. The streams' windows bound them.
    pub requests: Vec<(Stream, Vec<u8>)>,
    /// What the next commit will record, once the job's files are synced; and why they are not.
    pub replies: Vec<(Rank, Vec<u8>)>,
    pub served: Vec<(Stream, Offset)>,
    pub sync: Option<io::Error>,
    retried_at: Option<Instant>,
    diary: Option<io::Error>,
}

impl Shortage {
    /// Whether every file request that has come has been given to the service, and none waits for room there.
    pub fn is_over(&self, files: &FileService) -> bool {
        self.requests.is_empty() && !self.holds_requests(files)
    }

    /// Whether a request, or the sync of earlier ones, waits for room.
    pub fn holds_requests(&self, files: &FileService) -> bool {
        files.no_room().is_some() || self.sync.is_some()
    }

    /// Whether that is to be tried again now.
    pub fn is_retry_due(&mut self, files: &FileService) -> bool {
        let is_due = self.holds_requests(files) && self.retried_at.is_none_or(|at| at.elapsed() >= RETRY_EVERY);
        self.retried_at = is_due.then(Instant::now).or(self.retried_at);
        is_due
    }

    /// Passes on only an error that more room would not mend.
    pub fn note_diary(&mut self, committed: io::Result<()>) -> io::Result<()> {
        let mut error = committed.err();
        self.diary = error.take_if(|error| lacks_room(error));
        error.map_or(Ok(()), Err)
    }

    pub fn reason(&self, files: &FileService, printers: [&Printer; 2]) -> Option<String> {
        let output = || printers.iter().find_map(|it| Some(format!("the job's output: {}", it.no_room.as_ref()?)));
        let diary = || Some(format!("its records of the job: {}", self.diary.as_ref()?));
        let sync = || Some(format!("the job's files: {}", self.sync.as_ref()?));
        let what = files.no_room().map(|(_, what)| what.to_owned()).or_else(sync).or_else(output).or_else(diary)?;
        Some(format!("the launcher cannot write {what}; free some space on that disk"))
    }
}
