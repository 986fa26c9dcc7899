//! The log as keys in etcd.
//!
//! Each batch is written once, under a key that no other batch has, and etcd's revisions give the order. So seats
//! never compete for an index, a write can be repeated without doubling, and compaction removes nothing we need.
//! Old batches are deleted, in one step with a note of the index that the log then starts at.
//!
//! A watch may skip events in silence. So the step that writes a batch also touches one key, whose version in the store
//! is then that batch's number. An event counts only if its number is the next; otherwise the log is read again.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::convert::Infallible;
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use etcd_client::{
    Client, Compare, CompareOp, EventType, GetOptions, KeyValue, Txn, TxnOp, TxnOpResponse, WatchOptions,
};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use holdfast_protocol::machine::coordinator_lifecycle::audit;
use tokio::time::sleep;

use crate::batch;
use crate::failure::{Failure, within};
use crate::orders::Origin;
use crate::worker::Worker;

/// How often a seat checks that a majority answers.
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// A seat stops serving this long after it began its last good probe.
const LAPSE: Duration = Duration::from_millis(2800);
/// A write forwarded to a leader that then dies is never answered, so another is sent beside it after this long.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
/// A change of leader fails writes too, but not for so long.
const REFUSED_FOR: Duration = Duration::from_secs(4);
/// Reads are answered within [`LAPSE`] meanwhile, so slow disks do not explain this long without a commit.
const UNCOMMITTED_FOR: Duration = Duration::from_secs(6);
const RETRY: Duration = Duration::from_millis(20);
/// For reading or writing the whole log.
const BULK_LIMIT: Duration = Duration::from_secs(30);
/// A site's etcd allows 128 operations in a transaction.
const DELETED_AT_ONCE: usize = 100;

pub(crate) struct EtcdLog<'a> {
    worker: &'a Worker,
    client: Client,
    /// The start of every batch's key.
    batches: String,
    /// This key exists once any seat has found the log too short, and then none serves.
    behind: String,
    /// This key is written to find out whether writes work again.
    probed: String,
    /// The key, among the batches, of the index of the log's first entry.
    first: String,
    /// The key, among the batches, whose version is the number of batches ever written.
    count: String,
    /// That version, as of the entries read so far.
    counted: Cell<i64>,
    /// The index after the entries read so far.
    length: Cell<u64>,
    /// The keys of those that may still be there, each with the index after its last entry.
    stored: RefCell<VecDeque<(Vec<u8>, u64)>>,
}

