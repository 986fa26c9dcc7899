//! Sees a job through, with the user's signals and progress on the terminal.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use holdfast_files::CommandHooks;
use holdfast_launcher::event::Record;
use holdfast_launcher::fence::TAKEN_OVER;
use holdfast_launcher::{Parting, RankCommand, Remote, SeatAddresses, Session, Settings, Sink, Task, UndoFolder};
use holdfast_protocol::cluster::{Ending, JobSpec, Pool, Protect};
use holdfast_protocol::{Lane, LogSnapshot, MachineId, Offset, Rank, Stream};
use holdfast_sandbox::{Access, Policy};
use holdfast_wire::Program;
use signal_hook::consts::{SIGALRM, SIGHUP, SIGINT, SIGTERM, SIGUSR2};
use signal_hook::iterator::SignalsInfo;
use signal_hook::iterator::exfiltrator::WithRawSiginfo;

use crate::archiving;
use crate::auto_restart::{Ended, is_failed_replay};
use crate::confinement::Confinement;
use crate::console::{Outlet, say};
use crate::contact::{Contact, LastingContact};
use crate::description::Description;
use crate::job_folder::{FOR_SUCCESSOR, JobFolder, MAKE_WAY, MAKES_WAY_AT_ONCE};
use crate::keeper;
use crate::program::rank_command;
use crate::progress::Progress;
use crate::signal_relay::{self, Addressed, PASSED_ON};
use crate::spool::Spool;
use crate::staging;

/// How long a cancelled job's launcher waits for the pool to agree, and then for its last output to be read.
const CANCEL_TIME: Duration = Duration::from_secs(5);

type Signals = SignalsInfo<WithRawSiginfo>;

/// What the user is told.
#[derive(clap::Args)]
pub struct Telling {
    /// Append the job's events to this file, one JSON object a line
    #[arg(long, value_name = "FILE")]
    pub events: Option<PathBuf>,
    /// Print only the job's own output, warnings and errors
    #[arg(short, long, env = "HOLDFAST_QUIET", value_parser = clap::builder::FalseyValueParser::new())]
    pub quiet: bool,
}

impl Telling {
    pub fn progress(&self) -> Result<Progress> {
        Ok(Progress::new(self.events.iter().map(|path| append_to(path)).collect::<Result<_>>()?, self.quiet))
    }
}

/// The file often lies in the job's directory, where the job may have put a link in its place.
fn append_to(path: &Path) -> Result<File> {
    // The target is opened by its own name, since the link may be changed meanwhile.
    let is_harmless =
        |target: &PathBuf| ["/dev/null", "/dev/stdout", "/dev/stderr"].map(Path::new).contains(&&**target);
    let target = [path.read_link(), path.canonicalize()].into_iter().flatten().find(is_harmless);
    let path = target.as_deref().unwrap_or(path);
    let follows = path.starts_with("/proc") || path.starts_with("/dev") && !path.starts_with("/dev/shm");
    ensure!(
        follows || !path.is_symlink(),
        "{} is a link, which a job may have made; give --events a file",
        path.display()
    );
    if let Some(folder) = std::path::absolute(path)?.parent().filter(|_| !follows) {
        Confinement::default().check_links(folder, Access::Read)?;
    }
    let opened =
        File::options().append(true).create(true).custom_flags(if follows { 0 } else { libc::O_NOFOLLOW }).open(path);
    opened.with_context(|| format!("cannot write {}", path.display()))
}

/// Where a job's output goes.
pub struct Output {
    pub stdout: Box<dyn Sink>,
    pub stderr: Box<dyn Sink>,
    /// Only a job that can outlive its launcher has one.
    folder: Option<JobFolder>,
    /// What earlier launchers have published.
    pub published: Vec<(Stream, Offset)>,
    incomplete: Arc<AtomicBool>,
}

impl Output {
    /// For a job whose pool ends with its launcher.
    pub fn direct(stdout: impl Sink + 'static, stderr: impl Sink + 'static) -> Output {
        let (stdout, stderr) = (Box::new(stdout), Box::new(stderr));
        Output { stdout, stderr, folder: None, published: Vec::new(), incomplete: Arc::default() }
    }

