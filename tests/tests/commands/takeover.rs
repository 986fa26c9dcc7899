//! A job outlives its launcher's computer, and neither a replaced launcher nor a replaced rank can change its files.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::host::Host;
use holdfast_testbed::job::Job;
use holdfast_testbed::pool::Pool;
use holdfast_testbed::process::Signal;
use holdfast_testbed::{programs, wait};

const RANKS: usize = 4;
/// Little at a time, so that the launcher is nearly always in the middle of some request.
const SMALL: &str = "512 64 one";
const LARGE: &str = "24576 256 one";

struct Snapshots {
    pool: Pool,
    program: String,
    lane: Lane,
}

impl Snapshots {
    fn new() -> Snapshots {
        Snapshots::of("tests/programs/snapshots.c")
    }

    fn of(source: &str) -> Snapshots {
        let lane = Lane::take();
        let pool = crate::pool(&lane, 6, "--slots 1");
        Snapshots { program: programs::compile(source, &pool.site.path("")), pool, lane }
    }

    /// A computer that has the job's directory, and a disk of its own for the user's records.
    fn computer(&self, number: usize) -> Host {
        let host = self.pool.site.boot(20 + number, self.lane.cores());
        host.script("mount -t tmpfs home /mnt");
        host
    }

    fn start(&self, host: &Host, verb: &str, arguments: &str) -> Job {
        self.pool.site.start_with_events(verb, |events| {
            let mut command = self.pool.site.command(host, &programs::shipped("holdfast"));
            command.args([verb, "--pool", &self.pool.contacts(), "--events"]).arg(events);
            command.args(arguments.split_whitespace()).env("HOLDFAST_STATE_DIR", "/mnt/state");
            command.envs(&self.pool.site.desk_environment);
            command
        })
    }

    fn run(&self, host: &Host, options: &str, shape: &str) -> Job {
        self.start(host, "run", &format!("-n {RANKS} --checkpoint-every 1s {options} {} 0 {shape}", self.program))
    }

    fn stop(&self, launcher: Job) -> String {
        fs::write(self.pool.site.path("work/stop"), "").unwrap();
        let stdout = launcher.finish().succeeded().stdout;
        fs::remove_file(self.pool.site.path("work/stop")).unwrap();
        stdout
    }

    /// The name of the file that says who the job's launcher is.
    fn marker(&self) -> Option<PathBuf> {
        let files = walkdir::WalkDir::new(self.pool.site.path("work")).into_iter().flatten();
        files.map(|it| it.into_path()).find(|path| path.file_name().unwrap().to_string_lossy().starts_with("launcher-"))
    }

    /// Insists that stock MPICH prints the same in as many steps, and leaves the same files and no fewer.
    #[track_caller]
    fn assert_same_as_stock(&self, stdout: &str, shape: &str) {
        let (folder, steps) = (self.pool.site.path("stock"), stdout.lines().last().unwrap().replace("step ", ""));
        fs::create_dir(&folder).unwrap();
        let mut stock = Command::new("mpiexec.mpich");
        stock.args(["-n", &RANKS.to_string(), &self.program, &steps]).args(shape.split(' ')).current_dir(&folder);
        assert_eq!(stdout, String::from_utf8(stock.output().unwrap().stdout).unwrap());
        let contents = |folder: &Path| -> BTreeMap<_, _> {
            fs::read_dir(folder).unwrap().flatten().map(|it| (it.file_name(), fs::read(it.path()).ok())).collect()
        };
        let (found, expected) = (contents(&self.pool.site.path("work")), contents(&folder));
        assert_eq!(Vec::from_iter(found.keys()), Vec::from_iter(expected.keys()));
        expected.iter().for_each(|(name, bytes)| assert!(found[name] == *bytes, "{name:?} differs"));
    }
}

/// The computer vanishes with its disk. Gives what its launcher had printed.
fn destroy(computer: Host, launcher: Job) -> String {
    drop(computer);
    launcher.finish().stdout
}

