//! Shares the processor out, so that tests side by side do not starve each other.

use std::fs::{self, File, TryLockError};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use crate::programs;

/// A test gets this many cores, or all there are if that is fewer.
const WIDE: usize = 4;
/// And this many if it mostly waits.
const NARROW: usize = 2;

static CORES: LazyLock<Vec<usize>> = LazyLock::new(available);

/// The cores that this process may run on.
pub fn available() -> Vec<usize> {
    let allowed = rustix::thread::sched_getaffinity(None).expect("a process can read its own affinity");
    (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
}

/// Keeps the calling thread to these cores.
pub fn confine(cores: &[usize]) {
    let mut allowed = rustix::thread::CpuSet::new();
    cores.iter().for_each(|core| allowed.set(*core));
    rustix::thread::sched_setaffinity(None, &allowed).expect("a thread can choose among its own cores");
}

/// Cores in the form that `taskset -c` reads.
pub fn list(cores: &[usize]) -> String {
    cores.iter().map(usize::to_string).collect::<Vec<_>>().join(",")
}

/// A few cores that no other test of this checkout, in any process, uses until this is dropped.
pub struct Lane {
    cores: &'static [usize],
    _locks: Vec<File>,
}

impl Lane {
    /// Waits for a free lane.
    pub fn take() -> Lane {
        Lane::take_soon(WIDE)
    }

    /// Waits for half a lane, for a test that is short or mostly waits. Such tests come last, and fill the gaps.
    pub fn narrow() -> Lane {
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock().unwrap();
        poll(|| try_lock("queue").and_then(|_| Lane::try_take(NARROW)))
    }

    /// Waits for so many cores, ahead of all [`Lane::narrow`] ones.
    pub(crate) fn take_soon(width: usize) -> Lane {
        let queue = lock_file("queue");
        queue.lock_shared().expect("the checkout has locks");
        // Only one thread of each process polls.
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock().unwrap();
        poll(|| Lane::try_take(width))
    }

    fn try_take(width: usize) -> Option<Lane> {
        CORES.chunks_exact(width.min(CORES.len())).find_map(|cores| {
            let locks = cores.iter().map(|core| try_lock(&core.to_string()));
            Some(Lane { cores, _locks: locks.collect::<Option<_>>()? })
        })
    }

    /// The lane's cores.
    pub fn cores(&self) -> &[usize] {
        self.cores
    }
}

fn poll(attempt: impl Fn() -> Option<Lane>) -> Lane {
    loop {
        if let Some(lane) = attempt() {
            return lane;
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn lock_file(name: &str) -> File {
    let folder = programs::repository().join("build/lanes");
    fs::create_dir_all(&folder).and_then(|()| File::create(folder.join(name))).expect("the checkout is writable")
}

fn try_lock(name: &str) -> Option<File> {
    let file = lock_file(name);
    match file.try_lock() {
        Ok(()) => Some(file),
        Err(TryLockError::WouldBlock) => None,
        Err(TryLockError::Error(error)) => panic!("cannot lock a file in build/lanes: {error}"),
    }
}
