//! The job files that children write through their rank's descriptors. They get their machine's file, so any reader finds that at once.
//!
//! The rank keeps the same open file until it has no child left, and so shares its position. Its own calls still go to the
//! launcher: each records that position first, and waits for its effect. `journal/lent-files.md` has the reasons.

use holdfast_files::wire::supervisor::{F_GETSIG, F_SETSIG, LEND, LEND_AGAIN, LentFile, LoanMark, WITHHOLD};
use holdfast_files::wire::{Handle, Request, Target, frame, script};
use holdfast_rank::tree::Tree;
use holdfast_rank::{has_more_to_replay, keyed_outcome, marked};
use libc::c_int;
use rustix::fs::{Mode, OFlags, SeekFrom, Stat};
use rustix::io::Result;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, IntoRawFd, OwnedFd, RawFd};
use std::rc::{Rc, Weak};

use super::guard::is_changed_since;
use super::second_run::{FirstRun, SecondRun};
use super::{has_real_children, set_aside, with_children};
use crate::files::Files;
use crate::files::descriptors::{Description, Operation, on_placeholder};
use crate::files::names::shown;
use crate::random::mix;

/// Those of the records of which copy has taken a lent file's place begin here, and end below twice that.
const FIRST_COPY_KEY: u64 = 1 << 58;

/// By the key of the record of where its children have left the position.
pub(super) type Loans = BTreeMap<u64, Loan>;

pub(super) struct Loan {
    description: Weak<RefCell<Description>>,
    /// None once no child has it, or if a replay skips them.
    file: Option<OwnedFd>,
    /// Counts only without that.
    position: u64,
    /// An earlier process has recorded that as the last.
    is_final: bool,
    path: Vec<u8>,
    launchers: LentFile,
    /// The rank has opened it for update and not written it, as Fortran does its inputs. A rollback must not cut such a one.
    may_be_input: bool,
    second_run: Option<SecondRun>,
}

/// How a call of the rank's finds a loan: the position, whether no child has the file any more, and whether a write must append.
type Turn = (u64, bool, bool);

fn control(file: &OwnedFd, command: c_int, value: c_int) -> c_int {
    on_placeholder(libc::SYS_fcntl, [file.as_raw_fd(), command, value]).map_or(0, |it| it as c_int)
}

/// Whether the rank has no descendant.
pub(in crate::files) fn is_alone() -> bool {
    !has_real_children() && Tree::own_orphan().is_none()
}

pub(super) fn size_of(file: &OwnedFd) -> u64 {
    rustix::fs::fstat(file).map_or(0, |it| it.st_size as u64)
}

/// For the rank itself, which the supervisor need not hold up.
pub(super) fn cut(file: &OwnedFd, size: u64) -> Result<()> {
    let is_beside_command = is_beside_command(file);
    control(file, F_SETSIG, 0);
    let result = rustix::io::retry_on_intr(|| rustix::fs::ftruncate(file, size));
    if is_beside_command {
        mark_beside_command(file);
    }
    result
}

fn is_beside_command(file: &OwnedFd) -> bool {
    control(file, F_GETSIG, 0) == LoanMark::BesideCommand as c_int
}

/// The supervisor then holds up a child's seek, even if it has admitted an earlier one.
fn mark_beside_command(file: &OwnedFd) {
    if control(file, F_GETSIG, 0) != LoanMark::Repeated as c_int {
        control(file, F_SETSIG, LoanMark::BesideCommand as c_int);
    }
}

/// Whether its position is at the end, which children may be moving on.
fn is_at_end(file: &OwnedFd) -> bool {
    let (before, position) = (size_of(file), marked::tell(file).unwrap_or(0));
    (before..=size_of(file)).contains(&position)
}

