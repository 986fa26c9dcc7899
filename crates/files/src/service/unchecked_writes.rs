//! Naming what children and commands may have written from a replay that was never checked (journal/replay-checksums.md).
//!
//! Their writes cannot wait as a rank's do, since a replay may need a child's answer to catch up. The launcher changes nothing
//! meanwhile, so files' times show theirs, whether they use an old descriptor, a mapping or no libc.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use super::FileService;

const NAMED: usize = 10;
/// A job's end must not wait for a walk through millions of files.
const SEARCH: Duration = Duration::from_secs(2);

/// The files below `directory` that have been modified `since`, the latest first.
fn changed_files(directory: &Path, since: SystemTime) -> Vec<PathBuf> {
    let (mut folders, mut found) = (std::collections::VecDeque::from([directory.to_owned()]), Vec::new());
    let began = Instant::now();
    while let Some(folder) = folders.pop_front().filter(|_| began.elapsed() < SEARCH) {
        for entry in folder.read_dir().into_iter().flatten().flatten().take_while(|_| began.elapsed() < SEARCH) {
            match entry.metadata().and_then(|it| Ok((it.is_dir(), it.modified()?))) {
                _ if entry.file_name().as_encoded_bytes().starts_with(b".holdfast") => {}
                Ok((true, _)) => folders.push_back(entry.path()),
                Ok((false, time)) if time >= since => found.push((std::cmp::Reverse(time), entry.path())),
                _ => {}
            }
        }
    }
    found.sort();
    found.into_iter().map(|(_, path)| path).collect()
}

fn listed(mut names: Vec<String>) -> String {
    let more = names.split_off(names.len().min(NAMED)).len();
    names.join(", ") + &if more > 0 { format!(" and {more} more") } else { String::new() }
}

impl FileService {
    /// For a job that ends while replays have been unchecked `since` then: what its user must know of the job's other processes.
    pub fn unchecked_writes(&self, since: SystemTime) -> Option<String> {
        let mut writers = Vec::from_iter(self.lent.known_parents().map(|rank| format!("children of rank {rank}")));
        writers.extend((writers.is_empty() && self.has_had_children()).then(|| "children of ranks".into()));
        writers.extend(self.has_run_commands.then(|| "the job's commands or scripts".into()));
        let directory = self.directory.as_ref().filter(|_| !writers.is_empty())?;
        let changed = Vec::from_iter(changed_files(&directory.name, since).iter().map(|it| it.display().to_string()));
        let changed = if changed.is_empty() { "none were found".into() } else { listed(changed) };
        Some(format!(
            "{} may have written data from a replay that was not checked. Do not trust their latest files; in the job's \
             directory: {changed}",
            listed(writers)
        ))
    }
}
