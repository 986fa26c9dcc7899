//! The job's shell commands: those of `system`, and the filters that ranks write to by `popen`. Their calls block.

pub(super) mod removed_logs;
pub(super) mod setup;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::{CString, OsStr, OsString};
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use holdfast_sandbox::{Groups, Policy, Sandbox};
use rustix::fs::{FlockOperation, MemfdFlags, flock, memfd_create};
use rustix::io::Errno;
use rustix::process::Pid;

use super::background::{self, Background, Place, USUAL_PLACES, is_held};
use super::capture::{Capture, Shared};
use super::command_input::taken;
use super::disk;
use super::full_disk::FullDisk;
use super::late_output::{LateOutput, ON_DISK};
use super::rank_folders::RankFolders;
use super::script::Script;
use super::script_locks::ScriptLocks;
use super::script_signals::ScriptSignals;
use super::second_writers::Watch;
use super::supervisor::{Event, Supervised, Supervisor, Terms};
use super::used_mounts::UsedMounts;
use super::waiter::{End, Orders, Record, Waiter};
use crate::inherited::{self, BY_MARK};
use crate::wire::command_input::Taken;
use crate::wire::{Answer, Variables};
use setup::Setup;

/// A rank, and its number for a filter.
type FilterKey = (u32, u64);
/// With the record of its waiter.
type Filter = (Running, Option<Record>);

/// A command's stdout and stderr.
type Outputs = ([Arc<File>; 2], [Place; 2]);
/// Each name, with its new value or with none.
type Changes = Vec<(OsString, Option<OsString>)>;

/// What commands and scripts need from beyond the file service. Any thread may call these.
pub struct CommandHooks {
    /// What turns this process's environment into the one that the job was launched with. It may block.
    pub changes_of_environment: Box<dyn Fn() -> Changes + Send + Sync>,
    /// The soft limit on the stack that the job was launched with, if there was one. It may block too.
    pub stack_limit: Box<dyn Fn() -> Option<u64> + Send + Sync>,
    /// Passes on to a rank the signal that its script has sent to its program.
    pub signal_rank: Box<dyn Fn(u32, i32) + Send + Sync>,
}

pub(super) struct Commands {
    pub hooks: OnceLock<Arc<CommandHooks>>,
    pub policy: Policy,
    used_mounts: UsedMounts,
    pub groups: Groups,
    pub watch: OnceLock<Watch>,
    has_left: Arc<AtomicBool>,
    pub full_disk: FullDisk,
    pub signals: ScriptSignals,
    pub locks: ScriptLocks,
    filters: Mutex<HashMap<FilterKey, Filter>>,
    /// The groups of the commands whose results a later launcher could learn, unless they have been left to the next launcher.
    waited: Mutex<Option<HashSet<Pid>>>,
    /// None if no command has left anything running when it ended.
    background: Mutex<Option<LateOutput>>,
    /// By process, the stdout and stderr of the commands that have not ended.
    unfinished: Mutex<BTreeMap<u32, Outputs>>,
}

pub(super) struct Running {
    child: Child,
    output: [Arc<File>; 2],
    places: [Place; 2],
    /// Unless the waiter has it.
    capture: Option<Shared>,
    supervised: Option<Supervised>,
    /// If the child is that, with the command's process.
    waiter: Option<(Waiter, Pid)>,
}

/// After any libraries of the user's.
fn preload(command: &mut Command, library: &Path) {
    let changed = command.get_envs().find(|(name, _)| *name == "LD_PRELOAD").map(|(_, value)| value.map(Into::into));
    let users = changed.unwrap_or_else(|| std::env::var_os("LD_PRELOAD")).filter(|it| !it.is_empty());
    command.env("LD_PRELOAD", Vec::from_iter(users.into_iter().chain([library.into()])).join(OsStr::new(":")));
}

impl Commands {
    pub fn new(policy: Policy, used_mounts: UsedMounts) -> Commands {
        let (hooks, groups, watch, filters, background, unfinished) = Default::default();
        Commands {
            hooks,
            policy,
            used_mounts,
            groups,
            watch,
            has_left: Arc::default(),
            full_disk: FullDisk::default(),
            signals: ScriptSignals::default(),
            locks: ScriptLocks::default(),
            filters,
            waited: Mutex::new(Some(HashSet::new())),
            background,
            unfinished,
        }
    }

