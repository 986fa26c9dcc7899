//! A `holdfast` command in progress, and all that it prints.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use crate::event::History;
use crate::host::Running;
use crate::process::{Process, Signal};
use crate::wait::{self, PATIENCE};

/// A command that was started. Dropping it kills it.
pub struct Job {
    running: Running,
    stem: PathBuf,
    started: Instant,
    events: File,
    unparsed: Vec<u8>,
    history: History,
}

/// How a command ended.
pub struct Outcome {
    /// Its exit code, or `None` if a signal ended it.
    pub code: Option<i32>,
    /// All of its stdout.
    pub stdout: String,
    /// All of its stderr.
    pub stderr: String,
    /// All of its events.
    pub history: History,
    /// From its launch until it was seen to have ended.
    pub elapsed: Duration,
}

impl Job {
    /// Starts a command, whose output goes to files named `stem` with the endings `out`, `err` and `events`.
    pub fn start(command: &mut Command, stem: &Path) -> Job {
        let create = |ending| File::create(stem.with_extension(ending)).expect("the folder is ours");
        create("events");
        Job {
            events: File::open(stem.with_extension("events")).expect("just made"),
            started: Instant::now(),
            running: Running::spawn(command.stdin(Stdio::null()).stdout(create("out")).stderr(create("err"))),
            stem: stem.to_owned(),
            unparsed: Vec::new(),
            history: History::default(),
        }
    }

    fn read(&self, ending: &str) -> String {
        String::from_utf8_lossy(&fs::read(self.stem.with_extension(ending)).expect("made at the start")).into_owned()
    }

    /// Its stdout so far.
    pub fn stdout(&self) -> String {
        self.read("out")
    }

    /// The file that its stdout goes to, from the start.
    pub fn stdout_file(&self) -> File {
        File::open(self.stem.with_extension("out")).expect("made at the start")
    }

    /// Its stderr so far.
    pub fn stderr(&self) -> String {
        self.read("err")
    }

    /// Its events so far.
    pub fn history(&mut self) -> &History {
        self.events.read_to_end(&mut self.unparsed).expect("reading a file");
        let whole = self.unparsed.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
        self.history.extend(&String::from_utf8_lossy(self.unparsed.drain(..whole).as_slice()));
        &self.history
    }

    /// See [`Running::id`].
    pub fn id(&self) -> u32 {
        self.running.id()
    }

    /// The command's own process.
    pub fn process(&self) -> Process {
        self.running.process().expect("the command still runs")
    }

    /// Lets the command go on after it has been stopped by a signal.
    pub fn thaw(&self) {
        self.process().signal(Signal::CONT);
        self.running.wake();
    }

    /// Whether the command has ended.
    pub fn ended(&mut self) -> bool {
        self.running.exit_status().is_some()
    }

    /// Waits until `condition` holds. It is a failure if the job ends first.
    #[track_caller]
    pub fn until(&mut self, what: &str, mut condition: impl FnMut(&mut Job) -> bool) {
        wait::until(what, || {
            let ended = self.ended();
            let holds = condition(self);
            assert!(holds || !ended, "the job ended before {what}:\n{}", self.stderr());
            holds
        });
    }

    /// Waits until the events show `what`.
    #[track_caller]
    pub fn until_events(&mut self, what: &str, mut condition: impl FnMut(&History) -> bool) {
        self.until(what, |job| condition(job.history()));
    }

    /// Waits until each of so many ranks has saved a checkpoint, counting from now.
    #[track_caller]
    pub fn until_all_saved(&mut self, ranks: usize) {
        let now = wait::unix_time();
        self.until_events("every rank saved a checkpoint", |history| history.since(now).last_saved().len() == ranks);
    }

    /// Waits until the job has printed so many more lines.
    #[track_caller]
    pub fn until_printed(&mut self, lines: usize) {
        let wanted = self.stdout().lines().count() + lines;
        self.until("it printed more", |job| job.stdout().lines().count() >= wanted);
    }

    /// Waits until no rank is left on these machines, and none is replaying.
    #[track_caller]
    pub fn until_recovered_from(&mut self, machines: &[&str]) {
        self.until_events(&format!("it recovered from the loss of {machines:?}"), |history| {
            machines.iter().all(|machine| history.ranks_on(machine).is_empty()) && history.replaying().is_empty()
        });
    }

    /// Waits for the end, for as long as stdout keeps growing.
    #[track_caller]
    pub fn finish(self) -> Outcome {
        self.finish_within(PATIENCE)
    }

    /// Waits for the end, for as long as stdout grows within every `silence`.
    #[track_caller]
    pub fn finish_within(mut self, silence: Duration) -> Outcome {
        let stdout = self.stem.with_extension("out");
        let printed = || fs::metadata(&stdout).expect("made at the start").len();
        let status = loop {
            let before = printed();
            let status = wait::within(silence, "the command to print more or to end", || {
                let status = self.running.exit_status();
                (status.is_some() || printed() > before).then_some(status)
            });
            if let Some(status) = status {
                break status;
            }
        };
        let elapsed = self.started.elapsed();
        let history = self.history().clone();
        Outcome { code: status.code(), stdout: self.stdout(), stderr: self.stderr(), history, elapsed }
    }
}

impl Outcome {
    /// Insists on exit code 0.
    #[track_caller]
    pub fn succeeded(self) -> Outcome {
        assert_eq!(self.code, Some(0), "the command failed:\n{}", self.stderr);
        self
    }
}
