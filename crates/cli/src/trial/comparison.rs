//! Tells what faults changed in a program's output from what differs between any two of its runs.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

/// Larger files are only compared byte for byte.
const TEXT_MAX: u64 = 256 << 20;
/// How much of a line is shown.
const QUOTED: usize = 100;

/// How one output of the run with faults compares with the same of the undisturbed runs. Later ones are worse.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finding {
    Same,
    /// Only what is ignored differs.
    Equivalent,
    /// It differs only where undisturbed runs do, or in the order of lines. With the place.
    Varies(String),
    /// It differs where all undisturbed runs agree. With the place.
    Changed(String),
}

/// There must be at least one `undisturbed` file. Lines that contain an `ignored` text are left out.
pub fn compare(undisturbed: &[&Path], disturbed: &Path, ignored: &[String]) -> io::Result<Finding> {
    let first = undisturbed[0];
    if undisturbed.iter().any(|path| path.exists() != first.exists()) {
        return Ok(Finding::Varies("only some runs write it".into()));
    } else if first.exists() != disturbed.exists() {
        return Ok(Finding::Changed(if first.exists() { "it is missing" } else { "it is new" }.into()));
    }
    let mut others = undisturbed[1..].iter().chain([&disturbed]).filter(|_| first.exists());
    let difference = others.find_map(|other| first_difference(first, other).transpose().map(|it| (*other, it)));
    let Some((other, offset)) = difference else { return Ok(Finding::Same) };
    let texts = undisturbed.iter().chain([&disturbed]).map(|path| read_text(path)).collect::<Option<Vec<_>>>();
    if let Some([undisturbed @ .., disturbed]) = texts.as_deref() {
        let undisturbed: Vec<_> = undisturbed.iter().map(|text| Lines::of(text, ignored)).collect();
        return Ok(compare_lines(&undisturbed, &Lines::of(disturbed, ignored)));
    }
    let place = format!("byte {}", offset?);
    Ok(if other == disturbed { Finding::Changed(place) } else { Finding::Varies(place) })
}

fn first_difference(one: &Path, other: &Path) -> io::Result<Option<u64>> {
    let (mut one, mut other, mut offset) = (BufReader::new(File::open(one)?), BufReader::new(File::open(other)?), 0);
    loop {
        let (ours, theirs) = (one.fill_buf()?, other.fill_buf()?);
        let alike = ours.iter().zip(theirs).take_while(|(a, b)| a == b).count();
        if alike == 0 {
            return Ok((!ours.is_empty() || !theirs.is_empty()).then_some(offset));
        }
        one.consume(alike);
        other.consume(alike);
        offset += alike as u64;
    }
}

fn read_text(path: &Path) -> Option<String> {
    let mut text = String::new();
    File::open(path).ok()?.take(TEXT_MAX).read_to_string(&mut text).ok()?;
    ((text.len() as u64) < TEXT_MAX && !text.contains('\0')).then_some(text)
}

/// Lines with their numbers.
#[derive(Clone)]
struct Lines<'a>(Vec<(usize, &'a str)>);

