//! What an agent tells whoever asks, and what the operator's commands make of the answers.

use serde::{Deserialize, Serialize};
use std::sync::Arc;

use crate::annals::Annals;
use crate::ids::{DiskId, View};
use crate::lineage::Lineage;
use crate::pool::{Decree, MachineSpec, Pool};
use crate::resumption::Respondent;

/// One agent's knowledge.
#[derive(Debug, Serialize, Deserialize)]
pub struct Survey {
    /// The machine, and its seat.
    pub respondent: Respondent,
    /// By which machines that cannot join find each other.
    pub spec: Arc<MachineSpec>,
    /// Which ledger it follows, up to the end of `decrees`.
    pub lineage: Lineage,
    /// The index of the first of `decrees`.
    pub from: View,
    /// Its latest, in order.
    pub decrees: Vec<Decree>,
    /// The fold up to the end of `decrees`, for an asker that knew nothing or less than `from`.
    pub pool: Option<Arc<Pool>>,
    /// Whether it has had news of a majority of the coordinators in the last seconds.
    pub in_touch: bool,
    /// Whether the pool has admitted it since it started or was given up. If not, it may know only what an old disk had.
    pub has_joined: bool,
    /// Whether it holds a seat that is in touch with a majority, and so speaks for the ledger.
    pub serving: bool,
    /// The disks of the machines that hold the seats, as far as it knows.
    pub seats: Vec<DiskId>,
    /// What last went wrong with its seat or its search for the pool.
    pub complaint: Option<String>,
}

impl Survey {
    /// None unless the asker was sent the fold.
    pub fn annals(&self) -> Option<Annals> {
        let pool = self.pool.clone()?;
        Some(Annals { lineage: self.lineage.clone(), pool, recent: self.decrees.clone() })
    }

    /// Orders agents by how much they know, and then by whether they can say what is wrong.
    pub fn standing(&self) -> (u32, View, bool) {
        (self.lineage.era().number, self.lineage.length(), self.complaint.is_some())
    }
}

/// An address, and what the agent there has said.
pub type Answer = (String, Survey);

/// The first of these agents founds a pool. The error is one that is in a pool already.
pub fn choose_founder(answers: &[Answer]) -> Result<Option<&Answer>, &Answer> {
    answers.iter().find(|(_, survey)| survey.lineage.length() > 0).map_or(Ok(answers.first()), Err)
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
        let (decrees, mut lineage) = (vec![Decree::Lost(MachineId(1)); known], Lineage::default());
        decrees.iter().for_each(|decree| lineage.push(decree));
        let (respondent, in_touch, serving) = (Respondent::default(), false, false);
        (
            address.into(),
            Survey {
                respondent,
                lineage,
                spec: Arc::default(),
                from: 0,
                decrees,
                pool: None,
                in_touch,
                serving,
                has_joined: true,
                seats: Vec::new(),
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
