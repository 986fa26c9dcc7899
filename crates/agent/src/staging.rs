//! Staged descriptions, programs and libraries. A launcher gives a few machines the files, and every other fetches them from any that has them, so
//! they outlive the launcher and the machines that had them first.

use bytes::Bytes;
use holdfast_net::RequestId;
use holdfast_protocol::cluster::Pool;
use holdfast_protocol::{Machine, MachineId, Millis, Standing, View};
use holdfast_wire::{PIECE, Program, Request, Response, StagedFile, Staging, decode, random_id, request};
use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex, Once, OnceLock};
use std::time::{Duration, Instant};

use crate::data_dir::{pack_records, unpack_records};
use crate::mailbox::{Mailbox, News};

/// How long to wait for the first peer, which may be dead or out of reach, and at most for any.
const ASKING_TIME: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(5);
/// How long to look for a machine that has a file.
const SEARCHING_TIME: Duration = Duration::from_secs(60);
const PEERS_KNOWN: usize = 32;
/// Without a majority, peers come and go while the view stays.
const FOLLOW_EVERY: Millis = 250;
/// Files whose job has not been submitted in this time were left by a launcher that failed.
const UNCLAIMED_TIME: Duration = Duration::from_secs(3600);
/// Files may still arrive after their job has ended.
const TIDY_EVERY: Millis = 5_000;
/// The name of a job's [`Program`] among its files, none of which begins with a dot.
const DESCRIPTION: &str = ".job";

/// This machine's staged files. Its calls block.
#[derive(Default)]
pub(crate) struct Stock {
    folder: PathBuf,
    secret: Vec<u8>,
    /// The likeliest to answer come first.
    peers: Mutex<Vec<String>>,
    /// Each job's encoded [`Program`], so that a machine with a full disk can run it too.
    descriptions: Mutex<HashMap<MachineId, (Bytes, Instant)>>,
    /// The jobs whose descriptions are not on the disk yet.
    unwritten: Mutex<HashSet<MachineId>>,
}

/// A machine to ask, and how long to wait for it.
type Peer<'a> = Option<(&'a str, Duration)>;

enum Chore {
    Answer(RequestId, Staging),
    /// By submitter, whether each job has ended.
    Tidy(HashMap<MachineId, bool>),
}

/// The event loop's handle on the stock.
pub(crate) struct StagingService {
    pub stock: Arc<Stock>,
    chores: Sender<Chore>,
    view: View,
    followed_at: Millis,
    /// How many jobs there had been at the last tidying, and how many were running.
    jobs: (u32, usize),
    tidied_at: Millis,
}

impl StagingService {
    pub fn start(folder: PathBuf, secret: &[u8], mailbox: Mailbox) -> StagingService {
        let stock = Arc::new(Stock { folder, secret: secret.into(), ..Stock::default() });
        let ((chores, due), kept) = (channel(), stock.clone());
        std::thread::spawn(move || {
            for chore in due {
                match chore {
                    Chore::Answer(id, staging) => {
                        let response =
                            kept.answer(staging).unwrap_or_else(|error| Response::Refused(error.to_string()));
                        mailbox.send(News::Answered(id, response));
                    }
                    Chore::Tidy(jobs) => {
                        kept.tidy(&jobs);
                        kept.write_unwritten();
                    }
                }
            }
        });
        StagingService { stock, chores, view: 0, followed_at: 0, jobs: (0, 0), tidied_at: 0 }
    }

    /// The response comes as [`News::Answered`].
    pub fn answer(&self, id: RequestId, staging: Staging) {
        self.chores.send(Chore::Answer(id, staging)).expect("the thread outlives the event loop");
    }

    /// A machine that cannot join is handed copies too, so it needs peers as much as a member does.
    pub fn follow(&mut self, machine: &Machine, now: Millis) {
        let (pool, me) = (machine.pool(), machine.spec().id);
        if std::mem::replace(&mut self.view, pool.view) == pool.view && now < self.followed_at + FOLLOW_EVERY {
            return;
        }
        self.followed_at = now;
        // The seats get files first. Ids are random, so the machines after this one are a fair sample of the rest.
        let live = &pool.members.live;
        let others = live.range(me..).chain(live.range(..me)).map(|(id, _)| id);
        let members = pool.members.seats.iter().chain(others).filter(|id| **id != me).map(|id| &*live[id].spec);
        // Without a majority, any of those may be long dead.
        let mut peers = Vec::from_iter(machine.heard_holders(now));
        if peers.is_empty() || machine.standing() == Standing::Member {
            peers.extend(members.take(PEERS_KNOWN));
        }
        *self.stock.peers.lock().expect("a panic aborts") = peers.iter().map(|spec| spec.address.clone()).collect();
        if machine.standing() == Standing::Member {
            self.tidy(pool, now);
        }
    }

