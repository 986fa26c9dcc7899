//! How much time this machine's cores have had to spare.

use holdfast_protocol::Millis;
use rustix::thread::sched_getaffinity;

use crate::procfs;

/// The kernel counts in hundredths of a second, whatever its own tick.
const TICK: Millis = 10;

/// The mean idle time so far of the cores that the agent may use. Whatever keeps a core busy counts against it: other
/// programs, the network's interrupts, and a hypervisor that takes it away.
pub(crate) fn idle_time() -> Millis {
    let (Ok(table), Ok(ours)) = (std::fs::read_to_string("/proc/stat"), sched_getaffinity(None)) else { return 0 };
    mean_idle(&table, |core| ours.is_set(core))
}

/// How long a process has run outside the kernel.
pub(crate) fn user_time(pid: u32) -> Option<Millis> {
    Some(TICK * stat_field::<u64>(pid, 14)?)
}

/// Whether a process's first thread runs, or waits for nothing but a core.
pub(crate) fn is_runnable(pid: u32) -> bool {
    stat_field(pid, 3) == Some('R')
}

fn stat_field<T: std::str::FromStr>(pid: u32, number: usize) -> Option<T> {
    let line = procfs::read_start(&format!("/proc/{pid}/stat"))?;
    // The fields that count from 3 follow the name, which may have anything in it.
    line.rsplit_once(") ")?.1.split(' ').nth(number - 3)?.parse().ok()
}

fn mean_idle(table: &str, is_ours: impl Fn(usize) -> bool) -> Millis {
    let idle_ticks = |line: &str| {
        let (core, ticks) = line.strip_prefix("cpu")?.split_once(' ')?;
        // The fourth and fifth columns: with nothing to do, and waiting for a disk.
        let idle = ticks.split(' ').skip(3).take(2).filter_map(|ticks| ticks.parse::<u64>().ok());
        is_ours(core.parse().ok()?).then(|| idle.sum::<u64>())
    };
    let cores: Vec<_> = table.lines().filter_map(idle_ticks).collect();
    TICK * cores.iter().sum::<u64>() / cores.len().max(1) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_own_cores_count() {
        let table = "cpu  9 9 9 999 9 9\ncpu0 1 1 1 500 0 7\ncpu1 1 1 1 30 10 7\ncpu2 1 1 1 20 0 7\nintr 5 5 5 5 5\n";
        assert_eq!(mean_idle(table, |core| core > 0), 300);
    }
}
