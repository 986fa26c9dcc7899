//! Where a run's time went, from when each of its lines was printed.

use std::ops::Range;

use holdfast_testbed::event::{History, Kind};

use crate::stall::{Loss, stall};

/// The time from one line to the next is put down to the first of these that was going on.
const CAUSES: [&str; 3] = ["stalls", "moves", "checkpoints"];

/// The Unix times in which each of [`CAUSES`] was going on.
fn spans(history: &History, losses: &[Loss]) -> [Vec<Range<f64>>; 3] {
    let stalls = losses.iter().filter_map(|loss| Some(loss.time..loss.time + stall(history, loss)?.total()));
    let (mut moves, mut checkpoints) = (Vec::new(), Vec::new());
    for event in &history.0 {
        match event.kind {
            Kind::Moved(_) => moves.push(event.time - 0.5..event.time),
            Kind::Saved { seconds, .. } => checkpoints.push(event.time - seconds..event.time),
            _ => {}
        }
    }
    [stalls.collect(), moves, checkpoints]
}

/// Compares the run with its own quiet stretches, which a drifting host slows just as much. `printed` has the Unix time
/// of each line, and the run took `all_lost` seconds more than the unprotected one.
pub fn print(history: &History, losses: &[Loss], printed: &[f64], all_lost: f64) {
    let spans = spans(history, losses);
    let cause =
        |gap: &[f64]| spans.iter().position(|spans| spans.iter().any(|span| span.start < gap[1] && gap[0] < span.end));
    let gaps: Vec<_> = printed.windows(2).map(|gap| (cause(gap), gap[1] - gap[0])).collect();
    let of = |wanted| gaps.iter().filter(move |(cause, _)| *cause == wanted).map(|(_, seconds)| *seconds);
    let quiet = of(None).count();
    if quiet == 0 {
        return;
    }
    let usual = of(None).sum::<f64>() / quiet as f64;
    println!(
        "\nseconds lost, against the {quiet} of {} lines that came in quiet times, {usual:.3} s apart",
        gaps.len()
    );
    let mut explained = 0.0;
    for (index, name) in CAUSES.iter().enumerate() {
        let lost: f64 = of(Some(index)).map(|seconds| seconds - usual).sum();
        println!("{name:>24}{lost:8.1}");
        explained += lost;
    }
    println!("{:>24}{:8.1}", "logging, start, drift", all_lost - explained);
}
