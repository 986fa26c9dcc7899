//! How long etcd waits for a silent leader.
//!
//! A vote costs the candidate one sync and then each voter another. Where that takes longer than the election
//! timeout, every election is overtaken by the next, for ever. etcd reads its timeout only at start, so a seat that
//! sees this happen restarts its etcd at a patient tempo for a while.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::log_lines;
use crate::worker::Worker;

/// So many elections within `WINDOW`, seen by a seat that is not serving, are no accident. With pre-voting, a
/// term begins only when a majority is there, so cuts and losses do not count.
const FUTILE_ELECTIONS: usize = 3;
const WINDOW: Duration = Duration::from_secs(20);
const LOG_TAIL_BYTES: u64 = 128 << 10;
const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// Patience lasts one to two of these, so that the seats do not all restart at once.
const PATIENT_SECONDS: u64 = 120;

#[derive(Clone, Copy)]
pub(super) enum Tempo {
    Brisk,
    Patient,
}

impl Tempo {
    /// A follower stands for election after one to two of these without a heartbeat.
    pub fn election_ms(self) -> u32 {
        match self {
            Tempo::Brisk => 500,
            Tempo::Patient => 4000,
        }
    }

    /// Returns when the etcd that writes `log` should be restarted at the other tempo.
    pub async fn outlive(self, worker: &Worker, log: &Path) -> Tempo {
        match self {
            Tempo::Brisk => {
                await_futile_elections(worker, log).await;
                tracing::info!("the seats elect no leader; etcd restarts with a longer election timeout");
                Tempo::Patient
            }
            Tempo::Patient => {
                sleep(Duration::from_secs(PATIENT_SECONDS + RandomState::new().hash_one(0) % PATIENT_SECONDS)).await;
                Tempo::Brisk
            }
        }
    }
}

async fn await_futile_elections(worker: &Worker, log: &Path) {
    let mut terms: Vec<(Instant, u64)> = Vec::new();
    // The first term noted is the one before the trouble.
    while terms.len() <= FUTILE_ELECTIONS {
        sleep(SAMPLE_EVERY).await;
        terms.retain(|(seen, _)| seen.elapsed() < WINDOW);
        if !worker.is_serving() {
            terms.extend(latest_term(log).map(|term| (Instant::now(), term)));
            terms.dedup_by_key(|(_, term)| *term);
        }
    }
}

/// etcd's API gives only the term of the last entry applied, which stands still exactly when elections fail.
fn latest_term(log: &Path) -> Option<u64> {
    let mut file = File::open(log).ok()?;
    file.seek(SeekFrom::Start(file.metadata().ok()?.len().saturating_sub(LOG_TAIL_BYTES))).ok()?;
    let mut tail = Vec::new();
    file.read_to_end(&mut tail).ok()?;
    log_lines::latest_term(&String::from_utf8_lossy(&tail))
}
