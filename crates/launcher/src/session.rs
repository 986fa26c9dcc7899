//! The launcher's event loop.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use holdfast_files::{Action, FileService};
use holdfast_net::Links;
use holdfast_protocol::pool::Ending;
use holdfast_protocol::{JobId, Kinship, Lane, Launcher, MachineId, Millis, Offset, Rank, Stream};
use holdfast_wire::{Incoming, Scout, Transport};
use mio::{Events, Poll, Token, Waker};

use crate::archivist::Archivist;
use crate::chronicle::Chronicle;
use crate::diary::{Diary, take_served};
use crate::event::Event;
use crate::exits::Exits;
use crate::fence::Guard;
use crate::legacy::Legacy;
use crate::lines::Chunk;
use crate::mailbox::{Mail, Remote};
use crate::printer::{Printer, lacks_room};
use crate::reply_queue::ReplyQueue;
use crate::settings::{RankCommand, Settings, Task};
use crate::shortage::Shortage;
use crate::tapes::MemoryTapes;
use crate::uplink::Uplink;

const WAKER: Token = Token(0);
/// So that the replies to many ranks are not in memory at once, and the links are tended in between.
const READ_A_TURN: u64 = 4 << 20;
/// The shell's code for a process that wrote to a closed pipe.
const BROKEN_PIPE: i32 = 128 + 13;

/// Why a session is over.
#[derive(Debug)]
pub enum Parting {
    /// The job has ended, and its output is published.
    Ended(Ending),
    /// It was asked to [`Remote::leave`], perhaps before the pool had the job.
    Left(Option<JobId>),
    /// The job stands still for this reason, until its user lets the survivors go back or cancels it.
    Halted(JobId, String),
    /// Another launcher has taken the job over.
    Superseded(JobId),
    /// This rank has had more file requests served than the records show that this launcher was given.
    AheadOfRecords(JobId, Rank),
    /// The coordinators were rebuilt, or restarted from old disks, without the last decrees that this launcher knew;
    /// or nobody remembers the decrees that it has missed.
    Outdated,
}

/// One launcher's time with one job.
pub struct Session {
    me: MachineId,
    /// The job to take over, which may end before the pool gives it to us.
    wanted: Option<JobId>,
    began: Instant,
    poll: Poll,
    uplink: Uplink,
    scout: Scout,
    remote: Remote,
    mail: Receiver<Mail>,
    launcher: Launcher,
    tapes: MemoryTapes,
    stdout: Printer,
    stderr: Printer,
    files: FileService,
    rank_command: RankCommand,
    diary: Option<Diary>,
    replies: ReplyQueue,
    archivist: Option<Archivist>,
    exits: Exits,
    chronicle: Chronicle,
    /// Streams whose senders have yet to hear how far they are published.
    newly_published: BTreeMap<Stream, Offset>,
    shortage: Shortage,
    owns_pool: bool,
    ending: Option<Ending>,
    leaving: bool,
    /// It has followed coordinators that have since been replaced.
    outdated: bool,
}

