//! Finds the limits and the outputs that a command inherits.

use holdfast_files::wire::command_setup::{CommandSetup, Limit, Outlet};
use holdfast_files::wire::script::{self, LIMITS_VARIABLE};
use holdfast_files::wire::supervisor::{PIPE_FOR_STDERR, is_pipe_with};
use holdfast_files::wire::{Answer, frame};
use std::rc::Rc;

use super::names::shown;
use super::{Files, borrowed, is_ours};
use crate::Kind;

/// The script's, and then the program's.
fn limits() -> Vec<Limit> {
    let text = std::env::var(LIMITS_VARIABLE).unwrap_or_default();
    let numbers = Vec::from_iter(text.split(' ').map_while(|word| word.parse::<u64>().ok()));
    let scripts = numbers.as_chunks().0.iter().map(|&[resource, soft, hard]| (resource as u32, [soft, hard]));
    let mut own = crate::settings::changed_limits();
    if !own.is_empty() {
        // They may be as high as the first machine allowed.
        let recorded = holdfast_rank::outcome_bytes(Kind::MachineFile as u8, || frame(&own));
        own = script::receive(&recorded[..]).expect("we made it");
    }
    scripts.chain(own).collect()
}

impl Files {
    /// A `command` that names its own log has not found there what it has printed.
    pub(super) fn report_named_log(&mut self, command: &[u8], answer: &Answer) {
        let Answer::Ran { stdout, stderr, .. } = answer else { return };
        let printed = [(1, stdout), (2, stderr)].into_iter().filter(|(_, bytes)| !bytes.is_empty());
        let is_named = |path: &Vec<u8>| {
            let name = path.rsplit(|byte| *byte == b'/').next();
            command.split(|byte| b" \t\n;&|<>()'\"`/=".contains(byte)).any(|word| Some(word) == name)
        };
        if let Some(path) = printed.filter_map(|(number, _)| self.path_of(number)).find(is_named) {
            let problem = "Its own output gets there only when it ends; use the file in a command of its own";
            self.report(format!("has run a command that prints to {} and names it. {problem}", shown(&path)));
        }
    }

    pub(super) fn setup_for_command(&self) -> CommandSetup {
        let kernels = |number| borrowed(number).and_then(rustix::fs::fstat).ok().filter(|_| !is_ours(number));
        let [stdout, stderr] = [1, 2].map(|number| match self.handle_of(number) {
            Some(handle) => Outlet::File(handle),
            None if kernels(number).is_some_and(|it| it.st_rdev == rustix::fs::makedev(1, 3)) => Outlet::Null,
            None if kernels(number).is_some_and(|it| is_pipe_with(&it, PIPE_FOR_STDERR)) => Outlet::Stderr,
            None => Outlet::Own,
        });
        let appended = |number| {
            let description = self.descriptors.get(&number)?.borrow();
            description.handle().filter(|_| description.flags & libc::O_APPEND != 0).map(|it| self.client.id_of(it))
        };
        let joins_output = match self.descriptors.get(&1).zip(self.descriptors.get(&2)) {
            Some((one, other)) => Rc::ptr_eq(one, other) || appended(1).is_some_and(|it| Some(it) == appended(2)),
            None => kernels(1).zip(kernels(2)).is_some_and(|(a, b)| (a.st_dev, a.st_ino) == (b.st_dev, b.st_ino)),
        };
        let stderr = if joins_output && stderr == Outlet::Own { Outlet::Stdout } else { stderr };
        CommandSetup { limits: limits(), joins_output, outlets: [stdout, stderr], pipes: Vec::new() }
    }
}
