//! Asks the machines now and then what their ranks have sent, and proposes to regroup those where that pays.
//!
//! The launcher does this because a large job's graph is megabytes, and no rank waits while it is divided.

use std::collections::BTreeMap;

use crate::cluster::{Job, JobLogEntry, Protect};
use crate::io::frame::JobFrame;
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::ids::*;
use crate::types::traffic::RankTraffic;

/// Ranks are cheapest to move before their first checkpoint, so counts come often at first, and then after a quarter of the job's age.
const FIRST_COUNT: Millis = 2_000;
const SHORTEST_PERIOD: Millis = 4_000;
const LONGEST_PERIOD: Millis = 600_000;
/// A job is expected to run this much longer than it has so far.
const EXPECTED_RUN: Millis = 300_000;
/// With fewer machines, or fewer ranks on each, there is little to gain.
const FEWEST: usize = 4;

#[derive(Default)]
pub(super) struct TrafficWatch {
    began_at: Option<Millis>,
    ask_at: Millis,
    /// The answers so far, while any is awaited.
    answers: Option<BTreeMap<Rank, RankTraffic>>,
    /// The last complete counts, and their times.
    counts: Vec<(Millis, Vec<RankTraffic>)>,
}

fn hosts(job: &Job) -> Vec<MachineId> {
    job.roster.iter().copied().filter(|machine| !job.posts.hosted_by(*machine).is_empty()).collect()
}

impl TrafficWatch {
    pub fn advance(&mut self, context: &mut Context) {
        let (job, now) = (context.job, context.now);
        if now < self.ask_at || job.roster.is_empty() || !job.spec.regroups || job.spec.protect == Protect::None {
            return;
        }
        let Some(began_at) = self.began_at else {
            return (self.began_at, self.ask_at) = (Some(now), now + FIRST_COUNT);
        };
        self.ask_at = now + ((now - began_at) / 4).clamp(SHORTEST_PERIOD, LONGEST_PERIOD);
        let hosts = hosts(job);
        if hosts.len() >= FEWEST && job.spec.size as usize >= FEWEST * hosts.len() {
            self.answers = Some(BTreeMap::new());
            hosts.into_iter().for_each(|host| context.send(host, JobFrame::CountTraffic));
        }
    }

    pub fn handle_answer(&mut self, context: &mut Context, ranks: Vec<(Rank, RankTraffic)>) {
        let (job, now) = (context.job, context.now);
        self.answers.iter_mut().for_each(|answers| answers.extend(ranks.iter().cloned()));
        let Some(answers) = self.answers.take_if(|answers| answers.len() == job.posts.len()) else { return };
        self.counts.push((now, answers.into_values().collect()));
        let [(first_at, first), (second_at, second), (_, third)] = &self.counts[..] else { return };
        let periods = [(first, second), (second, third)];
        let [earlier, later] =
            periods.map(|(from, to)| Vec::from_iter(to.iter().zip(from).map(|(to, from)| to.since(from))));
        // A program whose pattern has changed once may change it again, so further moves must repay in the time that it has held.
        let horizon =
            if job.regroupings == 0 { EXPECTED_RUN + now - self.began_at.unwrap_or(now) } else { now - first_at };
        let periods = horizon as f64 / (now - second_at).max(1) as f64;
        self.counts.remove(0);
        if let Some(trades) = job.plan_regrouping(context.members, [&earlier, &later], periods) {
            mark("a launcher finds a better grouping");
            context.propose(JobLogEntry::Regroup { layout: job.layout, trades });
        }
    }
}
