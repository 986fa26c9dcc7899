//! Serves the ranks' file requests, and lets no rank hear of one before the diary has it.

use std::io;
use std::path::Path;
use std::time::Instant;

use holdfast_files::{Action, CommandHooks, FileService, Policy};
use holdfast_protocol::cluster::Ending;
use holdfast_protocol::io::frame::ChildRequest;
use holdfast_protocol::{Lane, MachineId, Rank, Stream};
use holdfast_wire::Program;

use super::Session;
use crate::diary::{Uncommitted, take_served};
use crate::lease::Writing;
use crate::mailbox::Remote;

/// A service that wakes the session when it has work for it.
pub(super) fn file_service(
    policy: Policy,
    keeper: Option<Vec<u8>>,
    hooks: CommandHooks,
    session: Remote,
) -> FileService {
    crate::tapes::keep_freed_memory();
    let mut files = FileService::new(policy, move || session.wake());
    files.set_keeper(keeper);
    files.set_fence(crate::fence::run_guarded);
    files.set_command_hooks(hooks);
    files
}

/// Gives the service the job's directory and temporary folders, and the folder of its `records`.
pub(super) fn tell_of_folders(
    files: &mut FileService,
    program: Option<Program>,
    records: Option<&Path>,
    syncs: bool,
) -> io::Result<()> {
    if let Some(records) = records {
        files.keep_child_outputs(records, syncs);
        files.keep_last_writes_record(records);
    }
    let Some(program) = program else { return Ok(()) };
    files.set_job_directory(&program.directory);
    files.find_silent_writers(&program.directory, records);
    files.set_temporary_folders(program.temporary)
}

impl Session {
    /// What the last launcher left unanswered has nowhere to go before the job is ours. After its end, its files may be another's.
    pub(super) fn begin_writing(&mut self) {
        let is_running = self.launcher.job().is_some_and(|(_, job)| job.ending.is_none());
        self.writing = if is_running { Writing::begin() } else { None };
    }

    /// Returns the ranks whose scripts are to be started.
    pub(super) fn serve_files(&mut self) -> Vec<u32> {
        let mut scripts = Vec::new();
        if self.writing.is_none() || !self.is_on_record() {
            self.release_output();
            return scripts;
        }
        self.shortage.retry(&mut self.files);
        while self.shortage.is_over(&self.files)
            && let Some(rank) = self.launcher.next_flushed()
        {
            self.files.flushed(rank.0);
        }
        // All that an ended rank wrote is here, and its machine may never answer.
        if !self.exits.done.is_empty() {
            (&self.files.unflushed() & &self.exits.done).into_iter().for_each(|rank| self.files.flushed(rank));
        }
        self.follow_files(&mut scripts);
        // The writes that output waits for have been made by now, and it may need more flushes.
        self.release_output();
        self.follow_files(&mut scripts);
        self.commit();
        scripts
    }

    fn follow_files(&mut self, scripts: &mut Vec<u32>) {
        while self.is_on_record()
            && self.writing.is_some()
            && let Some(action) = self.files.poll()
        {
            match action {
                Action::Reply { rank, bytes } => self.reply(Rank(rank), bytes),
                Action::Flush { rank } => self.launcher.flush(Rank(rank)),
                Action::StartScript { rank } => scripts.push(rank),
                Action::Commit => self.commit(),
                Action::Notice(text) => self.chronicle.warn(text),
                Action::Stop(reason) => self.exits.fail(Ending::failure(reason), Instant::now()),
                Action::StopReplay(reason) => self.exits.fail(Ending::failed_replay(reason), Instant::now()),
                Action::Failed(reason) => self.give_up(reason),
            }
        }
    }

