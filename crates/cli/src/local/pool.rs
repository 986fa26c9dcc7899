//! A pool of agents on this computer, which lasts as long as this process and no longer.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{PipeWriter, Write, pipe};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use holdfast_coordinators::{Backend, ClusterLog, EmbeddedStore, Event, Seat};
use holdfast_protocol::LogSnapshot;
use holdfast_protocol::cluster::{Job, LogEntry, Members, Pool, SEATS};
use holdfast_shm::tree;
use holdfast_wire::{Request, request};
use rustix::process::{self, Pid, Signal, WaitOptions};

use super::folder;
use super::wiring::{self, Wiring};
use crate::contact::{Contact, TIMEOUT};

const STARTING_TIME: Duration = Duration::from_secs(60);

/// One agent's share of the computer.
#[derive(Clone, Copy)]
pub struct Shape {
    pub slots: u32,
    /// Into how many parts the cores and the memory are divided.
    pub parts: u32,
}

impl Shape {
    /// All ranks on one machine, where they talk fastest, and `spares` more to hold the copies.
    pub fn together(ranks: u32, spares: usize) -> Vec<Shape> {
        vec![Shape { slots: ranks, parts: 1 }; 1 + spares]
    }

    /// The ranks spread evenly over `machines`.
    pub fn spread(ranks: u32, machines: u32) -> Vec<Shape> {
        let shape = |index| Shape { slots: ranks / machines + u32::from(index < ranks % machines), parts: machines };
        (0..machines).map(shape).collect()
    }
}

/// What a machine starts again with.
#[derive(Clone, Copy, PartialEq)]
pub enum Disk {
    Own,
    /// As it was at [`LocalPool::back_up`].
    Old,
    Empty,
}

/// Machines are named `m1`, `m2` and so on. Dropping the pool ends their processes and deletes their folders.
pub struct LocalPool {
    folder: PathBuf,
    opened_folder: File,
    secret: Vec<u8>,
    /// Each leads a process group, out of the reach of Ctrl-C.
    agents: BTreeMap<String, (Child, Shape)>,
    /// Deletes the folder once this process and all agents have closed `lifeline`, which even SIGKILL does.
    cleanup: Child,
    lifeline: Option<PipeWriter>,
    store: Option<EmbeddedStore>,
    /// The store's log as far as [`LocalPool::may_have_job`] has read it.
    followed: Option<((ClusterLog, Receiver<LogEntry>), LogSnapshot)>,
    /// A pool that has this runs etcd in place of the store, which no cut would reach.
    pub wiring: Option<Wiring>,
    started: usize,
    /// Its first agents have been started, so a job may have run.
    is_in_use: bool,
    /// The process groups that outlive the pool.
    spared: Vec<Pid>,
    /// Those of the children that this process had before, as from a script that has executed it.
    inherited: Vec<Pid>,
}

/// `cp` runs outside any sandbox, and the user's `PATH` may begin with a folder of the job's, such as a virtual environment.
pub fn systems_cp() -> Command {
    let mut path = std::ffi::OsString::from("/usr/bin:/bin:");
    path.push(std::env::var_os("PATH").unwrap_or_default());
    let mut cp = holdfast_sandbox::without_loader_settings(Command::new("cp"));
    cp.env("PATH", path);
    cp
}

