//! The signals that a rank's wrappers and children send, by which those of strangers are told apart.

use holdfast_image_format::supervision::{IS_WRAPPER, SIGNALS, WAS_SENT};
use libc::{c_long, seccomp_notif};
use rustix::process::Pid;

use super::{Server, is_thread_of};
use crate::service::script_locks::parent_of;
use crate::service::supervised_rank::SupervisedRank;

/// Whether the signal that this call sends to `target` may reach the process of the `rank`.
fn reaches(rank: u32, caller: u32, number: c_long, target: i32) -> bool {
    // SAFETY: the call takes no pointer.
    let group = |process: u32| unsafe { libc::getpgid(process as i32) };
    match target {
        _ if number == libc::SYS_pidfd_send_signal => true,
        1.. => is_thread_of(rank, target as u32),
        0 => group(caller) == group(rank),
        _ => target == -1 || target.wrapping_neg() == group(rank),
    }
}

impl<Rank: SupervisedRank> Server<Rank> {
    /// For one of the [`SIGNALS`], with its native number and arguments.
    pub(super) fn before_signal(&mut self, call: &seccomp_notif, number: c_long, arguments: [u64; 6]) {
        let rank = self.joined.map(|it| it.0).filter(|rank| !is_thread_of(*rank, call.pid));
        let sent = SIGNALS.iter().find(|it| it.0 == number).map(|it| arguments[it.1] as i32);
        self.sent_signals.extend(sent.and_then(|it| u8::try_from(it).ok()));
        if rank.is_some_and(|rank| reaches(rank, call.pid, number, arguments[0] as i32)) {
            sent.into_iter().for_each(|signal| self.rank.note_signal(signal));
            self.rank.demand_checkpoint();
            self.note_channel();
        }
    }

    /// The answer to a process that has got this signal.
    pub(super) fn describe_signal(&self, call: &seccomp_notif, signal: u8) -> u64 {
        let rank = self.joined.and_then(|it| Pid::from_raw(it.0 as i32)).filter(|_| self.rank.is_protected());
        let mut wrappers = std::iter::successors(rank, parent_of).skip(1);
        let is_wrapper = wrappers.any(|it| is_thread_of(it.as_raw_pid() as u32, call.pid));
        (u64::from(self.sent_signals.contains(&signal)) * WAS_SENT) | (u64::from(is_wrapper) * IS_WRAPPER)
    }
}
