//! The place where a pool stands: a network, a folder, a secret, and the desk that jobs are launched from.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use tempfile::TempDir;

use crate::host::Host;
use crate::job::Job;
use crate::network::{self, Network};
use crate::programs;

/// A site. Its folder is removed with it, except after a panic or [`Site::keep_logs`].
pub struct Site {
    /// The user's own computer, which has address 0 and runs no agent of the pool.
    pub desk: Host,
    /// Variables for the agents that start from now on.
    pub agent_environment: Vec<(OsString, OsString)>,
    /// A command that executes those agents.
    pub agent_wrapper: Vec<String>,
    /// The rate of those agents' links, each way.
    pub link_mbit_s: Option<usize>,
    /// Variables for the commands that [`Site::holdfast`] starts.
    pub desk_environment: BTreeMap<&'static str, String>,
    pub(crate) network: Arc<Network>,
    folder: TempDir,
    commands: Cell<u32>,
}

impl Site {
    /// A site whose desk runs on these cores.
    pub fn open(desk_cores: &[usize]) -> Site {
        let folder = TempDir::with_prefix("holdfast-site-").expect("a temporary folder");
        for part in ["disks", "logs", "tmp", "work"] {
            fs::create_dir(folder.path().join(part)).expect("the folder is ours");
        }
        let mut secret = [0; 16];
        fs::File::open("/dev/urandom").and_then(|mut random| random.read_exact(&mut secret)).expect("randomness");
        let file = fs::File::options().write(true).create_new(true).mode(0o600).open(folder.path().join("token"));
        file.and_then(|mut file| write!(file, "{:032x}", u128::from_le_bytes(secret))).expect("the folder is ours");

        let network = Arc::new(Network::start());
        let desk = Host::boot(&network, "desk", network::address(0), desk_cores);
        Site {
            desk,
            agent_environment: Vec::new(),
            agent_wrapper: Vec::new(),
            link_mbit_s: None,
            desk_environment: BTreeMap::new(),
            network,
            folder,
            commands: Cell::new(0),
        }
    }

    /// A path in the site's folder. Commands run in `work`, with `tmp` for their temporary files.
    pub fn path(&self, part: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(part)
    }

    /// Leaves the logs behind when the site goes, and says where.
    pub fn keep_logs(&mut self) -> PathBuf {
        self.folder.disable_cleanup(true);
        self.path("logs")
    }

    /// A command that runs `program` on `host`, with the pool's secret at hand.
    pub fn command(&self, host: &Host, program: &str) -> Command {
        let mut command = host.command(&self.path("work"), program);
        command.env("HOLDFAST_TOKEN_FILE", self.path("token")).env("TMPDIR", self.path("tmp"));
        command.env("HOLDFAST_STATE_DIR", self.path("state"));
        command
    }

    /// Plugs in a further host, which runs no agent until it is told to.
    pub fn boot(&self, number: usize, cores: &[usize]) -> Host {
        Host::boot(&self.network, &format!("m{number}"), network::address(number), cores)
    }

    /// Starts a command that is told where to write a job's events.
    pub fn start_with_events(&self, name: &str, command: impl FnOnce(&Path) -> Command) -> Job {
        let stem = self.next_stem(name);
        Job::start(&mut command(&stem.with_extension("events")), &stem)
    }

    fn next_stem(&self, name: &str) -> PathBuf {
        self.commands.set(self.commands.get() + 1);
        self.path(format!("logs/{name}-{}", self.commands.get()))
    }

    /// Starts any command, and logs its output under `name`.
    pub fn start(&self, name: &str, command: &mut Command) -> Job {
        Job::start(command, &self.next_stem(name))
    }

    /// Starts `holdfast VERB ARGUMENTS` at the desk. The arguments are split at spaces. A job's events are recorded.
    pub fn holdfast(&self, verb: &str, arguments: &str) -> Job {
        let stem = self.next_stem(verb);
        let mut command = self.command(&self.desk, &programs::shipped("holdfast"));
        command.envs(&self.desk_environment).arg(verb);
        if ["run", "restart", "attach"].contains(&verb) {
            command.arg("--events").arg(stem.with_extension("events"));
        }
        Job::start(command.args(arguments.split_whitespace()), &stem)
    }

    /// The processes, shared memory and temporary files that are at the desk.
    pub fn leftovers(&self) -> Vec<String> {
        let processes = self.desk.processes().into_iter().map(|process| format!("process {}", process.name));
        let folders = [self.desk.path("/dev/shm"), self.path("tmp")];
        let files = folders.iter().flat_map(|folder| fs::read_dir(folder).expect("the desk is up").flatten());
        processes.chain(files.map(|file| file.path().display().to_string())).collect()
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("the logs and events are in {}", self.keep_logs().display());
        }
        // Checkpoints are large, and so are etcd's own files; of those only the logs help afterwards.
        for part in ["disks", "tmp"] {
            for file in walkdir::WalkDir::new(self.path(part)).into_iter().flatten() {
                if file.path().extension().is_none_or(|ending| ending != "log") {
                    let _ = fs::remove_file(file.path());
                }
            }
        }
    }
}
