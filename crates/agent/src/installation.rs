//! The other files of the installation, which are found relative to the running program.

use holdfast_platform::Environment;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};

use crate::Error;

/// Where the parts of Holdfast are on this machine.
#[derive(Clone)]
pub struct Installation {
    pub libraries: PathBuf,
    pub mpi: PathBuf,
    pub restorer: PathBuf,
    /// Ours if there is one, and otherwise whichever is on the path.
    pub etcd: PathBuf,
}

impl Installation {
    pub fn find() -> Result<Installation, Error> {
        let program = std::env::current_exe()?;
        let bin = program.parent().unwrap_or(&program);
        let libraries = bin.with_file_name("lib");
        let required = |path: PathBuf| if path.exists() { Ok(path) } else { Err(Error::Incomplete(path)) };
        Ok(Installation {
            mpi: required(libraries.join("libmpich.so.12"))?,
            restorer: required(bin.join("holdfast-restore"))?,
            etcd: required(bin.join("etcd")).unwrap_or_else(|_| "etcd".into()),
            libraries,
        })
    }

    /// Makes a program that starts in `environment` use our MPI.
    pub fn add_library(&self, environment: &mut Environment) {
        prepend(environment, "LD_LIBRARY_PATH", &self.libraries);
        prepend(environment, "LD_PRELOAD", &self.mpi);
    }
}

pub(crate) fn prepend(environment: &mut Environment, name: &str, path: &Path) {
    let mut value = OsString::from(path);
    if let Some(old) = environment.get(OsStr::new(name)).filter(|old| !old.is_empty()) {
        value.extend([OsStr::new(":"), old]);
    }
    environment.insert(name.into(), value);
}
