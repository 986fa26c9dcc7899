//! The programs under test, and stock MPICH as their oracle.

use std::collections::HashMap;
use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, LazyLock, Mutex, OnceLock};

use crate::cores;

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
    type Answer = Arc<OnceLock<String>>;
    static ANSWERS: LazyLock<Mutex<HashMap<(usize, String), Answer>>> = LazyLock::new(Mutex::default);
    let answer = ANSWERS.lock().unwrap().entry((ranks, command_line.to_owned())).or_default().clone();
    answer.get_or_init(|| shared_between_processes(ranks, on, command_line)).clone()
}

/// `tests/run.py` gives each test a process of its own, and names a folder that is empty when its run begins.
fn shared_between_processes(ranks: usize, on: &[usize], command_line: &str) -> String {
    let Some(folder) = std::env::var_os("ORACLE_ANSWERS") else { return stock(ranks, on, command_line) };
    let mut hasher = DefaultHasher::new();
    (ranks, command_line).hash(&mut hasher);
    let path = Path::new(&folder).join(format!("{:016x}", hasher.finish()));
    let turn = File::create(path.with_extension("lock")).expect("the folder is ours");
    turn.lock().expect("it can be locked");
    fs::read_to_string(&path).unwrap_or_else(|_| {
        let (answer, draft) = (stock(ranks, on, command_line), path.with_extension("new"));
        fs::write(&draft, &answer).and_then(|()| fs::rename(&draft, &path)).expect("the folder is ours");
        answer
    })
}
