//! Which requests leave a trace outside the launcher.

use rustix::fs::OFlags;

use super::Request;

impl Request<'_> {
    /// The plain write that has the same effect, if this is a [`Self::SharedAppend`].
    pub(crate) fn as_write(&self) -> Option<Request<'_>> {
        let Request::SharedAppend { handle, position, bytes } = *self else { return None };
        Some(Request::Write { handle, offset: position, bytes })
    }

    /// Whether it may change a file's contents, status or names.
    pub(crate) fn changes_file(&self) -> bool {
        match *self {
            Request::Open { flags, .. } => OFlags::from_bits_retain(flags).intersects(OFlags::CREATE | OFlags::TRUNC),
            Request::Write { .. } | Request::Resize { .. } | Request::SetMode { .. } | Request::SetTimes { .. } => true,
            Request::MakeFolder { .. } | Request::Symlink { .. } | Request::Link { .. } => true,
            Request::Remove { .. } | Request::Rename { .. } => true,
            _ => false,
        }
    }

    /// Whether it may do so, now or later, or tell a command anything.
    pub(crate) fn has_effect(&self) -> bool {
        use Request::{Feed, Offer, OpenFilter, Run, Script};
        self.changes_file() || matches!(self, Offer { .. } | Run { .. } | OpenFilter { .. } | Feed { .. } | Script(_))
    }
}
