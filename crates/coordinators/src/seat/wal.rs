//! Where a seat's Raft log ends and how many could elect it, read from etcd's write-ahead log. To ask etcd, it would have to run, and so to vote.
//!
//! A file is a series of frames: 64 bits that give a length and a padding, and then a protobuf record. Each record has the
//! CRC-32C of all records' data so far, and a file's first one that of the earlier files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use crc_fast::{CrcAlgorithm, Digest};
use holdfast_protocol::membership::resumption::{LogEnd, SeatLog};
use prost::Message;

pub(super) const FOLDER: &str = "data/member/wal";
const ENTRY: i64 = 2;
const HARD_STATE: i64 = 3;
const CRC: i64 = 4;
const SNAPSHOT: i64 = 5;
/// The kind of an [`Entry`] that has a [`ConfChange`].
const CONF_CHANGE: i64 = 1;
const ADD_VOTER: i64 = 0;
const REMOVE_MEMBER: i64 = 1;
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Message)]
struct Record {
    #[prost(int64, tag = "1")]
    kind: i64,
    #[prost(uint32, tag = "2")]
    crc: u32,
    #[prost(bytes = "vec", tag = "3")]
    data: Vec<u8>,
}

#[derive(Message)]
struct Entry {
    #[prost(int64, tag = "1")]
    kind: i64,
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
    #[prost(bytes = "vec", tag = "4")]
    data: Vec<u8>,
}

#[derive(Message)]
struct ConfChange {
    #[prost(int64, tag = "2")]
    kind: i64,
    #[prost(uint64, tag = "3")]
    member: u64,
}

#[derive(Message)]
struct HardState {
    #[prost(uint64, tag = "3")]
    commit: u64,
}

#[derive(Message)]
struct ConfState {
    #[prost(uint64, repeated, tag = "1")]
    voters: Vec<u64>,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(message, required, tag = "3")]
    conf_state: ConfState,
}

/// Reads a seat's write-ahead log, and again only when that has changed.
#[derive(Default)]
pub struct Wal {
    looked_at: Option<Instant>,
    files: Vec<(PathBuf, SystemTime)>,
    log: Option<SeatLog>,
}

impl Wal {
    /// None if `dir`, as given to [`crate::Backend::Seats`], has no log.
    pub fn read(&mut self, dir: &Path) -> Option<SeatLog> {
        if self.looked_at.is_some_and(|then| then.elapsed() < LOOK_EVERY) {
            return self.log;
        }
        let entries = fs::read_dir(dir.join(FOLDER)).into_iter().flatten().flatten();
        let mut files: Vec<_> =
            entries.filter_map(|it| Some((it.path(), it.metadata().ok()?.modified().ok()?))).collect();
        files.retain(|(path, _)| path.extension().is_some_and(|it| it == "wal"));
        files.sort();
        if files != self.files {
            // The last file may have only just been begun, and the last snapshot may lie further back.
            let mut first = files.len().saturating_sub(2);
            let mut replay = Replay::of(&files[first..]);
            while replay.snapshot.is_none() && first > 0 {
                first = first.saturating_sub(files.len() - first);
                replay = Replay::of(&files[first..]);
            }
            (self.log, self.files) = (replay.end.map(|end| SeatLog { end, quorum: replay.quorum() }), files);
        }
        self.looked_at = Some(Instant::now());
        self.log
    }
}

/// Those before the first that is torn, which etcd drops too.
fn read_records(file: File) -> impl Iterator<Item = Record> {
    let (mut file, mut crc) = (BufReader::new(file), 0u32);
    std::iter::from_fn(move || read_record(&mut file)).take_while(move |record| {
        let before = std::mem::replace(&mut crc, record.crc);
        record.kind == CRC || record.crc == extend_crc(before, &record.data)
    })
}

fn extend_crc(crc: u32, data: &[u8]) -> u32 {
    let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, (!crc).into());
    digest.update(data);
    digest.finalize() as u32
}

/// None at the zeros that etcd allocates ahead, and at a torn end.
fn read_record(file: &mut BufReader<File>) -> Option<Record> {
    let mut header = [0; 8];
    file.read_exact(&mut header).ok()?;
    let (length, padding) = (u64::from_le_bytes(header) << 8 >> 8, header[7] & 7);
    let mut bytes = Vec::new();
    file.take(length).read_to_end(&mut bytes).ok().filter(|read| *read > 0)?;
    file.seek_relative(padding.into()).ok()?;
    Record::decode(&*bytes).ok()
}

