//! What the pool keeps for a job's next launcher (journal/takeover.md).
//!
//! **How far each rank's output is published.** A rank's machine and its replicas are told, and its checkpoints say so
//! too. A new launcher asks all of the job's machines, and goes on from the highest offset that they or its records have.
//!
//! **Whether the file service has any state.** Open files, and replies that a replay may need, are a part of the job's files
//! and lie with them. While there are neither, the cluster log has the offsets that are all there is to know. No request
//! is delivered until it says that this is over, so a launcher without records knows whether it can do without.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::context::Context;
use crate::frame::{JobFrame, StreamFrame};
use crate::host::Tapes;
use crate::ids::*;
use crate::marks::mark;
use crate::pool::{FileOffsets, Job, JobDecree, Protect};
use crate::streams::Streams;

const ASK_AGAIN: Millis = 500;
/// How often an idle file service is looked at.
const LOOK_EVERY: Millis = 1_000;

/// A stream's frame, with its sender and its epochs.
pub(crate) type Arrival = (MachineId, (Stream, (Epoch, Epoch)), StreamFrame);

/// A new launcher's question to the machines.
struct Query {
    sent: Vec<(Stream, Range<Offset>)>,
    /// What the launcher's records say, and the most that any machine has said.
    received: BTreeMap<Stream, Offset>,
    reported: BTreeMap<Stream, Offset>,
    /// Those that have answered in this muster.
    answered: (View, BTreeSet<MachineId>),
    ask_at: Millis,
}

#[derive(Default)]
pub(crate) struct Takeover {
    published: BTreeMap<Stream, Offset>,
    query: Option<Query>,
    /// Frames that came during the query, or file requests while the cluster log has the service idle; and since when.
    held: Vec<Arrival>,
    held_since: Millis,
    /// It has been proposed that the service is idle, after so many changes.
    idle: Option<(u32, FileOffsets)>,
    look_at: Millis,
    /// A rank that has had more file requests served than this launcher knows of.
    pub ahead_of_records: Option<Rank>,
}

impl Takeover {
    /// No stream is opened until the machines have answered.
    pub fn begin(&mut self, sent: Vec<(Stream, Range<Offset>)>, received: Vec<(Stream, Offset)>) {
        let (received, reported) = (received.into_iter().collect(), BTreeMap::new());
        self.query = Some(Query { sent, received, reported, answered: Default::default(), ask_at: 0 });
    }

    pub fn is_over(&self) -> bool {
        self.query.is_none()
    }

    pub fn handle_answer(&mut self, from: MachineId, muster: View, offsets: Vec<(Stream, Offset)>) {
        if let Some(query) = &mut self.query {
            raise(&mut query.reported, offsets);
            query.answered.1.extend(Some(from).filter(|_| muster == query.answered.0));
        }
    }

    /// Tells the ranks' replicas.
    pub fn replicate(&mut self, context: &mut Context, published: &[(Stream, Offset)]) {
        let mut frames = BTreeMap::<_, Vec<_>>::new();
        for &(stream, offset) in published.iter().filter(|(stream, _)| stream.lane != Lane::Files) {
            self.published.insert(stream, offset);
            let holders = context.job.post(stream.from).into_iter().flat_map(|post| post.live_holders(context.members));
            holders.for_each(|holder| frames.entry(holder.machine).or_default().push((stream, offset)));
        }
        frames.into_iter().for_each(|(holder, offsets)| context.send(holder, JobFrame::Published(offsets)));
    }

    /// These ranks may have new replicas.
    pub fn follow_ranks(&mut self, context: &mut Context, ranks: &[Rank]) {
        let streams =
            ranks.iter().flat_map(|rank| [Lane::Stdout, Lane::Stderr].map(|it| Stream::to_launcher(*rank, it)));
        let published: Vec<_> = streams.filter_map(|stream| Some((stream, *self.published.get(&stream)?))).collect();
        self.replicate(context, &published);
    }

    /// Gives the frame back, unless it must wait.
    pub fn admit(&mut self, context: &Context, arrival: Arrival) -> Option<Arrival> {
        let is_request = arrival.1.0.lane == Lane::Files && matches!(arrival.2, StreamFrame::Data { .. });
        if self.is_over() && (!is_request || self.serves_files(context.job)) {
            return Some(arrival);
        }
        if self.held.is_empty() {
            self.held_since = context.now;
        }
        self.held.push(arrival);
        None
    }

