//! The limits of a job's launch, which its scripts and commands get under every later launcher too.

use std::ffi::OsString;

use holdfast_files::wire::command_setup::{Limit, own_limit};
use holdfast_files::wire::script::{limits_in, text_of_limits};
use holdfast_wire::Program;

/// They are in the job's environment, since its other fields are part of what the cluster log stores.
const VARIABLE: &str = "HOLDFAST_LAUNCH_LIMITS";
/// Linux has so many.
const RESOURCES: u32 = 16;

/// This process's, as a variable for [`Program::environment`].
pub fn variable() -> (OsString, OsString) {
    (VARIABLE.into(), text_of_limits((0..RESOURCES).map(|resource| (resource, own_limit(resource)))).into())
}

/// A job from an earlier release's archive has only the stack's.
pub fn of_launch(program: &Program) -> Vec<Limit> {
    match program.environment.get(&OsString::from(VARIABLE)) {
        Some(text) => limits_in(&text.to_string_lossy()),
        None => vec![(libc::RLIMIT_STACK, [program.stack_limit.unwrap_or(u64::MAX), u64::MAX])],
    }
}
