//! Ordered sets of world ranks.

use std::cell::OnceCell;
use std::rc::Rc;

use rustc_hash::FxHashMap;

use crate::abi;
use crate::handles::{self, Handle, object};

/// The world, its duplicates, and the rows and columns of a grid take no memory however many ranks they have.
#[derive(Clone)]
pub enum Members {
    Strided { first: u32, step: u32, size: u32 },
    Listed(Rc<List>),
}

pub struct List {
    peers: Vec<u32>,
    ranks: OnceCell<FxHashMap<u32, usize>>,
}

impl Members {
    pub fn range(first: u32, size: u32) -> Members {
        Members::Strided { first, step: 1, size }
    }

    pub fn size(&self) -> usize {
        match self {
            Members::Strided { size, .. } => *size as usize,
            Members::Listed(list) => list.peers.len(),
        }
    }

    /// The world rank of a member.
    #[inline]
    pub fn peer(&self, rank: usize) -> u32 {
        match self {
            Members::Strided { first, step, .. } => first + step * rank as u32,
            Members::Listed(list) => list.peers[rank],
        }
    }

    /// The rank here of a world rank.
    #[inline]
    pub fn rank_of(&self, peer: u32) -> Option<usize> {
        match self {
            Members::Strided { first, step, size } => {
                let distance = peer.checked_sub(*first)?;
                (distance % step == 0 && distance / step < *size).then_some((distance / step) as usize)
            }
            Members::Listed(list) => {
                list.ranks.get_or_init(|| list.peers.iter().copied().zip(0..).collect()).get(&peer).copied()
            }
        }
    }

    pub fn contains(&self, peer: u32) -> bool {
        self.rank_of(peer).is_some()
    }

    pub fn peers(&self) -> impl Iterator<Item = u32> {
        (0..self.size()).map(|rank| self.peer(rank))
    }

    pub fn subset(&self, ranks: impl IntoIterator<Item = usize>) -> Members {
        ranks.into_iter().map(|rank| self.peer(rank)).collect()
    }

    /// `MPI_IDENT`, `MPI_SIMILAR` or `MPI_UNEQUAL`.
    pub fn compare(&self, other: &Members) -> i32 {
        if self.peers().eq(other.peers()) {
            abi::IDENT
        } else if self.size() == other.size() && self.peers().all(|peer| other.contains(peer)) {
            abi::SIMILAR
        } else {
            abi::UNEQUAL
        }
    }
}

impl FromIterator<u32> for Members {
    fn from_iter<I: IntoIterator<Item = u32>>(peers: I) -> Members {
        let peers: Vec<u32> = peers.into_iter().collect();
        let step = if let [first, second, ..] = peers[..] { second.saturating_sub(first) } else { 1 };
        if step > 0 && peers.windows(2).all(|pair| pair[0] + step == pair[1]) {
            return Members::Strided { first: peers.first().copied().unwrap_or(0), step, size: peers.len() as u32 };
        }
        Members::Listed(Rc::new(List { peers, ranks: OnceCell::new() }))
    }
}

/// A set that the program has a handle for.
pub struct Group {
    handle: Handle<Group>,
    pub members: Members,
}
object!(Group, null: 0x0800_0000, Group, "group");

pub fn install() {
    handles::predefine(abi::GROUP_EMPTY, |handle| Group { handle, members: Members::range(0, 0) });
}

/// A new handle for the program.
pub fn publish(members: Members) -> i32 {
    if members.size() == 0 {
        abi::GROUP_EMPTY
    } else {
        handles::give(&handles::create(|handle| Group { handle, members }))
    }
}
