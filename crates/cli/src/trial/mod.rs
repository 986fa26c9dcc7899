//! Runs a program undisturbed and under faults, each time in a fresh copy of its directory, and judges the results.

mod outputs;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use holdfast_wire::Program;
use indicatif::HumanBytes;
use tempfile::TempDir;

use self::outputs::{ByRank, Outputs, Product};
use crate::job_options::JobOptions;
use crate::launch::Output;
use crate::local::mischief::{Fault, Mischief};
use crate::progress::Progress;
use crate::units::{count, seconds};

const MACHINES: u32 = 4;
const COPY_MAX: u64 = 8 << 30;
const DIFFERENCES_SHOWN: usize = 5;

/// Whether the program is fit to run, and why.
pub enum Verdict {
    Safe(String),
    Unsafe(String),
    /// The trial proves nothing.
    Unknown(String),
}

pub struct Trial {
    job: JobOptions,
    program: Program,
    pub folder: TempDir,
    /// Every run has this same directory, beside the original, so that relative paths out of it still lead somewhere.
    workplace: TempDir,
}

/// One run.
struct Attempt {
    outputs: Outputs,
    code: i32,
    took: Duration,
    harm: Harm,
}

#[derive(Default)]
struct Harm {
    losses: usize,
    restored: usize,
    from_checkpoints: usize,
    warnings: Vec<String>,
}

impl Trial {
    pub fn new(mut job: JobOptions, program: Program) -> Result<Trial> {
        job.spread_for_losses(MACHINES)?;
        let (directory, mut size) = (&program.directory, 0);
        for file in walkdir::WalkDir::new(directory).into_iter().flatten() {
            size += file.metadata().map_or(0, |metadata| metadata.len());
            ensure!(
                size < COPY_MAX,
                "each run gets a copy of {}, which holds over {}; start from a folder with only the inputs, or links to them",
                directory.display(),
                HumanBytes(COPY_MAX)
            );
        }
        let beside = |prefix| {
            let made = directory.parent().and_then(|parent| TempDir::with_prefix_in(prefix, parent).ok());
            made.map_or_else(|| TempDir::with_prefix(prefix), Ok).context("cannot make a folder for the runs")
        };
        Ok(Trial { folder: beside("holdfast-check-")?, workplace: beside(".holdfast-check-")?, job, program })
    }

    /// `say` is told of each step.
    pub fn judge(&mut self, ignored: &[String], say: impl Fn(&str)) -> Result<Verdict> {
        say("running the program undisturbed");
        let calm = self.attempt("undisturbed", false)?;
        if calm.code != 0 {
            let why = format!("the program fails with code {} even undisturbed", calm.code);
            return Ok(Verdict::Unknown(why + &last_words(&calm.outputs)));
        }
        self.job.checkpoint_every.get_or_insert((calm.took / 10).max(Duration::from_millis(200)));
        say(&format!("that took {}; running it again while machines are lost", seconds(calm.took.as_secs_f64())));
        let rough = self.attempt("disturbed", true)?;
        let Harm { losses, restored, from_checkpoints, warnings } = &rough.harm;
        if rough.code != 0 {
            let why = format!("under faults the job fails with code {}, for the reason above", rough.code);
            return Ok(Verdict::Unsafe(why));
        }
        let differences = calm.outputs.differences(&rough.outputs, ignored)?;
        if !differences.is_empty() {
            say("the output differs; running it undisturbed once more, to see whether it always does");
            let unsteady = calm.outputs.differences(&self.attempt("undisturbed-again", false)?.outputs, ignored)?;
            let (always, only_now) = differences.iter().partition::<Vec<_>, _>(|(it, _)| unsteady.contains_key(it));
            return Ok(match only_now.is_empty() {
                false => Verdict::Unsafe(format!("the faults changed the output{}", list(&only_now))),
                true => Verdict::Unknown(format!(
                    "the output differs even between undisturbed runs{}\n  If these are only timings or dates, leave them out with --ignore TEXT.",
                    list(&always)
                )),
            });
        }
        let files = calm.outputs.products().iter().filter(|product| matches!(product, Product::File(_))).count();
        Ok(match warnings.first() {
            Some(warning) => Verdict::Unsafe(format!("the output is the same this time, but {warning}")),
            None if *from_checkpoints == 0 => Verdict::Unknown(
                "the program ended before a rank could be restored from a checkpoint; give it ten seconds of work"
                    .into(),
            ),
            None => Verdict::Safe(format!(
                "stdout and {} are the same with {} lost and {restored} of {} restored",
                count(files, "file"),
                count(*losses, "machine"),
                count(self.program.ranks() as usize, "rank")
            )),
        })
    }

