//! Partitioned communication. All partitions travel in one message, which leaves when the last is ready, as the standard
//! allows. So what a rank sends does not depend on the order in which they became ready.

use std::cell::{Cell, RefCell};

use crate::buffer::Buffer;
use crate::communicator::Comm;
use crate::error::{Result, ensure, error};
use crate::header::{Context, Header, Pattern, Traffic};
use crate::matching::{Receipt, Ticket};
use crate::progress::{matcher, wait_for_room};
use crate::request::{Persistent, Work};

/// Sends and receives pair off in the order in which they were made, not started, so each pair has a context of its own.
fn next_context(comm: &Comm, sends: bool, peer: u32, tag: i32) -> Context {
    // Its multiples lie far apart, so that two contexts are alike only by a chance of one in 2^61.
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let mut counts = comm.partitioned.borrow_mut();
    let count = counts.entry((sends, peer, tag)).or_default();
    *count += 1;
    Context::new(comm.identity.get().0 ^ count.wrapping_mul(GOLDEN_RATIO), Traffic::Partitioned)
}

fn check_partition(partition: i32, partitions: usize) -> Result<usize> {
    ensure!((partition as usize) < partitions, Arg, "there is no partition {partition} among {partitions}");
    Ok(partition as usize)
}

pub struct Sender {
    /// None for `MPI_PROC_NULL`.
    header: Option<Header>,
    data: Buffer,
    ready: RefCell<Vec<bool>>,
    /// How many partitions are not ready, and the ticket that is done when none is left.
    pending: Cell<Option<(usize, Ticket)>>,
}

impl Sender {
    pub fn new(data: Buffer, partitions: usize, to: i32, tag: i32, comm: &Comm) -> Result<Sender> {
        let header = comm.header(to, tag, data.bytes())?;
        let header = header.map(|header| Header { context: next_context(comm, true, header.peer, tag), ..header });
        Ok(Sender { header, data, ready: vec![false; partitions].into(), pending: None.into() })
    }

    pub fn mark_ready(&self, partition: i32) -> Result {
        let mut ready = self.ready.borrow_mut();
        let place = check_partition(partition, ready.len())?;
        let pending = self.pending.get().filter(|_| !ready[place]);
        let (left, ticket) = pending
            .ok_or_else(|| error!(Request, "partition {place} is ready already, or the request is not started"))?;
        ready[place] = true;
        drop(ready);
        self.send_or_await(left - 1, ticket);
        Ok(())
    }

    fn send_or_await(&self, left: usize, ticket: Ticket) {
        self.pending.set((left > 0).then_some((left, ticket)));
        if left == 0 {
            if let Some(header) = self.header {
                wait_for_room(&header);
                matcher().send(header, &self.data);
            }
            matcher().complete(ticket, Receipt::default());
        }
    }
}

impl Persistent for Sender {
    fn start(&self) -> Result<Work> {
        let ticket = matcher().begin();
        self.ready.borrow_mut().fill(false);
        let partitions = self.ready.borrow().len();
        self.send_or_await(partitions, ticket);
        Ok(Work::Ticket(ticket))
    }
}

pub struct Receiver {
    /// None for `MPI_PROC_NULL`.
    pattern: Option<Pattern>,
    into: Buffer,
    partitions: usize,
}

impl Receiver {
    pub fn new(into: Buffer, partitions: usize, from: i32, tag: i32, comm: &Comm) -> Result<Receiver> {
        let pattern = comm.header(from, tag, 0)?.map(|Header { peer, .. }| Pattern {
            context: next_context(comm, false, peer, tag),
            peer: Some(peer),
            tag: Some(tag),
        });
        Ok(Receiver { pattern, into, partitions })
    }

    pub fn check(&self, partition: i32) -> Result {
        check_partition(partition, self.partitions).map(drop)
    }
}

impl Persistent for Receiver {
    fn start(&self) -> Result<Work> {
        Ok(Work::receive(self.pattern, self.into.clone()))
    }
}