    fn tidy(&mut self, pool: &Pool, now: Millis) {
        let is_due = now >= self.tidied_at + TIDY_EVERY;
        let jobs = (pool.jobs.last_key_value().map_or(0, |(id, _)| id.0), pool.running().count());
        if std::mem::replace(&mut self.jobs, jobs) != jobs || is_due {
            self.tidied_at = now;
            let jobs = pool.jobs.values().map(|job| (job.spec.submitter, job.ending.is_some())).collect();
            self.chores.send(Chore::Tidy(jobs)).expect("the thread outlives the event loop");
        }
    }
}

impl Stock {
    pub fn folder_of(&self, job: MachineId) -> PathBuf {
        self.folder.join(job.to_string())
    }

    /// The name comes from the network.
    fn path(&self, StagedFile { job, name, .. }: &StagedFile) -> io::Result<PathBuf> {
        let is_plain = !name.is_empty() && !name.starts_with('.') && !name.contains('/');
        is_plain.then(|| self.folder_of(*job).join(name)).ok_or(ErrorKind::InvalidFilename.into())
    }

    fn answer(&self, staging: Staging) -> io::Result<Response> {
        match staging {
            Staging::PutProgram(job, description) => {
                self.put_description(job, description);
                Ok(Response::Done)
            }
            Staging::GetProgram(job) => self.description(job).map(Response::Piece),
            Staging::Put(file, offset, piece) => {
                put(&self.path(&file)?, "given", offset, &piece, piece.len() < PIECE).map(|()| Response::Done)
            }
            Staging::Get(file, offset) => {
                let (mut whole, mut piece) = (File::open(self.path(&file)?)?, Vec::new());
                whole.seek(SeekFrom::Start(offset))?;
                whole.take(PIECE as u64).read_to_end(&mut piece)?;
                Ok(Response::Piece(piece.into()))
            }
        }
    }

    fn description(&self, job: MachineId) -> io::Result<Bytes> {
        let known = self.descriptions.lock().expect("a panic aborts").get(&job).map(|(bytes, _)| bytes.clone());
        known.or_else(|| self.stored_description(job)).ok_or(ErrorKind::NotFound.into())
    }

    /// A copy that is damaged or unreadable counts as missing, so that another machine's is fetched.
    fn stored_description(&self, job: MachineId) -> Option<Bytes> {
        let stored = unpack_records(&fs::read(self.folder_of(job).join(DESCRIPTION)).ok()?).pop();
        stored.filter(|(of, _): &(MachineId, Bytes)| *of == job).map(|(_, bytes)| bytes)
    }

    fn put_description(&self, job: MachineId, description: Bytes) {
        let mut unwritten = self.unwritten.lock().expect("a panic aborts");
        if self.descriptions.lock().expect("a panic aborts").insert(job, (description, Instant::now())).is_some() {
            return;
        }
        if let Err(error) = self.write_description(job) {
            tracing::warn!("a job's description is only in memory until the disk takes it: {error}");
            unwritten.insert(job);
        }
    }

    fn write_description(&self, job: MachineId) -> io::Result<()> {
        let known = self.descriptions.lock().expect("a panic aborts").get(&job).cloned();
        let Some((description, _)) = known.filter(|_| self.stored_description(job).is_none()) else { return Ok(()) };
        let path = self.folder_of(job).join(DESCRIPTION);
        let _ = fs::remove_file(&path);
        put(&path, "given", 0, &pack_records(&[(job, &description)]), true)
    }

    /// Writes the descriptions that the disk has refused so far.
    fn write_unwritten(&self) {
        self.unwritten.lock().expect("a panic aborts").retain(|job| self.write_description(*job).is_err());
    }