    /// For a job that has ended.
    pub fn retire(&self) {
        self.folder.iter().for_each(JobFolder::retire);
    }

    /// The launcher's code for a job that has ended with `code`, which is not 0 if some output could not be shown.
    pub fn code(&self, code: i32) -> i32 {
        if code == 0 && self.incomplete.load(Relaxed) { 1 } else { code }
    }

    /// Through the job's folder. If output is to be `shown`, that begins with what no launcher has shown yet.
    pub fn spooled(folder: JobFolder, shown: bool) -> Result<Output> {
        let (incomplete, mut published) = (Arc::<AtomicBool>::default(), Vec::new());
        let mut open = |lane, outlet| {
            let path = folder.spool(lane);
            let opened = Spool::open(&path, shown.then_some(outlet), folder.syncing(), incomplete.clone());
            let (spool, lengths) = opened.with_context(|| format!("cannot use {}", path.display()))?;
            let stream = |rank| Stream::to_launcher(Rank(rank), lane);
            published.extend(lengths.into_iter().map(|(rank, length)| (stream(rank), length)));
            anyhow::Ok(Box::new(spool))
        };
        let interrupted_at = |lane| Spool::interrupted_at(&folder.spool(lane));
        let (stdout, stderr);
        if interrupted_at(Lane::Stderr) > interrupted_at(Lane::Stdout) {
            (stderr, stdout) = (open(Lane::Stderr, Outlet::Stderr)?, open(Lane::Stdout, Outlet::Stdout)?);
        } else {
            (stdout, stderr) = (open(Lane::Stdout, Outlet::Stdout)?, open(Lane::Stderr, Outlet::Stderr)?);
        }
        Ok(Output { stdout, stderr, folder: Some(folder), published, incomplete })
    }
}

pub struct Launch {
    pub contact: Contact,
    pub log_snapshot: LogSnapshot,
    pub task: Task,
    pub policy: Policy,
    pub output: Output,
    pub progress: Progress,
}

impl Launch {
    pub fn run(self) -> Result<Ended> {
        let seats = SeatAddresses::default();
        let program =
            spec(&self.task, &self.log_snapshot.pool).and_then(|spec| holdfast_wire::decode::<Program>(&spec.program));
        let terms = program.and_then(|program| program.archive);
        let is_checked_restart =
            matches!(self.task, Task::Restart(..)) && terms.as_ref().is_some_and(|it| !it.unchecked);
        let terms = terms.filter(|terms| terms.auto_restart);
        // The pool's word may be forged.
        let terms = terms.filter(|terms| match &self.task {
            Task::Attach { legacy, .. } => {
                legacy.named_archives.as_ref().is_none_or(|named| named.contains(&terms.place))
            }
            _ => true,
        });
        terms.is_some().then(holdfast_files::taken_input::keep);
        let (code, ending) = self.run_with(channel(), seats.clone(), true, terms.is_some())?;
        let [replay_failed, has_run_to_its_end] =
            [is_failed_replay, holdfast_launcher::has_run_to_its_end].map(|test| ending.as_ref().is_some_and(test));
        if replay_failed && is_checked_restart {
            say(
                "if each restart stops so at once, and what differs does not matter, pass `holdfast restart --unchecked`",
            );
        }
        Ok(Ended {
            code,
            has_run_to_its_end,
            restart_from: terms.filter(|_| replay_failed).map(|terms| terms.place),
            seats: seats.get(),
        })
    }

    /// Runs the job on another thread. Meanwhile `companion` hears its events, and may add some. A halt ends such a trial.
    pub fn run_beside(mut self, companion: impl FnOnce(Receiver<Record>, Sender<Record>) -> Result<()>) -> Result<i32> {
        let ((listener, heard), (records, to_tell)) = (channel(), channel());
        self.progress.listener = Some(listener);
        let additions = records.clone();
        let job = std::thread::spawn(move || self.run_with((records, to_tell), SeatAddresses::default(), false, false));
        companion(heard, additions)?;
        job.join().expect("a panic aborts").map(|(code, _)| code)
    }

