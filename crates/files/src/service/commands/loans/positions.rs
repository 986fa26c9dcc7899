//! The calls on a command's inherited files that its supervisor must see.
//!
//! The undo log saves a large file only once the command uses it, so those calls wait until then. And a log that the rank's
//! children have too is in append mode, which would misplace a write at any other position.

use std::ffi::CStr;
use std::fs::File;
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStringExt;

use libc::{BPF_JEQ, BPF_JGE, BPF_JSET, c_long, seccomp_notif};
use rustix::fs::OFlags;

use super::{Loans, escapes, faults};
use crate::service::bpf::{ALLOW, ARCHITECTURE, NOTIFY, NUMBER, Steps, UPPER, argument, case, load, when, when_within};
use crate::service::commands::setup::Setup;
use crate::service::disk;
use crate::service::rank_filter::as_native;
use crate::service::system_calls::overwrites::{descriptor_field, has_flags};
use crate::service::system_calls::{self, Change, I386, NATIVE};
use crate::wire::command_setup::{BesideChildren, CommandFile, Source};
use crate::wire::{FileId, Status};

/// Those that reach beyond the position, each with the argument that has the descriptor.
const POSITIONED: [(c_long, usize); 8] = [
    (libc::SYS_lseek, 0),
    (libc::SYS_pwrite64, 0),
    (libc::SYS_pwritev, 0),
    (libc::SYS_pwritev2, 0),
    (libc::SYS_fallocate, 0),
    (libc::SYS_copy_file_range, 2),
    (libc::SYS_splice, 2),
    (libc::SYS_mmap, 4),
];

/// Likewise, those that write at the position, or give the description another number by which they could.
const PLAIN: [(c_long, usize); 9] = [
    (libc::SYS_write, 0),
    (libc::SYS_writev, 0),
    (libc::SYS_sendfile, 0),
    (libc::SYS_copy_file_range, 2),
    (libc::SYS_splice, 2),
    (libc::SYS_dup, 0),
    (libc::SYS_dup2, 0),
    (libc::SYS_dup3, 0),
    (libc::SYS_fcntl, 0),
];
/// A 32-bit program's seeks and positioned writes, and its plain ones. No undo log follows those, so a restart refuses.
const I386_POSITIONED: [u32; 4] = [19, 140, 181, 334];
const I386_PLAIN: [u32; 4] = [4, 146, 187, 239];
/// Its `socketcall` and those that are like the [`escapes`]; then its mappings, `splice`, `fallocate` and `copy_file_range`.
const I386_ESCAPES: [u32; 10] = [102, 345, 370, 54, 438, 90, 192, 313, 324, 377];
/// Its `io_setup` and `pwritev2`. As after a native `io_setup`, nothing shows where it then writes.
const I386_UNPLACED: [u32; 2] = [245, 379];
const DUPLICATIONS: [u32; 2] = [libc::F_DUPFD as u32, libc::F_DUPFD_CLOEXEC as u32];

/// Those files, of one command.
#[derive(Default)]
pub(in crate::service) struct Inherited {
    unsaved: Vec<FileId>,
    /// The descriptors on which even the [`PLAIN`] calls must wait.
    numbers: Vec<RangeInclusive<u32>>,
    appended: Vec<FileId>,
    /// The job's [`faults`], and what to append there if it seeks in one of those.
    fault: Option<(File, String)>,
}

/// Picks the [`PLAIN`] calls on these descriptors, and otherwise goes on.
fn plain_filter(numbers: &RangeInclusive<u32>) -> Steps {
    let pick = |(number, at)| {
        let then = match number {
            libc::SYS_fcntl => DUPLICATIONS.map(|it| when(argument(1), BPF_JEQ, it, &[NOTIFY])).concat(),
            _ => vec![NOTIFY],
        };
        when(NUMBER, BPF_JEQ, number as u32, &when_within(argument(at), numbers, &then))
    };
    when(ARCHITECTURE, BPF_JEQ, NATIVE, &PLAIN.map(pick).concat())
}

