//! Promise 1: a completed job's output is that of a run without failures.
//!
//! That run is made here, on plain queues, with the outcomes that the ranks' last processes remember.

use holdfast_protocol::{JobId, Lane, Offset, Rank, Stream};
use std::collections::BTreeMap;

use super::{Finishers, Sight, Verdict};
use crate::program::{Program, Runtime, Toy, Yield, file_reply};

type Streams = BTreeMap<Stream, Vec<u8>>;

#[derive(Default)]
pub(super) struct Output {
    published: BTreeMap<JobId, Streams>,
    /// The processes whose exits have been published.
    exited: BTreeMap<JobId, BTreeMap<Rank, Toy>>,
}

impl Output {
    pub fn published(&self, job: JobId, stream: Stream) -> &[u8] {
        self.published.get(&job).and_then(|streams| streams.get(&stream)).map_or(&[], |bytes| bytes)
    }

    pub fn see(&mut self, sight: &Sight, finishers: &Finishers) -> Verdict {
        match *sight {
            Sight::Published { job, stream, bytes } if stream.lane != Lane::Exit => {
                self.published.entry(job).or_default().entry(stream).or_default().extend(bytes);
            }
            Sight::Published { job, stream, .. } => {
                let finisher = finishers.get(&(job, stream.from)).map(|(_, toy)| (stream.from, toy.clone()));
                self.exited.entry(job).or_default().extend(finisher);
            }
            Sight::Kept { job, stream, start, bytes } => {
                let published = self.published(job, stream).iter().skip(start as usize);
                if published.zip(bytes).any(|(published, kept)| published != kept) {
                    return Err(format!("job {job} leaves other bytes on {stream:?} than it has published"));
                }
            }
            // Whatever is doubled or lost across a restart then shows as other bytes.
            Sight::Restarted { job, plan, after, returned_to, .. } => {
                let mut earlier = self.published.remove(&after).unwrap_or_default();
                if plan.program.clock_rate + plan.program.wildcard_rate == 0 && plan.program.unrepeatable.is_none() {
                    check_beginnings(after, plan.program, &earlier)?;
                }
                if let Some(lengths) = returned_to {
                    earlier
                        .iter_mut()
                        .for_each(|(stream, all)| all.truncate(*lengths.get(stream).unwrap_or(&0) as usize));
                }
                assert!(self.published.insert(job, earlier).is_none(), "job {job} has published too early");
            }
            Sight::Ended { job, plan, ending, harmed_disks, .. } if ending.code == 0 => {
                let (published, exited) = (self.published.remove(&job).unwrap_or_default(), self.exited.remove(&job));
                let verdict = check_whole(job, plan.program, &published, |rank| &finishers[&(job, rank)].1);
                // Old disks may run a job anew while its launcher, which has all of the first run's output, is cut off.
                let first_run = exited.filter(|all| harmed_disks > 0 && all.len() == plan.program.size as usize);
                return match first_run {
                    Some(all) if verdict.is_err() => check_whole(job, plan.program, &published, |rank| &all[&rank]),
                    _ => verdict,
                };
            }
            _ => {}
        }
        Ok(())
    }
}

fn check_whole<'a>(job: JobId, program: Program, published: &Streams, process: impl Fn(Rank) -> &'a Toy) -> Verdict {
    let mut expected = undisturbed(program, |rank| &process(rank).outcomes)?;
    expected.retain(|stream, _| stream.to == Rank::LAUNCHER);
    match expected.keys().chain(published.keys()).find(|stream| expected.get(stream) != published.get(stream)) {
        Some(stream) => Err(format!("job {job} published other bytes on {stream:?} than an undisturbed run")),
        None => Ok(()),
    }
}

/// A program that makes no choices has only one output, so even what a restart takes back must have been a part of it.
fn check_beginnings(job: JobId, program: Program, published: &Streams) -> Verdict {
    if program.sees_order {
        return Ok(());
    }
    let no_outcomes = Vec::new();
    let expected = undisturbed(program, |_| &no_outcomes)?;
    let is_right = |stream, bytes| expected.get(stream).is_some_and(|all: &Vec<u8>| all.starts_with(bytes));
    match published.iter().find(|(stream, bytes)| !bytes.is_empty() && !is_right(stream, bytes)) {
        Some((stream, _)) => Err(format!("job {job} published wrong bytes on {stream:?} before it stopped")),
        None => Ok(()),
    }
}

fn undisturbed<'a>(program: Program, outcomes: impl Fn(Rank) -> &'a Vec<u64>) -> Result<Streams, String> {
    let mut ranks: Vec<_> =
        (0..program.size).map(Rank).map(|rank| (Toy::new(program, rank), &outcomes(rank)[..])).collect();
    let mut streams = Streams::new();
    while !ranks.is_empty() {
        let mut moved = false;
        ranks.retain_mut(|(toy, script)| {
            let (before, pause) =
                (toy.progress, toy.run(&mut Plain { streams: &mut streams, script, sees_order: program.sees_order }));
            moved |= pause != Yield::Blocked || toy.progress > before;
            pause != Yield::Finished
        });
        if !moved {
            return Err("no undisturbed run has the outcomes that the ranks saw".into());
        }
    }
    Ok(streams)
}

struct Plain<'a, 'b> {
    streams: &'a mut Streams,
    script: &'a mut &'b [u64],
    sees_order: bool,
}

impl Runtime for Plain<'_, '_> {
    fn clock(&mut self) -> u64 {
        self.script.split_off_first().copied().unwrap_or_default()
    }

    fn noise(&mut self) -> u64 {
        self.clock()
    }

    fn choose(&mut self, _: &[(Stream, Offset)], _: bool) -> Option<u64> {
        self.script.split_off_first().copied()
    }

    fn wait_for(&mut self, sources: &[(Stream, Offset)]) -> Option<Rank> {
        if !self.sees_order {
            return Some(sources[0].0.from);
        }
        self.script.split_off_first().map(|rank| Rank(*rank as u32))
    }

    fn read(&mut self, stream: Stream, at: Offset) -> &[u8] {
        self.streams.get(&stream).map_or(&[], |bytes| &bytes[at as usize..])
    }

    fn write(&mut self, stream: Stream, _: Offset, bytes: &[u8]) {
        self.streams.entry(stream).or_default().extend(bytes);
        if stream.lane == Lane::Files {
            let back = Stream { from: Rank::LAUNCHER, to: stream.from, lane: Lane::Files };
            self.streams.entry(back).or_default().extend(file_reply(bytes));
        }
    }
}
