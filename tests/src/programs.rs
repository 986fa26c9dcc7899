//! The programs under test, and stock MPICH as their oracle.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, LazyLock, Mutex, OnceLock};

use crate::cores::{self, Lane};

/// The root of the repository.
pub fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("this crate is in the repository")
}

/// A program of `dist/bin`. `HOLDFAST_DIST` names another build's `dist`.
pub fn shipped(name: &str) -> String {
    let dist = std::env::var_os("HOLDFAST_DIST").map_or_else(|| repository().join("dist"), PathBuf::from);
    let path = dist.join("bin").join(name);
    let path = path.canonicalize().unwrap_or_else(|_| panic!("there is no {}; run `make dist`", path.display()));
    path.display().to_string()
}

/// Builds a C file, named from the repository's root, against stock MPICH. Returns the program's path.
pub fn compile(source: &str, folder: &Path) -> String {
    let program = folder.join(Path::new(source).file_stem().expect("a file's name"));
    compile_with("mpicc.mpich", source, &program).unwrap_or_else(|problem| panic!("{problem}"));
    program.display().to_string()
}

/// Builds a C file, named from the repository's root, with some MPI's compiler.
pub fn compile_with(compiler: &str, source: &str, program: &Path) -> Result<(), String> {
    let mut command = Command::new(compiler);
    command.args(["-O2", "-ffp-contract=off", "-Wall", "-Werror", "-o"]).arg(program).arg(repository().join(source));
    let status = command.status().map_err(|error| format!("cannot run {compiler}: {error}"))?;
    status.success().then_some(()).ok_or_else(|| format!("{compiler} cannot compile {source}"))
}

/// Runs a command line, split at spaces, under stock MPICH, and returns its stdout.
pub fn stock(ranks: usize, on: &[usize], command_line: &str) -> String {
    let mut command = Command::new("taskset");
    command.args(["-c", &cores::list(on), "mpiexec.mpich", "-n", &ranks.to_string()]);
    let output = command.args(command_line.split_whitespace()).output().expect("mpich is installed");
    assert!(output.status.success(), "stock MPICH: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).expect("the output is text")
}

/// Like [`stock`], but runs each command line once however many tests ask.
pub fn oracle(ranks: usize, on: &[usize], command_line: &str) -> String {
    once(ranks, command_line, || stock(ranks, on, command_line))
}

/// Has the [`oracle`] answer on cores of its own. A test that calls this before it takes its lane keeps none idle meanwhile.
pub fn consult_oracle_first(ranks: usize, command_line: &str) {
    once(ranks, command_line, || stock(ranks, Lane::take_soon(ranks).cores(), command_line));
}

fn once(ranks: usize, command_line: &str, run: impl FnOnce() -> String) -> String {
    type Answer = Arc<OnceLock<String>>;
    static ANSWERS: LazyLock<Mutex<HashMap<(usize, String), Answer>>> = LazyLock::new(Mutex::default);
    let answer = ANSWERS.lock().unwrap().entry((ranks, command_line.to_owned())).or_default().clone();
    answer.get_or_init(run).clone()
}
