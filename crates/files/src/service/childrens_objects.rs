//! Stops a job before a segment or semaphore that children have left on one machine is sought on another.
//!
//! A child does not know its rank's home. So after a loss or move a name is safe only where the same rank's children have left it.

use serde::{Deserialize, Serialize};

use super::FileService;
use super::objects::ADVICE;
use crate::wire::objects::{Act, Namespace};

/// What a supervisor tells.
#[derive(Serialize, Deserialize)]
pub(super) struct ChildsUse {
    pub name: String,
    pub act: Act,
    pub place: Namespace,
    /// The rank has been lost or moved.
    pub is_restored: bool,
}

/// A rank whose children have used a name that has not been removed since.
#[derive(Serialize, Deserialize)]
struct Parent {
    rank: u32,
    place: Namespace,
    is_restored: bool,
}

impl FileService {
    /// False if the job stops.
    pub(super) fn judge_childs_object(&mut self, rank: u32, used: &ChildsUse) -> bool {
        let &ChildsUse { ref name, act, place, is_restored } = used;
        let key = format!("children's {name}");
        let mut parents: Vec<Parent> = postcard::from_bytes(self.files.claims.users_of(&key)).unwrap_or_default();
        if act == Act::Remove {
            if parents.extract_if(.., |it| it.rank == rank || it.place == place).count() > 0 {
                self.keep_users(&key, &parents);
            }
            return true;
        }
        let own = parents.iter().find(|it| it.rank == rank);
        let doubtful = match own {
            Some(own) => (is_restored && own.place != place).then_some(own),
            None => parents.iter().find(|it| is_restored || it.is_restored),
        };
        if let Some(other) = doubtful {
            self.stop(format!(
                "rank {rank} or its child uses {name}, which after a loss or a move may not be the one that a child of rank {} \
                 has used. {ADVICE}",
                other.rank
            ));
            return false;
        }
        if own.is_none() && act != Act::Look {
            parents.push(Parent { rank, place, is_restored });
            self.keep_users(&key, &parents);
        }
        true
    }
}
