//! The part of a rank's environment that its commands get. The rest is the launcher's, or differs between machines.

use holdfast_files::inherited;
use holdfast_files::wire::{Variables, frame, script};
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::ffi::OsStringExt;
use std::sync::LazyLock;

use crate::{Kind, loaded, preloading, wrappers};

/// The variables that a command has anyway, or must not have, as long as they keep these values.
pub(super) struct Environment(pub BTreeMap<Vec<u8>, Vec<u8>>);

/// Asking the loader takes its lock, which a thread that waits for the job's files may have.
static LIBRARIES: LazyLock<Vec<u8>> = LazyLock::new(loaded::own_folder);

/// LLVM's OpenMP keeps an address and a time in a variable.
fn variables() -> BTreeMap<Vec<u8>, Vec<u8>> {
    let all = std::env::vars_os().map(|(name, value)| (name.into_vec(), value.into_vec()));
    let for_commands = |(name, value): (Vec<u8>, Vec<u8>)| {
        let mut value = inherited::users_part(&name, &value, &LIBRARIES)?;
        if name == b"LD_PRELOAD" {
            value = Some(preloading::without_mpi_tools(&value)).filter(|it| !it.is_empty())?;
        }
        Some((name, value))
    };
    all.filter(|(name, _)| !name.starts_with(b"__KMP_")).filter_map(for_commands).collect()
}

impl Environment {
    /// A script may have set any variable.
    pub fn at_start(has_script: bool) -> Environment {
        let (mut all, marks) = (variables(), std::env::var(inherited::VARIABLE).unwrap_or_default());
        let mut missing = BTreeSet::from_iter(marks.split_terminator(','));
        all.retain(|name, value| {
            let is_inherited = missing.remove(&*inherited::mark(name, value));
            name.starts_with(b"HOLDFAST_") || is_inherited && (!has_script || name.starts_with(b"LD_"))
        });
        all.extend(missing.into_iter().map(|mark| ([inherited::BY_MARK, mark.as_bytes()].concat(), Vec::new())));
        Environment(all)
    }

    pub fn changes(&self) -> Variables {
        if !wrappers::are_unprotected() {
            return self.present_changes();
        }
        // Such a script runs again before a replay, and may then export other values.
        let recorded = holdfast_rank::outcome_bytes(Kind::MachineFile as u8, || frame(&self.present_changes()));
        script::receive(&recorded[..]).expect("we made it")
    }

    fn present_changes(&self) -> Variables {
        let now = variables();
        let removed =
            Vec::from_iter(self.0.keys().filter(|name| !now.contains_key(*name)).map(|it| (it.clone(), None)));
        let set = now.into_iter().filter(|(name, value)| self.0.get(name) != Some(value));
        set.map(|(name, value)| (name, Some(value))).chain(removed).collect()
    }
}
