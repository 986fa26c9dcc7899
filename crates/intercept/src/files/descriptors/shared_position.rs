//! Files whose position the program shares with other processes of its script, as under `exec > log; ./model | tee copy`.
//!
//! The stand-in has the script's open file. Each write first moves that one's position on, and then fills the gap.

use holdfast_files::wire::script::{Cue, Reached};
use libc::c_int;
use rustix::io::Result;

use super::{Description, Operation};
use crate::files::Files;

#[derive(Clone, Copy)]
pub(in crate::files) struct SharedPosition {
    /// The stand-in's.
    pub descriptor: c_int,
    /// It began at the file's end, and the program has not moved it but by writing.
    pub is_at_end: bool,
}

impl Files {
    /// Gives the new position, unless the script is gone.
    fn seek_in_script(&mut self, descriptor: c_int, offset: i64, is_relative: bool) -> Option<u64> {
        match self.cue(Cue::Seek { descriptor, offset, is_relative })? {
            Reached::Transferred(position) => Some(u64::from_le_bytes(position.ok()?[..].try_into().ok()?)),
            _ => None,
        }
    }

    pub(super) fn operate_beside_script(
        &mut self,
        description: &mut Description,
        mut shared: SharedPosition,
        operation: Operation,
    ) -> Result<usize> {
        let length = match &operation {
            Operation::Write { from, at: None, .. } => Some(from.iter().map(|it| it.len() as u64).sum()),
            Operation::Read { at: None, .. } | Operation::Seek { .. } => Some(0),
            _ => None,
        };
        let mut end = description.position;
        if let Some(length) = length {
            end = self.seek_in_script(shared.descriptor, length as i64, true);
            let Some(end) = end else {
                // The program has the file to itself now, and goes on after the last words of the others.
                if let Some(handle) = description.handle().filter(|_| shared.is_at_end) {
                    self.client.doubt_caches();
                    description.position = description.position.max(Some(self.client.status(handle)?.size));
                }
                return self.operate_on(description, operation);
            };
            description.position = Some(end - length);
        }
        let result = self.operate_on(description, operation);
        if let Some(position) = description.position.filter(|position| Some(*position) != end) {
            self.seek_in_script(shared.descriptor, position as i64, false);
            shared.is_at_end = false;
        }
        description.shared_position = Some(shared);
        result
    }
}