    /// Returns the code, and how the job has ended, if it has.
    fn run_with(
        self,
        (records, heard): (Sender<Record>, Receiver<Record>),
        seats: SeatAddresses,
        outlasts_halts: bool,
        restarts: bool,
    ) -> Result<(i32, Option<Ending>)> {
        let Launch { contact, log_snapshot, mut task, policy, output, mut progress } = self;
        let known = stage_task(&mut task, &policy, &log_snapshot.pool, &contact)?;
        let submitter = spec(&task, &log_snapshot.pool).map(|spec| spec.submitter);
        let keeper = submitter.map(|submitter| keeper::terms(&contact, submitter));
        let lasting = LastingContact { named: contact.clone(), seats: seats.clone() };
        let ranks = start_relay(&task, &lasting, submitter, output.folder.as_ref());
        let (rank_command, command_hooks) = hooks(Description { known, submitter, contact: lasting }, ranks.clone());
        let Contact { addresses, secret } = contact;
        let Output { mut stdout, stderr, folder, incomplete, .. } = output;
        if let Some(spool) = folder.is_none().then(|| spool_for_restart(&task)).flatten() {
            stdout = Box::new(Spool::for_restart(&spool)?);
        }
        if let Some(folder) = &folder {
            let events = holdfast_launcher::records::open(&folder.events(), File::options().append(true).create(true))?;
            progress.continue_from(&folder.events(), events);
        }
        let is_unprotected = matches!(&task, Task::Submit(spec) if spec.protect == Protect::None);
        let (owns_pool, diary) =
            (folder.is_none(), folder.as_ref().filter(|_| !is_unprotected).map(JobFolder::diary_place));
        let pool = addresses.join(",");
        let cancelling = cancelling_signals(&task, owns_pool, progress.foreground.is_some());
        let settings = Settings {
            addresses,
            secret,
            log_snapshot,
            task,
            policy,
            owns_pool,
            how_to_go_back: (owns_pool && outlasts_halts).then(how_to_go_back),
            ends_unrepeatable: owns_pool || restarts || !outlasts_halts,
            restarts_after: if restarts { is_failed_replay } else { |_| false },
            diary,
            keeper,
            rank_command,
            command_hooks,
            seats,
            stdout,
            stderr,
            records,
        };
        let session = Session::new(settings)?;
        let signals = take_signals(owns_pool)?;
        let (remote, stop_heeding) = (session.remote(), signals.handle());
        let heeding = std::thread::spawn(move || heed(signals, remote, &ranks, cancelling, owns_pool));
        let progress = std::thread::spawn(move || progress.follow(heard));
        let parting = session.run()?;
        progress.join().expect("a panic aborts");
        stop_heeding.close();
        let stopped_by = heeding.join().expect("a panic aborts");
        match folder {
            Some(folder) if matches!(parting, Parting::Ended(_)) => folder.retire(),
            Some(folder) if !matches!(parting, Parting::Failed(..)) => folder.release(),
            _ => {}
        }
        match parting {
            Parting::Ended(ending @ Ending { code: 0, .. }) if incomplete.load(Relaxed) => Ok((1, Some(ending))),
            Parting::Ended(ending) => Ok((ending.code, Some(ending))),
            Parting::Left(job) if stopped_by.is_some_and(|signal| cancelling.contains(&signal)) => {
                let cancel = job.map_or("jobs".into(), |job| format!("cancel {job}"));
                bail!("the pool has not confirmed the end of the job; when it answers again, try `holdfast {cancel}`")
            }
            parting => Ok((tell_parting(parting, &pool, stopped_by == Some(MAKE_WAY.as_raw())), None)),
        }
    }
}

fn start_relay(
    task: &Task,
    contact: &LastingContact,
    submitter: Option<MachineId>,
    folder: Option<&JobFolder>,
) -> Sender<Addressed> {
    let ranks = signal_relay::start(contact.clone(), submitter, folder.map(JobFolder::signals));
    if let Task::Restart(_, legacy) = task {
        legacy.signals.iter().flat_map(|it| [-it, *it]).for_each(|signal| _ = ranks.send((signal, None)));
    }
    ranks
}

