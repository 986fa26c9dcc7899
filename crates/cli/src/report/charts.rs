//! The report's pictures. Marks are gathered into cells of a fixed grid, so no job makes a picture large or slow.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::Result;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;

use super::story::{Story, Wait};

const WIDTH: u32 = 1040;
const COLUMNS: f64 = 480.0;
const ROWS_MAX: usize = 128;
/// Up to this many, each machine has a row with its name.
const NAMED_ROWS_MAX: usize = 48;

pub const PRESENT: RGBColor = RGBColor(0xc5, 0xd3, 0xe0);
pub const LOST: RGBColor = RGBColor(0xc9, 0x2a, 0x2a);
pub const MOVED: RGBColor = RGBColor(0x0c, 0x85, 0x99);
pub const LOGS: RGBColor = RGBColor(0x18, 0x64, 0xab);
pub const IMAGES: RGBColor = RGBColor(0x86, 0x8e, 0x96);
const GRID: RGBColor = RGBColor(0xe9, 0xec, 0xef);

pub fn colour(wait: Wait) -> RGBColor {
    match wait {
        Wait::Pause => RGBColor(0x97, 0x75, 0xfa),
        Wait::Fence => LOST,
        Wait::Restore => RGBColor(0xe8, 0x59, 0x0c),
        Wait::Replay => RGBColor(0xfa, 0xb0, 0x05),
    }
}

type Chart<'a, 'b> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, RangedCoordf64>>;

/// What the charts of one job share.
pub struct Charts<'a> {
    story: &'a Story,
    /// The time axis's unit, in seconds, and its name.
    unit: (f64, &'static str),
}

struct Axis<'a> {
    range: Range<f64>,
    labels: usize,
    label: &'a dyn Fn(&f64) -> String,
}

