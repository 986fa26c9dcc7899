//! A pool of real agents, one to a host, and the things that can happen to its machines.

use std::collections::BTreeMap;
use std::fs;
use std::net::Ipv4Addr;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};

use serde::Deserialize;

use crate::event::Incarnation;
use crate::host::{Host, Running};
use crate::job::Job;
use crate::process::{Process, Signal};
use crate::promises::Harm;
use crate::site::Site;
use crate::{network, programs, wait};

/// Every agent's first port. It may use the two above too.
pub const PORT: u16 = 7400;

/// What a machine is made of.
#[derive(Clone, Debug, Default)]
pub struct Hardware {
    /// The cores that it runs on.
    pub cores: Vec<usize>,
    /// Further options of `holdfast agent`, such as `--slots 8`.
    pub agent_options: String,
    /// A disk of this many bytes, in memory, in place of a folder on the real one.
    pub disk_size: Option<u64>,
}

/// What `holdfast status --json` prints.
#[derive(Debug, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct Status {
    pub machines: Vec<MachineStatus>,
    pub jobs: Vec<JobStatus>,
    pub majority: bool,
    #[serde(default)]
    pub decrees: u64,
}

/// A live machine in [`Status`].
#[derive(Debug, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct MachineStatus {
    pub name: String,
    pub address: String,
    pub coordinator: bool,
    pub ranks: Vec<u32>,
}

/// A job in [`Status`].
#[derive(Debug, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct JobStatus {
    pub state: String,
    pub reason: Option<String>,
}

impl Status {
    /// The machines that hold a seat.
    pub fn coordinators(&self) -> Vec<String> {
        self.machines.iter().filter(|machine| machine.coordinator).map(|machine| machine.name.clone()).collect()
    }
}

/// A machine that has power. Fields drop in order, so the link is cut before the agent dies.
struct Booted {
    host: Host,
    agent: Running,
    frozen: Vec<Process>,
}

impl Drop for Booted {
    fn drop(&mut self) {
        // A host cannot finish dying while the waiter of its frozen agent is stopped.
        if !self.frozen.is_empty() {
            self.host.set_connected(false);
            self.frozen.iter().for_each(|process| process.signal(Signal::KILL));
            self.agent.wake();
        }
    }
}

/// The pool. Its machines are `m1`, `m2` and so on, in the order of their arrival.
pub struct Pool {
    booted: BTreeMap<String, Booted>,
    hardware: BTreeMap<String, Hardware>,
    /// What has been done to it so far.
    pub harm: Harm,
    /// Where it stands.
    pub site: Site,
}

/// The address of a machine of any pool.
pub fn address_of(machine: &str) -> Ipv4Addr {
    network::address(machine[1..].parse().expect("machines are named by number"))
}

impl Pool {
    /// Starts the founders, initialises the pool, and waits until all have joined and the seats are filled.
    pub fn found(site: Site, founders: &[Hardware]) -> Pool {
        let mut pool = Pool { booted: BTreeMap::new(), hardware: BTreeMap::new(), harm: Harm::default(), site };
        let names: Vec<_> = founders.iter().map(|hardware| pool.register(hardware)).collect();
        let contacts = contacts(names.iter().take(3));
        for name in &names {
            pool.boot(name, &contacts);
        }
        for name in &names {
            wait::until("an agent to listen", || pool.listens(name));
        }
        pool.site.holdfast("init", &format!("--pool {contacts}")).finish().succeeded();
        let seats = match names.len() {
            ..3 => 1,
            3..5 => 3,
            5.. => 5,
        };
        pool.until_status("every founder joined and the seats were filled", |status| {
            status.machines.len() == names.len() && status.coordinators().len() >= seats
        });
        pool
    }

    /// Ends every machine, and leaves the site for another pool.
    pub fn into_site(self) -> Site {
        self.site
    }

    fn register(&mut self, hardware: &Hardware) -> String {
        let name = format!("m{}", self.hardware.len() + 1);
        self.hardware.insert(name.clone(), hardware.clone());
        name
    }

    fn boot(&mut self, name: &str, contacts: &str) {
        let (hardware, disk) = (&self.hardware[name], self.data_dir(name));
        let host = Host::boot(&self.site.network, name, address_of(name), &hardware.cores);
        fs::create_dir_all(&disk).expect("the folder is ours");
        self.site.link_mbit_s.into_iter().for_each(|rate| host.limit_link(rate));
        if let Some(size) = hardware.disk_size {
            host.script(&format!("mount -t tmpfs -o size={size},mode=700 disk '{}'", disk.display()));
        }
        let log = fs::File::options().append(true).create(true).open(self.site.path(format!("logs/{name}.log")));
        let log = log.expect("the folder is ours");
        let mut agent = self.site.command(&host, "env");
        agent.args(&self.site.agent_wrapper).arg(programs::shipped("holdfast"));
        agent.args(["agent", "--name", name, "--listen", &format!("{}:{PORT}", address_of(name)), "--join", contacts]);
        agent.arg("--data-dir").arg(disk).args(hardware.agent_options.split_whitespace());
        agent.envs(self.site.agent_environment.iter().cloned());
        agent.stdin(Stdio::null()).stdout(log.try_clone().expect("a descriptor")).stderr(log);
        self.booted.insert(name.to_owned(), Booted { agent: Running::spawn(&mut agent), host, frozen: Vec::new() });
    }

