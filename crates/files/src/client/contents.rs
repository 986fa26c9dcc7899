//! Open files: one-way writes, and reads through a cache.

use rustix::fs::OFlags;
use rustix::io::{Errno, Result};

use super::fetching::FETCH_MIN;
use super::leases::Standing;
use super::pages::Pages;
use super::{Client, Link};
use crate::wire::{Answer, FileId, Handle, Lock, LockFamily, LockMode, Request, Status, View};

/// The caches are part of every checkpoint, so they are small.
const CACHE_MAX: u64 = 8 << 20;
/// Of a file that it has never read, a rank keeps only the start of what it writes: enough for a scratch file.
const UNREAD_KEPT: u64 = 256 << 10;
const WRITE_MAX: usize = 1 << 20;
/// A rank waits for the launcher after writing this much, so that a slow disk there cannot fill memory here.
const UNANSWERED_MAX: usize = 32 << 20;
/// A rank that asks for a file's status, or reads at its end or at one place, this often without writing is polling.
const REPEATS_MAX: u32 = 3;

pub(super) struct Opened {
    id: FileId,
    readable: bool,
    writable: bool,
    /// A fence would take the file from under a process outside the job that has it open.
    is_inherited: bool,
    is_beside_children: bool,
    /// For the next [`Request::SharedAppend`].
    position: Option<u64>,
    pub standing: Standing,
}

#[derive(Default)]
pub(super) struct Cached {
    handles: u32,
    status: Status,
    pub pages: Pages,
    /// The count of messages heard at the last view; `None` if there is another reason to look again.
    pub viewed_at: Option<u64>,
    shared: bool,
    /// A handle through which the rank has changed this shared file since its last view.
    unsettled: Option<Handle>,
    has_other_writer: bool,
    /// How many views have found it changed by others.
    changes: u64,
    ever_read: bool,
    ever_locked: bool,
    /// The process may have some.
    has_record_locks: bool,
    /// The rank has changed it since its last view, so the times in `status` are old.
    is_touched: bool,
    repeats: u32,
    last_read_at: Option<u64>,
    /// Where the last fetch ended, and how much it asked for.
    pub last_fetch: (u64, u64),
}

impl<L: Link> Client<L> {
    pub(super) fn next_handle(&mut self) -> Handle {
        self.handles_made += 1;
        Handle(self.handles_made)
    }

    /// An open that waits, under a new handle unless it is given one. Its view is taken out of the answer.
    pub(super) fn open_as(
        &mut self,
        handle: Option<Handle>,
        path: &[u8],
        flags: u32,
        mode: u32,
    ) -> Result<(Handle, Answer)> {
        let parsed = OFlags::from_bits_retain(flags);
        if parsed.intersects(OFlags::CREATE | OFlags::TRUNC) {
            self.lookups.clear();
        }
        self.doubt_caches();
        let is_read = !parsed.intersects(OFlags::WRONLY | OFlags::PATH) && handle.is_none();
        let (handle, prefetch) = (handle.unwrap_or_else(|| self.next_handle()), if is_read { FETCH_MIN } else { 0 });
        let mut answer = self.exchange(&Request::Open { handle, path, flags, mode, prefetch: prefetch as u32 })?;
        let view = answer.take_view();
        parsed.intersects(OFlags::ACCMODE | OFlags::TRUNC).then(|| self.leases.void(Some(view.status.id)));
        let cached = self.add(handle, flags, view.status.id, Standing::Plain);
        cached.last_fetch = (prefetch, FETCH_MIN);
        // Something outside the job may have changed the file, and an open is where programs expect to see that.
        cached.pages.clear();
        self.accept(handle, 0, view);
        Ok((handle, answer))
    }

    /// For an open that has not waited, and is known to find this `status`.
    pub(super) fn adopt(&mut self, handle: Handle, flags: u32, status: Status, standing: Standing) {
        let heard = self.link.heard();
        let cached = self.add(handle, flags, status.id, standing);
        (cached.status, cached.viewed_at, cached.is_touched) = (status, Some(heard), true);
    }

    fn add(&mut self, handle: Handle, flags: u32, id: FileId, standing: Standing) -> &mut Cached {
        let parsed = OFlags::from_bits_retain(flags);
        let readable = !parsed.intersects(OFlags::WRONLY | OFlags::PATH);
        let writable = parsed.intersects(OFlags::WRONLY | OFlags::RDWR) && !parsed.contains(OFlags::PATH);
        self.handles.insert(
            handle,
            Opened { id, readable, writable, is_inherited: false, is_beside_children: false, position: None, standing },
        );
        let cached = self.files.entry(id).or_default();
        cached.handles += 1;
        cached
    }

