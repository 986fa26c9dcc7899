use std::process::ExitCode;

use anyhow::Result;

use crate::console::{print, say};
use crate::job_options::JobOptions;
use crate::trial::{Trial, Verdict};

/// Find out whether a program is safe to run: compare an undisturbed run with one that loses every rank
///
/// Both run on a local pool, in copies of the current directory, which is left as it is. Choose an input that takes
/// from ten seconds to a few minutes. The exit code is 0 if it is safe, 1 if it is not, and 3 if the runs prove nothing.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  holdfast check -n 8 --ignore 'Wall clock' ./model short.nml")]
pub struct Check {
    /// Leave out the lines, and the files with names, that contain this text; may be repeated
    #[arg(long, value_name = "TEXT")]
    ignore: Vec<String>,
    #[command(flatten)]
    job: JobOptions,
}

impl Check {
    pub fn run(self) -> Result<ExitCode> {
        let program = self.job.program()?;
        let mut trial = Trial::new(self.job, program)?;
        let (text, code) = match trial.judge(&self.ignore, |step| say(step))? {
            Verdict::Safe(why) => (format!("Safe to run: {why}."), 0),
            Verdict::Unsafe(why) => (format!("Not safe to run: {why}"), 1),
            Verdict::Unknown(why) => (format!("Cannot tell: {why}"), 3),
        };
        print(text);
        if code != 0 {
            say(format!("the runs' output and events are kept in {}", trial.folder.keep().display()));
        }
        Ok(ExitCode::from(code))
    }
}
