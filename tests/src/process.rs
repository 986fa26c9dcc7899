//! Processes as `/proc` shows them to the real host.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

pub use rustix::process::Signal;

/// A live process.
#[derive(Clone, Debug)]
pub struct Process {
    /// Its id on the real host.
    pub id: u32,
    /// Its id as it sees it, and as events give it.
    pub own_id: u32,
    /// Its parent's id on the real host.
    pub parent: u32,
    /// Its command's name.
    pub name: String,
    /// Whether a signal has stopped it.
    pub stopped: bool,
}

impl Process {
    /// The process with this id, unless it has ended.
    pub fn with_id(id: u32) -> Option<Process> {
        let status = fs::read_to_string(format!("/proc/{id}/status")).ok()?;
        let state = value(&status, "State:").filter(|state| !state.starts_with(['Z', 'X']))?;
        Some(Process {
            id,
            own_id: value(&status, "NSpid:")?.split_whitespace().last()?.parse().ok()?,
            parent: value(&status, "PPid:")?.parse().ok()?,
            name: value(&status, "Name:")?.to_owned(),
            stopped: state.starts_with('T'),
        })
    }

    /// The processes that it has started.
    pub fn children(&self) -> Vec<Process> {
        all_ids().filter_map(Process::with_id).filter(|process| process.parent == self.id).collect()
    }

    /// Sends a signal. That the process has ended meanwhile is no error.
    pub fn signal(&self, signal: Signal) {
        let _ = rustix::process::kill_process(self.pid(), signal);
    }

    /// Signals the process group that this process leads, as a terminal does.
    pub fn signal_group(&self, signal: Signal) {
        rustix::process::kill_process_group(self.pid(), signal).expect("it leads a group");
    }

    fn pid(&self) -> rustix::process::Pid {
        rustix::process::Pid::from_raw(self.id as i32).expect("ids are positive")
    }
}

fn value<'a>(table: &'a str, key: &str) -> Option<&'a str> {
    table.lines().find_map(|line| line.strip_prefix(key)).map(str::trim)
}

/// Newest first, so that a process which has just started is found at once among thousands.
fn all_ids() -> impl Iterator<Item = u32> {
    let entries = fs::read_dir("/proc").expect("/proc is mounted").flatten();
    let mut ids: Vec<u32> = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
    let load = fs::read_to_string("/proc/loadavg").unwrap_or_default();
    let latest: u32 = load.split_whitespace().last().and_then(|id| id.parse().ok()).unwrap_or(u32::MAX);
    ids.sort_by_key(|id| latest.wrapping_sub(*id));
    ids.into_iter()
}

/// Some child of the process with this id.
pub fn child_of(parent: u32) -> Option<Process> {
    all_ids().filter_map(Process::with_id).find(|process| process.parent == parent)
}

/// Names the process-id namespace that a process is in.
pub(crate) fn namespace_of(id: u32) -> Option<PathBuf> {
    fs::read_link(format!("/proc/{id}/ns/pid")).ok()
}

/// The processes in one process-id namespace.
pub(crate) fn in_namespace(namespace: &PathBuf) -> impl Iterator<Item = Process> {
    all_ids().filter(move |&id| namespace_of(id).as_ref() == Some(namespace)).filter_map(Process::with_id)
}

/// Bytes of private and shared memory that these processes hold together, without the page cache.
pub(crate) fn memory(processes: &[Process]) -> u64 {
    let (mut private, mut mapped) = (0, 0);
    for process in processes {
        let sizes = fs::read_to_string(format!("/proc/{}/smaps_rollup", process.id)).unwrap_or_default();
        let bytes = |key| value(&sizes, key).and_then(|size| size.trim_end_matches(" kB").parse::<u64>().ok());
        private += bytes("Pss_Anon:").unwrap_or(0) * 1024;
        mapped += bytes("Pss_Shmem:").unwrap_or(0) * 1024;
    }
    // Shared memory also lives on unmapped, for as long as a descriptor holds it.
    private + mapped.max(held_open(processes, is_shared_memory))
}

/// Bytes of disk in files that have no name, and so are in no folder's listing. A log spills to such a file.
pub(crate) fn nameless_files(processes: &[Process]) -> u64 {
    held_open(processes, |target| target.ends_with(" (deleted)") && !is_shared_memory(target))
}

fn is_shared_memory(target: &str) -> bool {
    target.starts_with("/memfd:") || target.starts_with("/dev/shm/")
}

/// The space taken by the open files whose paths are `wanted`, each counted once.
fn held_open(processes: &[Process], wanted: impl Fn(&str) -> bool) -> u64 {
    let listings = processes.iter().flat_map(|process| fs::read_dir(format!("/proc/{}/fd", process.id)));
    let descriptors = listings.flatten().flatten().map(|descriptor| descriptor.path());
    let files = descriptors.filter(|path| wanted(&fs::read_link(path).unwrap_or_default().to_string_lossy()));
    let sizes = files.flat_map(fs::metadata).map(|file| ((file.dev(), file.ino()), file.blocks() * 512));
    sizes.collect::<HashMap<_, _>>().values().sum()
}
