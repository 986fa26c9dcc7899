//! The output that a job had yet to publish when it ended. It stays until a launcher, `attach` or `cancel` has delivered it,
//! and waits on the disks of several machines (`copies.rs`), so that it outlives the agent and its machine.

mod copies;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant, SystemTime};

use holdfast_net::{DiskWriter, Synced};
use holdfast_protocol::cluster::Pool;
use holdfast_protocol::{DiskId, JobId, MachineId};
use holdfast_wire::{OutputPiece, Request, Response};

use self::copies::Copier;
use crate::data_dir::{pack_records, unpack_records};
use crate::record_file::HEADER;

/// In the data folder.
const FOLDER: &str = "last-output";
/// As long as the job's records are.
const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);
/// So long an agent that ends waits for a disk that hangs.
const LAST_WRITE_MAX: Duration = Duration::from_secs(5);
/// So long after a delivery no output of that job is kept. A copy may still be on its way, or this machine may not know of the end.
const DELIVERED_FOR: Duration = Duration::from_secs(60);

/// With the job's submitter, since another history of the pool may have given its number to another.
type Job = (JobId, MachineId);
/// With the disk of the machine on which the ranks ran.
type Key = (Job, DiskId);

#[derive(Clone)]
enum Contents {
    /// Until they are synced, or for good if the disk has no room.
    InMemory(Vec<OutputPiece>),
    /// Each piece is one write of the file. These are the offsets of the first few.
    OnDisk(PathBuf, Vec<u64>),
}

impl Contents {
    fn piece(&mut self, number: usize) -> io::Result<Option<OutputPiece>> {
        match self {
            Contents::InMemory(pieces) => Ok(pieces.get(number).cloned()),
            Contents::OnDisk(path, starts) => read_piece(path, starts, number),
        }
    }
}

pub(crate) struct Unpublished {
    folder: PathBuf,
    disk: DiskId,
    all: BTreeMap<Key, (SystemTime, Contents)>,
    /// The copies that are not whole yet, with the time of their last piece.
    arriving: BTreeMap<Key, (Instant, Vec<OutputPiece>)>,
    delivered: BTreeMap<Job, Instant>,
    /// A local pool has none, since its disks go with its launcher.
    disk_writer: Option<DiskWriter>,
    synced: Receiver<Synced>,
    /// By ticket.
    unsynced: BTreeMap<u64, Key>,
    copier: Copier,
}

/// Pieces that the disk writer packs on its own thread.
struct Unwritten(Vec<OutputPiece>);

impl From<Unwritten> for holdfast_net::Bytes {
    fn from(pieces: Unwritten) -> Self {
        Vec::from_iter(pieces.0.chunks(1).map(pack_records)).concat().into()
    }
}

fn name(((job, submitter), origin): Key) -> String {
    format!("{job}-{submitter}-{origin}")
}

fn parse_name(name: &str) -> Option<Key> {
    let [job, submitter, origin] = *Vec::from_iter(name.split('-')) else { return None };
    Some(((JobId(job.parse().ok()?), MachineId(submitter.parse().ok()?)), DiskId(origin.parse().ok()?)))
}

fn read_piece(path: &Path, starts: &mut Vec<u64>, number: usize) -> io::Result<Option<OutputPiece>> {
    let (file, damaged) = (File::open(path)?, || io::Error::other(format!("{} is damaged", path.display())));
    let size = file.metadata()?.len();
    while starts.len() <= number.saturating_add(1) {
        let (start, mut length) = (starts[starts.len() - 1], [0; 8]);
        if start == size {
            return Ok(None);
        }
        file.read_exact_at(&mut length, start)?;
        let end = u64::from_le_bytes(length).checked_add(start + HEADER).filter(|end| *end <= size);
        starts.push(end.ok_or_else(damaged)?);
    }
    let mut bytes = vec![0; (starts[number + 1] - starts[number]) as usize];
    file.read_exact_at(&mut bytes, starts[number])?;
    unpack_records(&bytes).pop().map(Some).ok_or_else(damaged)
}

impl Unpublished {
    /// With what earlier agents have left in `data_dir`, which is this `disk`.
    pub fn open(data_dir: &Path, disk: DiskId) -> Unpublished {
        let (folder, (report, synced)) = (data_dir.join(FOLDER), channel());
        let left = fs::read_dir(&folder).into_iter().flatten().flatten().filter_map(|file| {
            let since = file.metadata().ok()?.modified().ok()?;
            Some((parse_name(file.file_name().to_str()?)?, (since, Contents::OnDisk(file.path(), vec![0]))))
        });
        let disk_writer = (!holdfast_sandbox::is_local_pools(data_dir))
            .then(|| DiskWriter::new(&folder, move |synced| _ = report.send(synced)));
        let (arriving, delivered, unsynced, copier) = Default::default();
        Unpublished { all: left.collect(), folder, disk, arriving, delivered, disk_writer, synced, unsynced, copier }
    }

    /// For the output of this machine's ranks.
    pub fn keep(&mut self, job: Job, pieces: Vec<OutputPiece>) {
        if !pieces.is_empty() && !self.delivered.contains_key(&job) {
            self.store((job, self.disk), pieces);
        }
    }

    fn store(&mut self, key: Key, pieces: Vec<OutputPiece>) {
        if let Some(disk_writer) = &self.disk_writer {
            let ticket = self.unsynced.last_key_value().map_or(0, |(last, _)| last + 1);
            disk_writer.write_atomically(name(key), Unwritten(pieces.clone()));
            disk_writer.sync(ticket);
            self.unsynced.insert(ticket, key);
        }
        self.all.insert(key, (SystemTime::now(), Contents::InMemory(pieces)));
    }

