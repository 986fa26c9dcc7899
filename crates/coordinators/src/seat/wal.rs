//! Where a seat's Raft log ends, read from etcd's write-ahead log. To ask etcd, it would have to run, and so to vote.
//!
//! A file is a series of frames: 64 bits that give a length and a padding, and then a protobuf record.

use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use holdfast_protocol::membership::resumption::LogEnd;
use prost::Message;

pub(super) const FOLDER: &str = "data/member/wal";
const ENTRY: i64 = 2;
const SNAPSHOT: i64 = 5;
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Message)]
struct Record {
    #[prost(int64, tag = "1")]
    kind: i64,
    #[prost(bytes = "vec", tag = "3")]
    data: Vec<u8>,
}

#[derive(Message)]
struct Entry {
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
}

/// Reads a seat's write-ahead log, and again only when that has changed.
#[derive(Default)]
pub struct Wal {
    looked_at: Option<Instant>,
    files: Vec<(PathBuf, SystemTime)>,
    end: Option<LogEnd>,
}

impl Wal {
    /// None if `dir`, as given to [`crate::Backend::Seats`], has no log.
    pub fn end(&mut self, dir: &Path) -> Option<LogEnd> {
        if self.looked_at.is_some_and(|then| then.elapsed() < LOOK_EVERY) {
            return self.end;
        }
        let entries = fs::read_dir(dir.join(FOLDER)).into_iter().flatten().flatten();
        let mut files: Vec<_> =
            entries.filter_map(|it| Some((it.path(), it.metadata().ok()?.modified().ok()?))).collect();
        files.retain(|(path, _)| path.extension().is_some_and(|it| it == "wal"));
        files.sort();
        if files != self.files {
            // The last file may have only just been begun.
            let last = files[files.len().saturating_sub(2)..].iter().filter_map(|(path, _)| File::open(path).ok());
            let records =
                last.map(BufReader::new).flat_map(|mut file| std::iter::from_fn(move || read_record(&mut file)));
            (self.end, self.files) = (records.fold(None, end_after), files);
        }
        self.looked_at = Some(Instant::now());
        self.end
    }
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

/// An entry replaces all from its index on. A snapshot is of the past, unless the leader has sent it.
fn end_after(end: Option<LogEnd>, record: Record) -> Option<LogEnd> {
    match record.kind {
        ENTRY => Entry::decode(&*record.data).ok().map(|Entry { term, index }| LogEnd { term, index }).or(end),
        SNAPSHOT => {
            Snapshot::decode(&*record.data).ok().map(|Snapshot { term, index }| LogEnd { term, index }).max(end)
        }
        _ => end,
    }
}
