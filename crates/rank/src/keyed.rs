//! Records that a replay can look up before it comes to the point at which they were made.
//!
//! They take no index, so a replay need not make them again. Like any determinant, one is stable before anything later is output.

use std::collections::BTreeMap;

use holdfast_shm::OutcomeHeader;

use crate::runtime::{Runtime, visit};

/// The kind of such a record, which begins with its key.
pub(crate) const KEYED: u8 = 250;

#[derive(Default)]
pub(crate) struct Keyed {
    asked_for: u64,
    /// Those that the replay has passed; and those further on, once they have been sought.
    passed: BTreeMap<u64, Vec<u8>>,
    ahead: Option<BTreeMap<u64, Vec<u8>>>,
}

fn decode(record: &[u8]) -> (u64, Vec<u8>) {
    let (key, bytes) = record.split_first_chunk().expect("we made it");
    (u64::from_le_bytes(*key), bytes.to_vec())
}

impl Keyed {
    pub fn set_aside(&mut self, record: &[u8]) {
        self.passed.extend(Some(decode(record)).filter(|(key, _)| *key > self.asked_for));
    }

    pub fn after_restore(&mut self) {
        self.ahead = None;
    }
}

impl Runtime {
    fn keyed_ahead(&self) -> BTreeMap<u64, Vec<u8>> {
        let (arena, mut replay, mut found) = (&self.link.arena, self.link.ticket.replay, BTreeMap::new());
        while replay.available(arena) > 0 {
            let header = OutcomeHeader::read(&mut replay, arena);
            let record = replay.read_to_vec(arena, header.length as usize);
            found.extend((header.kind == KEYED).then(|| decode(&record)));
        }
        found
    }

    fn seek_keyed(&mut self) -> &mut Keyed {
        if self.keyed.ahead.is_none() {
            self.keyed.ahead = Some(self.keyed_ahead());
        }
        &mut self.keyed
    }

    /// As [`earlier_record`], for a key that is above all others and is asked for again and again.
    pub fn standing_record(&mut self, key: u64) -> Option<&[u8]> {
        let Keyed { passed, ahead, .. } = self.seek_keyed();
        ahead.as_ref()?.get(&key).or(passed.get(&key)).map(Vec::as_slice)
    }

    pub fn leave_record(&mut self, key: u64, bytes: &[u8]) {
        if !self.has_more_to_replay() {
            self.append_keyed(key, bytes);
        }
    }

    pub fn append_keyed(&mut self, key: u64, bytes: &[u8]) {
        self.append(KEYED, &[&key.to_le_bytes(), bytes].concat());
    }
}

/// Leaves `bytes` for [`earlier_record`], unless a replay is under way. Any thread may call this.
pub fn leave_record(key: u64, bytes: &[u8]) {
    visit().leave_record(key, bytes);
}

/// What an earlier process of this rank has left since the checkpoint. Each key that is asked for must be above the last.
pub fn earlier_record(key: u64) -> Option<Vec<u8>> {
    let mut runtime = visit();
    let Keyed { asked_for, passed, ahead } = runtime.seek_keyed();
    *asked_for = key;
    ahead.as_mut()?.remove(&key).or(passed.remove(&key))
}

/// Takes all that earlier processes of this rank have left under these `keys`, which are above those of [`earlier_record`].
pub fn take_records(keys: std::ops::Range<u64>) -> Vec<Vec<u8>> {
    let mut runtime = visit();
    let Keyed { passed, ahead, .. } = runtime.seek_keyed();
    let all = ahead.iter_mut().chain([passed]).flat_map(|it| it.extract_if(keys.clone(), |_, _| true));
    all.map(|(_, bytes)| bytes).collect()
}

/// What an earlier process of this rank has left under this key, which is above those of [`earlier_record`], or else what
/// `live` gives. That is recorded even amid a replay, where the caller is then further than it was. Any thread may call this.
pub fn keyed_outcome(key: u64, live: impl FnOnce() -> Option<Vec<u8>>) -> Option<Vec<u8>> {
    let mut runtime = visit();
    let Keyed { passed, ahead, .. } = runtime.seek_keyed();
    let earlier = ahead.as_mut().and_then(|ahead| ahead.remove(&key)).or(passed.remove(&key));
    drop(runtime);
    earlier.or_else(|| live().inspect(|bytes| visit().append_keyed(key, bytes)))
}
