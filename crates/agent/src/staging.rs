//! Staged programs. A launcher gives a few machines the files, and every other fetches them from any that has them, so
//! they outlive the launcher and the machines that had them first.

use holdfast_net::RequestId;
use holdfast_protocol::pool::Pool;
use holdfast_protocol::{MachineId, View};
use holdfast_wire::{PIECE, Request, Response, StagedFile, Staging, random_id, request};
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::mailbox::{Mailbox, News};

const ASKING_TIME: Duration = Duration::from_secs(5);
/// How long to look for a machine that has a file.
const SEARCHING_TIME: Duration = Duration::from_secs(60);
const PEERS_KNOWN: usize = 32;
/// Files whose job has not been submitted in this time were left by a launcher that failed.
const UNCLAIMED_TIME: Duration = Duration::from_secs(3600);

/// This machine's staged files. Its calls block.
pub(crate) struct Stock {
    folder: PathBuf,
    secret: Vec<u8>,
    peers: Mutex<Vec<String>>,
    fetching: Mutex<()>,
}

enum Chore {
    Answer(RequestId, Staging),
    /// By submitter, whether each job has ended.
    Tidy(HashMap<MachineId, bool>),
}

/// The event loop's handle on the stock.
pub(crate) struct Stockkeeper {
    pub stock: Arc<Stock>,
    chores: Sender<Chore>,
    view: View,
    /// How many jobs had ended at the last tidying.
    ended: usize,
}

impl Stockkeeper {
    pub fn start(folder: PathBuf, secret: &[u8], mailbox: Mailbox) -> Stockkeeper {
        let stock =
            Arc::new(Stock { folder, secret: secret.into(), peers: Mutex::default(), fetching: Mutex::new(()) });
        let ((chores, due), kept) = (channel(), stock.clone());
        std::thread::spawn(move || {
            for chore in due {
                match chore {
                    Chore::Answer(id, staging) => {
                        let response =
                            kept.answer(staging).unwrap_or_else(|error| Response::Refused(error.to_string()));
                        mailbox.send(News::Answered(id, response));
                    }
                    Chore::Tidy(jobs) => kept.tidy(&jobs),
                }
            }
        });
        Stockkeeper { stock, chores, view: 0, ended: 0 }
    }

    /// The response comes as [`News::Answered`].
    pub fn answer(&self, id: RequestId, staging: Staging) {
        self.chores.send(Chore::Answer(id, staging)).expect("the thread outlives the event loop");
    }

    pub fn follow(&mut self, pool: &Pool, me: MachineId) {
        if std::mem::replace(&mut self.view, pool.view) == pool.view {
            return;
        }
        // The seats get files first. Ids are random, so the machines after this one are a fair sample of the rest.
        let live = &pool.members.live;
        let others = live.range(me..).chain(live.range(..me)).map(|(id, _)| id);
        let peers = pool.members.seats.iter().chain(others).filter(|id| **id != me).take(PEERS_KNOWN);
        *self.stock.peers.lock().expect("a panic aborts") = peers.map(|id| live[id].spec.address.clone()).collect();
        let ended = pool.jobs.len() - pool.running().count();
        if std::mem::replace(&mut self.ended, ended) != ended {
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
    fn path(&self, StagedFile { job, name }: &StagedFile) -> io::Result<PathBuf> {
        let is_plain = !name.is_empty() && !name.starts_with('.') && !name.contains('/');
        is_plain.then(|| self.folder_of(*job).join(name)).ok_or(ErrorKind::InvalidFilename.into())
    }

    fn answer(&self, staging: Staging) -> io::Result<Response> {
        match staging {
            Staging::Put(file, offset, piece) => self.put(&file, offset, &piece).map(|()| Response::Done),
            Staging::Get(file, offset) => {
                let (mut whole, mut piece) = (File::open(self.path(&file)?)?, Vec::new());
                whole.seek(SeekFrom::Start(offset))?;
                whole.take(PIECE as u64).read_to_end(&mut piece)?;
                Ok(Response::Piece(piece.into()))
            }
        }
    }

    /// The file gets its name only once it is whole and on the disk.
    fn put(&self, file: &StagedFile, offset: u64, piece: &[u8]) -> io::Result<()> {
        let (path, folder) = (self.path(file)?, self.folder_of(file.job));
        fs::create_dir_all(&folder)?;
        let draft = folder.join(format!(".{}", file.name));
        let partial = File::options().write(true).create(true).truncate(offset == 0).mode(0o700).open(&draft)?;
        if partial.metadata()?.len() != offset {
            return Err(io::Error::other("a piece came out of order"));
        }
        partial.write_all_at(piece, offset)?;
        if piece.len() < PIECE {
            partial.sync_all()?;
            // A file that is open for writing cannot be run.
            drop(partial);
            fs::rename(draft, path)?;
            [&folder, &self.folder].into_iter().try_for_each(|folder| File::open(folder)?.sync_all())?;
        }
        Ok(())
    }

    /// Gets the files that this machine lacks. The error is for the user.
    pub fn fetch(&self, files: &[StagedFile]) -> Result<(), String> {
        for file in files {
            let deadline = Instant::now() + SEARCHING_TIME;
            while let Err(error) = self.fetch_from_any(file) {
                if Instant::now() >= deadline {
                    return Err(format!("it cannot get the staged file {}: {error}", file.name));
                }
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        Ok(())
    }

    fn fetch_from_any(&self, file: &StagedFile) -> io::Result<()> {
        let _alone = self.fetching.lock().expect("a panic aborts");
        if self.path(file)?.exists() {
            return Ok(());
        }
        let peers = self.peers.lock().expect("a panic aborts").clone();
        let peer = peers.get(random_id() as usize % peers.len().max(1)).ok_or(io::Error::other("it knows no peer"))?;
        let mut offset = 0;
        loop {
            let get = Request::Staging(Staging::Get(file.clone(), offset));
            let Response::Piece(piece) = request(peer, &self.secret, &get, ASKING_TIME).map_err(io::Error::other)?
            else {
                return Err(ErrorKind::InvalidData.into());
            };
            self.put(file, offset, &piece)?;
            offset += piece.len() as u64;
            if piece.len() < PIECE {
                return Ok(());
            }
        }
    }

    fn tidy(&self, ended: &HashMap<MachineId, bool>) {
        for folder in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            let job = folder.file_name().to_str().and_then(|name| name.parse().ok()).map(MachineId);
            let age = || folder.metadata().ok()?.modified().ok()?.elapsed().ok();
            if job.and_then(|job| ended.get(&job).copied()).unwrap_or_else(|| age() > Some(UNCLAIMED_TIME)) {
                let _ = fs::remove_dir_all(folder.path());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_from_the_network_cannot_leave_the_jobs_folder() {
        let stock =
            Stock { folder: "/data".into(), secret: Vec::new(), peers: Mutex::default(), fetching: Mutex::new(()) };
        let path = |name: &str| stock.path(&StagedFile { job: MachineId(7), name: name.into() }).ok();
        assert_eq!(path("model"), Some("/data/7/model".into()));
        assert_eq!(["", "..", "../x", "/etc/passwd", "a/../../b"].map(path), [const { None }; 5]);
    }
}
