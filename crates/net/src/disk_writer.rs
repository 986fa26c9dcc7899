//! Small writes that become durable in order, off the event loop.

use std::collections::{HashMap, HashSet};
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use bytes::Bytes;

use crate::syncs::counted;
use crate::worker::{self, lock};

/// How long the thread waits for more. A rank's file call waits for several syncs in a row, and a new thread for each would
/// cost as much as a fast disk does.
const LINGER: Duration = Duration::from_millis(20);

/// The answer to [`DiskWriter::sync`].
#[derive(Debug)]
pub struct Synced {
    /// As given to `sync`.
    pub ticket: u64,
    /// The first failure since the sync before, naming its file. A full disk is [`ErrorKind::StorageFull`].
    pub result: io::Result<()>,
}

/// Bytes that are made on the worker thread, since encoding them may take long.
type Contents = Box<dyn FnOnce() -> Bytes + Send>;

enum Task {
    Append(PathBuf, Contents),
    Replace(PathBuf, Contents),
    Remove(PathBuf),
    Sync(u64),
    Wait(Receiver<()>),
}

/// Keeps a [`DiskWriter`] from its later writes until it is dropped.
pub struct Hold {
    _sender: Sender<()>,
}

/// Carries out writes in the order of the calls, on a thread that ends soon after the last.
///
/// Files are named relative to the folder, and are readable by their owner alone. Missing folders are made.
pub struct DiskWriter {
    folder: PathBuf,
    shared: Arc<Shared>,
}

struct Shared {
    queue: Mutex<Queue>,
    submitted: Condvar,
    desk: Mutex<Desk>,
    report: Box<dyn Fn(Synced) + Send + Sync>,
}

#[derive(Default)]
struct Queue {
    tasks: Vec<Task>,
    working: bool,
}

impl DiskWriter {
    /// `report` is called on the worker thread, once for each [`Self::sync`] and in their order.
    pub fn new(folder: impl Into<PathBuf>, report: impl Fn(Synced) + Send + Sync + 'static) -> Self {
        let shared = Shared {
            queue: Mutex::default(),
            submitted: Condvar::new(),
            desk: Mutex::default(),
            report: Box::new(report),
        };
        Self { folder: Path::new(".").join(folder.into()), shared: Arc::new(shared) }
    }

    /// Adds to the end of a file, creating it if need be. A crash before the next sync may leave a part.
    ///
    /// Once a write to a file has failed, appends to it fail until it is replaced or removed, so it never has a gap.
    pub fn append(&self, file: impl AsRef<Path>, bytes: impl Into<Bytes> + Send + 'static) {
        self.submit(Task::Append(self.folder.join(file), Box::new(|| bytes.into())));
    }

    /// Replaces a file, once all earlier writes are durable. A crash leaves the old contents or the new.
    pub fn write_atomically(&self, file: impl AsRef<Path>, bytes: impl Into<Bytes> + Send + 'static) {
        self.submit(Task::Replace(self.folder.join(file), Box::new(|| bytes.into())));
    }

    /// Removes a file if it exists, once all earlier writes are durable.
    pub fn remove(&self, file: impl AsRef<Path>) {
        self.submit(Task::Remove(self.folder.join(file)));
    }

    /// Reports `ticket` once all earlier calls are durable or have failed. Syncs that queue up share their fsyncs.
    pub fn sync(&self, ticket: u64) {
        self.submit(Task::Sync(ticket));
    }

    /// Puts off all later calls, and perhaps the reports of earlier ones, for as long as the result lives.
    pub fn hold(&self) -> Hold {
        let (_sender, receiver) = channel();
        self.submit(Task::Wait(receiver));
        Hold { _sender }
    }

    fn submit(&self, task: Task) {
        let mut queue = lock(&self.shared.queue);
        queue.tasks.push(task);
        let is_working = std::mem::replace(&mut queue.working, true);
        drop(queue);
        if is_working {
            self.shared.submitted.notify_one();
        } else {
            let shared = self.shared.clone();
            worker::spawn(c"scribe", move || shared.work());
        }
    }
}

impl Shared {
    fn work(&self) {
        loop {
            let waited = self.submitted.wait_timeout_while(lock(&self.queue), LINGER, |queue| queue.tasks.is_empty());
            let (mut queue, _) = waited.expect("a worker thread panicked");
            let tasks = std::mem::take(&mut queue.tasks);
            if tasks.is_empty() {
                queue.working = false;
                return;
            }
            drop(queue);
            let answers = lock(&self.desk).carry_out(tasks);
            answers.into_iter().for_each(&self.report);
        }
    }
}

