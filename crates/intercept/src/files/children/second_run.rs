//! A lent file of children that run again, which may have their first run's bytes.
//!
//! They write over those, so no reader ever finds the file shorter, and what they have written is compared with what was there.
//! They get a stand-in if that run has ended, or if they append, since others' bytes may then lie in between.
//! `journal/lent-files.md` has the reasons.

use holdfast_files::wire::supervisor::{DIFFERS, Difference, LEND, WAS_SOUGHT, WITHHOLD};
use holdfast_files::wire::{FileId, Handle, frame, script};
use holdfast_rank::{has_more_to_replay, keyed_outcome, marked};
use rustix::fs::{MemfdFlags, Mode, OFlags};
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};

use super::inheritance::COPY_MAX;
use super::loans::size_of;
use super::monitor::pause;
use super::{set_aside, starts, with_children};
use crate::files::names::shown;
use crate::files::write_all;
use crate::random::mix;
use crate::supervisor::request;

const TOO_LATE: &str = "cannot let others see at once what it appends to";
const OTHER_BYTES: &str = "has not repeated the bytes that it wrote at first to";

/// What is known of it.
#[derive(Clone, Copy, Default)]
pub(super) struct FirstRun {
    pub rank: u32,
    /// In nanoseconds of the Unix epoch.
    pub start: u64,
    /// The rank has used no file since.
    pub is_last_act: bool,
    /// It went on until the rank had no child left.
    pub is_done: bool,
    /// As on a machine that is cut off, and with this very file.
    pub may_live: bool,
    pub has_other_writer: bool,
    /// The file's size before it.
    pub old_size: u64,
}

pub(super) struct SecondRun {
    first_run: FirstRun,
    name: (FileId, Handle),
    path: Vec<u8>,
    appends: bool,
    /// Where the first run began, and the file's size after it.
    first: Range<u64>,
    /// What the file had there, as far as that is known.
    bytes: Vec<u8>,
    /// The children's position up to which they are compared.
    compared: u64,
    /// With a stand-in: how many of `bytes` were the rank's own, how many the children have repeated, and the real file if it is here.
    stand_in: Option<(u64, usize, Option<OwnedFd>)>,
    /// Its bytes have taken the place of the first run's.
    is_anew: bool,
}

/// Nothing if it cannot be read.
fn read(file: &OwnedFd, range: Range<u64>) -> Vec<u8> {
    let mut bytes = vec![0; range.end.saturating_sub(range.start).min(COPY_MAX) as usize];
    let readable = holdfast_rank::open(format!("/proc/self/fd/{}", file.as_raw_fd()), OFlags::CLOEXEC, Mode::empty());
    let length = readable.and_then(|it| marked::pread(&it, &mut bytes[..], range.start));
    bytes.truncate(length.unwrap_or(0));
    bytes
}

/// Whether a first run that has ended wrote all of `new` too. Children that ran at once may have taken other turns.
fn has_all(old: &[u8], new: &[u8]) -> bool {
    if old.starts_with(new) {
        return true;
    }
    let [old_lines, new_lines] = [old, new].map(|bytes| {
        let mut lines = Vec::from_iter(bytes.split_inclusive(|byte| *byte == b'\n'));
        lines.sort_unstable();
        lines
    });
    let mut rest = old_lines.iter();
    new_lines.iter().all(|line| rest.any(|it| it == line))
}

fn inode_of(file: &OwnedFd) -> u64 {
    rustix::fs::fstat(file).map_or(0, |it| it.st_ino)
}

fn has_running_child() -> bool {
    starts::has_left_running(&with_children(|all| {
        Vec::from_iter(all.all.iter().flat_map(|it| &it.monitor).map(|it| it.pid))
    }))
}

impl SecondRun {
    pub fn new(
        first_run: FirstRun,
        name: (FileId, Handle),
        path: &[u8],
        appends: bool,
        start: u64,
        position: u64,
    ) -> Self {
        let (path, first, bytes) = (path.to_vec(), start..start, Vec::new());
        SecondRun { first_run, name, path, appends, first, bytes, compared: position, stand_in: None, is_anew: false }
    }

