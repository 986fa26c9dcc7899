//! The README's plot of where jobs' time has gone.

use std::error::Error;
use std::fs;
use std::path::PathBuf;

use plotters::prelude::*;

const COLOURS: [u32; 6] = [0x868e96, 0x74c0fc, 0x1864ab, 0xe8590c, 0xfab005, 0x2f9e44];
const ROW_HEIGHT: u32 = 30;

#[derive(clap::Args)]
pub struct Options {
    /// Columns with tabs between them: a run's name, its wall time, and the seconds lost to each cause that the first line names
    #[arg(default_value = "journal/time-spent.tsv")]
    table: PathBuf,
    #[arg(default_value = "docs/time-spent.svg")]
    plot: PathBuf,
}

/// A run's name, and the percentage of its time that each cause took.
fn parse(line: &str) -> Result<(&str, Vec<f64>), Box<dyn Error>> {
    let (name, seconds) = line.split_once('\t').ok_or("a line has no tabs")?;
    let seconds = seconds.split('\t').map(str::parse).collect::<Result<Vec<f64>, _>>()?;
    Ok((name, seconds[1..].iter().map(|part| 100.0 * part / seconds[0]).collect()))
}

pub fn draw(options: &Options) -> Result<(), Box<dyn Error>> {
    let table = fs::read_to_string(&options.table)?;
    let (header, lines) = table.split_once('\n').ok_or("the table is empty")?;
    let runs = lines.lines().rev().map(parse).collect::<Result<Vec<_>, _>>()?;
    let most = runs.iter().map(|(_, parts)| parts.iter().sum()).fold(0.0, f64::max);

    let page = SVGBackend::new(&options.plot, (860, 70 + ROW_HEIGHT * runs.len() as u32)).into_drawing_area();
    page.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&page);
    chart.margin(12).x_label_area_size(40).y_label_area_size(190);
    let mut chart = chart.build_cartesian_2d(0.0..1.25 * most, (0..runs.len() - 1).into_segmented())?;
    let name = |row: &SegmentValue<usize>| {
        if let SegmentValue::CenterOf(row) = *row { runs[row].0.into() } else { String::new() }
    };
    let mut mesh = chart.configure_mesh();
    mesh.disable_y_mesh().x_max_light_lines(0).y_labels(runs.len()).y_label_formatter(&name);
    mesh.x_label_formatter(&|percent| format!("{percent:.0}%")).x_desc("of the wall time").draw()?;
    for ((column, cause), colour) in header.split('\t').skip(2).enumerate().zip(COLOURS) {
        let [_, red, green, blue] = colour.to_be_bytes();
        let style = RGBColor(red, green, blue).filled();
        let bar = |(row, (_, parts)): (usize, &(&str, Vec<f64>))| {
            let start: f64 = parts[..column].iter().sum();
            let corners = [(start, SegmentValue::Exact(row)), (start + parts[column], SegmentValue::Exact(row + 1))];
            let mut bar = Rectangle::new(corners, style);
            bar.set_margin(4, 4, 0, 0);
            bar
        };
        let key = move |(x, y)| Rectangle::new([(x, y - 5), (x + 12, y + 5)], style);
        chart.draw_series(runs.iter().enumerate().map(bar))?.label(cause).legend(key);
    }
    chart.configure_series_labels().position(SeriesLabelPosition::UpperRight).background_style(WHITE).draw()?;
    Ok(page.present()?)
}
