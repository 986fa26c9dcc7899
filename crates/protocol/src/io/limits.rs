//! The limits of flow control between nodes, which their drivers set (journal/credit.md).

/// The furthest that a sender may run ahead of what the receiver has read. The rest stays in the log, so that a replaying rank
/// is not flooded, and no unread message makes an image larger.
pub const WINDOW: u64 = 4 << 20;

/// How much a machine's inboxes may hold of what other machines' ranks have sent, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct CreditLimits {
    /// The window that each stream has in any case. It is no less than 8.
    pub least: u64,
    /// For all of them, beyond that.
    pub pool: u64,
}

/// What a link holds, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    /// What the kernel has yet to take.
    pub unsent: u64,
    /// That, and all that may have to be sent again.
    pub unacknowledged: u64,
}

/// How many bytes of streams a node's links may hold. Each limit may be passed by a frame.
#[derive(Clone, Copy, Debug)]
pub struct LinkLimits {
    /// In each link.
    pub unsent: u64,
    /// Unacknowledged, in all of them.
    pub in_all: u64,
}
