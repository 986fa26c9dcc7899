//! What it costs to take machines away with notice: one at a time, or half of them and back.

use std::time::{Duration, Instant};

use holdfast_testbed::job::Job;
use holdfast_testbed::pool::Hardware;
use holdfast_testbed::wait;

use crate::statistics::{mean, median, percentile};
use crate::workload::{self, Workload};

/// A move may hold up the steps after it too, since their ranks need new holders.
const AFTERMATH: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    workload: workload::Options,
    /// Machines beyond those that the job fills
    #[arg(long, default_value_t = 2, conflicts_with = "halve")]
    spares: usize,
    /// How many machines are drained, one after another; a new spare follows each
    #[arg(long, default_value_t = 5, conflicts_with = "halve")]
    drains: usize,
    /// Instead, drain half the machines with no spares, add as many, and compare the speeds
    #[arg(long)]
    halve: bool,
    /// Seconds over which each undisturbed speed is taken
    #[arg(long, default_value_t = 8)]
    calm: u64,
}

/// The solver, printing every step.
struct Watch {
    workload: Workload,
    job: Job,
}

impl Watch {
    /// The seconds between steps, from the next step to the first after `is_over` has come to hold.
    fn gaps(&mut self, mut is_over: impl FnMut(&mut Watch) -> bool) -> Vec<f64> {
        self.job.until_printed(1);
        let (mut printed, mut last, mut gaps) = (self.job.stdout().lines().count(), Instant::now(), Vec::new());
        let mut over = false;
        loop {
            over = over || is_over(self);
            let (lines, now) = (self.job.stdout().lines().count(), Instant::now());
            for _ in printed..lines {
                gaps.push((now - std::mem::replace(&mut last, now)).as_secs_f64());
            }
            if over && lines > std::mem::replace(&mut printed, lines) {
                return gaps;
            }
            printed = lines;
            assert!(!self.job.ended() && now - last < wait::PATIENCE, "the job stands still:\n{}", self.job.stderr());
            std::thread::sleep(Duration::from_millis(3));
        }
    }

    fn calm(&mut self, seconds: u64) -> Vec<f64> {
        let began = Instant::now();
        self.gaps(|_| began.elapsed().as_secs() >= seconds)
    }

    /// Gives machines notice. Returns the seconds until their agents had ended, and the gaps until a little later.
    fn drain(&mut self, machines: &[String]) -> (f64, Vec<f64>) {
        let (mut began, mut ended) = (None, None);
        let gaps = self.gaps(|watch| {
            let pool = &mut watch.workload.pool;
            let began = *began.get_or_insert_with(|| {
                machines.iter().for_each(|machine| pool.terminate(machine));
                Instant::now()
            });
            let is_gone = machines.iter().all(|machine| pool.agent_exit(machine).is_some());
            is_gone && *ended.get_or_insert(began.elapsed()) + AFTERMATH <= began.elapsed()
        });
        machines.iter().for_each(|machine| self.workload.pool.destroy(&[machine]));
        (ended.expect("the gaps end later").as_secs_f64(), gaps)
    }

    /// Starts machines like these, and waits until no machine is crowded and all ranks have saved.
    fn replace(&mut self, machines: &[String]) {
        let (pool, ranks) = (&mut self.workload.pool, self.workload.ranks);
        let hardware: Vec<Hardware> = machines.iter().map(|machine| pool.hardware(machine).clone()).collect();
        hardware.iter().for_each(|hardware| _ = pool.add(hardware));
        let (all, slots) = (pool.machines().len(), ranks / self.workload.machines);
        pool.until_status("the ranks were spread", |status| {
            status.machines.len() == all && status.machines.iter().all(|machine| machine.ranks.len() <= slots)
        });
        self.job.until_all_saved(ranks);
    }

    fn one_by_one(&mut self, options: &Options) {
        println!(
            "\n machine  ranks   drain   usual  longest  longest    stall     lost\n{:>49}",
            "step  if calm  in drain"
        );
        let mut rows = Vec::new();
        for number in 1..=options.drains {
            let calm = self.calm(options.calm);
            let rank = number * self.workload.ranks / (options.drains + 1);
            let machine = [self.job.history().machine_of(rank as u32)];
            let ranks = self.job.history().ranks_on(&machine[0]).len();
            let (took, gaps) = self.drain(&machine);
            let (usual, longest) = (mean(&calm), percentile(&gaps, 1.0));
            let lost = gaps.iter().map(|gap| gap - usual).sum::<f64>();
            let (name, in_calm, stall) = (&machine[0], percentile(&calm, 1.0), longest - usual);
            println!("{name:>8}{ranks:7}{took:8.2}{usual:8.2}{in_calm:9.2}{longest:9.2}{stall:9.2}{lost:9.2}");
            rows.push([took, stall, lost]);
            self.replace(&machine);
        }
        for (column, name) in ["drain", "stall", "lost"].into_iter().enumerate() {
            let values: Vec<_> = rows.iter().map(|row| row[column]).collect();
            println!("{name}: median {:.2} s, worst {:.2} s", median(&values), percentile(&values, 1.0));
        }
    }

    fn halve(&mut self, options: &Options) {
        let before = mean(&self.calm(options.calm));
        let leavers: Vec<_> = self.workload.pool.machines().into_iter().step_by(2).collect();
        let (took, _) = self.drain(&leavers);
        let halved = mean(&self.calm(options.calm));
        self.replace(&leavers);
        let after = mean(&self.calm(options.calm));
        println!("\n{} machines drained at once in {took:.2} s", leavers.len());
        println!("a step took {before:.3} s before, {halved:.3} s on the rest, and {after:.3} s once regrown");
        println!("regrown, it has {:.2} of its old speed", before / after);
    }
}

pub fn measure(options: &Options) -> Result<(), String> {
    let workload = Workload::start(&options.workload, if options.halve { 0 } else { options.spares })?;
    let job = workload.launch_endless();
    let mut watch = Watch { workload, job };
    watch.job.until_all_saved(watch.workload.ranks);
    if options.halve {
        watch.halve(options)
    } else {
        watch.one_by_one(options)
    }

    watch.workload.cancel_and_check(watch.job, &[])
}
