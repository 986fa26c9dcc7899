//! A second, mute process of a rank, which replays beside the live one (journal/followers.md).
//!
//! It has tapes, but the machine's streams and gate know nothing of it. So nothing that it writes can leave.

use std::collections::{BTreeSet, VecDeque};

use super::forwarding::{BYTES_A_TURN, LOOK_EVERY, WINDOW, WITH_BACKLOG_EVERY};
use crate::io::frame::{Digest, Stretch};
use crate::io::host::{JobHost, Report, Start};
use crate::marks::mark;
use crate::types::checksum::crc;
use crate::types::ids::*;
use crate::types::manifest::Manifest;
use crate::types::rope::Rope;

/// A follower that lags no more has caught up.
const CLOSE: Millis = 3 * LOOK_EVERY;
/// Its lag must shrink by a tenth within as long as that lag, or within this.
const SHORTEST_REVIEW: Millis = 1_000;
/// It is to have caught up this long before the live rank's machine goes.
const MARGIN: Millis = 3_000;
/// One that cannot go on gets this long for its last output to be read.
const STUCK_FOR: Millis = 300;
/// One that repeats nothing for this long, and four times its lag, has gone astray.
const PATIENCE: Millis = 5_000;

/// A stretch that the follower has yet to repeat.
#[derive(Default)]
struct Pending {
    arrived_at: Millis,
    read: u64,
    journal: Offset,
    choices: u64,
    idle_points: u64,
    written: VecDeque<(Stream, Digest)>,
}

pub(crate) struct Follower {
    rank: Rank,
    /// The snapshot that it starts from.
    pub manifest: Manifest,
    /// The stretches that have come before its process. None once that has started.
    early: Option<Vec<Stretch>>,
    logs: BTreeSet<Stream>,
    inboxes: BTreeSet<Stream>,
    /// What has been reported of it, for when it is the rank.
    pub reports: Vec<Report>,
    pending: VecDeque<Pending>,
    /// How far its input, journal and choices have come, and whether that is all.
    input: u64,
    journal: Offset,
    choices: u64,
    whole_since: Option<Millis>,
    acknowledged: u64,
    /// The input that it has yet to read: at the other machine, and here.
    backlog: [u64; 2],
    /// When it last repeated a stretch, and how late.
    repeated_at: Millis,
    lag: Millis,
    /// When its lag must be below what.
    review: Option<(Millis, Millis)>,
    deadline: Option<Millis>,
    stuck_since: Option<Millis>,
    /// Since when waiting has gained no more.
    pub ready_since: Option<Millis>,
    pub is_halt_sent: bool,
    pub due: Millis,
}

impl Follower {
    pub fn new(rank: Rank, manifest: Manifest, now: Millis) -> Follower {
        Follower {
            rank,
            early: Some(Vec::new()),
            logs: manifest.sent.iter().map(|(stream, _)| *stream).collect(),
            inboxes: BTreeSet::new(),
            reports: Vec::new(),
            pending: [Pending { arrived_at: now, ..Pending::default() }].into(),
            input: 0,
            journal: manifest.journal,
            choices: 0,
            whole_since: None,
            acknowledged: 0,
            backlog: [0; 2],
            repeated_at: now,
            lag: 0,
            review: None,
            deadline: None,
            stuck_since: None,
            ready_since: None,
            is_halt_sent: false,
            due: Millis::MAX,
            manifest,
        }
    }

    pub fn has_started(&self) -> bool {
        self.early.is_none()
    }

    /// None until its process runs.
    pub fn pid(&self) -> Option<u32> {
        self.reports.iter().find_map(|it| if let Report::Running { pid, .. } = it { Some(*pid) } else { None })
    }

    /// Its parcels have been fetched, after the `earlier` part of its logs. It would get this `epoch`.
    pub fn start(&mut self, host: &mut dyn JobHost, epoch: Epoch, earlier: &Manifest) -> Result<(), String> {
        host.start(Start {
            rank: self.rank,
            epoch,
            manifest: &self.manifest,
            earlier: Some(earlier),
            replay: Rope::default(),
            polled: 0,
            replays: true,
            is_moved: true,
            is_follower: true,
        })?;
        mark("a follower starts");
        for &(stream, at) in &self.manifest.received {
            self.inboxes.insert(stream);
            host.open_inbox(stream, at);
        }
        self.due = 0;
        self.early.take().into_iter().flatten().for_each(|stretch| self.feed(host, stretch));
        Ok(())
    }

    pub fn stop(self, host: &mut dyn JobHost) {
        if self.has_started() {
            mark("a follower is stopped");
            host.stop(self.rank);
            self.inboxes.into_iter().for_each(|stream| host.close_inbox(stream));
            self.logs.into_iter().for_each(|stream| host.close_log(stream));
        }
    }

    /// Gives how much input has come, if that is to be acknowledged.
    pub fn handle_stretch(&mut self, host: &mut dyn JobHost, mut stretch: Stretch, now: Millis) -> Option<u64> {
        self.input += stretch.input_bytes();
        self.journal += stretch.outcomes.len() as u64;
        self.choices = self.choices.max(stretch.choices);
        self.backlog = [stretch.backlog, self.backlog[1] + stretch.input_bytes()];
        (self.whole_since, self.deadline) = (stretch.is_last.then_some(now), stretch.time_left.map(|left| now + left));
        let (read, journal, choices) = (self.input, self.journal, self.choices);
        let written = std::mem::take(&mut stretch.written).into();
        self.pending.push_back(Pending {
            arrived_at: now,
            read,
            journal,
            choices,
            idle_points: stretch.idle_points,
            written,
        });
        let stretch = Stretch { choices, ..stretch };
        match &mut self.early {
            Some(early) => early.push(stretch),
            None => self.feed(host, stretch),
        }
        (read >= self.acknowledged + WINDOW / 4).then(|| self.acknowledged = read).map(|()| read)
    }

