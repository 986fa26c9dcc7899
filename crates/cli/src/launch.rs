//! Sees a job through in the foreground, with the user's signals and progress on the terminal.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::mpsc::channel;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use holdfast_launcher::{Parting, Remote, Session, Settings};
use holdfast_protocol::Errand;
use holdfast_protocol::pool::{Decree, Ending};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::console::{Outlet, say};
use crate::contact::Contact;
use crate::progress::Progress;

/// How long a cancelled job's launcher waits for the pool to agree, and then for its last output to be read.
const CANCEL_TIME: Duration = Duration::from_secs(5);

/// What the user is told.
#[derive(clap::Args)]
pub struct Telling {
    /// Append the job's events to this file, one JSON object a line
    #[arg(long, value_name = "FILE")]
    pub events: Option<PathBuf>,
    /// Print only the job's own output, warnings and errors
    #[arg(short, long, env = "HOLDFAST_QUIET", value_parser = clap::builder::FalseyValueParser::new())]
    pub quiet: bool,
}

impl Telling {
    pub fn progress(&self) -> Result<Progress> {
        Ok(Progress::new(self.events.iter().map(|path| append_to(path)).collect::<Result<_>>()?, self.quiet))
    }
}

fn append_to(path: &Path) -> Result<File> {
    File::options().append(true).create(true).open(path).with_context(|| format!("cannot write {}", path.display()))
}

pub struct Launch {
    pub contact: Contact,
    pub history: Vec<Decree>,
    pub errand: Errand,
    pub owns_pool: bool,
    pub progress: Progress,
}

impl Launch {
    pub fn run(self) -> Result<ExitCode> {
        let (records, heard) = channel();
        let Launch { contact: Contact { addresses, secret }, history, errand, owns_pool, progress } = self;
        let (stdout, stderr) = (Box::new(Outlet::Stdout), Box::new(Outlet::Stderr));
        let session =
            Session::new(Settings { addresses, secret, history, errand, owns_pool, stdout, stderr, records })?;
        heed_signals(session.remote())?;
        let progress = std::thread::spawn(move || progress.follow(heard));
        let parting = session.run();
        progress.join().expect("a panic aborts");
        match parting? {
            Parting::Ended(ending) => Ok(exit_code(ending.code)),
            Parting::Left(job) => {
                let cancel = job.map_or("jobs".into(), |job| format!("cancel {job}"));
                bail!("the pool has not confirmed the end of the job; when it answers again, try `holdfast {cancel}`")
            }
            Parting::Superseded(job) => {
                say(format!("another launcher has taken over job {job}"));
                Ok(ExitCode::SUCCESS)
            }
        }
    }
}

/// A code that is not 0 must not become 0 by losing its upper bits.
pub fn exit_code(code: i32) -> ExitCode {
    ExitCode::from(if code != 0 && code as u8 == 0 { 1 } else { code as u8 })
}

fn heed_signals(session: Remote) -> Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    std::thread::spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        session.end(Ending { code: 128 + signal, reason: Some("the job was cancelled".into()) });
        std::thread::spawn(move || {
            std::thread::sleep(CANCEL_TIME);
            session.leave();
            std::thread::sleep(CANCEL_TIME);
            std::process::exit(128 + signal);
        });
        signals.forever().next();
        std::process::exit(128 + signal);
    });
    Ok(())
}
