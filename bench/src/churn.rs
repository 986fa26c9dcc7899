//! Destroys and replaces a pool's machines while a job runs, and watches their memory and disks.

use std::collections::VecDeque;
use std::fs::File;
use std::io::Read;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use holdfast_testbed::job::Job;
use holdfast_testbed::pool::{Hardware, Pool};
use holdfast_testbed::{cores, wait};

use crate::stall::Loss;
use crate::victims::Victims;

const SAMPLE_EVERY: Duration = Duration::from_secs(15);
/// A job that prints nothing for longer than a replacement takes, and this too, has hung.
const SILENCE: Duration = Duration::from_secs(120);

/// One machine's use of memory and disk, in bytes.
pub struct Sample {
    /// Seconds since the launch.
    pub time: f64,
    pub machine: String,
    pub memory: u64,
    pub disk: u64,
}

/// Losses at Poisson times, drawn from all machines alike unless there are `victims`.
pub struct Churn {
    pub victims: Option<Victims>,
    /// Seconds after which no further machine is doomed.
    pub lasts_for: f64,
    random: fastrand::Rng,
    mean_gap: f64,
    notice: Duration,
    /// The machines that have been given notice, and when it runs out.
    doomed: VecDeque<(Instant, String)>,
    replace_after: Duration,
    replacements: VecDeque<(Instant, Hardware)>,
    pub losses: Vec<Loss>,
    pub samples: Vec<Sample>,
    /// The Unix time of each line of the job's output.
    pub printed: Vec<f64>,
}

/// Notes when each line appears in a growing file, until `over`.
fn stamp_lines(mut file: File, over: &AtomicBool) -> Vec<f64> {
    let (mut times, mut bytes) = (Vec::new(), Vec::new());
    while !over.load(Relaxed) {
        file.read_to_end(&mut bytes).expect("reading a file");
        times.extend(bytes.drain(..).filter(|byte| *byte == b'\n').map(|_| wait::unix_time()));
        std::thread::sleep(Duration::from_millis(10));
    }
    times
}

impl Churn {
    pub fn new(seed: u64, mean_gap: f64, notice: Duration, replace_after: Duration) -> Churn {
        let random = fastrand::Rng::with_seed(seed);
        Churn {
            victims: None,
            lasts_for: f64::INFINITY,
            random,
            mean_gap,
            notice,
            doomed: VecDeque::new(),
            replace_after,
            replacements: VecDeque::new(),
            losses: Vec::new(),
            samples: Vec::new(),
            printed: Vec::new(),
        }
    }

    fn gap(&mut self) -> f64 {
        -self.mean_gap * (1.0 - self.random.f64()).ln()
    }

    /// False if no machine may be lost just now, so long after the start.
    fn doom_one(&mut self, pool: &mut Pool, job: &mut Job, elapsed: Duration) -> bool {
        let mut machines = pool.machines();
        machines.retain(|machine| self.doomed.iter().all(|(_, doomed)| doomed != machine));
        let chosen = match &mut self.victims {
            Some(victims) => victims.choose(machines, job.history(), elapsed, &mut self.random),
            None => self.random.choice(machines),
        };
        let Some(machine) = chosen else { return self.victims.is_none() };
        if !self.notice.is_zero() {
            pool.terminate(&machine);
            eprintln!("gave {machine} notice");
        }
        self.doomed.push_back((Instant::now() + self.notice, machine));
        true
    }

    fn destroy(&mut self, pool: &mut Pool, machine: String) {
        self.replacements.push_back((Instant::now() + self.replace_after, pool.hardware(&machine).clone()));
        let time = wait::unix_time();
        pool.destroy(&[&machine]);
        eprintln!("loss {}: destroyed {machine}", self.losses.len() + 1);
        self.losses.push(Loss { time, machine });
    }

    /// Goes on until the job, which was launched just now, ends.
    pub fn run(&mut self, pool: &mut Pool, job: &mut Job) -> Result<(), String> {
        // Sampling memory takes most of a core, and whichever machine lost that would slow the whole job.
        let all = cores::available();
        let taken: Vec<_> = pool.machines().iter().flat_map(|machine| pool.hardware(machine).cores.clone()).collect();
        let free: Vec<_> =
            all.iter().copied().filter(|core| !taken.contains(core) || Some(core) == all.last()).collect();
        cores::confine(&free);
        let (stdout, over) = (job.stdout_file(), AtomicBool::new(false));
        let ended = std::thread::scope(|scope| {
            let stamper = scope.spawn(|| stamp_lines(stdout, &over));
            // The scope waits for the stamper, also if this panics.
            let ended = panic::catch_unwind(AssertUnwindSafe(|| self.disturb(pool, job)));
            over.store(true, Relaxed);
            self.printed = stamper.join().expect("it only reads a file");
            ended.unwrap_or_else(|cause| panic::resume_unwind(cause))
        });
        cores::confine(&all);
        ended
    }

    fn disturb(&mut self, pool: &mut Pool, job: &mut Job) -> Result<(), String> {
        let start = Instant::now();
        let (mut next_loss, mut next_sweep) = (self.gap(), start);
        let mut unsampled = Vec::new();
        let (mut printed, mut printed_at) = (0, start);
        while !job.ended() {
            let now = Instant::now();
            let elapsed = now - start;
            // A loss that is put off delays no later one, so their rate stays.
            if (next_loss..self.lasts_for).contains(&elapsed.as_secs_f64()) && self.doom_one(pool, job, elapsed) {
                next_loss += self.gap();
            } else if let Some((_, machine)) = self.doomed.pop_front_if(|(due, _)| *due <= now) {
                self.destroy(pool, machine);
            } else if let Some((_, hardware)) = self.replacements.pop_front_if(|(due, _)| *due <= now) {
                pool.add(&hardware);
            } else if let Some(machine) = unsampled.pop() {
                // One at a time, so that neither a loss nor the job's end is noticed late.
                if pool.machines().contains(&machine) {
                    let (memory, disk) = (pool.host(&machine).memory(), pool.disk_usage(&machine));
                    self.samples.push(Sample { time: start.elapsed().as_secs_f64(), machine, memory, disk });
                }
            } else if now >= next_sweep {
                (unsampled, next_sweep) = (pool.machines(), now + SAMPLE_EVERY);
                let length = job.stdout().len();
                // Losses that have an end may keep the job from printing until then.
                if length > printed || self.lasts_for.is_finite() && elapsed.as_secs_f64() < self.lasts_for {
                    (printed, printed_at) = (length, now);
                } else if now - printed_at > self.replace_after + SILENCE {
                    return Err(format!("the job has printed nothing for {:.0?}", now - printed_at));
                }
            } else {
                std::thread::sleep(Duration::from_millis(10));
            }
        }
        Ok(())
    }

    /// Starts the replacements that are still to come, and waits for them.
    pub fn refill(&mut self, pool: &mut Pool) {
        while let Some((_, machine)) = self.doomed.pop_front() {
            self.destroy(pool, machine);
        }
        for (_, hardware) in self.replacements.drain(..) {
            pool.add(&hardware);
        }
        let machines = pool.machines();
        pool.until_status("the pool to be whole again", |status| {
            status.machines.len() == machines.len() && status.machines.iter().all(|live| machines.contains(&live.name))
        });
    }
}
