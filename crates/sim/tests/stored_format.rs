//! Every machine folds the cluster log for itself, so two builds may not meet if even a rule of placement differs.

use holdfast_format::golden::{check, check_encoding, is_being_written, path};
use holdfast_format::{FIRST_COMPATIBLE, FORMAT, from_stored, split, to_stored};
use holdfast_protocol::LogSnapshot;
use holdfast_protocol::cluster::{Job, JobLogEntry, LogEntry, Pool};
use holdfast_protocol::io::frame::Packet;
use holdfast_protocol::io::host::Record;
use holdfast_protocol::types::manifest::Holding;
use holdfast_sim::{Scenario, run};

const SEEDS: u64 = 100;

#[test]
fn golden_cluster_logs_fold_as_they_did() {
    if is_being_written() {
        let logs = Vec::from_iter((0..SEEDS).map(|seed| run(&Scenario::random(seed), false).cluster_log));
        std::fs::write(path("cluster-logs"), to_stored(&logs)).unwrap();
    }
    check("fold", fold(&std::fs::read(path("cluster-logs")).unwrap()));
}

/// A pool of a compatible format goes on in its era, so one machine may fold an entry under each release.
#[test]
fn golden_cluster_logs_of_compatible_formats_still_decode_and_fold_alike() {
    for format in FIRST_COMPATIBLE..FORMAT {
        let read = |name| std::fs::read(path(&format!("../format-{format}")).join(name)).unwrap();
        assert_eq!(format!("{:08x}\n", fold(&read("cluster-logs"))).into_bytes(), read("fold"), "format {format}");
    }
}

/// A checksum of the state after every entry, as the logs' own format stores it. What no longer decodes gives another.
fn fold(stored: &[u8]) -> u32 {
    let header = &stored[..stored.len() - split(stored).1.len()];
    let logs: Vec<Vec<LogEntry>> = from_stored(stored).unwrap_or_default();
    let mut states = crc32fast::Hasher::new();
    for log in logs {
        let mut pool = Pool::default();
        for log_entry in log {
            pool.apply(&log_entry);
            states.update(header);
            states.update(split(&to_stored(&pool)).1);
        }
    }
    states.finalize()
}

#[test]
fn golden_encodings_hold() {
    check_encoding::<LogSnapshot>("history");
    check_encoding::<Job>("job-state");
    check_encoding::<LogEntry>("log-entry");
    check_encoding::<JobLogEntry>("job-entry");
    check_encoding::<Record>("replica-record");
    check_encoding::<Holding>("archived-rank");
    check_encoding::<Packet>("packet");
}
