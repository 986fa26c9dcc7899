//! What a job's code may use on this machine.

use holdfast_sandbox::{
    Access, Grants, HIDE_LINKS, OwnFolders, Policy, PrivatePaths, Searches, Support, SystemV, Tmp, folder_of_jobs,
    resolved,
};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::Config;
use crate::installation::Installation;

#[derive(Clone)]
pub(crate) struct Confinement {
    secrets: Vec<PathBuf>,
    /// See [`Config::takes_grants`].
    takes_grants: bool,
    searches: Searches,
    system_v: SystemV,
}

impl Confinement {
    pub fn of(config: &Config) -> Confinement {
        let secrets = config.token_file.iter().chain([&config.data_dir]).cloned().collect();
        Confinement {
            secrets,
            takes_grants: config.takes_grants,
            searches: Searches::default(),
            system_v: SystemV::default(),
        }
    }

    /// For a job for which no home folder has been searched yet.
    pub fn for_new_job(&self) -> Confinement {
        Confinement { searches: Searches::default(), system_v: SystemV::default(), ..self.clone() }
    }

    /// Takes the pool's word for what is private in these home folders, if it takes grants.
    pub fn spare_searches(&self, found: &PrivatePaths) {
        if self.takes_grants {
            self.searches.add(found.clone());
        }
    }

    /// Fails if a job cannot be confined here. So it does if its children would be refused what other machines let them do,
    /// and so give other results.
    pub fn check_grants(&self, installation: &Installation, grants: Grants) -> Result<(), String> {
        let policy = self.policy(installation, grants.clone()).map_err(|error| error.to_string())?;
        Support::here().and_then(|support| support.admit(&policy)).map_err(|error| error.to_string())?;
        match grants.0.iter().find(|(path, access)| !self.takes_grants && policy.access(path) < *access) {
            Some((path, _)) => {
                Err(format!("its agent has --slots 0, and so does not open {} to a job", path.display()))
            }
            None => Ok(()),
        }
    }

    /// The policy of a job for which the pool claims these `grants`.
    pub fn policy(&self, installation: &Installation, mut grants: Grants) -> io::Result<Policy> {
        if !self.takes_grants {
            grants.0.retain(|(_, access)| *access == Access::Hidden);
            grants.0.extend(hidden_by_user()?.into_iter().map(|path| (path, Access::Hidden)));
        }
        let mut policy = installation.policy(&grants, &self.secrets)?.sharing(&self.searches);
        policy.system_v.iter_mut().for_each(|own| *own = self.system_v.clone());
        Ok(policy)
    }
}

/// Under `--tmp rank`, what a rank's children have for temporary folders: the rank's own beside the launcher, and elsewhere
/// new ones in its `private` folder.
pub(crate) fn own_folders(
    program: &holdfast_wire::Program,
    rank: u32,
    private: &Path,
    needed: Vec<PathBuf>,
) -> io::Result<OwnFolders> {
    let (folders, mut places) = (&program.temporary, Vec::new());
    for (index, root) in folders.roots().enumerate().filter(|_| folders.declared == Some(Tmp::Rank)) {
        let shared = folders.of_rank(root, rank);
        let is_shared = is_launchers(&folders.of_job(root), program)
            && std::fs::create_dir(&shared).err().is_none_or(|error| error.kind() == io::ErrorKind::AlreadyExists);
        let place = if is_shared { shared } else { resolved(private).join(format!("temporary/{index}")) };
        std::fs::create_dir_all(&place)?;
        places.push((root, place));
    }
    let needed = needed.iter().map(PathBuf::as_path).chain([private]).map(resolved);
    let (_, app) = program.app_of(rank);
    let named = app.arguments.iter().chain(program.environment.values()).chain(app.variables.values());
    let on_the_way = named.filter(|_| !places.is_empty()).flat_map(|text| Path::new(text).ancestors());
    let made = on_the_way
        .filter(|it| folders.root_of(it).is_some() && it.is_dir() && resolved(it) == *it)
        .map(Path::to_owned)
        .collect();
    Ok(OwnFolders { places, made, lasting: folders.lasting.iter().cloned().chain(needed).collect() })
}

/// Whether the job's launcher has made this temporary `folder`. On any other computer, any user can take its name.
fn is_launchers(folder: &Path, program: &holdfast_wire::Program) -> bool {
    let owns_directory = |user| program.directory.symlink_metadata().is_ok_and(|it| it.uid() == user);
    let is_trusted = |user| user == rustix::process::geteuid().as_raw() || owns_directory(user);
    folder.symlink_metadata().is_ok_and(|it| it.is_dir() && it.mode() & 0o077 == 0 && is_trusted(it.uid()))
}

/// What this agent's user has hidden from jobs as their launcher. A machine that submits a job of its own would leave that out.
fn hidden_by_user() -> io::Result<Vec<PathBuf>> {
    let Some(root) = folder_of_jobs().filter(|root| root.is_dir()) else { return Ok(Vec::new()) };
    let links = Some(root.join(HIDE_LINKS)).filter(|links| links.is_dir()).map(std::fs::read_dir).transpose()?;
    links.into_iter().flatten().map(|link| link?.path().read_link()).chain([Ok(resolved(&root))]).collect()
}
