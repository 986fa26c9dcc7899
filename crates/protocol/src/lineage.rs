//! Which ledger a node follows.
//!
//! One set of coordinators writes one ledger. When an operator rebuilds them, the ledger goes on from what the agents
//! knew, while the old coordinators may turn up with a different continuation. Each set therefore has an *era*, and
//! two nodes with the same view in the same era have the same decrees. Only coordinators that go on from old disks break
//! that rule, which a digest of the decrees shows.

use serde::{Deserialize, Serialize};

use crate::ids::{Era, View};
use crate::pool::Decree;
use crate::provenance::Digest;

/// What another node's decrees are to this one's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kinship {
    /// They agree, and any further ones continue ours.
    Agrees,
    /// It has not heard of our era.
    Outdated,
    /// Its era replaced ours before our last decree, so we know things that do not count.
    Supersedes,
    /// It has other decrees in the same era: coordinators came back with old disks, and went on before anyone who
    /// knew better was heard.
    Contradicts,
    /// It is in another pool.
    Stranger,
}

/// How many decrees a node knows, and where among them each era begins.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    length: View,
    digest: Digest,
    foundings: Vec<(View, Era)>,
}

impl Lineage {
    /// For a history in an earlier format, whose entries have no digest in this one.
    pub fn migrated(length: View, foundings: Vec<(View, Era)>) -> Lineage {
        Lineage { length, foundings, ..Lineage::default() }
    }

    /// Counts one more decree.
    pub fn push(&mut self, decree: &Decree) {
        if let Decree::Found { era, .. } = decree {
            self.foundings.push((self.length, *era));
        }
        self.digest = self.digest.with(self.length, decree);
        self.length += 1;
    }

    /// How many decrees it has counted.
    pub fn length(&self) -> View {
        self.length
    }

    /// As it was before these, its last decrees.
    pub fn before<'a>(&self, last: impl DoubleEndedIterator<Item = &'a Decree>) -> Lineage {
        let mut earlier = self.clone();
        for decree in last.rev().take(self.length as usize) {
            earlier.length -= 1;
            earlier.digest = earlier.digest.without(earlier.length, decree);
        }
        earlier.foundings.retain(|(index, _)| *index < earlier.length);
        earlier
    }

    /// The latest era.
    pub fn era(&self) -> Era {
        self.era_at(self.length)
    }

    /// How many decrees the latest era began with, its founding included.
    pub fn length_at_founding(&self) -> View {
        self.foundings.last().map_or(0, |(index, _)| index + 1)
    }

    /// The era of a node on this line that knows `view` decrees.
    pub fn era_at(&self, view: View) -> Era {
        self.foundings.iter().rfind(|(index, _)| *index < view).map(|(_, era)| *era).unwrap_or_default()
    }

    /// Whether a node with that view may be on this line. It is certain once this node knows as much.
    pub fn admits(&self, era: Era, view: View) -> bool {
        match view <= self.length {
            true => era == self.era_at(view),
            false => self.length == 0 || era.pool == self.era().pool && era >= self.era(),
        }
    }

    /// Whether `other` can be followed from here.
    pub fn kinship(&self, other: &Lineage) -> Kinship {
        let (ours, theirs) = (self.era(), other.era());
        match () {
            () if other.era_at(self.length) == ours => Kinship::Agrees,
            () if other.length > 0 && theirs.pool != ours.pool => Kinship::Stranger,
            () if theirs > ours => Kinship::Supersedes,
            () => Kinship::Outdated,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MachineId;

    fn grown(mut lineage: Lineage, decrees: usize) -> Lineage {
        (0..decrees).for_each(|_| lineage.push(&Decree::Lost(MachineId(1))));
        lineage
    }

    fn founded(mut lineage: Lineage, random: u64) -> Lineage {
        lineage.push(&Decree::Found { era: lineage.era().next(random), founder: Default::default() });
        grown(lineage, 3)
    }

    #[test]
    fn a_rebuilding_continues_what_it_knew_and_supersedes_what_it_did_not() {
        let old = founded(Lineage::default(), 7 << 32);
        let (rebuilt, fork) = (founded(old.clone(), 1), grown(old.clone(), 1));
        assert_eq!(Lineage::default().kinship(&rebuilt), Kinship::Agrees);
        assert_eq!(old.kinship(&rebuilt), Kinship::Agrees);
        assert_eq!(fork.kinship(&rebuilt), Kinship::Supersedes);
        assert!(rebuilt.admits(old.era(), old.length()) && old.admits(rebuilt.era(), rebuilt.length()));
        for fork in [fork, grown(old, 100)] {
            assert_eq!(rebuilt.kinship(&fork), Kinship::Outdated);
            assert!(!rebuilt.admits(fork.era(), fork.length()));
        }
    }

    #[test]
    fn of_two_rebuildings_exactly_one_stands() {
        let old = founded(Lineage::default(), 7 << 32);
        let (one, other) = (founded(grown(old.clone(), 9), 1), founded(old, 2));
        assert_eq!((one.kinship(&other), other.kinship(&one)), (Kinship::Supersedes, Kinship::Outdated));
    }

    #[test]
    fn two_pools_never_mix() {
        let (one, other) = (founded(Lineage::default(), 7 << 32), grown(founded(Lineage::default(), 8 << 32), 5));
        assert_eq!((one.kinship(&other), other.kinship(&one)), (Kinship::Stranger, Kinship::Stranger));
        assert!(!one.admits(other.era(), other.length()) && !other.admits(one.era(), one.length()));
    }
}
