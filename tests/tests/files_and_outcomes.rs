//! Programs that use files, clocks, randomness and their own identity, while machines fail under them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::job::{Job, Outcome};
use holdfast_testbed::pool::{Hardware, Pool};
use holdfast_testbed::site::Site;
use holdfast_testbed::{programs, promises};

const RANKS: usize = 4;
const MACHINES: usize = 7;
const OFTEN: &str = "--checkpoint-every 1s";
/// A lost rank then starts again from the top, and replays what came before `MPI_Init` too.
const NEVER: &str = "--checkpoint-every 3600s";
const PYTHON: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../build/python/bin/python");
const STDIN: &str = "seq 5 5000";

/// A pool with one rank to a machine, and a program that runs until it is told to stop.
struct Trial {
    pool: Pool,
    program: PathBuf,
    _lane: Lane,
}

impl Trial {
    fn of(source: &str) -> Trial {
        Trial::running(|site| build(source, site))
    }

    /// Python, given `arguments`, in which `PROGRAMS` stands for the folder of test programs.
    fn of_python(arguments: &str) -> Trial {
        assert!(Path::new(PYTHON).exists(), "run `make build/python/ready`");
        let command = format!("env PYTHONPATH=PROGRAMS OPENBLAS_NUM_THREADS=1 {PYTHON} -B {arguments}");
        Trial::running(|_| command.replace("PROGRAMS", concat!(env!("CARGO_MANIFEST_DIR"), "/programs")).into())
    }

    fn running(program: impl FnOnce(&Site) -> PathBuf) -> Trial {
        let lane = Lane::take();
        let hardware = Hardware { cores: lane.cores().to_vec(), agent_options: "--slots 1".into(), disk_size: None };
        let pool = Pool::found(Site::open(lane.cores()), &vec![hardware; MACHINES]);
        let program = program(&pool.site);
        put_input(&pool.site.path("work"));
        Trial { pool, program, _lane: lane }
    }

    fn without_shared_files(self) -> Trial {
        for machine in self.pool.machines() {
            let hide = format!("mount -t tmpfs -o ro none '{}'", self.pool.site.path("work").display());
            self.pool.host(&machine).script(&hide);
        }
        self
    }

    fn start(&self, options: &str) -> Job {
        let (site, holdfast) = (&self.pool.site, programs::shipped("holdfast"));
        let (stem, contacts, program) = (site.path("logs/job"), self.pool.contacts(), self.program.display());
        let run = format!("{holdfast} run --pool {contacts} --events {}.events", stem.display());
        let script = format!("{STDIN} | {run} -n {RANKS} {options} {program} 0");
        let mut job = Job::start(site.command(&site.desk, "sh").args(["-c", &script]), &stem);
        job.until_printed(3);
        job
    }

    fn destroy(&mut self, job: &mut Job, ranks: &[u32]) {
        let machines: Vec<_> = ranks.iter().map(|&rank| job.history().machine_of(rank)).collect();
        let machines: Vec<_> = machines.iter().map(String::as_str).collect();
        self.pool.destroy(&machines);
        job.until_recovered_from(&machines);
        job.until_printed(2);
    }

    /// Stops a rank's machine, and lets it go on when its replacement is well ahead.
    fn make_zombie(&mut self, job: &mut Job, rank: u32) {
        let machine = job.history().machine_of(rank);
        self.pool.freeze(&machine);
        job.until_recovered_from(&[&machine]);
        job.until_printed(3);
        self.pool.thaw(&machine);
        job.until_printed(3);
    }

    /// Every rank is lost once after a checkpoint: two together, one alone, and one that comes back.
    fn lose_every_rank(&mut self) -> Outcome {
        let mut job = self.start(OFTEN);
        job.until_all_saved(RANKS);
        job.until_printed(1);
        self.destroy(&mut job, &[0, 1]);
        job.until_all_saved(RANKS);
        // These machines hold seats. A third that went before the two were refilled would rightly pause the job.
        self.pool.until_status("the seats were refilled", |status| status.coordinators().len() == 5);
        self.make_zombie(&mut job, 2);
        job.until_all_saved(RANKS);
        self.destroy(&mut job, &[3]);
        self.stop(job)
    }

    fn lose_ranks_before_any_checkpoint(&mut self) -> Outcome {
        let mut job = self.start(NEVER);
        self.destroy(&mut job, &[0]);
        self.destroy(&mut job, &[2]);
        self.stop(job)
    }

    fn stop(&self, job: Job) -> Outcome {
        fs::write(self.pool.site.path("work/stop"), "").unwrap();
        let outcome = job.finish().succeeded();
        fs::remove_file(self.pool.site.path("work/stop")).unwrap();
        assert_eq!(promises::broken(&outcome.history, &self.pool.harm), [""; 0]);
        outcome
    }

