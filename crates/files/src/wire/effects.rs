//! Which requests are answered, and which leave a trace outside the launcher.

use rustix::fs::OFlags;

use super::script::Cue;
use super::{HEADER, Handle, LockMode, Request, Target, first_frame};

impl Request<'_> {
    /// Whether the launcher sends no [`super::Reply`] to this.
    pub fn is_one_way(&self) -> bool {
        use Request::{AfterOthers, Close, Report, Resize, SharedAppend, Write, Writer};
        matches!(self, Write { .. } | SharedAppend { .. } | Resize { .. })
            || matches!(self, Close { .. } | Report { .. } | Writer(_) | AfterOthers)
    }

    /// Whether it comes after all that any rank has written before it, to whichever file.
    pub(crate) fn follows_all_writes(&self) -> bool {
        use Request::{AfterOthers, BeforeChild, CloseFilter, Feed, OpenFilter, Run, Script, Settle, Sync};
        matches!(self, Run { .. } | OpenFilter { .. } | Feed { .. } | CloseFilter { .. } | Script(Cue::Exit { .. }))
            || matches!(self, Sync | BeforeChild | Settle | AfterOthers)
    }

    /// The paths that it looks up.
    pub(crate) fn names(&self) -> impl Iterator<Item = &[u8]> {
        use Request::*;
        let names = match *self {
            Open { path, .. }
            | Status { path, .. }
            | Access { path, .. }
            | ReadLink { path }
            | ResolveFolder { path }
            | MakeFolder { path, .. }
            | Remove { path, .. }
            | Symlink { path, .. }
            | SetMode { target: Target::Path { path, .. }, .. }
            | SetTimes { target: Target::Path { path, .. }, .. } => [Some(path), None],
            Rename { from, to, .. } | Link { from, to, .. } => [Some(from), Some(to)],
            _ => [None, None],
        };
        names.into_iter().flatten()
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

    /// The size of the one-way requests with which a `stream` begins.
    pub(crate) fn one_way_length(stream: &[u8]) -> usize {
        let mut length = 0;
        while let Some(body) = first_frame(&stream[length..])
            && postcard::from_bytes::<Request>(body).is_ok_and(|it| it.is_one_way())
        {
            length += HEADER + body.len();
        }
        length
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

    /// Whether the rank waits for it, and another process may take it for a sign that earlier writes are there.
    pub(crate) fn may_announce(&self) -> bool {
        use Request::{Lock, Script, Unlock};
        self.changes_file() && !self.is_one_way()
            || matches!(self, Script(Cue::Write { .. }) | Unlock { .. })
            || matches!(self, Lock { lock, .. } if lock.mode == LockMode::Unlocked)
    }

    /// Whether it may do so, now or later, or tell a command anything.
    pub(crate) fn has_effect(&self) -> bool {
        use Request::{Feed, Offer, OpenFilter, Run, Script};
        match self {
            Script(cue) => !matches!(cue, super::script::Cue::Read { .. }),
            _ => self.changes_file() || matches!(self, Offer { .. } | Run { .. } | OpenFilter { .. } | Feed { .. }),
        }
    }
}
