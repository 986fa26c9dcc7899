//! What a node remembers of the ledger: the fold, and only the latest decrees.

use serde::{Deserialize, Serialize};
use std::sync::Arc;

use crate::ids::View;
use crate::lineage::Lineage;
use crate::pool::{Decree, Pool};

/// Every node remembers at least this many decrees, and at most twice as many.
pub const DECREES_KEPT: usize = 2_048;

/// All that a newcomer needs in place of the ledger.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Annals {
    pub pool: Arc<Pool>,
    /// Up to the pool's view.
    pub lineage: Lineage,
    /// The last decrees that the pool has applied.
    pub recent: Vec<Decree>,
}

impl Annals {
    /// The index of the first recent decree.
    pub fn first(&self) -> View {
        self.pool.view - self.recent.len() as View
    }

    /// Applies the next decree.
    pub fn push(&mut self, decree: Decree) {
        Arc::make_mut(&mut self.pool).apply(&decree);
        self.lineage.push(&decree);
        remember(&mut self.recent, decree, DECREES_KEPT);
    }

    /// Whether a node that knows so much should take these annals, having nothing or being too far behind for decrees.
    pub fn overtake(&self, known: &Lineage) -> bool {
        let is_behind = known.length() < self.first() || known.length() == 0 && self.pool.view > 0;
        is_behind && known.kinship(&self.lineage) == crate::Kinship::Agrees
    }
}

pub(crate) fn remember(recent: &mut Vec<Decree>, decree: Decree, kept: usize) {
    if recent.len() >= 2 * kept {
        recent.drain(..recent.len() - kept);
    }
    recent.push(decree);
}
