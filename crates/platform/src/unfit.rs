//! The ways in which a machine can fall short of what a job needs.

use std::io;
use std::path::PathBuf;

use crate::{Kind, Level};

/// Why a machine is passed over. Each reads on from "machine m7 is passed over: ".
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what it means")]
pub enum Unfit {
    #[error("its processor has {has}, and the job was started with {needs}")]
    Features { has: Level, needs: Level },
    #[error("its processor is {has}, and the job keeps to {needs}, because of {cause}")]
    OtherProcessor { has: Kind, needs: Kind, cause: String },
    #[error("it has {has} cores, and the job's BLAS was started with {needs} threads")]
    Cores { has: u32, needs: u32 },
    #[error("cannot read {}: {cause}", path.display())]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("cannot find the library {0}")]
    MissingLibrary(String),
    #[error("it is built for Open MPI 2; build it again with Holdfast's or MPICH's mpicc or mpifort")]
    OpenMpi,
    #[error("its {0} is not the one that the job was started with")]
    Differs(String),
}