fn take_signals(owns_pool: bool) -> Result<Signals> {
    let signals = Signals::new(signals_to_heed(owns_pool))?;
    crate::stop_signals::remember()?;
    MAKES_WAY_AT_ONCE.store(false, Relaxed);
    let mut held = crate::stop_signals::take_held().into_iter().filter(is_for_ranks);
    held.try_for_each(|details| signal_hook::low_level::raise(details.si_signo))?;
    Ok(signals)
}

fn spec<'a>(task: &'a Task, pool: &'a Pool) -> Option<&'a JobSpec> {
    match task {
        Task::Submit(spec) | Task::Restart(spec, _) => Some(spec),
        Task::Attach { job, .. } => Some(&pool.jobs.get(job)?.spec),
    }
}

/// Nobody can attach to a local pool, so there the launcher itself takes the user's consent.
fn how_to_go_back() -> String {
    let pid = std::process::id();
    format!("to take every rank back to its saved checkpoint and go on, as under `--go-back`, run `kill -USR2 {pid}`")
}

/// Where a job without records spools its stdout, so that a restart can tell how much of it has been shown.
fn spool_for_restart(task: &Task) -> Option<PathBuf> {
    let (Task::Submit(spec) | Task::Restart(spec, _)) = task else { return None };
    Some(UndoFolder::of(&holdfast_wire::decode(&spec.program)?)?.spool(spec.submitter))
}

/// Says how the job can go on, unless it has ended, and gives the launcher's code.
fn tell_parting(parting: Parting, pool: &str, made_way: bool) -> i32 {
    match parting {
        Parting::Ended(ending) => ending.code,
        Parting::Left(job) if !made_way => {
            let job = job.map_or("JOB".into(), |job| job.to_string());
            say(format!(
                "the job stays in the pool and waits for a launcher; go on with `holdfast attach --pool {pool} {job}`, \
                     or end it with `holdfast cancel --pool {pool} {job}`"
            ));
            TAKEN_OVER
        }
        Parting::Failed(job, reason) => {
            say(format!("{reason}; put that right, and nothing is lost"));
            tell_parting(Parting::Left(job), pool, false)
        }
        Parting::Halted(job, reason) => {
            say(format!(
                "job {job} has halted: {reason}. It stays in the pool until it is cancelled. To take every rank back \
                     to its saved checkpoint and go on, run `holdfast attach --pool {pool} --go-back {job}`"
            ));
            HALTED
        }
        Parting::Unrepeatable(job, reason, may_retry) => {
            let way_on = match may_retry {
                true => format!("To try the replay again, run `holdfast attach --pool {pool} {job}`"),
                false => "No further try is safe, so restart it from an archive or run it again".into(),
            };
            say(format!("job {job} has halted: {reason}. It stays in the pool until it is cancelled. {way_on}"));
            HALTED
        }
        Parting::Forked(id) => {
            say(format!(
                "the output of job {id} so far comes from a history that the pool has not continued, after a rebuilding or \
                 from old disks, so the rest would not fit it. The job and its copies are as they were. Bring back the \
                 machines that have that history, or else `holdfast cancel {id}` and restart it from an archive or run it again"
            ));
            1
        }
        Parting::Outdated => {
            say(
                "the coordinators have gone on without the last news that this launcher had; go on with `holdfast attach`",
            );
            TAKEN_OVER
        }
        Parting::Left(_) | Parting::Superseded(_) => {
            say("another launcher takes over the job");
            TAKEN_OVER
        }
    }
}

/// Stages the program of a new job, and leaves only its summary for the cluster log.
fn stage_task(task: &mut Task, policy: &Policy, pool: &Pool, contact: &Contact) -> Result<OnceLock<Program>> {
    if let Task::Submit(spec) | Task::Restart(spec, ..) = task {
        let mut program: Program = holdfast_wire::decode(&spec.program).context("another version described the job")?;
        let files = match spec.seeded {
            true => archiving::read_files(&program, spec.submitter)?,
            false => staging::gather(&program, policy, spec.submitter)?,
        };
        program.staged = files.iter().map(|(file, _)| file.clone()).collect();
        if !spec.seeded {
            archiving::begin(spec, &program, &files)?;
        }
        staging::stage(&program, files, spec.submitter, pool, contact)?;
        spec.program = holdfast_wire::encode(&program.summary()).into();
        return Ok(program.into());
    }
    Ok(OnceLock::new())
}

