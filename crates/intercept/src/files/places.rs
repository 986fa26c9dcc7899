//! Whose file a path names.

use holdfast_files::wire::supervisor::{INSTALLED, MACHINE};
pub(super) use holdfast_files::wire::supervisor::{is_bytecode, is_shared_memory};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

const TEMPORARY: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];
/// Files that change by themselves, and that programs read to print or share.
const CHANGING: [&str; 14] = [
    "/proc/self/status",
    "/proc/self/stat",
    "/proc/self/statm",
    "/proc/self/io",
    "/proc/self/smaps_rollup",
    "/proc/cpuinfo",
    "/proc/meminfo",
    "/proc/stat",
    "/proc/uptime",
    "/proc/loadavg",
    "/proc/sys/kernel/hostname",
    "/proc/sys/kernel/random/uuid",
    "/proc/sys/kernel/random/boot_id",
    "/etc/hostname",
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Place {
    /// At the launcher.
    Job,
    /// Read here, and never written.
    Installed,
    /// This machine's own.
    Machine,
    /// Read here, and recorded.
    Changing,
    Random,
    /// Another name for one of the process's descriptors.
    Descriptor(i32),
}

#[derive(Clone)]
pub(super) struct Places {
    pub launched_in: Vec<u8>,
    /// Folders that the user says are alike on every machine.
    declared_local: Vec<Vec<u8>>,
}

impl Places {
    pub fn new(launched_in: &[u8], declared_local: &[u8]) -> Self {
        let declared = declared_local.split(|&byte| byte == b':').filter(|path| path.starts_with(b"/"));
        Self { launched_in: tidy(launched_in), declared_local: declared.map(tidy).collect() }
    }

    /// The launcher's name for a working directory of this machine's kernel, where the job's path may lead through a link.
    pub fn respell(&self, folder: Vec<u8>) -> Vec<u8> {
        let resolved = std::fs::canonicalize(OsStr::from_bytes(&self.launched_in)).unwrap_or_default();
        match resolved.as_os_str().as_bytes() {
            root @ [_, _, ..] if is_within(&folder, root) => [&self.launched_in, &folder[root.len()..]].concat(),
            _ => folder,
        }
    }

    /// Whether a tidy path would be its machine's own under another MPI.
    pub fn is_temporary(&self, path: &[u8]) -> bool {
        let is_in = |root: &[u8]| is_within(path, root);
        let ours = |root: &[u8]| is_in(&self.launched_in) && self.launched_in.len() >= root.len();
        TEMPORARY.iter().any(|root| is_in(root.as_bytes()) && !ours(root.as_bytes()))
    }

    /// Whether the path is the job's directory itself.
    pub fn is_directory(&self, path: &[u8]) -> bool {
        tidy(path) == self.launched_in
    }

    /// Whether the path is a job's file in the job's directory.
    pub fn is_in_directory(&self, path: &[u8]) -> bool {
        !self.launched_in.is_empty() && is_within(&tidy(path), &self.launched_in) && self.of(path) == Place::Job
    }

    /// Whether the path is in the job's directory or a temporary folder, where a job makes and changes files.
    pub fn is_workspace(&self, path: &[u8]) -> bool {
        let path = tidy(path);
        self.is_in_directory(&path) || self.of(&path) == Place::Job && self.is_temporary(&path)
    }

    /// Whether a file of the job's would be in its machine's memory under another MPI.
    pub fn is_in_memory(&self, path: &[u8]) -> bool {
        let path = tidy(path);
        is_within(&path, b"/dev/shm") && self.is_temporary(&path)
    }

    /// Whether the path counts as installed only for the system's folder that it begins with.
    pub fn is_installed_by_folder(&self, path: &[u8]) -> bool {
        INSTALLED.iter().any(|root| is_within(path, root.as_bytes()))
            && !is_python_library(path)
            && self.of(path) == Place::Installed
            && !self.declared_local.iter().any(|root| is_within(&tidy(path), root))
    }

    /// The place of an absolute path, by its text alone, so that the answer is the same on every machine.
    pub fn of(&self, path: &[u8]) -> Place {
        let path = tidy(path);
        if let Some(descriptor) = descriptor_named(&path) {
            return Place::Descriptor(descriptor);
        }
        // A job that is launched inside such a folder, as in /usr/src/app, still has its own files there.
        let ours = |root: &[u8]| is_within(&path, &self.launched_in) && self.launched_in.len() > root.len();
        let within =
            |roots: &[&str]| roots.iter().any(|root| is_within(&path, root.as_bytes()) && !ours(root.as_bytes()));
        match &path[..] {
            b"/dev/urandom" | b"/dev/random" => Place::Random,
            _ if CHANGING.iter().any(|name| name.as_bytes() == path) => Place::Changing,
            _ if within(&MACHINE) && !is_scratch_in_memory(&path) => Place::Machine,
            _ if within(&INSTALLED) || is_python_library(&path) => Place::Installed,
            _ if self.declared_local.iter().any(|root| is_within(&path, root) && !ours(root)) => Place::Installed,
            _ => Place::Job,
        }
    }
}

/// Without `.`, `..` or doubled slashes. The root comes out empty.
pub(super) fn tidy(path: &[u8]) -> Vec<u8> {
    let mut tidied = Vec::with_capacity(path.len());
    for part in parts(path) {
        match part {
            b"" | b"." => {}
            b".." => tidied.truncate(tidied.iter().rposition(|&byte| byte == b'/').unwrap_or(0)),
            _ => {
                tidied.push(b'/');
                tidied.extend_from_slice(part);
            }
        }
    }
    tidied
}

fn parts(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/')
}

pub(super) fn is_within(path: &[u8], root: &[u8]) -> bool {
    matches!(path.strip_prefix(root), Some([] | [b'/', ..]))
}

/// `/dev/shm` is a temporary folder like any other, but for what glibc's semaphores and Python's process pools map.
fn is_scratch_in_memory(path: &[u8]) -> bool {
    is_within(path, b"/dev/shm") && !is_shared_memory(path)
}

/// Whether the path is in a Python installation or virtual environment, wherever that is.
fn is_python_library(path: &[u8]) -> bool {
    let standard = |(outer, inner): (&[u8], &[u8])| matches!(outer, b"lib" | b"lib64") && inner.starts_with(b"python3");
    parts(path).any(|part| matches!(part, b"site-packages" | b"dist-packages"))
        || parts(path).zip(parts(path).skip(1)).any(standard)
}

/// The rest of a path that leads into the folder of the process's descriptors.
fn in_descriptors(path: &[u8]) -> Option<&[u8]> {
    ["/dev/fd/", "/proc/self/fd/", "/proc/thread-self/fd/"].iter().find_map(|it| path.strip_prefix(it.as_bytes()))
}

fn descriptor_named(path: &[u8]) -> Option<i32> {
    let standard = [&b"/dev/stdin"[..], b"/dev/stdout", b"/dev/stderr"].iter().position(|name| *name == path);
    let numbered = in_descriptors(path);
    standard.map(|number| number as i32).or_else(|| str::from_utf8(numbered?).ok()?.parse().ok())
}

/// `N` and `/name` for `/proc/self/fd/N/name`, by which a call without a form for open folders reaches into one.
pub(super) fn below_descriptor(path: &[u8]) -> Option<(i32, &[u8])> {
    let numbered = in_descriptors(path)?;
    let (number, rest) = numbered.split_at(numbered.iter().position(|&byte| byte == b'/')?);
    Some((str::from_utf8(number).ok()?.parse().ok()?, rest))
}

/// Whether opening this file of the machine's is safe to do again on a replay.
pub(super) fn is_harmless(path: &[u8], writes: bool) -> bool {
    let path = tidy(path);
    let is_device = path.starts_with(b"/dev/") && !is_within(&path, b"/dev/shm") && path != b"/dev/fd";
    let is_sink = matches!(&path[..], b"/dev/null" | b"/dev/zero" | b"/dev/full" | b"/dev/tty");
    is_sink || is_within(&path, b"/proc/self") || !(is_device || writes)
}

#[cfg(test)]
mod tests {
    use super::{Place, Places};

    #[test]
    fn a_path_belongs_to_the_job_unless_it_is_software_or_the_machines() {
        let places = Places::new(b"/usr/src/app/", b"/data/forcing:relative");
        for (path, place) in [
            ("/usr/src/app/out.nc", Place::Job),
            ("/usr/src/app/../other", Place::Installed),
            ("/usr/src/app/venv/lib/python3.11/os.py", Place::Installed),
            ("/usrdata/x", Place::Job),
            ("/tmp//./scratch", Place::Job),
            ("/data/forcing/wind.bin", Place::Installed),
            ("/data/forcing2", Place::Job),
            ("/usr/src/app/__pycache__/model.pyc", Place::Job),
            ("/dev/shm/scratch", Place::Job),
            ("/dev/shm/sem.aB3dE6", Place::Machine),
            ("/proc/self/maps", Place::Machine),
            ("/proc/self/status", Place::Changing),
            ("/dev/urandom", Place::Random),
            ("/dev/fd/7", Place::Descriptor(7)),
        ] {
            assert_eq!(places.of(path.as_bytes()), place, "{path}");
        }
    }

    #[test]
    fn launching_in_the_root_does_not_make_system_files_the_jobs() {
        assert_eq!(Places::new(b"/", b"").of(b"/usr/lib/libm.so"), Place::Installed);
    }
}