/// Has the children append too, so that no reader finds a gap where the rank's write is yet to land. The owner tells the supervisor.
fn begin_appending(file: &OwnedFd, is_only_writer: bool) -> bool {
    let flags = control(file, libc::F_GETFL, 0);
    if flags & libc::O_APPEND != 0 {
        return true;
    }
    control(file, libc::F_SETOWN, rustix::process::getpid().as_raw_pid());
    let may_append = LoanMark::of(control(file, F_GETSIG, 0)).is_some_and(|it| it != LoanMark::Asked)
        && is_only_writer
        && is_at_end(file);
    if may_append {
        control(file, libc::F_SETFL, flags | libc::O_APPEND);
    }
    may_append
}

fn end_appending(file: &OwnedFd) {
    if control(file, libc::F_GETOWN, 0) != 0 {
        control(file, libc::F_SETFL, control(file, libc::F_GETFL, 0) & !libc::O_APPEND);
        control(file, libc::F_SETOWN, 0);
    }
}

/// Moves on from the `position` at which the rank has begun an append. False if another writer may have displaced that.
fn pass_append(file: &OwnedFd, position: u64, written: std::ops::Range<u64>, has_other_writer: bool) -> bool {
    let length = written.end - written.start;
    if marked::seek(file, SeekFrom::Current(length as i64)) == Ok(position + length) {
        return written.start == position;
    }
    marked::seek(file, SeekFrom::End(0)).is_ok() && !has_other_writer
}

/// A network file system, for one, may put two computers' appends at the same place.
fn stop_for_race(path: &[u8]) -> ! {
    let advice = "The job is stopped, since one may have displaced the other; close the file before starting a child";
    let problem = "a rank with a child process and another process have written at once at the end of";
    holdfast_rank::abort(1, &format!("{problem} {}. {advice}", shown(path)))
}

impl Loan {
    fn status(&self) -> Option<Stat> {
        marked::stat(&self.path[..]).ok().filter(|it| it.st_ino == self.launchers.inode)
    }

    /// Learns of the copy that has taken its file's place for an earlier process, or else of the one that `live` gives.
    fn follow_copy(&mut self, key: u64, live: impl FnOnce(&Loan) -> Option<u64>) -> bool {
        let key = FIRST_COPY_KEY + mix((key, self.launchers.inode)) % FIRST_COPY_KEY;
        let record = keyed_outcome(key, || live(self).map(|inode| frame(&inode)));
        record.map(|it| self.launchers.inode = decode(&it)).is_some()
    }

    /// Has a copy take the file's place, which no earlier run can reach, and gives its inode.
    fn ask_for_copy(&self) -> Option<u64> {
        self.status().filter(|_| !self.launchers.has_other_writer)?;
        crate::supervisor::request_with(LEND_AGAIN, &frame(&self.path)).ok()?;
        marked::stat(&self.path[..]).ok().map(|it| it.st_ino).filter(|inode| *inode != self.launchers.inode)
    }

    /// As [`Self::open`], for children that have had this run. They cannot read a file that has changed since.
    fn open_again(&mut self, key: u64, flags: c_int, first_run: &mut FirstRun) -> Option<OwnedFd> {
        let before = self.status()?;
        if first_run.may_live && first_run.is_last_act && flags & libc::O_APPEND == 0 {
            first_run.may_live = !self.follow_copy(key, Loan::ask_for_copy);
        }
        let modified = |it: Stat| (it.st_mtime, it.st_mtime_nsec);
        self.open(
            flags,
            is_changed_since(&before, first_run.start) || self.status().map(modified) != Some(modified(before)),
        )
    }

