//! Which machines are agents of one computer, and so fail together.

use super::MachineSpec;

/// Gives the same for all agents of one computer.
pub(super) type Sign = for<'a> fn(&'a MachineSpec) -> (u64, &'a str);

/// The upper half of a volume comes from the kernel's boot id, which containers share.
pub(super) fn kernel(spec: &MachineSpec) -> (u64, &str) {
    if spec.volume == 0 { host(spec) } else { (spec.volume >> 32, "") }
}

/// For pools with one boot id, which machines that were started from a snapshot of memory have too.
fn host(spec: &MachineSpec) -> (u64, &str) {
    (0, spec.address.rsplit_once(':').map_or(&spec.address, |(host, _)| host))
}

/// What tells the computers of these machines apart, and how many there are. None if there is no choice to make: all are on one
/// computer, or each has its own.
pub(super) fn tell_apart<'a>(machines: impl Iterator<Item = &'a MachineSpec>) -> Option<(Sign, usize)> {
    let machines = Vec::from_iter(machines);
    let with_count = |sign: Sign| {
        let mut computers = Vec::from_iter(machines.iter().map(|spec| sign(spec)));
        computers.sort_unstable();
        computers.dedup();
        (sign, computers.len())
    };
    let found = [kernel as Sign, host].into_iter().map(with_count).find(|(_, count)| *count > 1);
    found.filter(|(_, count)| *count < machines.len())
}