impl Session {
    /// Nothing is sent before [`Session::run`].
    pub fn new(settings: Settings) -> io::Result<Session> {
        let (poll, _guard) = (Poll::new()?, Guard::enter());
        let consents = matches!(settings.task, Task::Attach { go_back: true, .. });
        let (sender, mail) = channel();
        let remote = Remote { mail: sender, waker: Arc::new(Waker::new(poll.registry(), WAKER)?) };
        let (for_scout, for_files) = (remote.clone(), remote.clone());
        let scout = Scout::new(settings.addresses, &settings.secret, move |_, answer| {
            answer.into_iter().for_each(|survey| for_scout.post(Mail::Survey(survey)));
        });
        let mut files = FileService::new(settings.policy, move || for_files.wake());
        let (spec, wanted, mut legacy) = match settings.task {
            Task::Submit(spec) => (Some(spec), None, Legacy::default()),
            Task::Restart(spec, legacy) => (Some(spec), None, legacy),
            Task::Attach { job, legacy, .. } => (None, Some(job), legacy),
        };
        let known = spec.as_ref().or_else(|| Some(&*settings.annals.pool.jobs.get(&wanted?)?.spec));
        let start = |spec| Archivist::start(spec, (&mut files, &mut legacy.tapes), &settings.secret, remote.clone());
        let archivist = known.map(start).transpose()?.flatten();
        let (me, errand) = legacy.errand(spec, wanted);
        let links = Links::new(poll.registry(), 1..1 << 20, me.0, None, &settings.secret)?;
        let open = |place| Diary::open(place, legacy.sound_length, &mut files, &mut legacy.tapes);
        let diary = settings.diary.map(open).transpose()?;
        if diary.is_none() {
            legacy.tapes.store.file = tempfile::tempfile().ok();
        }
        legacy.restore_replies()?;
        legacy.restore_files(&mut files).map_err(io::Error::other)?;
        let mut launcher = Launcher::new(me, errand, settings.annals, 0);
        if consents {
            launcher.consent_to_go_back();
        }
        Ok(Session {
            me,
            wanted,
            began: Instant::now(),
            poll,
            uplink: Uplink(Transport::new(links)),
            scout,
            mail,
            launcher,
            tapes: legacy.tapes,
            stdout: Printer::start(Lane::Stdout, settings.stdout, remote.clone()),
            stderr: Printer::start(Lane::Stderr, settings.stderr, remote.clone()),
            remote,
            files,
            rank_command: settings.rank_command,
            diary,
            replies: ReplyQueue::default(),
            archivist,
            exits: Exits::default(),
            chronicle: Chronicle::new(settings.records),
            newly_published: BTreeMap::new(),
            shortage: Shortage::default(),
            owns_pool: settings.owns_pool,
            ending: None,
            leaving: false,
            outdated: false,
        })
    }

    /// A handle for other threads.
    pub fn remote(&self) -> Remote {
        self.remote.clone()
    }

    /// Runs until the job ends or the session is asked to leave.
    pub fn run(mut self) -> io::Result<Parting> {
        let mut events = Events::with_capacity(1024);
        let parting = loop {
            let due = self.turn();
            if let Some(parting) = self.parting() {
                break parting;
            }
            self.wait(&mut events, due)?;
        };
        self.files.conclude().into_iter().for_each(|notice| self.chronicle.warn(notice));
        self.chronicle.follow(&mut self.launcher);
        for printer in [&mut self.stdout, &mut self.stderr] {
            if matches!(parting, Parting::Ended(_)) {
                printer.lines.finish_all();
            }
            printer.finish();
        }
        self.read_mail();
        if let Parting::Ended(Ending { code, reason }) = &parting {
            let _guard = Guard::enter();
            self.archivist.take().into_iter().for_each(|archivist| archivist.finish(*code));
            self.chronicle.note_time_spent();
            self.chronicle.note(Event::Finished { exit_code: *code, reason: reason.clone() });
        }
        Ok(parting)
    }

    fn millis(&self) -> Millis {
        self.began.elapsed().as_millis() as Millis
    }

    fn parting(&self) -> Option<Parting> {
        let job = self.launcher.job();
        let id = job.map(|(id, _)| id).or(self.wanted);
        let decreed = id.and_then(|id| self.launcher.pool().jobs.get(&id)?.ending.as_ref());
        if let Some(ending) = decreed.or(self.ending.as_ref().filter(|_| self.owns_pool)) {
            Some(Parting::Ended(ending.clone()))
        } else if let Some((id, _)) = job.filter(|(_, job)| job.launcher.1 != self.me) {
            Some(Parting::Superseded(id))
        } else if let Some((id, rank)) = id.zip(self.launcher.ahead_of_records()) {
            Some(Parting::AheadOfRecords(id, rank))
        } else if self.outdated {
            Some(Parting::Outdated)
        } else if let Some((id, reason)) = id.zip(self.launcher.why_halted()) {
            // Nobody can attach to a pool that ends with this session.
            let advice = "run the job again with `--go-back`, which lets survivors go back to their saved checkpoints";
            Some(match self.owns_pool {
                true => Parting::Ended(Ending::failure(format!("{reason}; {advice}"))),
                false => Parting::Halted(id, reason),
            })
        } else {
            self.leaving.then(|| Parting::Left(job.map(|(id, _)| id)))
        }
    }

