//! The scale benchmark's figures against the number of machines.

use std::collections::BTreeMap;
use std::error::Error;
use std::fs;
use std::path::Path;

use plotters::prelude::*;

/// Each panel has the figures whose names begin so.
const PANELS: [&str; 6] =
    ["seconds to ", "private MB a rank", "sockets an agent", "decrees a second", "% of a core", "stall after"];
const COLOURS: [RGBColor; 2] = [RGBColor(0x18, 0x64, 0xab), RGBColor(0xe8, 0x59, 0x0c)];

/// By the figure's name, and then by the number of machines.
type Series = BTreeMap<String, BTreeMap<u32, f64>>;

fn read(folder: &Path) -> Result<Series, Box<dyn Error>> {
    let mut series = Series::new();
    for size in fs::read_dir(folder)?.flatten() {
        let Ok(machines) = size.file_name().to_string_lossy().parse() else { continue };
        let figures = fs::read_to_string(size.path().join("figures.tsv")).unwrap_or_default();
        for (name, value) in figures.lines().filter_map(|line| line.split_once('\t')) {
            series.entry(name.to_owned()).or_default().insert(machines, value.parse()?);
        }
    }
    Ok(series)
}

/// Draws an SVG file from the `figures.tsv` of every size in `folder`.
pub fn draw(folder: &Path, path: &Path) -> Result<(), Box<dyn Error>> {
    let series = read(folder)?;
    let page = SVGBackend::new(path, (1320, 640)).into_drawing_area();
    page.fill(&WHITE)?;
    for (area, panel) in page.split_evenly((2, 3)).iter().zip(PANELS) {
        let lines: Vec<_> = series.iter().filter(|(name, _)| name.starts_with(panel)).collect();
        let top = lines.iter().flat_map(|(_, points)| points.values().copied()).fold(0.1, f64::max);
        let sizes = (12u32..1300).log_scale().with_key_points(vec![16, 64, 256, 1000]);
        let mut chart = ChartBuilder::on(area);
        chart.margin(12).x_label_area_size(36).y_label_area_size(44);
        let mut chart = chart.build_cartesian_2d(sizes, 0.0..1.35 * top)?;
        chart.configure_mesh().max_light_lines(0).y_labels(6).x_desc("machines").draw()?;
        for ((name, points), colour) in lines.into_iter().zip(COLOURS) {
            let line = LineSeries::new(points.clone(), colour.filled().stroke_width(2)).point_size(3);
            let key = move |(x, y)| PathElement::new([(x, y), (x + 16, y)], colour.stroke_width(2));
            chart.draw_series(line)?.label(name).legend(key);
        }
        chart.configure_series_labels().position(SeriesLabelPosition::UpperLeft).background_style(WHITE).draw()?;
    }
    Ok(page.present()?)
}
