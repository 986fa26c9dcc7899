//! The other files of the installation, which are found relative to the running program.

use std::path::PathBuf;

use crate::Error;

#[derive(Clone)]
pub(crate) struct Installation {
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
}
