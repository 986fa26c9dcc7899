//! What a node remembers of the cluster log: the fold, and only the latest log entries.

use serde::{Deserialize, Serialize};
use std::sync::Arc;

use crate::cluster::history::ClusterHistory;
use crate::cluster::{LogEntry, Pool};
use crate::types::ids::View;

/// Every node remembers at least this many log entries, and at most twice as many.
pub const LOG_ENTRIES_KEPT: usize = 2_048;

/// All that a newcomer needs in place of the cluster log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogSnapshot {
    pub pool: Arc<Pool>,
    /// Up to the pool's view.
    pub cluster_history: ClusterHistory,
    /// The last log entries that the pool has applied.
    pub recent: Vec<LogEntry>,
}

impl LogSnapshot {
    /// The index of the first recent log entry.
    pub fn first(&self) -> View {
        self.pool.view - self.recent.len() as View
    }

    /// Applies the next log entry.
    pub fn push(&mut self, log_entry: LogEntry) {
        Arc::make_mut(&mut self.pool).apply(&log_entry);
        self.cluster_history.push(&log_entry);
        remember(&mut self.recent, log_entry, LOG_ENTRIES_KEPT);
    }

    /// Whether a node that knows so much should take these annals, having nothing or being too far behind for log entries.
    pub fn overtake(&self, known: &ClusterHistory) -> bool {
        let is_behind = known.length() < self.first() || known.length() == 0 && self.pool.view > 0;
        is_behind && known.history_relation(&self.cluster_history) == crate::HistoryRelation::Agrees
    }
}

pub(crate) fn remember(recent: &mut Vec<LogEntry>, log_entry: LogEntry, kept: usize) {
    if recent.len() >= 2 * kept {
        recent.drain(..recent.len() - kept);
    }
    recent.push(log_entry);
}