    /// None unless this machine has the launcher's very file, and may write it.
    fn open(&self, flags: c_int, is_stale: bool) -> Option<OwnedFd> {
        self.status()?;
        let access = if flags & libc::O_ACCMODE == libc::O_RDWR && !is_stale { OFlags::RDWR } else { OFlags::WRONLY };
        let kept = OFlags::from_bits_retain(flags as u32) & (OFlags::APPEND | OFlags::SYNC);
        // A network file system would otherwise hold the bytes back, and then write whole pages over the launcher's.
        let kept = if self.launchers.is_local() { kept } else { kept | OFlags::DSYNC };
        let flags = kept | access | OFlags::CLOEXEC;
        let file = match self.may_be_input {
            true => crate::supervisor::open_seen(&self.path, flags),
            false => holdfast_rank::open(&self.path[..], flags, Mode::empty()),
        };
        let withhold = |_: &_| _ = crate::supervisor::request(WITHHOLD, self.launchers.inode);
        file.and_then(set_aside).inspect_err(withhold).ok().filter(|it| self.launchers.is(it))
    }

    fn begin(&mut self, file: OwnedFd) {
        let mark = if self.second_run.is_some() { LoanMark::Repeated } else { LoanMark::Sequential };
        control(&file, F_SETSIG, mark as c_int);
        crate::supervisor::request(LEND, file.as_raw_fd() as u64).ok();
        self.file = Some(file);
        self.shared().map(|file| marked::seek(file, SeekFrom::Start(self.position)));
    }

    /// The open file whose position the rank shares.
    fn shared(&self) -> Option<&OwnedFd> {
        self.file.as_ref().filter(|_| !self.second_run.as_ref().is_some_and(SecondRun::has_stand_in))
    }

    /// For a call that no earlier process has made, and that writes so many bytes at the position.
    fn take_turn(&mut self, key: u64, length: u64) -> Turn {
        (self.file.is_some() && is_alone()).then(|| self.close(Some(key)));
        self.second_run.as_mut().zip(self.file.as_ref()).into_iter().for_each(|(run, file)| run.compare(file));
        let Some(file) = self.shared() else { return (self.position, self.file.is_none(), false) };
        let appends = length > 0 && begin_appending(file, !self.launchers.has_other_writer);
        // It also waits for a child's write that has begun.
        let reserved = if appends { 0 } else { length };
        let end = marked::seek(file, SeekFrom::Current(reserved as i64));
        (end.map_or(self.position, |end| end - reserved), false, appends)
    }

    /// With the `key`, it records where the children have left the position.
    fn close(&mut self, key: Option<u64>) {
        self.position = self.shared().and_then(|it| marked::tell(it).ok()).unwrap_or(self.position);
        let Some(file) = self.file.take() else { return };
        let live = || (!has_more_to_replay()).then(|| frame(&self.position));
        // No record may cover a second run that has yet to be compared.
        let earlier = key.and_then(|key| keyed_outcome(key, || None)).map(|it| decode::<u64>(&it));
        let earlier = earlier.or(self.is_final.then_some(self.position));
        self.second_run.take().into_iter().for_each(|run| run.finish(&file, earlier));
        key.filter(|_| earlier.is_none()).map(|key| keyed_outcome(key, live));
        (self.position, self.is_final) = (earlier.unwrap_or(self.position), earlier.is_some());
    }
}

fn decode<T: serde::de::DeserializeOwned>(record: &[u8]) -> T {
    script::receive(record).expect("we made it")
}

/// What a child gets for the description that has this loan.
pub(super) fn file_of(key: u64) -> Option<OwnedFd> {
    with_children(|children| set_aside(children.loans.get(&key)?.file.as_ref()?).ok())
}

fn with_shared<T>(key: u64, action: impl FnOnce(&OwnedFd, &Loan) -> T) -> Option<T> {
    with_children(|children| children.loans.get(&key).and_then(|loan| Some(action(loan.shared()?, loan))))
}

/// Whether the launcher that has made this loan would notice a command's seek.
pub(in crate::files) fn supervises_commands(key: u64) -> bool {
    with_children(|children| children.loans.get(&key).is_none_or(|it| it.launchers.supervises_commands))
}