    /// The rank has changed these `variables` since the launch.
    pub fn shell(&self, command: &[u8], folder: &[u8], variables: &Variables) -> Command {
        let mut shell = Command::new("/bin/sh");
        shell.arg("-c").arg(OsStr::from_bytes(command)).current_dir(OsStr::from_bytes(folder));
        let text = |bytes: &Vec<u8>| OsStr::from_bytes(bytes).to_owned();
        let of_launch = self.hooks.get().map(|hooks| (hooks.changes_of_environment)()).unwrap_or_default();
        let (marks, named): (Vec<_>, Vec<_>) = variables.iter().partition(|(name, _)| name.starts_with(BY_MARK));
        let launched = std::env::vars_os().chain(of_launch.iter().cloned().filter_map(|(name, it)| Some((name, it?))));
        let removed = Vec::from_iter(launched.filter_map(|(name, value)| {
            let mark = [BY_MARK, inherited::mark(name.as_bytes(), value.as_bytes()).as_bytes()].concat();
            marks.iter().any(|(removed, _)| *removed == mark).then_some((name, None))
        }));
        let named = named.into_iter().map(|(name, value)| (text(name), value.as_ref().map(text)));
        for (name, value) in of_launch.into_iter().chain(removed).chain(named) {
            match value {
                Some(value) => shell.env(name, value),
                None => shell.env_remove(name),
            };
        }
        shell
    }