    /// Insists that stock MPICH, run undisturbed for as many steps, prints and leaves the same.
    fn assert_same_as_stock(&self, outcome: &Outcome) {
        let folder = self.pool.site.path("stock");
        fs::create_dir(&folder).unwrap();
        put_input(&folder);
        let steps = outcome.stdout.lines().count();
        let script = format!("{STDIN} | mpiexec.mpich -n {RANKS} {} {steps}", self.program.display());
        let stock = Command::new("sh").args(["-c", &script]).current_dir(&folder).output().unwrap();
        assert!(stock.status.success(), "stock MPICH: {}", String::from_utf8_lossy(&stock.stderr));
        assert_eq!(outcome.stdout, String::from_utf8_lossy(&stock.stdout));

        let (expected, found) = (contents(&folder), contents(&self.pool.site.path("work")));
        assert_eq!(Vec::from_iter(found.keys()), Vec::from_iter(expected.keys()));
        for (name, bytes) in &expected {
            assert!(found[name] == *bytes, "{} differs", name.display());
        }
    }

    /// Insists that each rank's log has every round once, and agrees with what its neighbour was told.
    fn assert_logs_agree(&self, outcome: &Outcome) {
        let column = |rank: usize, column: usize| -> Vec<String> {
            let log = fs::read_to_string(self.pool.site.path(format!("work/outcomes.{rank}"))).unwrap();
            log.lines().map(|line| line.split(' ').nth(column).unwrap().to_owned()).collect()
        };
        for rank in 0..RANKS {
            assert_eq!(column(rank, 0).len(), outcome.stdout.lines().count() * 10);
            assert_eq!(column(rank, 0), column((rank + 1) % RANKS, 1));
        }
    }
}

/// Builds a program of `tests/programs` outside the folder that jobs run in.
fn build(source: &str, site: &Site) -> PathBuf {
    let (compiler, options) = match source.rsplit_once('.').unwrap().1 {
        "f90" => ("mpif90.mpich", "-I/usr/include -lnetcdff"),
        "cpp" => ("mpicxx.mpich", "-std=c++20"),
        _ => ("mpicc.mpich", if source == "singles.c" { "-fopenmp" } else { "" }),
    };
    let (source, program) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("programs").join(source), site.path("program"));
    let mut command = Command::new(compiler);
    command.args(["-O1", "-Wall", "-Werror", "-o"]).arg(&program).arg(source).args(options.split_whitespace());
    assert!(command.status().unwrap().success());
    program
}

fn put_input(folder: &Path) {
    fs::write(folder.join("input"), String::from_iter((0..100_000).map(|line| format!("{line}\n")))).unwrap();
}

/// Everything under a folder; a folder within it has no bytes.
fn contents(folder: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let entries = walkdir::WalkDir::new(folder).into_iter().map(|entry| entry.unwrap().into_path());
    entries.map(|path| (path.strip_prefix(folder).unwrap().to_owned(), fs::read(&path).ok())).collect()
}

#[test]
fn files_are_written_once_and_reads_replay_on_a_shared_file_system_with_a_zombie() {
    let mut trial = Trial::of("files.c");
    let outcome = trial.lose_every_rank();
    trial.assert_same_as_stock(&outcome);
}

#[test]
fn a_rank_that_starts_again_rereads_what_is_gone_and_rewrites_nothing_without_a_shared_file_system() {
    let mut trial = Trial::of("files.c").without_shared_files();
    let outcome = trial.lose_ranks_before_any_checkpoint();
    trial.assert_same_as_stock(&outcome);
}

#[test]
fn fortran_records_and_netcdf_files_keep_their_bytes_without_a_shared_file_system() {
    let mut trial = Trial::of("records.f90").without_shared_files();
    let outcome = trial.lose_every_rank();
    trial.assert_same_as_stock(&outcome);
}

#[test]
fn clocks_randomness_and_identity_replay_and_carry_on_after_a_restore() {
    let mut trial = Trial::of("outcomes.cpp");
    let outcome = trial.lose_every_rank();
    trial.assert_logs_agree(&outcome);
}

#[test]
fn outcomes_from_before_mpi_init_replay_under_a_wrapper_script() {
    let mut trial = Trial::of("outcomes.cpp");
    let wrapper = trial.pool.site.path("wrapper");
    let script = format!("date > /dev/null; head -c 8 /dev/urandom > /dev/null; {}; exit $?", trial.program.display());
    fs::write(&wrapper, script).unwrap();
    trial.program = format!("sh {}", wrapper.display()).into();
    let outcome = trial.lose_ranks_before_any_checkpoint();
    trial.assert_logs_agree(&outcome);
}

#[test]
fn clocks_replay_in_openmp_single_whichever_thread_comes_first() {
    let mut trial = Trial::of("singles.c");
    let outcome = trial.lose_ranks_before_any_checkpoint();
    trial.assert_logs_agree(&outcome);
}