/// Likewise for the [`POSITIONED`] ones, on any descriptor.
fn positioned_filter() -> Steps {
    let unless_zero = |at| [0, UPPER].map(|half| when(argument(at) + half, BPF_JGE, 1, &[NOTIFY])).concat();
    let pick = |(number, _)| {
        let then = match number {
            libc::SYS_lseek => [unless_zero(1), when(argument(2), BPF_JEQ, libc::SEEK_SET as u32, &[NOTIFY])].concat(),
            libc::SYS_copy_file_range | libc::SYS_splice => unless_zero(3),
            libc::SYS_mmap => {
                let of_file =
                    [when(argument(3), BPF_JSET, libc::MAP_ANONYMOUS as u32, &[ALLOW]), vec![NOTIFY]].concat();
                let writable = when(argument(2), BPF_JSET, libc::PROT_WRITE as u32, &of_file);
                when(argument(3), BPF_JSET, libc::MAP_SHARED as u32, &writable)
            }
            _ => vec![NOTIFY],
        };
        case(number as u32, &[then, load(NUMBER)].concat())
    };
    when(ARCHITECTURE, BPF_JEQ, NATIVE, &[load(NUMBER), POSITIONED.map(pick).concat()].concat())
}

fn i386_filter<const COUNT: usize>(numbers: [u32; COUNT]) -> Steps {
    when(ARCHITECTURE, BPF_JEQ, I386, &[load(NUMBER), numbers.map(|it| case(it, &[NOTIFY])).concat()].concat())
}

fn unplaced_filter() -> Steps {
    let native = when(ARCHITECTURE, BPF_JEQ, NATIVE, &when(NUMBER, BPF_JEQ, libc::SYS_io_setup as u32, &[NOTIFY]));
    [native, i386_filter(I386_UNPLACED)].concat()
}

fn is_unplaced(call: &seccomp_notif) -> bool {
    match call.data.arch {
        NATIVE => c_long::from(call.data.nr) == libc::SYS_io_setup,
        _ => I386_UNPLACED.contains(&(call.data.nr as u32)),
    }
}

fn is_duplication(call: &seccomp_notif) -> bool {
    c_long::from(call.data.nr) == libc::SYS_fcntl && DUPLICATIONS.contains(&(call.data.args[1] as u32))
}

/// Gives `look` the link to the call's file. None for any other call. Allocates nothing.
fn with_link<T>(call: &seccomp_notif, look: impl FnOnce(&CStr) -> T) -> Option<T> {
    let (native, _) = as_native(call)?;
    let is_it = |number| number == native && (number != libc::SYS_fcntl || is_duplication(call));
    let (_, at) = POSITIONED.into_iter().chain(PLAIN).find(|it| is_it(it.0))?;
    let mut link = [0; 48];
    write!(&mut link[..], "/proc/{}/fd/{}", call.pid, call.data.args[at] as i32).ok()?;
    Some(look(CStr::from_bytes_until_nul(&link).ok()?))
}

/// Of the call's file, if that is one of these `files`. Allocates nothing.
fn status_among(files: &[FileId], call: &seccomp_notif) -> Option<Status> {
    files.first()?;
    with_link(call, |link| rustix::fs::stat(link).ok())?.map(disk::status).filter(|it| files.contains(&it.id))
}

