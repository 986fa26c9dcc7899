//! `--array`: submits one job for each index, each by a detached `holdfast run` of its own.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use holdfast_wire::Place;

use crate::requeue::refuse_piped_input;

/// Stands for the index, as in Slurm's names of files.
const PLACEHOLDER: &str = "%a";
/// Each job has a launcher on this computer, from its submission on.
const JOBS_MAX: usize = 1000;

#[derive(clap::Args)]
pub struct ArrayOptions {
    /// Submit a job for each of these numbers, such as 1-10,15 or 0-90:10. It is in HOLDFAST_ARRAY_INDEX, and replaces %a in the whole command line
    #[arg(long, value_name = "INDICES", requires = "detach", value_parser = parse_indices)]
    array: Option<BTreeSet<u32>>,
    /// This is one of those jobs
    #[arg(long, hide = true)]
    in_array: bool,
}

fn parse_indices(text: &str) -> Result<BTreeSet<u32>, String> {
    let range = |part: &str| {
        let (range, step) = part.split_once(':').unwrap_or((part, "1"));
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let (first, last, step): (u32, u32, usize) = (first.parse().ok()?, last.parse().ok()?, step.parse().ok()?);
        (first <= last && step > 0).then(|| (first..=last).step_by(step).take(JOBS_MAX + 1))
    };
    let ranges: Option<Vec<_>> = text.split(',').map(range).collect();
    let indices = BTreeSet::from_iter(
        ranges.ok_or("write numbers or rising ranges, such as 1-10,15 or 0-90:10")?.into_iter().flatten(),
    );
    if indices.len() > JOBS_MAX { Err(format!("an array has at most {JOBS_MAX} jobs")) } else { Ok(indices) }
}

fn with_index(word: &OsStr, index: u32) -> OsString {
    let (mut rest, mut result) = (word.as_bytes(), Vec::new());
    while let Some(at) = rest.windows(PLACEHOLDER.len()).position(|it| it == PLACEHOLDER.as_bytes()) {
        result.extend([&rest[..at], index.to_string().as_bytes()].concat());
        rest = &rest[at + PLACEHOLDER.len()..];
    }
    OsString::from_vec([&result, rest].concat())
}

impl ArrayOptions {
    /// False if this command is for one job, and nothing has been done. Each job's own command prints its number.
    pub fn submit(&self, archive: Option<&Place>) -> Result<bool> {
        let Some(indices) = self.array.as_ref().filter(|_| !self.in_array) else { return Ok(false) };
        refuse_piped_input("--array")?;
        ensure!(
            archive.is_none_or(|place| place.to_string().contains(PLACEHOLDER)),
            "each job of an array needs an archive of its own; put {PLACEHOLDER} in its name"
        );
        for (submitted, &index) in indices.iter().enumerate() {
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["run", "--in-array"]).args(std::env::args_os().skip(2).map(|word| with_index(&word, index)));
            ensure!(
                command.env("HOLDFAST_ARRAY_INDEX", index.to_string()).stdin(own_input()?).status()?.success(),
                "the job for index {index} was not submitted, nor any later one; the {submitted} before it stay in the pool"
            );
        }
        Ok(true)
    }
}

/// Jobs that shared a file's position would each read a part of it.
fn own_input() -> Result<Stdio> {
    const INPUT: &str = "/proc/self/fd/0";
    if !std::fs::metadata(INPUT).is_ok_and(|it| it.is_file()) {
        return Ok(Stdio::inherit());
    }
    let file = File::open(INPUT)?;
    rustix::fs::seek(&file, rustix::fs::SeekFrom::Start(rustix::fs::tell(rustix::stdio::stdin())?))?;
    Ok(file.into())
}

#[test]
fn indices_are_read_as_slurm_reads_them_or_refused() {
    assert_eq!(parse_indices("9,1-3,2,0-25:10"), Ok([0, 1, 2, 3, 9, 10, 20].into()));
    for text in ["", "3-1", "1-", "-1", "1-5:0", "1-9%2", "a", "1,,2", "0-1000", "0-4294967295"] {
        assert!(parse_indices(text).is_err(), "{text}");
    }
}
