//! A switch that hosts plug into, in a network namespace of its own.

use std::io::{BufRead, BufReader};
use std::net::Ipv4Addr;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};

/// A shell that keeps namespaces alive until its input closes, which the death of this process does too.
pub(crate) struct Keeper(Child);

impl Keeper {
    /// Has `wrapper` run a shell, and waits until the shell has run `setup`.
    pub(crate) fn start(mut wrapper: Command, setup: &str) -> Keeper {
        wrapper.args(["bash", "-ec", &format!("{setup}\necho ready; read -r _ || true")]);
        let mut child = wrapper.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().expect("util-linux is installed");
        let mut line = String::new();
        BufReader::new(child.stdout.take().expect("piped")).read_line(&mut line).expect("reading a pipe");
        let keeper = Keeper(child);
        assert_eq!(line, "ready\n", "cannot make namespaces; run as root, or allow unprivileged user namespaces");
        keeper
    }

    pub(crate) fn id(&self) -> u32 {
        self.0.id()
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        drop(self.0.stdin.take());
        let _ = self.0.wait();
    }
}

/// Starts a command line that joins the given namespaces of a process, and its user namespace if that is ours.
pub(crate) fn enter(target: u32, namespaces: &[&str]) -> Command {
    let mut command = Command::new("nsenter");
    command.arg(format!("--target={target}")).args(namespaces);
    if !rustix::process::geteuid().is_root() {
        command.args(["--user", "--preserve-credentials"]);
    }
    command.env("PATH", search_path());
    command
}

/// An ordinary user's path lacks `ip` and `nft`.
fn search_path() -> String {
    format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default())
}

/// Runs a shell script at the end of a command line, and insists that it succeeds.
pub(crate) fn script(mut wrapper: Command, script: &str) {
    let output = wrapper.args(["sh", "-ec", script]).output().expect("util-linux is installed");
    assert!(output.status.success(), "`{script}` failed: {}", String::from_utf8_lossy(&output.stderr));
}

/// The address of the host with this number, in the range that is set aside for benchmarks.
pub fn address(number: usize) -> Ipv4Addr {
    Ipv4Addr::new(198, 18, (number / 250) as u8, (number % 250 + 1) as u8)
}

fn hardware_address(address: Ipv4Addr) -> String {
    format!("02:00:{}", address.octets().map(|octet| format!("{octet:02x}")).join(":"))
}

/// A script that tells a host where the first few hundred others are. If it had to ask, it would learn from the
/// lack of an answer that one is gone, and be slow to find it again. A cloud's network always answers.
pub(crate) fn introductions() -> String {
    let entry = |to| format!("neigh replace {to} lladdr {} dev eth0 nud permanent\n", hardware_address(to));
    format!("ip -batch - <<END\n{}END", (0..500).map(address).map(entry).collect::<String>())
}

/// A script that limits what a device sends. Its queue has Linux's usual bands.
pub(crate) fn limit(device: &str, mbit_s: usize) -> String {
    format!(
        "tc qdisc add dev {device} root handle 1: tbf rate {mbit_s}mbit burst 512k latency 50ms
        tc qdisc add dev {device} parent 1:1 pfifo_fast"
    )
}

/// The switch's end of a host's cable.
#[derive(Clone, Copy)]
pub(crate) struct Port(u32);

/// The switch.
pub struct Network {
    keeper: Keeper,
    ports: AtomicU32,
}

impl Network {
    /// A switch with nothing plugged in.
    pub fn start() -> Network {
        let mut unshare = Command::new("unshare");
        unshare.arg("--net").env("PATH", search_path());
        if !rustix::process::geteuid().is_root() {
            unshare.arg("--map-root-user");
        }
        Network { keeper: Keeper::start(unshare, "ip link add name switch up type bridge"), ports: AtomicU32::new(0) }
    }

    pub(crate) fn enter(&self) -> Command {
        enter(self.keeper.id(), &["--net"])
    }

    /// Gives the namespace of process `target` an `eth0`. The hardware address follows from the network
    /// address, so that a restarted machine is found again at once.
    pub(crate) fn add_cable(&self, target: u32, address: Ipv4Addr) -> Port {
        let port = self.ports.fetch_add(1, Ordering::Relaxed);
        let peer = format!("name eth0 mtu 1500 address {} netns {target}", hardware_address(address));
        script(self.enter(), &format!("ip link add name port{port} mtu 65000 up master switch type veth peer {peer}"));
        Port(port)
    }

    /// Limits what a port's host receives.
    pub(crate) fn limit(&self, Port(port): Port, mbit_s: usize) {
        script(self.enter(), &limit(&format!("port{port}"), mbit_s));
    }

    /// Connects or disconnects a port. The host's link stays up, so neither side is told.
    pub(crate) fn set_connected(&self, Port(port): Port, connected: bool) {
        let master = if connected { "master switch" } else { "nomaster" };
        script(self.enter(), &format!("ip link set dev port{port} {master}"));
    }
}