/// For a command that is to write at the end of the file of this loan too. A child's seek waits meanwhile.
pub(in crate::files) fn have_appended(key: u64) {
    with_shared(key, |file, _| {
        mark_beside_command(file);
        control(file, libc::F_SETOWN, rustix::process::getpid().as_raw_pid());
        control(file, libc::F_SETFL, control(file, libc::F_GETFL, 0) | libc::O_APPEND);
    });
}

/// For when that command has left something running, for which no seek can wait. One then stops the job.
pub(in crate::files) fn keep_appending(key: u64) {
    with_shared(key, |file, _| {
        mark_beside_command(file);
        control(file, libc::F_SETOWN, 0);
    });
}

/// For when no command has the file any more. A second run stays where the rank's replay has put it.
pub(in crate::files) fn resume_position(key: u64) {
    with_shared(key, |file, loan| {
        if loan.second_run.is_none() {
            marked::seek(file, SeekFrom::End(0)).ok();
        }
        control(file, libc::F_SETFL, control(file, libc::F_GETFL, 0) & !libc::O_APPEND);
        if is_beside_command(file) {
            control(file, F_SETSIG, LoanMark::Sequential as c_int);
        }
        control(file, libc::F_SETOWN, 0);
    });
}

/// For when the rank may have no child left. A snapshot needs no record.
pub(super) fn close_if_alone(is_recorded: bool) {
    if with_children(|children| children.loans.values().any(|it| it.file.is_some())) && is_alone() {
        close_all(is_recorded);
    }
}

pub(super) fn close_all(is_recorded: bool) {
    let mut loans = with_children(|children| std::mem::take(&mut children.loans));
    loans.iter_mut().for_each(|(key, loan)| loan.close(is_recorded.then_some(*key)));
    with_children(|children| children.loans.append(&mut loans));
}

impl Files {
    /// Those that children could write, in an order that repeats.
    fn outputs(&self) -> Vec<(RawFd, Rc<RefCell<Description>>)> {
        let writable = self.descriptors.iter().filter(|(_, it)| it.borrow().flags & libc::O_ACCMODE != libc::O_RDONLY);
        let by_handle = writable.filter_map(|(number, it)| Some((it.borrow().handle()?, (*number, it.clone()))));
        BTreeMap::from_iter(by_handle).into_values().collect()
    }

    /// Learns the positions of all lent files.
    pub(super) fn follow_loans(&mut self) {
        for (_, description) in self.outputs().into_iter().filter(|(_, it)| it.borrow().loan.is_some()) {
            self.operate_on(&mut description.borrow_mut(), Operation::Advise).ok();
        }
    }

    /// For a wrapper whose child takes the rank's place: all append from now on to the files that other processes have at
    /// these `links`. Gives the wrapper's descriptions of those, and the stand-ins, which must not grow.
    pub(in crate::files) fn leave_loans(&mut self, links: &[String]) -> (Vec<Rc<RefCell<Description>>>, Vec<RawFd>) {
        self.follow_loans();
        let id = |status: Result<rustix::fs::Stat>| status.map(|it| (it.st_dev, it.st_ino));
        let is_held = |file: &OwnedFd| links.iter().any(|link| id(marked::stat(link)) == id(rustix::fs::fstat(file)));
        let (mut descriptions, mut stand_ins) = (Vec::new(), Vec::new());
        for loan in with_children(|children| std::mem::take(&mut children.loans)).into_values() {
            let is_stand_in = loan.shared().is_none();
            let Some(file) = loan.file.filter(is_held) else { continue };
            control(&file, libc::F_SETFL, libc::O_APPEND);
            control(&file, F_SETSIG, 0);
            descriptions.extend(loan.description.upgrade());
            stand_ins.extend(is_stand_in.then(|| file.into_raw_fd()));
        }
        (descriptions, stand_ins)
    }