/// What the job's scripts and commands need.
fn hooks(description: Description, ranks: Sender<Addressed>) -> (RankCommand, CommandHooks) {
    let description = Arc::new(description);
    let (for_scripts, for_limit) = (description.clone(), description.clone());
    let hooks = CommandHooks {
        changes_of_environment: Box::new(move || description.changes_of_environment()),
        stack_limit: Box::new(move || for_limit.await_program().stack_limit),
        signal_rank: Box::new(move |rank, signal| _ = ranks.send((signal, Some(rank)))),
    };
    (Box::new(move |job, rank| rank_command(for_scripts.program().map_err(std::io::Error::other)?, job, rank)), hooks)
}

/// `EX_UNAVAILABLE`: the job has not ended, and its user must decide how it goes on.
const HALTED: i32 = 69;

/// A code that is not 0 must not become 0 by losing its upper bits.
pub fn exit_code(code: i32) -> ExitCode {
    ExitCode::from(if code != 0 && code as u8 == 0 { 1 } else { code as u8 })
}

/// A local pool ends with its terminal, by default or not at all as `nohup` has it. Any other job goes on.
fn signals_to_heed(owns_pool: bool) -> Vec<i32> {
    [[SIGINT, SIGTERM, if owns_pool { SIGUSR2 } else { SIGHUP }], PASSED_ON].concat()
}

/// Two of those may also be for the launcher itself: its own alarm, and its successor's request.
fn is_for_ranks(details: &libc::siginfo_t) -> bool {
    // SAFETY: a queued signal has a value.
    let makes_way =
        details.si_code == libc::SI_QUEUE && unsafe { details.si_value() }.sival_ptr as usize == FOR_SUCCESSOR;
    PASSED_ON.contains(&details.si_signo)
        && !makes_way
        && (details.si_signo, details.si_code) != (SIGALRM, libc::SI_KERNEL)
}

/// Any other signal only ends the launcher. SIGTERM is what it gets when its computer shuts down.
/// `mpiexec` sets an alarm for its time limit.
fn cancelling_signals(task: &Task, owns_pool: bool, is_detached: bool) -> &'static [i32] {
    match task {
        // No other launcher could take such a job over.
        Task::Submit(spec) | Task::Restart(spec, _) if owns_pool || spec.protect == Protect::None => {
            &[SIGINT, SIGALRM, SIGTERM]
        }
        Task::Submit(_) if !is_detached => &[SIGINT, SIGALRM],
        Task::Restart(_, legacy) if legacy.continues_run => &[SIGINT, SIGALRM],
        _ => &[],
    }
}

/// Returns the signal that has stopped the session, if one has.
fn heed(
    mut signals: Signals,
    session: Remote,
    ranks: &Sender<Addressed>,
    cancelling: &[i32],
    owns_pool: bool,
) -> Option<i32> {
    let mut stopping = None;
    for details in signals.forever() {
        let signal = details.si_signo;
        if is_for_ranks(&details) || signal == SIGHUP {
            ranks.send((signal, None)).expect("the relay outlives its sender");
            continue;
        }
        if signal == SIGUSR2 {
            session.go_back();
            continue;
        }
        let cancelled = cancelling.contains(&signal);
        let code = if signal == MAKE_WAY.as_raw() { TAKEN_OVER } else { 128 + signal };
        if stopping.replace(signal).is_some() {
            std::process::exit(code);
        }
        let session = session.clone();
        std::thread::spawn(move || {
            if cancelled {
                let by = match signal {
                    SIGINT => "Ctrl-C",
                    SIGALRM => "its time limit",
                    _ => "SIGTERM to its launcher",
                };
                session.end(cancellation(signal, by));
                std::thread::sleep(CANCEL_TIME);
            }
            if !owns_pool {
                session.leave();
            }
            std::thread::sleep(CANCEL_TIME);
            std::process::exit(code);
        });
    }
    stopping
}

/// How a job ends that the user has stopped.
pub fn cancellation(signal: i32, by: &str) -> Ending {
    Ending { code: 128 + signal, reason: Some(format!("{CANCELLED} by {by}")) }
}

pub const CANCELLED: &str = "the job was cancelled";
