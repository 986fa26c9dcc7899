//! Every machine folds the cluster log for itself, so two builds may not meet if even a rule of placement differs.

use holdfast_format::golden::{check, check_encoding, is_being_written, path};
use holdfast_format::{from_stored, to_stored};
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
    // What no longer decodes gives another checksum.
    let logs: Vec<Vec<LogEntry>> = from_stored(&std::fs::read(path("cluster-logs")).unwrap()).unwrap_or_default();
    let mut states = crc32fast::Hasher::new();
    for log in logs {
        let mut pool = Pool::default();
        for log_entry in log {
            pool.apply(&log_entry);
            states.update(&to_stored(&pool));
        }
    }
    check("fold", states.finalize());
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
