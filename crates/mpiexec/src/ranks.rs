//! How many ranks a program gets without `-n`: as many as its own MPI's launcher would start. An unknown number is refused.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use object::read::elf::{Dyn, ElfFile64};
use object::{Endianness, elf};

use crate::options::Environment;

/// Other launchers count the hosts that one of these names.
pub const HOST_LISTS: &str = "HYDRA_HOST_FILE OMPI_MCA_orte_default_hostfile PRTE_MCA_prte_default_hostfile \
                              PBS_NODEFILE LSB_MCPU_HOSTS LOADL_HOSTFILE PE_HOSTFILE COBALT_NODEFILE";

/// A host's name, and its number of ranks if that is known.
type Host = (String, Option<u32>);

/// What a command line says about where ranks go.
#[derive(Default)]
pub struct Placing {
    /// The options as they were written, with their values.
    pub options: Vec<(String, String)>,
    /// It has an option that only Open MPI's launcher takes.
    pub is_open_mpis: bool,
}

impl Placing {
    /// Whether the command was written for Open MPI's launcher. A script or interpreter shows that only by the options.
    pub fn is_for_open_mpi(&self, program: &OsStr, environment: &Environment) -> bool {
        self.is_open_mpis || find(program, environment).is_some_and(|path| needs_open_mpi(&path))
    }

    /// MPICH gives as many to each of several programs.
    pub fn count(&self, program: &OsStr, environment: &Environment) -> Result<u32> {
        let is_open_mpis = self.is_for_open_mpi(program, environment);
        let (mut per_host, mut hosts, mut has_threads) = (None, None, false);
        for (option, value) in &self.options {
            let number = |text: &str| text.parse::<u32>().ok().with_context(|| refusal(option));
            match (option.trim_start_matches('-'), &Vec::from_iter(value.to_lowercase().split(':'))[..]) {
                ("ppn" | "perhost" | "npernode" | "N", [count]) | ("map-by", ["ppr", count, "node"]) => {
                    per_host = Some(number(count)?)
                }
                ("pernode", _) => per_host = Some(1),
                ("map-by", ["slot" | "node" | "core" | "socket" | "package" | "numa"]) => {}
                ("use-hwthread-cpus", _) => has_threads = true,
                // Launchers add such lists up, or let one select from another.
                ("H" | "host" | "hosts" | "f" | "hostfile" | "machinefile", _) if hosts.is_some() => {
                    bail!(refusal(option))
                }
                ("H" | "host" | "hosts", _) => {
                    hosts = Some((option, value.split(',').map(|item| host(item, Some(1))).collect::<Vec<_>>()))
                }
                ("f" | "hostfile" | "machinefile", _) => {
                    let text = std::fs::read_to_string(value).with_context(|| refusal(option))?;
                    // Open MPI asks such a host how many cores it has.
                    hosts = Some((option, hosts_in(&text, Some(1).filter(|_| !is_open_mpis))));
                }
                _ => bail!(refusal(option)),
            }
        }
        if let Some((option, hosts)) = hosts {
            return ranks_on(&hosts, per_host).with_context(|| refusal(option));
        }
        if let Some(list) = HOST_LISTS.split_whitespace().find(|name| environment.contains_key(*name)) {
            bail!(refusal(list));
        }
        let slurms = |name: &str| environment.get(name)?.parse::<u32>().ok();
        let is_allocated = ["SLURM_NODELIST", "SLURM_NTASKS"].iter().any(|name| environment.contains_key(*name));
        let count = match per_host {
            Some(count) if is_allocated => {
                slurms("SLURM_JOB_NUM_NODES").or(slurms("SLURM_NNODES")).and_then(|nodes| count.checked_mul(nodes))
            }
            None if is_allocated => slurms("SLURM_NTASKS"),
            None if is_open_mpis && has_threads => Some(num_cpus::get() as u32),
            None if is_open_mpis => Some(num_cpus::get_physical() as u32),
            count => count.or(Some(1)),
        };
        count.with_context(|| refusal("SLURM_NODELIST"))
    }
}

pub fn refusal(cause: &str) -> String {
    format!("{cause} does not set the number of ranks here; add -n RANKS")
}

/// From `NAME`, `NAME:COUNT` or `NAME slots=COUNT`. Anything else leaves the count unknown.
fn host(text: &str, unsaid: Option<u32>) -> Host {
    match Vec::from_iter(text.split([':', ' ', '\t']).filter(|word| !word.is_empty()))[..] {
        [name] => (name.into(), unsaid),
        [name, count] => (name.into(), count.trim_start_matches("slots=").parse().ok()),
        _ => (text.into(), None),
    }
}

