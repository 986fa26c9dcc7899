//! What a command inherits from its rank, besides its directory, variables and input.

use serde::{Deserialize, Serialize};

use super::Handle;

/// The number of a resource, with its soft and hard limit.
pub type Limit = (u32, [u64; 2]);

/// See the module.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CommandSetup {
    /// Those that the program or its script has changed. A later one replaces an earlier one.
    pub limits: Vec<Limit>,
    /// Its stdout and stderr lead to one place, so they must keep their order. Both come back as its stderr.
    pub joins_output: bool,
    /// Where those two lead.
    pub outlets: [Outlet; 2],
    /// The script's pipes, each by its number in the rank and in the stand-in.
    pub pipes: Vec<(i32, i32)>,
}

/// What a rank has in place of its stdout or stderr.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Outlet {
    /// That very stream, or something that the launcher cannot write to.
    #[default]
    Own,
    /// The job's stdout.
    Stdout,
    /// The job's stderr.
    Stderr,
    /// `/dev/null`.
    Null,
    /// One of the job's files.
    File(Handle),
}