impl<'a> Lines<'a> {
    fn of(text: &'a str, ignored: &[String]) -> Lines<'a> {
        Lines((1..).zip(text.lines()).filter(|(_, line)| !ignored.iter().any(|word| line.contains(word))).collect())
    }

    /// The lines that `other` has too, and the rest. Order does not count here.
    fn split_by(&self, other: &Lines) -> (Lines<'a>, Lines<'a>) {
        let mut counts = HashMap::<&str, isize>::new();
        other.0.iter().for_each(|(_, line)| *counts.entry(line).or_default() += 1);
        let (shared, rest) = self
            .0
            .iter()
            .partition(|(_, line)| counts.get_mut(line).is_some_and(|count| std::mem::replace(count, *count - 1) > 0));
        (Lines(shared), Lines(rest))
    }
}

fn compare_lines(undisturbed: &[Lines], disturbed: &Lines) -> Finding {
    let first = &undisturbed[0];
    let steady = undisturbed[1..].iter().fold(first.clone(), |steady, other| steady.split_by(other).0);
    let (missing, new) = (steady.split_by(disturbed).1, disturbed.split_by(&steady).1);
    let varying: Vec<_> = undisturbed.iter().flat_map(|run| run.split_by(&steady).1.0).collect();
    let place = |(number, line): (usize, &str), others: &[(usize, &str)]| {
        let nearest = others.iter().filter(|it| it.1 != line).min_by_key(|(other, _)| other.abs_diff(number));
        format!("line {number}\n      {}\n      {}", quote(line), quote(nearest.map_or("(nothing)", |it| it.1)))
    };
    // Lines of a kind that varies may agree by chance in all undisturbed runs.
    let kinds: HashSet<_> = varying.iter().map(|(_, line)| words(line)).collect();
    let is_steady = |(_, line): &&(usize, &str)| !kinds.contains(&words(line));
    if let Some(line) = missing.0.iter().find(is_steady) {
        return Finding::Changed(place(*line, &new.0));
    } else if let Some((number, line)) = new.0.iter().find(is_steady) {
        return Finding::Changed(format!("line {number} is new\n      {}", quote(line)));
    }
    match varying.first().or(new.0.first()) {
        Some(line) => Finding::Varies(place(*line, &[&varying[..], &new.0].concat())),
        // Ranks that share a file interleave, which may or may not be harmless.
        None => {
            let mut pairs = undisturbed[1..].iter().chain([disturbed]).flat_map(|run| first.0.iter().zip(&run.0));
            pairs.find(|(ours, theirs)| ours.1 != theirs.1).map_or(Finding::Equivalent, |(ours, theirs)| {
                Finding::Varies(format!("the order of lines, from {}", place(*ours, &[*theirs])))
            })
        }
    }
}

/// A line without its numbers.
fn words(line: &str) -> Vec<&str> {
    let words = line.split(|it: char| !it.is_alphanumeric());
    words.filter(|word| !word.is_empty() && !word.contains(|it: char| it.is_ascii_digit())).collect()
}

fn quote(line: &str) -> String {
    line.trim().chars().take(QUOTED).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find(runs: [&str; 3]) -> Finding {
        let [one, other, disturbed] = runs.map(|text| Lines::of(text, &[]));
        compare_lines(&[one, other], &disturbed)
    }

    #[test]
    fn a_changed_result_is_found_among_dates_that_vary() {
        assert!(matches!(find(["10:00:01\nsum 5", "10:00:09\nsum 5", "sum 5\n10:00:20"]), Finding::Varies(_)));
        assert!(matches!(find(["10:00:01\nsum 5", "10:00:09\nsum 5", "10:00:20\nsum 6"]), Finding::Changed(_)));
    }

    #[test]
    fn lines_in_another_order_are_not_the_same() {
        assert_eq!(find(["a\nb", "a\nb", "a\nb"]), Finding::Equivalent);
        assert!(matches!(find(["a\nb", "a\nb", "b\na"]), Finding::Varies(place) if place.contains("order")));
        assert!(matches!(find(["a\nb", "b\na", "a\nb"]), Finding::Varies(_)));
    }

    #[test]
    fn a_doubled_line_is_a_change_and_a_result_that_varies_is_not_excused() {
        assert!(matches!(find(["a\nb", "b\na", "a\nb\nb"]), Finding::Changed(_)));
        assert!(matches!(find(["wall stress 1", "wall stress 2", "wall stress 3"]), Finding::Varies(_)));
        assert!(matches!(find(["time 9 sum 1", "time 9 sum 2", "time 9 sum 3"]), Finding::Varies(_)));
        assert!(matches!(find(["x 1 ok\nx 5 ok", "x 2 ok\nx 5 ok", "x 1 ok\nx 6 ok"]), Finding::Varies(_)));
        assert!(matches!(find(["x 1 ok\nx 5 ok", "x 2 ok\nx 5 ok", "x 1 ok\nx 5 bad"]), Finding::Changed(_)));
    }
}
