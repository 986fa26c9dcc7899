//! Very many machines on one host: plain agents on loopback addresses, with their disks in memory.
//!
//! Namespaces for each would take more processes than the host has ids for, so the whole crowd shares one set.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use holdfast_testbed::job::Job;
use holdfast_testbed::pool::{PORT, Status};
use holdfast_testbed::process::{Process, Signal};
use holdfast_testbed::{cores, programs, wait};

const FOUNDERS: usize = 5;

/// Runs this program again as the first process of new namespaces, so that all it starts ends with it.
pub fn enter_namespaces() -> Result<(), String> {
    if std::process::id() == 1 {
        return run(Command::new("ip").args(["link", "set", "lo", "up"]));
    }
    let mut command = Command::new("unshare");
    if !rustix::process::geteuid().is_root() {
        command.arg("--map-root-user");
    }
    command.args(["--net", "--pid", "--kill-child", "--mount-proc"]);
    command.arg(std::env::current_exe().map_err(|error| error.to_string())?).args(std::env::args_os().skip(1));
    Err(format!("cannot run unshare: {}", command.exec()))
}

/// Ends everything before the host runs out of process ids or memory, which would harm its other users.
pub fn guard_host() {
    let most_threads = number_in("/proc/sys/kernel/pid_max", "") * 0.92;
    std::thread::spawn(move || {
        loop {
            let load = fs::read_to_string("/proc/loadavg").expect("/proc is mounted");
            let threads: f64 = load.split(['/', ' ']).nth(4).and_then(|count| count.parse().ok()).unwrap_or(0.0);
            let free = number_in("/proc/meminfo", "MemAvailable:") / number_in("/proc/meminfo", "MemTotal:");
            if threads > most_threads || free < 0.12 {
                eprintln!(
                    "bench: the host has {threads} threads and {:.0}% of its memory left; stopping",
                    free * 100.0
                );
                std::process::exit(1);
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    });
}

fn run(command: &mut Command) -> Result<(), String> {
    command.status().is_ok_and(|status| status.success()).then_some(()).ok_or_else(|| format!("{command:?} failed"))
}

/// The number after `key` in a file of `/proc`; zero once the process has gone.
pub fn number_in(path: &str, key: &str) -> f64 {
    let text = fs::read_to_string(path).unwrap_or_default();
    let number = text.lines().find_map(|line| line.strip_prefix(key)?.split_whitespace().next()?.parse().ok());
    number.unwrap_or(0.0)
}

/// The processes that an agent has started: its ranks, and perhaps an etcd.
pub fn children(agent: u32) -> Vec<Process> {
    let lists = threads(agent).filter_map(|thread| fs::read_to_string(thread.join("children")).ok());
    let ids = lists.collect::<Vec<_>>().join(" ");
    ids.split_whitespace().filter_map(|id| Process::with_id(id.parse().ok()?)).collect()
}

fn threads(process: u32) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// Seconds that a process has been on a core.
pub fn processor_time(process: u32) -> f64 {
    threads(process).map(|thread| number_in(&thread.join("schedstat").to_string_lossy(), "")).sum::<f64>() / 1e9
}

/// The sockets that a process has open, listeners included.
pub fn sockets(process: u32) -> usize {
    let descriptors = fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten().flatten();
    let targets = descriptors.filter_map(|descriptor| fs::read_link(descriptor.path()).ok());
    targets.filter(|target| target.to_string_lossy().starts_with("socket:")).count()
}

/// This process's cores as two lists: an eighth for the founders and the launcher, and the rest.
///
/// On real machines those do not queue behind a thousand agents, and etcd cannot keep a leader if it does.
fn divide_cores() -> [String; 2] {
    let all = cores::available();
    let (few, rest) = all.split_at(all.len().div_ceil(8));
    [few, if rest.is_empty() { few } else { rest }].map(cores::list)
}

fn address(number: usize) -> String {
    format!("127.1.{}.{}:{PORT}", number / 250, number % 250 + 1)
}

/// A pool whose machines are `m0`, `m1` and so on.
pub struct Crowd {
    pub agents: BTreeMap<String, Child>,
    /// Machines that have been silenced, and their processes.
    silent: HashMap<String, Vec<Process>>,
    contacts: String,
    folder: PathBuf,
}

impl Crowd {
    /// Founds the pool, starts all other agents at once, and waits until they have joined. Logs go to `folder`.
    pub fn found(machines: usize, agent_options: &str, folder: &Path) -> Result<Crowd, String> {
        let disks = folder.join("disks");
        fs::create_dir_all(&disks).map_err(|error| format!("cannot make {}: {error}", disks.display()))?;
        run(Command::new("mount").args(["-t", "tmpfs", "-o", "size=80%", "disks"]).arg(&disks))?;
        fs::write(disks.join("token"), format!("{:032x}", fastrand::u128(..))).expect("the folder is ours");
        let contacts = (0..FOUNDERS).map(address).collect::<Vec<_>>().join(",");
        let mut crowd = Crowd { agents: BTreeMap::new(), silent: HashMap::new(), contacts, folder: folder.to_owned() };
        for number in 0..machines {
            let name = format!("m{number}");
            let mut agent = crowd.command("agent", number >= FOUNDERS);
            agent.args(["--name", &name, "--listen", &address(number), "--join", &crowd.contacts]);
            agent.arg("--data-dir").arg(disks.join(&name)).args(agent_options.split_whitespace());
            // glibc would keep a megabyte for each thread that ever ran at once, since it sees all of the host's cores.
            agent.env("MALLOC_ARENA_MAX", "2");
            let log = File::create(folder.join(format!("{name}.log"))).expect("the folder is ours");
            let agent = agent.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn();
            crowd.agents.insert(name, agent.map_err(|error| format!("cannot start an agent: {error}"))?);
            if number + 1 == FOUNDERS {
                crowd.holdfast("init", "").finish().succeeded();
            }
        }
        wait::within(5 * wait::PATIENCE, "every machine to join", || {
            std::thread::sleep(Duration::from_millis(250));
            crowd.status().filter(|status| status.machines.len() == machines)
        });
        Ok(crowd)
    }

    fn command(&self, verb: &str, crowded: bool) -> Command {
        let mut command = Command::new("taskset");
        command.args(["-c", &divide_cores()[usize::from(crowded)], &programs::shipped("holdfast")]);
        command.env("HOLDFAST_TOKEN_FILE", self.folder.join("disks/token"));
        command.env("HOLDFAST_STATE_DIR", self.folder.join("disks/state")).current_dir(&self.folder).arg(verb);
        command
    }

    /// Starts `holdfast VERB --pool ... ARGUMENTS`.
    pub fn holdfast(&self, verb: &str, arguments: &str) -> Job {
        let (mut command, stem) = (self.command(verb, false), self.folder.join(verb));
        if verb == "run" {
            command.arg("--events").arg(stem.with_extension("events"));
        }
        Job::start(command.args(["--pool", &self.contacts]).args(arguments.split_whitespace()), &stem)
    }

    /// On so crowded a host, the command may give up on an answer.
    pub fn patient_status(&self) -> Status {
        wait::within(wait::PATIENCE, "the pool's status", || self.status())
    }

    fn status(&self) -> Option<Status> {
        let output = self.command("status", false).args(["--json", "--pool", &self.contacts]).output().ok()?;
        serde_json::from_slice(&output.stdout).ok()
    }

    /// Stops every process of these machines. Their sockets stay open, so nobody is told.
    pub fn silence(&mut self, machines: &[String]) {
        for machine in machines {
            let agent = self.agents.remove(machine).expect("it is alive").id();
            let processes: Vec<_> = Process::with_id(agent).into_iter().chain(children(agent)).collect();
            processes.iter().for_each(|process| process.signal(Signal::STOP));
            self.silent.insert(machine.clone(), processes);
        }
    }

    /// Frees the memory of the machines that were silenced.
    pub fn bury(&mut self) {
        for (machine, processes) in self.silent.drain() {
            processes.iter().for_each(|process| process.signal(Signal::KILL));
            let _ = fs::remove_dir_all(self.folder.join("disks").join(machine));
        }
    }
}

impl Drop for Crowd {
    fn drop(&mut self) {
        let _ = self.agents.values_mut().try_for_each(Child::kill);
        self.bury();
        // As the first process of its namespace, this one inherits the ranks.
        while rustix::process::wait(rustix::process::WaitOptions::empty()).is_ok() {}
        let _ = run(Command::new("umount").arg("--lazy").arg(self.folder.join("disks")));
    }
}
