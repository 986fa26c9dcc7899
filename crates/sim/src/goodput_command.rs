//! Prints the goodput of the job at full size, with silent losses and with notice.

use holdfast_protocol::Millis;
use holdfast_sim::{Account, FullSize, Measurement, Stall};

#[derive(clap::Args)]
pub struct GoodputArguments {
    #[command(flatten)]
    job: FullSize,
    /// Seconds of notice for nine losses in ten. Zero stands for silent losses.
    #[arg(long, value_delimiter = ',', default_value = "0,120")]
    notice: Vec<u64>,
    /// How many seeds to run, each on a thread.
    #[arg(long, default_value_t = 4)]
    seeds: u64,
    #[arg(long, default_value_t = 1)]
    first: u64,
    /// Milliseconds that the same job takes undisturbed, as an earlier run has printed. Without it that is measured first.
    #[arg(long)]
    undisturbed: Option<u64>,
    /// Also lists how often each run has reached each mark.
    #[arg(long)]
    marks: bool,
    /// Also lists the losses, commits and moves of each run.
    #[arg(long)]
    timeline: bool,
}

impl GoodputArguments {
    /// False unless every job has run to its end.
    pub fn run(&self, generations_in_memory: bool) -> bool {
        let job = FullSize { generations_in_memory, ..self.job };
        let (undisturbed, mut are_complete) = (self.undisturbed.unwrap_or_else(|| job.undisturbed()), true);
        println!("undisturbed: {undisturbed} ms");
        for &seconds in &self.notice {
            let kind = if seconds == 0 { "silent".into() } else { format!("with {seconds} s of notice") };
            let measure = |seed| {
                let run = job.measure(seed, (seconds > 0).then_some(seconds * 1_000), undisturbed);
                println!(
                    "{}seed {seed}, {kind}: {}",
                    self.list_marks(&run) + &self.list_timeline(&run),
                    describe(&run)
                );
                run
            };
            let runs: Vec<_> = std::thread::scope(|scope| {
                let seeds = self.first..self.first + self.seeds;
                let threads = Vec::from_iter(seeds.map(|seed| scope.spawn(move || measure(seed))));
                threads.into_iter().map(|thread| thread.join().expect("a run catches its panics")).collect()
            });
            if runs.iter().all(|run| run.goodput().is_some()) {
                println!("goodput, {kind}: {}", sum_up(&runs));
                print_account(&runs, job.snapshot_cost, u64::from(job.ranks_each) * job.machines as u64);
            } else {
                are_complete = false;
            }
        }
        are_complete
    }

    fn list_timeline(&self, run: &Measurement) -> String {
        let timeline = run.outcome.account.iter().flat_map(|account| &account.timeline).filter(|_| self.timeline);
        timeline.map(|(at, what)| format!("{:>9.1} {what}\n", *at as f64 / 1_000.0)).collect()
    }

    fn list_marks(&self, run: &Measurement) -> String {
        run.outcome.marks.iter().filter(|_| self.marks).map(|(mark, times)| format!("{times:>9} {mark}\n")).collect()
    }
}

fn describe(run: &Measurement) -> String {
    let (outcome, seconds) = (&run.outcome, run.disturbed() / 1_000);
    let result = match (run.goodput(), &outcome.violation) {
        (Some(goodput), _) => format!("{goodput:.3}"),
        (None, Some(violation)) => format!("breaks {:?}: {}", violation.promise, violation.what),
        (None, None) => format!("ended with {:?}", outcome.endings),
    };
    let (losses, saves) = (outcome.losses, outcome.account.as_ref().map_or(0, |account| account.saves.len()));
    format!(
        "{result}; {seconds} s, {losses} losses, {saves} saves, logs of up to {} GB a machine",
        run.most_log / 1_000_000_000
    )
}

fn sum_up(runs: &[Measurement]) -> String {
    let sum = |of: fn(&Measurement) -> u64| runs.iter().map(of).sum::<u64>() as f64;
    let (time, losses) = (sum(Measurement::disturbed), sum(|run| run.outcome.losses));
    let (goodput, gap) = (sum(|run| run.undisturbed) / time, time / 1_000.0 / losses);
    format!("{goodput:.3}, with {losses} losses, one in {gap:.0} s")
}

/// Says where the time of all these runs has gone.
fn print_account(runs: &[Measurement], snapshot_cost: Millis, ranks: u64) {
    let accounts = Vec::from_iter(runs.iter().filter_map(|run| run.outcome.account.as_ref()));
    let all = |of: fn(&Account) -> Vec<Millis>| Vec::from_iter(accounts.iter().flat_map(|account| of(account)));
    let stalls = |of: fn(&Stall) -> Millis| Vec::from_iter(accounts.iter().flat_map(|it| it.stalls.iter().map(of)));
    println!("  {:<28}{:>7}{:>8}{:>8}{:>8}{:>8}", "seconds", "count", "mean", "median", "90%", "most");
    print_row("a loss's stall", stalls(Stall::length));
    print_row("  detect", stalls(|stall| stall.detect));
    print_row("  restore", stalls(|stall| stall.restore));
    print_row("  replay", stalls(|stall| stall.replay));
    print_row("the restored checkpoint's age", stalls(|stall| stall.age));
    print_row("a rank's halt for a move", all(|account| account.moves.clone()));
    print_row("between commits in memory", all(|account| intervals(&account.generations)));
    print_row("between saves", all(|account| intervals(&account.saves)));
    let marks = |name| runs.iter().filter_map(|run| run.outcome.marks.get(name)).sum::<u64>();
    let time = runs.iter().map(Measurement::disturbed).sum::<Millis>();
    let percent = |part: Millis| 100.0 * part as f64 / time as f64;
    println!(
        "  of the time: stalls {:.1}% (they may overlap), snapshots {:.1}%, a keeper without room {:.1}%",
        percent(stalls(Stall::length).iter().sum()),
        percent(marks("a snapshot is taken") * snapshot_cost / ranks),
        percent(accounts.iter().map(|account| account.without_room).sum()),
    );
    println!("  {} saves abandoned, {} ranks parked", marks("decree AbandonSave"), marks("a rank is parked"));
}

/// The first is counted from the start.
fn intervals(times: &[Millis]) -> Vec<Millis> {
    times.iter().scan(0, |before, at| Some(at - std::mem::replace(before, *at))).collect()
}

fn print_row(name: &str, mut times: Vec<Millis>) {
    times.sort();
    let Some(last) = times.len().checked_sub(1) else { return };
    let mean = times.iter().sum::<Millis>() / times.len() as u64;
    let columns = [mean, times[last / 2], times[last * 9 / 10], times[last]];
    let columns: String = columns.iter().map(|time| format!("{:>8.1}", *time as f64 / 1_000.0)).collect();
    println!("  {name:<30}{:>5}{columns}", times.len());
}
