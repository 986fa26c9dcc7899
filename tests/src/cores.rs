//! Shares the processor out, so that tests side by side do not starve each other.

use std::fs::{self, File, TryLockError};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use crate::programs;

/// A test gets this many cores, or all there are if that is fewer.
const LANE_WIDTH: usize = 4;

static LANES: LazyLock<Vec<Vec<usize>>> = LazyLock::new(|| {
    let cores = available();
    cores.chunks_exact(LANE_WIDTH.min(cores.len())).map(Vec::from).collect()
});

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
    _lock: File,
}

impl Lane {
    /// Waits for a free lane.
    pub fn take() -> Lane {
        // Only one thread of each process polls.
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock().unwrap();
        loop {
            if let Some(lane) = LANES.iter().find_map(|cores| Lane::try_take(cores)) {
                return lane;
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    fn try_take(cores: &'static [usize]) -> Option<Lane> {
        let folder = programs::repository().join("build/lanes");
        let file = fs::create_dir_all(&folder).and_then(|()| File::create(folder.join(list(cores))));
        let file = file.expect("the checkout is writable");
        match file.try_lock() {
            Ok(()) => Some(Lane { cores, _lock: file }),
            Err(TryLockError::WouldBlock) => None,
            Err(TryLockError::Error(error)) => panic!("cannot lock a file in {}: {error}", folder.display()),
        }
    }

    /// The lane's cores.
    pub fn cores(&self) -> &[usize] {
        self.cores
    }
}