    /// Says that a script has the file open too, so that it is not written directly.
    pub fn mark_inherited(&mut self, handle: Handle) {
        self.handles.entry(handle).and_modify(|opened| opened.is_inherited = true);
    }

    /// Says whether children write the file too. Each change then waits, since the rank may tell them of it.
    pub fn set_beside_children(&mut self, handle: Handle, is_so: bool) {
        self.handles.entry(handle).and_modify(|opened| (opened.is_beside_children, opened.position) = (is_so, None));
    }

    /// Until the next such call, appends only stand for writes from this `position` on.
    pub fn append_for(&mut self, handle: Handle, position: u64) {
        self.handles.entry(handle).and_modify(|opened| opened.position = Some(position));
    }

    /// `close`. It waits until the launcher has made the rank's changes, so the file is whole however the job ends.
    /// For small ones there are [other ways](super::leases).
    pub fn close(&mut self, handle: Handle) {
        if self.cached(handle).unsettled.is_some() || !self.defer_close(handle) {
            self.flush(handle);
        }
        self.unlock(handle);
        self.forget(handle);
    }

    /// Closes a handle of which the program knows nothing, and so leaves its record locks alone.
    pub fn close_own(&mut self, handle: Handle) {
        self.flush(handle);
        self.forget(handle);
    }

    /// For a descriptor whose duplicate stays open. Closing it releases the record locks of the process, and no others.
    pub fn close_duplicate(&mut self, handle: Handle) {
        if std::mem::take(&mut self.cached(handle).has_record_locks) {
            let lock = Lock { family: LockFamily::Process, mode: LockMode::Unlocked, start: 0, end: u64::MAX };
            self.request(&Request::Lock { handle, lock, waits: false }).ok();
        }
    }

    fn forget(&mut self, handle: Handle) {
        let left = self.cached(handle).status;
        let id = self.handles.remove(&handle).expect("the handle is open").id;
        self.let_go(id);
        self.exchange(&Request::Close { handle }).ok();
        self.note_close(handle, left);
    }

    fn let_go(&mut self, id: FileId) {
        let cached = self.files.get_mut(&id).expect("an open file is cached");
        cached.handles -= 1;
        if cached.handles == 0 {
            self.files.remove(&id);
        }
    }

    /// What others notice of a [`Self::close`].
    pub fn flush_and_unlock(&mut self, handle: Handle) {
        self.flush(handle);
        self.unlock(handle);
    }

    fn flush(&mut self, handle: Handle) {
        if self.cached(handle).unsettled.is_some() || self.handles[&handle].writable && self.unanswered > 0 {
            self.refresh(handle).ok();
        }
    }

    /// Takes, changes or releases a lock, without waiting for another. The reply follows all that the rank has written.
    pub fn lock(&mut self, handle: Handle, lock: Lock, waits: bool) -> Result<()> {
        let Opened { readable, writable, .. } = self.handles[&handle];
        let is_allowed = match lock.mode {
            LockMode::Unlocked => true,
            LockMode::Shared => readable,
            LockMode::Exclusive => writable,
        };
        if !is_allowed && lock.family != LockFamily::Flock {
            return Err(Errno::BADF);
        }
        self.cached(handle).ever_locked = true;
        self.cached(handle).has_record_locks |= lock.family == LockFamily::Process;
        self.request(&Request::Lock { handle, lock, waits }).map(drop)
    }

    /// Whether a lock has ever been asked for through it.
    pub fn was_locked(&mut self, handle: Handle) -> bool {
        self.cached(handle).ever_locked
    }

    /// For a rank that exits.
    pub fn unlock_all(&mut self) {
        self.end_leases();
        Vec::from_iter(self.handles.keys().copied()).into_iter().for_each(|handle| self.unlock(handle));
    }

    /// It waits, or a message could overtake it.
    fn unlock(&mut self, handle: Handle) {
        if self.cached(handle).ever_locked {
            self.exchange(&Request::Unlock { handle }).ok();
        }
    }

    /// Which file it is.
    pub fn id_of(&self, handle: Handle) -> FileId {
        self.handles[&handle].id
    }

    /// Whether this rank has the file open for writing.
    pub fn writes(&self, id: FileId) -> bool {
        self.handles.values().any(|opened| opened.id == id && opened.writable)
    }

    /// At the last view: a count that rises when others change the file, and whether another rank had it open for writing.
    pub fn others_at(&mut self, handle: Handle) -> (u64, bool) {
        (self.cached(handle).changes, self.cached(handle).has_other_writer)
    }

