//! Where a launcher keeps a job's output, events and diary, for `attach`, `logs` and `report`.
//!
//! While the job runs they lie in its own directory, so that they outlive the launcher's computer exactly if its files
//! do. When it ends they move to the user's folder of jobs, which meanwhile has a link to them.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use holdfast_agent::host_name;
use holdfast_launcher::fence::{FENCING_TIME, Marker};
use holdfast_launcher::{DiaryPlace, records};
use holdfast_protocol::pool::{JobSpec, Protect};
use holdfast_protocol::{JobId, Lane, MachineId};
use holdfast_sandbox::{Access, Grants, OWN_PREFIX, Policy};
use holdfast_wire::{Program, decode, encode};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;
use rustix::process::{Flock, FlockType, Signal, fcntl_getlk, kill_process};
use serde::{Deserialize, Serialize};

use crate::confinement;
use crate::console::say;
use crate::contact::Token;

const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);
/// How long a launcher is given to make way; and before it is fenced, if that is allowed.
const HANDOVER_TIME: Duration = Duration::from_secs(15);
const COURTESY: Duration = Duration::from_secs(1);
/// Asks a launcher to make way for another.
pub const MAKE_WAY: Signal = Signal::USR1;
/// What is worth keeping of an ended job. The diary is not, and holds what the ranks have read and a script's environment.
const KEPT: [&str; 5] = ["stdout", "stdout.shown", "stderr", "stderr.shown", "events"];
/// By `statfs`: NFS, SMB (three kinds), Lustre, GPFS, BeeGFS, Ceph, PanFS, Weka, AFS, GFS2, OCFS2, 9P and FUSE.
const NETWORKED: [u32; 15] = [
    0x6969, 0x517b, 0xff534d42, 0xfe534d42, 0x0bd00bd0, 0x47504653, 0x19830326, 0x00c36400, 0xaad7aaea, 0x18031977,
    0x5346414f, 0x01161970, 0x7461636f, 0x01021997, 0x65735546,
];

/// Whether each step of a job's files and output is made durable before the ranks may forget it.
#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub enum Syncing {
    /// If the job's directory is on a network file system
    #[default]
    Auto,
    /// Also on a local disk, which may come back after a power cut or be moved to another computer
    Always,
    /// The job then outlives its launcher's process, but not its computer
    Never,
}

/// Who last held a folder.
#[derive(Serialize, Deserialize)]
struct Holder {
    host: String,
    boot_id: Vec<u8>,
}

/// Named for the job's first launcher, since job numbers repeat from pool to pool.
pub struct JobFolder {
    /// In the user's folder of jobs, which no job can reach. It need not exist on this computer.
    home: PathBuf,
    /// In the job's directory. It need not exist either.
    live: PathBuf,
    /// Held by the job's launcher. It names the [`Holder`].
    lock: Option<File>,
    /// The folders that the job may write in.
    writable: Vec<PathBuf>,
    is_new: bool,
}

/// The folder of all jobs' folders.
pub fn root() -> Result<PathBuf> {
    let variable = |name| std::env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    let state = || variable("XDG_STATE_HOME").or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    let root = variable("HOLDFAST_STATE_DIR").or_else(|| Some(state()?.join("holdfast")));
    root.context("there is no home folder for the job's records; set HOLDFAST_STATE_DIR")
}

fn make_private(folder: &Path) -> std::io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

impl JobFolder {
    fn at(home: PathBuf) -> JobFolder {
        JobFolder {
            live: fs::read_link(home.join("live")).unwrap_or(home.clone()),
            home,
            lock: None,
            writable: Vec::new(),
            is_new: false,
        }
    }

    fn of(spec: &JobSpec) -> Result<JobFolder> {
        JobFolder::named(spec.submitter, decode::<Program>(&spec.program).map(|program| program.directory).as_deref())
    }

    fn named(submitter: MachineId, directory: Option<&Path>) -> Result<JobFolder> {
        let name = format!("{:016x}", submitter.0);
        let mut folder = JobFolder::at(root()?.join(&name));
        if let Some(directory) = directory.filter(|_| !folder.home.is_dir()) {
            folder.live = directory.join(format!("{OWN_PREFIX}{name}"));
        }
        Ok(folder)
    }

    /// Where the records are now.
    fn path(&self) -> &Path {
        let is_ours = |found: fs::Metadata| found.is_dir() && found.uid() == rustix::process::geteuid().as_raw();
        let is_live = self.live.symlink_metadata().is_ok_and(is_ours) && self.live.join("lock").exists();
        if is_live { &self.live } else { &self.home }
    }

    /// A new job's folder, which this process holds. Keeps what the user has granted the job, for later launchers.
    pub fn create(spec: &JobSpec, grants: &Grants, syncing: Syncing) -> Result<JobFolder> {
        forget_old_jobs(&root()?);
        let mut folder = JobFolder::make(spec, syncing)?;
        folder.is_new = true;
        fs::write(folder.home.join("grants"), encode(grants))
            .with_context(|| format!("cannot write in {}", folder.home.display()))?;
        folder.take_over(false)?;
        Ok(folder)
    }