    fn listens(&mut self, name: &str) -> bool {
        assert_eq!(self.agent_exit(name), None, "the agent of {name} ended");
        let sockets = fs::read_to_string(self.host(name).path("/proc/1/net/tcp")).expect("the host is up");
        sockets.contains(&format!(":{PORT:04X} 00000000:0000 0A"))
    }

    fn booted(&mut self, machine: &str) -> &mut Booted {
        self.booted.get_mut(machine).unwrap_or_else(|| panic!("{machine} is off"))
    }

    fn data_dir(&self, machine: &str) -> PathBuf {
        self.site.path("disks").join(machine)
    }

    /// The machines that have power.
    pub fn machines(&self) -> Vec<String> {
        let mut names: Vec<_> = self.booted.keys().cloned().collect();
        names.sort_by_key(|name| address_of(name));
        names
    }

    /// A machine's host.
    pub fn host(&self, machine: &str) -> &Host {
        &self.booted.get(machine).unwrap_or_else(|| panic!("{machine} is off")).host
    }

    /// What a machine is, or was, made of.
    pub fn hardware(&self, machine: &str) -> &Hardware {
        &self.hardware[machine]
    }

    /// A machine's `--data-dir`, as the real host reaches it.
    pub fn disk(&self, machine: &str) -> PathBuf {
        let folder = self.data_dir(machine);
        self.booted.get(machine).map_or(folder.clone(), |booted| booted.host.path(folder))
    }

    /// The files on a machine's disk, with the bytes that each takes up.
    pub fn files(&self, machine: &str) -> Vec<(PathBuf, u64)> {
        let files = walkdir::WalkDir::new(self.disk(machine)).into_iter().flatten();
        let files = files.filter(|entry| entry.file_type().is_file());
        files.filter_map(|file| Some((file.path().to_owned(), file.metadata().ok()?.blocks() * 512))).collect()
    }

    /// Bytes in use on a machine's disk, in files with a name or without.
    pub fn disk_usage(&self, machine: &str) -> u64 {
        let processes = self.booted.get(machine).map_or(Vec::new(), |booted| booted.host.processes());
        self.files(machine).iter().map(|(_, size)| size).sum::<u64>() + crate::process::nameless_files(&processes)
    }

    /// `A,B,C`: three machines with power, those that nothing was done to first.
    pub fn contacts(&self) -> String {
        let mut machines = self.machines();
        machines.sort_by_key(|machine| self.harm.machines.contains(machine));
        contacts(machines.iter().take(3))
    }

    /// Starts `holdfast VERB --pool A,B,C ARGUMENTS` at the desk.
    pub fn holdfast(&self, verb: &str, arguments: &str) -> Job {
        self.site.holdfast(verb, &format!("--pool {} {arguments}", self.contacts()))
    }

    /// What `holdfast status` says, unless it fails.
    pub fn status(&self) -> Option<Status> {
        self.status_at(&self.site.desk)
    }

    /// The same, when it is run on this host.
    pub fn status_at(&self, host: &Host) -> Option<Status> {
        let mut command = self.site.command(host, "timeout");
        command.args(["30", &programs::shipped("holdfast"), "status", "--json", "--pool", &self.contacts()]);
        let output = command.output().expect("util-linux is installed");
        // Without a majority the code is 1, and the status says so too.
        (!output.stdout.is_empty() && !String::from_utf8_lossy(&output.stderr).contains("has not caught up"))
            .then(|| serde_json::from_slice(&output.stdout).expect("status is as docs/events.md says"))
    }

    /// Waits until the status shows `what`, and returns it.
    #[track_caller]
    pub fn until_status(&self, what: &str, condition: impl Fn(&Status) -> bool) -> Status {
        wait::within(wait::PATIENCE, what, || {
            self.status().filter(&condition).or_else(|| {
                std::thread::sleep(std::time::Duration::from_millis(100));
                None
            })
        })
    }

    /// The machine whose etcd won the latest election, by etcd's own log.
    pub fn etcd_leader(&self) -> String {
        let term = |machine: &String| {
            let logs = self.files(machine).into_iter().filter(|(path, _)| path.ends_with("etcd.log"));
            let text: String = logs.filter_map(|(path, _)| fs::read_to_string(path).ok()).collect();
            let won = text.rsplit_once("became leader at term ")?.1;
            won.split(|letter: char| !letter.is_ascii_digit()).next()?.parse::<u64>().ok()
        };
        let winners = self.machines().into_iter().filter_map(|machine| Some((term(&machine)?, machine)));
        winners.max().expect("some etcd has logged that it leads").1
    }

