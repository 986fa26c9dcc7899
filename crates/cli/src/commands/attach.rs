use std::process::{Command, ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use holdfast_launcher::{Legacy, TakeoverError, Task};
use holdfast_protocol::JobId;
use holdfast_protocol::pool::{Job, JobSpec, LauncherState, Pool, Protect};
use holdfast_sandbox::{Access, Grants, Policy};
use holdfast_wire::Program;

use crate::confinement::{self, Confinement};
use crate::console::say;
use crate::contact::{PoolOptions, Sight};
use crate::detach::{self, Foreground, Side};
use crate::job_folder::{JobFolder, Syncing};
use crate::launch::{Launch, Output, Telling, exit_code};

/// How long a standby gives a launcher to answer, once the pool says that it is silent.
const LAST_CHANCE: Duration = Duration::from_secs(1);

/// Become a job's launcher: print the output that no launcher has printed, follow it, and exit with its code
///
/// This works after `run --detach`, after the terminal has closed, after the launcher was killed, and on any computer
/// that has the job's directory. A launcher that still runs makes way. Ctrl-C leaves the job running, with its
/// launcher in the background. To watch only, use `holdfast logs --follow`.
#[derive(clap::Args)]
pub struct Attach {
    #[command(flatten)]
    pool: PoolOptions,
    #[command(flatten)]
    telling: Telling,
    /// Fence a launcher that does not make way or is on another computer, and repeat a command that it was running
    #[arg(long)]
    force: bool,
    /// Wait until the job's launcher falls silent, and then fence it and take over
    #[arg(long)]
    standby: bool,
    /// Become the launcher in the background: print the job's number and return
    #[arg(short, long, conflicts_with = "standby")]
    detach: bool,
    /// Let a job that has halted for lost ranks go on: every rank goes back to its saved checkpoint, this once
    #[arg(long)]
    go_back: bool,
    #[command(flatten)]
    confinement: Confinement,
    /// The job's number or name [default: the latest job]
    job: Option<String>,
}

impl Attach {
    pub fn run(self) -> Result<ExitCode> {
        match self.detach.then(detach::split).transpose()? {
            Some(Side::Foreground(code)) => Ok(code),
            Some(Side::Background(foreground)) => self.launch(Some(foreground)).map(exit_code),
            None => self.launch(None).map(exit_code),
        }
    }

    fn launch(self, foreground: Option<Foreground>) -> Result<i32> {
        let contact = self.pool.contact()?;
        let mut sight = contact.look()?;
        let (id, job) = sight.job(self.job.as_deref())?;
        let cannot = || format!("cannot attach to job {id}");
        ensure!(
            job.ending.is_some() || job.spec.protect != Protect::None,
            "{}: under --protect none ranks keep no output for a second launcher; try `holdfast logs --follow {id}`",
            cannot()
        );
        let progress = self.telling.progress()?;
        let mut folder = match JobFolder::find(id, &job.spec) {
            Err(missing) if job.ending.is_none() => self.folder_afresh(job, missing).with_context(cannot)?,
            found => found?,
        };
        let mut policy = None;
        if job.ending.is_none() {
            policy = Some(self.policy(&mut folder, &job.spec).with_context(cannot)?);
            if let Some(doubt) = folder.doubt_of_durability() {
                ensure!(self.force, "{}: {doubt}. To go on all the same, pass --force", cannot());
                say(doubt);
            }
        }
        if self.standby
            && let Some(code) = stand_by(&mut sight, id)
        {
            return Ok(code);
        }
        folder.take_over(self.force || self.standby).with_context(cannot)?;
        let diary = folder.diary();
        let output = Output::spooled(folder, !self.detach)?;
        sight.refresh()?;
        let (_, job) = sight.job(Some(&id.to_string()))?;
        if let Some(ending) = &job.ending {
            ending.reason.iter().for_each(say);
            output.retire();
            return Ok(ending.code);
        }
        let mut legacy = match (Legacy::read(&diary, self.force), &job.idle_files) {
            (Ok(legacy), Some(idle)) if legacy.is_older_than(idle) => Legacy::of_pool(idle),
            (Err(TakeoverError::Unreadable(..)), Some(idle)) if !diary.exists() => Legacy::of_pool(idle),
            (read, _) => read.with_context(cannot)?,
        };
        output.published.iter().for_each(|&(stream, offset)| legacy.set_published(stream, offset));
        let task = Task::Attach { job: id, legacy, go_back: self.go_back };
        let policy = policy.context("the pool has gone back on the job's end; try again")?;
        let launch = Launch { contact, annals: sight.annals(), task, policy, output, progress };
        match foreground {
            Some(foreground) => {
                foreground.release(id.0)?;
                launch.run()
            }
            None => launch.run_until_interrupted(self.detached_command(id)?),
        }
    }

    /// This command with `--detach`, and without the consents that were given for this once.
    fn detached_command(&self, job: JobId) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["attach", "--detach", "--pool", &self.pool.pool.join(","), &job.to_string()]);
        let files = [("--token-file", &self.pool.token.token_file), ("--events", &self.telling.events)];
        let files = files.into_iter().filter_map(|(option, path)| Some((option, path.as_ref()?)));
        for (option, path) in files.chain(self.confinement.options()) {
            command.arg(option).arg(path);
        }
        command.stdout(Stdio::null());
        Ok(command)
    }

    /// For a job whose records are not here, and which can do with what the pool has.
    fn folder_afresh(&self, job: &Job, missing: anyhow::Error) -> Result<JobFolder> {
        ensure!(
            job.idle_files.is_some(),
            "its ranks have files open, or have used some since their last checkpoints, and the records of that lie with \
             the files; but {missing}"
        );
        ensure!(self.force || self.standby, "{missing}. To go on with what the pool has, pass --force");
        // Nothing here shows that the directory is the job's, and the pool is not trusted with that.
        let Program { directory, .. } =
            holdfast_wire::decode(&job.spec.program).context("another version has launched it")?;
        ensure!(
            std::env::current_dir().is_ok_and(|here| here == directory),
            "its records are not here; to go on without them, attach from its directory, {}",
            directory.display()
        );
        say("the job's records are not here, so it goes on from what the pool says was printed; a line that the last \
             launcher printed as it was lost may be repeated, and `holdfast logs` begins here");
        JobFolder::make(&job.spec, Syncing::Auto)
    }

    /// Without this user's own record of the launch, the job gets its directory, in which its records have been found.
    /// The rest of what the pool says may be forged, so it counts only if the user repeats it.
    fn policy(&self, folder: &mut JobFolder, spec: &JobSpec) -> Result<Policy> {
        let given = self.confinement.grants()?.0;
        if let Some(Grants(recorded)) = folder.grants() {
            return folder.policy(&Grants([recorded, given].concat()), &self.pool.token);
        }
        let program: Program = holdfast_wire::decode(&spec.program).context("another version has launched it")?;
        let claimed = program.all_grants().0;
        let hidden = claimed.iter().filter(|(_, access)| *access == Access::Hidden).cloned();
        let own = hidden.chain(confinement::grants_of_this_computer()).chain([(program.directory, Access::Write)]);
        let policy = folder.policy(&Grants(own.chain(given).collect()), &self.pool.token)?;
        let lacking = claimed.iter().filter(|(path, access)| policy.access(path) < *access && path.exists());
        let option = |access| if access == Access::Write { "--allow-write" } else { "--allow-read" };
        let options: Vec<_> = lacking.map(|(path, access)| format!("{} {}", option(*access), path.display())).collect();
        if !options.is_empty() {
            let lack = format!("the pool says that the job may use more; if so, pass `{}`", options.join(" "));
            // What it may read is mostly software that was on the first launcher's path.
            ensure!(
                self.force || !options.iter().any(|it| it.starts_with(option(Access::Write))),
                "{lack}, or else --force"
            );
            say(lack);
        }
        Ok(policy)
    }
}

/// Returns when the job has no launcher, or else its code once it has ended under another.
fn stand_by(sight: &mut Sight, id: JobId) -> Option<i32> {
    let is_silent = |pool: &Pool| pool.jobs.get(&id).is_some_and(|job| job.launcher_state != LauncherState::Heard);
    say(format!("standing by for the launcher of job {id}"));
    loop {
        let was_silent = sight.in_touch && is_silent(&sight.pool);
        std::thread::sleep(if was_silent { LAST_CHANCE } else { LAST_CHANCE / 4 });
        // A pool that cannot be reached may come back.
        let is_current = sight.refresh().is_ok() && sight.in_touch;
        match sight.pool.jobs.get(&id).map(|job| &job.ending) {
            Some(None) if was_silent && is_current && is_silent(&sight.pool) => return None,
            Some(None) => {}
            ending => return Some(ending.and_then(Option::as_ref).map_or(1, |ending| ending.code)),
        }
    }
}
