//! Keeps each rank of a full machine on a core of its own.
//!
//! The agent is one runnable thread too many there, and a kernel that balances loads may then put two ranks on one
//! core. journal/message-path.md has the figures.

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

pub(crate) struct Binding {
    allowed: CpuSet,
    /// Empty if the agent was told to use fewer cores than it may run on, since it then cannot know which are its own.
    cores: Vec<usize>,
    /// The process on each core, or nothing.
    bound: Vec<u32>,
}

fn confine(pid: u32, cores: &CpuSet) {
    // A refusal costs only speed.
    Pid::from_raw(pid as i32).into_iter().for_each(|pid| _ = sched_setaffinity(Some(pid), cores));
}

impl Binding {
    pub fn new(cores: u32) -> Binding {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        let is_ours = cores > 1 && allowed.count() == cores;
        let cores = (0..CpuSet::MAX_CPU).filter(|core| is_ours && allowed.is_set(*core)).collect();
        Binding { allowed, cores, bound: Vec::new() }
    }

    /// Binds these processes, which are all of the machine's ranks, if they are as many as its cores and those are
    /// `theirs` alone; else frees them.
    pub fn follow(&mut self, pids: Vec<u32>, theirs: bool) {
        if !theirs || pids.len() != self.cores.len() {
            self.bound.drain(..).filter(|pid| pids.contains(pid)).for_each(|pid| confine(pid, &self.allowed));
        } else if pids != self.bound {
            for (&pid, &core) in pids.iter().zip(&self.cores) {
                let mut alone = CpuSet::new();
                alone.set(core);
                confine(pid, &alone);
            }
            self.bound = pids;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::process::{Child, Command, Stdio};

    #[test]
    fn ranks_are_bound_only_while_they_fill_the_machine_exactly() {
        let cores = sched_getaffinity(None).unwrap().count();
        let start = |_| Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let mut ranks: Vec<Child> = (0..=cores).map(start).collect();
        let mut binding = Binding::new(cores);
        let mut cores_of_first = |count: u32| {
            binding.follow(ranks.iter().take(count as usize).map(Child::id).collect(), true);
            sched_getaffinity(Some(Pid::from_child(&ranks[0]))).unwrap().count()
        };
        assert_eq!([cores - 1, cores, cores + 1].map(&mut cores_of_first), [cores, 1, cores]);
        ranks.iter_mut().for_each(|rank| _ = rank.wait());
    }
}