impl Inherited {
    /// For a command with this `setup`, whose changes may be logged.
    pub fn of(setup: &Setup, is_logged: bool, loans: &Loans) -> io::Result<Inherited> {
        let ids = |is_wanted: &dyn Fn(&CommandFile) -> bool| {
            let lent = setup.wanted.files.iter().zip(&setup.loans).filter(|(terms, _)| is_wanted(terms));
            let descriptions = lent.filter_map(|(_, loan)| Some(&loan.as_ref()?.description.0));
            descriptions.map(|it| Ok(disk::status(rustix::fs::fstat(it)?).id)).collect::<io::Result<Vec<_>>>()
        };
        let unsaved = ids(&|it| is_logged && it.is_saved_late())?;
        let appended = ids(&|it| it.beside_children == Some(BesideChildren::Appending))?;
        let must_wait = |source: &Source| matches!(*source, Source::File(index) if setup.wanted.files.get(index).is_some_and(CommandFile::has_unsaved_position));
        let waiting = setup.wanted.descriptors.iter().filter(|(_, source)| is_logged && must_wait(source));
        let mut numbers = Vec::from_iter(waiting.map(|(number, _)| *number as u32));
        numbers.sort_unstable();
        let numbers = numbers.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..=run[run.len() - 1]).collect();
        let fault = match appended[..] {
            [] => None,
            _ => Some((loans.open_faults(setup.records.as_deref())?, faults::seek_beside_children(&setup.text))),
        };
        Ok(Inherited { unsaved, numbers, appended, fault })
    }

    fn is_empty(&self) -> bool {
        self.unsaved.is_empty() && self.appended.is_empty()
    }

    /// Picks the calls, and otherwise goes on.
    pub fn filter(&self) -> Steps {
        let mut steps = Steps::from_iter(self.numbers.iter().flat_map(plain_filter));
        if !self.numbers.is_empty() {
            steps.extend(i386_filter(I386_PLAIN));
        }
        if !self.unsaved.is_empty() {
            steps.extend([i386_filter(I386_ESCAPES), escapes::filter()].concat());
        }
        if !self.is_empty() {
            steps.extend([i386_filter(I386_POSITIONED), unplaced_filter(), positioned_filter()].concat());
        }
        steps
    }

    /// Whether only a supervisor can keep the command's bytes from being misplaced.
    pub fn has_appended(&self) -> bool {
        !self.appended.is_empty()
    }

    /// The one that the supervisor must keep.
    pub fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.fault.as_ref().map(|(faults, _)| faults.as_fd())
    }

    /// Whether append mode would defeat the call. This and the following allocate nothing.
    fn is_misplaced(&self, call: &seccomp_notif) -> bool {
        if self.has_appended() && is_unplaced(call) {
            return true;
        }
        let Some(file) = status_among(&self.appended, call) else { return false };
        let Some((number, [_, offset, origin, at, ..])) = as_native(call) else { return false };
        let leaves_end = match number {
            libc::SYS_lseek if origin as i32 == libc::SEEK_SET => {
                offset != file.size && Some(offset) != descriptor_field(call, "pos:", 10)
            }
            libc::SYS_lseek => matches!(origin as i32, libc::SEEK_CUR | libc::SEEK_END) && offset != 0,
            libc::SYS_pwrite64 | libc::SYS_pwritev | libc::SYS_pwritev2 => at != u64::MAX,
            _ => false,
        };
        leaves_end && has_flags(call, OFlags::APPEND)
    }

    /// True if the call must fail. The job then stops.
    pub fn refuses(&self, call: &seccomp_notif) -> bool {
        let fault = self.fault.as_ref().filter(|_| self.is_misplaced(call));
        fault.inspect(|(faults, text)| faults::note(faults, text)).is_some()
    }

    fn concerns(&self, call: &seccomp_notif) -> bool {
        status_among(&self.unsaved, call).is_some() || self.is_misplaced(call) || escapes::is_escape(call)
    }

    /// As [`system_calls::may_change`].
    pub fn may_change(&self, call: &seccomp_notif) -> bool {
        self.concerns(call) || !self.is_harmless(call) && system_calls::may_change(call)
    }

    /// Whether the launcher need not hear of it, since only this filter has picked it, and in vain.
    pub fn is_harmless(&self, call: &seccomp_notif) -> bool {
        let is_own = with_link(call, |_| ()).is_some() && (is_duplication(call) || !system_calls::is_overwrite(call));
        !self.is_empty() && (is_own || escapes::is_picked(call)) && !self.concerns(call)
    }
}

/// The open that would allow the same. With `O_PATH` it counts as no new writer.
pub(in crate::service) fn change(call: &seccomp_notif) -> Option<Change> {
    let path = with_link(call, |link| std::fs::read_link(link.to_str().ok()?).ok())??;
    (path.is_absolute() && path.is_file())
        .then(|| Change::Open(path.into_os_string().into_vec(), OFlags::WRONLY | OFlags::PATH))
}