    /// An empty one.
    pub fn make(spec: &JobSpec, syncing: Syncing) -> Result<JobFolder> {
        let folder = JobFolder::of(spec)?;
        make_private(&folder.home).with_context(|| {
            format!("cannot make {}; set HOLDFAST_STATE_DIR to a writable folder", folder.home.display())
        })?;
        // An unprotected job has no second launcher.
        let make_live = || make_private(&folder.live).and_then(|()| File::create(folder.live.join("lock")));
        if spec.protect != Protect::None
            && let Err(error) = make_live().and_then(|_| folder.link_home())
        {
            fs::remove_dir_all(&folder.live).ok();
            say(format!(
                "cannot make {}: {error}; while the job uses files, a launcher can take it over only where it finds {}",
                folder.live.display(),
                folder.home.display()
            ));
        }
        let is_networked = || rustix::fs::statfs(folder.path()).is_ok_and(|it| NETWORKED.contains(&(it.f_type as u32)));
        let syncs = syncing == Syncing::Always || syncing == Syncing::Auto && is_networked();
        if spec.protect != Protect::None && syncs {
            File::create(folder.path().join("synced"))?;
        }
        Ok(folder)
    }

    fn link_home(&self) -> std::io::Result<()> {
        fs::remove_file(self.home.join("live")).ok();
        make_private(&self.home).and_then(|()| std::os::unix::fs::symlink(&self.live, self.home.join("live")))
    }

    pub fn find(id: JobId, spec: &JobSpec) -> Result<JobFolder> {
        let folder = JobFolder::of(spec)?;
        ensure!(
            folder.path().join("lock").exists(),
            "there are records in neither {} nor {}; job {id} can be followed only by the user who launched it, where its directory \
             is at the same path, and after its end with the home folder of its last launcher",
            folder.live.display(),
            folder.home.display()
        );
        Ok(folder)
    }

    /// The folder of a job that has no launcher, or whose launcher is to be fenced, if it is here. This process then holds it.
    pub fn of_stopped_job(submitter: MachineId, directory: &Path, fence: bool) -> Option<JobFolder> {
        let mut folder = JobFolder::named(submitter, Some(directory)).ok()?;
        (folder.path().is_dir() && (fence || !folder.has_launcher()) && folder.take_lock(fence).is_ok())
            .then_some(folder)
    }

    pub fn spool(&self, lane: Lane) -> PathBuf {
        self.path().join(if lane == Lane::Stdout { "stdout" } else { "stderr" })
    }

    pub fn events(&self) -> PathBuf {
        self.path().join("events")
    }

    pub fn diary(&self) -> PathBuf {
        self.path().join("diary")
    }

    pub fn is_synced(&self) -> bool {
        self.path().join("synced").exists()
    }

    pub fn diary_place(&self) -> DiaryPlace {
        let folders = [self.path()].into_iter().chain(self.writable.iter().map(PathBuf::as_path));
        let mut synced: Vec<_> = folders.filter(|_| self.is_synced()).flat_map(File::open).collect();
        let device = |folder: &File| folder.metadata().map_or(0, |it| it.dev());
        synced.sort_by_key(device);
        synced.dedup_by_key(|folder| device(folder));
        DiaryPlace { path: self.diary(), synced }
    }

    /// What the job was granted at its launch, if this user's own records say.
    pub fn grants(&self) -> Option<Grants> {
        decode(&fs::read(self.home.join("grants")).ok()?)
    }

    /// The policy of the job, which is kept from these records.
    pub fn policy(&mut self, grants: &Grants, token: &Token) -> Result<Policy> {
        let temporary = holdfast_sandbox::resolved(&std::env::temp_dir());
        let writable = grants.0.iter().filter(|(path, access)| *access == Access::Write && *path != temporary);
        self.writable = writable.map(|(path, _)| path.clone()).collect();
        confinement::policy(grants, token.token_file.iter().chain([&self.home, &self.live]).cloned())
    }

    /// The lock of the job's launcher, if that is another process and it runs.
    fn held_lock(&self) -> Option<Flock> {
        fcntl_getlk(File::open(self.path().join("lock")).ok()?, &Flock::from(FlockType::WriteLock)).ok()?
    }

    pub fn has_launcher(&self) -> bool {
        self.held_lock().is_some()
    }

    /// The last launcher, unless it has left in good order.
    fn last_holder(&self) -> Option<Holder> {
        decode(&fs::read(self.path().join("lock")).ok()?)
    }

    /// What to tell the user if the last launcher's computer may have lost writes that the ranks have forgotten.
    pub fn doubt_of_durability(&self) -> Option<String> {
        let last = self.last_holder().filter(|last| last.boot_id != holdfast_files::boot_id() && !self.is_synced())?;
        Some(format!(
            "the job's launcher on {} did not sync its files, so if that computer has lost power, their last writes are \
             lost too; a job that is run with `--sync-files always` loses none",
            last.host
        ))
    }

