//! Fetches the output that machines have kept of a job which has ended before that was published.

use std::time::Duration;

use holdfast_protocol::cluster::Pool;
use holdfast_protocol::{JobId, Offset, Stream};
use holdfast_wire::{Error, OutputPiece, Request, Response, request};

const TIMEOUT: Duration = Duration::from_secs(5);
const ASK_AGAIN: Duration = Duration::from_millis(50);
const MACHINES_AT_ONCE: usize = 32;

/// What they have given.
#[derive(Default)]
pub struct Unpublished {
    /// The next bytes of each stream, in order.
    pub pieces: Vec<(Stream, Vec<u8>)>,
    /// For the user, about the machines that may have had more.
    pub warnings: Vec<String>,
    /// The addresses of those that have not answered.
    pub silent: Vec<String>,
}

/// With false if there was more, and None if the machine does not say.
fn fetch_from(address: &str, secret: &[u8], job: JobId) -> (Vec<OutputPiece>, Option<bool>) {
    let (mut pieces, mut waited, mut is_cut) = (Vec::new(), Duration::ZERO, false);
    loop {
        match request(address, secret, &Request::TakeOutput(job), TIMEOUT) {
            Ok(Response::Output((.., bytes))) if bytes.is_empty() => is_cut = true,
            Ok(Response::Output(piece)) => pieces.push(piece),
            Err(Error::Refused(_)) if waited < TIMEOUT => {
                std::thread::sleep(ASK_AGAIN);
                waited += ASK_AGAIN;
            }
            last => return (pieces, last.is_ok().then_some(!is_cut)),
        }
    }
}

impl Unpublished {
    /// Takes from the machines what follows the offset to which each stream is `known`.
    pub fn fetch(pool: &Pool, secret: &[u8], job: JobId, known: impl Fn(Stream) -> Offset) -> Unpublished {
        let (mut all, mut ends) = (Unpublished::default(), std::collections::BTreeMap::new());
        for machines in Vec::from_iter(pool.members.live.values().map(|it| &it.spec)).chunks(MACHINES_AT_ONCE) {
            let fetched = std::thread::scope(|scope| {
                let threads = machines.iter().map(|it| scope.spawn(|| fetch_from(&it.address, secret, job)));
                Vec::from_iter(Vec::from_iter(threads).into_iter().map(|it| it.join().expect("a panic aborts")))
            });
            for (machine, (pieces, is_whole)) in machines.iter().zip(fetched) {
                for (stream, start, bytes) in pieces {
                    let end = ends.entry(stream).or_insert_with(|| known(stream));
                    let new = end.checked_sub(start).and_then(|old| bytes.get(old as usize..)).unwrap_or_default();
                    *end += new.len() as Offset;
                    all.pieces.extend((!new.is_empty()).then(|| (stream, new.to_vec())));
                }
                let warning = || format!("the last output from machine {} may be missing", machine.name);
                all.warnings.extend((is_whole != Some(true)).then(warning));
                all.silent.extend(is_whole.is_none().then(|| machine.address.clone()));
            }
        }
        all
    }
}