impl<'a> Charts<'a> {
    pub fn new(story: &'a Story) -> Charts<'a> {
        let unit = match story.duration {
            ..300.0 => (1.0, "s"),
            ..18_000.0 => (60.0, "min"),
            _ => (3600.0, "h"),
        };
        Charts { story, unit }
    }

    fn end(&self) -> f64 {
        self.story.duration.max(0.001) / self.unit.0
    }

    /// The columns that a stretch of time touches, which are at least one.
    fn columns(&self, time: &Range<f64>) -> Range<u32> {
        let column = |time: f64| (time / self.unit.0 / self.end() * COLUMNS).min(COLUMNS - 1.0) as u32;
        column(time.start)..column(time.end) + 1
    }

    fn block(&self, columns: Range<u32>, rows: Range<f64>, style: impl Into<ShapeStyle>) -> Rectangle<(f64, f64)> {
        let x = |column| f64::from(column) / COLUMNS * self.end();
        Rectangle::new([(x(columns.start), rows.start), (x(columns.end), rows.end)], style.into().filled())
    }

    fn draw(&self, height: u32, axis: Axis, contents: impl FnOnce(&mut Chart) -> Result<()>) -> Result<String> {
        let mut svg = String::new();
        let area = SVGBackend::with_string(&mut svg, (WIDTH, height + 44)).into_drawing_area();
        let mut builder = ChartBuilder::on(&area);
        builder.margin_top(10).margin_right(24).x_label_area_size(34).y_label_area_size(110);
        let mut chart = builder.build_cartesian_2d(0.0..self.end(), axis.range.clone())?;
        let time = |time: &f64| format!("{} {}", (time * 1000.0).round() / 1000.0, self.unit.1);
        let mut mesh = chart.configure_mesh();
        mesh.label_style(("sans-serif", 15)).max_light_lines(0).bold_line_style(GRID).axis_style(IMAGES);
        mesh.x_label_formatter(&time).y_labels(axis.labels).y_label_formatter(axis.label).draw()?;
        let paused = self.story.pauses.iter().flat_map(|pause| self.columns(pause)).collect::<BTreeSet<_>>();
        let band = |columns| self.block(columns, axis.range.clone(), colour(Wait::Pause).mix(0.35));
        contents(&mut chart)?;
        chart.draw_series(runs(paused).map(band))?;
        drop(chart);
        drop(area);
        Ok(svg)
    }

    /// A row for each machine, or for many machines their number.
    pub fn machines(&self) -> Result<String> {
        let (stays, mut names) = (&self.story.stays, Vec::<&str>::new());
        for stay in stays {
            if names.len() <= NAMED_ROWS_MAX && !names.contains(&&*stay.machine) {
                names.push(&stay.machine);
            }
        }
        if names.len() > NAMED_ROWS_MAX {
            return self.census();
        }
        let name = |row: &f64| names.get(-row as usize).filter(|_| row.fract() == 0.0).map(|it| shorten(it));
        let label = &|row: &f64| name(row).unwrap_or_default();
        let axis = Axis { range: 0.5 - names.len() as f64..0.5, labels: names.len() + 1, label };
        self.draw(17 * names.len().max(3) as u32, axis, |chart| {
            // Backwards, so that a machine's return does not hide its loss.
            for stay in stays.iter().rev() {
                let row = -(names.iter().position(|name| *name == stay.machine).expect("listed") as f64);
                let end = self.columns(&(stay.time.end..stay.time.end));
                let loss =
                    stay.lost.then(|| self.block(end.start.saturating_sub(1)..end.end, row - 0.45..row + 0.45, LOST));
                chart.draw_series(
                    [self.block(self.columns(&stay.time), row - 0.3..row + 0.3, PRESENT)].into_iter().chain(loss),
                )?;
            }
            Ok(())
        })
    }

    fn census(&self) -> Result<String> {
        let (mut alive, mut lost) = (vec![0.0; COLUMNS as usize], vec![0.0; COLUMNS as usize]);
        for stay in &self.story.stays {
            let columns = self.columns(&stay.time);
            // It counts where it was there at the column's end, or a machine and its replacement would both count.
            let gone = stay.time.end < self.story.duration;
            (columns.start..columns.end - u32::from(gone)).for_each(|column| alive[column as usize] += 1.0);
            lost[columns.end as usize - 1] += f64::from(stay.lost);
        }
        let top = alive.iter().zip(&lost).map(|(alive, lost)| alive + lost).fold(1.0, f64::max) * 1.05;
        self.draw(200, Axis { range: 0.0..top, labels: 6, label: &|count| format!("{count:.0}") }, |chart| {
            for (column, (&alive, &lost)) in (0..).zip(alive.iter().zip(&lost)) {
                let loss =
                    (lost > 0.0).then(|| self.block(column..column + 1, alive..alive + lost.max(top / 100.0), LOST));
                chart.draw_series([self.block(column..column + 1, 0.0..alive, PRESENT)].into_iter().chain(loss))?;
            }
            Ok(())
        })
    }

    /// When each rank was away, replayed or moved.
    pub fn ranks(&self) -> Result<String> {
        let ranks = self.story.tally.ranks;
        let per_row = ranks.div_ceil(ROWS_MAX as u32);
        // A move is the least news, and so gives way to any wait in its cell.
        let moves = self.story.moves.iter().map(|&(rank, time)| (rank, time..time, None));
        let outages = self.story.outages.iter().map(|(rank, time, wait)| (*rank, time.clone(), Some(*wait)));
        let mut cells = BTreeMap::new();
        for (rank, time, wait) in moves.chain(outages) {
            cells.extend(self.columns(&time).map(|column| ((rank / per_row, column), wait)));
        }
        let mut marks = BTreeMap::<_, BTreeSet<u32>>::new();
        cells.into_iter().for_each(|((row, column), wait)| _ = marks.entry((row, wait)).or_default().insert(column));
        let label = &|rank: &f64| if rank.fract() == 0.0 { format!("rank {}", rank.abs()) } else { String::new() };
        let axis = Axis { range: 0.5 - f64::from(ranks)..0.5, labels: 9, label };
        self.draw((ranks * 14).clamp(60, 384), axis, |chart| {
            for ((row, wait), columns) in marks {
                let rows = 0.5 - f64::from(ranks.min((row + 1) * per_row))..0.5 - f64::from(row * per_row);
                chart
                    .draw_series(runs(columns).map(|run| self.block(run, rows.clone(), wait.map_or(MOVED, colour))))?;
            }
            Ok(())
        })
    }

    /// The size of all logs and of all checkpoints.
    pub fn sizes(&self) -> Result<String> {
        let samples = &self.story.samples;
        let top = samples.iter().map(|sample| sample.image_bytes.max(sample.log_bytes)).max().unwrap_or(1) as f64;
        let units = [(1e12, "TB"), (1e9, "GB"), (1e6, "MB")];
        let (unit, name) = units.into_iter().find(|(unit, _)| top >= *unit).unwrap_or((1e3, "kB"));
        let label = &|size: &f64| format!("{} {name}", (size * 100.0).round() / 100.0);
        self.draw(200, Axis { range: 0.0..top * 1.05 / unit, labels: 6, label }, |chart| {
            for (colour, is_log) in [(IMAGES, false), (LOGS, true)] {
                let bytes = samples.iter().map(|it| (it.time, if is_log { it.log_bytes } else { it.image_bytes }));
                let points = bytes.map(|(time, bytes)| (time / self.unit.0, bytes as f64 / unit));
                chart.draw_series(LineSeries::new(points, colour.stroke_width(2)))?;
            }
            Ok(())
        })
    }
}

/// The end of a long name, which is where the names of a fleet differ.
fn shorten(name: &str) -> String {
    name.char_indices().nth_back(13).map_or(name.into(), |(at, _)| format!("…{}", &name[at..]))
}

/// Joins neighbours.
fn runs(columns: BTreeSet<u32>) -> impl Iterator<Item = Range<u32>> {
    let columns = Vec::from_iter(columns);
    columns.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[run.len() - 1] + 1).collect::<Vec<_>>().into_iter()
}