    /// Starts a new machine, and returns its name without waiting for it to join.
    pub fn add(&mut self, hardware: &Hardware) -> String {
        let (contacts, name) = (self.contacts(), self.register(hardware));
        self.boot(&name, &contacts);
        name
    }

    /// Silently cuts machines off, all before any dies, and kills them. Their disks stay.
    pub fn power_off(&mut self, machines: &[&str]) {
        machines.iter().for_each(|machine| self.isolate(machine));
        machines.iter().for_each(|&machine| drop(self.booted.remove(machine)));
    }

    /// Starts a machine that was off, with whatever its disk holds.
    pub fn power_on(&mut self, machine: &str) {
        self.boot(machine, &self.contacts());
    }

    /// A silent loss: the link goes, then the processes, then the disk.
    pub fn destroy(&mut self, machines: &[&str]) {
        self.power_off(machines);
        for machine in machines {
            fs::remove_dir_all(self.data_dir(machine)).expect("the folder is ours");
        }
    }

    /// Kills one process of a rank.
    pub fn kill_rank(&mut self, victim: &Incarnation) {
        self.harm.ranks.insert((victim.rank, victim.epoch));
        self.host(&victim.machine).process(victim.pid).expect("the rank runs").signal(Signal::KILL);
    }

    /// Stops one process of a rank, or lets it go on.
    pub fn signal_rank(&mut self, victim: &Incarnation, signal: Signal) {
        self.host(&victim.machine).process(victim.pid).expect("the rank runs").signal(signal);
    }

    /// Deletes what a running agent has on its disk.
    pub fn empty_disk(&mut self, machine: &str) {
        self.harm.machines.insert(machine.to_owned());
        let aside = self.site.path("emptied");
        fs::create_dir(&aside).expect("it is done once");
        for entry in fs::read_dir(self.data_dir(machine)).expect("the folder is ours").flatten() {
            fs::rename(entry.path(), aside.join(entry.file_name())).expect("the folder is ours");
        }
    }

    /// Sends a machine's agent the signal that a cloud gives notice with.
    pub fn terminate(&mut self, machine: &str) {
        self.booted(machine).agent.process().expect("the agent runs").signal(Signal::TERM);
    }

    /// How a machine's agent ended, if it has.
    pub fn agent_exit(&mut self, machine: &str) -> Option<ExitStatus> {
        self.booted(machine).agent.exit_status()
    }

    /// Stops a machine's agent, etcd and ranks.
    pub fn freeze(&mut self, machine: &str) {
        self.harm.machines.insert(machine.to_owned());
        let booted = self.booted(machine);
        booted.frozen = booted.host.freeze();
    }

    /// Lets a frozen machine go on as if nothing had happened.
    pub fn thaw(&mut self, machine: &str) {
        let booted = self.booted(machine);
        booted.frozen.drain(..).for_each(|process| process.signal(Signal::CONT));
        booted.agent.wake();
    }

    /// Cuts a machine off from everything, the desk included.
    pub fn isolate(&mut self, machine: &str) {
        self.harm.machines.insert(machine.to_owned());
        self.host(machine).set_connected(false);
    }

    /// Loses this percentage of what `from` sends to `to`. Either may be given up for it.
    pub fn lose_packets(&mut self, from: &str, to: &str, percent: u32) {
        self.harm.machines.insert(from.to_owned());
        self.lose_packets_from(address_of(from), to, percent);
    }

    /// Cuts both ways between two groups. The desk, and machines in neither group, still reach all.
    pub fn cut(&mut self, side: &[&str], other_side: &[&str]) {
        for one in side {
            for other in other_side {
                self.lose_packets(one, other, 100);
                self.lose_packets(other, one, 100);
            }
        }
    }

    /// Cuts both ways between a machine and the desk.
    pub fn cut_from_desk(&mut self, machine: &str) {
        self.site.desk.drop_from(address_of(machine), 100);
        self.lose_packets_from(network::address(0), machine, 100);
    }

    fn lose_packets_from(&mut self, source: Ipv4Addr, to: &str, percent: u32) {
        self.harm.machines.insert(to.to_owned());
        self.host(to).drop_from(source, percent);
    }

    /// Ends every cut and all loss of packets.
    pub fn heal(&mut self) {
        self.site.desk.drop_nothing();
        for booted in self.harm.machines.iter().filter_map(|machine| self.booted.get(machine)) {
            booted.host.set_connected(true);
            booted.host.drop_nothing();
        }
    }
}

fn contacts<'a>(machines: impl Iterator<Item = &'a String>) -> String {
    machines.map(|machine| format!("{}:{PORT}", address_of(machine))).collect::<Vec<_>>().join(",")
}
