//! A running child's writes, before the calls that [`super::writes`] leaves out: other threads', and those under another name.
//!
//! Such a call writes a copy of what has come so far, and records those bytes by its own number. So a replay waits for no
//! child, and the child's own thread makes the same calls as ever. It only leaves out what has been written.

use holdfast_files::wire::{FileId, frame, script};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::destination::Destination;
use super::monitor::Monitor;
use super::offers::Name;
use super::{Child, Children, with_children};
use crate::files::decode::Call;
use crate::files::descriptors::Operation;
use crate::files::order::enter_out_of_turn;
use crate::files::places::tidy;
use crate::files::{Entered, Files};

/// The keys of these records are above those of all starts.
const FIRST_KEY: u64 = 1 << 62;

/// Whether any child has had a job file to write. Calls are numbered from then on.
pub(super) static IS_ON: AtomicBool = AtomicBool::new(false);

/// Bytes, by the output that they are from.
pub(super) type News = Vec<(Name, Vec<u8>)>;
pub(super) type Backlogs = BTreeMap<Name, Backlog>;

/// Both begin where the child's own thread has left off.
pub(super) struct Backlog {
    destination: Destination,
    /// What that thread has taken from the monitor, while it waits for the files.
    taken: Vec<u8>,
    /// What other calls have written already.
    written: Vec<u8>,
}

impl Child {
    /// None unless that destination is a job file.
    pub(super) fn name_of(&self, index: usize) -> Option<Name> {
        let id = |index: usize| self.destinations[index].file().map(|(_, id)| id);
        Some((self.key, id(index)?, (0..index).filter(|other| id(*other) == id(index)).count()))
    }
}

/// Writes what children have gathered for the file that this call is about.
#[inline]
pub(in crate::files) fn catch_up(mut files: Entered, call: &Call) -> Entered {
    let file = (IS_ON.load(Relaxed) && files.is_in_order).then(|| files.file_of(call)).flatten();
    let Some((path, id)) = file.filter(|_| !matches!(call, Call::OnDescriptor(_, Operation::Close))) else {
        return files;
    };
    let live = || with_children(|children| children.news_for(&path, id)).map(|news| frame(&news));
    if let Some(record) = holdfast_rank::keyed_outcome(files.next_key(), live) {
        files = write_ahead(files, script::receive(&record[..]).expect("we made it"));
    }
    files = super::others_writes::offer(files, super::writes::is_noticed(call), matches!(call, Call::OnName(..)));
    // What has come meanwhile may be on offer at the very position that the call is about to use.
    let mut withdrawn = News::new();
    id.map(|id| files.end_offers(id, &mut withdrawn));
    if withdrawn.is_empty() { files } else { write_ahead(files, withdrawn) }
}

/// Writes bytes that their child's own thread will leave out.
pub(super) fn write_ahead(mut files: Entered, mut news: News) -> Entered {
    let mut withdrawn = News::new();
    for file in BTreeSet::from_iter(news.iter().map(|(name, _)| name.1)) {
        for (name, length) in files.end_offers(file, &mut withdrawn) {
            drop_written(&mut news, name, length);
        }
    }
    for (name, bytes) in news.into_iter().filter(|(_, bytes)| !bytes.is_empty()) {
        drop_written(&mut withdrawn, name, bytes.len());
        let destination = with_children(|children| {
            let backlog = children.backlog(name)?;
            backlog.written.extend(&bytes);
            Some(backlog.destination.clone())
        });
        if destination.as_ref().is_none_or(|it| it.write_file(&mut files, &bytes).is_err()) {
            drop(files);
            destination.unwrap_or_else(|| diverged()).give_up();
        }
    }
    offer_again(files, withdrawn)
}

fn drop_written(withdrawn: &mut News, name: Name, length: usize) {
    withdrawn.iter_mut().filter(|it| it.0 == name).for_each(|(_, bytes)| _ = bytes.drain(..length.min(bytes.len())));
    withdrawn.retain(|(_, bytes)| !bytes.is_empty());
}

