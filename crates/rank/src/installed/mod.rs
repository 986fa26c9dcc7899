//! Installed files, such as Python's modules, are read on the rank's own machine. A rank and its children must see one
//! installation all the same, wherever it goes (journal/bugs/r12-replay-unchecked-on-disk.md).
//!
//! The rank remembers what each look at an installed name has shown. A new process holds that against its machine before it goes
//! on, and leaves if a file there is another. The version that the last machine had at the snapshot will do too, since the rank
//! would have gone on with that. A name that only one of the two machines has is harmless until it is used.
//! So is another version of a file among a machine's [`CACHES`], until any of those is used.
//!
//! Some looks leave a [`Record`], for those since the last snapshot. Nothing depends on their order, since what Python opens
//! varies with the bytecode that a machine has cached.
//!
//! A file that a rank first opens away from its first machine is compared with other machines' by its agent. A rank that
//! cannot go on where it is records why, and dies. It is then restored only where that reason does not hold.

mod attributes;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use holdfast_shm::{Note, OutcomeHeader};
use serde::{Deserialize, Serialize};

use crate::link::Link;
use crate::runtime::{Runtime, is_held_here, recording, under_agent, visit, visit_if_free};
pub use attributes::Attributes;
use attributes::{ANY_DIFFER, Name, Shown};
pub use versions::Look;
use versions::{Stamp, Version, identify, is_long, names, stamp};

/// The kind of such a record. It takes no index.
pub(crate) const INSTALLED: u8 = 251;
/// Each machine fills this by itself, as the modules of its name services do.
const CACHES: &[u8] = b"/var/cache/";
const LOOK_EVERY: Duration = Duration::from_micros(200);

/// A path, and how it was used.
type Key = (Vec<u8>, Look);

#[derive(Serialize, Deserialize)]
enum Record {
    /// A replay must find this.
    Needed(Key, Version),
    /// A replay remembers this, as if its image had it.
    Seen(Key, Version),
    /// The job's other machines had another version of this file.
    Disputed(Vec<u8>),
    /// A replay is shown these.
    Shown(Name, Attributes),
}

#[derive(Serialize, Deserialize)]
struct Versions {
    first: Version,
    latest: Version,
    /// When the latest was read.
    stamp: Stamp,
}

/// It is apart from the runtime, so that a thread without MPI need not wait for one that is in a call. Whoever has it enters
/// the runtime no more.
static SEEN: Mutex<Seen> = Mutex::new(Seen {
    is_kept: false,
    looks: BTreeMap::new(),
    unlike: BTreeMap::new(),
    other_cache: None,
    recorded: BTreeSet::new(),
    shown: Shown::NONE,
    deferred: None,
});

pub(crate) struct Seen {
    /// The rank can be restored.
    is_kept: bool,
    looks: BTreeMap<Key, Versions>,
    /// The names that only this machine or only an earlier one has, with whether the rank knows them to exist.
    unlike: BTreeMap<PathBuf, bool>,
    /// A look among the [`CACHES`] that would show something else on this machine.
    other_cache: Option<Key>,
    /// The files that have a [`Record::Needed`] since the last snapshot.
    recorded: BTreeSet<Vec<u8>>,
    shown: Shown,
    /// The uses amid a snapshot, after which the rank may be on another machine.
    deferred: Option<Vec<(Vec<u8>, Use)>>,
}

pub(crate) fn seen() -> MutexGuard<'static, Seen> {
    SEEN.lock().expect("a panic aborts")
}

fn as_path(path: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(path))
}

/// Whether a difference in what this look shows can wait for a later use. The bytes of such a file that is open are in the image.
fn is_cached((path, look): &Key) -> bool {
    path.starts_with(CACHES) && matches!(look, Look::Contents | Look::Status)
}

impl Seen {
    /// Catches up with the uses that were deferred. The next ones are if the rank `is_amid_snapshot`.
    pub fn defer(&mut self, runtime: &mut Runtime, is_amid_snapshot: bool) {
        for (path, how) in std::mem::replace(&mut self.deferred, is_amid_snapshot.then(Vec::new)).unwrap_or_default() {
            self.contradicted(&path, how.look == Look::Listing).inspect(|needed| leave(runtime, needed));
            self.refresh(&(path.clone(), how.look), || identify(how.look, &path));
            self.note_attributes(&path, how);
        }
    }

    /// Takes note of upgrades on this machine. From now on a long file's bytes may be in an image, so all of them count.
    pub fn before_snapshot(&mut self, link: &mut Link) {
        self.recorded.clear();
        self.shown.before_snapshot();
        let long = self.looks.iter().filter(|((_, look), versions)| *look == Look::Contents && is_long(versions.stamp));
        let long = long.map(|((path, _), _)| (path.clone(), Look::Whole));
        for key in Vec::from_iter(self.looks.keys().filter(|key| key.1 != Look::Code).cloned().chain(long)) {
            self.refresh(&key, || version_here(link, &key));
        }
    }

