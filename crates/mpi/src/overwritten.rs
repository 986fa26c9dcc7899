//! Whether the program overwrites the requests of its receives, and so can only count on collectives to finish them.
//!
//! It may have copied the request, so this decides only how long a collective looks for their messages.

use std::cell::Cell;

use crate::handles::Global;
use crate::matching::Ticket;

#[derive(Clone, Copy, PartialEq)]
enum Seen {
    Nothing,
    /// The latest receive, whose request is at this address.
    Posted(usize, Ticket),
    /// Another request has been put there.
    Overwritten(Ticket),
    /// The program has asked about that receive all the same.
    Copied,
}

static SEEN: Global<Cell<Seen>> = Global::new(Cell::new(Seen::Nothing));

/// A call puts a request at this address.
#[inline]
pub fn note_request(address: usize, receive: Option<Ticket>) {
    match (SEEN.get(), receive) {
        (Seen::Posted(at, ticket), _) if at == address => SEEN.set(Seen::Overwritten(ticket)),
        (Seen::Nothing | Seen::Posted(..), Some(ticket)) => SEEN.set(Seen::Posted(address, ticket)),
        _ => {}
    }
}

/// The program waits for an operation, tests it or frees it.
#[inline]
pub fn note_use(ended: Ticket) {
    match SEEN.get() {
        Seen::Posted(_, ticket) if ticket == ended => SEEN.set(Seen::Nothing),
        Seen::Overwritten(ticket) if ticket == ended => SEEN.set(Seen::Copied),
        _ => {}
    }
}

pub fn is_seen() -> bool {
    matches!(SEEN.get(), Seen::Overwritten(_))
}