impl LocalPool {
    /// Starts the agents, without waiting for them.
    pub fn start(shapes: &[Shape], wiring: Option<Wiring>) -> Result<LocalPool> {
        let (folder, outermost) =
            folder::make().context("cannot make a folder for the local pool; set TMPDIR to a writable one")?;
        let inherited = groups_with_own_children();
        let (end_of_life, lifeline) = pipe()?;
        let mut cleanup = holdfast_sandbox::without_loader_settings(Command::new("/bin/sh"));
        cleanup.args(["-c", r#"read -r _; rm -rf -- "$0"; rmdir -- "$1""#]);
        cleanup.args([folder.path(), &outermost]).env("PATH", "/usr/bin:/bin");
        let cleanup =
            cleanup.stdin(end_of_life).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0).spawn()?;
        let mut random = [0; 16];
        rustix::rand::getrandom(&mut random, rustix::rand::GetRandomFlags::empty())?;
        let mut pool = LocalPool {
            opened_folder: File::open(folder.path())?,
            folder: folder.keep(),
            secret: format!("{:032x}", u128::from_le_bytes(random)).into(),
            agents: BTreeMap::new(),
            cleanup,
            lifeline: Some(lifeline),
            store: None,
            followed: None,
            wiring,
            started: 0,
            is_in_use: false,
            spared: Vec::new(),
            inherited,
        };
        // Ranks whose agent has died become our children, so that we can wait for them.
        process::set_child_subreaper(Some(process::getpid()))?;
        File::options()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(pool.folder.join("token"))?
            .write_all(&pool.secret)?;
        let store = pool.wiring.is_none().then(|| EmbeddedStore::serve(pool.socket())).transpose();
        pool.store = store.context("cannot start the local pool's store")?;
        shapes.iter().try_for_each(|shape| pool.add(*shape).map(drop))?;
        pool.is_in_use = true;
        Ok(pool)
    }

    fn socket(&self) -> PathBuf {
        folder::socket_in(&self.folder, &self.opened_folder)
    }

    fn log(&self, name: &str) -> PathBuf {
        self.folder.join(name).with_extension("log")
    }

    /// Starts one more machine, and returns its name. It dies with the calling thread.
    pub fn add(&mut self, shape: Shape) -> Result<String> {
        self.started += 1;
        let name = format!("m{}", self.started);
        self.boot(&name, shape).map(|()| name)
    }

    fn boot(&mut self, name: &str, shape: Shape) -> Result<()> {
        let agent = Command::new(std::env::current_exe()?);
        let mut agent = if self.is_in_use { holdfast_sandbox::without_loader_settings(agent) } else { agent };
        agent.args(["agent", "--name", name, "--plain-bulk", "--local"]);
        if let Some(wiring) = &mut self.wiring {
            wiring.plug_in(name).context("cannot listen on the loopback network; try again")?;
            let (inner, outer) = (wiring.inner(name).to_string(), wiring.outer(name).to_string());
            let others = self.agents.keys().map(|other| wiring.outer(other).to_string());
            let join: Vec<_> = others.chain([outer.clone()]).collect();
            agent.args(["--listen", &inner, "--advertise", &outer, "--join", &join.join(",")]);
        } else {
            agent.args(["--listen", "127.0.0.1:0", "--embedded-store"]).arg(self.socket());
        }
        agent.arg("--data-dir").arg(self.folder.join(name)).args(["--slots", &shape.slots.to_string()]);
        agent.arg("--token-file").arg(self.folder.join("token"));
        if shape.parts > 1 {
            let cores = holdfast_platform::Processor::here().cores / shape.parts;
            let memory = holdfast_platform::memory_limit() / u64::from(shape.parts);
            agent.args(["--cores", &cores.max(1).to_string(), "--memory", &memory.to_string()]);
        }
        let (log, lifeline) = (
            File::options().append(true).create(true).open(self.log(name))?,
            self.lifeline.as_ref().expect("open until dropped"),
        );
        agent.stdin(lifeline.try_clone()?).stdout(log.try_clone()?).stderr(log).process_group(0);
        let die_with_us = || Ok(process::set_parent_process_death_signal(Some(Signal::KILL))?);
        // SAFETY: the closure makes one system call, and neither allocates nor locks.
        unsafe { agent.pre_exec(die_with_us) };
        let agent = agent.spawn().context("cannot start an agent")?;
        self.wiring.iter().for_each(|wiring| wiring.set_agent(name, agent.id()));
        self.agents.insert(name.into(), (agent, shape));
        Ok(())
    }

    /// Ends the pool of a job that has ended with `code`. If that is 0, what it has left in sessions of their own goes on.
    /// So does what its ranks have left, if it `has_run_to_its_end`.
    /// If it was cancelled, nothing does that has stayed in the group of a rank that has ended.
    pub fn finish(mut self, code: i32, has_run_to_its_end: bool) {
        use process::{WaitId, WaitIdOptions as Options};
        // A rank whose agent has died is among them, but has died too.
        let is_alive = |pid| {
            matches!(process::waitid(WaitId::Pid(pid), Options::EXITED | Options::NOHANG | Options::NOWAIT), Ok(None))
        };
        // A command's waiter may be about to exit, and leave us a daemon.
        let is_agent = |pid: &Pid| self.agents.values().any(|(agent, _)| Pid::from_child(agent) == *pid);
        let waiters = groups_of_children(process::getpid()).into_iter().filter(|pid| code == 0 && !is_agent(pid));
        let daemons = Vec::from_iter(waiters.flat_map(groups_of_children));
        self.spared = groups_of_children(process::getpid());
        self.spared.retain(|leader| code == 0 && is_alive(*leader));
        // What ranks leave running becomes their agents'.
        let orphans = self.agents.values().flat_map(|(agent, _)| tree::orphans_of(agent.id() as i32));
        let orphans = Vec::from_iter(orphans.filter_map(tree::Process::read).filter(|it| it.tree().is_some()));
        let leaders =
            orphans.iter().filter(|it| has_run_to_its_end && it.group == it.id).filter_map(|it| Pid::from_raw(it.id));
        self.spared.extend(daemons.into_iter().chain(leaders));
        if [128 + libc::SIGINT, 128 + libc::SIGTERM].contains(&code) {
            let groups =
                groups_with_own_children().into_iter().chain(orphans.iter().filter_map(|it| Pid::from_raw(it.group)));
            let groups = groups.filter(|group| !self.inherited.contains(group));
            let is_left = |group: &Pid| *group != process::getpgrp() && process::test_kill_process(*group).is_err();
            end_groups(&Vec::from_iter(groups.filter(is_left)));
        }
    }

    pub fn machines(&self) -> Vec<String> {
        self.agents.keys().cloned().collect()
    }

    /// The process groups of a machine: its agent's, and then its ranks'.
    fn groups(&self, name: &str) -> Vec<Pid> {
        let agent = self.agents.get(name).map(|(agent, _)| Pid::from_child(agent));
        agent.into_iter().flat_map(|agent| [agent].into_iter().chain(groups_of_children(agent))).collect()
    }

    /// Kills a rank's process, if the machine still has it.
    pub fn kill_rank(&self, name: &str, pid: u32) {
        let rank = self.groups(name).into_iter().find(|group| group.as_raw_pid() == pid as i32);
        rank.inspect(|rank| _ = process::kill_process_group(*rank, Signal::KILL));
    }

    pub fn set_frozen(&self, name: &str, frozen: bool) {
        let signal = if frozen { Signal::STOP } else { Signal::CONT };
        self.groups(name).into_iter().for_each(|group| _ = process::kill_process_group(group, signal));
    }

    /// Likewise for the ranks of all machines, but not their agents.
    pub fn set_ranks_frozen(&self, frozen: bool) {
        let signal = if frozen { Signal::STOP } else { Signal::CONT };
        let ranks = self.agents.keys().flat_map(|name| self.groups(name).into_iter().skip(1));
        ranks.for_each(|group| _ = process::kill_process_group(group, signal));
    }

    /// Has a machine drain.
    pub fn give_notice(&self, name: &str) {
        self.groups(name).first().inspect(|agent| _ = process::kill_process(**agent, Signal::TERM));
    }

    fn power_off(&mut self, name: &str) -> Option<Shape> {
        end_groups(&self.groups(name));
        self.agents.remove(name).map(|(_, shape)| shape)
    }

    /// Copies a machine's disk. Files come and go meanwhile, as in any backup of a live machine.
    pub fn back_up(&self, name: &str) -> Result<()> {
        let disk = self.folder.join(name);
        let mut copy = systems_cp();
        copy.args(["--archive", "--sparse=always"]).args([&disk, &disk.with_extension("old")]).stderr(Stdio::null());
        copy.status().map(drop).context("cannot run cp")
    }

    /// All these machines lose their processes at once, and start again.
    pub fn reboot(&mut self, names: &[String], with: Disk) -> Result<()> {
        names.iter().for_each(|name| self.set_frozen(name, true));
        let shapes: Vec<_> = names.iter().filter_map(|name| Some((name, self.power_off(name)?))).collect();
        for (name, shape) in shapes {
            let disk = self.folder.join(name);
            if with != Disk::Own {
                fs::remove_dir_all(&disk)?;
            }
            if with == Disk::Old {
                fs::rename(disk.with_extension("old"), disk)?;
            }
            self.boot(name, shape)?;
        }
        Ok(())
    }

    /// Ends a machine's processes and deletes its disk.
    pub fn destroy(&mut self, name: &str) -> Option<Shape> {
        self.power_off(name).inspect(|_| _ = fs::remove_dir_all(self.folder.join(name)))
    }

    /// Waits until every machine has joined. Returns how to reach them, and the cluster log so far.
    pub fn assemble(&mut self) -> Result<(Contact, LogSnapshot)> {
        if self.wiring.is_some() {
            return self.found();
        }
        let (_cluster_log, log_entries) = self.follow_cluster_log();
        let (mut log_snapshot, deadline) = (LogSnapshot::default(), Instant::now() + STARTING_TIME);
        let is_whole = |Pool { members, .. }: &Pool, machines| {
            members.live.len() >= machines && members.live.values().any(|member| member.seated)
        };
        while !is_whole(&log_snapshot.pool, self.agents.len()) {
            if let Ok(log_entry) = log_entries.recv_timeout(Duration::from_millis(50)) {
                log_snapshot.push(log_entry);
                continue;
            }
            self.check_start(deadline)?;
        }
        let addresses = log_snapshot.pool.members.live.values().map(|member| member.spec.address.clone()).collect();
        Ok((Contact { addresses, secret: self.secret.clone() }, log_snapshot))
    }

    fn check_start(&mut self, deadline: Instant) -> Result<()> {
        let ended = self.agents.iter_mut().find_map(|(name, (agent, _))| Some((name.clone(), agent.try_wait().ok()??)));
        if let Some((name, status)) = ended {
            let log = fs::read_to_string(self.log(&name)).unwrap_or_default();
            let last_words = log.lines().last().unwrap_or_default().trim_start_matches("holdfast: ");
            bail!("the local pool's agent {name} ended with {status}: {last_words}");
        }
        ensure!(Instant::now() < deadline, "the local pool did not come together; is this computer overloaded?");
        Ok(())
    }

    fn wired_contact(&self) -> Option<Contact> {
        let wiring = self.wiring.as_ref()?;
        let addresses = self.agents.keys().map(|name| wiring.outer(name).to_string()).collect();
        Some(Contact { addresses, secret: self.secret.clone() })
    }

    fn found(&mut self) -> Result<(Contact, LogSnapshot)> {
        let (contact, deadline) = (self.wired_contact().expect("it has wiring"), Instant::now() + STARTING_TIME);
        let mut founded = false;
        while !(founded && self.is_whole()) {
            founded = founded || request(&contact.addresses[0], &self.secret, &Request::Found, TIMEOUT).is_ok();
            self.check_start(deadline)?;
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok((contact.clone(), contact.look()?.log_snapshot()))
    }

    /// The machines that hold a seat in etcd, once all machines are in the pool and all seats are taken.
    pub fn seats(&self) -> Option<Vec<String>> {
        let members = self.wired_contact()?.look().ok().filter(|sight| sight.in_touch)?.pool.members;
        let seated = members.seats.iter().map(|seat| &members.live[seat]).filter(|member| member.seated);
        let seats: Vec<_> = seated.map(|member| member.spec.name.clone()).collect();
        (members.live.len() == self.agents.len() && seats.len() >= self.agents.len().min(SEATS)).then_some(seats)
    }

    /// Whether the coordinators would outlive another loss as well as they ever will.
    pub fn is_whole(&self) -> bool {
        self.wiring.is_none() || self.seats().is_some()
    }

    /// Whether `test` holds for the job that runs, or the pool cannot be asked.
    pub fn may_have_job(&mut self, test: impl Fn(&Job, &Members) -> bool) -> bool {
        let holds = |pool: &Pool| pool.running().any(|(_, job)| test(job, &pool.members));
        if let Some(contact) = self.wired_contact() {
            return contact.look().map_or(true, |sight| holds(&sight.pool));
        }
        let followed = self.followed.take().unwrap_or_else(|| (self.follow_cluster_log(), LogSnapshot::default()));
        let ((_, log_entries), log_snapshot) = self.followed.insert(followed);
        log_entries.try_iter().for_each(|log_entry| log_snapshot.push(log_entry));
        holds(&log_snapshot.pool)
    }

    /// The agents choose their own ports, and only the cluster log says which.
    fn follow_cluster_log(&self) -> (ClusterLog, Receiver<LogEntry>) {
        let (sender, log_entries) = channel();
        let on_event = move |event| {
            if let Event::Entry { bytes, .. } = event {
                sender.send(holdfast_format::from_stored(&bytes).expect("our own agents wrote it")).ok();
            }
        };
        let cluster_log = ClusterLog::start(Backend::Embedded { socket: self.socket() }, Box::new(on_event));
        cluster_log.set_roster(0, vec![Seat { id: 0, host: String::new(), port: 0 }]);
        (cluster_log, log_entries)
    }
}

/// The children of `parent` that lead process groups, as ranks do with whatever their scripts have started.
fn groups_of_children(parent: Pid) -> Vec<Pid> {
    let children = wiring::children(parent.as_raw_pid() as u32).into_iter();
    let children = children.filter_map(|child| Pid::from_raw(child as i32));
    children.filter(|child| process::getpgid(Some(*child)) == Ok(*child)).collect()
}

/// The process groups that this process's children are in. One that is led from outside the PID namespace has no id.
fn groups_with_own_children() -> Vec<Pid> {
    // SAFETY: the call takes no pointer.
    let groups = wiring::children(std::process::id()).into_iter().map(|child| unsafe { libc::getpgid(child as i32) });
    groups.filter(|group| *group > 0).filter_map(Pid::from_raw).collect()
}

/// An agent must come before its ranks, which are ours to wait for only once it has died.
fn end_groups(groups: &[Pid]) {
    groups.iter().for_each(|group| _ = process::kill_process_group(*group, Signal::KILL));
    for group in groups {
        while process::waitpgid(*group, WaitOptions::empty()).is_ok() {}
    }
}

impl Drop for LocalPool {
    fn drop(&mut self) {
        end_groups(&self.agents.values().map(|(agent, _)| Pid::from_child(agent)).collect::<Vec<_>>());
        let mut ranks = groups_of_children(process::getpid());
        ranks.retain(|group| *group != Pid::from_child(&self.cleanup) && !self.spared.contains(group));
        ranks.retain(|group| !self.inherited.contains(group));
        end_groups(&ranks);
        (self.followed, self.store, self.lifeline) = (None, None, None);
        self.cleanup.wait().ok();
    }
}