    /// Returns the records for those that are new. A child is shown its machine's.
    fn note_attributes(&mut self, path: &[u8], how: Use) -> Vec<Record> {
        let is_link = || crate::marked::readlink(path).is_ok();
        let ways = [false, true]
            .into_iter()
            .filter(|follow| !how.is_childs && how.look != Look::Code && (!follow || is_link()));
        let names = ways.map(|follow| (path.to_vec(), follow));
        names.filter_map(|name| self.shown.look(&name).map(|shown| Record::Shown(name, shown))).collect()
    }

    /// Looks again, unless nothing can have changed. True if this shows anything new.
    fn refresh(&mut self, key: &Key, identify: impl FnOnce() -> Version) -> bool {
        // That is another machine's doing, and no upgrade.
        if self.looks.contains_key(key) && self.contradicted(&key.0, key.1 == Look::Listing).is_some() {
            return false;
        }
        let stamp = stamp(key.1, &key.0);
        self.looks.get(key).is_none_or(|it| it.stamp != stamp) && self.remember(key.clone(), identify(), stamp)
    }

    fn remember(&mut self, key: Key, latest: Version, stamp: Stamp) -> bool {
        let earlier = self.looks.remove(&key);
        let is_new = earlier.as_ref().is_none_or(|it| it.latest != latest);
        let first = earlier.and_then(|it| it.first).or_else(|| latest.clone());
        self.looks.insert(key, Versions { first, latest, stamp });
        is_new
    }

    /// What the rank needs of a machine, if here this path, or else its `entries`, would not exist as the rank has seen.
    fn contradicted(&self, path: &[u8], entries: bool) -> Option<Record> {
        if let Some(key) = self.other_cache.as_ref().filter(|_| path.starts_with(CACHES)) {
            return Some(Record::Needed(key.clone(), self.looks[key].latest.clone()));
        }
        let path = as_path(path);
        let within = entries.then(|| self.unlike.iter().filter(|(name, _)| name.parent() == Some(path)));
        let above = path.ancestors().filter_map(|it| self.unlike.get_key_value(it));
        let differs = |(name, exists): &(&PathBuf, &bool)| crate::marked::lstat(*name).is_ok() != **exists;
        let (name, exists) = above.chain(within.into_iter().flatten()).find(differs)?;
        Some(Record::Needed((name.as_os_str().as_bytes().into(), Look::Presence), exists.then(Vec::new)))
    }

    /// Why a new process cannot go on on this machine, if so.
    pub fn find_difference(&mut self, link: &mut Link) -> Option<String> {
        self.is_kept = link.ticket.journal.is_some();
        let (rank, mut read_again, mut disputed) = (link.ticket.rank, BTreeSet::new(), Vec::new());
        let reason = |path: &[u8]| format!("its {} is not the one that rank {rank} has read", as_path(path).display());
        for record in records(link) {
            match record {
                Record::Needed((path, Look::Presence), version) if identify(Look::Presence, &path) != version => {
                    let how = if version.is_some() { "it is missing" } else { "there was none" };
                    return Some(format!("{}: {how}", reason(&path)));
                }
                Record::Needed((_, Look::Presence), _) => {}
                Record::Needed((path, look), version) => {
                    let (copy, stamp) =
                        (link.ticket.staged.join(as_path(&path).file_name().unwrap_or_default()), stamp(look, &path));
                    if ![&path, copy.as_os_str().as_bytes()].into_iter().any(|path| identify(look, path) == version) {
                        return Some(reason(&path));
                    }
                    read_again.insert(path.clone());
                    self.remember((path, look), version, stamp);
                }
                Record::Seen(key, version) => _ = self.remember(key, version, Some(Default::default())),
                Record::Disputed(path) => disputed.push(path),
                Record::Shown(name, shown) => _ = self.shown.remember(name, shown),
            }
        }
        self.shown.arrive();
        self.find_other_file(link, &read_again).map(|path| reason(&path)).or_else(|| {
            let path = as_path(disputed.iter().find(|path| is_disputed(link, path))?).display();
            Some(format!("its {path}, which rank {rank} needs, differs from that of the job's other machines"))
        })
    }

    /// Also finds the names that are `unlike`. Files that were `read_again` have been compared as they then were.
    fn find_other_file(&mut self, link: &mut Link, read_again: &BTreeSet<Vec<u8>>) -> Option<Vec<u8>> {
        self.unlike.clear();
        self.other_cache = None;
        for (key @ (path, look), versions) in self.looks.iter_mut().filter(|(key, _)| key.1 != Look::Code) {
            let stamp = stamp(*look, path);
            if stamp == versions.stamp || *look != Look::Whole && read_again.contains(path) {
                continue;
            }
            match (version_here(link, key), &versions.latest) {
                (here, latest) if here == *latest => versions.stamp = stamp,
                (Some(here), Some(latest)) if *look == Look::Listing => {
                    let (here, seen) = (names(&here), names(latest));
                    let entry = |name: &&[u8]| (as_path(path).join(as_path(name)), seen.contains(name));
                    self.unlike.extend(here.symmetric_difference(&seen).map(entry));
                }
                (here @ Some(_), _) if here == versions.first => {}
                (Some(_), Some(_)) if is_cached(key) => self.other_cache = Some(key.clone()),
                (Some(_), Some(_)) => return Some(path.clone()),
                (_, latest) => _ = self.unlike.insert(as_path(path).into(), latest.is_some()),
            }
        }
        None
    }

