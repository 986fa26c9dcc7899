//! Confining a process between its `fork` and its `exec`, with whichever means this machine has.

use std::ffi::CString;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities, set_no_new_privs};

use crate::mounts::Mounts;
use crate::policy::{Access, Policy};
use crate::ruleset;

/// What the kernel lets this user confine a process with.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Support {
    /// A mount namespace, which needs Linux 5.12, and for all but root that user namespaces are allowed.
    pub mounts: bool,
    /// Landlock, which needs Linux 5.13.
    pub landlock: bool,
}

impl Support {
    /// Found by trying, once.
    pub fn here() -> Support {
        static FOUND: LazyLock<Support> = LazyLock::new(|| {
            let mut policy = Policy::uniform(Access::Read);
            policy.restrict("/proc/sys".as_ref(), Access::Hidden);
            let with = |support| Sandbox::with(support, &policy, "/".as_ref());
            let landlock = with(Support { mounts: false, landlock: true }).is_ok_and(|it| it.ruleset.is_some());
            let mut trial = Command::new("/bin/sh");
            trial.args(["-c", ":"]).env_clear().stdin(Stdio::null());
            let tried = with(Support { mounts: true, landlock }).and_then(|it| it.confine(&mut trial).status());
            Support { mounts: tried.is_ok_and(|status| status.success()), landlock }
        });
        *FOUND
    }

    /// What the kernel cannot enforce of `policy` on `them`, for the user. None if it is all enforced.
    pub fn shortfall(self, policy: &Policy, them: &str) -> Option<String> {
        const ADVICE: &str = "allow unprivileged user namespaces on Linux 5.12 or later";
        match self {
            Support { mounts: true, landlock: true } => None,
            Support { mounts: true, landlock: false } => Some(format!(
                "this kernel has no Landlock. Files are confined, but {them} can signal this user's processes and \
                 connect to their sockets; Linux 6.12 or later, with Landlock enabled, prevents that"
            )),
            Support { mounts: false, landlock: true } => {
                let exposed = policy.private_in_writable().into_iter().filter(|path| !is_the_kernels(path));
                let exposed: Vec<_> = exposed.take(5).map(|path| path.display().to_string()).collect();
                (!exposed.is_empty()).then(|| {
                    format!(
                        "no mount namespace can be made here, so what lies in a writable folder cannot be hidden \
                         from {them}: {}. Move it elsewhere, or {ADVICE}",
                        exposed.join(", ")
                    )
                })
            }
            Support { mounts: false, landlock: false } => Some(format!(
                "this kernel offers neither Landlock nor a mount namespace, so {them} are not confined, and can read \
                 and write all that this user can, the pool's secret included. Enable Landlock, or {ADVICE}"
            )),
        }
    }
}

fn is_the_kernels(path: &Path) -> bool {
    path.parent().is_some_and(|folder| folder == Path::new("/dev") || folder == Path::new("/proc"))
}

/// A policy, made ready for one process.
pub struct Sandbox {
    mounts: Option<Mounts>,
    ruleset: Option<OwnedFd>,
    folder: CString,
}

impl Sandbox {
    /// For a process that is to start in `folder`.
    pub fn new(policy: &Policy, folder: &Path) -> io::Result<Sandbox> {
        Sandbox::with(Support::here(), policy, folder)
    }

    /// Likewise, with only these means.
    pub fn with(support: Support, policy: &Policy, folder: &Path) -> io::Result<Sandbox> {
        let rules = policy.existing_rules();
        Ok(Sandbox {
            mounts: support.mounts.then(|| Mounts::plan(&rules)),
            ruleset: if support.landlock { ruleset::build(&rules, support.mounts)? } else { None },
            folder: CString::new(folder.as_os_str().as_bytes())?,
        })
    }

    /// Confines this process, which must have one thread. Only makes system calls, so it may follow a `vfork`.
    pub fn enter(&mut self) -> io::Result<()> {
        self.mounts.iter_mut().try_for_each(Mounts::enter)?;
        // The old working directory is on a mount that nothing covers.
        rustix::process::chdir(&self.folder)?;
        // Root's jobs may still use other users' files, but cannot take the mounts apart.
        let harmless = CapabilitySet::CHOWN
            | CapabilitySet::DAC_OVERRIDE
            | CapabilitySet::FOWNER
            | CapabilitySet::IPC_LOCK
            | CapabilitySet::SYS_NICE;
        let kept = capabilities(None)?.effective & harmless;
        // Root's `exec` would otherwise ask for the others back. That is refused, but turns random addresses on again.
        for dropped in (0..64).map(|bit| CapabilitySet::from_bits_retain(1 << bit)).filter(|it| !kept.contains(*it)) {
            let _ = rustix::thread::remove_capability_from_bounding_set(dropped);
        }
        set_capabilities(
            None,
            CapabilitySets { effective: kept, permitted: kept, inheritable: CapabilitySet::empty() },
        )?;
        set_no_new_privs(true)?;
        self.ruleset.iter().try_for_each(ruleset::enter)
    }

    /// Has `command` start in the sandbox, as the leader of a session, so that the user's terminal is not its own.
    pub fn confine(mut self, command: &mut Command) -> &mut Command {
        // SAFETY: the closure only makes system calls, and neither allocates nor locks.
        unsafe { command.pre_exec(move || rustix::process::setsid().map_err(Into::into).and_then(|_| self.enter())) }
    }
}
