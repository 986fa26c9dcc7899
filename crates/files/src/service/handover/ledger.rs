//! Tells a successor how far the requests of each doubt have got, so that it need not guess that from files which others may
//! have changed since. The ledger is not synced, so it counts only while boot and mounts last (journal/proof-or-refusal.md).

use std::collections::HashMap;
use std::fs::{File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use rustix::fs::{OFlags, SeekFrom};
use rustix::io::Result;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::entries::{Entries, ROOM};
use super::receipts::{Fence, Receipt, Receipts};
use super::reporter::{Reporter, reported_position};
use super::ticks;
use crate::service::disk;
use crate::service::mounts::Mounts;
use crate::service::paths::{Place, errno};
use crate::service::undo::notes::{all_checked, with_checksum};

/// Among the job's records: for each doubt its hash and its [`Progress`].
pub(super) const LEDGER: &str = "ledger";
/// A launcher makes a change within this time of its doubt, or a successor without the ledger takes it for another program's.
const DOUBT_TIME: Duration = Duration::from_secs(5);

/// Since 1970, by the clock of the job's file system.
pub(in crate::service) type Time = Duration;

fn time(seconds: i64, nanoseconds: i64) -> Time {
    Duration::new(seconds.max(0) as u64, nanoseconds as u32)
}

/// No program can set this time.
pub(super) fn changed(file: &Metadata) -> Time {
    time(file.ctime(), file.ctime_nsec())
}

pub(super) fn hash(seed: u64, value: &impl Serialize) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, &holdfast_format::to_stored(value))
}

/// Equal for as long as the kernel keeps what has been written to `path` and not synced.
fn cache_of(path: &Path) -> u64 {
    hash(0, &(crate::boot_id(), Mounts::identity_at(path), path.metadata().map_or(0, |it| it.ino())))
}

/// Counted in bytes for appends, and else in requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::service) struct Progress {
    pub made: u64,
    /// The next call, which may have been made wholly, in part or not at all.
    pub begun: Option<Begun>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::service) struct Begun {
    pub length: u64,
    pub stage: Stage,
}

/// What is known of a call that has begun.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::service) enum Stage {
    Unknown,
    /// It moves a position, which this reporter can tell, `from` there `to` there.
    Writing {
        reporter: u64,
        from: u64,
        to: u64,
    },
    /// It has written the bytes before this offset, and no others.
    TornAt(u64),
    /// It has failed, and left the file so. It may have written something all the same.
    Failed {
        size: u64,
        changed: Time,
    },
}

impl Begun {
    /// Whether the call has failed, and nobody has changed the file since.
    pub fn is_still(&self, file: &Metadata) -> bool {
        self.stage == Stage::Failed { size: file.len(), changed: changed(file) }
    }
}

impl Progress {
    /// With what a reporter says of the write that was under way.
    fn completed(self, records: &Path) -> Progress {
        let Progress { made, begun: Some(Begun { length, stage: Stage::Writing { reporter, from, to } }) } = self
        else {
            return self;
        };
        let stage = match reported_position(records, reporter) {
            Some(position) if position == from => return Progress { made, begun: None },
            Some(position) if position == to => return Progress { made: made + length, begun: None },
            Some(position) if (from..to).contains(&position) => Stage::TornAt(position),
            _ => Stage::Unknown,
        };
        Progress { made, begun: Some(Begun { length, stage }) }
    }
}

/// What a doubt says of the file or folder that its requests change.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::service) struct Scope {
    inode: u64,
    cache: u64,
    /// A later change is not one of those requests'.
    pub until: Time,
    /// A successor fills this in from the ledger.
    pub progress: Option<Progress>,
}

impl Scope {
    /// None if it is not known, or if what has been made may have been lost since.
    pub fn progress_at(&self, path: &Path) -> Option<Progress> {
        self.progress.filter(|_| self.cache == cache_of(path))
    }

    /// Whether a change at that time may be one of those requests'. No launcher outlives its computer's restart.
    pub fn is_in_time(&self, change: Time) -> bool {
        let uptime = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let boot = now.saturating_sub(time(uptime.tv_sec, uptime.tv_nsec));
        change <= self.until && !(self.until.saturating_sub(DOUBT_TIME)..change).contains(&boot)
    }

    /// Whether that very file has changed since the doubt was recorded.
    pub fn precedes_change(&self, file: &Metadata) -> bool {
        self.is_of(file) && changed(file) > self.until.saturating_sub(DOUBT_TIME)
    }

