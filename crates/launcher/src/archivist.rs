//! Chooses the generations that are archived, and publishes those that the holders have written whole.

use std::io;
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use holdfast_archive::{Archive, Draft};
use holdfast_protocol::Generation;
use holdfast_protocol::pool::Job;
use holdfast_wire::Program;

use crate::mailbox::{Mail, Remote};
use crate::transcript::{self, Transcript};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A draft that has not grown for this long has lost a holder.
const GIVE_UP_AFTER: Duration = Duration::from_secs(20);

pub(crate) struct Archivist {
    pub transcript: Transcript,
    seen: Generation,
    /// Holds nothing: a generation that comes while the thread is busy is passed over.
    offers: SyncSender<Generation>,
}

impl Archivist {
    /// None unless the job has an archive.
    pub fn start(job: &Job, diary: &Path, session: Remote) -> Option<Archivist> {
        let terms = holdfast_wire::decode::<Program>(&job.spec.program)?.archive?;
        let (archive, submitter, ranks) = (Archive(terms.folder), job.spec.submitter, job.spec.size);
        let (folder, (offers, offered)) = (transcript::beside(diary), sync_channel(0));
        let transcript = Transcript::new(folder.clone());
        std::thread::spawn(move || {
            archive.tidy();
            while let Ok(generation) = offered.recv() {
                let began = Instant::now();
                let result = complete(archive.draft(submitter, generation), ranks, &folder);
                archive.tidy();
                let rest = if result.is_ok() { terms.every.saturating_sub(began.elapsed()) } else { Duration::ZERO };
                session.post(Mail::Archived(result));
                std::thread::sleep(rest);
            }
        });
        Some(Archivist { transcript, seen: job.generation, offers })
    }

    /// Called as soon as a generation is committed, since holders wait only briefly to be asked for it.
    pub fn follow(&mut self, job: &Job, wanted: bool) {
        if std::mem::replace(&mut self.seen, job.generation) != job.generation && wanted {
            self.offers.try_send(job.generation).ok();
        }
    }
}

fn complete(draft: Draft, ranks: u32, transcript: &Path) -> io::Result<u64> {
    draft.open()?;
    let (mut progress, mut grew_at) = ((0, 0), Instant::now());
    while progress.0 < ranks {
        if grew_at.elapsed() >= GIVE_UP_AFTER {
            let missing = ranks - progress.0;
            let why = "a machine was lost, or cannot write there";
            return Err(io::Error::other(format!("{missing} of {ranks} ranks never arrived; {why}")));
        }
        std::thread::sleep(LOOK_EVERY);
        if std::mem::replace(&mut progress, draft.progress()) != progress {
            grew_at = Instant::now();
        }
    }
    let (number, index) = draft.publish(ranks)?;
    transcript::prune(transcript, &index.resumes);
    Ok(number)
}
