use std::collections::BTreeSet;
use std::net::{TcpStream, ToSocketAddrs};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, FromArgMatches};
use holdfast_agent::{Installation, Loader};
use holdfast_platform::Processor;
use holdfast_protocol::cluster::{Member, Pool};
use holdfast_sandbox::{Access, Grants, Policy, Support};
use holdfast_wire::Program;
use indicatif::HumanBytes;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{PidfdFlags, Resource, getpid, getrlimit, pidfd_open};

use crate::confinement;
use crate::console::print;
use crate::contact::{Contact, Sight, TIMEOUT, Token};
use crate::job_options::{JobOptions, MACHINES_TO_SAVE};
use crate::trial::{Trial, Verdict};
use crate::units::count;
use crate::{job_folder, vitals};

/// A rank's own descriptors start at 1000, and an agent has several for each rank.
const DESCRIPTORS_MIN: u64 = 4096;
const DISK_MIN: u64 = 2 << 30;

/// Check this machine, and a pool if one is named
#[derive(clap::Args)]
pub struct Doctor {
    /// Any of the pool's agents
    #[arg(long, env = "HOLDFAST_POOL", value_name = "HOST:PORT,...", value_delimiter = ',')]
    pool: Vec<String>,
    #[command(flatten)]
    token: Token,
    /// Leave out the trial run, which takes some seconds
    #[arg(long)]
    quick: bool,
}

#[derive(Default)]
struct Findings {
    failed: bool,
}

impl Findings {
    fn require(&mut self, subject: &str, finding: Result<String>) {
        self.failed |= finding.is_err();
        Findings::print("FAILED", subject, finding);
    }

    fn advise(&self, subject: &str, finding: Result<String>) {
        Findings::print("warning", subject, finding);
    }

    fn print(otherwise: &str, subject: &str, finding: Result<String>) {
        let (mark, text) = finding.map_or_else(|error| (otherwise, format!("{error:#}")), |text| ("ok", text));
        print(format!("{mark:8}{subject}: {text}"));
    }
}

impl Doctor {
    pub fn run(self) -> Result<ExitCode> {
        let mut findings = Findings::default();
        let Processor { vendor, level, cores, .. } = Processor::here();
        findings.require("processor", Ok(format!("{vendor} with {level}, {}", count(cores as usize, "core"))));
        findings.require("kernel", kernel());
        findings.require("installation", installation());
        findings.advise("Fortran", fortran());
        findings.require("open files", descriptors());
        findings.advise("job records", job_records());
        findings.advise("secret", self.secret());
        findings.advise("confinement", self.confinement());
        if !self.quick {
            findings.require("trial run", trial_run());
        }
        if !self.pool.is_empty() {
            let contact = Contact { addresses: self.pool, secret: self.token.read()? };
            match contact.look() {
                Ok(sight) => examine_pool(&sight, &contact.secret, &mut findings),
                Err(error) => findings.require("pool", Err(error)),
            }
        }
        Ok(if findings.failed { ExitCode::FAILURE } else { ExitCode::SUCCESS })
    }

    fn confinement(&self) -> Result<String> {
        let grants = Grants(vec![(std::env::current_dir()?, Access::Write)]);
        let support = Support::here()?;
        match support.shortfall(&confinement::policy(&grants, self.token.token_file.clone())?, "ranks and commands") {
            Some(shortfall) => bail!(shortfall),
            None => Ok(if support.mounts { "by Landlock and a mount namespace" } else { "by Landlock" }.into()),
        }
    }

    fn secret(&self) -> Result<String> {
        let Some(path) = &self.token.token_file else { return Ok("none, which will do for a local pool".into()) };
        self.token.read()?;
        let name = path.display();
        ensure!(
            path.metadata()?.permissions().mode() & 0o007 == 0,
            "all users can read {name}; try `chmod 600 {name}`"
        );
        Ok(format!("in {name}"))
    }
}