    /// `fstat`. Only the launcher knows the time of a write, but for one under a lease.
    pub fn status_with_times(&mut self, handle: Handle) -> Result<Status> {
        if let Standing::Reopened(Some(modified)) = self.handles[&handle].standing {
            self.exchange(&Request::Date { handle, modified })?;
            self.lookups.clear();
            self.handles.entry(handle).and_modify(|it| it.standing = Standing::Reopened(None));
            let cached = self.cached(handle);
            (cached.status.modified, cached.status.changed, cached.is_touched) = (modified, modified, false);
        }
        if self.cached(handle).is_touched {
            self.cached(handle).viewed_at = None;
        }
        self.status(handle)
    }

    /// Likewise, but the times may be from before the rank's own changes.
    pub fn status(&mut self, handle: Handle) -> Result<Status> {
        (self.leases.unknown == Some(handle)).then(|| self.refresh(handle)).transpose()?;
        self.kind_and_size(handle)
    }

    /// Likewise, but only those two are sure to be right.
    pub fn kind_and_size(&mut self, handle: Handle) -> Result<Status> {
        self.cached(handle).repeats += 1;
        if !self.is_fresh(handle) {
            self.refresh(handle)?;
        }
        Ok(self.cached(handle).status)
    }

    /// `pread`: short only at the end of the file.
    pub fn read(&mut self, handle: Handle, offset: u64, into: &mut [u8]) -> Result<usize> {
        if !self.handles[&handle].readable {
            return Err(Errno::BADF);
        }
        let cached = self.cached(handle);
        if cached.status.is_folder() {
            return Err(Errno::ISDIR);
        }
        cached.ever_read = true;
        let is_repeat = cached.last_read_at.replace(offset) == Some(offset) || offset >= cached.status.size;
        cached.repeats += u32::from(is_repeat);
        let mut done = if self.is_fresh(handle) { 0 } else { self.fetch(handle, offset, into, true)?.unwrap_or(0) };
        loop {
            let cached = self.cached(handle);
            let end = (cached.status.size.saturating_sub(offset) as usize).clamp(done, into.len());
            done += cached.pages.read(offset + done as u64, &mut into[done..end]);
            let rest = Some(&mut into[done..end]).filter(|rest| !rest.is_empty());
            match rest.map(|rest| self.fetch(handle, offset + done as u64, rest, false)).transpose()?.flatten() {
                Some(filled) => done += filled,
                None => return Ok(done),
            }
        }
    }

    /// `pwrite`, which gives the offset after the last byte written. With no offset, it appends, and see [`Self::appended_to`].
    pub fn write(&mut self, handle: Handle, at: Option<u64>, bytes: &[u8]) -> Result<u64> {
        if !self.handles[&handle].writable {
            return Err(Errno::BADF);
        }
        let mut offset = at.unwrap_or(self.cached(handle).status.size);
        if offset.saturating_add(bytes.len() as u64) > i64::MAX as u64 {
            return Err(Errno::FBIG);
        }
        let appends = offset == self.cached(handle).status.size;
        // Something outside the job may have moved the end within the lease's term.
        let at = at.filter(|_| !appends || !matches!(self.handles[&handle].standing, Standing::Reopened(_)));
        self.note_change(handle, appends);
        if at.is_some()
            && !bytes.is_empty()
            && !self.handles[&handle].is_inherited
            && !self.handles[&handle].is_beside_children
            && self.write_directly(handle, offset, bytes)
        {
            self.lookups.clear();
            let (cached, end) = (self.cached(handle), offset + bytes.len() as u64);
            cached.pages.clear();
            cached.is_touched = true;
            // Other ranks' caches learn of it only from the end of the grant.
            (cached.status.size, cached.unsettled) = (cached.status.size.max(end), Some(handle));
            return Ok(end);
        }
        let mut position = self.handles[&handle].position;
        for bytes in bytes.chunks(WRITE_MAX) {
            let waits = self.handles[&handle].is_beside_children;
            let request = match at {
                None if waits => Request::SharedAppend { handle, position, bytes },
                _ => Request::Write { handle, offset: at.and(Some(offset)), bytes },
            };
            position = position.map(|at| at + bytes.len() as u64);
            let cached = self.change(handle, &request);
            let keep_below = if cached.ever_read { u64::MAX } else { UNREAD_KEPT };
            cached.pages.write(offset, bytes, cached.status.size, keep_below);
            offset += bytes.len() as u64;
            cached.status.size = cached.status.size.max(offset);
            self.limit_caches();
            self.unanswered += bytes.len();
            if waits || self.unanswered >= UNANSWERED_MAX {
                self.refresh(handle)?;
            }
        }
        Ok(offset)
    }

