//! Promise 2: each message is received exactly once, in the order in which it was sent.

use holdfast_protocol::{Lane, Rank};

use super::{Finishers, Sight, Verdict};

/// When a job completes, what each rank remembers having received is what its senders remember having sent.
pub(super) fn see(sight: &Sight, finishers: &Finishers) -> Verdict {
    let Sight::Ended { job, plan, ending, .. } = *sight else { return Ok(()) };
    for rank in (0..plan.program.size).map(Rank).filter(|_| ending.code == 0) {
        let toy = |rank| finishers.get(&(job, rank)).map(|(_, toy)| toy).ok_or(format!("rank {rank} never finished"));
        let ends = toy(rank)?.sent.keys().chain(toy(rank)?.received.keys());
        for stream in ends.filter(|stream| stream.lane == Lane::Data) {
            let (sent, received) = (toy(stream.from)?.sent.get(stream), toy(stream.to)?.received.get(stream));
            if sent != received {
                return Err(format!("in job {job}, {stream:?} had {sent:?} sent but {received:?} received"));
            }
        }
    }
    Ok(())
}
