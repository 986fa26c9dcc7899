//! A stand-in for an agent: a cluster log, a disk and an address, and a record of what the cluster log said.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::{Duration, Instant};

use holdfast_coordinators::{Backend, ClusterLog, Event, Seat};
use tempfile::TempDir;

pub const PORT: u16 = 17_400;
pub const SECRET: &[u8] = b"the pool's secret";
/// The one that is shipped. `make build/etcd` makes it.
const ETCD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../build/etcd");
const PATIENCE: Duration = Duration::from_secs(60);
/// So much of each etcd's log is shown when a test fails.
const LOG_LINES: usize = 12;

pub fn unique() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, Ordering::Relaxed)
}

/// A loopback address that no other test uses.
pub fn fresh_host() -> Ipv4Addr {
    let [_, _, high, low] = std::process::id().to_be_bytes();
    Ipv4Addr::new(127, high | 0x80, low, u8::try_from(unique()).expect("fewer than 256 hosts"))
}

#[track_caller]
pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) -> Duration {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        sleep(Duration::from_millis(5));
    }
    began.elapsed()
}

/// Asks until there is an answer. A busy host may make `etcdctl` run out of time, and a seat may just be restarting its etcd.
#[track_caller]
pub fn wait_for<T>(what: &str, mut ask: impl FnMut() -> Option<T>) -> T {
    let mut answer = None;
    wait_until(what, || {
        answer = ask();
        answer.is_some()
    });
    answer.unwrap()
}

fn slowness(delay: Duration) -> String {
    format!("-f -qq -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter={}ms", delay.as_millis())
}

/// Killed when dropped.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// What outlives an agent.
pub struct Host {
    pub ip: Ipv4Addr,
    disk: TempDir,
}

impl Drop for Host {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let log = fs::read_to_string(self.seat_dir().join("etcd.log")).unwrap_or_default();
            let lines = Vec::from_iter(log.lines());
            println!("etcd's log at {} ends:\n{}", self.ip, lines[lines.len().saturating_sub(LOG_LINES)..].join("\n"));
        }
    }
}

impl Host {
    pub fn new() -> Host {
        Host { ip: fresh_host(), disk: TempDir::new().unwrap() }
    }

    pub fn seat_dir(&self) -> PathBuf {
        self.disk.path().join("seat")
    }

    pub fn erase(&self) {
        fs::remove_dir_all(self.seat_dir()).unwrap();
    }

    pub fn back_up(&self) {
        let copy = Command::new("cp").arg("-a").arg(self.seat_dir()).arg(self.disk.path().join("backup")).status();
        assert!(copy.unwrap().success());
    }

    pub fn roll_back(&self) {
        self.erase();
        fs::rename(self.disk.path().join("backup"), self.seat_dir()).unwrap();
    }

    pub fn boot(self) -> Machine {
        self.boot_with(SECRET)
    }

    pub fn boot_with(self, secret: &[u8]) -> Machine {
        self.boot_program(ETCD, secret)
    }

    pub fn boot_program(self, etcd: &str, secret: &[u8]) -> Machine {
        let backend = Backend::Seats {
            etcd: etcd.into(),
            dir: self.seat_dir(),
            listen: SocketAddr::new(self.ip.into(), PORT),
            advertise_host: self.ip.to_string(),
            secret: secret.to_vec(),
        };
        self.boot_on(backend)
    }

    pub fn boot_on(self, backend: Backend) -> Machine {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        let seat = Seat { id: NEXT_ID.fetch_add(1, Ordering::Relaxed), host: self.ip.to_string(), port: PORT };
        let events = Arc::new(Mutex::new(Vec::new()));
        let (record, ip) = (events.clone(), self.ip);
        let note = move |event| {
            if let Event::Trouble(trouble) = &event {
                println!("{ip}: {trouble}");
            }
            record.lock().unwrap().push(event);
        };
        let cluster_log = ClusterLog::start(backend, Box::new(note));
        Machine { cluster_log, seat, events, host: self }
    }
}

pub struct Machine {
    pub cluster_log: ClusterLog,
    pub seat: Seat,
    events: Arc<Mutex<Vec<Event>>>,
    pub host: Host,
}

impl Machine {
    pub fn new() -> Machine {
        Host::new().boot()
    }

    pub fn power_off(self) -> Host {
        self.host
    }

    pub fn events(&self) -> Vec<Event> {
        self.events.lock().unwrap().clone()
    }

    pub fn is_serving(&self) -> bool {
        let events = self.events.lock().unwrap();
        events.iter().rfind(|event| matches!(event, Event::Serving(_))) == Some(&Event::Serving(true))
    }

    pub fn has_trouble(&self, words: &str) -> bool {
        self.events().iter().any(|event| matches!(event, Event::Trouble(trouble) if trouble.contains(words)))
    }

    /// The entries delivered, checked to be dense from 0.
    pub fn log(&self) -> Vec<Vec<u8>> {
        let mut log = Vec::new();
        for event in self.events() {
            if let Event::Entry { index, bytes } = event {
                assert_eq!(index, log.len() as u64);
                log.push(bytes);
            }
        }
        log
    }

    pub fn has(&self, entry: &str) -> bool {
        self.log().iter().any(|bytes| bytes == entry.as_bytes())
    }