    fn rank_folders(&self, rank: u32) -> Option<RankFolders<'_>> {
        RankFolders::of(&self.watch.get()?.folders, rank)
    }

    /// Has a `command` of `rank` start in a sandbox.
    pub fn surround(&self, rank: u32, command: &mut Command) -> io::Result<()> {
        let mut policy = self.policy.clone();
        policy.own_folders = self.rank_folders(rank).map(|own| own.for_command(command)).unwrap_or_default();
        Sandbox::surround(command, &policy)
    }

    /// With `orders`, the command gets a waiter.
    pub fn spawn(
        &self,
        rank: u32,
        (mut shell, mut setup): (Command, Setup),
        input: Stdio,
        terms: Option<Terms>,
        orders: Option<&Orders>,
    ) -> io::Result<Running> {
        let (output, places) = ([unnamed_file()?, unnamed_file()?], setup.places.clone());
        self.hooks.get().inspect(|hooks| setup.begin_with_stack_limit((hooks.stack_limit)()));
        let mut capture = Some(Capture::new(&mut shell, [held(&output[0])?, held(&output[1])?])?);
        // A record that stays would say that the command has not begun.
        let interpose = |it: &Orders| {
            Waiter::interpose(&mut shell, it, (&output, &places), &mut capture).inspect_err(|_| it.record.remove())
        };
        let waiter = orders.map(interpose).and_then(Result::ok);
        self.surround(rank, &mut shell)?;
        let output = output.map(Arc::new);
        let capture = capture.map(|it| it.on_thread(&output)).transpose()?;
        shell.stdin(input);
        let report = terms.as_ref().map(|terms| terms.report.clone());
        let (child, supervised) = self.spawn_by(rank, shell, (terms, orders), |shell| {
            setup::apply(setup, shell)?;
            if waiter.is_some() { shell.spawn() } else { self.groups.spawn(shell) }
        });
        if let Some(report) = report.filter(|_| supervised.is_none()) {
            child.iter().for_each(|_| report(Event::Unseen));
            report(Event::Ended);
        }
        let child = child?;
        let waiter = waiter.and_then(|mut waiter| {
            let (id, leader) = waiter.leader()?;
            if orders.is_some_and(|it| !it.is_inheritable) {
                self.groups.add(id, leader);
            } else if let Some(waited) = &mut *self.waited() {
                waited.insert(id);
                self.groups.add(id, leader);
            }
            Some((waiter, id))
        });
        self.unfinished().insert(child.id(), (output.clone(), places.clone()));
        Ok(Running { child, output, places, capture, supervised, waiter })
    }

    fn waited(&self) -> MutexGuard<'_, Option<HashSet<Pid>>> {
        self.waited.lock().expect("a panic aborts")
    }

    /// Leaves those commands to the next launcher.
    pub fn leave_waited(&self) {
        self.waited().take().into_iter().flatten().for_each(|id| self.groups.forget(id));
    }

    fn wait(&self, mut child: Child, waiter: Option<(Waiter, Pid)>) -> io::Result<End> {
        let Some((waiter, id)) = waiter else { return Ok((self.groups.wait(&mut child)?, None)) };
        drop(child.stdin.take());
        let end = waiter.wait();
        match end {
            None => self.groups.kill(id),
            // Only the waiter ends it now, which must not take a kill for the work's own end.
            Some((_, Some(_))) => self.groups.forget(id),
            Some(_) => {}
        }
        self.groups.note_reaped(id);
        self.waited().iter_mut().for_each(|waited| waited.retain(|id| self.groups.has(*id)));
        if let Some(end @ (_, Some(_))) = end {
            std::thread::Builder::new().spawn(move || child.wait()).ok();
            return Ok(end);
        }
        child.wait().map(|_| end.unwrap_or((ExitStatus::from_raw(libc::SIGKILL), None)))
    }

    /// Starts `command`, which is in its sandbox. It has a supervisor if there are `terms`, if it needs names made, or
    /// if its temporary files or System V objects are watched.
    pub fn spawn_supervised(
        &self,
        rank: u32,
        command: Command,
        terms: Option<Terms>,
    ) -> (io::Result<Child>, Option<Supervised>) {
        self.spawn_by(rank, command, (terms, None), |command| self.groups.spawn(command))
    }

    fn spawn_by(
        &self,
        rank: u32,
        mut command: Command,
        (terms, orders): (Option<Terms>, Option<&Orders>),
        spawn: impl FnOnce(&mut Command) -> io::Result<Child>,
    ) -> (io::Result<Child>, Option<Supervised>) {
        let (making, is_logged) = (Some(self.policy.clone()), terms.is_some());
        // A supervisor that gets no answer takes its launcher for lost, and asks for no more names.
        let answer = |event| {
            if let Event::Changes(_, logged) = event {
                logged.send(()).ok();
            }
        };
        let unlogged =
            || Some(Terms { report: Arc::new(answer), mark: (unnamed_file().ok()?, Vec::new()), record: None });
        let terms = terms.or_else(|| self.policy.writable_homes().next().and_then(|_| unlogged()));
        let record = || {
            orders.and_then(|it| {
                Some((it.record.open().ok()?, it.is_inheritable.then(|| it.record.listen().ok()).flatten()))
            })
        };
        let mut terms = terms.map(|it| Terms { record: record(), ..it });
        let is_only_watched = terms.is_none();
        // Without a record its calls do not wait for the next launcher.
        terms = terms.or_else(|| {
            self.watch
                .get()
                .filter(|watch| watch.is_needed() || self.policy.system_v.is_some())
                .and_then(|_| unlogged())
        });
        terms = terms.map(|it| Terms { report: self.full_disk.before(rank, self.used_mounts.before(it.report)), ..it });
        if let Some(watch) = self.watch.get() {
            terms = terms.map(|it| Terms { report: watch.before(rank, it.report), ..it });
        }
        if self.rank_folders(rank).is_some() {
            // Its directory may exist only in the sandbox, which enters it.
            command.current_dir("/");
        }
        let supervisor = terms.and_then(|it| Supervisor::start(&mut command, it, &self.policy, is_logged).ok());
        self.policy.retry_library.iter().filter(|_| supervisor.is_some()).for_each(|it| preload(&mut command, it));
        let child = spawn(&mut command);
        drop(command);
        supervisor.is_none().then(|| self.used_mounts.add_all());
        if is_only_watched {
            if let Some(supervisor) = supervisor {
                supervisor.follow_apart(making);
            }
            return (child, None);
        }
        (child, supervisor.and_then(|it| it.follow(making)))
    }

    /// Ends its input, and waits for it.
    pub fn finish(
        &self,
        Running { child, output, places, capture, supervised, waiter }: Running,
        input: Option<File>,
    ) -> io::Result<Answer> {
        let (id, (status, kept_from)) = (child.id(), self.wait(child, waiter)?);
        supervised.into_iter().for_each(Supervised::finish);
        // Ctrl-C or a shutdown may be stopping the launcher too. The rank must not hear of that as the command's result.
        if status.signal().is_some() {
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
        capture.iter().for_each(|capture| capture.lock().expect("a panic aborts").copy());
        self.unfinished().remove(&id);
        let told = kept_from.unwrap_or([output[0].metadata()?.len(), output[1].metadata()?.len()]);
        let (stdout, stderr) = (disk::read(&output[0], 0, told[0])?.into(), disk::read(&output[1], 0, told[1])?.into());
        capture.iter().try_for_each(|capture| capture.lock().expect("a panic aborts").hold(held))?;
        for ((file, told), place) in output.into_iter().zip(told).zip(places) {
            if is_held(&file) || file.metadata()?.len() > told {
                self.background().get_or_insert_default().add(
                    place,
                    file,
                    if kept_from.is_some() { ON_DISK } else { told },
                );
            }
        }
        Ok(Answer::Ran { wait_status: status.into_raw(), stdout, stderr, taken: input.map_or(Taken::Bytes(0), taken) })
    }

    pub fn open_filter(
        &self,
        key: FilterKey,
        shell: (Command, Setup),
        terms: Option<Terms>,
        orders: Option<Orders>,
    ) -> io::Result<()> {
        let (running, record) =
            (self.spawn(key.0, shell, Stdio::piped(), terms, orders.as_ref()), orders.map(|it| it.record));
        let running = running.inspect_err(|_| record.iter().for_each(Record::remove))?;
        self.filters().insert(key, (running, record));
        Ok(())
    }

    pub fn feed(&self, key: FilterKey, bytes: &[u8]) -> io::Result<()> {
        let (mut running, record) = self.filters().remove(&key).ok_or(Errno::SRCH)?;
        let written = running.child.stdin.as_mut().expect("it has a pipe").write_all(bytes);
        self.filters().insert(key, (running, record));
        written
    }

    pub fn close_filter(&self, key: FilterKey) -> io::Result<Answer> {
        let (running, record) = self.filters().remove(&key).ok_or(Errno::SRCH)?;
        let answer = self.finish(running, None);
        record.inspect(Record::remove);
        answer
    }

    fn filters(&self) -> MutexGuard<'_, HashMap<FilterKey, Filter>> {
        self.filters.lock().expect("a panic aborts")
    }

    /// Counts whatever writes to the `script`'s pipes as left running. With a `background`, a later launcher learns of that.
    pub fn await_rest_of(&self, script: Script, background: Option<&Background>) -> io::Result<()> {
        let text = b"the job's script";
        let watch = |it| background::Watch::new(it, &CString::new(script.name.clone()).ok()?, text, &USUAL_PLACES).ok();
        let watch = background.filter(|_| script.has_processes()).and_then(watch);
        let (output, mut pipes) = ([unnamed_file()?, unnamed_file()?], [None, None]);
        let streams = Vec::from_iter(script.into_late_output());
        let watch = watch.filter(|_| streams.iter().any(|(_, (pipe, _))| pipe.is_some()));
        for (stream, (pipe, first)) in streams {
            let (mut held, told) = (held(&output[stream])?, if watch.is_some() { ON_DISK } else { 0 });
            held.write_all(&first)?;
            pipes[stream] = pipe.map(|pipe| (pipe.into(), held));
            self.background().get_or_insert_default().add(
                Place::Stream(stream),
                output[stream].try_clone()?.into(),
                told,
            );
        }
        match watch {
            Some(watch) => watch.keep_on_thread(output, Capture::of(pipes), self.has_left.clone()),
            None => Capture::of(pipes).finish_on_thread(),
        }
    }

    pub fn kill_all(&self) {
        self.has_left.store(true, SeqCst);
        self.groups.kill_all();
    }

    fn background(&self) -> MutexGuard<'_, Option<LateOutput>> {
        self.background.lock().expect("a panic aborts")
    }

    fn unfinished(&self) -> MutexGuard<'_, BTreeMap<u32, Outputs>> {
        self.unfinished.lock().expect("a panic aborts")
    }

    /// With what the commands that still run have printed so far.
    pub fn take_late_output(&self) -> Vec<(Place, Vec<u8>)> {
        let unfinished = std::mem::take(&mut *self.unfinished());
        for (file, place) in unfinished.into_values().flat_map(|(output, places)| output.into_iter().zip(places)) {
            self.background().get_or_insert_default().add(place, file, 0);
        }
        self.background().as_mut().map(LateOutput::take).unwrap_or_default()
    }

    /// Whether anything still has a command's stdout or stderr open, which is what `mpiexec` waits for. None if nothing ever had.
    pub fn has_background(&self) -> Option<bool> {
        self.background().as_ref().map(LateOutput::is_open)
    }
}

pub(super) fn unnamed_file() -> io::Result<File> {
    Ok(memfd_create("command output", MemfdFlags::CLOEXEC)?.into())
}

/// Opens `file` again, with a lock that lasts until the last process has closed it.
fn held(file: &File) -> io::Result<File> {
    let held = File::options().append(true).open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
    flock(&held, FlockOperation::LockShared)?;
    Ok(held)
}