/// For the offers that a write to their file has displaced. Another rank may have been told of them.
fn offer_again(mut files: Entered, withdrawn: News) -> Entered {
    match files.offer_all(withdrawn) {
        Ok(()) => files,
        Err(news) => write_ahead(files, news),
    }
}

/// For the child's own thread, with the next of its bytes. Unless the child `may_go_on`, they are all that it has.
pub(super) fn write(name: Option<Name>, destination: &Destination, bytes: &[u8], may_go_on: bool) {
    // A child that runs again may have written nothing where its first run's bytes are on offer.
    if bytes.is_empty()
        && name.is_none_or(|name| enter_out_of_turn().is_none_or(|it| it.offered(name).next().is_none()))
    {
        return;
    }
    let Some(name) = name else { return destination.write(bytes) };
    if crate::files::joining::has_resigned() {
        return crate::files::joining::append(name.1, bytes).unwrap_or_else(|_| destination.give_up());
    }
    let Some(mut files) = destination.enter(Some(bytes)) else { return };
    destination.check_unread();
    let mut withdrawn = News::new();
    files.end_offers(name.1, &mut withdrawn);
    let rest = with_children(|children| {
        let Some(mut backlog) = children.backlogs.remove(&name) else { return Some(Cow::from(bytes)) };
        // Another thread may have collected the child meanwhile, and come first with later bytes.
        let is_noted = backlog.taken.len() >= bytes.len();
        let next = if is_noted { backlog.taken.drain(..bytes.len()).collect() } else { Cow::from(bytes) };
        let length = backlog.written.len().min(next.len());
        let is_same = backlog.written.drain(..length).as_slice() == &next[..length];
        let is_spent = backlog.written.is_empty() && backlog.taken.is_empty();
        children.backlogs.extend((!is_spent).then_some((name, backlog)));
        is_same.then(|| if length == 0 { next } else { next[length..].to_vec().into() })
    });
    drop_written(&mut withdrawn, name, rest.as_ref().map_or(0, |it| it.len()));
    // A second run may have written less than is on offer from the first.
    withdrawn.retain(|it| may_go_on || it.0 != name);
    let written = rest.map(|rest| if rest.is_empty() { Ok(()) } else { destination.write_file(&mut files, &rest) });
    drop(offer_again(files, withdrawn));
    written.unwrap_or_else(|| diverged()).unwrap_or_else(|_| destination.give_up());
}

/// For the exit, when all output has been passed on but what other threads have taken.
pub(super) fn check_none_left() {
    if with_children(|children| children.backlogs.values().any(|it| it.written.len() > it.taken.len())) {
        diverged();
    }
}

fn diverged() -> ! {
    holdfast_rank::diverge("its child process writes other bytes to a file")
}

impl Files {
    /// That of the next record which is found by its number among file calls.
    pub(super) fn next_key(&mut self) -> u64 {
        self.numbered_calls += 1;
        FIRST_KEY + self.numbered_calls
    }

    /// Withdraws those for this file. Gives the length of each that has been written, and adds the others to `withdrawn`.
    pub(super) fn end_offers(&mut self, file: FileId, withdrawn: &mut News) -> Vec<(Name, usize)> {
        let note = |(name, bytes): (Name, Vec<u8>)| {
            with_children(|children| children.backlog(name).into_iter().for_each(|it| it.written.extend(&bytes)));
            (name, bytes.len())
        };
        self.withdraw(file, withdrawn).into_iter().map(note).collect()
    }

    /// The job file that a call is about: its path, and its identity if it is open.
    pub(super) fn file_of(&self, call: &Call) -> Option<(Vec<u8>, Option<FileId>)> {
        match call {
            Call::OnDescriptor(descriptor, _) | Call::Lock(descriptor, _) => {
                Some((self.path_of(*descriptor)?, self.handle_of(*descriptor).map(|it| self.client.id_of(it))))
            }
            Call::OnName(name, _) => Some((self.job_path(*name).ok()?, None)),
            _ => None,
        }
    }
}