    pub fn is_of(&self, file: &Metadata) -> bool {
        file.ino() == self.inode
    }

    /// When that file or folder has last changed. A copy has only the time of modification to show for it.
    pub fn last_change(&self, file: &Metadata) -> Time {
        if self.is_of(file) { changed(file) } else { time(file.mtime(), file.mtime_nsec()) }
    }

    /// The same, for a doubt of which so much is known to be `made`.
    pub fn with_made(self, made: Option<u64>) -> Scope {
        Scope { progress: made.map(|made| Progress { made, begun: None }), ..self }
    }
}

/// A doubt's place in the ledger.
#[derive(Clone, Copy)]
pub(in crate::service) struct Slot {
    at: u64,
    key: u64,
    added: Instant,
}

impl Slot {
    /// Whether a change that is made now is well within its doubt's time.
    pub fn is_fresh(&self) -> bool {
        self.added.elapsed() < DOUBT_TIME / 2
    }
}

/// The call that a request is about to make.
pub(in crate::service) struct Call {
    pub slot: Slot,
    pub made: u64,
    pub length: u64,
    pub effect: Effect,
}

pub(in crate::service) enum Effect {
    Write,
    /// It makes, removes or renames a name, and gets a receipt with this key.
    Name(u64),
    /// Like a change of a name, it has none if it fails.
    Other,
}

#[derive(Default)]
pub(in crate::service) struct Ledger {
    records: PathBuf,
    entries: Option<Entries>,
    receipts: Option<Receipts>,
    /// Only with this do other processes vouch for the launcher's calls.
    pub fence: Option<Fence>,
    reporter: Option<Reporter>,
    written: Option<Rc<File>>,
    seed: u64,
    /// Earlier launchers' entries stay until this one's first commit.
    length: u64,
    /// A commit has settled all doubts. It is on record by the time of the next.
    is_spent: bool,
    /// How far the file system's clock is ahead of this computer's.
    ahead: Duration,
    pub call: Option<Call>,
}

impl Ledger {
    pub fn open(records: &Path) -> Ledger {
        let file = Place::of(&records.join(LEDGER)).and_then(|it| it.open_plain(OFlags::RDWR | OFlags::CREATE)).ok();
        let length = file.as_ref().and_then(|it| it.metadata().ok()).map_or(0, |it| it.len());
        Ledger {
            records: records.into(),
            entries: file.map(Entries::new),
            receipts: Receipts::open(records).ok(),
            seed: cache_of(records),
            length: length.next_multiple_of(ROOM as u64),
            ..Ledger::default()
        }
    }