    /// Fails unless a description that has been fetched is on the disk by now.
    pub fn persist_description(&self, job: MachineId) -> io::Result<()> {
        self.write_unwritten();
        let is_refused = self.unwritten.lock().expect("a panic aborts").contains(&job);
        if is_refused { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    /// The whole of what a launcher has submitted. The error is for the user.
    pub fn fetch_program(&self, job: MachineId, has_ended: &AtomicBool) -> Result<Program, String> {
        let description = self.search(has_ended, |peer| {
            self.description(job).or_else(|_| {
                let description = self.ask(peer, Staging::GetProgram(job))?;
                self.put_description(job, description.clone());
                Ok(description)
            })
        });
        let description =
            description.map_err(|error| format!("no machine has given it the job's description: {error}"))?;
        decode(&description).ok_or("the job is from another version of Holdfast".into())
    }

    /// Gets the files that this machine lacks or has damaged, from where the launcher found them if they are the same
    /// here. The error is for the user. A job's threads take `turns`, so that no file needs its room twice.
    pub fn fetch(&self, files: &[StagedFile], turns: &Mutex<()>, has_ended: &AtomicBool) -> Result<(), String> {
        files.iter().try_for_each(|file| {
            self.fetch_file(file, true, turns, has_ended)
                .map_err(|error| format!("it cannot get the staged file {}: {error}", file.name))
        })
    }

    /// Does not wait for the user's folder, which may be on a mount that hangs here.
    pub fn fetch_missing(&self, file: &StagedFile, turns: &Mutex<()>, has_ended: &AtomicBool) -> io::Result<()> {
        self.fetch_file(file, false, turns, has_ended)
    }

    /// Takes the user's file or a peer's copy, whichever comes first.
    fn fetch_file(
        &self,
        file: &StagedFile,
        awaits_origin: bool,
        turns: &Mutex<()>,
        has_ended: &AtomicBool,
    ) -> io::Result<()> {
        let (path, writer) = (self.path(file)?, random_id().to_string());
        // The loader asks for a library by the name of a link, and a mapping has the name of the file.
        let link = path.with_file_name(file.origin.file_name().unwrap_or_default());
        if remove_if_damaged(&path, file) {
            let _ = fs::remove_file(&link);
        }
        let (own, reading) = (Arc::new(OnceLock::new()), Once::new());
        let reader = || {
            let (own, origin, hash) = (own.clone(), file.origin.clone(), file.hash);
            move || _ = own.set(fs::read(origin).ok().filter(|own| holdfast_platform::hash(own) == hash))
        };
        if awaits_origin && !path.exists() {
            reading.call_once(reader());
        }
        self.search(has_ended, |peer| {
            let _turn = turns.lock().expect("a panic aborts");
            let result = match own.get() {
                Some(Some(contents)) if !path.exists() => put(&path, &writer, 0, contents, true),
                _ => self.fetch_from(peer, file, &writer),
            };
            if result.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
                reading.call_once(|| holdfast_net::spawn(c"staging", reader()));
            }
            result
        })?;
        let _ = fs::hard_link(&path, link);
        Ok(())
    }

    /// The disk's free blocks.
    pub fn room(&self) -> Option<u64> {
        Some(rustix::fs::statvfs(self.folder.parent()?).ok()?.f_bfree)
    }

    /// Tries peers at random, the likeliest first, until one will do or this machine's disk will not.
    fn search<T>(&self, has_ended: &AtomicBool, attempt: impl Fn(Peer) -> io::Result<T>) -> io::Result<T> {
        let (deadline, mut among, mut first) = (Instant::now() + SEARCHING_TIME, 2, None);
        loop {
            let peers = self.peers.lock().expect("a panic aborts").clone();
            if first.as_ref() != peers.first() {
                (first, among) = (peers.first().cloned(), 2);
            }
            let peer = peers.get(random_id() as usize % peers.len().clamp(1, among));
            let limit = (ASKING_TIME.start * among as u32 / 2).min(ASKING_TIME.end);
            match attempt(peer.map(|peer| (peer.as_str(), limit))) {
                Err(error) if error.kind() == ErrorKind::NotFound && Instant::now() < deadline => {}
                result => return result,
            }
            if has_ended.load(Relaxed) {
                return Err(io::Error::other("the job has ended"));
            }
            among += 2;
            std::thread::sleep(Duration::from_millis(among.min(50) as u64));
        }
    }

    /// Whatever goes wrong, that is not found there.
    fn ask(&self, peer: Peer, staging: Staging) -> io::Result<Bytes> {
        let not_found = |reason: String| io::Error::new(ErrorKind::NotFound, reason);
        let (peer, limit) = peer.ok_or_else(|| not_found("it knows no peer".into()))?;
        match request(peer, &self.secret, &Request::Staging(staging), limit) {
            Ok(Response::Piece(piece)) => Ok(piece),
            Ok(_) => Err(not_found(format!("{peer} runs another version of Holdfast"))),
            Err(error) => Err(not_found(error.to_string())),
        }
    }

    fn fetch_from(&self, peer: Peer, file: &StagedFile, writer: &str) -> io::Result<()> {
        let (path, mut offset) = (self.path(file)?, 0);
        while !path.exists() {
            let piece = self.ask(peer, Staging::Get(file.clone(), offset))?;
            put(&path, writer, offset, &piece, piece.len() < PIECE)?;
            offset += piece.len() as u64;
        }
        if offset > 0 && remove_if_damaged(&path, file) {
            return Err(io::Error::new(ErrorKind::NotFound, "a peer's copy is damaged"));
        }
        Ok(())
    }

    fn tidy(&self, ended: &HashMap<MachineId, bool>) {
        let is_over = |job, age| ended.get(&job).copied().unwrap_or(age > Some(UNCLAIMED_TIME));
        self.descriptions
            .lock()
            .expect("a panic aborts")
            .retain(|job, (_, since)| !is_over(*job, Some(since.elapsed())));
        for folder in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            let job = folder.file_name().to_str().and_then(|name| name.parse().ok()).map(MachineId);
            let age = || folder.metadata().ok()?.modified().ok()?.elapsed().ok();
            if is_over(job.unwrap_or_default(), age()) {
                let _ = fs::remove_dir_all(folder.path());
            }
        }
    }
}

