//! Knows whether a command or script waits for room on a disk.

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
        let FullDisk(last) = self.clone();
        Arc::new(move |event| {
            let Event::NoRoom(path) = event else { return report(event) };
            let name = path.map_or("a file".into(), |path| path.display().to_string());
            let text = format!("{name} for a command or script of rank {rank}: its disk or quota is full");
            *last.lock().expect("a panic aborts") = Some((text, Instant::now()));
        })
    }

    pub fn reason(&self) -> Option<String> {
        self.0.lock().expect("a panic aborts").clone().filter(|(_, at)| at.elapsed() < SILENCE).map(|(text, _)| text)
    }
}