    /// For the next process that has the rank's place.
    pub fn bequeath(&self) -> Vec<u8> {
        postcard::to_extend(&(self.is_kept, &self.looks, &self.shown), Vec::new()).expect("it is plain data")
    }

    pub fn inherit(&mut self, bytes: &[u8]) {
        (self.is_kept, self.looks, self.shown) = postcard::from_bytes(bytes).expect("the last process has written it");
        self.shown.announce();
    }
}

/// Those that a new process is to replay.
fn records(Link { arena, ticket, .. }: &Link) -> Vec<Record> {
    let (mut replay, mut records) = (ticket.replay, Vec::new());
    while replay.available(arena) > 0 {
        let header = OutcomeHeader::read(&mut replay, arena);
        if header.kind == INSTALLED {
            let bytes = replay.read_to_vec(arena, header.length as usize);
            records.push(postcard::from_bytes(&bytes).expect("it was recorded so"));
        } else {
            replay = replay.at(arena, replay.offset + u64::from(header.length));
        }
    }
    records
}

fn ask_agent(link: &mut Link, question: &Note) -> u64 {
    link.note(question);
    loop {
        match link.process_slot().comparison.take() {
            Some(answer) => return answer,
            None => std::thread::sleep(LOOK_EVERY),
        }
    }
}

fn version_here(link: &mut Link, (path, look): &Key) -> Version {
    let mut sum = || ask_agent(link, &Note::Sum(as_path(path).into())).to_le_bytes().into();
    identify(*look, path).map(|details| if *look == Look::Whole { sum() } else { details })
}

/// Whether the rank has come from elsewhere, and the job's other machines have another version of this file.
fn is_disputed(link: &mut Link, path: &[u8]) -> bool {
    link.process_slot().comparison.is_needed.load(SeqCst) && ask_agent(link, &Note::Compare(as_path(path).into())) == 0
}

fn append(runtime: &mut Runtime, record: &Record) {
    runtime.append(INSTALLED, &postcard::to_extend(record, Vec::new()).expect("it is plain data"));
}

fn leave(runtime: &mut Runtime, why: &Record) {
    append(runtime, why);
    rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL).expect("it is its own");
}

/// Whether the caller is the program, and may have to be shown a file [`as_first_seen`].
#[inline]
pub fn has_other_attributes() -> bool {
    ANY_DIFFER.load(SeqCst) && under_agent() && !is_held_here()
}

/// What the rank is shown of the file that has these attributes `here`.
pub fn as_first_seen(here: Attributes) -> Attributes {
    seen().shown.of(here)
}

/// How an installed name is used.
#[derive(Clone, Copy)]
pub struct Use {
    /// What it shows.
    pub look: Look,
    /// A replay may not run the child again.
    pub is_childs: bool,
}

/// The program uses the installed name at this absolute path.
pub fn note_installed(path: &[u8], how @ Use { look, is_childs }: Use) {
    if !under_agent() || is_held_here() && !is_childs {
        return;
    }
    let runtime = if recording() || is_childs && !is_held_here() { Some(visit()) } else { visit_if_free() };
    let (mut seen, key) = (seen(), (path.to_vec(), look));
    if !seen.is_kept {
        return;
    } else if let Some(deferred) = &mut seen.deferred {
        return deferred.push((key.0, how));
    } else if let Some(needed) = seen.contradicted(path, look == Look::Listing) {
        drop(seen);
        return leave(&mut runtime.unwrap_or_else(visit), &needed);
    }
    let is_first = !seen.looks.contains_key(&key);
    let is_new = seen.refresh(&key, || identify(look, path));
    let shown = seen.note_attributes(path, how);
    let (Some(mut runtime), version) = (runtime, seen.looks[&key].latest.clone()) else { return };
    let is_read = matches!(look, Look::Contents | Look::Code) && !is_childs;
    if !is_childs && runtime.has_more_to_replay() {
        return;
    } else if is_read && is_first && !is_cached(&key) && is_disputed(&mut runtime.link, path) {
        return leave(&mut runtime, &Record::Disputed(key.0));
    }
    shown.iter().for_each(|record| append(&mut runtime, record));
    // A replay may read its own machine's cache, unless that contradicts an earlier look. What it makes of that is compared.
    if is_read && !is_cached(&key) && version.is_some() && seen.recorded.insert(path.into()) {
        append(&mut runtime, &Record::Needed(key, version));
    } else if is_new && (is_childs || !is_first) {
        append(&mut runtime, &Record::Seen(key, version));
    }
}