    /// Proposes `entry` once a second until it is in the log.
    #[track_caller]
    pub fn commit(&self, entry: &str) -> Duration {
        let mut due = Instant::now();
        wait_until(&format!("{entry:?} is committed"), || {
            if Instant::now() >= due {
                self.cluster_log.append(entry.into());
                due += Duration::from_secs(1);
            }
            self.has(entry)
        })
    }

    pub fn etcd_pid(&self) -> Option<i32> {
        let dir = self.host.seat_dir();
        let works_in_dir = |pid: &i32| fs::read_link(format!("/proc/{pid}/cwd")).is_ok_and(|cwd| cwd == dir);
        let processes = fs::read_dir("/proc").unwrap().flatten();
        processes.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).find(works_in_dir)
    }

    pub fn signal_etcd(&self, signal: i32) {
        let pid = wait_for("etcd runs", || self.etcd_pid());
        // SAFETY: the process is this machine's own etcd, and no memory is involved.
        assert_eq!(unsafe { libc::kill(pid, signal) }, 0);
        // Threads stop one by one, and until the last has, etcd may still answer its leader.
        let runs = |task: fs::DirEntry| {
            fs::read_to_string(task.path().join("status")).is_ok_and(|status| !status.contains("(stopped)"))
        };
        if signal == libc::SIGSTOP {
            wait_until("etcd has stopped", || !fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().any(runs));
        }
    }

    /// Makes every sync of the running etcd take that much longer.
    pub fn slow_down_syncs(&self, delay: Duration) -> Process {
        let pid = wait_for("etcd runs", || self.etcd_pid());
        let strace = Command::new("strace")
            .args(slowness(delay).split(' '))
            .arg(format!("-p{pid}"))
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        let untraced = || fs::read_to_string(format!("/proc/{pid}/status")).unwrap().contains("TracerPid:\t0");
        wait_until("strace has attached", || !untraced());
        Process(strace)
    }

    /// Runs `etcdctl` against this machine's etcd with the certificate in `seat_dir`.
    pub fn etcdctl(&self, seat_dir: &Path, arguments: &str) -> Option<String> {
        let output = Command::new("etcdctl")
            .env_clear()
            .env("PATH", std::env::var_os("PATH").unwrap())
            .arg(format!("--endpoints=https://{}:{}", self.host.ip, PORT + 1))
            .arg(format!("--cacert={}", self.host.seat_dir().join("tls/authority.pem").display()))
            .args(["--cert=tls/seat.pem", "--key=tls/seat.key", "--command-timeout=2s"])
            .args(arguments.split(' '))
            .current_dir(seat_dir)
            .output()
            .unwrap();
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).into_owned())
    }

    /// The rows that `etcdctl` prints, as columns.
    fn table(&self, arguments: &str) -> Option<Vec<Vec<String>>> {
        let output = self.etcdctl(&self.host.seat_dir(), arguments)?;
        Some(output.lines().map(|row| row.split(", ").map(String::from).collect()).collect())
    }

    fn status(&self) -> Vec<String> {
        wait_for("etcd gives its status", || self.table("endpoint status")).remove(0)
    }

    pub fn member_id(&self) -> String {
        self.status().remove(1)
    }

    pub fn term_and_index(&self) -> (u64, u64) {
        let status = self.status();
        (status[6].parse().unwrap(), status[7].parse().unwrap())
    }

    pub fn member_ids(&self) -> Vec<String> {
        wait_for("etcd lists its members", || self.table("member list")).into_iter().map(|row| row[0].clone()).collect()
    }

    pub fn leads(&self) -> bool {
        self.table("endpoint status").is_some_and(|rows| rows[0][4] == "true")
    }
}

/// Tells `audience` that `seated` should hold the seats.
pub fn announce<'a>(seated: &[Machine], audience: impl IntoIterator<Item = &'a Machine>) {
    for machine in audience {
        machine.cluster_log.set_roster(machine.seat.id, seated.iter().map(|machine| machine.seat.clone()).collect());
    }
}

#[track_caller]
pub fn await_serving(machines: &[Machine]) -> Duration {
    wait_until("every seat serves", || machines.iter().all(Machine::is_serving))
}

/// Founds a cluster log on the first machine and seats the others.
pub fn found(machines: Vec<Machine>) -> Vec<Machine> {
    machines[0].cluster_log.found(machines[0].seat.clone());
    machines[0].commit("founded");
    announce(&machines, &machines);
    println!("seated {} in {:?}", machines.len(), await_serving(&machines));
    machines
}

pub fn pool(seats: usize) -> Vec<Machine> {
    found((0..seats).map(|_| Machine::new()).collect())
}

pub fn leader_of(machines: &[Machine]) -> usize {
    wait_for("there is a leader", || machines.iter().position(Machine::leads))
}

/// Checks that every machine can append, and that all hold one log that begins with the founding.
#[track_caller]
pub fn assert_one_log(machines: &[Machine]) {
    static ROUND: AtomicU64 = AtomicU64::new(0);
    let round = ROUND.fetch_add(1, Ordering::Relaxed);
    for machine in machines {
        machine.commit(&format!("round {round} from {}", machine.seat.id));
    }
    wait_until("the logs agree", || machines.iter().all(|machine| machine.log() == machines[0].log()));
    assert_eq!(machines[0].log()[0], b"founded");
}
