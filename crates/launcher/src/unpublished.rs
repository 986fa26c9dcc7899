//! Fetches the output that machines have kept of a job which has ended before that was published.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_archive::side_by_side;
use holdfast_protocol::cluster::Pool;
use holdfast_protocol::{DiskId, JobId, Lane, Offset, Stream};
use holdfast_wire::{Error, OutputPiece, Request, Response, request};

const TIMEOUT: Duration = Duration::from_secs(5);
/// Whoever has cancelled a job does not wait long. What a machine gives too late stays there for `attach`.
const TIMEOUT_IF_CANCELLED: Duration = Duration::from_secs(2);
const ASK_AGAIN: Duration = Duration::from_millis(50);
const MACHINES_AT_ONCE: usize = 64;

/// What they have given.
#[derive(Default)]
pub struct Unpublished {
    /// The next bytes of each stream, in order.
    pub pieces: Vec<(Stream, Vec<u8>)>,
    /// Where the last of each ends.
    pub ends: BTreeMap<Stream, Offset>,
    /// For the user, about the machines that may have more.
    pub warnings: Vec<String>,
    /// The addresses of those that have not answered.
    pub silent: Vec<String>,
    /// And of the others, if there is any output. A copy may be on its way to each of them.
    pub sources: Vec<String>,
    /// The disks of the machines whose output is whole, from whichever machine.
    pub origins: BTreeSet<DiskId>,
}

#[derive(Default)]
struct Kept {
    pieces: Vec<OutputPiece>,
    /// Those whose pieces are all there.
    origins: Vec<DiskId>,
}

/// Adds to `kept` what one machine keeps, its own output and its copies of others'. None unless that is all.
fn fetch_from(address: &str, secret: &[u8], job: JobId, timeout: Duration, kept: &mut Kept) -> Option<()> {
    let mut waited = Duration::ZERO;
    let mut ask = |question| loop {
        match request(address, secret, &question, timeout) {
            Err(Error::Refused(_)) if waited < timeout => {
                std::thread::sleep(ASK_AGAIN);
                waited += ASK_AGAIN;
            }
            answer => return answer.ok(),
        }
    };
    let Response::Origins(origins) = ask(Request::ListOutput(job))? else { return None };
    for origin in origins {
        for number in 0.. {
            let Response::Output(piece) = ask(Request::GetOutput(job, origin, number))? else { break };
            kept.pieces.push(piece);
        }
        kept.origins.push(origin);
    }
    Some(())
}

impl Unpublished {
    /// Gets from the machines what follows the offset to which each stream is `known`. They keep it until [`Self::release`].
    pub fn fetch(
        pool: &Pool,
        secret: &[u8],
        job: JobId,
        is_cancelled: bool,
        known: impl Fn(Stream) -> Offset,
    ) -> Unpublished {
        let (mut all, timeout) = (Unpublished::default(), if is_cancelled { TIMEOUT_IF_CANCELLED } else { TIMEOUT });
        let machines = Vec::from_iter(pool.members.live.values().map(|it| &it.spec));
        let answers = Vec::from_iter(side_by_side(machines, MACHINES_AT_ONCE, |machine| {
            let mut kept = Kept::default();
            let is_whole = fetch_from(&machine.address, secret, job, timeout, &mut kept).is_some();
            (machine, kept, is_whole)
        }));
        all.origins = answers.iter().flat_map(|(_, kept, _)| &kept.origins).copied().collect();
        for (machine, kept, is_whole) in answers {
            if !is_whole && !all.origins.contains(&machine.disk) {
                all.warnings.push(format!("the last output from machine {} may be missing", machine.name));
            }
            if !is_whole {
                all.silent.push(machine.address.clone());
            } else if !all.origins.is_empty() {
                all.sources.push(machine.address.clone());
            }
            for (stream, start, bytes) in kept.pieces {
                // A power cut may have set the record of the requests back. A machine keeps them from the start of one.
                let least = if stream.lane == Lane::Files { start } else { 0 };
                let end = all.ends.entry(stream).or_insert_with(|| known(stream).max(least));
                let new = end.checked_sub(start).and_then(|old| bytes.get(old as usize..)).unwrap_or_default();
                *end += new.len() as Offset;
                all.pieces.extend((!new.is_empty()).then(|| (stream, new.to_vec())));
            }
        }
        all
    }

    /// Tells these `sources` that their output of the job is delivered.
    pub fn release(sources: &[String], secret: &[u8], job: JobId) {
        let tell =
            |address: &String| request(address, secret, &Request::ForgetOutput(job), TIMEOUT_IF_CANCELLED).is_ok();
        side_by_side(Vec::from_iter(sources), MACHINES_AT_ONCE, tell);
    }
}
