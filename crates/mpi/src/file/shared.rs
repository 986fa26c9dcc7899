//! What the ranks of a file share: a lock, and the shared file pointer.
//!
//! Each is a small file in the job's directory, made only when it is used. So the launcher decides who comes first and
//! remembers it for replays, and no rank has to be in an MPI call for another to go on.

use std::cell::Cell;
use std::ffi::OsString;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use super::{exchange, failure};
use crate::communicator::Comm;
use crate::error::Result;

const FIRST_RETRY: Duration = Duration::from_micros(200);
const LONGEST_RETRY: Duration = Duration::from_millis(20);

pub struct Pointer {
    /// None if no other rank has the file.
    path: Option<PathBuf>,
    /// Views so far. Each has its own word in the file, so that setting one takes no message.
    views: Cell<u64>,
    /// The pointer is the sum of this, which collective calls change on all ranks alike, and of the word in the file.
    start: Cell<u64>,
    /// This rank's part of that word.
    advanced: Cell<u64>,
}

impl Pointer {
    /// The first rank's choice of path holds for all, since each program of a job may have a directory of its own.
    pub fn proposed_path(comm: &Comm) -> Vec<u8> {
        let (folder, job) = (std::env::var_os("HOLDFAST_DIR"), holdfast_rank::launched().map_or(0, f64::to_bits));
        let name = format!(".mpi-file-{job:x}-{:x}", comm.identity.get().0);
        PathBuf::from(folder.unwrap_or_default()).join(name).into_os_string().into_vec()
    }

    pub fn new(comm: &Comm, start: u64, path: Vec<u8>) -> Pointer {
        let path = (comm.local.size() > 1).then(|| OsString::from_vec(path).into());
        Pointer { path, views: 0.into(), start: start.into(), advanced: 0.into() }
    }

    pub fn reset(&self) {
        self.views.update(|views| views + 1);
        self.start.set(0);
        self.advanced.set(0);
    }

    pub fn remove(&self) {
        self.path.as_ref().map(fs::remove_file);
    }

    /// Runs `act` while no other rank runs one.
    pub fn exclusively<T>(&self, act: impl FnOnce() -> Result<T>) -> Result<T> {
        let Some(lock) = self.path.as_ref().map(|path| path.with_extension("lock")) else { return act() };
        let mut delay = FIRST_RETRY;
        while let Err(problem) = fs::File::create_new(&lock) {
            if problem.kind() != ErrorKind::AlreadyExists {
                return Err(failure(&lock)(problem));
            }
            std::thread::sleep(delay);
            delay = LONGEST_RETRY.min(2 * delay);
        }
        let result = act();
        fs::remove_file(&lock).map_err(failure(&lock)).and(result)
    }

    /// Where the pointer is once all ranks have come here. It needs no file.
    pub fn agree(&self, comm: &Comm) -> Result<u64> {
        Ok(exchange(comm, Ok(self.advanced.get()))?.into_iter().fold(self.start.get(), u64::wrapping_add))
    }

    /// Moves the pointer from where all ranks have agreed that it is.
    pub fn shift(&self, from: u64, to: u64) {
        self.start.update(|start| start.wrapping_sub(from).wrapping_add(to));
    }

    /// Moves the pointer on for this rank alone, and gives where it was.
    pub fn advance(&self, bytes: u64) -> Result<u64> {
        let own = self.advanced.replace(self.advanced.get() + bytes);
        let add = |path: &PathBuf| {
            let file = fs::File::options().read(true).write(true).create(true).truncate(false).open(path)?;
            let (mut word, place) = ([0; 8], 8 * self.views.get());
            file.read_at(&mut word, place)?;
            let old = u64::from_le_bytes(word);
            file.write_all_at(&(old + bytes).to_le_bytes(), place).map(|()| old)
        };
        let of_all =
            self.path.as_ref().map_or(Ok(own), |path| self.exclusively(|| add(path).map_err(failure(path))))?;
        Ok(self.start.get().wrapping_add(of_all))
    }
}
