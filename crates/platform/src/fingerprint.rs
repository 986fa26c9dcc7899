//! Whether two machines have the same program and libraries.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::{Environment, Unfit};

/// Where the x86-64 ABI puts the dynamic loader.
const LOADER: &str = "/lib64/ld-linux-x86-64.so.2";

/// Libraries that ask the processor itself what it is, and heed no variable.
const SELF_CHOOSING_LIBRARIES: [&str; 4] = ["libmkl", "libfftw3", "libblis", "libmvec"];
const MATMUL: &[u8] = b"\0_gfortran_matmul_";

/// The means to look at a program, which is not to be trusted: even listing its libraries may run its code.
pub trait Inspector {
    /// Where commands run.
    fn folder(&self) -> &Path;
    /// The contents of a file.
    fn read(&self, path: &Path) -> io::Result<Vec<u8>>;
    /// Whether a command succeeds, and its stdout.
    fn run(&self, command: &[&OsStr], environment: &Environment) -> io::Result<(bool, Vec<u8>)>;
}

/// The contents of a program, of its interpreter if it is a script, and of the libraries that are loaded with it.
///
/// What the program later loads or starts is not covered; the restorer checks each mapped file again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// Hashes by file name, not by path: Holdfast's own libraries may lie elsewhere on each machine.
    files: BTreeMap<String, u64>,
    /// Something in the program whose results depend on the processor whatever its environment says.
    pub(crate) self_choosing: Option<String>,
}

impl Fingerprint {
    /// Reads `program` and all that the loader would load for it in `environment`. The program is not run.
    pub fn take(program: &Path, environment: &Environment, inspector: &dyn Inspector) -> Result<Fingerprint, Unfit> {
        let mut fingerprint = Fingerprint::default();
        let mut contents = fingerprint.add(program, inspector)?;
        let mut executable = program.to_owned();
        if let Some(interpreter) = interpreter(&contents, environment) {
            contents = fingerprint.add(&interpreter, inspector)?;
            executable = interpreter;
        }
        if contents.starts_with(b"\x7fELF") {
            for library in libraries(&executable, environment, inspector)? {
                fingerprint.add(&library, inspector)?;
            }
        }
        Ok(fingerprint)
    }

    /// The [`hash`] of the file of this name.
    pub fn hash_of(&self, name: &str) -> Option<u64> {
        self.files.get(name).copied()
    }

    fn add(&mut self, path: &Path, inspector: &dyn Inspector) -> Result<Vec<u8>, Unfit> {
        let contents = inspector.read(path).map_err(|cause| Unfit::Unreadable { path: path.into(), cause })?;
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        if SELF_CHOOSING_LIBRARIES.iter().any(|library| name.starts_with(library)) {
            self.self_choosing.get_or_insert_with(|| name.clone());
        } else if !name.starts_with("libgfortran") && memchr::memmem::find(&contents, MATMUL).is_some() {
            self.self_choosing.get_or_insert_with(|| "gfortran's MATMUL".into());
        }
        self.files.insert(name, hash(&contents));
        Ok(contents)
    }

    /// The names of the files that are not the same in both.
    pub(crate) fn differences<'a>(&'a self, other: &'a Fingerprint) -> impl Iterator<Item = &'a str> {
        let names = self.files.keys().chain(other.files.keys());
        names.filter(|&name| self.files.get(name) != other.files.get(name)).map(String::as_str)
    }
}

/// Tells one file's contents from another's.
pub fn hash(contents: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(contents)
}

/// The program that a script's first line names, looking through `env`.
fn interpreter(script: &[u8], environment: &Environment) -> Option<PathBuf> {
    let line = script.strip_prefix(b"#!")?.split(|&byte| byte == b'\n').next()?;
    let mut words = line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    let first = Path::new(OsStr::from_bytes(words.next()?));
    let through_env = || {
        let command = OsStr::from_bytes(words.find(|word| !word.starts_with(b"-") && !word.contains(&b'='))?);
        let folders = std::env::split_paths(environment.get(OsStr::new("PATH"))?);
        folders.map(|folder| folder.join(command)).find(|path| path.is_file())
    };
    first.ends_with("env").then(through_env).flatten().or(Some(first.into()))
}

/// What is loaded with a program. This asks the loader, since only it knows every rule of the search.
pub fn libraries(
    executable: &Path,
    environment: &Environment,
    inspector: &dyn Inspector,
) -> Result<Vec<PathBuf>, Unfit> {
    // The loader takes `$ORIGIN` from the path that it is given, but from the real one when the kernel starts it.
    let real = executable.canonicalize().map_err(|cause| Unfit::Unreadable { path: executable.into(), cause })?;
    let unreadable = |cause| Unfit::Unreadable { path: LOADER.into(), cause };
    let verify = [LOADER.as_ref(), "--verify".as_ref(), real.as_os_str()];
    let (is_dynamic, _) = inspector.run(&verify, &Environment::new()).map_err(unreadable)?;
    if !is_dynamic {
        return Ok(Vec::new());
    }
    let mut environment = environment.clone();
    environment.insert("LD_TRACE_LOADED_OBJECTS".into(), "1".into());
    let (_, listing) = inspector.run(&[LOADER.as_ref(), real.as_os_str()], &environment).map_err(unreadable)?;
    let mut found = Vec::new();
    for line in String::from_utf8_lossy(&listing).lines().map(str::trim) {
        let (name, place) = line.split_once(" => ").unwrap_or((line, line));
        match place.rsplit_once(" (0x") {
            _ if name == "libmpi.so.20" => return Err(Unfit::OpenMpi),
            Some((path, _)) if path.contains('/') => found.push(inspector.folder().join(path)),
            None if place == "not found" => return Err(Unfit::MissingLibrary(name.into())),
            _the_vdso => {}
        }
    }
    Ok(found)
}
