//! Cuts the ranks' output at the ends of lines, so that no rank prints into the middle of another's.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// How long the start of a line of rank 0 waits for its end. It may be a prompt, or a row of progress dots.
const PROMPT_DELAY: Duration = Duration::from_millis(200);
/// A longer line goes out in pieces. This is well below a stream's window, or the end of the line could never come.
const LINE_MAX: usize = 1 << 20;

/// The next bytes of one rank's stdout or stderr.
#[derive(Clone, Debug, PartialEq)]
pub struct Chunk {
    /// Who printed them.
    pub rank: u32,
    /// Whole lines, as a rule.
    pub bytes: Vec<u8>,
}

/// One lane of all ranks.
#[derive(Default)]
pub(crate) struct Lines {
    unfinished: BTreeMap<u32, Vec<u8>>,
    prompt_due: Option<Instant>,
    ready: Vec<Chunk>,
}

impl Lines {
    pub fn push(&mut self, rank: u32, bytes: &[u8], now: Instant) {
        let whole = bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
        if whole > 0 {
            self.unfinished.entry(rank).or_default().extend_from_slice(&bytes[..whole]);
            self.release(rank);
        }
        if whole < bytes.len() {
            let line = self.unfinished.entry(rank).or_default();
            line.extend_from_slice(&bytes[whole..]);
            if line.len() >= LINE_MAX {
                self.release(rank);
            } else if rank == 0 {
                self.prompt_due.get_or_insert(now + PROMPT_DELAY);
            }
        }
    }

    /// How many of the rank's bytes wait for the end of their line.
    pub fn held(&self, rank: u32) -> usize {
        self.unfinished.get(&rank).map_or(0, Vec::len)
    }

    /// Lets the rank's last line go out as it is.
    pub fn release(&mut self, rank: u32) {
        self.ready.extend(self.unfinished.remove(&rank).map(|bytes| Chunk { rank, bytes }));
        self.prompt_due.take_if(|_| rank == 0);
    }

    pub fn release_all(&mut self) {
        while let Some(&rank) = self.unfinished.keys().next() {
            self.release(rank);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.prompt_due
    }

    /// All that can be printed now.
    pub fn take(&mut self, now: Instant) -> Vec<Chunk> {
        if self.prompt_due.is_some_and(|due| now >= due) {
            self.release(0);
        }
        std::mem::take(&mut self.ready)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text(chunks: Vec<Chunk>) -> String {
        String::from_utf8(chunks.into_iter().flat_map(|chunk| chunk.bytes).collect()).unwrap()
    }

    #[test]
    fn ranks_do_not_print_into_each_others_lines() {
        let (mut lines, now) = (Lines::default(), Instant::now());
        lines.push(1, b"one\ntw", now);
        lines.push(2, b"eins\nzw", now);
        lines.push(1, b"o\nthr", now);
        assert_eq!(text(lines.take(now + Duration::from_secs(60))), "one\neins\ntwo\n");
        lines.release_all();
        assert_eq!(text(lines.take(now)), "thrzw");
    }

    #[test]
    fn a_prompt_of_rank_0_appears_after_a_moment() {
        let (mut lines, now) = (Lines::default(), Instant::now());
        lines.push(0, b"how many? ", now);
        assert_eq!(text(lines.take(now)), "");
        assert_eq!(text(lines.take(lines.deadline().unwrap())), "how many? ");
        assert_eq!(lines.deadline(), None);
    }

    #[test]
    fn output_without_line_ends_does_not_fill_the_window() {
        let (mut lines, now) = (Lines::default(), Instant::now());
        lines.push(3, &vec![b'x'; LINE_MAX], now);
        assert_eq!(text(lines.take(now)).len(), LINE_MAX);
    }
}
