//! The part of a rank's environment that its commands get. The rest is the launcher's, or differs between machines.

use holdfast_files::inherited;
use holdfast_files::wire::{Variables, frame, script};
use std::collections::BTreeMap;
use std::os::unix::ffi::OsStringExt;

use crate::{Kind, wrappers};

/// The variables that a command has anyway, or must not have, as long as they keep these values.
pub(super) struct Environment(pub BTreeMap<Vec<u8>, Vec<u8>>);

/// LLVM's OpenMP keeps an address and a time in a variable.
fn variables() -> BTreeMap<Vec<u8>, Vec<u8>> {
    let all = std::env::vars_os().map(|(name, value)| (name.into_vec(), value.into_vec()));
    all.filter(|(name, _)| !name.starts_with(b"__KMP_")).collect()
}

impl Environment {
    /// A script may have set any variable.
    pub fn at_start(has_script: bool) -> Environment {
        let is_ours = |name: &[u8]| name.starts_with(b"LD_") || name.starts_with(b"HOLDFAST_");
        let mut all = variables();
        let marks = std::env::var(inherited::VARIABLE).unwrap_or_default();
        all.retain(|name, value| is_ours(name) || !has_script && marks.contains(&inherited::mark(name, value)));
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
