//! Summaries of a handful of measurements.

/// The smallest value that at least this share of the values do not exceed. There must be one.
pub fn percentile(values: &[f64], share: f64) -> f64 {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    sorted[((share * sorted.len() as f64).ceil() as usize).max(1) - 1]
}

/// The middle value, or the mean of the two in the middle.
pub fn median(values: &[f64]) -> f64 {
    let negated: Vec<_> = values.iter().map(|value| -value).collect();
    (percentile(values, 0.5) - percentile(&negated, 0.5)) / 2.0
}

/// NaN if there are none.
pub fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

/// The median, then every value in the order measured.
pub fn with_all(values: &[f64]) -> String {
    let all: Vec<_> = values.iter().map(|value| format!("{value:.2}")).collect();
    format!("{:.2} ({})", median(values), all.join(", "))
}