impl<'a> EtcdLog<'a> {
    pub fn new(worker: &'a Worker, client: Client, prefix: &str) -> EtcdLog<'a> {
        let (batches, behind) = (format!("{prefix}/log/"), format!("{prefix}/behind"));
        let (first, probed) = (format!("{batches}first"), format!("{prefix}/probed"));
        let (count, (counted, length, stored)) = (format!("{batches}count"), Default::default());
        EtcdLog { worker, client, batches, behind, probed, first, count, counted, length, stored }
    }

    /// Reads and appends until something fails, which includes losing touch with the majority.
    pub async fn serve(self) -> Failure {
        let Err(failure) = self.try_serve().await;
        self.worker.set_serving(false);
        if matches!(failure, Failure::Behind(_)) {
            self.worker.is_behind();
        }
        if matches!(failure, Failure::Behind(_) | Failure::Malformed | Failure::Unwritable(_) | Failure::Uncommitted) {
            self.worker.trouble(failure.to_string());
            sleep(PROBE_EVERY).await;
        }
        failure
    }

    async fn try_serve(&self) -> Result<Infallible, Failure> {
        within(LAPSE, self.touch_majority()).await?;
        if self.worker.refused_since.get().is_some() {
            let mut kv = self.client.kv_client();
            self.note_write(within(LAPSE, kv.put(self.probed.as_str(), "", None)).await.map(drop))?;
        }
        let revision = within(BULK_LIMIT, self.read_all()).await?;
        tokio::select! {
            ended = self.watch(revision + 1) => ended,
            ended = self.probe() => ended,
            ended = self.trim() => ended,
            ended = self.append() => ended,
        }
    }

    /// A linearizable read: one round of heartbeats, and nothing written to disk. Returns the last batch's number.
    async fn touch_majority(&self) -> Result<i64, Failure> {
        let reads = [&self.behind, &self.count].map(|key| TxnOp::get(key.as_str(), None));
        let mut notes = Vec::new();
        for answer in self.client.kv_client().txn(Txn::new().and_then(reads)).await?.op_responses() {
            let TxnOpResponse::Get(mut read) = answer else { return Err(Failure::Malformed) };
            notes.extend(read.take_kvs());
        }
        match find(&notes, &self.behind) {
            Some(verdict) => Err(Failure::Behind(String::from_utf8_lossy(verdict.value()).into_owned())),
            None => Ok(find(&notes, &self.count).map_or(0, KeyValue::version)),
        }
    }

    /// Delivers what the log holds now, and returns the revision of that moment.
    async fn read_all(&self) -> Result<i64, Failure> {
        self.write_history().await?;
        // Taken first: whatever was committed before the read began must be in it.
        let known = self.worker.known();
        let mut kv = self.client.kv_client().max_decoding_message_size(usize::MAX);
        let mut all = kv.get(self.batches.as_str(), Some(GetOptions::new().with_prefix())).await?;
        let (notes, mut batches): (Vec<_>, Vec<_>) = all.take_kvs().into_iter().partition(|it| self.is_note(it));
        let first = find(&notes, &self.first).map_or(Ok(0), |note| note.value().try_into().map(u64::from_be_bytes));
        let first = first.map_err(|_| Failure::Malformed)?;
        if first > self.worker.wanted_from() {
            // The agent gets what has been dropped from its peers.
            sleep(HEDGE_AFTER).await;
            return Err(Failure::Interrupted);
        }
        batches.sort_by_key(KeyValue::create_revision);
        let counts = batches.iter().map(|stored| Some(batch::unpack(stored.value())?.len() as u64));
        let length = first + counts.sum::<Option<u64>>().ok_or(Failure::Malformed)?;
        let seeded = self.worker.orders.borrow().seeded;
        if length < seeded && known <= seeded {
            // The founder is still writing. Any later entry would show that it had once finished.
            return Err(Failure::Interrupted);
        }
        if let Err(verdict) = audit(length, known) {
            kv.put(self.behind.as_str(), verdict.as_str(), None).await?;
            return Err(Failure::Behind(verdict));
        }
        self.length.set(first);
        self.counted.set(find(&notes, &self.count).map_or(0, KeyValue::version));
        batches.iter().try_for_each(|stored| self.deliver(stored))?;
        Ok(all.header().ok_or(Failure::Malformed)?.revision())
    }

    fn is_note(&self, stored: &KeyValue) -> bool {
        [&self.first, &self.count].iter().any(|key| stored.key() == key.as_bytes())
    }

    async fn write_history(&self) -> Result<(), Failure> {
        let Origin::Found { first, history, .. } = self.worker.orders.borrow().origin.clone() else { return Ok(()) };
        self.write(&self.first, &first.to_be_bytes(), None).await?;
        let mut written = 0;
        while written < history.len() {
            let (batch, count) = batch::pack(&history[written..]);
            // Once the log has been trimmed, a batch that is absent must stay so.
            let untrimmed = Compare::value(self.first.as_str(), CompareOp::Equal, first.to_be_bytes());
            self.write(&format!("{}history-{written}", self.batches), &batch, Some(untrimmed)).await?;
            written += count;
        }
        Ok(())
    }

    fn deliver(&self, stored: &KeyValue) -> Result<(), Failure> {
        for entry in batch::unpack(stored.value()).ok_or(Failure::Malformed)? {
            self.worker.deliver(self.length.replace(self.length.get() + 1), entry);
        }
        self.stored.borrow_mut().push_back((stored.key().to_vec(), self.length.get()));
        Ok(())
    }

    /// Deletes the batches that the agent no longer wants, unless another seat has.
    async fn trim(&self) -> Result<Infallible, Failure> {
        loop {
            let below = self.worker.orders.borrow().unwanted_below;
            let next = || self.stored.borrow_mut().pop_front_if(|(_, end)| *end <= below);
            let batches: Vec<_> = std::iter::from_fn(next).take(DELETED_AT_ONCE).collect();
            if let Some(first) = batches.last().map(|(_, end)| end.to_be_bytes()) {
                let deletions = batches.into_iter().map(|(key, _)| TxnOp::delete(key, None));
                let steps: Vec<_> = deletions.chain([TxnOp::put(self.first.as_str(), first, None)]).collect();
                let once = Txn::new().when([Compare::value(self.first.as_str(), CompareOp::Less, first)]);
                let once = once.and_then(steps);
                // Each step counts on those before it, and a change of leader may fail or swallow one.
                while within(LAPSE, self.client.kv_client().txn(once.clone())).await.is_err() {
                    sleep(HEDGE_AFTER).await;
                }
                tracing::info!(first = u64::from_be_bytes(first), "the ledger is trimmed");
            } else {
                sleep(PROBE_EVERY).await;
            }
        }
    }

    async fn watch(&self, revision: i64) -> Result<Infallible, Failure> {
        let options = WatchOptions::new().with_prefix().with_start_revision(revision);
        let mut watcher = self.client.watch_client().max_decoding_message_size(usize::MAX);
        let mut stream = watcher.watch(self.batches.as_str(), Some(options)).await?;
        let mut last_batch = None::<KeyValue>;
        while let Some(news) = stream.message().await?.filter(|news| !news.canceled()) {
            for event in news.events().iter().filter(|event| event.event_type() == EventType::Put) {
                match event.kv().ok_or(Failure::Malformed)? {
                    count if count.key() == self.count.as_bytes() => self.deliver_if_next(last_batch.take(), count)?,
                    note if self.is_note(note) => {}
                    batch if batch.version() == 1 => last_batch = Some(batch.clone()),
                    _ => return Err(Failure::Malformed),
                }
            }
        }
        Err(Failure::Interrupted)
    }

    fn deliver_if_next(&self, batch: Option<KeyValue>, count: &KeyValue) -> Result<(), Failure> {
        let is_next = count.version() == self.counted.get() + 1;
        let Some(batch) = batch.filter(|batch| is_next && batch.mod_revision() == count.mod_revision()) else {
            tracing::warn!("etcd's watch has skipped an event, so the ledger is read again");
            return Err(Failure::Interrupted);
        };
        self.counted.set(count.version());
        self.deliver(&batch)
    }

    async fn probe(&self) -> Result<Infallible, Failure> {
        let mut lapses = Instant::now() + LAPSE;
        loop {
            let (began, known) = (Instant::now(), self.worker.known());
            let count = match within(lapses.saturating_duration_since(began), self.touch_majority()).await {
                Ok(count) => count,
                // A change of leader fails the reads in flight.
                Err(Failure::Etcd(_)) if Instant::now() < lapses => {
                    sleep(RETRY).await;
                    continue;
                }
                Err(failure) => return Err(failure),
            };
            lapses = began + LAPSE;
            self.worker.set_serving(true);
            sleep(PROBE_EVERY).await;
            if self.length.get() < known || self.counted.get() < count {
                // Either the watch is slow or entries are missing; reading everything again tells which.
                return Err(Failure::Interrupted);
            }
        }
    }

    async fn append(&self) -> Result<Infallible, Failure> {
        let writer = RandomState::new().hash_one(std::process::id());
        let (mut pending, mut sequence) = (Vec::new(), 0u64);
        // The log's length, and for how long writes have been tried in vain while it had that.
        let mut vain = (0, Duration::ZERO);
        loop {
            self.worker.gather(&mut pending).await;
            let (batch, count) = batch::pack(pending.iter().map(|proposal| &proposal.entry));
            let (key, expires) = (format!("{}{writer:016x}-{sequence}", self.batches), pending[0].expires);
            sequence += 1;
            let (began, length) = (Instant::now(), self.length.get());
            if let Ok(committed) = tokio::time::timeout_at(expires.into(), self.commit(&key, &batch, expires)).await {
                committed?;
                pending.drain(..count);
                vain.1 = Duration::ZERO;
                continue;
            }
            // No more than was meant counts, since this machine may have stood still itself.
            let waited = expires.saturating_duration_since(began);
            vain = (length, if vain.0 == length { vain.1 + waited } else { waited });
            // Heartbeats may pass where entries do not. A seat that served on would hide that nothing is entered.
            if vain.1 >= UNCOMMITTED_FOR && self.length.get() == length {
                self.worker.refused_since.set(Some(Instant::now()));
                return Err(Failure::Uncommitted);
            }
        }
    }

    async fn commit(&self, key: &str, batch: &[u8], expires: Instant) -> Result<(), Failure> {
        let attempt = async |delay: Duration| {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            // A leader without a majority would keep the write in its log and commit it whenever the majority
            // returned. So it is handed over only once a majority has been seen alive after the proposal.
            self.touch_majority().await?;
            if Instant::now() >= expires {
                return Err(Failure::Silence);
            }
            self.note_write(self.write(key, batch, None).await)
        };
        let mut attempts = FuturesUnordered::from_iter([attempt(Duration::ZERO)]);
        loop {
            match tokio::time::timeout(HEDGE_AFTER, attempts.next()).await {
                Ok(Some(ended @ (Ok(()) | Err(Failure::Unwritable(_))))) => return ended,
                Ok(_) => attempts.push(attempt(RETRY)),
                Err(_) => attempts.push(attempt(Duration::ZERO)),
            }
        }
    }

    /// A store at its quota answers reads, and refuses writes. A seat that served from it would hide that nothing is entered.
    fn note_write(&self, written: Result<(), Failure>) -> Result<(), Failure> {
        let since = &self.worker.refused_since;
        match &written {
            Ok(()) => since.set(None),
            Err(Failure::Etcd(error)) if since.get().is_some_and(|since| since.elapsed() >= REFUSED_FOR) => {
                return Err(Failure::Unwritable(error.to_string()));
            }
            Err(Failure::Etcd(_)) => since.set(since.get().or(Some(Instant::now()))),
            Err(_) => {}
        }
        written
    }

    async fn write(&self, key: &str, batch: &[u8], condition: Option<Compare>) -> Result<(), Failure> {
        let absent = |key: &str| Compare::version(key, CompareOp::Equal, 0);
        let conditions: Vec<_> = [absent(key), absent(&self.behind)].into_iter().chain(condition).collect();
        let steps = [TxnOp::put(key, batch, None), TxnOp::put(self.count.as_str(), "", None)];
        let once = Txn::new().when(conditions).and_then(steps);
        self.client.kv_client().txn(once).await?;
        Ok(())
    }
}

fn find<'a>(notes: &'a [KeyValue], key: &str) -> Option<&'a KeyValue> {
    notes.iter().find(|note| note.key() == key.as_bytes())
}
