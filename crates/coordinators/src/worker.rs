//! The cluster log thread's side of its agent: orders and proposals come in, events go out.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use tokio::sync::{Mutex, mpsc, watch};

use crate::Event;
use crate::batch::ENTRY_BYTES_MAX;
use crate::orders::Orders;

/// An entry speaks of the moment it was proposed ("that machine is silent"), so it must not wait long.
const PROPOSAL_LIFE: Duration = Duration::from_secs(2);

pub(crate) struct Proposal {
    pub entry: Vec<u8>,
    pub expires: Instant,
}

impl Proposal {
    pub fn new(entry: Vec<u8>) -> Proposal {
        Proposal { entry, expires: Instant::now() + PROPOSAL_LIFE }
    }
}

pub(crate) struct Worker {
    pub orders: watch::Receiver<Orders>,
    proposals: Mutex<mpsc::Receiver<Proposal>>,
    on_event: Box<dyn Fn(Event) + Send + Sync>,
    /// The index after the last one delivered.
    delivered: Cell<u64>,
    serving: Cell<bool>,
    /// Since when the store has refused writes, though a majority answers.
    pub refused_since: Cell<Option<Instant>>,
    /// Said once, not at every retry.
    last_trouble: RefCell<String>,
}

impl Worker {
    pub fn new(
        orders: watch::Receiver<Orders>,
        proposals: mpsc::Receiver<Proposal>,
        on_event: Box<dyn Fn(Event) + Send + Sync>,
    ) -> Worker {
        Worker {
            orders,
            proposals: Mutex::new(proposals),
            on_event,
            delivered: Cell::new(0),
            serving: Cell::new(false),
            refused_since: Cell::new(None),
            last_trouble: RefCell::default(),
        }
    }

    /// How many entries were certainly committed.
    pub fn known(&self) -> u64 {
        self.orders.borrow().known.max(self.delivered.get())
    }

    /// The first index that the agent has neither been given nor heard of.
    pub fn wanted_from(&self) -> u64 {
        self.orders.borrow().wanted_from.max(self.delivered.get())
    }

    pub fn deliver(&self, index: u64, bytes: &[u8]) {
        let wanted = self.wanted_from();
        assert!(index <= wanted, "entry {index} would leave a gap after {wanted}");
        if index == wanted {
            self.delivered.set(index + 1);
            (self.on_event)(Event::Entry { index, bytes: bytes.to_vec() });
        }
    }

    pub fn is_serving(&self) -> bool {
        self.serving.get()
    }

    pub fn set_serving(&self, serving: bool) {
        if self.serving.replace(serving) != serving {
            if serving {
                self.last_trouble.take();
            }
            (self.on_event)(Event::Serving(serving));
        }
    }

    pub fn trouble(&self, trouble: String) {
        if self.last_trouble.replace(trouble.clone()) != trouble {
            (self.on_event)(Event::Trouble(trouble));
        }
    }

    pub fn is_behind(&self) {
        (self.on_event)(Event::Behind);
    }

    pub fn lacks_room(&self) {
        (self.on_event)(Event::NoRoom);
    }

    /// Tops `pending` up with new proposals and drops the expired. Returns once it holds at least one.
    pub async fn gather(&self, pending: &mut Vec<Proposal>) {
        let mut proposals = self.proposals.lock().await;
        loop {
            pending.extend(std::iter::from_fn(|| proposals.try_recv().ok()));
            if let Some(huge) = pending.iter().find(|proposal| proposal.entry.len() > ENTRY_BYTES_MAX) {
                self.trouble(format!("an entry of {} bytes is too large for the ledger", huge.entry.len()));
            }
            let now = Instant::now();
            pending.retain(|proposal| now < proposal.expires && proposal.entry.len() <= ENTRY_BYTES_MAX);
            if !pending.is_empty() {
                return;
            }
            pending.push(proposals.recv().await.expect("the ledger outlives its thread"));
        }
    }

    /// Runs `follow` whenever the agent should hold a seat, for stores that need only be connected to.
    pub async fn while_seated(&self, follow: impl AsyncFn()) {
        let mut orders = self.orders.clone();
        while orders.wait_for(Orders::wants_seat).await.is_ok() {
            tokio::select! {
                () = follow() => {}
                _ = orders.wait_for(|orders| !orders.wants_seat()) => {}
            }
            self.set_serving(false);
        }
    }
}
