//! A long run of bytes that is cheap to clone and to cut at either end.
//!
//! A rank that records without pause makes a log of hundreds of megabytes. Copying that keeps the event loop from
//! answering pings for long enough that the machine is declared failed (journal/detection.md).

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::sync::Arc;

const CHUNK: usize = 64 << 10;

/// Clones share their chunks until one of them writes.
#[derive(Clone, Default)]
pub struct Rope {
    /// All but the last are [`CHUNK`] bytes long.
    chunks: Vec<Arc<Vec<u8>>>,
    /// The bytes at the start of the first chunk that have been cut off.
    skipped: usize,
}

struct Shared(Arc<Vec<u8>>);

impl AsRef<[u8]> for Shared {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Rope {
    /// All of it in pieces, without a copy.
    pub fn into_pieces(self) -> impl Iterator<Item = Bytes> {
        let mut skip = self.skipped;
        self.chunks.into_iter().map(move |chunk| Bytes::from_owner(Shared(chunk)).slice(std::mem::take(&mut skip)..))
    }

    /// In bytes.
    #[expect(clippy::len_without_is_empty, reason = "nobody asks")]
    pub fn len(&self) -> usize {
        self.chunks.last().map_or(0, |last| (self.chunks.len() - 1) * CHUNK + last.len()) - self.skipped
    }

    /// The bytes from `offset` on, in pieces.
    pub(crate) fn slices(&self, offset: usize) -> impl Iterator<Item = &[u8]> {
        let at = self.skipped + offset;
        let mut skip = at % CHUNK;
        self.chunks[at / CHUNK..].iter().map(move |chunk| &chunk[std::mem::take(&mut skip)..])
    }

    /// Appends a copy of `bytes`.
    pub fn extend(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.chunks.last().is_none_or(|last| last.len() == CHUNK) {
                self.chunks.push(Arc::default());
            }
            let last = Arc::make_mut(self.chunks.last_mut().expect("made above"));
            let (fitting, rest) = bytes.split_at(bytes.len().min(CHUNK - last.len()));
            last.extend_from_slice(fitting);
            bytes = rest;
        }
    }

    pub(crate) fn truncate(&mut self, length: usize) {
        if length < self.len() {
            let end = self.skipped + length;
            self.chunks.truncate(end / CHUNK + 1);
            Arc::make_mut(&mut self.chunks[end / CHUNK]).truncate(end % CHUNK);
        }
    }

    /// The bytes from `offset` on. A few are copied, so that the next write here need not copy a whole chunk.
    pub(crate) fn suffix(&self, offset: usize) -> Rope {
        let at = self.skipped + offset;
        if self.len() - offset < CHUNK {
            return self.slices(offset).collect();
        }
        Rope { chunks: self.chunks[at / CHUNK..].to_vec(), skipped: at % CHUNK }
    }
}

impl<'a> FromIterator<&'a [u8]> for Rope {
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(slices: I) -> Rope {
        let mut rope = Rope::default();
        slices.into_iter().for_each(|slice| rope.extend(slice));
        rope
    }
}

impl PartialEq for Rope {
    fn eq(&self, other: &Rope) -> bool {
        self.slices(0).flatten().eq(other.slices(0).flatten())
    }
}

impl std::fmt::Debug for Rope {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_list().entries(self.slices(0).flatten()).finish()
    }
}

impl Serialize for Rope {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.slices(0).map(serde_bytes::Bytes::new))
    }
}

impl<'de> Deserialize<'de> for Rope {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Rope, D::Error> {
        Ok(Vec::<&'de [u8]>::deserialize(deserializer)?.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_cut_and_extended_like_a_vector_and_leaves_its_clones_alone() {
        let bytes: Vec<u8> = (0..3 * CHUNK).map(|at| (at % 251) as u8).collect();
        let whole: Rope = bytes.chunks(1000).collect();
        let edges = [0, 1, CHUNK - 1, CHUNK, CHUNK + 1, 2 * CHUNK, 3 * CHUNK];
        for (start, end) in edges.iter().flat_map(|start| edges.map(|end| (*start, end))).filter(|(a, b)| a <= b) {
            let mut part = whole.suffix(start);
            part.truncate(end - start);
            part.extend(b"more");
            let part: Rope = postcard::from_bytes(&postcard::to_extend(&part, Vec::new()).unwrap()).unwrap();
            assert!(part.slices(0).collect::<Vec<_>>().concat() == [&bytes[start..end], b"more"].concat());
        }
        assert!(whole.slices(0).flatten().eq(&bytes));
    }
}
