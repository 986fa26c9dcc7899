//! Times a small write and a sync on the data folder's disk, whatever the jobs write themselves.

use holdfast_protocol::Millis;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const EVERY: Duration = Duration::from_millis(500);

/// How long the last probe took, and when the one under way began.
#[derive(Clone, Default)]
pub(crate) struct DiskProbe(Arc<Mutex<(Duration, Option<Instant>)>>);

impl DiskProbe {
    pub fn start(scratch: PathBuf) -> DiskProbe {
        let probe = DiskProbe::default();
        let times = probe.0.clone();
        holdfast_net::spawn(c"disk-probe", move || {
            let mut file = None;
            while Arc::strong_count(&times) > 1 {
                let began = Instant::now();
                times.lock().expect("a panic aborts").1 = Some(began);
                // A disk that fails is found by the writes that matter.
                file = file.or_else(|| tempfile::tempfile_in(&scratch).ok());
                file.iter().for_each(|file| _ = file.write_all_at(&[0; 4096], 0).and_then(|()| file.sync_data()));
                *times.lock().expect("a panic aborts") = (began.elapsed(), None);
                std::thread::sleep(EVERY);
            }
        });
        probe
    }

    pub fn latency(&self) -> Millis {
        let (last, began) = *self.0.lock().expect("a panic aborts");
        began.map_or(last, |began| began.elapsed().max(last)).as_millis() as Millis
    }
}