fn under_a_script() -> Trial {
    let mut trial = Trial::of("files.c");
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/programs/wrapper.sh");
    trial.program = format!("sh {script} {}", trial.program.display()).into();
    trial
}

#[test]
fn a_scripts_files_pipes_and_last_commands_outlast_restores_without_a_shared_file_system() {
    let mut trial = under_a_script().without_shared_files();
    let outcome = trial.lose_every_rank();
    trial.assert_same_as_stock(&outcome);
}

#[test]
fn a_script_runs_once_though_its_rank_starts_again() {
    let mut trial = under_a_script();
    let outcome = trial.lose_ranks_before_any_checkpoint();
    trial.assert_same_as_stock(&outcome);
}

#[test]
fn a_program_finds_what_its_script_arranged_for_it() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    let relay = build("relay.c", &site);
    for (script, printed) in [
        ("echo a; relay <<END\nb\nEND\necho c", "a\nb\nc\n"),
        ("printf 'a\nb\n' > in; { read line; relay; } < in | tr b c", "c\n"),
        ("echo a > in; relay < in > /dev/null; relay 2> /dev/null || echo once", "once\n"),
        ("mkdir run; cd run; ulimit -s 4000; echo a | SAY=1 relay > log 2>&1; cat log", "a\n/run 4096000\n"),
        ("exec > log; echo a; echo b | relay; echo c; cat log >&3", "a\nb\nc\n"),
        ("relay 7 < /dev/null; echo $?", "7\n"),
        ("echo a > in; exec relay < in", "a\n"),
    ] {
        let path = format!("PATH={}:$PATH", site.path("").display());
        fs::write(site.path("script"), format!("exec 3>&1; {path}\n{}\n", script.replace("relay", "program"))).unwrap();
        let outcome = site.holdfast("run", "-n 1 bash ../script").finish().succeeded();
        assert_eq!(outcome.stdout, printed, "{script} with {}", relay.display());
    }
}

#[test]
fn python_replays_its_seeds_and_files_while_its_threads_compete() {
    let mut trial = Trial::of_python("PROGRAMS/outcomes.py").without_shared_files();
    let outcome = trial.lose_every_rank();
    trial.assert_logs_agree(&outcome);
}

#[test]
fn python_that_is_not_seen_to_use_mpi_until_it_does_starts_again_with_the_same_seeds() {
    let mut trial = Trial::of_python("-m outcomes").without_shared_files();
    let outcome = trial.lose_ranks_before_any_checkpoint();
    trial.assert_logs_agree(&outcome);
}

#[test]
fn seeds_drawn_before_joining_differ_from_job_to_job() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    let program = "import random; draw = random.random(); __import__('mpi4py.MPI'); print(draw)";
    fs::write(site.path("draw.py"), program).unwrap();
    let run = || site.holdfast("run", &format!("-n 2 {PYTHON} ../draw.py")).finish().succeeded().stdout;
    let draws = run() + &run();
    assert_eq!(std::collections::BTreeSet::from_iter(draws.lines()).len(), 4, "{draws}");
}

#[test]
fn a_log_can_be_followed_while_the_job_runs() {
    let trial = Trial::of("files.c").without_shared_files();
    let mut job = trial.start(NEVER);
    let log = trial.pool.site.path("work/log.3");
    job.until("a rank's log has lines", |_| fs::read_to_string(&log).is_ok_and(|text| text.lines().count() > 4));
    trial.stop(job);
}

#[test]
fn what_cannot_be_replayed_is_named() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    let program = build("unsafe_calls.c", &site);
    fs::write(site.path("wrapper"), format!("exec {} 3> by-script", program.display())).unwrap();
    let outcome = site.holdfast("run", "-n 1 env HOLDFAST_SCRIPTS=machine sh ../wrapper").finish().succeeded();
    assert!(outcome.stderr.contains("was started by dash"), "{}", outcome.stderr);
    assert_eq!(outcome.stdout, "map: refused\npipe: refused\nsystem file: refused\n");
    for name in ["socket", "/dev/ptmx", "child process (true)", "/mapped", "/fifo", "/settings", "by-script"] {
        assert!(outcome.stderr.contains(name), "{name} is not named in:\n{}", outcome.stderr);
    }
}

#[test]
fn a_file_that_python_writes_before_mpi_init_is_the_jobs() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    // The kernel has only a placeholder for a file that the launcher serves.
    let script = "import os; file = open('soon', 'w'); os.system(f'readlink /proc/$PPID/fd/{file.fileno()}'); __import__('mpi4py.MPI')";
    fs::write(site.path("early.py"), script).unwrap();
    let outcome = site.holdfast("run", &format!("-n 1 {PYTHON} ../early.py")).finish().succeeded();
    assert_eq!(outcome.stdout, "/dev/null\n");
    assert!(site.path("work/soon").exists());
}
