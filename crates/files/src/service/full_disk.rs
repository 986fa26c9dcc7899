//! Knows whether a command, script or child waits for room on a disk.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use super::supervisor::{Event, Report};

/// One that has not said so for this long has got on.
const SILENCE: Duration = Duration::from_secs(1);

/// What could not be written, and when.
#[derive(Clone, Default)]
pub(super) struct FullDisk(Arc<Mutex<Option<(String, Instant)>>>);

impl FullDisk {
    /// Learns from the events of a command of `rank`, and passes them on to `report`.
    pub fn before(&self, rank: u32, report: Report) -> Report {
        let own = self.clone();
        Arc::new(move |event| {
            let Event::NoRoom(path) = event else { return report(event) };
            own.note(&format!("a command or script of rank {rank}"), path);
        })
    }

    pub fn note(&self, writer: &str, path: Option<std::path::PathBuf>) {
        let name = path.map_or("a file".into(), |path| path.display().to_string());
        let text = format!("{name} for {writer}: its disk or quota is full");
        *self.0.lock().expect("a panic aborts") = Some((text, Instant::now()));
    }

    pub fn reason(&self) -> Option<String> {
        self.0.lock().expect("a panic aborts").clone().filter(|(_, at)| at.elapsed() < SILENCE).map(|(text, _)| text)
    }
}
