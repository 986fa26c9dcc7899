//! What an origin asks of its target's memory.

use serde::{Deserialize, Serialize};

use crate::buffer::{Buffer, Scratch};
use crate::datatype::{Operand, predefined};
use crate::error::Result;
use crate::reduction::{Predefined, Reduction};

/// The origin's data follow this in its message.
#[derive(Serialize, Deserialize)]
pub struct Operation<'a> {
    pub action: Action,
    pub displacement: isize,
    /// So many items of the layout that is described here.
    pub count: usize,
    #[serde(with = "serde_bytes")]
    pub layout: &'a [u8],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Action {
    Get,
    /// `MPI_NO_OP`: a get that keeps its place among its origin's accumulates.
    Fetch,
    /// A target carries out one operation at a time, so this also serves for an atomic `MPI_REPLACE`.
    Put {
        fetches: bool,
    },
    Accumulate {
        op: Predefined,
        operand: Operand,
        fetches: bool,
    },
    /// The data are the new value and the one to compare with.
    CompareAndSwap,
}

impl Action {
    /// Whether the origin is sent what the target held before.
    pub fn fetches(self) -> bool {
        !matches!(self, Action::Put { fetches: false } | Action::Accumulate { fetches: false, .. })
    }

    pub(super) fn apply(self, target: &Buffer, data: &[u8]) -> Result {
        match self {
            Action::Get | Action::Fetch => {}
            Action::Put { .. } => target.unpack(data),
            Action::Accumulate { op, operand, .. } => {
                let layout = predefined::layout_of(operand);
                let arrived = Scratch::new(data.len() / layout.size, layout);
                let total = Scratch::like(&arrived);
                arrived.unpack(data);
                total.copy_from(target);
                Reduction::predefined(op, Some((operand, 1)))?.combine(&arrived, &total);
                target.copy_from(&total);
            }
            Action::CompareAndSwap => {
                let (new, expected) = data.split_at(data.len() / 2);
                if target.pack() == expected {
                    target.unpack(new);
                }
            }
        }
        Ok(())
    }
}
