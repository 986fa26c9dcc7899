//! How a job has ended.

use serde::{Deserialize, Serialize};

/// How the reason begins if the user has called a job off.
pub const CANCELLED: &str = "the job was cancelled";

/// How a job ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Ending {
    pub code: i32,
    /// For the user. None if all ranks ended well.
    pub reason: Option<String>,
    /// One that has this has a reason too.
    pub setback: Option<Setback>,
}

/// Why Holdfast has stopped a job that could go on from its archive, or be run again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Setback {
    /// A replay differed, or could not be let go on.
    FailedReplay,
    /// Every sound copy of some rank is gone.
    LostCopies,
    /// A job that has no protection has lost a machine.
    LostMachine,
}

impl Ending {
    /// For any cause but a [`Setback`].
    pub fn new(code: i32, reason: Option<String>) -> Ending {
        Ending { code, reason, setback: None }
    }

    /// A replay cannot go on.
    pub fn failed_replay(reason: String) -> Ending {
        Ending { setback: Some(Setback::FailedReplay), ..Ending::failure(reason) }
    }

    /// No copy of some rank has come back.
    pub fn lost_copies(reason: String) -> Ending {
        Ending { setback: Some(Setback::LostCopies), ..Ending::failure(reason) }
    }

    /// A job without protection has lost these `ranks`.
    pub fn lost_machine(name: &str, ranks: &str) -> Ending {
        let reason = format!("machine {name} was lost with {ranks}, under --protect none");
        Ending { setback: Some(Setback::LostMachine), ..Ending::failure(reason) }
    }

    /// The job cannot go on.
    pub fn failure(reason: String) -> Ending {
        Ending::new(1, Some(reason))
    }

    /// Whether the job may have ended so before its launcher had all of its output. The pool or a `cancel` may end it at any time.
    pub fn may_precede_output(&self) -> bool {
        self.code != 0
    }
}

#[derive(Serialize, Deserialize)]
struct Stored {
    code: i32,
    cause: Cause,
}

/// The first two encode as an `Option`, which is what the cluster logs of earlier formats have.
#[derive(Serialize, Deserialize)]
enum Cause {
    None,
    Other(String),
    FailedReplay(String),
    LostCopies(String),
    LostMachine(String),
}

impl From<Ending> for Stored {
    fn from(Ending { code, reason, setback }: Ending) -> Stored {
        let cause = match setback {
            None => Cause::Other,
            Some(Setback::FailedReplay) => Cause::FailedReplay,
            Some(Setback::LostCopies) => Cause::LostCopies,
            Some(Setback::LostMachine) => Cause::LostMachine,
        };
        Stored { code, cause: reason.map_or(Cause::None, cause) }
    }
}

impl From<Stored> for Ending {
    fn from(Stored { code, cause }: Stored) -> Ending {
        match cause {
            Cause::None => Ending::new(code, None),
            Cause::Other(reason) => Ending::new(code, Some(reason)),
            Cause::FailedReplay(reason) => Ending { code, ..Ending::failed_replay(reason) },
            Cause::LostCopies(reason) => Ending { code, ..Ending::lost_copies(reason) },
            Cause::LostMachine(reason) => Ending { code, reason: Some(reason), setback: Some(Setback::LostMachine) },
        }
    }
}
