//! How much memory this process and its children may use. In a container or a batch job that is less than the machine has.

use std::fs::read_to_string;
use std::path::Path;

/// The machine's memory in bytes, or the lowest limit of this process's control groups.
pub fn memory_limit() -> u64 {
    let (system, groups) = (rustix::system::sysinfo(), read_to_string("/proc/self/cgroup").unwrap_or_default());
    let limit = lowest_limit(Path::new("/sys/fs/cgroup"), &groups);
    (system.totalram * u64::from(system.mem_unit)).min(limit.unwrap_or(u64::MAX))
}

/// Every ancestor counts. A container may see its own group at the `root`, whatever path the list of `groups` gives.
fn lowest_limit(root: &Path, groups: &str) -> Option<u64> {
    let mut files = Vec::new();
    for line in groups.lines() {
        let [_, controllers, group] = Vec::from_iter(line.splitn(3, ':'))[..] else { continue };
        let names: &[&str] = match controllers {
            "" => &["memory.max", "memory.high"],
            _ if controllers.split(',').any(|it| it == "memory") => &["memory.limit_in_bytes"],
            _ => continue,
        };
        for folder in Path::new(group.trim_start_matches('/')).ancestors() {
            files.extend(names.iter().map(|name| root.join(controllers).join(folder).join(name)));
        }
    }
    files.iter().filter_map(|file| read_to_string(file).ok()?.trim().parse().ok()).min()
}

#[test]
fn the_lowest_limit_above_the_process_counts_in_either_version_of_cgroups() {
    let root = tempfile::tempdir().unwrap();
    for (file, limit) in [
        ("job/memory.max", "3000\n"),
        ("job/step/memory.max", "max\n"),
        ("other/memory.high", "1000\n"),
        ("memory/memory.limit_in_bytes", "2000\n"),
    ] {
        std::fs::create_dir_all(root.path().join(file).parent().unwrap()).unwrap();
        std::fs::write(root.path().join(file), limit).unwrap();
    }
    let groups = ["0::/job/step\n", "0::/other", "5:cpu:/job\n4:memory:/docker/1f\n0::/job", "0::/", ""];
    assert_eq!(groups.map(|it| lowest_limit(root.path(), it)), [Some(3000), Some(1000), Some(2000), None, None]);
}