/// What the records so far say.
#[derive(Default)]
struct Replay {
    end: Option<LogEnd>,
    commit: u64,
    snapshot: Option<Snapshot>,
    changes: BTreeMap<u64, ConfChange>,
}

impl Replay {
    fn of(files: &[(PathBuf, SystemTime)]) -> Replay {
        let mut replay = Replay::default();
        let records = files.iter().filter_map(|(path, _)| File::open(path).ok()).flat_map(read_records);
        records.for_each(|record| _ = replay.apply(&record));
        replay
    }

    /// An entry replaces all from its index on. A snapshot is of the past, unless the leader has sent it.
    fn apply(&mut self, record: &Record) -> Result<(), prost::DecodeError> {
        match record.kind {
            ENTRY => {
                let Entry { kind, term, index, data } = Entry::decode(&*record.data)?;
                self.end = Some(LogEnd { term, index });
                self.changes.split_off(&index);
                if kind == CONF_CHANGE {
                    self.changes.insert(index, ConfChange::decode(&*data)?);
                }
            }
            HARD_STATE => self.commit = HardState::decode(&*record.data)?.commit,
            SNAPSHOT => {
                let snapshot = self.snapshot.insert(Snapshot::decode(&*record.data)?);
                self.end = self.end.max(Some(LogEnd { term: snapshot.term, index: snapshot.index }));
            }
            _ => {}
        }
        Ok(())
    }

    /// A change that is not known to be committed may or may not take effect. Without a snapshot the voters are unknown.
    fn quorum(&self) -> usize {
        let Some(snapshot) = &self.snapshot else { return 1 };
        let mut voters = BTreeSet::from_iter(&snapshot.conf_state.voters);
        let mut fewest = voters.len();
        for (index, change) in self.changes.iter().filter(|(index, _)| **index > snapshot.index) {
            match change.kind {
                ADD_VOTER => _ = voters.insert(&change.member),
                REMOVE_MEMBER => _ = voters.remove(&change.member),
                _ => {}
            }
            fewest = if *index <= self.commit { voters.len() } else { fewest.min(voters.len()) };
        }
        fewest / 2 + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A snapshot with five voters, and then an entry of 2,000 bytes in each file. Gives the last file.
    fn write_log(dir: &Path, files: u64) -> PathBuf {
        fs::create_dir_all(dir.join(FOLDER)).unwrap();
        let (path, mut crc) = (|index| dir.join(FOLDER).join(format!("{index}.wal")), 0);
        for index in 1..=files {
            let snapshot = Snapshot { index: 0, term: 0, conf_state: ConfState { voters: (1..=5).collect() } };
            let snapshot = (index == 1).then(|| (SNAPSHOT, snapshot.encode_to_vec()));
            let entry = Entry { kind: 0, term: 1, index, data: vec![7; 2_000] }.encode_to_vec();
            let mut bytes = Vec::new();
            for (kind, data) in [(CRC, Vec::new())].into_iter().chain(snapshot).chain([(ENTRY, entry)]) {
                crc = extend_crc(crc, &data);
                let record = Record { kind, crc, data }.encode_to_vec();
                bytes.extend((record.len() as u64).to_le_bytes().into_iter().chain(record));
            }
            fs::write(path(index), bytes).unwrap();
        }
        path(files)
    }

    #[test]
    fn the_checksum_is_etcds() {
        assert_eq!(extend_crc(extend_crc(0, b"1234"), b"56789"), 0xe306_9283);
    }

    #[test]
    fn an_entry_with_a_sector_of_zeros_does_not_count() {
        let dir = tempfile::tempdir().unwrap();
        let last = write_log(dir.path(), 2);
        let mut bytes = fs::read(&last).unwrap();
        bytes[512..1_024].fill(0);
        fs::write(last, bytes).unwrap();
        assert_eq!(Wal::default().read(dir.path()).unwrap().end, LogEnd { term: 1, index: 1 });
    }

    #[test]
    fn the_voters_are_known_from_a_snapshot_several_files_back() {
        let dir = tempfile::tempdir().unwrap();
        write_log(dir.path(), 5);
        assert_eq!(Wal::default().read(dir.path()), Some(SeatLog { end: LogEnd { term: 1, index: 5 }, quorum: 3 }));
    }
}
