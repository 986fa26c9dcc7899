//! The readable account of a run.

use super::{SiteId, World};

/// Longer lines are cut.
const WIDTH: usize = 420;

impl World<'_> {
    pub(super) fn trace(&mut self, site: SiteId, line: impl FnOnce() -> String) {
        if self.tracing {
            let line: String = shorten(&line()).chars().take(WIDTH).collect();
            self.outcome.trace.push(format!("{:>7} {:<3} {line}", self.now, self.name(site)));
        }
    }

    pub(super) fn name(&self, site: SiteId) -> String {
        format!("{}{site}", if self.machines().contains(&site) { 'm' } else { 'l' })
    }
}

/// Writes a machine's id as its site and a tag for its life, and a stamp as its layout and call.
fn shorten(line: &str) -> String {
    let mut short = String::new();
    for run in line.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()) {
        let run = String::from_utf8_lossy(run);
        match run.parse::<u64>() {
            Ok(id) if id >= 1 << 48 => short += &format!("m{}#{:02}", id % 1_000_000, id / 1_000_000 % 100),
            Ok(stamp) if stamp >= 1 << 32 => short += &format!("{}.{}", stamp >> 32, stamp as u32),
            _ => short += &run,
        }
    }
    let wrappers = [("MachineId(", "("), ("CheckpointId(", "("), ("Rank(4294967295)", "launcher"), ("JobId(", "(")];
    wrappers.iter().fold(short, |line, (long, short)| line.replace(long, short))
}
