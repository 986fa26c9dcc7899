//! Whether two machines have the same program and libraries.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::hash::Hasher;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::{Environment, Unfit};

/// Where the x86-64 ABI puts the dynamic loader.
const LOADER: &str = "/lib64/ld-linux-x86-64.so.2";

/// Libraries that ask the processor itself what it is, and heed no variable.
const SELF_CHOOSING_LIBRARIES: [&str; 4] = ["libmkl", "libfftw3", "libblis", "libmvec"];
const MATMUL: &[u8] = b"\0_gfortran_matmul_";
/// Files are read in pieces of this size. Fresh memory for a whole library costs many times the reading.
const PIECE: usize = 128 << 10;

/// The means to look at a program, which is not to be trusted: even listing its libraries may run its code.
pub trait Inspector {
    /// Where commands run.
    fn folder(&self) -> &Path;
    /// Opens a file to be read.
    fn open(&self, path: &Path) -> io::Result<File>;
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
        let mut start = fingerprint.add(program, inspector)?;
        let mut executable = program.to_owned();
        if let Some(interpreter) = interpreter(&start, environment) {
            start = fingerprint.add(&interpreter, inspector)?;
            executable = interpreter;
        }
        if start.starts_with(b"\x7fELF") {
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

    /// Gives the file's first bytes.
    fn add(&mut self, path: &Path, inspector: &dyn Inspector) -> Result<Vec<u8>, Unfit> {
        let scan = inspector.open(path).and_then(Scan::of);
        let scan = scan.map_err(|cause| Unfit::Unreadable { path: path.into(), cause })?;
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        if SELF_CHOOSING_LIBRARIES.iter().any(|library| name.starts_with(library)) {
            self.self_choosing.get_or_insert_with(|| name.clone());
        } else if !name.starts_with("libgfortran") && scan.has_matmul {
            self.self_choosing.get_or_insert_with(|| "gfortran's MATMUL".into());
        }
        self.files.insert(name, scan.hash);
        Ok(scan.start)
    }

    /// The names of the files that are not the same in both.
    pub(crate) fn differences<'a>(&'a self, other: &'a Fingerprint) -> impl Iterator<Item = &'a str> {
        let names = self.files.keys().chain(other.files.keys());
        names.filter(|&name| self.files.get(name) != other.files.get(name)).map(String::as_str)
    }
}

/// What one pass over a file finds.
struct Scan {
    start: Vec<u8>,
    /// The [`hash`] of all of it.
    hash: u64,
    has_matmul: bool,
}

impl Scan {
    fn of(mut file: impl Read) -> io::Result<Scan> {
        let (mut hasher, mut start, mut has_matmul) = (twox_hash::XxHash3_64::new(), None, false);
        let mut window = Vec::with_capacity(MATMUL.len() + PIECE);
        while let length @ 1.. = file.by_ref().take(PIECE as u64).read_to_end(&mut window)? {
            hasher.write(&window[window.len() - length..]);
            has_matmul |= memchr::memmem::find(&window, MATMUL).is_some();
            start.get_or_insert_with(|| window.clone());
            // The name may lie across two pieces.
            window.drain(..window.len().saturating_sub(MATMUL.len()));
        }
        Ok(Scan { start: start.unwrap_or_default(), hash: hasher.finish(), has_matmul })
    }
}

/// Tells one file's contents from another's.
pub fn hash(contents: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(contents)
}

/// The [`hash`] of a file's contents, which it never holds all at once.
pub fn hash_file(path: &Path) -> io::Result<u64> {
    Ok(Scan::of(File::open(path)?)?.hash)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_read_in_pieces_has_the_hash_and_the_names_of_the_whole() {
        for length in [0, 1, 200, 5_000, PIECE - 5, PIECE, 3 * PIECE + 7] {
            let plain = Vec::from_iter((1..=251).cycle().take(length));
            for (contents, has_matmul) in [([&plain, MATMUL, &plain].concat(), true), (plain, false)] {
                let scan = Scan::of(&contents[..]).unwrap();
                assert_eq!((scan.hash, scan.has_matmul), (hash(&contents), has_matmul), "{length}");
                assert_eq!(scan.start, contents[..contents.len().min(PIECE)]);
            }
        }
    }
}
