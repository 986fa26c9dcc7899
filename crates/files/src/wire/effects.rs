//! What each request is about, and whether it leaves a trace outside the launcher.

use rustix::fs::OFlags;

use super::script::Cue;
use super::{HEADER, Handle, Request, Target, UNANSWERED, first_frame};

impl Request<'_> {
    /// That of the open file that it is about.
    pub fn handle(&self) -> Option<Handle> {
        match *self {
            Request::Read { handle, .. }
            | Request::Write { handle, .. }
            | Request::Offer { handle, .. }
            | Request::Lend { handle, .. }
            | Request::SharedAppend { handle, .. }
            | Request::Withdraw { handle }
            | Request::Resize { handle, .. }
            | Request::Lock { handle, .. }
            | Request::TestLock { handle, .. }
            | Request::Unlock { handle }
            | Request::Close { handle }
            | Request::EndLease { handle }
            | Request::Date { handle, .. }
            | Request::Grant { handle }
            | Request::Release { handle, .. }
            | Request::Persist { handle }
            | Request::List { handle, .. }
            | Request::SetMode { target: Target::Open(handle), .. }
            | Request::SetTimes { target: Target::Open(handle), .. } => Some(handle),
            _ => None,
        }
    }

    /// Whether the launcher sends no [`Reply`] to this.
    pub fn is_one_way(&self) -> bool {
        use Request::{Close, Release, Report, Resize, SharedAppend, Write, Writer};
        matches!(
            self,
            Write { .. }
                | SharedAppend { .. }
                | Resize { .. }
                | Close { .. }
                | Release { .. }
                | Report { .. }
                | Writer(_)
                | Request::EndLease { .. }
                | Request::Date { .. }
        ) || matches!(self, Request::Open { flags, .. } if flags & UNANSWERED != 0)
    }

    /// That, or the one that it opens.
    pub(crate) fn handle_or_new(&self) -> Option<Handle> {
        if let Request::Open { handle, .. } = *self { Some(handle) } else { self.handle() }
    }

    /// Whether its rank then knows no longer what an open would find.
    pub(crate) fn voids_leases(&self) -> bool {
        use Request::{Link, Remove, Rename, SetMode, SetTimes, Symlink};
        matches!(self, Remove { .. } | Rename { .. } | Link { .. } | Symlink { .. } | SetMode { .. } | SetTimes { .. })
            || self.concerns_all_files()
    }

    /// Whether it could see or overwrite the contents of any file.
    pub(crate) fn concerns_all_files(&self) -> bool {
        use Request::{BeforeChild, CloseFilter, Feed, OpenFilter, Run, Script, Settle, Sync};
        matches!(self, Run { .. } | OpenFilter { .. } | Feed { .. } | CloseFilter { .. } | Script(Cue::Exit { .. }))
            || matches!(self, Sync | BeforeChild | Settle)
    }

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
            Request::Remove { .. } | Request::Rename { .. } | Request::Date { .. } => true,
            _ => false,
        }
    }

    /// Whether it may do so, now or later, or tell a command anything.
    pub(crate) fn has_effect(&self) -> bool {
        use Request::{Feed, Offer, OpenFilter, Run, Script};
        self.changes_file() || matches!(self, Offer { .. } | Run { .. } | OpenFilter { .. } | Feed { .. } | Script(_))
    }

    /// Whether it has such an effect, or lets the rank, a child or a command go on to one.
    pub(crate) fn publishes(&self) -> bool {
        use Request::{BeforeChild, CloseFilter, Grant, Lend, SharedAppend};
        self.has_effect()
            || matches!(self, SharedAppend { .. } | CloseFilter { .. } | Grant { .. } | BeforeChild | Lend { .. })
    }
}