fn hosts_in(text: &str, unsaid: Option<u32>) -> Vec<Host> {
    let lines = text.trim_start_matches('\u{feff}').lines().map(|line| line.split('#').next().unwrap_or("").trim());
    lines.filter(|line| !line.is_empty()).map(|line| host(line, unsaid)).collect()
}

/// With a number for each host, the launchers differ on a host that is named twice.
fn ranks_on(hosts: &[Host], per_host: Option<u32>) -> Option<u32> {
    let are_distinct = BTreeSet::from_iter(hosts.iter().map(|(name, _)| name)).len() == hosts.len();
    let total = hosts.iter().try_fold(0, |sum: u32, (_, count)| sum.checked_add(per_host.or(*count)?));
    total.filter(|total| *total > 0 && (are_distinct || per_host.is_none()))
}

fn find(program: &OsStr, environment: &Environment) -> Option<PathBuf> {
    let folders = environment.get("PATH").filter(|_| !program.as_encoded_bytes().contains(&b'/'));
    let folders = folders.into_iter().flat_map(std::env::split_paths).chain([PathBuf::new()]);
    folders.map(|folder| folder.join(program)).find(|path| path.is_file())
}

/// All of Open MPI's libraries have had the number 40 since its release 3.
fn needs_open_mpi(program: &Path) -> bool {
    let check = || {
        let cache = object::ReadCache::new(std::fs::File::open(program).ok()?);
        let file = ElfFile64::<Endianness, _>::parse(&cache).ok()?;
        let (sections, order) = (file.elf_section_table(), file.endian());
        let (entries, names) = sections.dynamic(order, &cache).ok()??;
        let names = sections.strings(order, &cache, names).ok()?;
        let needed = entries.iter().filter(|entry| entry.tag32(order) == Some(elf::DT_NEEDED));
        let mut needed = needed.filter_map(|entry| names.get(entry.val32(order)?).ok());
        Some(needed.any(|name| name.starts_with(b"libmpi") && name.ends_with(b".so.40")))
    };
    check() == Some(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count(options: &[(&str, &str)], environment: &[(&str, &str)]) -> Option<u32> {
        let owned = |(name, value): &(&str, &str)| (name.to_string(), value.to_string());
        let placing = Placing { options: options.iter().map(owned).collect(), is_open_mpis: false };
        placing.count("/bin/sh".as_ref(), &environment.iter().map(owned).collect()).ok()
    }

    #[test]
    fn options_outrank_the_tasks_of_an_allocation() {
        let slurm = [("SLURM_NODELIST", "n[1-3]"), ("SLURM_NNODES", "3"), ("SLURM_NTASKS", "12")];
        assert_eq!((count(&[], &[]), count(&[], &slurm), count(&[], &slurm[..2])), (Some(1), Some(12), None));
        for (option, ranks) in [
            (("-ppn", "1"), Some(3)),
            (("--pernode", ""), Some(3)),
            (("--map-by", "ppr:2:node"), Some(6)),
            (("--map-by", "node"), Some(12)),
            (("-H", "n1:2,n2,n2"), Some(4)),
            (("--map-by", "slot:PE=2"), None),
            (("--npersocket", "1"), None),
            (("-f", "/no/such/file"), None),
        ] {
            assert_eq!(count(&[option], &slurm), ranks, "{option:?}");
        }
        assert_eq!(count(&[("-H", "n1,n1"), ("-H", "n2")], &[]), None);
        for name in HOST_LISTS.split_whitespace() {
            assert_eq!(count(&[], &[slurm[2], (name, "hosts")]), None, "{name}");
        }
    }

    #[test]
    fn a_host_file_counts_only_where_it_is_plain() {
        let text = "\u{feff}# mine\r\na:2\r\n\r\nb slots=3 # big\r\nc\r\n";
        assert_eq!(ranks_on(&hosts_in(text, Some(1)), None), Some(6));
        assert_eq!(ranks_on(&hosts_in(text, None), None), None);
        assert_eq!(ranks_on(&hosts_in(text, None), Some(4)), Some(12));
        assert_eq!(ranks_on(&hosts_in("a\na\n", Some(1)), Some(4)), None);
    }
}