#[test]
fn a_job_outlives_computers_that_are_lost_as_their_launchers_write_and_as_they_take_over() {
    let mut job = Snapshots::new();
    let mut computer = job.computer(0);
    let (mut launcher, mut stdout) = (job.run(&computer, "--sync-files always", SMALL), String::new());
    launcher.until_all_saved(RANKS);
    let victim = launcher.history().machine_of(1);
    for number in 1..=8 {
        let marker = job.marker();
        stdout += &destroy(computer, launcher);
        if number == 3 {
            // The new launcher must have the replies that this rank will ask for again.
            job.pool.destroy(&[&victim]);
        }
        computer = job.computer(number);
        launcher = job.start(&computer, "attach", "--force");
        match number % 4 {
            1 => launcher.until("it began to take over", |_| job.marker().is_some_and(|now| Some(now) != marker)),
            _ => launcher.until_printed(3),
        }
    }
    stdout += &job.stop(launcher);
    job.assert_same_as_stock(&stdout, SMALL);
}

#[test]
fn scratch_files_without_a_name_outlive_the_computer_on_whose_disk_they_were_made() {
    let mut job = Snapshots::of("tests/programs/scratch.c");
    job.pool.site.desk_environment.insert("TMPDIR", "/mnt".into());
    let mut computer = job.computer(0);
    let (mut launcher, mut stdout) = (job.run(&computer, "", ""), String::new());
    for number in 1..=8 {
        launcher.until_printed(3);
        stdout += &destroy(computer, launcher);
        computer = job.computer(number);
        launcher = job.start(&computer, "attach", "--force");
    }
    stdout += &job.stop(launcher);
    job.assert_same_as_stock(&stdout, "");
}

#[test]
fn a_standby_takes_over_unattended_and_the_old_launcher_changes_nothing_when_it_wakes() {
    let job = Snapshots::new();
    let computers = [0, 1].map(|number| job.computer(number));
    let mut first = job.run(&computers[0], "", SMALL);
    first.until_printed(3);
    let mut standby = job.start(&computers[1], "attach", "--standby");
    standby.until("it stood by", |standby| standby.stderr().contains("standing by"));
    first.until_printed(3);
    assert_eq!(standby.stdout(), "");

    // Writes of an old step must be waiting for it.
    let has_requests = || {
        let sockets = fs::read_to_string(computers[0].path("/proc/1/net/tcp")).unwrap();
        let unread = |line: &str| u64::from_str_radix(line.split_whitespace().nth(4)?.split_once(':')?.1, 16).ok();
        sockets.lines().filter_map(unread).sum::<u64>() > 70_000
    };
    first.until("it was stopped with requests unread", |first| {
        first.process().signal(Signal::STOP);
        std::thread::sleep(std::time::Duration::from_millis(30));
        has_requests() || {
            first.thaw();
            false
        }
    });
    standby.until_printed(3);
    let stdout = first.stdout() + &job.stop(standby);
    let printed = first.stdout();
    first.thaw();
    let first = first.finish();
    assert!(first.code == Some(75) && first.stdout == printed, "{:?}: {}", first.code, first.stderr);
    job.assert_same_as_stock(&stdout, SMALL);
}

#[test]
fn without_a_launcher_a_job_runs_until_its_output_budget_is_used_up_and_says_so() {
    let job = Snapshots::new();
    let (computer, ocean) = (job.computer(0), programs::shipped("ocean"));
    let ocean = format!("{ocean} --profile small --steps 100000000");
    let mut launcher = job.start(&computer, "run", &format!("-n {RANKS} --output-budget 1K {ocean}"));
    launcher.until_printed(3);
    let rank = launcher.history().placement()[&0].clone();
    let mut stdout = destroy(computer, launcher);
    let reason = |status: &holdfast_testbed::pool::Status| status.jobs[0].reason.clone().unwrap_or_default();
    let status = job.pool.until_status("the job paused", |status| status.jobs[0].state == "paused");
    assert!(reason(&status).contains("budget for unpublished output"), "{status:?}");
    wait::until("the rank to stand still", || job.pool.host(&rank.machine).process(rank.pid).unwrap().stopped);

    let computer = job.computer(1);
    let mut launcher = job.start(&computer, "attach", "");
    job.pool.until_status("the job resumed", |status| status.jobs[0].state == "running");
    launcher.until("it printed what had waited", |launcher| launcher.stdout().len() > 1024);
    launcher.until_printed(3);
    job.pool.holdfast("cancel", "1").finish().succeeded();
    stdout += &launcher.finish().stdout;
    let step = |line: &str| line.strip_prefix("step")?.split_whitespace().next()?.parse::<i64>().ok();
    let steps: Vec<_> = stdout.lines().filter_map(step).collect();
    assert!(steps.len() > 9 && steps[1..].windows(2).all(|two| two[1] - two[0] == steps[2] - steps[1]), "{stdout}");
    assert_eq!(fs::read_dir(job.pool.site.path("work")).unwrap().count(), 0, "its records are left behind");
}

