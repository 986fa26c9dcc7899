//! Logs what ranks' requests change.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use rustix::fs::{OFlags, RenameFlags};

use super::record::Record;
use super::{Changed, FindName, UndoLog, disk, originals, status};
use crate::service::nameless::Name;
use crate::service::paths::Paths;
use crate::service::system_calls::overwrites::Part;
use crate::wire::script::Cue;
use crate::wire::{FileId, Request, Target};

/// So many files are looked for at each request. Any other passes for an old one, which only takes more records.
const CREATING_MAX: usize = 16;

impl UndoLog {
    /// Logs what `request` is about to change. `file` is its open file, with a way to find that file's name. `is_open`
    /// tells which files any rank may write. The rank's `later` requests may share a sync.
    pub(in crate::service) fn before(
        &mut self,
        (request, later): (&Request, &[u8]),
        file: Option<(&File, FindName)>,
        paths: &Paths,
        is_open: impl Fn(FileId) -> bool,
    ) -> io::Result<()> {
        self.begin_request();
        let changes = request.changes_file();
        changes.then(|| self.expect_change());
        let logged = self.log_request((request, later), file, paths, is_open);
        let logged = logged.and_then(|()| self.check_stamp(request, file.map(|(file, _)| file), paths));
        // Syncs may have taken long.
        changes.then(|| self.expect_change());
        logged
    }

    fn check_stamp(&mut self, request: &Request, file: Option<&File>, paths: &Paths) -> io::Result<()> {
        let open = || file.map(|file| PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd())));
        self.stamping = match *request {
            Request::Open { path, .. } if request.changes_file() => paths.writable(path, true),
            Request::SetTimes { target: Target::Path { path, follow }, .. } => paths.writable(path, follow),
            Request::Write { .. } | Request::Resize { .. } | Request::SetTimes { .. } => open(),
            Request::Link { to, .. } => paths.writable(to, false),
            Request::Lend { .. } => {
                return open().map_or(Ok(()), |it| self.stamps.before_unseen(&it));
            }
            _ => None,
        };
        self.stamping.iter().for_each(|path| self.awaited.compare_before_write(path));
        self.stamping.iter().try_for_each(|path| self.stamps.before(path))
    }

    fn log_request(
        &mut self,
        (request, later): (&Request, &[u8]),
        file: Option<(&File, FindName)>,
        paths: &Paths,
        is_open: impl Fn(FileId) -> bool,
    ) -> io::Result<()> {
        if let (Request::Write { .. } | Request::Resize { .. } | Request::Lend { .. }, Some((file, _))) =
            (request, file)
        {
            let old_size = self.changed.get(&disk::status(rustix::fs::fstat(file)?).id).map(|it| it.old_size);
            self.ends.before((request, later), file, old_size)?;
        }
        // What the job may not change is not looked at either.
        let named = |path, follow| paths.writable(path, follow);
        match (request, file) {
            (&Request::Write { offset, bytes, .. }, Some(file)) => {
                self.before_change_to(file, offset.map_or(0..0, |at| at..at.saturating_add(bytes.len() as u64)))
            }
            (&Request::Resize { size, grow_only: false, .. }, Some(file)) => {
                self.before_change_to(file, size..u64::MAX)
            }
            (Request::SetMode { .. }, Some((file, name))) if file.metadata()?.is_dir() => {
                if let Name::At(path) = name()? { self.before_mode(&path) } else { Ok(()) }
            }
            (Request::Resize { .. } | Request::SetMode { .. } | Request::SetTimes { .. }, Some(file)) => {
                self.before_change_to(file, 0..0)
            }
            (&Request::Lend { logged_from: Some(from), .. }, Some(file)) => self.before_change_to(file, from..u64::MAX),
            (&Request::SetMode { target: Target::Path { path, .. }, .. }, _) => {
                named(path, true).map_or(Ok(()), |path| self.before_mode(&path))
            }
            (&Request::SetTimes { target: Target::Path { path, follow }, .. }, _) => match named(path, follow) {
                Some(path) if path.is_file() && !path.is_symlink() => self.before_change(&path, 0..0),
                path => path.map_or(Ok(()), |path| self.before_status(&path, Part::Times)),
            },
            (&Request::Open { path, flags, .. }, _) => {
                let flags = OFlags::from_bits_retain(flags);
                let may_disturb = flags.intersects(OFlags::ACCMODE) && !self.commands.is_empty();
                let path = (may_disturb || flags.intersects(OFlags::CREATE | OFlags::TRUNC)).then(|| named(path, true));
                let path = path.flatten().inspect(|path| _ = self.disturb_appends(path));
                let Some(path) = path else { return Ok(()) };
                self.before_open(path.clone(), flags)?;
                may_disturb.then(|| self.announce_open(&path, flags));
                Ok(())
            }
            (
                &Request::MakeFolder { path, .. } | &Request::Symlink { path, .. } | &Request::Link { to: path, .. },
                _,
            ) => {
                let path = named(path, false).filter(|path| status(path).is_none());
                path.map_or(Ok(()), |path| self.append(Record::Absent(path.clone().into())))
            }
            (&Request::Remove { path, .. }, _) => {
                named(path, false).map_or(Ok(()), |path| self.before_removal(&path, false, is_open))
            }
            (&Request::Rename { from, to, flags }, _) => match named(from, false).zip(named(to, false)) {
                Some((from, to)) => self.before_rename(from, to, RenameFlags::from_bits_retain(flags), true, is_open),
                None => Ok(()),
            },
            (Request::Run { command, .. } | Request::OpenFilter { command, .. }, _) => {
                self.before_command(String::from_utf8_lossy(command).into())
            }
            (Request::Script(Cue::Exit { .. }), _) => self.before_command(super::REST_OF_SCRIPT.into()),
            _ => Ok(()),
        }
    }

    pub(super) fn begin_request(&mut self) {
        self.awaited.compare();
        self.find_created();
        self.last_request = self.log.1;
        self.named.clear();
    }

    fn find_created(&mut self) {
        for path in std::mem::take(&mut self.creating).into_iter().rev().take(CREATING_MAX).rev() {
            match self.look(&path) {
                Some(created) => {
                    self.changed.insert(created.id, Changed { is_new: true, ..Changed::default() });
                    originals::note(&self.originals, (&path, self.log.1), &path);
                    (self.stamping.as_ref() != Some(&path)).then(|| self.stamps.after_unseen_creation(&path));
                }
                None if self.commands.values().any(|command| command.has_named(&path)) => self.creating.push(path),
                None => {}
            }
        }
    }

    /// For when a rank's request has been carried out, or has failed. If this fails, its records count in full.
    pub(in crate::service) fn after_request(&mut self) {
        self.find_created();
        self.stamping.take().inspect(|path| self.stamps.after_change(path));
        let named = std::mem::take(&mut self.named);
        self.cancel_free(named).ok();
        self.is_changing.then(|| self.note_change());
    }
}
