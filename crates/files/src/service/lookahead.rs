//! Which of the requests to come may be served while nothing may be published.

use super::FileService;
use crate::wire::{self, Request};

impl FileService {
    /// How many of `bytes`, the next of `rank`'s stream, can be fed without completing a request that publishes anything.
    pub fn unpublishing_length(&self, rank: u32, bytes: &[u8]) -> usize {
        let fed = self.streams.get(&rank).map_or(&[][..], |stream| &stream.inbox);
        let (all, mut start) = ([fed, bytes].concat(), 0);
        while let Some(body) = wire::first_frame(&all[start..]) {
            let end = start + wire::HEADER + body.len();
            if end > fed.len() && postcard::from_bytes::<Request>(body).is_ok_and(|request| request.publishes()) {
                return start.saturating_sub(fed.len());
            }
            start = end;
        }
        bytes.len()
    }
}
