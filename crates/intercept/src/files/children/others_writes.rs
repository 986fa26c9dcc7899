//! Offers the writes that [`super::writes`] leaves out: those of other threads' children, and of files that this machine lacks.
//!
//! A replay does not repeat the order of one thread's messages and another's starts, but it does that of all file calls. So these
//! offers are recorded by their number among those, and a message that must make one records that it does.

use holdfast_files::wire::{frame, script};
use holdfast_rank::{has_more_to_replay, has_started_threads, keyed_outcome, may_be_repeating, recording};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::backlog::{self, News};
use super::destination::Destination;
use super::writes::{HAS_UNFINISHED, OFFERED_MAX};
use super::{Child, with_children};
use crate::files::order::enter_out_of_turn;
use crate::files::{Entered, Files, enter, is_entered, this_thread};

/// The keys of messages' records are above those of all file calls.
const FIRST_KEY: u64 = 1 << 63;

/// Whether a message may have such a record, though the thread that starts the child has yet to come so far.
pub(super) static MAY_BE_AHEAD: AtomicBool = AtomicBool::new(false);

/// For a process that may replay.
pub(crate) fn expect_offers() {
    MAY_BE_AHEAD.store(true, Relaxed);
    holdfast_rank::watch_sends(true);
}

impl Child {
    /// Whether [`super::writes`] attends to it in this thread's calls.
    pub(super) fn is_own(&self) -> bool {
        self.thread == this_thread() && recording()
    }
}

pub(super) fn before_send() {
    if MAY_BE_AHEAD.load(Relaxed) && !may_be_repeating() {
        with_children(|_| MAY_BE_AHEAD.store(false, Relaxed));
    }
    if !has_started_threads() || is_entered() {
        return;
    }
    let live = || {
        let files = (HAS_UNFINISHED.load(Relaxed) && !has_more_to_replay()).then(enter_out_of_turn)??;
        let news = with_children(|children| children.news(|_| true, |child, _| !child.is_own()))?;
        files.unoffered(&news).is_none_or(|it| !it.is_empty()).then(Vec::new)
    };
    let name = BuildHasherDefault::<DefaultHasher>::new().hash_one(holdfast_rank::next_message());
    keyed_outcome(FIRST_KEY + (name >> 2), live).and_then(|_| enter()).map(before_notice);
}

/// For a call that other ranks or processes may notice.
pub(in crate::files) fn before_notice(files: Entered) -> Entered {
    offer(files, true, false)
}

/// For a call that others may notice, or that `has_name`. Only the launcher knows the other names of a file that is not here.
pub(super) fn offer(mut files: Entered, is_noticed: bool, has_name: bool) -> Entered {
    let is_noticed = is_noticed && has_started_threads();
    if !(backlog::IS_ON.load(Relaxed) && (is_noticed || has_name)) {
        return files;
    }
    let is_here = |(path, id): (&[u8], holdfast_files::wire::FileId)| {
        holdfast_rank::marked::stat(path).is_ok_and(|it| it.st_ino == id.inode)
    };
    let is_missing = |it: &Destination| has_name && it.file().is_some_and(|it| !is_here(it));
    let is_due = |child: &Child, it: &Destination| is_noticed && !child.is_own() || is_missing(it);
    let key = files.next_key();
    let live = || {
        let news = with_children(|children| children.news(|it| is_noticed || is_missing(it), is_due))?;
        Some(frame(&files.unoffered(&news).ok_or(news)))
    };
    let Some(record) = keyed_outcome(key, live) else { return files };
    let news: Result<News, News> = script::receive(&record[..]).expect("we made it");
    match news.and_then(|news| files.offer_all(news)) {
        Ok(()) => files,
        Err(news) => backlog::write_ahead(files, news),
    }
}

impl Files {
    /// What is not yet on offer of these bytes. None if they must be written instead.
    fn unoffered(&self, news: &News) -> Option<News> {
        let mut rest = News::new();
        for (name, bytes) in news {
            let offered = Vec::from_iter(self.offered(*name)).concat();
            if bytes.len() > offered.len() {
                rest.push((*name, bytes.strip_prefix(&offered[..]).filter(|_| bytes.len() <= OFFERED_MAX)?.to_vec()));
            }
        }
        Some(rest)
    }

    /// The error has the outputs that must be written instead, each from its first byte on offer.
    pub(super) fn offer_all(&mut self, mut news: News) -> Result<(), News> {
        news.retain_mut(|(name, bytes)| {
            let description = with_children(|children| children.destination(*name)?.description());
            let is_left = description.and_then(|it| self.offer(*name, it, bytes.clone())).is_none();
            is_left.then(|| drop(bytes.splice(..0, self.offered(*name).flatten().copied())));
            is_left
        });
        if news.is_empty() { Ok(()) } else { Err(news) }
    }
}