    /// Judges, logs and answers what ranks' children ask, except for their starts, which it gives.
    pub(super) fn hear_children(&mut self) -> Vec<ChildRequest> {
        let (now, mut starts, waiting) = (self.millis(), Vec::new(), &mut self.replies.to_children);
        let before = waiting.len();
        self.files.identify_child_outputs();
        self.files.check_unfenced_updates(None);
        self.files.list_child_outputs(|it| !self.launcher.pool().members.live.contains_key(&MachineId(it)));
        let pool = self.launcher.pool();
        let runs = |submitter| pool.running().any(|(_, job)| job.spec.submitter.0 == submitter);
        self.files.follow_neighbours(runs, pool.members.live.keys().map(|it| it.0));
        while let Some(request) = self.launcher.next_child_request() {
            if let Some((id, job)) = self.launcher.job()
                && let Some((_, machine)) = job.locate(request.rank)
            {
                self.files.note_child_outputs(id.0, (machine.0, request.rank.0), &request.bytes);
            }
            if let Some(reply) = self.files.reply_to_children(request.rank.0, &request.bytes) {
                self.launcher.set_reply_to_child(&request, reply);
            }
            let is_start = self.files.follow_children(request.rank.0, &request.bytes);
            if is_start { starts.push(request) } else { waiting.push(request) }
        }
        for request in waiting.extract_if(.., |it| !self.files.is_stopped() && !self.files.holds_children(it.rank.0)) {
            self.launcher.answer_child(&request, now);
        }
        // The service then has flushes to ask for.
        (waiting.len() > before).then(|| self.remote.wake());
        starts
    }

    fn reply(&mut self, rank: Rank, bytes: Vec<u8>) {
        let stream = Stream { from: Rank::LAUNCHER, to: rank, lane: Lane::Files };
        self.replies.push(stream, bytes.len());
        let stretch = self.tapes.append(stream, bytes.into());
        self.tapes.uncommitted.entry(stream).or_insert(stretch.start);
        if let Some(diary) = &mut self.diary {
            diary.note_reply(stretch);
        }
    }

    /// Whether the diary has taken all that it was given. Nothing more may be done until then.
    pub(super) fn is_on_record(&self) -> bool {
        self.shortage.diary.is_none() && self.trouble.is_none()
    }

    /// Also tries again what the diary has had no room for.
    pub(super) fn note_relied_on(&mut self) {
        if let Some(diary) = self.diary.as_mut().filter(|_| self.trouble.is_none()) {
            let noted = diary.note_arrivals(&self.launcher, self.tapes.arrivals().iter().map(|(stream, _)| *stream));
            self.follow_diary(noted);
        }
    }

    pub(super) fn commit(&mut self) {
        if !self.is_on_record() {
            return;
        }
        // A sync changes nothing, and may outlast the lease.
        self.writing = None;
        let served = take_served(&mut self.files, &self.tapes);
        // The last writes of a job that has ended are noted as a whole.
        if self.launcher.job().is_some_and(|(_, job)| job.ending.is_none()) {
            self.files.note_served(served.iter().map(|(stream, offset)| (stream.from.0, *offset)));
        }
        if let Some(diary) = &mut self.diary {
            let committed =
                diary.commit(&served, &mut self.files, &mut self.tapes, &|it| self.launcher.checksums(it).cloned());
            self.follow_diary(committed);
        }
        self.newly_published.extend(served);
        if self.is_on_record() {
            self.tapes.uncommitted.clear();
            self.tapes.store.free();
        }
        self.begin_writing();
    }

    fn follow_diary(&mut self, written: Result<(), Uncommitted>) {
        match written {
            Ok(()) => self.shortage.diary = None,
            Err(Uncommitted::NoRoom(error)) => self.shortage.diary = Some(error),
            Err(Uncommitted::Failed(reason)) => self.give_up(reason),
        }
    }

    /// The storage here has failed. The ranks have all that is not on record, so a job that can wait for another launcher does.
    pub(super) fn give_up(&mut self, reason: String) {
        if self.diary.is_some() {
            self.trouble.get_or_insert(reason);
        } else {
            self.end(Ending::failure(format!("{reason}; put that right and run the job again")));
        }
    }

    pub(super) fn start_script(&mut self, rank: u32) {
        let (id, _) = self.launcher.job().expect("only its job has requests");
        self.files.start_script(rank, (self.rank_command)(id, Rank(rank)));
    }

    pub(super) fn release_replies(&mut self) {
        let (roster, links) =
            (self.launcher.job().map_or(&[][..], |(_, job)| &job.roster), &self.uplink.lock().transport.links);
        for stream in self.replies.take(|| roster.iter().map(|machine| links.backlog(machine.0)).sum()) {
            self.launcher.handle_wrote(stream, self.millis());
        }
    }
}