    fn feed(&mut self, host: &mut dyn JobHost, stretch: Stretch) {
        for (stream, bytes) in stretch.input {
            if self.inboxes.insert(stream) {
                host.open_inbox(stream, 0);
            }
            host.deliver(stream, &bytes);
        }
        host.extend_replay(self.rank, &stretch.outcomes, stretch.choices, stretch.is_last);
        self.due = if stretch.is_last || stretch.backlog > 0 { 0 } else { self.due };
    }

    pub fn handle_report(&mut self, report: Report) {
        match report {
            Report::Wrote(stream) if !self.logs.insert(stream) => {}
            // A process that waits for a reply says so again.
            Report::Consumed(_) | Report::AwaitsReply(..) => {}
            report => self.reports.push(report),
        }
    }

    /// The bytes of input that it has yet to read.
    pub fn backlog(&self) -> u64 {
        self.backlog.iter().sum()
    }

    /// Whether it has done all that the halted rank did.
    pub fn has_repeated_all(&self) -> bool {
        self.whole_since.is_some() && self.pending.is_empty()
    }

    /// Whether it would not catch up in time, if the live rank went on any longer.
    pub fn is_pressed(&self, now: Millis) -> bool {
        self.deadline.is_some_and(|deadline| now + self.lag_at(now) + MARGIN >= deadline)
    }

    fn lag_at(&self, now: Millis) -> Millis {
        self.pending.front().map_or(0, |oldest| now.saturating_sub(oldest.arrived_at)).max(self.lag)
    }

    /// Looks how far it has come. False if it must be given up.
    pub fn advance(&mut self, host: &mut dyn JobHost, now: Millis) -> bool {
        // The job waits for it once the live rank has halted.
        let is_hurried = self.whole_since.is_some() || self.backlog[0] > 0;
        self.due = if is_hurried { now + WITH_BACKLOG_EVERY } else { (now + 1).next_multiple_of(LOOK_EVERY) };
        if self
            .reports
            .iter()
            .any(|it| matches!(it, Report::Exited { .. } | Report::Crashed(..) | Report::CannotRun(..)))
        {
            mark("a follower dies");
            return false;
        } else if self.pid().is_none() {
            return true;
        } else if !self.compare(host, now) {
            mark("a follower writes other bytes");
            return false;
        }
        let position = host.position(self.rank);
        self.backlog[1] = self.input.saturating_sub(position.read);
        if position.is_waiting && self.backlog() == 0 {
            self.lag = 0;
        }
        let is_stuck = position.has_effect || position.is_waiting && self.whole_since.is_some();
        self.stuck_since = is_stuck.then(|| self.stuck_since.unwrap_or(now).max(self.repeated_at));
        let awaited_since = self.pending.front().map_or(now, |oldest| oldest.arrived_at.max(self.repeated_at));
        let patience = PATIENCE + 4 * self.lag;
        if self.has_done_gaining(now) || now >= awaited_since + patience {
            self.ready_since.get_or_insert(now);
        }
        let is_astray = self.stuck_since.is_some_and(|since| now >= since + STUCK_FOR)
            || self.whole_since.is_some_and(|since| now >= since.max(awaited_since) + patience);
        self.has_repeated_all() || !is_astray
    }

    /// Strikes off the stretches that it has repeated. False if it has written other bytes.
    fn compare(&mut self, host: &mut dyn JobHost, now: Millis) -> bool {
        let (position, mut budget) = (host.position(self.rank), BYTES_A_TURN);
        while let Some(next) = self.pending.front_mut()
            && next.read <= position.read
            && next.journal <= position.journal
            && next.choices <= position.choices
            && next.idle_points <= position.idle_points
        {
            while let Some(&(stream, digest)) = next.written.front() {
                if !self.logs.contains(&stream) || host.log_end(stream) < digest.end() {
                    return true;
                } else if budget == 0 {
                    self.due = now + 1;
                    return true;
                } else if crc(&host.read_log(stream, digest.start..digest.end())) != digest.checksum {
                    return false;
                }
                budget = budget.saturating_sub(digest.length.into());
                next.written.pop_front();
            }
            (self.repeated_at, self.lag) = (now, now.saturating_sub(next.arrived_at));
            self.pending.pop_front();
        }
        true
    }

    /// The lag is known only when a stretch has just been repeated, and a rank may compute for long between two.
    fn has_done_gaining(&mut self, now: Millis) -> bool {
        let has_failed = self.review.take_if(|(at, _)| now >= *at).is_some_and(|(_, most)| self.lag > most);
        if has_failed && self.ready_since.is_none() {
            mark("a follower does not gain");
        } else if self.repeated_at == now {
            self.review.get_or_insert((now + self.lag.max(SHORTEST_REVIEW), self.lag * 9 / 10));
        }
        has_failed || self.lag <= CLOSE
    }
}
