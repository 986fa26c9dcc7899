//! A replica's part in [a takeover](crate::takeover).

use super::Keep;
use crate::ids::*;
use crate::takeover::raise;

impl Keep {
    pub fn handle_published(&mut self, offsets: Vec<(Stream, Offset)>) {
        raise(&mut self.published, offsets);
    }

    /// How far the streams to the launcher are published at least, by its word or by the checkpoints here.
    pub fn published(&self) -> impl Iterator<Item = (Stream, Offset)> {
        let owed = self.estates.values().flat_map(|estate| &estate.checkpoints.usable.sent);
        let owed = owed.filter(|(stream, _)| stream.to == Rank::LAUNCHER).map(|(stream, range)| (*stream, range.start));
        owed.chain(self.published.iter().map(|(stream, offset)| (*stream, *offset)))
    }
}
