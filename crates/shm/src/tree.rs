//! A rank's process tree: the process that the agent has started, and all that descend from it, daemons too.
//!
//! The agent is their subreaper, so each is below that process or below one of the agent's orphans. A daemon leaves the process
//! group and the session, but it inherits a limit that the kernel ignores. Its hard value tells whose an orphan is.

use rustix::fs::{Mode, OFlags};
use rustix::io::{Result, retry_on_intr};
use rustix::process::{Pid, Resource, Rlimit, getpid, getppid, getrlimit, setrlimit};

/// From the lowest bit on, that value has room for a guard's own mark, a serial number, the id of the tree's root, and a 1.
const PID_BITS: u32 = 22;
const SERIAL_BITS: u32 = 18;
const PIDS: u64 = (1 << PID_BITS) - 1;

/// One such tree.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Tree(u64);

/// What `/proc` says of a process.
pub struct Process {
    /// Its id.
    pub id: i32,
    /// Its command's name.
    pub name: String,
    /// All of its threads have ended.
    pub is_zombie: bool,
    /// Its parent's id.
    pub parent: i32,
    /// That of its process group.
    pub group: i32,
}

/// Not by libc, whose calls are the program's in a rank.
fn text(path: String) -> Option<String> {
    let file = retry_on_intr(|| rustix::fs::open(&path, OFlags::CLOEXEC, Mode::empty())).ok()?;
    let mut bytes = Vec::new();
    loop {
        bytes.reserve(2048);
        if rustix::io::read(&file, rustix::buffer::spare_capacity(&mut bytes)).ok()? == 0 {
            return Some(String::from_utf8_lossy(&bytes).into_owned());
        }
    }
}

impl Process {
    /// None if it is gone.
    pub fn read(id: i32) -> Option<Process> {
        let status = text(format!("/proc/{id}/stat"))?;
        let (name, rest) = status.split_once('(')?.1.rsplit_once(')')?;
        let field = |number: usize| rest.split_whitespace().nth(number - 3);
        let is_zombie = field(3)? == "Z" && field(20)? == "1";
        Some(Process {
            id,
            name: name.into(),
            is_zombie,
            parent: field(4)?.parse().ok()?,
            group: field(5)?.parse().ok()?,
        })
    }

    /// What the user is told of an orphan.
    pub fn as_left_running(&self) -> String {
        format!("a process that was left running ({} {})", self.name, self.id)
    }

    /// The tree that it is in, if any.
    pub fn tree(&self) -> Option<Tree> {
        let limits = text(format!("/proc/{}/limits", self.id))?;
        Tree::from_limit(limits.split_once("Max file locks")?.1.split_whitespace().nth(1)?.parse().ok()?)
    }
}

/// The kernel gives them to a subreaper's first thread, and an agent starts its ranks on another.
pub fn orphans_of(agent: i32) -> Vec<i32> {
    let ids = text(format!("/proc/{agent}/task/{agent}/children")).unwrap_or_default();
    ids.split_whitespace().filter_map(|id| id.parse().ok()).collect()
}

/// All that can be seen.
pub fn processes() -> impl Iterator<Item = Process> {
    let folder = retry_on_intr(|| rustix::fs::open(c"/proc", OFlags::CLOEXEC, Mode::empty()));
    let entries = folder.and_then(rustix::fs::Dir::new).into_iter().flatten().flatten();
    entries.filter_map(|entry| Process::read(entry.file_name().to_str().ok()?.parse().ok()?))
}

impl Tree {
    /// Makes the calling process the root of a new one. Only makes system calls.
    pub fn begin(serial: u64) -> Result<Tree> {
        let root = 1 << PID_BITS | getpid().as_raw_pid() as u64;
        let tree = Tree(root << SERIAL_BITS | serial & ((1 << SERIAL_BITS) - 1));
        let limit = Some(tree.0 << PID_BITS | PIDS);
        setrlimit(Resource::Locks, Rlimit { current: limit, maximum: limit }).map(|()| tree)
    }

    fn from_limit(limit: u64) -> Option<Tree> {
        (limit >> (2 * PID_BITS + SERIAL_BITS) == 1).then_some(Tree(limit >> PID_BITS))
    }

    /// That of the calling process.
    pub fn own() -> Option<Tree> {
        Tree::from_limit(getrlimit(Resource::Locks).maximum?)
    }

    /// A value of the limit that names this process too, and leaves the caller in its tree.
    pub fn own_limit_with(process: i32) -> u64 {
        Tree::own().map_or(0, |tree| tree.0 << PID_BITS) | process as u64
    }

    /// The id of the process that the agent has started, and of its group.
    pub fn root(self) -> i32 {
        (self.0 >> SERIAL_BITS & PIDS) as i32
    }

    /// Whether that process is in it, and has not ended.
    pub fn has_living(self, process: &Process) -> bool {
        !process.is_zombie && process.tree().map_or(process.group == self.root(), |tree| tree == self)
    }

    /// One of its living processes whose parent has ended.
    pub fn orphan(self, agent: i32) -> Option<Process> {
        self.orphan_besides(agent, vec![self.root()])
    }

    fn orphan_besides(self, agent: i32, mut seen: Vec<i32>) -> Option<Process> {
        // One that has ended since it was listed may have left another.
        loop {
            let new = Vec::from_iter(orphans_of(agent).into_iter().filter(|id| !seen.contains(id)));
            let found = new.iter().filter_map(|id| Process::read(*id)).find(|it| self.has_living(it));
            if found.is_some() || new.is_empty() {
                return found;
            }
            seen.extend(new);
        }
    }

    /// Likewise in the caller's tree, but for the caller and its ancestors, which a wrapper may have left.
    pub fn own_orphan() -> Option<Process> {
        let (tree, mut line, mut parent) = (Tree::own()?, vec![getpid().as_raw_pid()], Pid::as_raw(getppid()));
        while !line.contains(&tree.root())
            && let Some(wrapper) = Process::read(parent).filter(|it| it.tree() == Some(tree))
        {
            line.push(std::mem::replace(&mut parent, wrapper.parent));
        }
        tree.orphan_besides(parent, line)
    }
}
