//! Where a launcher keeps a job's output, events and diary, for `attach`, `logs` and `report`.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use holdfast_agent::host_name;
use holdfast_protocol::pool::JobSpec;
use holdfast_protocol::{JobId, Lane, MachineId};
use holdfast_sandbox::{Grants, Policy};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, Signal, fcntl_getlk, kill_process};

use crate::confinement;
use crate::contact::Token;

const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);
const HANDOVER_TIME: Duration = Duration::from_secs(15);
/// Asks a launcher to make way for another.
pub const MAKE_WAY: Signal = Signal::USR1;

/// Named for the job's first launcher, since job numbers repeat from pool to pool.
pub struct JobFolder {
    path: PathBuf,
    /// Held by the job's launcher. It names that launcher's computer.
    lock: Option<File>,
}

/// The folder of all jobs' folders.
pub fn root() -> Result<PathBuf> {
    let variable = |name| std::env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    let state = || variable("XDG_STATE_HOME").or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    let root = variable("HOLDFAST_STATE_DIR").or_else(|| Some(state()?.join("holdfast")));
    root.context("there is no home folder for the job's records; set HOLDFAST_STATE_DIR")
}

impl JobFolder {
    fn of(submitter: MachineId) -> Result<JobFolder> {
        Ok(JobFolder { path: root()?.join(format!("{:016x}", submitter.0)), lock: None })
    }

    /// A new job's folder, which this process holds.
    pub fn create(submitter: MachineId) -> Result<JobFolder> {
        forget_old_jobs(&root()?);
        let mut folder = JobFolder::of(submitter)?;
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&folder.path);
        made.with_context(|| {
            format!("cannot make {}; set HOLDFAST_STATE_DIR to a writable folder", folder.path.display())
        })?;
        folder.take_over()?;
        Ok(folder)
    }

    pub fn find(id: JobId, spec: &JobSpec) -> Result<JobFolder> {
        let folder = JobFolder::of(spec.submitter)?;
        ensure!(
            folder.path.is_dir(),
            "there is no {}; job {id} can be followed only as the user, and with the home folder, that launched it",
            folder.path.display()
        );
        Ok(folder)
    }

    /// The folder of a job that has no launcher, if it is here. This process then holds it.
    pub fn of_stopped_job(submitter: MachineId) -> Option<JobFolder> {
        let mut folder =
            JobFolder::of(submitter).ok().filter(|folder| folder.path.is_dir() && !folder.has_launcher())?;
        folder.take_over().ok().map(|()| folder)
    }

    pub fn spool(&self, lane: Lane) -> PathBuf {
        self.path.join(if lane == Lane::Stdout { "stdout" } else { "stderr" })
    }

    pub fn events(&self) -> PathBuf {
        self.path.join("events")
    }

    pub fn diary(&self) -> PathBuf {
        self.path.join("diary")
    }

    /// Keeps what the user has granted the job, for later launchers.
    pub fn record_grants(&self, grants: &Grants) -> Result<()> {
        let path = self.path.join("grants");
        fs::write(&path, holdfast_wire::encode(grants)).with_context(|| format!("cannot write {}", path.display()))
    }

    /// The job's policy, with what it was granted at its launch.
    pub fn policy(&self, token: &Token) -> Result<Policy> {
        let path = self.path.join("grants");
        let grants = fs::read(&path).ok().and_then(|bytes| holdfast_wire::decode(&bytes));
        let grants = grants.with_context(|| format!("cannot read {}", path.display()))?;
        confinement::policy(&grants, token.token_file.iter().chain([&self.path]).cloned())
    }

    /// The lock of the job's launcher, if that is another process and it runs.
    fn holder(&self) -> Option<Flock> {
        fcntl_getlk(File::open(self.path.join("lock")).ok()?, &Flock::from(FlockType::WriteLock)).ok()?
    }

    pub fn has_launcher(&self) -> bool {
        self.holder().is_some()
    }

    /// Becomes the only process that writes here, after the present one has made way.
    pub fn take_over(&mut self) -> Result<()> {
        let path = self.path.join("lock");
        if let Some(holder) = self.holder() {
            let host = fs::read_to_string(&path)?;
            let pid = holder.pid.filter(|_| host == host_name());
            let pid = pid.with_context(|| format!("the job's launcher still runs on {host}; attach there"))?;
            kill_process(pid, MAKE_WAY).ok();
        }
        // Closing any descriptor of the file would release the lock, so this is the last one that is opened.
        let mut lock = File::options().write(true).create(true).truncate(false).open(&path)?;
        let deadline = Instant::now() + HANDOVER_TIME;
        while let Err(error) = fcntl_lock(&lock, FlockOperation::NonBlockingLockExclusive) {
            ensure!(Instant::now() < deadline, "cannot lock {}: {error}; kill the job's old launcher", path.display());
            std::thread::sleep(Duration::from_millis(10));
        }
        lock.set_len(0)?;
        std::io::Write::write_all(&mut lock, host_name().as_bytes())?;
        self.lock = Some(lock);
        Ok(())
    }
}

fn forget_old_jobs(root: &Path) {
    let is_old = |path: &Path| Some(fs::metadata(path).ok()?.modified().ok()?.elapsed().ok()? > KEPT_FOR);
    for entry in fs::read_dir(root).into_iter().flatten().flatten() {
        let folder = JobFolder { path: entry.path(), lock: None };
        let is_ours = entry.file_name().len() == 16 && folder.path.join("lock").exists();
        if is_ours && is_old(&folder.events()) == Some(true) && !folder.has_launcher() {
            fs::remove_dir_all(&folder.path).ok();
        }
    }
}
