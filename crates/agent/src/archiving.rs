//! A holder's part in archiving: it copies a generation from its disk, if the launcher asks for that one.

use holdfast_archive::{Archive, Draft};
use holdfast_net::{Depot, Lender};
use holdfast_protocol::manifest::Holding;
use holdfast_protocol::{Generation, JobId, Machine};
use holdfast_wire::{Program, decode};
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::time::{Duration, Instant};

use crate::job::parcel_name;

/// How long after a commit the launcher's request may take to show on a shared file system.
const ASKED_WITHIN: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Archiving {
    /// The last generation of each job that has been dealt with.
    seen: BTreeMap<JobId, Generation>,
}

impl Archiving {
    pub fn follow(&mut self, machine: &Machine, depot: &Depot) {
        for (id, job) in machine.pool().running() {
            if self.seen.insert(id, job.generation).is_none_or(|seen| seen == job.generation) {
                continue;
            }
            let Some(terms) = decode::<Program>(&job.spec.program).and_then(|program| program.archive) else {
                continue;
            };
            let draft = Archive(terms.folder).draft(job.spec.submitter, job.generation);
            let (holdings, lender) = (machine.holdings(id), depot.lender());
            if !holdings.is_empty() {
                let warn = move |error| tracing::warn!("cannot archive a generation of job {id}: {error}");
                holdfast_net::spawn(c"archive", move || contribute(id, &draft, holdings, &lender).unwrap_or_else(warn));
            }
        }
    }
}

fn contribute(job: JobId, draft: &Draft, holdings: Vec<Holding>, lender: &Lender) -> io::Result<()> {
    // Once open, a parcel outlives the next commit, so the archive may be slower than the checkpoints.
    let parcels = holdings.iter().flat_map(|holding| holding.manifest.parcels());
    let loans: HashMap<_, _> = parcels.map(|parcel| (parcel, lender.lend(&parcel_name(job, parcel)))).collect();
    let deadline = Instant::now() + ASKED_WITHIN;
    while !draft.is_open() {
        if Instant::now() >= deadline {
            return Ok(());
        }
        std::thread::sleep(LOOK_EVERY);
    }
    // On Linux this acts on the calling thread alone. A refusal costs only politeness.
    let _ = rustix::process::setpriority_process(None, 10);
    holdings.into_iter().try_for_each(|holding| {
        draft.add(holding, |parcel, sink| {
            loans[&parcel].as_ref().map_err(|error| io::Error::other(error.clone()))?.copy_to(sink)
        })
    })
}