    /// Becomes the only process that writes the job's files and records. A launcher on this computer is asked to make
    /// way. With `fence`, one that does not, or is elsewhere, is fenced.
    pub fn take_over(&mut self, fence: bool) -> Result<()> {
        self.take_lock(fence)?.heed()?;
        if self.path() == self.live && !self.home.exists() {
            self.link_home().ok();
        }
        Ok(())
    }

    fn take_lock(&mut self, fence: bool) -> Result<Marker> {
        let last = self.last_holder();
        let is_here = last.as_ref().is_none_or(|it| it.host == host_name() && it.boot_id == holdfast_files::boot_id());
        let mut patience = if fence { COURTESY } else { HANDOVER_TIME };
        match self.held_lock().map(|lock| lock.pid.filter(|_| is_here)) {
            Some(Some(pid)) => _ = kill_process(pid, MAKE_WAY),
            Some(None) if fence => patience = Duration::ZERO,
            Some(None) => {
                let host = last.map_or("another computer".into(), |last| last.host);
                bail!("the job's launcher on {host} may still run; attach there, or pass --force to fence it")
            }
            None => {}
        }
        let deadline = Instant::now() + patience;
        // Closing any descriptor of the file would release the lock, so this is the last one that is opened.
        let open = |path: &Path| records::open(&path.join("lock"), File::options().write(true).create(true));
        let (mut lock, is_locked) = loop {
            let lock = open(self.path())?;
            match fcntl_lock(&lock, FlockOperation::NonBlockingLockExclusive) {
                Err(Errno::AGAIN | Errno::ACCESS) if Instant::now() < deadline => std::thread::sleep(COURTESY / 100),
                Err(Errno::AGAIN | Errno::ACCESS) if !fence => {
                    bail!("its launcher does not make way; pass --force to fence it")
                }
                // A file system may have no locks, and the fence needs none.
                locked => break (lock, locked.is_ok()),
            }
        };
        let folder = self.path().to_owned();
        let marker = Marker::take(&folder).context("another launcher is taking the job over")?;
        if !is_locked {
            let fresh = folder.join("lock.new");
            lock = records::open(&fresh, File::options().write(true).create(true))?;
            fcntl_lock(&lock, FlockOperation::NonBlockingLockExclusive).ok();
            fs::rename(fresh, folder.join("lock"))?;
        }
        // A full disk must pause the job, and not refuse it.
        let holder = encode(&Holder { host: host_name(), boot_id: holdfast_files::boot_id() });
        lock.write_all(&holder).and_then(|()| lock.set_len(holder.len() as u64)).ok();
        self.lock = Some(lock);
        if !is_locked || !is_here {
            std::thread::sleep(FENCING_TIME);
        }
        Ok(marker)
    }

    /// This launcher leaves in good order, with all of its writes in the file system.
    pub fn release(self) {
        self.lock.as_ref().inspect(|lock| _ = lock.set_len(0));
    }

    /// The job has ended, so its directory is left with its own files alone. If the records cannot move, they stay.
    pub fn retire(&self) {
        let (_guard, from) = (holdfast_launcher::fence::Guard::enter(), self.path());
        ["diary", "replies"].iter().for_each(|name| _ = fs::remove_file(from.join(name)));
        let keep = |name: &&str| {
            let (from, to) = (from.join(name), self.home.join(name));
            fs::remove_file(&to).ok();
            !from.is_file() || fs::hard_link(&from, &to).or_else(|_| fs::copy(&from, &to).map(drop)).is_ok()
        };
        let is_moved = || make_private(&self.home).is_ok() && KEPT.iter().all(keep);
        if from == self.live && from != self.home && is_moved() && File::create(self.home.join("lock")).is_ok() {
            fs::remove_file(from.join("lock")).and_then(|()| fs::remove_dir_all(from)).ok();
        }
    }

    /// Retires the folder of a job that has ended, unless a launcher is there to do that.
    pub fn retire_if_abandoned(spec: &JobSpec) {
        let abandoned = JobFolder::of(spec).ok().filter(|folder| folder.path().is_dir() && !folder.has_launcher());
        abandoned.into_iter().for_each(|mut folder| _ = folder.take_lock(false).map(|_| folder.retire()));
    }
}

impl Drop for JobFolder {
    /// A launch that has failed leaves nothing in the job's directory.
    fn drop(&mut self) {
        if self.is_new && self.path() != self.home && !self.diary().exists() && !self.events().exists() {
            fs::remove_dir_all(&self.live).and_then(|()| fs::remove_dir_all(&self.home)).ok();
        }
    }
}

fn forget_old_jobs(root: &Path) {
    let is_old = |path: &Path| Some(fs::metadata(path).ok()?.modified().ok()?.elapsed().ok()? > KEPT_FOR);
    for entry in fs::read_dir(root).into_iter().flatten().flatten() {
        let folder = JobFolder::at(entry.path());
        let is_ours = entry.file_name().len() == 16 && folder.path().join("lock").exists();
        if is_ours && is_old(&folder.events()) == Some(true) && !folder.has_launcher() {
            fs::remove_dir_all(&folder.home).ok();
        }
    }
}
