//! One HTML page about a job, which needs nothing else to be read.

mod charts;
mod footprint;
mod story;

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use holdfast_protocol::{Rank, name_ranks};
use indicatif::DecimalBytes;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use plotters::style::RGBColor;

use crate::units::{count, seconds};
use charts::{Charts, IMAGES, LOGS, LOST, MOVED, PRESENT, colour};
pub use footprint::Footprint;
pub use story::Story;
use story::{Stall, Wait};

const STALLS_LISTED: usize = 12;
const WARNINGS_LISTED: usize = 25;
const WAITS: [(Wait, &str); 4] =
    [(Wait::Fence, "fencing"), (Wait::Restore, "restoring"), (Wait::Replay, "replaying"), (Wait::Pause, "paused")];

pub fn page(story: &Story) -> Result<String> {
    let (charts, tally) = (Charts::new(story), &story.tally);
    let began = humantime::format_rfc3339(UNIX_EPOCH + Duration::from_secs(tally.began as u64));
    let stalled: f64 = story.stalls.iter().map(|stall| stall.time.end - stall.time.start).sum();
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            meta charset="utf-8";
            meta name="viewport" content="width=device-width";
            title { "Holdfast job " (tally.job) }
            style { (PreEscaped(include_str!("page.css"))) }
            @if let Some(footprint) = Footprint::of(story) { (PreEscaped(footprint.to_html())) }
            h1 { "Job " (tally.job) }
            p { (count(tally.ranks as usize, "rank")) ", launched " (began) ". " (outcome(story)) }
            .figures {
                (figure(seconds(story.duration), "in all"))
                (figure(tally.losses, "machines lost"))
                (figure(tally.restorations, "ranks restored"))
                (figure(story.moves.len(), "ranks moved"))
                (figure(format!("{:.1}%", 100.0 * stalled.abs() / story.duration.max(0.001)), "of the time stalled"))
                (figure(DecimalBytes(tally.logged_bytes()), "logged"))
            }
            h2 { "Machines" }
            p { (key(PRESENT, "in the pool")) (key(LOST, "lost")) (key(colour(Wait::Pause), "job paused")) }
            (PreEscaped(charts.machines()?))
            h2 { "Ranks" }
            p { @for (wait, name) in WAITS { (key(colour(wait), name)) } (key(MOVED, "moved")) }
            (PreEscaped(charts.ranks()?))
            h2 { "Where the lost time went" }
            (time_spent(story))
            @if story.stalls.is_empty() { p { "The job never stalled." } } @else { (lost_time(story)) }
            h2 { "Logs and checkpoints" }
            @if story.samples.is_empty() { p { "No checkpoint was saved." } } @else {
                p { (key(LOGS, "logs: what all ranks sent between two checkpoints")) (key(IMAGES, "one checkpoint of all ranks")) }
                (PreEscaped(charts.sizes()?))
            }
            @if !story.warnings.is_empty() {
                h2 { "Warnings" }
                ul { @for warning in story.warnings.iter().take(WARNINGS_LISTED) { li { (warning) } } }
            }
        }
    };
    Ok(page.into_string())
}

fn outcome(story: &Story) -> String {
    match &story.ending {
        None => "It had not ended when its events did.".into(),
        Some((0, _)) => "It finished.".into(),
        Some((code, None)) => format!("It ended with code {code}."),
        Some((code, Some(reason))) => format!("It ended with code {code}: {reason}"),
    }
}

fn clock(seconds: f64) -> String {
    let seconds = seconds as u64;
    format!("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}

fn figure(value: impl std::fmt::Display, meaning: &str) -> Markup {
    html! { div { b { (value.to_string()) } span { (meaning) } } }
}

fn background(RGBColor(red, green, blue): RGBColor) -> String {
    format!("background:#{red:02x}{green:02x}{blue:02x}")
}

fn key(colour: RGBColor, meaning: &str) -> Markup {
    html! { span.key { i style=(background(colour)) {} (meaning) } }
}

fn time_spent(story: &Story) -> Markup {
    let parts = story.tally.time_spent();
    let all: f64 = parts.iter().map(|(_, time)| time).sum();
    html! {
        table {
            @for (name, time) in parts {
                tr { td { (name) } td { (seconds(time)) } td { (format!("{:.1}%", 100.0 * time / all)) } }
            }
        }
    }
}

fn lost_time(story: &Story) -> Markup {
    let total = |wait| story.stalls.iter().filter_map(|stall| stall.waits.get(&wait)).fold(0.0, |sum, part| sum + part);
    let length = |stall: &Stall| stall.time.end - stall.time.start;
    let mut longest: Vec<_> = story.stalls.iter().collect();
    longest.sort_by(|a, b| length(b).total_cmp(&length(a)));
    longest.truncate(STALLS_LISTED);
    longest.sort_by(|a, b| a.time.start.total_cmp(&b.time.start));
    html! {
        .bar { @for (wait, _) in WAITS { div style={ (background(colour(wait))) ";flex:" (total(wait) * 1000.0) } {} } }
        p { @for (wait, name) in WAITS { (key(colour(wait), &format!("{name} {}", seconds(total(wait))))) } }
        p.note {
            "Each stall is timed from the moment that a machine is given up."
            @if longest.len() < story.stalls.len() { " Below are the longest of " (story.stalls.len()) " stalls." }
        }
        table {
            tr { th { "at" } th { "stalled" } @for (_, name) in WAITS { th { (name) } } th { "cause" } }
            @for stall in longest {
                tr {
                    td { (clock(stall.time.start)) }
                    td { (seconds(length(stall))) }
                    @for (wait, _) in WAITS { td { (stall.waits.get(&wait).map_or("".into(), |time| seconds(*time))) } }
                    td { (cause(stall)) }
                }
            }
        }
    }
}

fn cause(Stall { machines, pause, ranks, .. }: &Stall) -> String {
    let listed = name_ranks(&ranks.iter().copied().map(Rank).collect::<Vec<_>>());
    let listed = if listed.len() > 40 { count(ranks.len(), "rank") } else { listed };
    let loss = match machines.len() {
        _ if ranks.is_empty() => None,
        0 => Some(format!("{listed} failed")),
        1..=3 => Some(format!("{} lost, with {listed}", machines.join(", "))),
        many => Some(format!("{many} machines lost, with {listed}")),
    };
    loss.into_iter().chain(pause.clone()).collect::<Vec<_>>().join("; ")
}
