//! What a job's events call its machines. Hosts that nobody has named are all `localhost`, and must still be told apart.

use std::collections::BTreeMap;

use holdfast_protocol::MachineId;
use holdfast_protocol::cluster::{MachineSpec, Members};

/// A machine keeps the name that it has been given, so that the event of its loss matches those of its ranks.
#[derive(Default)]
pub(crate) struct MachineNames(BTreeMap<MachineId, String>);

impl MachineNames {
    /// Its own, with `@` and its host if that is needed when it is first mentioned.
    pub fn of(&mut self, machine: MachineId, members: &Members) -> String {
        let Some(spec) = members.spec(machine) else { return members.name(machine) };
        let is_namesake = |it: &MachineSpec| it.name == spec.name && it.disk != spec.disk && host(it) != host(spec);
        let name = || match members.is_live(machine) && members.live.values().any(|it| is_namesake(&it.spec)) {
            true => qualified_name(spec),
            false => spec.name.clone(),
        };
        self.0.entry(machine).or_insert_with(name).clone()
    }
}

/// `NAME@HOST`
pub fn qualified_name(spec: &MachineSpec) -> String {
    format!("{}@{}", spec.name, host(spec))
}

fn host(spec: &MachineSpec) -> &str {
    spec.address.rsplit_once(':').map_or(&spec.address, |(host, _)| host)
}
