//! Building programs, and running them with and without the loss of machines.

use std::path::{Path, PathBuf};
use std::process::Command;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::job::{Job, Outcome};
use holdfast_testbed::pool::{Hardware, Pool};
use holdfast_testbed::site::Site;
use holdfast_testbed::{programs, promises};

/// Keeps libraries from starting a thread for every core of the host in every rank.
const THREADS: [(&str, &str); 3] =
    [("OMP_NUM_THREADS", "3"), ("OMP_WAIT_POLICY", "passive"), ("OPENBLAS_NUM_THREADS", "1")];

pub fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name(path)
}

/// The stdout of a command that must succeed.
#[track_caller]
pub fn output(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    assert!(output.status.success(), "{command:?} failed:\n{stdout}{stderr}");
    stdout
}

/// Builds a source file of the repository in the site's `work` folder, and returns the program's path.
pub fn build(site: &Site, compiler: &str, source: &str, options: &str) -> String {
    let program = site.path("work").join(Path::new(source).file_stem().expect("a file's name"));
    let mut command = Command::new(compiler);
    command.current_dir(site.path("work")).args(["-O2", "-Wall", "-o"]).arg(&program).arg(in_repository(source));
    output(command.args(options.split_whitespace()));
    program.display().to_string()
}

/// Six machines of two slots, for jobs of up to eight ranks that lose two machines.
pub struct Stage {
    pub pool: Pool,
    lane: Lane,
}

impl Stage {
    pub fn new() -> Stage {
        let lane = Lane::take();
        let hardware = Hardware { cores: lane.cores().to_vec(), agent_options: "--slots 2".into(), disk_size: None };
        Stage { pool: Pool::found(Site::open(lane.cores()), &vec![hardware; 6]), lane }
    }

    pub fn cores(&self) -> &[usize] {
        self.lane.cores()
    }

    fn start(&self, name: &str, options: &str, ranks: usize, command_line: &str) -> Job {
        let site = &self.pool.site;
        let stem = site.path("logs").join(name);
        let mut command = site.command(&site.desk, &programs::shipped("holdfast"));
        command.envs(THREADS).arg("run").arg("--events").arg(stem.with_extension("events"));
        Job::start(command.args(format!("{options} -n {ranks} {command_line}").split_whitespace()), &stem)
    }

    /// The stdout of a run that is neither protected nor disturbed.
    pub fn undisturbed(&self, ranks: usize, command_line: &str) -> String {
        self.start("undisturbed", "--protect none", ranks, command_line).finish().succeeded().stdout
    }

    /// A whole run with [`Stage::lose_machines`].
    pub fn losing_machines(&mut self, ranks: usize, command_line: &str) -> Outcome {
        let job = self.lose_machines(ranks, command_line);
        self.finish(job)
    }

    /// Starts a job, and destroys the machines of its first and its last rank, one after the other.
    pub fn lose_machines(&mut self, ranks: usize, command_line: &str) -> Job {
        let options = format!("--pool {} --checkpoint-every 1s", self.pool.contacts());
        let mut job = self.start("disturbed", &options, ranks, command_line);
        for rank in [0, ranks as u32 - 1] {
            job.until_all_saved(ranks);
            let machine = job.history().machine_of(rank);
            self.pool.destroy(&[&machine]);
            job.until_recovered_from(&[&machine]);
        }
        job
    }

    /// Insists that a disturbed job succeeds and kept every promise.
    pub fn finish(&self, job: Job) -> Outcome {
        let outcome = job.finish().succeeded();
        assert!(outcome.history.restorations().any(|restored| restored.rank == 0), "nothing was restored");
        assert_eq!(promises::broken(&outcome.history, &self.pool.harm), [""; 0]);
        outcome
    }
}