impl Children {
    pub(super) fn destination(&self, name: Name) -> Option<&Destination> {
        self.backlogs.get(&name).map(|it| &it.destination).or_else(|| {
            let child = self.all.iter().find(|child| child.key == name.0)?;
            child.destinations.get((0..child.destinations.len()).find(|index| child.name_of(*index) == Some(name))?)
        })
    }

    fn backlog(&mut self, name: Name) -> Option<&mut Backlog> {
        if !self.backlogs.contains_key(&name) {
            let destination = self.destination(name)?.clone();
            self.backlogs.insert(name, Backlog { destination, taken: Vec::new(), written: Vec::new() });
        }
        self.backlogs.get_mut(&name)
    }

    /// What has been written of the bytes that the monitor still has. None while earlier ones are on their way.
    pub(super) fn written_ahead(&self, name: Name) -> Option<&[u8]> {
        self.backlogs.get(&name).map_or(Some(&[]), |it| it.written.get(it.taken.len()..))
    }

    /// Keeps bytes that are on their way to [`write`] within other threads' reach.
    pub(super) fn note_taken(&mut self, name: Option<Name>, bytes: &[u8]) {
        if let Some(name) = name.filter(|_| !bytes.is_empty() && holdfast_rank::has_started_threads()) {
            self.backlog(name).into_iter().for_each(|it| it.taken.extend(bytes));
        }
    }

    /// What has come for this file, and is not yet written. None if nothing can have.
    fn news_for(&mut self, path: &[u8], id: Option<FileId>) -> Option<News> {
        let is_same =
            |it: &Destination| it.file().is_some_and(|(own, own_id)| id == Some(own_id) || tidy(own) == tidy(path));
        // Children need a shared file system, so this machine knows a file's other names.
        let inode = |path: &[u8]| holdfast_rank::marked::stat(path).ok().map(|it| (it.st_dev, it.st_ino));
        let named = std::cell::LazyCell::new(|| id.is_none().then(|| inode(path)).flatten());
        let is_wanted =
            |it: &Destination| is_same(it) || it.file().is_some_and(|(own, _)| named.is_some() && inode(own) == *named);
        self.news(is_wanted, |child, it| !(child.is_own() && is_same(it)) && is_wanted(it))
    }

    /// Likewise for the bytes that a thread has taken, if their file `is_wanted`, and for each output of a monitor's that `is_due`.
    pub(super) fn news(
        &mut self,
        is_wanted: impl Fn(&Destination) -> bool,
        is_due: impl Fn(&Child, &Destination) -> bool,
    ) -> Option<News> {
        let waiting = self.backlogs.iter().filter(|(_, it)| is_wanted(&it.destination));
        let rest = |it: &Backlog| it.taken.get(it.written.len()..).unwrap_or_default().to_vec();
        let mut news = BTreeMap::from_iter(waiting.map(|(name, it)| (*name, rest(it))));
        for child in &mut self.all {
            for index in 0..child.destinations.len() {
                let is_busy = child.monitor.as_ref().is_some_and(|it| it.may_have(index));
                let destination = &child.destinations[index];
                let is_due = is_busy && is_due(child, destination);
                if let Some((name, monitor)) =
                    is_due.then(|| child.name_of(index)).flatten().zip(child.monitor.as_mut())
                {
                    Monitor::empty_pipes([&mut *monitor]);
                    let from = self.backlogs.get(&name).map_or(0, |it| it.written.len().saturating_sub(it.taken.len()));
                    news.entry(name).or_default().extend(monitor.copy(index, from));
                }
            }
        }
        (!news.is_empty()).then(|| news.into_iter().collect())
    }
}