    /// Where the last append through `handle` ended. Only the launcher knows whose appends came before it.
    pub fn appended_to(&mut self, handle: Handle) -> Result<u64> {
        self.refresh(handle)
    }

    /// `ftruncate`, or with `grow_only`, `fallocate`.
    pub fn resize(&mut self, handle: Handle, size: u64, grow_only: bool) -> Result<()> {
        if !self.handles[&handle].writable {
            return Err(Errno::INVAL);
        }
        self.note_change(handle, false);
        self.unanswered += 1;
        let cached = self.change(handle, &Request::Resize { handle, size, grow_only });
        cached.status.size = if grow_only { cached.status.size.max(size) } else { size };
        cached.pages.truncate(cached.status.size);
        if self.handles[&handle].is_beside_children {
            self.refresh(handle)?;
        }
        Ok(())
    }

    /// Whether [`Self::settle`] must be called before this rank next sends a message.
    pub fn is_unsettled(&self) -> bool {
        self.has_unsettled_names() || self.files.values().any(|cached| cached.unsettled.is_some())
    }

    /// Waits until the launcher has made every change that this rank made to files that it shares.
    pub fn settle(&mut self) {
        while let Some(handle) = self.files.values_mut().find_map(|cached| cached.unsettled.take()) {
            // Any reply will do, even an error: it follows the writes.
            self.refresh(handle).ok();
        }
        self.leases.unsettled.take().map(|path| self.exchange(&Request::Access { path: &path, mode: 0 }));
    }

    pub(super) fn cached(&mut self, handle: Handle) -> &mut Cached {
        self.files.get_mut(&self.handles[&handle].id).expect("an open file is cached")
    }

    fn is_fresh(&mut self, handle: Handle) -> bool {
        Some(self.link.heard()) == self.cached(handle).viewed_at && self.cached(handle).repeats <= REPEATS_MAX
    }

    fn change(&mut self, handle: Handle, request: &Request) -> &mut Cached {
        self.lookups.clear();
        self.exchange(request).ok();
        if let Some(Opened { standing: Standing::Reopened(time), .. }) = self.handles.get_mut(&handle) {
            *time = None;
        }
        let cached = self.cached(handle);
        (cached.unsettled, cached.repeats, cached.is_touched) = (cached.shared.then_some(handle), 0, true);
        cached
    }

    /// Gets a view, and gives its [`View::appended_to`].
    pub(super) fn refresh(&mut self, handle: Handle) -> Result<u64> {
        let view = as_view(self.exchange(&Request::Read { handle, offset: 0, length: 0, if_changed: false })?);
        let appended_to = view.appended_to;
        self.accept(handle, 0, view);
        Ok(appended_to)
    }

    pub(super) fn accept(&mut self, handle: Handle, offset: u64, view: View) {
        let (heard, opened) = (self.link.heard(), self.handles.get_mut(&handle).expect("the handle is open"));
        // Only now is it certain which file an open that has not waited has found.
        if opened.standing != Standing::Plain {
            opened.standing = if opened.standing == Standing::Made { Standing::Made } else { Standing::Plain };
            let assumed = std::mem::replace(&mut opened.id, view.status.id);
            self.files.entry(view.status.id).or_default().handles += 1;
            let [is_locked, has_records] = [self.files[&assumed].ever_locked, self.files[&assumed].has_record_locks];
            self.let_go(assumed);
            self.cached(handle).ever_locked |= is_locked;
            self.cached(handle).has_record_locks |= has_records;
        }
        if view.changed || view.status.size != self.cached(handle).status.size {
            self.doubt_caches();
            self.cached(handle).pages.clear();
            self.cached(handle).changes += 1;
        }
        let cached = self.cached(handle);
        cached.pages.fill(offset, &view.bytes);
        (cached.status, cached.is_touched) = (view.status, false);
        (cached.shared, cached.has_other_writer) = (view.shared, view.has_other_writer);
        cached.viewed_at = Some(heard);
        cached.unsettled = None;
        cached.repeats = 0;
    }

    pub(super) fn limit_caches(&mut self) {
        if self.files.values().map(|cached| cached.pages.bytes_held()).sum::<u64>() >= CACHE_MAX {
            self.files.values_mut().for_each(|cached| cached.pages.clear());
        }
    }
}

fn as_view(mut answer: Answer) -> View {
    answer.take_view()
}
