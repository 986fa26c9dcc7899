//! Other processors are QEMU's models of them.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, io};

use holdfast_platform::{Environment, Inspector, Level, Model, Needs, Processor, Vendor};
use tempfile::TempDir;

const MODEL: Model = Model { signature: 0x5065, caches: [32, 1024, 32 << 10] };
const XEON: Processor = Processor { vendor: Vendor::Intel, level: Level::Avx512, model: MODEL, cores: 32 };
const EPYC: Processor = Processor { vendor: Vendor::Amd, level: Level::Avx2, model: MODEL, cores: 2 };
const NEHALEM: Processor = Processor { vendor: Vendor::Intel, level: Level::Sse4, model: MODEL, cores: 4 };

struct Unconfined;

impl Inspector for Unconfined {
    fn folder(&self) -> &Path {
        Path::new(".")
    }

    fn open(&self, path: &Path) -> io::Result<fs::File> {
        fs::File::open(path)
    }

    fn run(&self, command: &[&OsStr], environment: &Environment) -> io::Result<(bool, Vec<u8>)> {
        let output = Command::new(command[0]).args(&command[1..]).env_clear().envs(environment).output()?;
        Ok((output.status.success(), output.stdout))
    }
}

fn source(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/programs").join(name)
}

fn compile(compiler: &str, name: &str, output: PathBuf, flags: &[&str]) -> PathBuf {
    assert!(Command::new(compiler).arg(source(name)).arg("-o").arg(&output).args(flags).status().unwrap().success());
    output
}

/// With `--any-processor`.
fn needs(program: &Path, environment: &Environment, pool: &[Processor]) -> Needs {
    Needs::choose(program, environment, &Unconfined, pool, Level::Avx512, true).unwrap()
}

/// What a command prints on this machine and on each model. It must not warn of anything.
fn outputs(command: &[&Path], models: &[&str], environment: &Environment) -> Vec<Vec<u8>> {
    let emulated = models.iter().map(|model| ["/usr/bin/qemu-x86_64", "-cpu", model].map(Path::new).to_vec());
    let run = |prefix: Vec<&Path>| {
        let words = [&prefix, command].concat();
        let output = Command::new(words[0]).args(&words[1..]).env_clear().envs(environment).output().unwrap();
        let warnings = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && warnings.lines().all(|line| line.starts_with("qemu")), "{warnings}");
        output.stdout
    };
    emulated.chain([Vec::new()]).map(run).collect()
}

fn assert_same_only_when_confined(command: &[&Path], models: &[&str], pool: &[Processor]) {
    let all_same = |outputs: Vec<Vec<u8>>| outputs.iter().all(|output| *output == outputs[0]);
    let mut environment = Environment::new();
    assert!(!all_same(outputs(command, models, &environment)), "the program does not tell these processors apart");
    needs(command[0], &environment, &[pool, &[Processor::here()]].concat()).confine(&mut environment);
    assert!(all_same(outputs(command, models, &environment)));
}

#[test]
fn libm_gives_the_same_bits_on_old_and_new_processors() {
    let folder = TempDir::new().unwrap();
    let program = compile("gcc", "elementary.c", folder.path().join("program"), &["-lm"]);
    assert_same_only_when_confined(&[&program], &["Nehalem", "Haswell", "EPYC"], &[NEHALEM, EPYC]);
}

#[test]
fn numpy_and_openblas_give_the_same_bits_on_old_and_new_processors() {
    let command = [Path::new("/usr/bin/python3"), &source("algebra.py")];
    assert_same_only_when_confined(&command, &["Nehalem", "EPYC"], &[NEHALEM, EPYC]);
}

#[test]
fn a_newcomer_with_fewer_features_or_cores_is_passed_over() {
    let environment = Environment::from([("OMP_NUM_THREADS".into(), "8".into())]);
    let needs = needs(Path::new("/bin/true"), &environment, &[XEON, EPYC]);
    assert!(needs.check_processor(XEON).is_ok() && needs.check_processor(EPYC).is_ok());
    let reason = |processor| needs.check_processor(processor).unwrap_err().to_string();
    assert_eq!(reason(NEHALEM), "its processor has sse4, and the job was started with avx2");
    assert_eq!(reason(Processor { cores: 1, ..XEON }), "it has 1 cores, and the job's BLAS was started with 2 threads");
}

