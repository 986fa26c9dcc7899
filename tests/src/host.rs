//! A computer: its own network, processes, host name, uptime and `/dev/shm`, on given cores.

use std::ffi::OsStr;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::sync::Arc;

use crate::network::{self, Keeper, Network, Port};
use crate::process::{self, Process, Signal};
use crate::{cores, wait};

/// A running host. Dropping it cuts its power: first the link goes, then every process at once.
pub struct Host {
    network: Arc<Network>,
    port: Port,
    init: Process,
    namespace: PathBuf,
    cores: String,
    _keeper: Keeper,
}

impl Host {
    /// Boots a host and plugs it in.
    pub fn boot(network: &Arc<Network>, name: &str, address: Ipv4Addr, cores: &[usize]) -> Host {
        let mut unshare = network.enter();
        unshare.args(["unshare", "--net", "--uts", "--ipc", "--pid", "--fork", "--mount-proc"]);
        // Real machines were booted at different times, so their monotonic clocks are days apart, in no order.
        let uptime = (u64::from(address.octets()[3]) * 7 % 11 * 100_000).to_string();
        unshare.args(["--time", "--monotonic", &uptime, "--boottime", &uptime]);
        let keeper = Keeper::start(unshare, &format!("mount -t tmpfs shm /dev/shm; hostname {name}"));
        let init = process::child_of(keeper.id()).expect("the keeper has just spoken");
        let host = Host {
            network: network.clone(),
            port: network.add_cable(init.id, address),
            namespace: process::namespace_of(init.id).expect("the keeper has just spoken"),
            init,
            cores: cores::list(cores),
            _keeper: keeper,
        };
        host.script(&format!("ip link set dev lo up; ip address add {address}/16 dev eth0; ip link set dev eth0 up"));
        host.script(&network::introductions());
        host
    }

    fn enter(&self) -> Command {
        network::enter(self.init.id, &["--net", "--uts", "--ipc", "--pid", "--mount", "--time"])
    }

    /// Runs a shell script here, as this host's root.
    pub fn script(&self, script: &str) {
        network::script(self.enter(), script);
    }

    /// A command that runs `program` here, in `directory`.
    pub fn command(&self, directory: &Path, program: impl AsRef<OsStr>) -> Command {
        let mut command = self.enter();
        command.args(["taskset", "-c", &self.cores, "env", "-C"]).arg(directory).arg(program);
        // Cargo points this at its own libraries.
        command.env_remove("LD_LIBRARY_PATH");
        command
    }

    /// Where the real host finds an absolute path of this one.
    pub fn path(&self, path: impl AsRef<Path>) -> PathBuf {
        format!("/proc/{}/root{}", self.init.id, path.as_ref().display()).into()
    }

    /// All that has been started here and still runs.
    pub fn processes(&self) -> Vec<Process> {
        process::in_namespace(&self.namespace).filter(|process| process.id != self.init.id).collect()
    }

    /// The process that goes by this id here.
    pub fn process(&self, own_id: u32) -> Option<Process> {
        process::in_namespace(&self.namespace).find(|process| process.own_id == own_id)
    }

    /// Bytes of private and shared memory in use.
    pub fn memory(&self) -> u64 {
        process::memory(&self.processes())
    }

    /// Silently cuts the host off from all others, or ends that.
    pub fn set_connected(&self, connected: bool) {
        self.network.set_connected(self.port, connected);
    }

    /// Limits its link, each way.
    pub fn limit_link(&self, mbit_s: usize) {
        self.script(&network::limit("eth0", mbit_s));
        self.network.limit(self.port, mbit_s);
    }

    /// From now on loses this percentage of the packets that arrive from `source`.
    pub fn drop_from(&self, source: Ipv4Addr, percent: u32) {
        let chance = if percent < 100 { format!("numgen random mod 100 < {percent}") } else { String::new() };
        self.filter(source, &format!("{chance} drop"));
    }

    /// From now on answers every TCP segment from `source` with a reset.
    pub fn refuse_from(&self, source: Ipv4Addr) {
        self.filter(source, "meta l4proto tcp reject with tcp reset");
    }

    fn filter(&self, source: Ipv4Addr, verdict: &str) {
        let chain = "add table ip faults; add chain ip faults arriving { type filter hook input priority 0; }";
        self.script(&format!("nft '{chain}; add rule ip faults arriving ip saddr {source} {verdict}'"));
    }

    /// Undoes every [`Host::drop_from`] and [`Host::refuse_from`].
    pub fn drop_nothing(&self) {
        self.script("nft flush ruleset");
    }

    /// Stops every process, and returns those that were not stopped already.
    pub fn freeze(&self) -> Vec<Process> {
        let mut frozen: Vec<Process> = Vec::new();
        // A process may start another just before it stops.
        wait::until("every process to stop", || {
            let running: Vec<_> = self.processes().into_iter().filter(|process| !process.stopped).collect();
            running.iter().for_each(|process| process.signal(Signal::STOP));
            let before = frozen.len();
            for process in running {
                if frozen.iter().all(|known| known.id != process.id) {
                    frozen.push(process);
                }
            }
            frozen.len() == before
        });
        frozen
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        // The keeper ends next. It is the host's first process, so the kernel then kills all the others.
        self.set_connected(false);
    }
}

/// A program started by [`Host::command`], seen through the `nsenter` that waits for it. Dropping it kills it.
pub struct Running(Child);

impl Running {
    /// Starts the command.
    pub fn spawn(command: &mut Command) -> Running {
        Running(command.spawn().expect("util-linux is installed"))
    }

    /// The process that was spawned, which is the program's own if it was started on no host.
    pub fn id(&self) -> u32 {
        self.0.id()
    }

    /// The program's own process, unless it has ended.
    pub fn process(&self) -> Option<Process> {
        process::child_of(self.0.id())
    }

    /// How it ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().expect("it is our child")
    }

    /// `nsenter` stops whenever its child does, and must be woken separately.
    pub(crate) fn wake(&self) {
        if let Some(waiter) = Process::with_id(self.0.id()) {
            waiter.signal(Signal::CONT);
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        while self.exit_status().is_none() {
            if let Some(process) = self.process() {
                process.signal(Signal::KILL);
            }
            self.wake();
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
    }
}
