//! What the service takes over from a script that has just started its program.

use crate::service::FileService;
use crate::wire::script::{Origin, Progress, Reached};
use crate::wire::{Answer, Reply};

impl FileService {
    /// Does nothing for any other `reply`.
    pub(in crate::service) fn after_start_of_program(&mut self, rank: u32, reply: &Reply) {
        let Ok(Answer::Script(Progress { reached: Reached::Program(_, setting), .. })) = reply else { return };
        self.files.locking.of_scripts.extend(self.errands.take_script_locks());
        for lock in self.errands.take_locks_of_waiting_script(rank) {
            self.files.keep_for_script(rank, lock);
        }
        // The rank gets these bytes too, so a later launcher must skip them.
        if let Some((_, bytes)) = setting.read_ahead.iter().find(|(number, bytes)| *number == 0 && !bytes.is_empty())
            && setting.descriptors.contains(&(0, Origin::Standard(0)))
        {
            self.input.end_read(&Ok(Answer::Bytes(bytes.clone()))).ok();
            self.input.observe();
        }
    }
}