/// Bounds the descriptors held for a caller that seldom syncs.
const OPEN_FILES_MAX: usize = 64;

#[derive(Default)]
struct Desk {
    unsynced_files: HashMap<PathBuf, File>,
    unsynced_folders: HashSet<PathBuf>,
    /// Files whose end is unknown after a failure, with the kind of that failure.
    broken: HashMap<PathBuf, ErrorKind>,
    /// The first failed write since the last ticket, and the first failed fsync.
    failure: Option<io::Error>,
    sync_failure: Option<io::Error>,
}

impl Desk {
    fn carry_out(&mut self, tasks: Vec<Task>) -> Vec<Synced> {
        let mut tickets = Vec::new();
        let mut unsynced_tail = false;
        for task in tasks {
            unsynced_tail = !matches!(task, Task::Sync(_));
            let (result, path) = match task {
                Task::Append(path, bytes) => (self.append(&path, &bytes()), path),
                Task::Replace(path, bytes) => (self.replace(&path, &bytes()), path),
                Task::Remove(path) => (self.remove(&path), path),
                Task::Wait(hold) => {
                    let _ = hold.recv();
                    continue;
                }
                Task::Sync(ticket) => {
                    tickets.push((ticket, self.failure.take()));
                    continue;
                }
            };
            if let Err(error) = result {
                self.fail(path, error);
            }
        }
        if tickets.is_empty() {
            return Vec::new();
        }
        self.settle();
        // A failed fsync may concern any write of the batch, so it fails every ticket, and the next if writes followed.
        let copy = |error: &io::Error| io::Error::new(error.kind(), error.to_string());
        let answers = tickets.into_iter().map(|(ticket, failure)| {
            let failure = failure.or_else(|| self.sync_failure.as_ref().map(copy));
            Synced { ticket, result: failure.map_or(Ok(()), Err) }
        });
        let answers = answers.collect();
        if !unsynced_tail {
            self.sync_failure = None;
        }
        answers
    }

    fn fail(&mut self, path: PathBuf, error: io::Error) {
        self.failure.get_or_insert_with(|| named(&path, &error));
        self.broken.insert(path, error.kind());
    }

    fn settle(&mut self) {
        let files = self.unsynced_files.drain().map(|(path, file)| (counted(file.sync_data()), path));
        let folders =
            self.unsynced_folders.drain().map(|path| (File::open(&path).and_then(|f| counted(f.sync_all())), path));
        for (result, path) in files.chain(folders) {
            if let Err(error) = result {
                self.sync_failure.get_or_insert_with(|| named(&path, &error));
                self.broken.insert(path, error.kind());
            }
        }
    }

    fn append(&mut self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        if self.unsynced_files.len() >= OPEN_FILES_MAX {
            self.settle();
        }
        if let Some(&kind) = self.broken.get(path) {
            return Err(io::Error::new(kind, "an earlier write to it failed"));
        }
        if !self.unsynced_files.contains_key(path) {
            if !path.exists() {
                self.prepare_entry(path)?;
            }
            let file = OpenOptions::new().append(true).create(true).mode(0o600).open(path)?;
            self.unsynced_files.insert(path.to_owned(), file);
        }
        (&self.unsynced_files[path]).write_all(bytes)
    }

    fn replace(&mut self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        self.settle();
        self.prepare_entry(path)?;
        let draft = path.with_added_extension("draft");
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        let written =
            file.write_all(bytes).and_then(|()| counted(file.sync_data())).and_then(|()| fs::rename(&draft, path));
        written.inspect_err(|_| drop(fs::remove_file(&draft)))?;
        self.broken.remove(path);
        Ok(())
    }

    fn remove(&mut self, path: &Path) -> io::Result<()> {
        self.settle();
        match fs::remove_file(path) {
            Ok(()) => self.prepare_entry(path)?,
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        self.broken.remove(path);
        Ok(())
    }

    /// Makes the folders above `path`, and notes those whose entries change.
    fn prepare_entry(&mut self, path: &Path) -> io::Result<()> {
        let folder = path.parent().ok_or(ErrorKind::InvalidInput)?;
        if !folder.exists() {
            self.prepare_entry(folder)?;
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        }
        self.unsynced_folders.insert(folder.to_owned());
        Ok(())
    }
}

fn named(path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display()))
}
