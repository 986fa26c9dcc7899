//! Shares the processor out, so that tests side by side do not starve each other.

use std::sync::{Condvar, LazyLock, Mutex};

/// A test gets this many cores, or all there are if that is fewer.
const LANE_WIDTH: usize = 4;

static FREE: LazyLock<Mutex<Vec<Vec<usize>>>> = LazyLock::new(|| {
    let cores = available();
    Mutex::new(cores.chunks_exact(LANE_WIDTH.min(cores.len())).map(Vec::from).collect())
});
static FREED: Condvar = Condvar::new();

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

/// A few cores that no other test of this process uses until this is dropped.
pub struct Lane(Vec<usize>);

impl Lane {
    /// Waits for a free lane.
    pub fn take() -> Lane {
        let mut free = FREED.wait_while(FREE.lock().unwrap(), |free| free.is_empty()).unwrap();
        Lane(free.pop().expect("waited for one"))
    }

    /// The lane's cores.
    pub fn cores(&self) -> &[usize] {
        &self.0
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        FREE.lock().unwrap().push(std::mem::take(&mut self.0));
        FREED.notify_one();
    }
}