    fn attempt(&self, name: &str, disturbed: bool) -> Result<Attempt> {
        let (outputs, workplace) = (Outputs(self.folder.path().join(name)), self.workplace.path());
        let sink = |lane| fs::create_dir_all(outputs.0.join(lane)).map(|()| ByRank(outputs.0.join(lane)));
        copy(&self.program.directory, workplace)?;
        // Input from a file can be read again. From anything else it cannot, and the runs will differ.
        rustix::fs::seek(rustix::stdio::stdin(), rustix::fs::SeekFrom::Start(0)).ok();
        let mut program = Program { directory: workplace.into(), ..self.program.clone() };
        program.environment.insert("PWD".into(), workplace.into());
        let progress =
            Progress::new(vec![fs::File::create(self.folder.path().join(name).with_extension("events"))?], true);
        let output = Output::direct(sink("stdout")?, sink("stderr")?);
        let (mut pool, launch) = self.job.launch_locally(program, output, progress)?;
        let (began, mut harm) = (Instant::now(), Harm::default());
        let code = launch.run_beside(|heard, records| {
            let mut mischief = Mischief::new(&mut pool, heard, records, 0);
            if disturbed {
                self.lose_every_rank(&mut mischief)?;
            }
            mischief.wait(Duration::MAX, |_| false);
            let Mischief { tally, warnings, .. } = mischief;
            let from_checkpoints = tally.restored.values().filter(|checkpoint| **checkpoint > 0).count();
            harm = Harm { losses: tally.losses, restored: tally.restored.len(), from_checkpoints, warnings };
            Ok(())
        })?;
        let took = began.elapsed();
        drop(pool);
        ensure!(code != 128 + libc::SIGINT && code != 128 + libc::SIGTERM, "the check was interrupted");
        fs::rename(workplace, outputs.0.join("files"))?;
        Ok(Attempt { outputs, code, took, harm })
    }

    /// Each rank goes back to a checkpoint once, with half an interval of work to replay.
    fn lose_every_rank(&self, mischief: &mut Mischief) -> Result<()> {
        let interval = self.job.checkpoint_every.expect("set by the undisturbed run");
        while let Some(rank) = (0..self.program.ranks()).find(|rank| !mischief.tally.restored.contains_key(rank)) {
            let since = holdfast_launcher::event::unix_time();
            mischief.wait(Duration::MAX, |tally| tally.oldest_save().is_some_and(|time| time > since));
            mischief.linger(interval / 2);
            if mischief.is_over {
                break;
            }
            mischief.inject(Fault::Destroy, rank)?;
            mischief.wait_for_calm();
        }
        Ok(())
    }
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    let mut copy = Command::new("cp");
    let copied = copy.args(["--archive", "--reflink=auto", "--no-target-directory"]).args([from, to]).output()?;
    let complaint = String::from_utf8_lossy(&copied.stderr);
    ensure!(copied.status.success(), "cannot copy the directory: {}", complaint.lines().next().unwrap_or_default());
    Ok(())
}

fn list(differences: &[(&Product, &String)]) -> String {
    let shown = differences.iter().take(DIFFERENCES_SHOWN).map(|(product, place)| format!("\n  - {product}: {place}"));
    let more = differences.len().checked_sub(DIFFERENCES_SHOWN).filter(|more| *more > 0);
    shown.chain(more.map(|more| format!("\n  - and {more} more"))).collect()
}

/// The last line on the stderr of the lowest rank that has one.
fn last_words(outputs: &Outputs) -> String {
    let files: Vec<PathBuf> =
        fs::read_dir(outputs.0.join("stderr")).into_iter().flatten().flatten().map(|it| it.path()).collect();
    let text = files.iter().min_by_key(|path| (path.as_os_str().len(), *path)).and_then(|path| fs::read(path).ok());
    String::from_utf8_lossy(&text.unwrap_or_default())
        .lines()
        .last()
        .map(|line| format!(": {line}"))
        .unwrap_or_default()
}
