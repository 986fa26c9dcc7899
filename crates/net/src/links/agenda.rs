//! The links that have something to do, and when, so that the others cost no work and no wake-up.

use std::time::Instant;

use super::link::{Link, Node};

pub(super) struct Agenda {
    /// For the next flush, and for ticks.
    pub dirty: Vec<u64>,
    pub watched: Vec<u64>,
    /// No tick comes sooner.
    pub next_tick: Instant,
    /// No watched link has work for a tick before this. Each tick works it out afresh.
    pub due: Option<Instant>,
}

impl Agenda {
    pub fn new() -> Self {
        Self { dirty: Vec::new(), watched: Vec::new(), next_tick: Instant::now(), due: None }
    }

    pub fn update(&mut self, node: &Node, peer: u64, link: &mut Link) {
        if !link.dirty && link.needs_flush(node) {
            link.dirty = true;
            self.dirty.push(peer);
        }
        if !link.watched && link.needs_ticks(node) {
            link.watched = true;
            self.watched.push(peer);
        }
        self.note_due(node, link);
    }

    pub fn note_due(&mut self, node: &Node, link: &Link) {
        if link.watched {
            self.due = self.due.into_iter().chain(link.due(node, self.next_tick)).min();
        }
    }
}