    /// Lends all files but those that a child gets to read, for one that `runs` or is skipped.
    pub(super) fn lend_outputs(
        &mut self,
        is_input: impl Fn(RawFd) -> bool,
        runs: bool,
        first_run: impl Fn() -> Option<FirstRun>,
    ) {
        let is_needed = |loan: &Loan| loan.description.strong_count() > 0 || loan.second_run.is_some();
        with_children(|children| children.loans.retain(|_, loan| is_needed(loan)));
        for (_, shared) in self.outputs().into_iter().filter(|(number, _)| !is_input(*number)) {
            let (known, flags, handle) = { (shared.borrow().loan, shared.borrow().flags, shared.borrow().handle()) };
            let known = known.and_then(|key| with_children(|children| children.loans.remove_entry(&key)));
            let mut opened = None;
            let Some(((key, mut loan), handle)) = known.or_else(|| self.lend(&shared, &mut opened)).zip(handle) else {
                continue;
            };
            let id = self.client.id_of(handle);
            self.lent.insert(id);
            while opened.is_none() && loan.follow_copy(key, |_| None) {}
            if runs && loan.file.is_none() {
                let mut first_run = first_run();
                opened.take_if(|_| first_run.is_some_and(|it| it.may_live));
                let opened = opened.or_else(|| match &mut first_run {
                    Some(first_run) => loan.open_again(key, flags, first_run),
                    None => loan.open(flags, false),
                });
                let file = match (first_run, opened) {
                    (None, Some(file)) => file,
                    (_, opened) => {
                        let appends = flags & libc::O_APPEND != 0;
                        let start = if appends { loan.launchers.size } else { loan.position };
                        let mut first_run = first_run.unwrap_or_default();
                        first_run.has_other_writer = loan.launchers.has_other_writer;
                        first_run.old_size = loan.launchers.size;
                        let run = SecondRun::new(first_run, (id, handle), &loan.path, appends, start, loan.position);
                        loan.second_run.insert(run).begin(opened, key + 1)
                    }
                };
                loan.begin(file);
            }
            if let Some(end) = loan.shared().is_none().then(|| keyed_outcome(key, || None)).flatten() {
                (loan.position, loan.is_final) = (decode(&end), true);
            }
            with_children(|children| children.loans.insert(key, loan));
        }
    }

    /// None if the child must have a pipe instead. The first process to find that out has then `opened` the file.
    fn lend(&mut self, shared: &Rc<RefCell<Description>>, opened: &mut Option<OwnedFd>) -> Option<(u64, Loan)> {
        let description = &mut *shared.borrow_mut();
        // Only the rank can take turns with its script at a position.
        let (handle, flags) =
            (description.handle().filter(|_| description.shared_position.is_none())?, description.flags);
        let may_be_input = flags & (libc::O_ACCMODE | libc::O_APPEND) == libc::O_RDWR && !description.is_written;
        let path = self.request_bytes(&Request::Path { handle }).ok();
        let start = if flags & libc::O_APPEND == 0 { self.position(description).ok()? } else { u64::MAX };
        let logged_from = (path.is_some() && !may_be_input).then_some(start);
        let launchers: LentFile = decode(&self.request_bytes(&Request::Lend { handle, logged_from }).ok()?);
        description.is_shared_without_name = path.is_none() && launchers.has_other_rank;
        let path = path?;
        let (position, file, second_run) = (self.position(description).ok()?, None, None);
        let weak = Rc::downgrade(shared);
        let loan =
            Loan { description: weak, file, position, is_final: false, path, launchers, may_be_input, second_run };
        // The third is for a second run.
        let [decision, key, _] = [(); 3].map(|()| self.next_key());
        let live = || {
            *opened = loan.open(flags, false);
            Some(frame(&opened.is_some()))
        };
        // A file may be written through a descriptor although its mode now forbids that.
        let needed = libc::S_IWUSR | if flags & libc::O_ACCMODE == libc::O_RDWR { libc::S_IRUSR } else { 0 };
        let mode = Some(loan.launchers.mode).filter(|mode| mode & needed != needed);
        let mut set_mode = |mode| self.client.request(&Request::SetMode { target: Target::Open(handle), mode });
        mode.map(|mode| set_mode(mode | needed));
        description.loan = decode::<bool>(&keyed_outcome(decision, live)?).then_some(key);
        mode.map(set_mode);
        Some((description.loan?, loan))
    }

