use std::process::ExitCode;

use anyhow::Result;

use super::plan;
use crate::console::{print, say};
use crate::job_options::JobOptions;
use crate::trial::{NoCopy, Trial, Verdict};
use crate::units::seconds;

/// Find out whether a program is safe to run, and what protecting it costs
///
/// It is run undisturbed, unprotected, and while every rank is lost, on a local pool and in copies of the current
/// directory, which is left as it is. All runs are given the same clock readings and seeds, so timings and dates need no
/// excuse. Choose an input that takes from ten seconds to a few minutes. The exit code is 0 if it is safe, 1 if it is not,
/// and 3 if the runs prove nothing.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  holdfast check -n 8 ./model short.nml")]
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
        let judged =
            Trial::new(self.job, program).and_then(|mut it| Ok((it.judge(&self.ignore, |step| say(step))?, it)));
        let (verdict, trial) = match judged {
            Err(error) if error.is::<NoCopy>() => {
                say(format_args!("{error:#}"));
                return Ok(ExitCode::from(3));
            }
            judged => judged?,
        };
        let (text, code) = match verdict {
            Verdict::Safe(why) => (format!("Safe to run: {why}"), 0),
            Verdict::Unsafe(why) => (format!("Not safe to run: {why}"), 1),
            Verdict::Unknown(why) => (format!("Cannot tell: {why}"), 3),
        };
        print(text);
        if let Some([protected, unprotected]) = trial.times {
            let (ratio, protected, unprotected) = (protected / unprotected, seconds(protected), seconds(unprotected));
            print(format!("Protected, it ran {ratio:.2} times as long: {protected} against {unprotected}, once each."));
        }
        if let Some(job) = trial.footprint.filter(|_| code != 1) {
            [plan::outlook(job)].into_iter().chain(job.caveat()).for_each(print);
        }
        if code != 0 {
            say(format!("the runs' output and events are kept in {}", trial.folder.keep().display()));
        }
        Ok(ExitCode::from(code))
    }
}
