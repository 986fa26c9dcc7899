//! Files whose position the program shares with processes at the launcher: with its script's, as under
//! `exec > log; ./model | tee copy`, or with those of its commands, as after `system("tool &")`.
//!
//! Their open file description is there. Each write first moves that one's position on, and then fills the gap. Beside
//! commands, a write at the end of the file is an append through that description, and leaves no gap. Further appends follow
//! it without a wait, until the rank next hears from the launcher, and so may know that a process has moved the position.

use holdfast_files::wire::Handle;
use holdfast_files::wire::command_setup::{Position, Turn};
use holdfast_files::wire::script::{Cue, Reached};
use libc::c_int;
use rustix::io::{Errno, Result};

use super::{Description, Operation};
use crate::files::Files;
use crate::files::children::loans;

#[derive(Clone, Copy, Default)]
pub(in crate::files) struct SharedPosition {
    pub with_script: Option<ScriptsPosition>,
    /// As the rank has last seen it.
    pub with_commands: Option<Position>,
    /// [`Files::other_replies`] at the last turn.
    pub turned_at: u64,
}

#[derive(Clone, Copy)]
pub(in crate::files) struct ScriptsPosition {
    /// The stand-in's.
    pub descriptor: c_int,
    /// It began at the file's end, and the program has not moved it but by writing.
    pub is_at_end: bool,
}

/// None if it does not use the position.
fn turn_for(operation: &Operation) -> Option<Turn> {
    match operation {
        Operation::Write { from, at: None, .. } => Some(Turn::Write(from.iter().map(|it| it.len() as u64).sum())),
        Operation::Read { into, at: None } => Some(Turn::Read(into.iter().map(|it| it.len() as u64).sum())),
        Operation::Seek { .. } | Operation::CountUnread(_) => Some(Turn::Look),
        _ => None,
    }
}

impl Files {
    /// As [`Self::operate_on`], for a description that has had this `shared` position taken out.
    pub(super) fn operate_at_shared_position(
        &mut self,
        description: &mut Description,
        mut shared: SharedPosition,
        operation: Operation,
    ) -> Result<usize> {
        let result = match (turn_for(&operation), shared.with_commands.zip(description.handle())) {
            (None, _) => self.operate_on(description, operation),
            (Some(turn), Some(last)) => self.operate_beside_commands(description, (last, &mut shared), turn, operation),
            (Some(turn), None) => self.operate_beside_script(description, &mut shared.with_script, turn, operation),
        };
        description.shared_position = Some(shared).filter(|it| it.with_script.is_some() || it.with_commands.is_some());
        result
    }

    /// Turns do not count, or a rank that alternates between two files would take one for each write.
    fn other_replies(&self) -> u64 {
        self.client.replies().wrapping_sub(self.turns)
    }

    /// Gives the position before the `turn`.
    fn take_turn(&mut self, handle: Handle, last: Position, turn: Turn) -> Result<Position> {
        self.turns += 1;
        match self.client.take_turn(handle, last, turn) {
            Err(Errno::RANGE) => holdfast_rank::abort(
                1,
                "a rank and what its command has left running were using one descriptor as the launcher was replaced. The \
                 job is stopped, since the rank's position is in doubt; let the command open the file itself",
            ),
            result => result,
        }
    }

    fn operate_beside_commands(
        &mut self,
        description: &mut Description,
        ((last, handle), shared): ((Position, Handle), &mut SharedPosition),
        turn: Turn,
        mut operation: Operation,
    ) -> Result<usize> {
        let appends = |flags| matches!(turn, Turn::Write(_)) && flags & libc::O_APPEND != 0;
        if appends(description.flags) {
            // The position matters only to a reader, which finds it at the end then.
            let result = self.operate_on(description, operation)?;
            if description.flags & libc::O_ACCMODE == libc::O_RDWR {
                let end = self.position(description)?;
                self.take_turn(handle, last, Turn::Seek(end))?;
            }
            return Ok(result);
        }
        let follows_append = description.position.is_none() && last.is_at_end;
        if let Operation::Write { flags, .. } = &mut operation
            && follows_append
            && shared.turned_at == self.other_replies()
        {
            *flags |= libc::RWF_APPEND;
            return self.operate_on(description, operation);
        }
        let last = Position { offset: description.position.unwrap_or(last.offset), ..last };
        let start = self.take_turn(handle, last, turn)?;
        shared.turned_at = self.other_replies();
        description.position = Some(start.offset);
        shared.with_commands = start.is_shared.then_some(start);
        if !start.is_shared {
            if let Some(loan) = description.loan {
                // The children's position counts again from now on.
                self.operate_on(description, Operation::Seek { offset: 0, from: libc::SEEK_END })?;
                if description.flags & libc::O_APPEND == 0 {
                    loans::resume_position(loan);
                }
            }
            return self.operate_beside_script(description, &mut shared.with_script, turn, operation);
        }
        if let (true, Operation::Write { flags, .. }) = (start.is_at_end, &mut operation) {
            *flags |= libc::RWF_APPEND;
        }
        let result = self.operate_on(description, operation);
        if let Some(offset) = description.position.filter(|it| *it != start.offset) {
            shared.with_commands = Some(Position { offset, is_at_end: false, is_shared: true, is_scripts: false });
            if turn == Turn::Look && description.loan.is_some() {
                holdfast_rank::abort(
                    1,
                    "a rank has sought in a file that its child and what its command has left running may both write. The \
                     job is stopped, since those append there; redirect the command's output",
                );
            }
            if turn == Turn::Look {
                self.take_turn(handle, start, Turn::Seek(offset))?;
            }
        }
        result
    }

    /// Gives the new position, unless the script is gone.
    fn seek_in_script(&mut self, descriptor: c_int, offset: i64, is_relative: bool) -> Option<u64> {
        match self.cue(Cue::Seek { descriptor, offset, is_relative })? {
            Reached::Transferred(position) => Some(u64::from_le_bytes(position.ok()?[..].try_into().ok()?)),
            _ => None,
        }
    }

    fn operate_beside_script(
        &mut self,
        description: &mut Description,
        shared: &mut Option<ScriptsPosition>,
        turn: Turn,
        operation: Operation,
    ) -> Result<usize> {
        let Some(script) = shared else { return self.operate_on(description, operation) };
        let length = if let Turn::Write(length) = turn { length } else { 0 };
        let Some(end) = self.seek_in_script(script.descriptor, length as i64, true) else {
            // The program has the file to itself now, and goes on after the last words of the others.
            if let Some(handle) = description.handle().filter(|_| script.is_at_end) {
                self.client.doubt_caches();
                description.position = description.position.max(Some(self.client.status(handle)?.size));
            }
            *shared = None;
            return self.operate_on(description, operation);
        };
        description.position = Some(end - length);
        let result = self.operate_on(description, operation);
        if let Some(position) = description.position.filter(|position| *position != end) {
            self.seek_in_script(script.descriptor, position as i64, false);
            script.is_at_end = false;
        }
        result
    }
}