    /// As [`Self::operate_on`], while children may use the files.
    pub(in crate::files) fn operate_beside_children(
        &mut self,
        description: &mut Description,
        operation: Operation,
    ) -> Result<usize> {
        let Some(handle) = description.handle() else { return self.operate_alone(description, operation) };
        if description.loan.is_none()
            && keyed_outcome(self.next_key(), || Some(frame(&is_alone()))).is_some_and(|it| decode(&it))
        {
            self.lent.clear();
            self.client.set_has_children(false);
            crate::files::mapping::overlay::lift_if_alone();
            return self.operate_alone(description, operation);
        }
        let is_lent = description.loan.is_some() || self.lent.contains(&self.client.id_of(handle));
        self.client.set_beside_children(handle, is_lent);
        let result = match description.loan {
            Some(key) => self.operate_on_loan((key, handle), description, operation),
            None => self.operate_alone(description, operation),
        };
        self.client.set_beside_children(handle, false);
        result
    }

    fn operate_on_loan(
        &mut self,
        (key, handle): (u64, Handle),
        description: &mut Description,
        mut operation: Operation,
    ) -> Result<usize> {
        // Nothing may close it meanwhile.
        let Some(mut loan) = with_children(|children| children.loans.remove(&key)) else {
            return self.operate_alone(description, operation);
        };
        let length = match &operation {
            Operation::Write { from, at: None, .. } => from.iter().map(|it| it.len() as u64).sum(),
            _ => 0,
        };
        let mut is_live = false;
        let live = || {
            is_live = true;
            Some(frame(&loan.take_turn(key, length)))
        };
        let (start, is_over, appends): Turn = decode(&keyed_outcome(self.next_key(), live).expect("it is recorded"));
        description.position = Some(start);
        if is_over {
            loan.second_run.take().zip(loan.file).into_iter().for_each(|(run, file)| run.finish(&file, Some(start)));
            description.loan = None;
            self.client.set_beside_children(handle, false);
            return self.operate_alone(description, operation);
        }
        let mut is_for_position = false;
        if let (true, Operation::Write { flags, .. }) = (appends, &mut operation) {
            is_for_position = description.flags & libc::O_APPEND == 0 && *flags & libc::RWF_APPEND == 0;
            is_for_position.then(|| self.client.append_for(handle, start));
            *flags |= libc::RWF_APPEND;
        }
        let result = self.operate_alone(description, operation);
        let end = self.position(description).unwrap_or(start);
        if is_live
            && appends
            && loan.shared().is_some_and(|it| marked::tell(it) != Ok(start))
            && !loan.launchers.is_local()
        {
            stop_for_race(&loan.path);
        }
        let (position, start) = (start, if length > 0 && result.is_ok() { end - length } else { start });
        if let Some((run, file)) = loan.second_run.as_mut().zip(loan.file.as_ref()) {
            run.note_call(file, start, end, length > 0, is_live);
        }
        match loan.shared() {
            Some(file) if is_live && length > 0 => {
                if is_for_position && !pass_append(file, position, start..end, self.client.others_at(handle).1) {
                    stop_for_race(&loan.path);
                }
                (appends && !is_for_position).then(|| marked::seek(file, SeekFrom::End(0)));
                end_appending(file);
            }
            Some(file) if end != start => _ = marked::seek(file, SeekFrom::Start(end)),
            None if !loan.is_final => loan.position = end,
            _ => {}
        }
        with_children(|children| children.loans.insert(key, loan));
        result
    }
}
