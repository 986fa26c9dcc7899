//! What an agent tells whoever asks, and what the operator's commands make of the answers.

use serde::{Deserialize, Serialize};
use std::sync::Arc;

use crate::cluster::history::ClusterHistory;
use crate::cluster::log_snapshot::LogSnapshot;
use crate::cluster::{LogEntry, MachineSpec, Pool};
use crate::membership::resumption::Respondent;
use crate::types::ids::{DiskId, Millis, View};

/// One agent's knowledge.
#[derive(Debug, Serialize, Deserialize)]
pub struct Survey {
    /// The machine, and its seat.
    pub respondent: Respondent,
    /// The answers that it has had from seats while there is no majority, with their ages.
    pub relayed: Vec<(Respondent, Millis)>,
    /// By which machines that cannot join find each other.
    pub spec: Arc<MachineSpec>,
    /// Which cluster log it follows, up to the end of `log_entries`.
    pub cluster_history: ClusterHistory,
    /// The index of the first of `log_entries`.
    pub from: View,
    /// Its latest, in order.
    pub log_entries: Vec<LogEntry>,
    /// The fold up to the end of `log_entries`, for an asker that knew nothing or less than `from`.
    pub pool: Option<Arc<Pool>>,
    /// Whether it has had news of a majority of the coordinators in the last seconds.
    pub in_touch: bool,
    /// Whether the pool has admitted it since it started or was given up. If not, it may know only what an old disk had.
    pub has_joined: bool,
    /// Whether it holds a seat that is in touch with a majority, and so speaks for the cluster log.
    pub serving: bool,
    /// The disks of the machines that hold the seats, as far as it knows.
    pub seats: Vec<DiskId>,
    /// How many log entries it would know after a power cut.
    pub stored: View,
    /// What last went wrong with its seat or its search for the pool.
    pub complaint: Option<String>,
}

impl Survey {
    /// None unless the asker was sent the fold.
    pub fn log_snapshot(&self) -> Option<LogSnapshot> {
        let pool = self.pool.clone()?;
        Some(LogSnapshot { cluster_history: self.cluster_history.clone(), pool, recent: self.log_entries.clone() })
    }

    /// Orders agents by how much they know, and then by whether they can say what is wrong.
    pub fn standing(&self) -> (u32, View, bool) {
        (self.cluster_history.era().number, self.cluster_history.length(), self.complaint.is_some())
    }
}

/// An address, and what the agent there has said.
pub type Answer = (String, Survey);

/// The first of these agents founds a pool. The error is one that is in a pool already.
pub fn choose_founder(answers: &[Answer]) -> Result<Option<&Answer>, &Answer> {
    answers.iter().find(|(_, survey)| survey.cluster_history.length() > 0).map_or(Ok(answers.first()), Err)
}

/// The one that knows most rebuilds the coordinators. The error is one that is in touch with a majority of them.
pub fn choose_rebuilder(answers: &[Answer]) -> Result<Option<&Answer>, &Answer> {
    // Ties go by address, so that two of these commands at once pick the same founder.
    let best = answers.iter().max_by_key(|(address, survey)| (survey.standing(), address));
    answers.iter().find(|(_, survey)| survey.in_touch).map_or(Ok(best), Err)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MachineId;

    fn answer(address: &str, known: usize) -> Answer {
        let (log_entries, mut cluster_history) = (vec![LogEntry::Lost(MachineId(1)); known], ClusterHistory::default());
        log_entries.iter().for_each(|log_entry| cluster_history.push(log_entry));
        let (respondent, in_touch, serving) = (Respondent::default(), false, false);
        (
            address.into(),
            Survey {
                respondent,
                cluster_history,
                spec: Arc::default(),
                from: 0,
                log_entries,
                pool: None,
                in_touch,
                serving,
                has_joined: true,
                seats: Vec::new(),
                stored: 0,
                relayed: Vec::new(),
                complaint: None,
            },
        )
    }

    #[test]
    fn one_machine_that_remembers_a_pool_stops_a_founding_and_the_one_that_knows_most_rebuilds() {
        let answers = [answer("a", 0), answer("b", 9), answer("c", 4)];
        assert_eq!(choose_founder(&answers).unwrap_err().0, "b");
        assert_eq!(choose_rebuilder(&answers).unwrap().unwrap().0, "b");
    }
}
