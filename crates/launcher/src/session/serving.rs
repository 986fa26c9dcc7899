//! Serves the ranks' file requests, and lets no rank hear of one before the diary has it.

use std::time::Instant;

use holdfast_files::Action;
use holdfast_protocol::cluster::Ending;
use holdfast_protocol::io::frame::ChildRequest;
use holdfast_protocol::{Lane, Rank, Stream};

use super::Session;
use crate::diary::{Uncommitted, take_served};
use crate::lease::Writing;

impl Session {
    /// What the last launcher left unanswered has nowhere to go before the job is ours. After its end, its files may be another's.
    pub(super) fn begin_writing(&mut self) {
        self.writing = self.launcher.job().filter(|(_, job)| job.ending.is_none()).and_then(|_| Writing::begin());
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
        self.release_output();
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
                Action::Failed(reason) => self.give_up(reason),
            }
        }
        self.commit();
        scripts
    }

    /// Judges, logs and answers what ranks' children ask, except for their starts, which it gives.
    pub(super) fn hear_children(&mut self) -> Vec<ChildRequest> {
        let (now, mut starts, waiting) = (self.millis(), Vec::new(), &mut self.replies.to_children);
        let before = waiting.len();
        self.files.identify_child_outputs();
        while let Some(request) = self.launcher.next_child_request() {
            if let Some((_, machine)) = self.launcher.job().and_then(|(_, job)| job.locate(request.rank)) {
                self.files.note_child_outputs((machine.0, request.rank.0), &request.bytes);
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
            let noted = diary.note_arrivals(&self.launcher, self.tapes.arrivals.iter().map(|(stream, _)| *stream));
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
