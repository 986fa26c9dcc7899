//! A replica's part in archiving: it pins the checkpoints that the launcher names, and uploads some of them.

use holdfast_archive::{Archive, MARK, RETRY_AFTER, Set};
use holdfast_net::{BlobStore, Loan, RequestId};
use holdfast_protocol::types::determinant_log::Journal;
use holdfast_protocol::types::manifest::{Holding, Parcel};
use holdfast_protocol::{JobId, Machine, MachineId, Rank};
use holdfast_wire::{CheckOrder, Object, Place, Response, UploadOrder, UploadReport};
use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use crate::job::parcel_name;
use crate::mailbox::{Mailbox, News};

/// Pinned checkpoints take room on the disk, so they are released if the launcher does not ask again in this time.
const LEASE: Duration = Duration::from_secs(30);
const UPLOADS_AT_ONCE: usize = 2;

/// By job, with the time of the last order.
#[derive(Default)]
pub(crate) struct Archiving(BTreeMap<JobId, (Arc<Mutex<Task>>, Instant)>);

/// This machine's part of one set. The threads that upload stop when it is dropped.
struct Task {
    order: UploadOrder,
    pinned: BTreeMap<Rank, Arc<Pinned>>,
    /// The ranks that some thread has taken, or has finished.
    taken: Vec<Rank>,
    threads: usize,
    report: UploadReport,
}

/// Once open, a parcel outlives the next commit, so the archive may be slower than the checkpoints.
struct Pinned {
    holding: Holding,
    parcels: HashMap<Parcel, Loan>,
}

impl Archiving {
    pub fn answer(&mut self, order: UploadOrder, machine: &Machine, blob_store: &BlobStore) -> UploadReport {
        let id = order.job;
        if machine.pool().jobs.get(&id).is_none_or(|job| job.generation < order.generation) {
            return UploadReport::default();
        }
        let known = self.0.remove(&id).map(|(task, _)| task);
        // A number is used again if its launcher has not got beyond pinning.
        let is_same = |earlier: &UploadOrder| (earlier.set, earlier.generation) == (order.set, order.generation);
        let known = known.filter(|task| is_same(&task.lock().expect("a panic aborts").order));
        let shared = known.unwrap_or_else(|| Arc::new(Mutex::new(Task::new(order.clone(), machine, blob_store))));
        self.0.insert(id, (shared.clone(), Instant::now()));
        let mut task = shared.lock().expect("a panic aborts");
        let wanted = |rank: &Rank| order.assignment.pin.contains(rank);
        task.pinned.retain(|rank, _| wanted(rank));
        task.report.uploaded.retain(|(holding, _)| wanted(&holding.rank));
        let lacks = order.assignment.pin.iter().copied().filter(|rank| !task.pinned.contains_key(rank)).collect();
        task.order = order;
        while task.threads < task.waiting().count().min(UPLOADS_AT_ONCE) {
            task.threads += 1;
            let (shared, me) = (Shared(Arc::downgrade(&shared)), machine.spec().id);
            holdfast_net::spawn(c"archive", move || shared.work(me));
        }
        UploadReport { lacks, ..task.report.clone() }
    }

    pub fn tidy(&mut self) {
        self.0.retain(|_, (_, ordered_at)| ordered_at.elapsed() < LEASE);
    }
}

/// Answers with [`News::Answered`].
pub(crate) fn check(id: RequestId, CheckOrder { place, settings, set, rank }: CheckOrder, mailbox: &Mailbox) {
    let mailbox = mailbox.clone();
    holdfast_net::spawn(c"unarchive", move || {
        let checked = Archive::open(&place, &settings).and_then(|archive| archive.set(set).check(rank));
        let response = checked.map_or_else(|error| Response::Refused(error.to_string()), |()| Response::Done);
        mailbox.send(News::Answered(id, response));
    });
}

