//! Which of the file systems that are mounted below its writable folders a job has used. Another's failure must not stop it.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use rustix::fs::OFlags;

use super::paths::Place;
use super::supervisor::{Event, Report};

/// Among the job's records. It is not synced, so it counts only in its boot.
pub const MOUNTS_FILE: &str = "mounts";

/// The boot's id, the launcher's process id, and the places, if those are known and no command runs.
type Stored = (Vec<u8>, u32, Option<Vec<(u64, OsString)>>);

#[derive(Default)]
struct Uses {
    /// One place on each device.
    places: HashMap<u64, PathBuf>,
    are_unknown: bool,
    /// How many commands have processes, which might outlive this launcher.
    commands: usize,
    record: Option<PathBuf>,
    /// The last launcher has left a record.
    has_earlier: bool,
}

impl Uses {
    /// Tells the next launcher. Without a record, that takes all mounts for used.
    fn store(&self) -> Option<()> {
        let path = self.record.as_ref()?;
        std::fs::remove_file(path).ok();
        let places = self.places.iter().map(|(device, place)| (*device, place.into()));
        let stored: Stored = (crate::boot_id(), std::process::id(), self.are_final().then(|| places.collect()));
        Place::of(path).ok()?.create().ok()?.write_all(&holdfast_format::to_stored(&stored)).ok()
    }

    fn are_final(&self) -> bool {
        !self.are_unknown && self.commands == 0
    }

    /// A launcher that has been replaced may wake.
    fn owns_record(&self) -> bool {
        self.record.as_deref().and_then(load).is_some_and(|(_, owner, _)| owner == std::process::id())
    }
}

fn load(path: &Path) -> Option<Stored> {
    let bytes = super::disk::read(&Place::of(path).ok()?.open_plain(OFlags::RDONLY).ok()?, 0, 1 << 16).ok()?;
    holdfast_format::from_stored::<Stored>(&bytes).ok().filter(|(boot, ..)| *boot == crate::boot_id())
}

/// Counts a command while it lasts.
struct Counted(UsedMounts);

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.update(|uses| uses.commands -= 1);
    }
}

#[derive(Clone, Default)]
pub(super) struct UsedMounts(Arc<Mutex<Uses>>);

impl UsedMounts {
    fn uses(&self) -> MutexGuard<'_, Uses> {
        self.0.lock().expect("a panic aborts")
    }

    fn update(&self, change: impl FnOnce(&mut Uses)) {
        let mut uses = self.uses();
        let state = |uses: &Uses| uses.are_final().then_some(uses.places.len());
        let before = state(&uses);
        change(&mut uses);
        (state(&uses) != before && uses.owns_record()).then(|| uses.store());
    }

    /// Has the uses kept among the job's `records`.
    pub fn keep_in(&self, records: &Path) {
        let (mut uses, path) = (self.uses(), records.join(MOUNTS_FILE));
        let earlier = load(&path).and_then(|(.., places)| places);
        (uses.has_earlier, uses.record) = (earlier.is_some(), Some(path));
        uses.places.extend(earlier.into_iter().flatten().map(|(device, place)| (device, place.into())));
        uses.store();
    }

    /// For a launcher that takes another's place.
    pub fn inherit(&self) {
        self.update(|uses| uses.are_unknown |= !uses.has_earlier);
    }

    pub fn add(&self, name: &[u8]) {
        let path = holdfast_sandbox::resolved(OsStr::from_bytes(name).as_ref());
        let found = path.ancestors().find_map(|it| Some((it.metadata().ok()?.dev(), it.to_owned())));
        // Through a link that leads to nothing yet, a file may be made anywhere.
        path.is_symlink().then(|| self.add_all());
        self.update(|uses| uses.places.extend(found));
    }

    /// For when something has run whose changes this launcher has not seen.
    pub fn add_all(&self) {
        self.update(|uses| uses.are_unknown = true);
    }

    pub fn has(&self, mount: &Path) -> bool {
        let uses = self.uses();
        uses.are_unknown || uses.places.values().any(|place| place.starts_with(mount))
    }

    /// Learns from a command's events, and passes them on to `report`.
    pub fn before(&self, report: Report) -> Report {
        self.update(|uses| uses.commands += 1);
        let counted = Counted(self.clone());
        Arc::new(move |event| {
            let Counted(mounts) = &counted;
            match &event {
                Event::Changes(change, _) => {
                    for (name, follow) in change.names() {
                        let folder = Path::new(OsStr::from_bytes(name)).parent().filter(|_| !follow);
                        mounts.add(folder.map_or(name, |it| it.as_os_str().as_bytes()));
                    }
                }
                Event::Unseen => mounts.add_all(),
                Event::Returned | Event::Ended | Event::Refused(_) | Event::NoRoom(_) => {}
            }
            report(event)
        })
    }
}