    /// For a `request` that concerns the output of the job with this `id`.
    pub fn answer(&mut self, pool: &Pool, id: JobId, request: Request) -> Response {
        let answer = match (pool.jobs.get(&id).map(|it| (id, it.spec.submitter)), request) {
            (None, Request::ListOutput(_)) if self.all.keys().all(|(job, _)| job.0 != id) => {
                Ok(Response::Origins(Vec::new()))
            }
            (None, _) => Err(io::Error::other("this machine is catching up")),
            (Some(job), Request::GetOutput(_, origin, number)) => {
                self.piece((job, origin), number).map(|it| it.map_or(Response::Done, Response::Output))
            }
            (Some(job), Request::PutOutput(_, origin, number, piece)) => {
                self.put((job, origin), number, piece).map(|()| Response::Done)
            }
            (Some(job), Request::ForgetOutput(_)) => {
                self.origins(job).into_iter().for_each(|origin| self.forget((job, origin)));
                self.delivered.insert(job, Instant::now());
                Ok(Response::Done)
            }
            (Some(job), _) => Ok(Response::Origins(self.origins(job))),
        };
        answer.unwrap_or_else(|error| Response::Refused(error.to_string()))
    }

    fn origins(&self, job: Job) -> Vec<DiskId> {
        self.all.keys().filter(|key| key.0 == job).map(|key| key.1).collect()
    }

    /// Gives the piece with this `number`, if there are so many.
    fn piece(&mut self, key: Key, number: usize) -> io::Result<Option<OutputPiece>> {
        self.all.get_mut(&key).map_or(Ok(None), |(_, contents)| contents.piece(number))
    }

    /// Several machines may send the same pieces at once.
    fn put(&mut self, key: Key, number: usize, piece: Option<OutputPiece>) -> io::Result<()> {
        if self.delivered.contains_key(&key.0) {
            return Err(io::Error::other("that job's output has just been delivered"));
        }
        if self.all.contains_key(&key) {
            return Ok(());
        }
        let (_, mut pieces) = self.arriving.remove(&key).unwrap_or((Instant::now(), Vec::new()));
        match piece {
            _ if number > pieces.len() => return Err(io::Error::other("an earlier piece is missing")),
            None => self.store(key, pieces),
            Some(piece) => {
                if number == pieces.len() {
                    pieces.push(piece);
                }
                self.arriving.insert(key, (Instant::now(), pieces));
            }
        }
        Ok(())
    }

    fn forget(&mut self, key: Key) {
        if let Some((_, disk_writer)) = self.all.remove(&key).zip(self.disk_writer.as_ref()) {
            disk_writer.remove(name(key));
        }
    }

    /// Sees to it that other machines of the `pool` have what this one keeps. Its `disk` changes if it proves to be a copy.
    pub fn spread(&mut self, pool: &Pool, disk: DiskId, secret: &[u8]) {
        self.disk = disk;
        if self.disk_writer.is_some() {
            self.copier.tend(&self.all, pool, disk, secret);
        }
    }

    /// Whether some output has yet to reach the machines that should have it.
    pub fn awaits_copies(&self) -> bool {
        self.copier.is_behind()
    }

    pub fn tidy(&mut self) {
        for Synced { ticket, result } in self.synced.try_iter() {
            let Some(key) = self.unsynced.remove(&ticket) else { continue };
            match (self.all.get_mut(&key), result) {
                (Some((_, contents)), Ok(())) => *contents = Contents::OnDisk(self.folder.join(name(key)), vec![0]),
                (Some(_), Err(error)) => tracing::warn!("an ended job's last output is in memory only: {error}"),
                (None, _) => {}
            }
        }
        self.delivered.retain(|_, since| since.elapsed() < DELIVERED_FOR);
        self.arriving.retain(|_, (since, _)| since.elapsed() < DELIVERED_FOR);
        let old = self.all.iter().filter(|(_, (since, _))| since.elapsed().is_ok_and(|age| age > KEPT_FOR));
        Vec::from_iter(old.map(|(key, _)| *key)).into_iter().for_each(|key| self.forget(key));
    }
}

impl Drop for Unpublished {
    fn drop(&mut self) {
        while let Some(synced) = self.unsynced.keys().next().and_then(|_| self.synced.recv_timeout(LAST_WRITE_MAX).ok())
        {
            self.unsynced.remove(&synced.ticket);
        }
    }
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::{Rank, Stream};

    use super::*;

    #[test]
    fn output_outlives_its_agent_and_stays_until_it_is_delivered() {
        let (folder, key) = (tempfile::tempdir().unwrap(), ((JobId(1), MachineId(7)), DiskId(3)));
        let stream = Stream::file_requests(Rank(0));
        let pieces = vec![(stream, 5, vec![1; 70_000].into()), (stream, 70_005, vec![2; 3].into())];
        Unpublished::open(folder.path(), key.1).keep(key.0, pieces.clone());
        let mut all = Unpublished::open(folder.path(), key.1);
        assert_eq!(Vec::from_iter((0..).map_while(|number| all.piece(key, number).unwrap())), pieces);
        assert_eq!(all.piece(((JobId(1), MachineId(8)), key.1), 0).unwrap(), None);
        all.forget(key);
        assert_eq!(all.piece(key, 0).unwrap(), None);
    }
}
