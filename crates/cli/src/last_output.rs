//! Delivers what the machines have kept of a job that has ended without a launcher: its last lines, and its last writes.
//! Also warns later jobs of its children on silent machines.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use holdfast_files::{ChildOutputs, Delivery, LastWrites};
use holdfast_launcher::{Chunk, Unpublished, records};
use holdfast_protocol::cluster::Pool;
use holdfast_protocol::{JobId, Lane, Stream};
use holdfast_sandbox::Policy;
use holdfast_wire::{Program, decode};

use crate::console::say;
use crate::job_folder::{JobFolder, make_private};
use crate::launch::Output;

/// Who finishes with the job.
#[derive(Clone, Copy, PartialEq)]
pub enum By {
    /// It shows the output.
    Attach,
    /// It has just ended the job, and leaves the output in the spools.
    Cancel,
}

/// For a `job` that has ended, and whose `folder` this process holds. Gives its output, which is to be retired, and the
/// warnings of files that its children may still write.
pub fn finish(folder: JobFolder, (pool, secret): (&Pool, &[u8]), job: JobId, by: By) -> Result<(Output, Vec<String>)> {
    let program = pool.jobs.get(&job).and_then(|it| decode::<Program>(&it.spec.program));
    let (last, children) = (LastOutput::of(&folder, pool, job, by), ChildOutputs::open(folder.path(), false));
    let mut output = Output::spooled(folder, by == By::Attach);
    let delivered = match (last, &mut output) {
        (Some(last), Ok(output)) => last.deliver(output, pool, secret, by == By::Cancel),
        _ => Ok(Vec::new()),
    };
    let silent =
        holdfast_launcher::silent_machines(pool, secret, children.machines(), delivered.as_deref().unwrap_or_default());
    let warnings = program.map_or(Vec::new(), |program| children.leave(&program.directory, &silent));
    delivered.and(output).map(|output| (output, warnings))
}

/// One job's. All of this is read before the folder goes to an [`Output`].
struct LastOutput {
    writes: LastWrites,
    policy: Option<Policy>,
    /// The folder for lines that cannot go into the job's spools, since a restart has printed them or would count them wrongly.
    aside: Option<PathBuf>,
    job: JobId,
}

impl LastOutput {
    /// None if all is delivered.
    fn of(folder: &JobFolder, pool: &Pool, job: JobId, by: By) -> Option<LastOutput> {
        let ended = pool.jobs.get(&job).filter(|it| it.ending.as_ref().is_some_and(|it| it.may_precede_output()))?;
        let (writes, program) = (LastWrites::open(folder.path())?, decode::<Program>(&ended.spec.program)?);
        let has_archive = program.archive.is_some();
        let aside = (has_archive && (ended.spec.seeded || by == By::Attach)).then(|| folder.home().into());
        Some(LastOutput {
            writes,
            policy: folder.policy_after_end(&program.directory).filter(|_| !has_archive),
            aside,
            job,
        })
    }

    /// Returns the addresses of the machines that have not answered.
    fn deliver(mut self, output: &mut Output, pool: &Pool, secret: &[u8], is_cancelled: bool) -> Result<Vec<String>> {
        let printed = BTreeMap::from_iter(output.published.iter().copied());
        let known = |stream: Stream| match stream.lane {
            Lane::Files => self.writes.served(stream.from.0),
            _ => printed.get(&stream).copied().unwrap_or(0),
        };
        let Unpublished { pieces, ends, warnings, silent, sources, origins } =
            Unpublished::fetch(pool, secret, self.job, is_cancelled, known);
        warnings.iter().for_each(say);
        let (mut requests, mut lines) = (BTreeMap::<u32, (Vec<u8>, u64)>::new(), Vec::new());
        for (stream, bytes) in pieces {
            match stream.lane {
                Lane::Files => requests.entry(stream.from.0).or_insert((Vec::new(), ends[&stream])).0.extend(bytes),
                lane => lines.push((lane, Chunk { rank: stream.from.0, bytes })),
            }
        }
        let cannot = || {
            format!("cannot keep the last output of job {0}; put that right, and run `holdfast attach {0}`", self.job)
        };
        let delivery = Delivery { job: self.job.0, policy: self.policy.as_ref() };
        self.writes.deliver(&requests, &delivery).with_context(cannot)?.iter().for_each(say);
        self.print(lines, output).with_context(cannot)?;
        // Nothing says which machines had its ranks at the end, but none that was gone when they last moved.
        if let Some(names) = pool.members.name_gone_since(pool.jobs[&self.job].layout, &origins) {
            say(format!(
                "the job's last lines and writes may be missing, if they were on {names}, which the pool no longer has; \
                 `holdfast attach {}` delivers what such a machine has kept, once it is back with its disk",
                self.job
            ));
        } else if silent.is_empty() {
            self.writes.discard();
        }
        Unpublished::release(&sources, secret, self.job);
        Ok(silent)
    }

    fn print(&self, lines: Vec<(Lane, Chunk)>, output: &mut Output) -> Result<()> {
        if let Some(folder) = self.aside.as_ref().filter(|_| !lines.is_empty()) {
            let path = folder.join("last-lines");
            make_private(folder)?;
            let mut file = records::open(&path, File::options().append(true).create(true))?;
            lines.iter().try_for_each(|(_, chunk)| file.write_all(&chunk.bytes))?;
            say(format!("the job's last lines, which a restart prints again, are in {}", path.display()));
            return Ok(file.sync_all()?);
        }
        for (lane, chunk) in lines {
            let sink = if lane == Lane::Stdout { &mut output.stdout } else { &mut output.stderr };
            sink.publish(&[chunk], &mut Err)?;
        }
        Ok(output.stdout.sync().and(output.stderr.sync())?)
    }
}