    /// Sleeps until something happens, and hands the packets that came to the protocol.
    fn wait(&mut self, events: &mut Events, due: Instant) -> io::Result<()> {
        match self.poll.poll(events, Some(due.saturating_duration_since(Instant::now()))) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let (now, mut incoming) = (Instant::now(), Vec::new());
        events.iter().for_each(|event| self.uplink.0.handle_event(event, now, &mut incoming));
        self.uplink.0.links.tick(now);
        for incoming in incoming {
            match incoming {
                Incoming::Packet(from, packet) => self.launcher.handle_packet(from, packet, self.millis()),
                Incoming::Relayed(peer) => self.launcher.handle_relayed(None, peer),
                _ => {}
            }
        }
        Ok(())
    }

    /// Does all that can be done now, and returns when to come again at the latest.
    fn turn(&mut self) -> Instant {
        let guard = Guard::enter();
        self.read_mail();
        self.launcher.poll(self.millis(), &mut self.uplink, &mut self.tapes);
        self.chronicle.follow(&mut self.launcher);
        self.diary.iter_mut().for_each(|diary| diary.note_relied_on(self.launcher.relied_on()));
        self.take_arrivals();
        let scripts = self.serve_files();
        self.launcher.handle_no_room(self.shortage.reason(&self.files, [&self.stdout, &self.stderr]));
        self.look_for_the_end();
        self.follow_archive();
        // Its signal would keep a wait for the network from ever timing out.
        drop(guard);
        scripts.into_iter().for_each(|rank| self.start_script(rank));
        self.release_replies();
        if !self.owns_pool && self.replies.is_empty() && self.shortage.is_over(&self.files) && self.files.is_stateless()
        {
            self.launcher.handle_files_idle(self.millis(), &mut self.tapes);
        }
        let now = Instant::now();
        self.stdout.flush(now);
        self.stderr.flush(now);

        let published: Vec<_> = std::mem::take(&mut self.newly_published).into_iter().collect();
        self.launcher.handle_published(&published, self.millis(), &mut self.tapes);
        let due = self.launcher.poll(self.millis(), &mut self.uplink, &mut self.tapes);
        self.uplink.0.links.flush();
        if self.launcher.is_adrift(self.millis()) {
            self.scout.search(self.launcher.pool(), self.launcher.pool().view);
        }
        let others = [self.uplink.0.links.deadline(), self.stdout.lines.deadline(), self.stderr.lines.deadline()];
        let reads_wait = self.files.has_deferred() && self.shortage.sync.is_none();
        let others = others.into_iter().chain([reads_wait.then_some(now)]);
        others.flatten().fold(self.began + Duration::from_millis(due), Instant::min)
    }

    fn read_mail(&mut self) {
        while let Ok(mail) = self.mail.try_recv() {
            match mail {
                Mail::Printed(lane, chunks) => chunks.into_iter().for_each(|chunk| self.printed(lane, chunk)),
                Mail::NoRoom(Lane::Stdout, error) => self.stdout.no_room = Some(error),
                Mail::NoRoom(_, error) => self.stderr.no_room = Some(error),
                Mail::CannotPrint(error) if error.kind() == ErrorKind::BrokenPipe => {
                    self.end(Ending { code: BROKEN_PIPE, reason: Some("the reader of stdout has gone".into()) });
                }
                Mail::CannotPrint(error) => self.end(Ending::failure(format!(
                    "cannot write the job's output: {error}; put that right and run the job again"
                ))),
                Mail::Survey(survey) => {
                    let is_too_far_behind = survey.from > self.launcher.pool().view && survey.pool.is_some();
                    let kinship = self.launcher.handle_survey(&survey.lineage, survey.from, survey.decrees);
                    self.outdated |= is_too_far_behind && kinship == Kinship::Agrees;
                    self.outdated |=
                        kinship == Kinship::Supersedes || kinship == Kinship::Contradicts && survey.serving;
                }
                Mail::ArchiveDue => self.archivist.iter_mut().for_each(|archivist| archivist.is_due = true),
                Mail::Archived(generation) => self.chronicle.note(Event::Archived { generation }),
                Mail::Warning(text) => self.chronicle.warn(text),
                Mail::End(ending) => self.end(ending),
                Mail::Leave => self.leaving = true,
            }
        }
    }

