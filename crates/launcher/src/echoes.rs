//! Output that ranks write a second time, after a restart from an archive.
//!
//! The outcomes after an archived generation are gone, so the ranks may take another course than before. That is as good
//! a run as any, if it writes all that is published already, byte for byte. Otherwise the job must stop.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use bytes::{Buf, Bytes};
use holdfast_files::Touch;
use holdfast_protocol::{Lane, Offset, Rank, Stream};

use crate::crossings::Crossings;

/// The file that exists beside a job's diary while published output has yet to be written again. Only the launcher that
/// restarted the job knows how much, so no other may take over.
pub fn unconfirmed(diary: &Path) -> PathBuf {
    diary.with_file_name("unconfirmed")
}

#[derive(Default)]
pub(crate) struct Echoes {
    /// Where each stream stands, and what must come next.
    awaited: BTreeMap<Stream, (Offset, Bytes)>,
    /// New stdout, which is printed only once the old is confirmed.
    withheld: Vec<(Stream, Vec<u8>)>,
    /// Why the restart is refused. Nothing is taken from any rank after that.
    refused: Option<String>,
    crossings: Crossings,
}

fn differs(stream: Stream) -> String {
    let what = if stream.lane == Lane::Stdout { "printed" } else { "did with files" };
    format!(
        "rank {} does not repeat what it {what} after the archived generation, which must have depended on a clock, a \
         wildcard or the like; the job must be run from its start",
        stream.from
    )
}

impl Echoes {
    pub fn is_empty(&self) -> bool {
        self.awaited.is_empty()
    }

    /// Notes that `bytes` are published from offset `at` on, and so must come again.
    pub fn expect(&mut self, stream: Stream, at: Offset, bytes: Bytes) {
        self.awaited.insert(stream, (at, bytes));
    }

    /// See [`Crossings::recall`].
    pub fn recall(&mut self, touch: &Touch, end: Option<Offset>) -> Result<(), String> {
        self.crossings.recall(touch, end)
    }

    /// From where the sender must write a stream again.
    pub fn resumes(&self, stream: Stream) -> Option<Offset> {
        self.awaited.get(&stream).map(|(at, _)| *at)
    }

    /// Returns what is new among the arrivals.
    pub fn sift(&mut self, arrivals: Vec<(Stream, Vec<u8>)>) -> Result<Vec<(Stream, Vec<u8>)>, String> {
        self.refused.clone().map_or(Ok(()), Err)?;
        let mut new = Vec::new();
        for (stream, mut bytes) in arrivals {
            if let Some((at, expected)) = self.awaited.get_mut(&stream) {
                let length = expected.len().min(bytes.len());
                if !bytes.drain(..length).eq(expected[..length].iter().copied()) {
                    return Err(self.refused.insert(differs(stream)).clone());
                }
                *at += length as u64;
                expected.advance(length);
                if expected.is_empty() {
                    self.awaited.remove(&stream);
                }
            }
            if !bytes.is_empty() {
                if stream.lane == Lane::Stdout { &mut self.withheld } else { &mut new }.push((stream, bytes));
            }
        }
        if self.is_empty() {
            new.append(&mut self.withheld);
        }
        Ok(new)
    }

    /// Fails if a new request has overtaken one of another rank's that the files already show.
    pub fn check_order(&mut self, touch: &Touch) -> Result<(), String> {
        let is_pending = |rank, end| self.resumes(Stream::file_requests(Rank(rank))).is_some_and(|at| at < end);
        let verdict = if self.is_empty() { Ok(()) } else { self.crossings.check(touch, is_pending) };
        verdict.inspect_err(|reason| self.refused = Some(reason.clone()))
    }

    /// Fails if a rank has ended its streams short of what is published.
    pub fn check_ends(&self, from: Rank, ends: &[(Lane, Offset)]) -> Result<(), String> {
        for lane in [Lane::Stdout, Lane::Files] {
            let stream = Stream::to_launcher(from, lane);
            let end = ends.iter().find(|(of, _)| *of == lane).map_or(0, |(_, end)| *end);
            if self.awaited.get(&stream).is_some_and(|(at, expected)| end < at + expected.len() as u64) {
                return Err(differs(stream));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stdout(rank: u32) -> Stream {
        Stream::to_launcher(Rank(rank), Lane::Stdout)
    }

    fn awaiting(text: &'static str) -> Echoes {
        Echoes { awaited: [(stdout(0), (10, text.into()))].into(), ..Echoes::default() }
    }

    #[test]
    fn new_output_waits_until_all_the_old_has_been_repeated() {
        let mut echoes = awaiting("one\n");
        assert_eq!(echoes.sift(vec![(stdout(1), b"new\n".into()), (stdout(0), b"on".into())]), Ok(Vec::new()));
        let new = echoes.sift(vec![(stdout(0), b"e\ntwo\n".into())]);
        assert_eq!(new, Ok(vec![(stdout(1), b"new\n".into()), (stdout(0), b"two\n".into())]));
    }

    #[test]
    fn other_bytes_or_fewer_are_refused() {
        assert!(awaiting("one\n").sift(vec![(stdout(0), b"onf".into())]).is_err());
        assert!(awaiting("one\n").check_ends(Rank(0), &[(Lane::Stdout, 13)]).is_err());
        assert!(awaiting("one\n").check_ends(Rank(0), &[(Lane::Stdout, 14)]).is_ok());
    }
}