fn installation() -> Result<String> {
    let Installation { etcd, libraries, .. } = Installation::find()?;
    let answer = Command::new(&etcd).arg("--version").output();
    let answer = answer.with_context(|| format!("cannot run {}; copy the installation whole", etcd.display()))?;
    let version = String::from_utf8_lossy(&answer.stdout);
    let version =
        version.lines().next().and_then(|line| line.split(' ').next_back()).context("etcd tells no version")?;
    let folder = libraries.parent().unwrap_or(&libraries).display();
    Ok(format!("Holdfast {} in {folder}, with etcd {version}", env!("CARGO_PKG_VERSION")))
}

/// Distributions add calls to old kernels and sandboxes take them from new ones, so the version decides nothing.
fn kernel() -> Result<String> {
    pidfd_open(getpid(), PidfdFlags::empty())
        .context("there is no pidfd_open; use Linux 5.3 or later, or RHEL 8.4's")?;
    memfd_create("doctor", MemfdFlags::CLOEXEC).context("memfd_create is refused; allow it in the sandbox")?;
    let mut address = 0_usize;
    // SAFETY: the first call writes one pointer. The others change only how later programs start, and change it back.
    let (has_checkpoints, has_personality) = unsafe {
        let before = libc::personality(libc::ADDR_NO_RANDOMIZE as _);
        (
            libc::prctl(libc::PR_GET_TID_ADDRESS, &raw mut address) == 0,
            before >= 0 && libc::personality(before as _) >= 0,
        )
    };
    ensure!(has_checkpoints, "it was built without CONFIG_CHECKPOINT_RESTORE; use your distribution's own");
    ensure!(
        has_personality,
        "ranks cannot be given fixed addresses; allow personality(2), as with `--security-opt seccomp=unconfined`"
    );
    let (major, minor) = holdfast_glibc::version();
    Ok(format!("Linux {}, with glibc {major}.{minor}", rustix::system::uname().release().to_string_lossy()))
}

fn fortran() -> Result<String> {
    let (installation, environment) = (Installation::find()?, std::env::vars_os().collect());
    let bindings = installation.libraries.join("libmpichfort.so.12");
    let loader = Loader::new(Policy::uniform(Access::Read), "/".as_ref());
    let found = installation.inspect(environment, |it| holdfast_platform::libraries(&bindings, it, &loader));
    found.context("install libgfortran (libgfortran5 on Debian and Ubuntu) on every machine")?;
    Ok("its libraries are here".into())
}

fn descriptors() -> Result<String> {
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    ensure!(limit >= DESCRIPTORS_MIN, "at most {limit} are allowed; raise `ulimit -Hn` to {DESCRIPTORS_MIN} or more");
    Ok(format!("up to {limit}"))
}

fn job_records() -> Result<String> {
    let root = job_folder::root()?;
    let existing = root.ancestors().find(|folder| folder.exists()).unwrap_or(&root);
    tempfile::tempfile_in(existing)
        .with_context(|| format!("cannot write in {}; set HOLDFAST_STATE_DIR", existing.display()))?;
    Ok(format!("in {}", root.display()))
}

/// Kernels and sandboxes can forbid a dozen things that a checkpoint needs, so the only sure test is to take one.
fn trial_run() -> Result<String> {
    let ocean = std::env::current_exe()?.with_file_name("ocean");
    let mut words = ["doctor", "-n", "2"].map(Into::into).to_vec();
    words.push(ocean.into_os_string());
    words.extend(["--profile", "small", "--steps", "1500"].map(Into::into));
    let job =
        JobOptions::from_arg_matches(&JobOptions::augment_args(clap::Command::new("")).try_get_matches_from(words)?)?;
    let empty = tempfile::tempdir()?;
    let program = Program { directory: empty.path().into(), ..job.program()? };
    match Trial::new(job, program)?.judge(&[], |_| ())? {
        Verdict::Safe(_) => Ok("the example solver lost its machines, was restored, and gave the same bytes".into()),
        Verdict::Unsafe(why) | Verdict::Unknown(why) => bail!(why),
    }
}

