//! Which of the file systems that are mounted below its writable folders a job has used. Another's failure must not stop it.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard};

use rustix::fs::OFlags;

use super::background::open_folder;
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
    /// By device, the file systems in use, as opened before the commands and children that have not been synced. A descriptor
    /// that is opened later hears of no failed write that anybody else has been told of.
    roots: HashMap<u64, Arc<File>>,
    opener: Option<Opener>,
}

/// Opens and closes the roots, since the threads that hear of commands' changes may have tables of descriptors of their own.
type Opener = Sender<Box<dyn FnOnce() + Send>>;

fn start_opener() -> Opener {
    let (opener, tasks): (Opener, _) = channel();
    std::thread::Builder::new().spawn(move || tasks.into_iter().for_each(|task| task())).ok();
    opener
}

impl Drop for Uses {
    fn drop(&mut self) {
        let roots = std::mem::take(&mut self.roots);
        if let Some(opener) = &self.opener {
            opener.send(Box::new(move || drop(roots))).ok();
        }
    }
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

    /// Gives its device, and its place there.
    pub fn add(&self, name: &[u8]) -> Option<(u64, PathBuf)> {
        let path = holdfast_sandbox::resolved(OsStr::from_bytes(name).as_ref());
        let found = path.ancestors().find_map(|it| Some((it.metadata().ok()?.dev(), it.to_owned())));
        // Through a link that leads to nothing yet, a file may be made anywhere.
        path.is_symlink().then(|| self.add_all());
        self.update(|uses| uses.places.extend(found.clone()));
        found
    }

    /// Likewise, for a name that another process is about to change.
    fn add_and_open(&self, name: &[u8]) {
        let Some((device, place)) = self.add(name).filter(|(device, _)| !self.uses().roots.contains_key(device)) else {
            return;
        };
        let is_on_it = |path: &&Path| path.metadata().is_ok_and(|it| it.dev() == device);
        let (opener, (done, wait)) = (self.uses().opener.clone(), channel::<()>());
        if let Some((opener, root)) = opener.zip(place.ancestors().take_while(is_on_it).last()) {
            let (own, root) = (self.clone(), root.to_owned());
            let open = move || {
                own.keep_open(open_folder(&root));
                drop(done);
            };
            opener.send(Box::new(open)).ok();
            wait.recv().ok();
        }
    }

    pub fn keep_open(&self, roots: impl IntoIterator<Item = File>) {
        for (device, root) in roots.into_iter().filter_map(|root| Some((root.metadata().ok()?.dev(), root))) {
            self.uses().roots.entry(device).or_insert(root.into());
        }
    }

    pub fn roots(&self) -> HashMap<u64, Arc<File>> {
        self.uses().roots.clone()
    }

    pub fn close_roots(&self) {
        self.uses().roots.clear();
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
        self.uses().opener.get_or_insert_with(start_opener);
        let counted = Counted(self.clone());
        Arc::new(move |event| {
            let Counted(mounts) = &counted;
            match &event {
                Event::Changes(change, _) => {
                    for (name, follow) in change.names() {
                        let folder = Path::new(OsStr::from_bytes(name)).parent().filter(|_| !follow);
                        mounts.add_and_open(folder.map_or(name, |it| it.as_os_str().as_bytes()));
                    }
                }
                Event::Unseen => mounts.add_all(),
                Event::Returned | Event::Ended | Event::Refused(_) | Event::NoRoom(_) | Event::Kills(_) => {}
            }
            report(event)
        })
    }
}
