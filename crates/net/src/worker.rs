//! Threads for blocking work. Each exists only as long as its work does.

use std::ffi::CStr;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::thread::{self, Builder};
use std::time::Duration;

/// About a ninth of a rank's weight: under 1% of a core beside 16 busy ranks. At 19 it would be 0.1%, or a 3 ms turn
/// every 3 s, which is all the patience that a puller has (journal/bulk-transfer.md).
const POLITE_NICENESS: i32 = 10;
/// A thread in the idle class that has not run for this long is let take one step, so that its peer keeps waiting, and
/// so that no lock that it holds stops the event loop for long.
const STARVED: Duration = Duration::from_millis(100);

type Task = (&'static CStr, Box<dyn FnOnce() + Send>);

/// Runs `work` on a thread of its own, with the priority that the first caller had.
///
/// The caller does not start that thread. Doing so takes the lock on the address space, and so waits for any thread that
/// has been preempted in a page fault: an event loop then stands still (journal/detection.md).
pub fn spawn(name: &'static CStr, work: impl FnOnce() + Send + 'static) {
    static TASKS: LazyLock<Sender<Task>> = LazyLock::new(|| {
        let (sender, receiver) = mpsc::channel();
        thread::spawn(move || await_task(Arc::new(Mutex::new(receiver))));
        sender
    });
    TASKS.send((name, Box::new(work))).expect("some thread always waits for the next task");
}

/// Takes a task, and leaves the next to a new thread. If none can start, tasks run in turn.
fn await_task(tasks: Arc<Mutex<Receiver<Task>>>) {
    loop {
        let _ = rustix::thread::set_name(c"idle-worker");
        let Ok((name, work)) = lock(&tasks).recv() else { return };
        let later = tasks.clone();
        let has_successor = Builder::new().spawn(move || await_task(later)).is_ok();
        let _ = rustix::thread::set_name(name);
        work();
        if has_successor {
            return;
        }
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a worker thread panicked")
}

/// Calls `step` until it returns false or fails: on idle time while it `is_polite`, then at the caller's priority.
///
/// A thread without privileges can never regain its priority, so the polite part runs on one of its own. That also
/// keeps the caller's locks and callbacks away from a thread that may wait long for the processor.
pub(crate) fn repeat<E: Send>(
    is_polite: impl Fn() -> bool + Sync,
    mut step: impl FnMut() -> Result<bool, E> + Send,
) -> Result<(), E> {
    let mut more = Ok(true);
    if is_polite() {
        let (thread, stepped, lifted) = (AtomicI32::new(0), AtomicBool::new(false), AtomicBool::new(false));
        // Only who could raise its own priority can lift a thread out of the idle class again.
        let can_lift = rustix::process::getpriority_process(None).is_ok_and(|niceness| niceness < 0);
        let (alive, ended) = mpsc::channel::<()>();
        thread::scope(|scope| {
            // If it cannot start, the loop below does all the work.
            let _ = Builder::new().name("depot-polite".to_owned()).spawn_scoped(scope, || {
                let _alive = alive;
                // The first step allocates the buffers and faults them in, under locks that the event loop may need.
                more = step();
                // On Linux these act on the calling thread alone. A refusal costs only politeness.
                if can_lift {
                    thread.store(rustix::thread::gettid().as_raw_nonzero().get(), Relaxed);
                    set_class(0, libc::SCHED_IDLE);
                } else {
                    let _ = rustix::process::nice(POLITE_NICENESS);
                }
                while matches!(more, Ok(true)) && is_polite() {
                    more = step();
                    stepped.store(true, Relaxed);
                    if lifted.swap(false, Relaxed) {
                        set_class(0, libc::SCHED_IDLE);
                    }
                }
                // Ending a thread takes locks that the whole process needs, and by then nobody watches over this one.
                if can_lift {
                    set_class(0, libc::SCHED_OTHER);
                }
            });
            while can_lift && ended.recv_timeout(STARVED) == Err(RecvTimeoutError::Timeout) {
                if !stepped.swap(false, Relaxed) && thread.load(Relaxed) != 0 {
                    lifted.store(true, Relaxed);
                    set_class(thread.load(Relaxed), libc::SCHED_OTHER);
                }
            }
        });
    }
    while more? {
        more = step();
    }
    Ok(())
}

/// For how long this thread has run so far, and for how long it has been ready to, in milliseconds.
pub fn scheduling_times() -> Option<[u64; 2]> {
    thread_local! {
        /// A writer asks twice for each request, and opening this took a seventh of an own copy's processor time.
        static FILE: Option<File> = File::open("/proc/thread-self/schedstat").ok();
    }
    let mut line = [0; 64];
    let length = FILE.with(|file| file.as_ref()?.read_at(&mut line, 0).ok())?;
    let figures = str::from_utf8(&line[..length]).ok()?;
    let mut times = figures.split(' ').map(|nanoseconds| Some(nanoseconds.parse::<u64>().ok()? / 1_000_000));
    Some([times.next()??, times.next()??])
}

fn set_class(thread: i32, class: i32) {
    // SAFETY: the kernel only reads the parameter.
    unsafe { libc::sched_setscheduler(thread, class, &libc::sched_param { sched_priority: 0 }) };
}