    fn serves_files(&self, job: &Job) -> bool {
        job.idle_files.is_none() && self.idle.as_ref().is_none_or(|(changes, _)| *changes != job.file_changes)
    }

    /// Since when a rank has waited for the cluster log.
    pub fn held_since(&self) -> Option<Millis> {
        (self.is_over() && !self.held.is_empty()).then_some(self.held_since)
    }

    /// The driver has no file open and has served all requests.
    pub fn handle_idle(&mut self, context: &Context, streams: &Streams, tapes: &mut dyn Tapes) {
        let is_protected = context.job.spec.protect != Protect::None;
        if is_protected && context.now >= self.look_at && self.is_over() && self.serves_files(context.job) {
            self.look_at = context.now + LOOK_EVERY;
            self.idle = streams.saved_file_offsets(tapes).map(|offsets| (context.job.file_changes, offsets));
        }
    }

    /// What the cluster log should say of the file service, and does not.
    pub fn proposal(&self, job: &Job) -> Option<JobDecree> {
        let changes = job.file_changes;
        match &self.idle {
            _ if self.held_since().is_some() => Some(JobDecree::Files { changes, idle: None }),
            Some((of, offsets)) if *of == changes => Some(JobDecree::Files { changes, idle: Some(offsets.clone()) }),
            _ => None,
        }
    }

    /// Opens the streams when that can be done. Returns the frames that may now be tried again.
    pub fn advance(&mut self, context: &mut Context, streams: &mut Streams, tapes: &mut dyn Tapes) -> Vec<Arrival> {
        let Some(query) = &mut self.query else {
            return if self.serves_files(context.job) { std::mem::take(&mut self.held) } else { Vec::new() };
        };
        if !query.is_answered(context) {
            return Vec::new();
        }
        let idle = context.job.idle_files.iter().flat_map(|offsets| offsets.iter());
        raise(&mut query.reported, idle.map(|&(rank, served, _)| (Stream::file_requests(rank), served)));
        let is_news = |(stream, offset): &(&Stream, &Offset)| **offset > *query.received.get(stream).unwrap_or(&0);
        let news: Vec<_> = query.reported.iter().filter(is_news).map(|(stream, offset)| (*stream, *offset)).collect();
        self.ahead_of_records = news.iter().find(|(stream, _)| stream.lane == Lane::Files).map(|it| it.0.from);
        if self.ahead_of_records.is_some() {
            return Vec::new();
        } else if !news.is_empty() {
            mark("a launcher learns from the pool how far output is published");
        }
        raise(&mut query.received, news);
        let Query { sent, received, .. } = self.query.take().expect("seen above");
        let received = Vec::from_iter(received);
        streams.open_rank(context, tapes, Rank::LAUNCHER, &sent, &received);
        self.replicate(context, &received);
        std::mem::take(&mut self.held)
    }
}

impl Query {
    /// Asks those that have not.
    fn is_answered(&mut self, context: &mut Context) -> bool {
        let job = context.job;
        if self.answered.0 != job.muster {
            (self.answered, self.ask_at) = ((job.muster, BTreeSet::new()), 0);
        }
        let mut silent = job.roster.iter().filter(|machine| !self.answered.1.contains(machine));
        if context.now >= self.ask_at {
            self.ask_at = context.now + ASK_AGAIN;
            silent.clone().for_each(|machine| context.send(*machine, JobFrame::AskPublished));
        }
        // Only disks that have yet to come back may know of a rank that has no machine.
        let has_records = self.received.keys().any(|stream| stream.lane != Lane::Files);
        silent.next().is_none() && (has_records || job.posts.unplaced().next().is_none())
    }
}

/// Keeps the higher of two offsets.
pub(crate) fn raise(known: &mut BTreeMap<Stream, Offset>, offsets: impl IntoIterator<Item = (Stream, Offset)>) {
    for (stream, offset) in offsets.into_iter().filter(|(_, offset)| *offset > 0) {
        known.entry(stream).and_modify(|known| *known = offset.max(*known)).or_insert(offset);
    }
}