    /// Gives what the children get for the `real` file. The record of this `key` tells a third run whether the second has changed that.
    pub fn begin(&mut self, real: Option<OwnedFd>, key: u64) -> OwnedFd {
        if let Some(real) = &real {
            self.first.end = size_of(real);
            self.bytes = read(real, self.first.clone());
            let record = keyed_outcome(key, || Some(frame(&(self.bytes.len(), mix(&self.bytes[..])))));
            let (length, sum): (usize, u64) = script::receive(&record.unwrap_or_default()[..]).expect("we made it");
            (self.bytes.get(..length).map(mix) != Some(sum)).then(|| self.bytes.clear());
        }
        match real {
            Some(real) if !self.first_run.is_done && (!self.appends || self.first.is_empty()) => real,
            real => {
                let is_known = self.first.start + self.bytes.len() as u64 == self.first.end;
                self.compared = 0;
                real.as_ref().map(|real| request(WITHHOLD, inode_of(real)));
                self.stand_in = Some((0, 0, real.filter(|_| is_known)));
                let file = rustix::fs::memfd_create(c"repeated", MemfdFlags::CLOEXEC);
                // It lacks the file's bytes, so a read must not succeed.
                let flags = OFlags::WRONLY | OFlags::APPEND | OFlags::CLOEXEC;
                let reopen = |it: OwnedFd| {
                    holdfast_rank::open(format!("/proc/self/fd/{}", it.as_raw_fd()), flags, Mode::empty())
                };
                let file = file.and_then(reopen).and_then(set_aside);
                file.unwrap_or_else(|_| self.stop("gets no descriptor for"))
            }
        }
    }

    pub fn has_stand_in(&self) -> bool {
        self.stand_in.is_some()
    }

    fn explain(&self, problem: &str) -> String {
        format!(
            "rank {} must run a child process again for a replay, but that {problem} its rank's open file {}. The job is \
             stopped, since its answer could be wrong; a command given to system() runs exactly once",
            self.first_run.rank,
            shown(&self.path)
        )
    }

    fn stop(&self, problem: &str) -> ! {
        holdfast_rank::refuse_replay(&self.explain(problem))
    }

    /// Returns only if the launcher finds that nobody can have seen the file otherwise than this run leaves it.
    fn ask_launcher(&self, is_last_act: bool, problem: &str) {
        let difference =
            Difference { id: self.name.0, handle: self.name.1, is_last_act, problem: self.explain(problem) };
        let ask = || crate::supervisor::request_with(DIFFERS, &frame(&difference));
        if self.first_run.is_done || self.first_run.has_other_writer || ask().is_err() {
            self.stop(problem);
        }
    }

    /// For children that have written. A first run that lives on could write over their bytes.
    fn require_first_run_gone(&self) {
        if self.first_run.may_live {
            self.stop("may still be running on the lost machine, and writing to");
        }
    }

    /// Judges all that the children have written to `file` so far, of which the rank has seen nothing.
    pub fn compare(&mut self, file: &OwnedFd) {
        if !self.first_run.is_done {
            self.compare_until(file, marked::tell(file).unwrap_or(self.compared), false);
        }
    }

    fn compare_until(&mut self, file: &OwnedFd, end: u64, is_seen: bool) {
        while self.compared < end {
            self.require_first_run_gone();
            let range = self.compared..end.min(self.compared + COPY_MAX);
            self.compared = range.end;
            match self.stand_in {
                Some(_) if self.first_run.is_done => {
                    _ = (!has_all(&self.bytes, &read(file, range))).then(|| self.stop(OTHER_BYTES))
                }
                Some(_) => self.pass_on(&read(file, range)),
                None if self.appends || self.is_anew => {}
                None => self.compare_in_place(file, range, is_seen),
            }
        }
    }