    fn end(&mut self, ending: Ending) {
        if self.ending.is_none() {
            self.ending = Some(ending.clone());
            self.launcher.end(ending);
        }
    }

    fn publish(&mut self, stream: Stream, length: u64) {
        self.newly_published.insert(stream, self.tapes.publish(stream, length));
    }

    fn printed(&mut self, lane: Lane, Chunk { rank, bytes }: Chunk) {
        let stream = Stream::to_launcher(Rank(rank), lane);
        let (start, printer) =
            (self.tapes.published(stream), if lane == Lane::Stdout { &mut self.stdout } else { &mut self.stderr });
        printer.printed(rank, bytes.len(), Instant::now());
        self.publish(stream, bytes.len() as u64);
        if let Some(archivist) = self.archivist.as_mut().filter(|_| lane == Lane::Stdout) {
            archivist.echoes.printed(rank, start, bytes);
        }
    }

    fn follow_archive(&mut self) {
        let Some(archivist) = &mut self.archivist else { return };
        archivist.echoes.warnings.drain(..).for_each(|text| self.chronicle.warn(text));
        if self.ending.is_none()
            && self.shortage.sync.is_none()
            && let Err(error) = archivist.follow(&self.launcher, &mut self.files, &mut self.tapes)
        {
            self.chronicle.warn(format!("a generation was not archived: cannot write the undo log: {error}"));
        }
    }

    fn take_stdout(&mut self, stream: Stream, bytes: Vec<u8>, now: Instant) {
        let (repeated, new) = match &mut self.archivist {
            Some(archivist) => archivist.sift(stream, bytes),
            None => (0, bytes),
        };
        if repeated > 0 {
            self.publish(stream, repeated);
        }
        self.stdout.push(stream.from.0, &new, now);
    }

    fn take_arrivals(&mut self) {
        let now = Instant::now();
        let arrivals = std::mem::take(&mut self.tapes.arrivals);
        for (stream, bytes) in std::mem::take(&mut self.shortage.requests).into_iter().chain(arrivals) {
            match stream.lane {
                Lane::Files if self.shortage.holds_requests(&self.files) => {
                    self.shortage.requests.push((stream, bytes))
                }
                Lane::Stdout => self.take_stdout(stream, bytes, now),
                Lane::Stderr => self.stderr.push(stream.from.0, &bytes, now),
                Lane::Files => {
                    self.files.feed(stream.from.0, &bytes);
                    self.tapes.publish(stream, bytes.len() as u64);
                }
                // An exit is never called published, so its rank keeps it for any later launcher.
                Lane::Exit => self.exits.feed(stream.from, &bytes),
                Lane::Data | Lane::Ack => unreachable!("{stream:?} runs between ranks"),
            }
        }
    }

