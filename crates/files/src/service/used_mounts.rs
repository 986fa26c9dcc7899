//! Which of the file systems that are mounted below its writable folders a job has used. Another's failure must not stop it.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use super::supervisor::{Event, Report};

#[derive(Default)]
struct Uses {
    /// One place on each device.
    places: HashMap<u64, PathBuf>,
    are_unknown: bool,
}

#[derive(Clone, Default)]
pub(super) struct UsedMounts(Arc<Mutex<Uses>>);

impl UsedMounts {
    fn uses(&self) -> MutexGuard<'_, Uses> {
        self.0.lock().expect("a panic aborts")
    }

    pub fn add(&self, name: &[u8]) {
        let path = holdfast_sandbox::resolved(OsStr::from_bytes(name).as_ref());
        let found = path.ancestors().find_map(|it| Some((it.metadata().ok()?.dev(), it.to_owned())));
        // Through a link that leads to nothing yet, a file may be made anywhere.
        path.is_symlink().then(|| self.add_all());
        self.uses().places.extend(found);
    }

    /// For when something has run whose changes this launcher has not seen.
    pub fn add_all(&self) {
        self.uses().are_unknown = true;
    }

    pub fn has(&self, mount: &Path) -> bool {
        let uses = self.uses();
        uses.are_unknown || uses.places.values().any(|place| place.starts_with(mount))
    }

    /// Learns from a command's events, and passes them on to `report`.
    pub fn before(&self, report: Report) -> Report {
        let mounts = self.clone();
        Arc::new(move |event| {
            match &event {
                Event::Changes(change, _) => {
                    for (name, follow) in change.names() {
                        let folder = Path::new(OsStr::from_bytes(name)).parent().filter(|_| !follow);
                        mounts.add(folder.map_or(name, |it| it.as_os_str().as_bytes()));
                    }
                }
                Event::Unseen => mounts.add_all(),
                Event::Returned | Event::Ended | Event::Refused(_) => {}
            }
            report(event)
        })
    }
}
