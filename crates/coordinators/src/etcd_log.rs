//! The log as keys in etcd.
//!
//! Each batch is written once, under a key that no other batch has, and etcd's revisions give the order. So seats
//! never compete for an index, a write can be repeated without doubling, and compaction removes nothing we need.

use std::cell::Cell;
use std::convert::Infallible;
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use etcd_client::{Client, Compare, CompareOp, GetOptions, KeyValue, Txn, TxnOp, WatchOptions};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::sleep;

use crate::batch;
use crate::failure::{Failure, within};
use crate::worker::Worker;

/// How often a seat checks that a majority answers.
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// A seat stops serving this long after it began its last good probe.
const LAPSE: Duration = Duration::from_millis(2800);
/// A write forwarded to a leader that then dies is never answered, so another is sent beside it after this long.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
const RETRY: Duration = Duration::from_millis(20);
/// For reading or writing the whole log.
const BULK_LIMIT: Duration = Duration::from_secs(30);

pub(crate) struct EtcdLog<'a> {
    worker: &'a Worker,
    client: Client,
    /// The start of every batch's key.
    batches: String,
    /// This key exists once any seat has found the log too short, and then none serves.
    behind: String,
    /// Entries read so far.
    length: Cell<u64>,
}

impl<'a> EtcdLog<'a> {
    pub fn new(worker: &'a Worker, client: Client, prefix: &str) -> EtcdLog<'a> {
        let (batches, behind) = (format!("{prefix}/log/"), format!("{prefix}/behind"));
        EtcdLog { worker, client, batches, behind, length: Cell::new(0) }
    }

    /// Reads and appends until something fails, which includes losing touch with the majority.
    pub async fn serve(self) -> Failure {
        let Err(failure) = self.try_serve().await;
        self.worker.set_serving(false);
        if matches!(failure, Failure::Behind(_) | Failure::Malformed) {
            self.worker.trouble(failure.to_string());
            sleep(PROBE_EVERY).await;
        }
        failure
    }

    async fn try_serve(&self) -> Result<Infallible, Failure> {
        within(LAPSE, self.touch_majority()).await?;
        let revision = within(BULK_LIMIT, self.read_all()).await?;
        tokio::select! {
            ended = self.watch(revision + 1) => ended,
            ended = self.probe() => ended,
            ended = self.append() => match ended {},
        }
    }

    /// A linearizable read: one round of heartbeats, and nothing written to disk.
    async fn touch_majority(&self) -> Result<(), Failure> {
        match self.client.kv_client().get(self.behind.as_str(), None).await?.kvs().first() {
            Some(verdict) => Err(Failure::Behind(String::from_utf8_lossy(verdict.value()).into_owned())),
            None => Ok(()),
        }
    }

    /// Delivers what the log holds now, and returns the revision of that moment.
    async fn read_all(&self) -> Result<i64, Failure> {
        self.write_history().await?;
        // Taken first: whatever was committed before the read began must be in it.
        let known = self.worker.known();
        let mut kv = self.client.kv_client().max_decoding_message_size(usize::MAX);
        let mut all = kv.get(self.batches.as_str(), Some(GetOptions::new().with_prefix())).await?;
        let mut batches = all.take_kvs();
        batches.sort_by_key(KeyValue::create_revision);
        let entries: Option<Vec<_>> = batches.iter().map(|stored| batch::unpack(stored.value())).collect();
        let entries = entries.ok_or(Failure::Malformed)?.concat();
        if (entries.len() as u64) < known {
            // Seats that know less would go on appending until the count looked right, so the verdict is stored.
            let verdict = format!("they hold {} entries of the {known} that the pool has seen", entries.len());
            kv.put(self.behind.as_str(), verdict.as_str(), None).await?;
            return Err(Failure::Behind(verdict));
        }
        self.deliver(entries);
        Ok(all.header().ok_or(Failure::Malformed)?.revision())
    }

    async fn write_history(&self) -> Result<(), Failure> {
        let history = self.worker.orders.borrow().history();
        let mut written = 0;
        while written < history.len() {
            let (batch, count) = batch::pack(&history[written..]);
            self.write(&format!("{}history-{written}", self.batches), &batch).await?;
            written += count;
        }
        Ok(())
    }

    fn deliver(&self, entries: Vec<&[u8]>) {
        for entry in entries {
            self.worker.deliver(self.length.replace(self.length.get() + 1), entry);
        }
    }

    async fn watch(&self, revision: i64) -> Result<Infallible, Failure> {
        let options = WatchOptions::new().with_prefix().with_start_revision(revision);
        let mut watcher = self.client.watch_client().max_decoding_message_size(usize::MAX);
        let mut stream = watcher.watch(self.batches.as_str(), Some(options)).await?;
        while let Some(news) = stream.message().await?.filter(|news| !news.canceled()) {
            for event in news.events() {
                let created = event.kv().filter(|stored| stored.version() == 1);
                self.deliver(created.and_then(|stored| batch::unpack(stored.value())).ok_or(Failure::Malformed)?);
            }
        }
        Err(Failure::Interrupted)
    }

    async fn probe(&self) -> Result<Infallible, Failure> {
        let mut lapses = Instant::now() + LAPSE;
        loop {
            let (began, known) = (Instant::now(), self.worker.known());
            match within(lapses.saturating_duration_since(began), self.touch_majority()).await {
                Ok(()) => lapses = began + LAPSE,
                // A change of leader fails the reads in flight.
                Err(Failure::Etcd(_)) if Instant::now() < lapses => {
                    sleep(RETRY).await;
                    continue;
                }
                Err(failure) => return Err(failure),
            }
            self.worker.set_serving(true);
            sleep(PROBE_EVERY).await;
            if self.length.get() < known {
                // Either the watch is slow or entries are missing; reading everything again tells which.
                return Err(Failure::Interrupted);
            }
        }
    }

    async fn append(&self) -> Infallible {
        let writer = RandomState::new().hash_one(std::process::id());
        let (mut pending, mut sequence) = (Vec::new(), 0u64);
        loop {
            self.worker.gather(&mut pending).await;
            let (batch, count) = batch::pack(pending.iter().map(|proposal| &proposal.entry));
            let (key, expires) = (format!("{}{writer:016x}-{sequence}", self.batches), pending[0].expires);
            sequence += 1;
            if tokio::time::timeout_at(expires.into(), self.commit(&key, &batch, expires)).await.is_ok() {
                pending.drain(..count);
            }
        }
    }

    async fn commit(&self, key: &str, batch: &[u8], expires: Instant) {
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
            self.write(key, batch).await
        };
        let mut attempts = FuturesUnordered::from_iter([attempt(Duration::ZERO)]);
        loop {
            match tokio::time::timeout(HEDGE_AFTER, attempts.next()).await {
                Ok(Some(Ok(()))) => return,
                Ok(_) => attempts.push(attempt(RETRY)),
                Err(_) => attempts.push(attempt(Duration::ZERO)),
            }
        }
    }

    async fn write(&self, key: &str, batch: &[u8]) -> Result<(), Failure> {
        let absent = |key: &str| Compare::version(key, CompareOp::Equal, 0);
        let once = Txn::new().when([absent(key), absent(&self.behind)]).and_then([TxnOp::put(key, batch, None)]);
        self.client.kv_client().txn(once).await?;
        Ok(())
    }
}
