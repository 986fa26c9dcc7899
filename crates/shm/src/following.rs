//! What a follower, or a rank that is followed, shares with its agent (journal/followers.md).

use holdfast_protocol::Lane;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering::SeqCst};

use crate::arena::{Arena, Pressure};
use crate::mail::Port;
use crate::tape::Cursor;

/// A process's part in a live migration.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// None.
    Alone,
    /// Another process repeats what it does.
    Followed,
    /// It is that one, and its journal still grows.
    Following,
    /// Its journal is whole, but it has no epoch yet.
    Finishing,
}

/// A part of the process slot.
#[repr(C, align(64))]
pub struct Following {
    role: AtomicU8,
    /// It has had an effect since the snapshot, or waits to have one.
    pub has_effect: AtomicBool,
    /// The bytes that it has read since then.
    pub read: AtomicU64,
    /// The safe points that it has passed since then in calls that involve no other rank.
    pub idle_points: AtomicU64,
    /// Where a follower is in its journal.
    pub journal: AtomicU64,
    /// The index of its next choice.
    pub index: AtomicU64,
    /// In place of its ticket's `polled`. The agent raises it after it has added the records before it.
    pub polled: AtomicU64,
}

impl Following {
    /// Only the agent may, while the process stands still.
    pub fn begin(&self, role: Role) {
        self.has_effect.store(false, SeqCst);
        [&self.read, &self.idle_points, &self.journal, &self.index, &self.polled]
            .into_iter()
            .for_each(|count| count.store(0, SeqCst));
        self.set_role(role);
    }

    /// What the agent has last said.
    pub fn role(&self) -> Role {
        [Role::Alone, Role::Followed, Role::Following, Role::Finishing][usize::from(self.role.load(SeqCst) % 4)]
    }

    /// Only the agent may.
    pub fn set_role(&self, role: Role) {
        self.role.store(role as u8, SeqCst);
    }

    /// Whether it is a follower.
    pub fn is_mute(&self) -> bool {
        matches!(self.role(), Role::Following | Role::Finishing)
    }

    /// To be asked before whatever reaches the world by another way than a stream, until the answer is yes.
    pub fn admits_effect(&self) -> bool {
        self.has_effect.store(true, SeqCst);
        !self.is_mute()
    }
}

/// The lanes that a rank reads.
const LANES: [Lane; 3] = [Lane::Data, Lane::Ack, Lane::Files];
const HEADER: usize = 12;

impl Cursor {
    /// Adds what has just been read from `port` to a tape of a rank's input.
    pub fn write_input(&mut self, arena: &Arena, port: Port, bytes: &[u8]) {
        let header = [port.peer, port.lane as u32, bytes.len() as u32].map(u32::to_le_bytes);
        self.write(arena, header.as_flattened(), Pressure::Spill);
        self.write(arena, bytes, Pressure::Spill);
        self.publish_unannounced(arena, [&[], &[]]);
    }

    /// Takes the next piece of that, if there is one.
    pub fn read_input(&mut self, arena: &Arena) -> Option<(Port, Vec<u8>)> {
        let (available, mut header) = (self.available(arena).checked_sub(HEADER as u64)?, [[0; 4]; 3]);
        self.read(arena, header.as_flattened_mut());
        let [peer, lane, length] = header.map(u32::from_le_bytes);
        let lane = LANES.into_iter().find(|it| *it as u32 == lane && u64::from(length) <= available);
        arena.require(lane.is_some());
        Some((Port { peer, lane: lane? }, self.read_to_vec(arena, length as usize)))
    }
}