impl Task {
    fn new(order: UploadOrder, machine: &Machine, blob_store: &BlobStore) -> Task {
        let lender = blob_store.lender();
        let pin = |&rank| {
            let holding = machine.holding(order.job, rank)?;
            let open = |parcel| Some((parcel, lender.lend(&parcel_name(order.job, parcel)).ok()?));
            let parcels = holding.manifest.parcels().map(open).collect::<Option<_>>()?;
            Some((rank, Arc::new(Pinned { holding, parcels })))
        };
        let pinned = order.assignment.pin.iter().filter_map(pin).collect();
        Task { order, pinned, taken: Vec::new(), threads: 0, report: Default::default() }
    }

    fn waiting(&self) -> impl Iterator<Item = &Arc<Pinned>> {
        let untaken = self.order.assignment.upload.iter().filter(|rank| !self.taken.contains(rank));
        untaken.filter_map(|rank| self.pinned.get(rank))
    }

    /// The next checkpoint for a thread, which ends if there is none.
    fn take(&mut self) -> Option<(Arc<Pinned>, UploadOrder)> {
        let next = self.waiting().next().cloned();
        self.threads -= usize::from(next.is_none());
        next.inspect(|next| self.taken.push(next.holding.rank)).map(|next| (next, self.order.clone()))
    }
}

/// Any machine can give an order, and must not have this one write in a folder that no launcher has made an archive.
fn open_claimed(order: &UploadOrder) -> io::Result<Archive> {
    if let Place::Folder(folder) = &order.place {
        folder.join(MARK).metadata()?;
    }
    Archive::open(&order.place, &order.settings)
}

/// A thread's handle on a task.
struct Shared(Weak<Mutex<Task>>);

impl Shared {
    fn with<T>(&self, action: impl FnOnce(&mut Task) -> T) -> Option<T> {
        self.0.upgrade().map(|task| action(&mut task.lock().expect("a panic aborts")))
    }

    fn work(&self, me: MachineId) {
        // On Linux this acts on the calling thread alone. A refusal costs only politeness.
        let _ = rustix::process::setpriority_process(None, 10);
        let mut archive = None;
        while let Some((pinned, order)) = self.with(Task::take).flatten() {
            let opened = archive.take().map_or_else(|| open_claimed(&order), Ok);
            match opened.and_then(|opened| self.upload(&archive.insert(opened).set(order.set), &pinned, me)) {
                Ok(object) => {
                    let holding = Holding { journal: Journal::default(), ..pinned.holding.clone() };
                    self.with(|task| (task.report.uploaded.push((holding, object)), task.report.trouble = None));
                }
                Err(error) => {
                    tracing::warn!("cannot archive rank {} of job {}: {error}", pinned.holding.rank, order.job);
                    self.with(|task| {
                        task.taken.retain(|rank| *rank != pinned.holding.rank);
                        task.report.trouble = task.pinned.contains_key(&pinned.holding.rank).then(|| error.to_string());
                    });
                    std::thread::sleep(RETRY_AFTER);
                }
            }
        }
    }

    fn upload(&self, set: &Set, pinned: &Pinned, me: MachineId) -> io::Result<Object> {
        let rank = pinned.holding.rank;
        set.put_rank(me, &pinned.holding, |parcel, sink| {
            let mut counted = Counted { sink, shared: self, rank, has_failed: false };
            let copied = pinned.parcels[&parcel].copy_to(&mut counted);
            // Then it is this machine's copy that is damaged.
            if copied.is_err() && !counted.has_failed {
                self.with(|task| task.pinned.remove(&rank));
            }
            copied
        })
    }
}

/// Reports an upload's progress, and ends it when it is not wanted any more.
struct Counted<'a> {
    sink: &'a mut dyn Write,
    shared: &'a Shared,
    rank: Rank,
    has_failed: bool,
}

impl Write for Counted<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.sink.write(bytes).inspect_err(|_| self.has_failed = true)?;
        let is_wanted = self.shared.with(|task| {
            task.report.bytes += length as u64;
            task.pinned.contains_key(&self.rank)
        });
        if is_wanted == Some(true) { Ok(length) } else { Err(io::Error::other("it is not wanted any more")) }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.sink.flush()
    }
}
