//! The one runtime of a process, and who may enter it.

use holdfast_shm::Note;
use std::cell::UnsafeCell;
use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::*};

use crate::journal::Journal;
use crate::link::Link;
use crate::streams::Ports;

/// This process's place in its job.
#[derive(Clone, Copy, Debug)]
pub struct World {
    pub rank: u32,
    pub size: u32,
}

/// What runs around snapshots. The first two run inside the runtime, and must not call it.
#[derive(Clone, Copy)]
pub struct Hooks {
    pub before_snapshot: fn(),
    pub after_restore: fn(),
    /// Runs after every 1,024th send, which is the same place on every replay.
    pub tick: fn(),
}

pub(crate) struct Runtime {
    pub link: Link,
    pub ports: Ports,
    pub journal: Journal,
    pub hooks: Option<Hooks>,
    pub snapshot_wanted: bool,
    pub snapshots_barred: bool,
    pub halted: bool,
    /// Bytes that the message being sent still lacks.
    pub unsent: u64,
    sends: u64,
}

struct Shared {
    attached: AtomicBool,
    busy: AtomicBool,
    /// The thread whose outcomes are recorded: the last to use MPI.
    thread: AtomicUsize,
    runtime: UnsafeCell<Option<Runtime>>,
}

// SAFETY: `runtime` is reached only while `busy` is held, or before `attached` is set.
unsafe impl Sync for Shared {}

static SHARED: Shared = Shared {
    attached: AtomicBool::new(false),
    busy: AtomicBool::new(false),
    thread: AtomicUsize::new(0),
    runtime: UnsafeCell::new(None),
};

#[inline]
fn this_thread() -> usize {
    // SAFETY: it has no preconditions.
    unsafe { libc::pthread_self() as usize }
}

extern "C" fn detach_forked_child() {
    SHARED.attached.store(false, Release);
}

/// Joins the job, once. Outside `holdfast run` this is rank 0 of 1, and nothing is recorded.
pub fn attach() -> World {
    static WORLD: OnceLock<World> = OnceLock::new();
    *WORLD.get_or_init(|| {
        if std::env::var_os("HOLDFAST_RANK").is_none() {
            return World { rank: 0, size: 1 };
        }
        let link = Link::open().unwrap_or_else(|problem| {
            eprintln!("holdfast: {problem}");
            exit(1)
        });
        let world = World { rank: link.ticket.rank, size: link.ticket.size };
        let runtime = Runtime {
            link,
            ports: Ports::default(),
            journal: Journal::default(),
            hooks: None,
            snapshot_wanted: false,
            snapshots_barred: false,
            halted: false,
            unsent: 0,
            sends: 0,
        };
        // SAFETY: nobody looks at the runtime before `attached` is set, and the fork handler only stores a flag.
        unsafe {
            *SHARED.runtime.get() = Some(runtime);
            libc::pthread_atfork(None, None, Some(detach_forked_child));
        }
        SHARED.thread.store(this_thread(), Relaxed);
        SHARED.attached.store(true, Release);
        world
    })
}

/// Whether this process has attached to an agent.
#[inline]
pub fn under_agent() -> bool {
    SHARED.attached.load(Acquire)
}

/// Whether the caller's outcomes are recorded: it is the thread that uses MPI, and not inside the runtime.
#[inline]
pub fn recording() -> bool {
    under_agent() && SHARED.thread.load(Relaxed) == this_thread() && !SHARED.busy.load(Relaxed)
}

/// Sole use of the runtime.
pub(crate) struct Entered(&'static mut Runtime);

#[inline]
fn try_lock() -> Option<Entered> {
    // SAFETY: `busy` has just been taken.
    let runtime = (!SHARED.busy.swap(true, Acquire)).then(|| unsafe { &mut *SHARED.runtime.get() })?;
    Some(Entered(runtime.as_mut().expect("attached")))
}

#[inline]
pub(crate) fn enter() -> Entered {
    assert!(under_agent(), "MPI was used in a forked child, or before MPI_Init");
    loop {
        if let Some(entered) = try_lock() {
            SHARED.thread.store(this_thread(), Relaxed);
            return entered;
        }
        rustix::thread::sched_yield();
    }
}

#[inline]
pub(crate) fn try_enter() -> Option<Entered> {
    if recording() { try_lock() } else { None }
}

impl Deref for Entered {
    type Target = Runtime;

    #[inline]
    fn deref(&self) -> &Runtime {
        self.0
    }
}

impl DerefMut for Entered {
    #[inline]
    fn deref_mut(&mut self) -> &mut Runtime {
        self.0
    }
}

impl Drop for Entered {
    #[inline]
    fn drop(&mut self) {
        SHARED.busy.store(false, Release);
    }
}

pub(crate) fn exit(code: i32) -> ! {
    // SAFETY: it has no preconditions.
    unsafe { libc::_exit(code) }
}

impl Runtime {
    #[inline]
    pub fn tick_due(&mut self) -> Option<fn()> {
        self.sends += 1;
        self.hooks.filter(|_| self.sends.is_multiple_of(1024)).map(|hooks| hooks.tick)
    }

    pub fn abort(&mut self, code: i32, message: &str) -> ! {
        self.link.note(&Note::Abort { code, message: message.into() });
        exit(code)
    }
}