fn examine_pool(sight: &Sight, secret: &[u8], findings: &mut Findings) {
    let mut machines: Vec<_> = sight.pool.members.live.values().collect();
    machines.sort_by_key(|member| member.order());
    findings.require("coordinators", coordinators(sight));
    findings.advise("coordinators' ports", coordinators_ports(&sight.pool));
    findings.require("size", size(&machines));
    findings.advise("zones", zones(&machines, sight.pool.members.share_one_computer()));
    findings.advise("processors", processors(&machines));
    let addresses: Vec<_> = machines.iter().map(|member| &*member.spec.address).collect();
    let mut sound = 0;
    for (member, vitals) in machines.iter().zip(vitals::of_all(&addresses, secret, TIMEOUT)) {
        let (subject, ours) = (format!("machine {}", member.spec.name), env!("CARGO_PKG_VERSION"));
        let problem = match vitals {
            Err(error) => format!("{}: {error}", member.spec.address),
            Ok(vitals) if vitals.version != ours => format!("it has Holdfast {}; install {ours}", vitals.version),
            Ok(vitals) if member.disk_full.any() || vitals.disk_free < DISK_MIN => {
                format!("its disk has only {} free for checkpoints; make room", HumanBytes(vitals.disk_free))
            }
            Ok(_) => {
                sound += 1;
                continue;
            }
        };
        findings.require(&subject, Err(anyhow::anyhow!(problem)));
    }
    findings
        .require("machines", Ok(format!("{sound} of {} answer, with this version and room on disk", machines.len())));
}

fn coordinators(Sight { pool: Pool { members, .. }, in_touch, .. }: &Sight) -> Result<String> {
    ensure!(*in_touch, "no majority can be reached, so jobs are paused; bring machines back, or see docs/operating.md");
    let waiting: Vec<_> =
        members.seats.iter().filter(|seat| !members.live[seat].seated).map(|seat| members.name(*seat)).collect();
    ensure!(
        waiting.is_empty(),
        "no vote yet for {}; if that lasts, open the two ports above the agents'",
        waiting.join(", ")
    );
    Ok(format!("{} with a vote", members.seats.len()))
}

fn coordinators_ports(Pool { members, .. }: &Pool) -> Result<String> {
    for spec in members.seats.iter().map(|seat| &members.live[seat].spec) {
        let mut address = spec.address.to_socket_addrs()?.next().context("an address does not resolve")?;
        address.set_port(address.port().saturating_add(2));
        let reached = TcpStream::connect_timeout(&address, TIMEOUT);
        reached.with_context(|| {
            format!("{address} is closed from here; unless agents use --etcd, it must be open between them")
        })?;
    }
    Ok("open".into())
}

fn size(machines: &[&Member]) -> Result<String> {
    let text = count(machines.len(), "machine");
    ensure!(machines.len() >= MACHINES_TO_SAVE, "with {text} nothing can be saved; start more agents");
    Ok(format!("{text} with {}", count(machines.iter().map(|member| member.spec.slots as usize).sum(), "slot")))
}

fn zones(machines: &[&Member], is_one_computer: bool) -> Result<String> {
    let zones: BTreeSet<_> = machines.iter().map(|member| member.spec.zone.as_deref()).collect();
    ensure!(zones.len() == 1 || !zones.contains(&None), "some machines have none; give every agent a --zone");
    let names = Vec::from_iter(zones.into_iter().map(|zone| zone.unwrap_or("none given"))).join(", ");
    let caveat = "; all machines are on one computer, so only an --archive elsewhere outlives that";
    Ok(names + if is_one_computer { caveat } else { "" })
}

fn processors(machines: &[&Member]) -> Result<String> {
    let decoded = machines.iter().filter_map(|member| holdfast_wire::decode::<Processor>(&member.spec.processor));
    let kinds: BTreeSet<_> = decoded.map(|processor| processor.kind().to_string()).collect();
    let text = kinds.iter().cloned().collect::<Vec<_>>().join(", ");
    ensure!(kinds.len() == 1, "{text}; a job will keep to the commonest kind, unless it has --any-processor");
    Ok(text)
}
