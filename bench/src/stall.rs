//! How long each loss held the job up, and on what.

use holdfast_testbed::event::{History, Kind};

/// A machine that was destroyed.
#[derive(Clone, Debug)]
pub struct Loss {
    /// When its link was cut, in Unix seconds.
    pub time: f64,
    pub machine: String,
}

/// Seconds that each phase of a recovery took. A phase ends when the last of the machine's ranks is through it.
#[derive(Debug, PartialEq)]
pub struct Stall {
    pub ranks: usize,
    pub detect: f64,
    /// Zero if the events do not mark its end, and then part of `restore`.
    pub fence: f64,
    pub restore: f64,
    pub replay: f64,
}

impl Stall {
    pub fn total(&self) -> f64 {
        self.detect + self.fence + self.restore + self.replay
    }
}

/// The stall that a loss caused, or `None` if no rank had to be restored.
pub fn stall(history: &History, loss: &Loss) -> Option<Stall> {
    let later = history.since(loss.time);
    let first = |wanted: &dyn Fn(&Kind) -> bool| {
        later.0.iter().filter(|event| wanted(&event.kind)).map(|event| event.time).min_by(f64::total_cmp)
    };
    let lost = first(&|kind| matches!(kind, Kind::Lost { machine } if *machine == loss.machine))?;
    let until_lost = History(history.0.iter().filter(|event| event.time <= lost).cloned().collect());
    let victims: Vec<_> = until_lost.placement().into_values().filter(|rank| rank.machine == loss.machine).collect();

    // A rank that is lost again while it replays ends its phases in a still later epoch.
    let end_of = |phase: fn(&Kind) -> Option<(u32, u64)>| {
        let ends = victims.iter().filter_map(|victim| {
            first(&|kind| phase(kind).is_some_and(|(rank, epoch)| rank == victim.rank && epoch > victim.epoch))
        });
        ends.max_by(f64::total_cmp)
    };
    let restored = end_of(|kind| match kind {
        Kind::Restored { incarnation, .. } => Some((incarnation.rank, incarnation.epoch)),
        _ => None,
    })?;
    let fenced = end_of(|kind| match *kind {
        Kind::Replaced { rank, epoch } => Some((rank, epoch)),
        _ => None,
    });
    let caught_up = end_of(|kind| match *kind {
        Kind::CaughtUp { rank, epoch } => Some((rank, epoch)),
        _ => None,
    });
    let (fenced, caught_up) = (fenced.unwrap_or(lost), caught_up.unwrap_or(restored));
    Some(Stall {
        ranks: victims.len(),
        detect: lost - loss.time,
        fence: fenced - lost,
        restore: restored - fenced,
        replay: caught_up - restored,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_phase_lasts_until_the_slowest_rank_is_through_it() {
        let mut history = History::default();
        history.extend(
            r#"{"time":0,"event":"started","rank":0,"epoch":1,"machine":"a","pid":5}
{"time":0,"event":"started","rank":1,"epoch":1,"machine":"a","pid":6}
{"time":11,"event":"lost","machine":"a"}
{"time":11.25,"event":"replaced","rank":0,"epoch":2}
{"time":11.5,"event":"replaced","rank":1,"epoch":2}
{"time":12,"event":"restored","rank":0,"epoch":2,"machine":"b","pid":7,"checkpoint":1}
{"time":12.5,"event":"caught_up","rank":0,"epoch":2}
{"time":13.5,"event":"restored","rank":1,"epoch":2,"machine":"b","pid":8,"checkpoint":1}
{"time":17.5,"event":"caught_up","rank":1,"epoch":2}
{"time":31,"event":"lost","machine":"spare"}"#,
        );
        let of = |time, machine: &str| stall(&history, &Loss { time, machine: machine.into() });
        assert_eq!(of(10.0, "a"), Some(Stall { ranks: 2, detect: 1.0, fence: 0.5, restore: 2.0, replay: 4.0 }));
        assert_eq!(of(30.0, "spare"), None);
    }
}