    /// Gives the progress of any doubt, as earlier launchers have left it. That may wait for a reporter.
    pub fn read<D: Serialize>(&self) -> impl Fn(&D) -> Option<Progress> + use<'_, D> {
        let values = self.entries.iter().flat_map(Entries::read).flatten();
        let all = HashMap::<u64, Progress>::from_iter(values.filter_map(|it| all_checked(&it).next()));
        move |doubt| Some(all.get(&hash(self.seed, doubt))?.completed(&self.records))
    }

    pub fn has_receipt(&self, key: u64) -> bool {
        self.receipts.as_ref().is_some_and(|it| it.has(key))
    }

    pub(super) fn now(&self) -> Time {
        (SystemTime::now() + self.ahead).duration_since(UNIX_EPOCH).unwrap_or_default()
    }

    /// For a doubt about `path` that is about to be recorded.
    pub fn scope(&mut self, path: &Path) -> Scope {
        if let Some(time) = self.entries.as_ref().and_then(|it| ticks::stamp(&it.file)) {
            self.ahead = (UNIX_EPOCH + time).duration_since(SystemTime::now()).unwrap_or_default();
        }
        let inode = path.metadata().map_or(0, |it| it.ino());
        Scope { inode, cache: cache_of(path), until: self.now() + DOUBT_TIME, progress: None }
    }

    /// As [`ticks::outlast`].
    pub(super) fn outlast(&self, time: Time, folder: &Path) {
        self.entries.iter().for_each(|it| ticks::outlast(time, folder, &it.file));
    }

    /// For before `doubt` is recorded. That takes a sync, so many a kill falls there.
    pub fn add(&mut self, doubt: &impl Serialize) -> io::Result<Slot> {
        if std::mem::take(&mut self.is_spent) {
            self.entries.iter().try_for_each(|it| it.file.set_len(0))?;
            self.length = 0;
        }
        let slot = Slot { at: self.length, key: hash(self.seed, doubt), added: Instant::now() };
        self.length += ROOM as u64;
        let value = with_checksum(&(slot.key, Progress::default()));
        self.entries.iter_mut().try_for_each(|it| it.write(slot.at, &value)).map(|()| slot)
    }

    /// The request must wait if this fails, since the ledger would deny that it has begun.
    pub fn note(&mut self, slot: Slot, progress: Progress) -> io::Result<()> {
        self.entries.iter_mut().try_for_each(|it| it.update(slot.at, &with_checksum(&(slot.key, progress))))
    }

    fn note_stage(&mut self, call: &Call, stage: Stage) -> Result<()> {
        self.note(call.slot, Progress { made: call.made, begun: Some(Begun { length: call.length, stage }) })
            .map_err(errno)
    }

    /// If the ledger cannot take this, the call stays in doubt.
    fn note_end(&mut self, call: &Call, is_made: bool) {
        self.note(call.slot, Progress { made: call.made + if is_made { call.length } else { 0 }, begun: None }).ok();
    }

    /// For right before the expected call, unless that is a write. Fails like [`Self::note`].
    pub fn begin_call(&mut self) -> Result<Option<Receipt>> {
        let Some(call) = self.call.take_if(|it| !matches!(it.effect, Effect::Write)) else { return Ok(None) };
        self.note_stage(&call, Stage::Unknown)?;
        let Effect::Name(key) = self.call.insert(call).effect else { return Ok(None) };
        Ok(self.receipts.as_ref().map(|it| it.prepare(key, self.fence)))
    }

    /// For right after it, with what [`Self::begin_call`] has given.
    pub fn end_call(&mut self, is_made: bool, receipt: Option<Receipt>, syncs: bool) {
        let Some(call) = self.call.take().filter(|it| !matches!(it.effect, Effect::Write)) else { return };
        self.note_end(&call, is_made);
        if let Some(mut receipt) = receipt.filter(|_| is_made) {
            receipt.give();
            self.receipts.iter().filter(|_| syncs).for_each(Receipts::sync);
        }
    }

    /// Makes the expected call, which writes by position.
    pub fn write_at(&mut self, mut file: &File, offset: u64, bytes: &[u8]) -> Result<()> {
        if self.call.is_none() {
            return disk::write(file, Some(offset), bytes);
        }
        self.follow_write(file, SeekFrom::Start(offset), bytes.len(), move || file.write_all(bytes).map_err(errno))
    }

    /// Makes the expected call, which is a `write` of so many bytes that moves the position of `file` from that `place` on.
    pub fn follow_write<T>(
        &mut self,
        file: &File,
        place: SeekFrom,
        count: usize,
        write: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let Some(call) = self.call.take() else { return write() };
        let from = rustix::fs::seek(file, place)?;
        if self.reporter.is_none() && self.fence.is_some() {
            self.reporter = Reporter::start(&self.records).ok();
        }
        let reporter = self.reporter.as_mut().and_then(|it| it.show(file).ok().map(|()| it.id));
        let writing = |reporter| Stage::Writing { reporter, from, to: from + count as u64 };
        self.note_stage(&call, reporter.map_or(Stage::Unknown, writing))?;
        let outcome = write();
        match outcome.is_err().then(|| file.metadata()) {
            None => self.note_end(&call, true),
            Some(Ok(left)) => _ = self.note_stage(&call, Stage::Failed { size: left.len(), changed: changed(&left) }),
            // The storage is lost, as in a power cut.
            Some(Err(_)) => _ = self.entries.as_mut().map(|it| it.write(call.slot.at, &[])),
        }
        outcome
    }

    /// For before a write to `file`. The reporter knows that by its descriptor's number, which no other file may get meanwhile.
    pub fn begin_writes(&mut self, file: &Rc<File>) {
        if !self.written.as_ref().is_some_and(|last| Rc::ptr_eq(last, file)) {
            self.end_writes();
            self.written = Some(file.clone());
        }
    }

    /// For before anything but a write.
    pub fn end_writes(&mut self) {
        self.reporter.iter_mut().for_each(Reporter::withdraw);
        self.written = None;
    }

    pub fn commit(&mut self) {
        self.is_spent = true;
    }

    /// For a failed sync, which may have lost whatever has been made.
    pub fn void(&mut self) {
        self.entries.take().map(|it| it.file.set_len(0));
    }
}
