//! What the agent has asked of its cluster log so far.

use std::sync::Arc;

use crate::Seat;

/// Seats of earlier rosters that a newcomer still asks for the way in.
const FORMER_SEATS_MAX: usize = 15;

/// How this agent comes by its first seat.
#[derive(Clone, Default)]
pub(crate) enum Origin {
    /// The existing seats let it in.
    #[default]
    Invitation,
    /// It begins the cluster log.
    Found { me: Seat, first: u64, history: Arc<[Vec<u8>]> },
    /// It restarts the seat of an earlier incarnation.
    Resume,
}

#[derive(Clone, Default)]
pub(crate) struct Orders {
    pub me: Option<u64>,
    pub roster: Vec<Seat>,
    /// Seats that left the roster, oldest first. They hold the cluster log until the new ones have taken over.
    pub former: Vec<Seat>,
    pub origin: Origin,
    /// This agent founded or resumed the cluster log, and serves although no roster has named it since.
    pub uninvited: bool,
    /// The first index that the agent lacks.
    pub wanted_from: u64,
    /// This many entries are known to have been committed; a shorter log has lost some.
    pub known: u64,
    /// The founder writes the log up to this length. Agents may hear of those entries before the store has them.
    pub seeded: u64,
    /// The entries below this may be dropped.
    pub unwanted_below: u64,
}

impl Orders {
    pub fn set_roster(&mut self, me: u64, seats: Vec<Seat>) {
        let before = std::mem::replace(&mut self.roster, seats);
        self.former.extend(before.into_iter().filter(|seat| !self.roster.contains(seat)));
        self.former.drain(..self.former.len().saturating_sub(FORMER_SEATS_MAX));
        self.me = Some(me);
        if self.my_seat().is_some() {
            self.uninvited = false;
        }
    }

    pub fn my_seat(&self) -> Option<&Seat> {
        self.roster.iter().find(|seat| Some(seat.id) == self.me)
    }

    pub fn wants_seat(&self) -> bool {
        self.uninvited || self.my_seat().is_some()
    }

    /// The entries with which this agent is to begin the log.
    pub fn history(&self) -> Arc<[Vec<u8>]> {
        match &self.origin {
            Origin::Found { history, .. } => history.clone(),
            Origin::Invitation | Origin::Resume => Arc::new([]),
        }
    }
}