/// The restorer knows a program only by its build id, so it would run damaged code.
fn remove_if_damaged(path: &Path, file: &StagedFile) -> bool {
    let is_damaged = holdfast_platform::hash_file(path).is_ok_and(|hash| hash != file.hash);
    if is_damaged {
        tracing::warn!("{} is damaged, and will be fetched again", path.display());
        let _ = fs::remove_file(path);
    }
    is_damaged
}

/// Adds a piece to that writer's draft. The file gets its name only once it is whole and on the disk.
fn put(path: &Path, writer: &str, offset: u64, piece: &[u8], is_last: bool) -> io::Result<()> {
    let (folder, draft) = (path.parent().expect("it is in a job's folder"), path.with_added_extension(writer));
    let write = || {
        fs::create_dir_all(folder)?;
        let partial = File::options().write(true).create(true).truncate(offset == 0).mode(0o700).open(&draft)?;
        if partial.metadata()?.len() != offset {
            return Err(io::Error::other("a piece came out of order"));
        }
        partial.write_all_at(piece, offset)?;
        if is_last {
            partial.sync_all()?;
            // A file that is open for writing cannot be run.
            drop(partial);
            // Ranks may have mapped the copy that another writer has finished.
            if path.exists() { fs::remove_file(&draft) } else { fs::rename(&draft, path) }?;
            folder.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())?;
        }
        Ok(())
    };
    write().inspect_err(|_| _ = fs::remove_file(&draft))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_from_the_network_cannot_leave_the_jobs_folder() {
        let stock = Stock { folder: "/data".into(), ..Stock::default() };
        let path = |name: &str| {
            stock.path(&StagedFile { job: MachineId(7), name: name.into(), origin: "/".into(), hash: 0 }).ok()
        };
        assert_eq!(path("model"), Some("/data/7/model".into()));
        assert_eq!(["", "..", "../x", "/etc/passwd", "a/../../b"].map(path), [const { None }; 5]);
    }

    #[test]
    fn a_file_that_no_peer_has_is_taken_from_the_users_folder_at_once() {
        let folder = tempfile::tempdir().unwrap();
        let (origin, hash) = (folder.path().join("model"), holdfast_platform::hash(b"code"));
        fs::write(&origin, b"code").unwrap();
        let stock = Stock { folder: folder.path().join("staged"), ..Stock::default() };
        let (file, began) = (StagedFile { job: MachineId(7), name: "model".into(), origin, hash }, Instant::now());
        stock.fetch_missing(&file, &Mutex::default(), &AtomicBool::default()).unwrap();
        assert!(began.elapsed() < SEARCHING_TIME / 2);
        assert_eq!(fs::read(stock.path(&file).unwrap()).unwrap(), b"code");
    }
}
