//! Which requests leave a trace outside the launcher.

use rustix::fs::OFlags;

use super::{HEADER, Handle, Request, first_frame};

impl Request<'_> {
    /// The plain write that has the same effect, if this is a [`Self::SharedAppend`].
    pub(crate) fn as_write(&self) -> Option<Request<'_>> {
        let Request::SharedAppend { handle, position, bytes } = *self else { return None };
        Some(Request::Write { handle, offset: position, bytes })
    }

    /// The offsets and bytes of the writes through `handle`, among the one-way requests with which a `stream` begins.
    pub(crate) fn writes_in(mut stream: &[u8], handle: Handle) -> impl Iterator<Item = (Option<u64>, &[u8])> {
        let writes = std::iter::from_fn(move || {
            let body = first_frame(stream)?;
            stream = &stream[HEADER + body.len()..];
            match postcard::from_bytes(body).ok()? {
                Request::Write { handle, offset, bytes }
                | Request::SharedAppend { handle, position: offset, bytes } => Some(Some((handle, (offset, bytes)))),
                other => other.is_one_way().then_some(None),
            }
        });
        writes.flatten().filter(move |it| it.0 == handle).map(|it| it.1)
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
