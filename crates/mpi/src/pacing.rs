//! No non-blocking call waits for its receiver. The call that waits for its request does (journal/flow-control.md).
//!
//! So each request has an account of what it has sent to whom. Short messages are only sampled, so most requests have none.
//! Waits are counted for the replay, so which requests have one depends on the sizes of messages alone.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use holdfast_rank::{self as runtime, Envelope, Stage};

use crate::handles::Global;
use crate::header::Header;
use crate::matching::Ticket;
use crate::progress;

/// Of shorter messages, one stands for so many bytes. It is prime, so that no loop has the same one sampled each time.
const GRAIN: u64 = 65_521;
/// The accounts of sends are numbered from 1 to this and round again, so requests that the program has lost cost no memory.
pub const NUMBERS: u32 = 1 << 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Account {
    /// Of a send that was over at once.
    Send(u32),
    Operation(Ticket),
}

/// Bytes by receiver.
static ACCOUNTS: Global<RefCell<BTreeMap<Account, BTreeMap<u32, u64>>>> = Global::new(RefCell::new(BTreeMap::new()));
static UNSAMPLED: Global<Cell<u64>> = Global::new(Cell::new(0));
static LAST_NUMBER: Global<Cell<u32>> = Global::new(Cell::new(0));

/// The bytes that a message stands for.
#[inline]
fn sample(header: &Header) -> Option<u64> {
    let bytes = (header.bytes + Envelope::SIZE) as u64;
    if bytes >= GRAIN {
        return Some(bytes);
    }
    let unsampled = UNSAMPLED.get() + bytes;
    UNSAMPLED.set(if unsampled >= GRAIN { unsampled - GRAIN } else { unsampled });
    (unsampled >= GRAIN).then_some(GRAIN)
}

fn enter(account: Account, peer: u32, bytes: u64) {
    *ACCOUNTS.borrow_mut().entry(account).or_default().entry(peer).or_default() += bytes;
    runtime::note_request(peer, bytes, Stage::Started);
}

/// Gives the number of the send's account, or 0.
#[inline]
pub fn note_send(header: &Header) -> u32 {
    let Some(bytes) = sample(header) else { return 0 };
    let number = LAST_NUMBER.get() % NUMBERS + 1;
    LAST_NUMBER.set(number);
    close(Account::Send(number), false);
    enter(Account::Send(number), header.peer, bytes);
    number
}

#[inline]
pub fn note_send_of(ticket: Ticket, header: &Header) {
    if let Some(bytes) = sample(header) {
        enter(Account::Operation(ticket), header.peer, bytes);
    }
}

pub fn receiver_of_send(number: u32) -> Option<u32> {
    ACCOUNTS.borrow().get(&Account::Send(number))?.keys().next().copied()
}

/// Ends a request. If the call `may_wait`, it does so while a receiver is far behind with what came before.
#[inline]
pub fn close(account: Account, may_wait: bool) {
    if account != Account::Send(0) && !ACCOUNTS.borrow().is_empty() {
        settle(account, may_wait);
    }
}

fn settle(account: Account, may_wait: bool) {
    let sent = ACCOUNTS.borrow_mut().remove(&account);
    for (peer, bytes) in sent.into_iter().flatten() {
        if may_wait {
            progress::wait_for_receiver(peer);
        }
        runtime::note_request(peer, bytes, if may_wait { Stage::Awaited } else { Stage::Dropped });
    }
}
