//! The process's connection to its agent. It is all that a restore replaces.

use holdfast_shm::{Arena, Attention, Cursor, ExecState, Note, ProcessSlot, Spinning, Ticket, descriptors};
use rustix::time::{ClockId, clock_gettime};
use std::os::fd::{BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64, Ordering::*};

/// Whether the send in progress is unhurried, and whether one has been since the last [`crate::hurry`].
pub(crate) static UNHURRIED: AtomicBool = AtomicBool::new(false);
pub(crate) static LEFT_WORD: AtomicBool = AtomicBool::new(false);
/// Whether the rank can replay. A signal's handler cannot look at the ticket.
pub(crate) static IS_PROTECTED: AtomicBool = AtomicBool::new(false);
/// The process's process slot, for what must not enter the runtime, such as a signal handler.
pub(crate) static PROCESS_SLOT: AtomicPtr<ProcessSlot> = AtomicPtr::new(std::ptr::null_mut());

pub(crate) struct Link {
    pub arena: Arena,
    /// Its cursors move on as mail is read and notes are written.
    pub ticket: Ticket,
    /// Where the records to replay begin.
    pub replay_start: Cursor,
}

pub(crate) fn inherited(descriptor: RawFd) -> BorrowedFd<'static> {
    // SAFETY: the runtime never closes these descriptors; if there is none, calls on it merely fail.
    unsafe { BorrowedFd::borrow_raw(descriptor) }
}

pub(crate) fn read_ticket() -> Option<Ticket> {
    ticket_in(inherited(descriptors::TICKET))
}

pub(crate) fn ticket_in(file: impl std::os::fd::AsFd) -> Option<Ticket> {
    let mut bytes = vec![0; 8192];
    let length = crate::marked::pread(file, &mut bytes[..], 0).ok()?;
    Ticket::decode(&bytes[..length])
}

impl Link {
    /// Takes the process slot that the inherited ticket names, unless the process has it by an exec state.
    pub fn open(exec_state: Option<&ExecState>) -> Result<Link, String> {
        Link::map(exec_state)?.announce(exec_state.is_none())
    }

    /// The first half of [`Link::open`], after which any thread may look at the process slot. It takes no lock but the private heap's.
    pub fn map(exec_state: Option<&ExecState>) -> Result<Link, String> {
        let ticket = exec_state.map(|exec_state| exec_state.ticket.clone()).or_else(read_ticket);
        let ticket = ticket.ok_or("the descriptors that Holdfast gave this rank were closed before MPI_Init, or it has already run an MPI program. \
             Give HOLDFAST_ATTACH=init to a helper that is only linked against MPI, such as ncdump")?;
        for descriptor in descriptors::ALL {
            let _ = rustix::io::fcntl_setfd(inherited(descriptor), rustix::io::FdFlags::CLOEXEC);
        }
        // SAFETY: the agent set these up for the arena, and an earlier link is forgotten rather than dropped.
        let [memory, spill, doorbell] = descriptors::ARENA.map(|raw| unsafe { OwnedFd::from_raw_fd(raw) });
        let arena = Arena::join(memory, spill, doorbell).map_err(|error| format!("cannot map the log: {error}"))?;
        let link = Link { arena, replay_start: ticket.replay, ticket };
        PROCESS_SLOT.store(std::ptr::from_ref(link.process_slot()).cast_mut(), Relaxed);
        Ok(link)
    }

    /// The second half. The process `is_new` to its slot unless it has that by an exec state.
    pub fn announce(self, is_new: bool) -> Result<Link, String> {
        let mut link = self;
        let pid = rustix::process::getpid().as_raw_nonzero().get() as u32;
        let last = link.process_slot().pid.swap(pid, SeqCst);
        if is_new && last != 0 {
            return Err("this rank has already run an MPI program; start each with its own `holdfast run`".into());
        }
        link.process_slot().traces_abort.store(crate::signals::traces_abort(), SeqCst);
        // Under a wrapper script this process is not the agent's child, and would outlive a killed agent.
        let _ = rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL));
        CLOCK.start(link.ticket.launched);
        if is_new && let Some(reason) = crate::installed::seen().find_difference(&mut link) {
            link.note(&Note::CannotRun(reason));
            crate::runtime::exit(holdfast_image::RESTORE_FAILED);
        }
        if last != pid {
            link.note(&Note::Running { pid });
        }
        Ok(link)
    }

    #[inline]
    pub fn process_slot(&self) -> &ProcessSlot {
        self.arena.process_slot(self.ticket.process_slot)
    }

    pub fn note(&mut self, note: &Note) {
        self.ticket.notes.post(&self.arena, note);
        self.arena.doorbell().ring();
    }

    /// A note that can wait until the agent looks anyway.
    pub fn note_unheeded(&mut self, note: &Note) {
        self.ticket.notes.post(&self.arena, note);
    }

    /// As [`Self::note`], but on shared cores and within [`crate::unhurried`] it lets the agent doze on.
    pub fn note_in_passing(&mut self, note: &Note) {
        let has_core = self.arena.spinning() != Spinning::Never;
        if has_core && !UNHURRIED.load(Relaxed) {
            return self.note(note);
        }
        self.ticket.notes.post(&self.arena, note);
        self.arena.doorbell().leave_word();
        LEFT_WORD.store(has_core, Relaxed);
    }

    /// Lets the agent see that the rank needs another to go on.
    #[inline]
    pub fn note_waiting(&self) {
        self.process_slot().has_waited.store(true, Relaxed);
    }

    /// Whether the agent has yet to read some note of this rank's.
    #[inline]
    pub fn is_unheard(&self) -> bool {
        self.ticket.notes.tape.consumed(&self.arena) < self.ticket.notes.offset
    }

    /// Gets the agent to look for packets, and to read this rank's notes if there are any.
    #[inline]
    pub fn call_agent(&self) {
        let bell = self.arena.doorbell();
        if bell.attention() != Attention::Called && self.is_unheard() { bell.ring() } else { bell.rouse() }
    }

    #[inline]
    pub fn has_mail(&self) -> bool {
        self.ticket.mail.available(&self.arena) > 0
    }
}

pub(crate) fn seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

/// Seconds since the job's launch: set from the time of day once, and monotonic from there.
pub(crate) struct JobClock {
    offset: AtomicU64,
    latest: AtomicU64,
}

pub(crate) static CLOCK: JobClock = JobClock { offset: AtomicU64::new(0), latest: AtomicU64::new(0) };

impl JobClock {
    fn start(&self, launched: f64) {
        let offset = seconds(ClockId::Realtime) - launched - seconds(ClockId::Monotonic);
        self.offset.store(offset.to_bits(), Relaxed);
    }

    pub fn now(&self) -> f64 {
        let (offset, latest) = (f64::from_bits(self.offset.load(Relaxed)), f64::from_bits(self.latest.load(Relaxed)));
        let now = seconds(ClockId::Monotonic) + offset;
        if now < latest {
            // This machine's clock is behind the last one's. Go on from there, rather than stand still.
            self.offset.store((offset + latest - now).to_bits(), Relaxed);
        }
        now.max(latest)
    }

    pub fn saw(&self, seconds: f64) {
        self.latest.store(seconds.to_bits(), Relaxed);
    }
}