#[test]
fn a_program_that_asks_the_processor_itself_keeps_to_the_commonest_kind() {
    let folder = TempDir::new().unwrap();
    let program = compile("gfortran", "product.f90", folder.path().join("program"), &[]);
    let (environment, pool) = (Environment::new(), [EPYC, XEON, EPYC]);
    let needs = Needs::choose(&program, &environment, &Unconfined, &pool, Level::Avx512, false).unwrap();
    assert!(needs.check_processor(EPYC).is_ok());
    assert!(
        needs
            .check_processor(XEON)
            .unwrap_err()
            .to_string()
            .contains("AMD with avx2 (model 5065, caches of 32, 1024 and 32768 KiB), because of gfortran's MATMUL")
    );
    assert!(
        Needs::choose(&program, &environment, &Unconfined, &pool, Level::Avx512, true)
            .unwrap()
            .check_processor(XEON)
            .is_ok()
    );
}

#[test]
fn a_program_that_no_variable_holds_to_a_level_gets_one_kind_of_processor_unasked() {
    let folder = TempDir::new().unwrap();
    let program = compile("gcc", "dispatch.c", folder.path().join("program"), &["-O1"]);
    let (mut environment, haswell) = (Environment::new(), Processor { level: Level::Avx2, ..XEON });
    let pool = [EPYC, haswell, EPYC];
    let needs = Needs::choose(&program, &environment, &Unconfined, &pool, Level::Avx2, false).unwrap();
    needs.confine(&mut environment);
    let sums = outputs(&[&program], &["EPYC", "Haswell"], &environment);
    assert_ne!(sums[0], sums[1], "the program does not tell these processors apart");
    assert!(needs.check_processor(EPYC).is_ok());
    assert!(needs.check_processor(haswell).is_err_and(|unfit| unfit.to_string().contains("--any-processor")));
    assert!(needs.check_processor(Processor { level: Level::Avx512, ..EPYC }).is_err());
    for model in [Model { signature: 0x606a, ..MODEL }, Model { caches: [48, 1024, 32 << 10], ..MODEL }] {
        assert!(needs.check_processor(Processor { model, ..EPYC }).is_err());
    }
}

#[test]
fn another_program_or_library_is_named() {
    let (first, second) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let searching = |folder: &TempDir| Environment::from([("LD_LIBRARY_PATH".into(), folder.path().into())]);
    let library = compile("gcc", "elementary.c", first.path().join("libmodel.so"), &["-shared", "-fPIC", "-lm"]);
    let flags = ["-L", first.path().to_str().unwrap(), "-Wl,--no-as-needed", "-lmodel", "-lm"];
    let program = compile("gcc", "elementary.c", first.path().join("model"), &flags);
    let needs = needs(&program, &searching(&first), &[XEON]);
    let verdict = || needs.check_files(&program, &searching(&second), &Unconfined).map_err(|unfit| unfit.to_string());
    let spoil = |path: &Path| fs::write(path, [fs::read(path).unwrap(), vec![0]].concat()).unwrap();

    assert_eq!(verdict(), Err("cannot find the library libmodel.so".into()));
    let copy = second.path().join("libmodel.so");
    fs::copy(library, &copy).unwrap();
    assert_eq!(verdict(), Ok(()));
    spoil(&program);
    assert_eq!(verdict(), Err("its model is not the one that the job was started with".into()));
    spoil(&copy);
    assert_eq!(verdict(), Err("its libmodel.so is not the one that the job was started with".into()));
}

#[test]
fn a_scripts_interpreter_counts_too() {
    let folder = TempDir::new().unwrap();
    let (script, interpreter) = (folder.path().join("script"), folder.path().join("interpreter"));
    fs::write(&script, "#!/usr/bin/env interpreter\n").unwrap();
    fs::copy("/bin/true", &interpreter).unwrap();
    let environment = Environment::from([("PATH".into(), folder.path().into())]);
    let needs = needs(&script, &environment, &[XEON]);
    fs::copy("/bin/false", &interpreter).unwrap();
    assert!(
        needs
            .check_files(&script, &environment, &Unconfined)
            .unwrap_err()
            .to_string()
            .starts_with("its interpreter is not")
    );
}