#[test]
fn a_launcher_elsewhere_takes_what_the_job_may_write_from_its_user_and_not_from_the_pool() {
    let job = Snapshots::new();
    let computers = [0, 1].map(|number| job.computer(number));
    let mut first = job.run(&computers[0], "--allow-write /mnt", SMALL);
    first.until_printed(1);
    let refusal = job.start(&computers[1], "attach", "").finish();
    assert!(refusal.code == Some(1) && refusal.stderr.contains("--allow-write /mnt"), "{}", refusal.stderr);
    let refusal = job.start(&computers[1], "attach", "--allow-write /mnt").finish();
    assert!(refusal.code == Some(1) && refusal.stderr.contains("pass --force to fence it"), "{}", refusal.stderr);

    // This one is fenced while it is wide awake.
    let mut second = job.start(&computers[1], "attach", "--allow-write /mnt --force");
    second.until_printed(3);
    let first = first.finish();
    assert_eq!(first.code, Some(75), "{}", first.stderr);
    job.assert_same_as_stock(&(first.stdout + &job.stop(second)), SMALL);
}

#[test]
fn a_rank_that_is_replaced_in_the_middle_of_a_bulk_write_changes_nothing_when_it_wakes() {
    let mut job = Snapshots::new();
    let mut launcher = job.run(&job.pool.site.desk, "", LARGE);
    launcher.until_all_saved(RANKS);
    let rank = launcher.history().placement()[&2].clone();
    job.pool.host(&rank.machine).script("touch /dev/shm/pause");
    let zombie = |pool: &Pool| pool.host(&rank.machine).process(rank.pid).unwrap();
    launcher.until("the rank stopped as it wrote", |_| zombie(&job.pool).stopped);
    let has_file_open = |pool: &Pool| {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", zombie(pool).id)).unwrap().flatten();
        descriptors.flat_map(|it| fs::read_link(it.path())).any(|path| path.to_string_lossy().contains("work/state"))
    };
    assert!(!has_file_open(&job.pool), "it could write by itself");
    job.pool.freeze(&rank.machine);
    launcher.until_recovered_from(&[&rank.machine]);
    launcher.until_printed(3);
    let stdout = job.stop(launcher);

    // Its agent, which would kill it, sleeps on.
    zombie(&job.pool).signal(Signal::CONT);
    wait::until("the old process to wake", || !zombie(&job.pool).stopped);
    job.assert_same_as_stock(&stdout, LARGE);
}

#[test]
fn what_ranks_have_read_does_not_pile_up_in_the_launchers_memory() {
    let job = Snapshots::new();
    let (desk, shape) = (&job.pool.site.desk, "131072 1024");
    job.start(desk, "run", &format!("-n {RANKS} {} 1 {shape} one quick", job.program)).finish().succeeded();
    let read = format!("-n {RANKS} --checkpoint-every 1h {} 1 {shape} read quick", job.program);
    let (mut launcher, mut most) = (job.start(desk, "run", &read), 0);
    launcher.until_events("it started", |history| history.placement().len() == RANKS);
    let status = format!("/proc/{}/status", launcher.process().id);
    wait::until("the job to end", || {
        let figures = fs::read_to_string(&status).unwrap_or_default();
        let peak =
            figures.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB")?.parse().ok());
        most = peak.unwrap_or(most);
        launcher.ended()
    });
    launcher.finish().succeeded();
    assert!((1..200 << 10).contains(&most), "the launcher took {most} KiB while 512 MiB were read");
}