    /// Returns the ranks whose scripts are to be started.
    fn serve_files(&mut self) -> Vec<u32> {
        let mut scripts = Vec::new();
        // What the last launcher left unanswered has nowhere to go before the job is ours.
        if !self.launcher.is_serving() {
            return scripts;
        }
        let is_due = self.shortage.is_retry_due(&self.files);
        if self.shortage.sync.is_some() && !(is_due && self.commit()) {
            return scripts;
        } else if is_due {
            self.files.retry();
        }
        self.files.allow_reading(READ_A_TURN);
        while self.shortage.is_over(&self.files)
            && let Some(rank) = self.launcher.next_flushed()
        {
            self.files.flushed(rank.0);
        }
        while let Some(action) = self.files.poll() {
            match action {
                Action::Reply { rank, bytes } => self.shortage.replies.push((Rank(rank), bytes)),
                Action::Flush { rank } => self.launcher.flush(Rank(rank)),
                Action::StartScript { rank } => scripts.push(rank),
                Action::Commit if self.commit() => {}
                Action::Commit => return scripts,
                Action::Notice(text) => self.chronicle.warn(text),
                Action::Failed(reason) => self.end(Ending::failure(reason)),
            }
        }
        self.commit();
        scripts
    }

    /// False if it must be tried again, for want of room. No rank has heard of it then.
    fn commit(&mut self) -> bool {
        self.shortage.served.extend(take_served(&mut self.files, &self.tapes));
        let again = self.shortage.sync.take().is_some();
        match self.diary.as_ref().map(|diary| diary.sync_files(&self.shortage.served, &mut self.files, again)) {
            Some(Err(error)) if lacks_room(&error) => {
                self.shortage.sync = Some(error);
                return false;
            }
            Some(Err(error)) => self
                .end(Ending::failure(format!("cannot sync the job's files: {error}; put that right and run it again"))),
            _ => {}
        }
        for (rank, bytes) in std::mem::take(&mut self.shortage.replies) {
            let stream = Stream { from: Rank::LAUNCHER, to: rank, lane: Lane::Files };
            self.replies.push(stream, bytes.len());
            let stretch = self.tapes.append(stream, bytes.into());
            if let Some(diary) = &mut self.diary {
                diary.note_reply(stretch);
            }
        }
        let served = std::mem::take(&mut self.shortage.served);
        let committed =
            self.diary.as_mut().map_or(Ok(()), |diary| diary.commit(&served, &mut self.files, &mut self.tapes));
        if let Err(error) = self.shortage.note_diary(committed) {
            self.chronicle.warn(format!("no other launcher will be able to attach: cannot keep the diary: {error}"));
        }
        self.newly_published.extend(served);
        self.tapes.store.free();
        true
    }

    fn start_script(&mut self, rank: u32) {
        let (id, job) = self.launcher.job().expect("only its job has requests");
        self.files.start_script(rank, (self.rank_command)(id, &job.spec, Rank(rank)));
    }

    fn release_replies(&mut self) {
        let (roster, links) = (self.launcher.job().map_or(&[][..], |(_, job)| &job.roster), &self.uplink.0.links);
        for stream in self.replies.take(|| roster.iter().map(|machine| links.backlog(machine.0)).sum()) {
            self.launcher.handle_wrote(stream, self.millis());
        }
    }

    fn look_for_the_end(&mut self) {
        let Some(size) = self.launcher.job().map(|(_, job)| job.spec.size) else { return };
        let published = |from, lane| self.tapes.published(Stream::to_launcher(from, lane));
        for (&rank, exit) in &self.exits.unpublished {
            let printed = exit.ends.iter().find(|(lane, _)| *lane == Lane::Stdout).map_or(0, |(_, end)| *end);
            let rest = self.archivist.as_mut().and_then(|archivist| archivist.echoes.finish(rank.0, printed));
            rest.into_iter().for_each(|rest| self.stdout.lines.push(rank.0, &rest));
            for &(lane, end) in &exit.ends {
                let lines = match lane {
                    Lane::Stdout => &mut self.stdout.lines,
                    Lane::Stderr => &mut self.stderr.lines,
                    _ => continue,
                };
                // The rank's last line has no end.
                if published(rank, lane) + lines.held(rank.0) as u64 >= end {
                    lines.finish(rank.0);
                }
            }
        }
        let now = Instant::now();
        self.exits.settle(published, now);
        let served = self.files.is_idle() && self.shortage.is_over(&self.files) && self.stderr.has_run_dry(now);
        if let Some(ending) = self.exits.ending(size, served, now) {
            self.end(ending);
        }
    }
}