    fn compare_in_place(&mut self, file: &OwnedFd, range: Range<u64>, is_seen: bool) {
        let mut new = read(file, range.start..range.end.min(self.first.end));
        let old = range.start.checked_sub(self.first.start).and_then(|at| self.bytes.get(at as usize..));
        let old = old.map_or(&[][..], |it| &it[..it.len().min(new.len())]);
        if old != new {
            // A job that stops keeps what its readers have seen.
            let put = |bytes: &[u8]| {
                rustix::io::retry_on_intr(|| marked::pwrite(file, bytes, range.start)) == Ok(bytes.len())
            };
            if range.end > self.first.end && size_of(file) == range.end && (is_seen || !has_running_child()) {
                new = read(file, range.clone());
                (new.len() as u64 == range.end - range.start).then(|| super::loans::cut(file, self.first.end));
            }
            if !put(old) || is_seen {
                self.stop(OTHER_BYTES);
            }
            self.ask_launcher(self.first_run.is_last_act, OTHER_BYTES);
            (!put(&new)).then(|| self.stop(OTHER_BYTES));
            self.is_anew = true;
        }
    }

    /// Appends what a stand-in has got beyond the first run's bytes.
    fn pass_on(&mut self, new: &[u8]) {
        let Some((_, repeated, _)) = &mut self.stand_in else { return };
        let old = &self.bytes[(*repeated).min(self.bytes.len())..];
        let (same, rest) = new.split_at(new.len().min(old.len()));
        *repeated += same.len();
        match &self.stand_in {
            _ if !old.starts_with(same) => self.stop(OTHER_BYTES),
            _ if rest.is_empty() => {}
            Some((.., Some(real))) => {
                (request(WAS_SOUGHT, inode_of(real)) != Ok(0)).then(|| self.stop(TOO_LATE));
                self.ask_launcher(false, TOO_LATE);
                request(LEND, real.as_raw_fd() as u64).ok();
                write_all(real, rest).unwrap_or_else(|_| self.stop("cannot write to"));
            }
            _ => self.stop("can no longer get at what it wrote to"),
        }
    }

    /// The rank has made a call that took the position from `start` to `end`. In a replay the children must get there first.
    pub fn note_call(&mut self, file: &OwnedFd, start: u64, end: u64, is_write: bool, is_live: bool) {
        if let Some((own, ..)) = &mut self.stand_in {
            let at = start.checked_sub(self.first.start + *own).filter(|_| is_write);
            if let Some(range) =
                at.map(|at| at as usize..(at + end - start) as usize).filter(|it| it.end <= self.bytes.len())
            {
                *own += self.bytes.drain(range).len() as u64;
            }
            return;
        }
        if !is_live && !self.appends {
            self.await_position(file, start);
            if end != start && marked::tell(file) != Ok(start) {
                self.compare_until(file, marked::tell(file).unwrap_or(start), true);
                self.stop("has not taken the same turns with its rank at");
            }
        }
        if end != start {
            (is_live && is_write && !self.appends).then(|| self.compare_until(file, start, false));
            self.compared = end;
        }
    }

    fn await_position(&mut self, file: &OwnedFd, position: u64) {
        let is_short = || marked::tell(file).is_ok_and(|it| it < position);
        while is_short() && has_running_child() {
            self.compare_until(file, marked::tell(file).unwrap_or(0).min(position), true);
            (0..25).take_while(|_| is_short()).for_each(|_| pause());
        }
        self.compare_until(file, position, true);
        is_short().then(|| self.stop(OTHER_BYTES));
    }

    /// For when the children have ended. They must have left the position where their first run did, if that `end` is known.
    pub fn finish(mut self, file: &OwnedFd, end: Option<u64>) {
        if self.appends || self.has_stand_in() {
            return self.compare_until(file, marked::tell(file).unwrap_or(self.compared), false);
        }
        let before = self.compared;
        end.inspect(|end| self.await_position(file, *end));
        let position = marked::tell(file).unwrap_or(self.compared);
        self.compare_until(file, position, end.is_some());
        let has_rest = end.is_none() && (self.is_anew || position > before) && position < self.first.end;
        if end.is_some_and(|end| end != position) {
            self.stop(OTHER_BYTES);
        } else if has_rest && self.first_run.old_size < self.first.end {
            if has_more_to_replay() || size_of(file) != self.first.end || position < self.first_run.old_size {
                self.stop(OTHER_BYTES);
            }
            self.ask_launcher(self.first_run.is_last_act, OTHER_BYTES);
            super::loans::cut(file, position).unwrap_or_else(|_| self.stop("cannot write to"));
        }
    }
}
