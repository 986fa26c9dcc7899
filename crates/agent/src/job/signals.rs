//! Gives ranks the signals that their launcher passes on.

use holdfast_shm::Mail;

use super::Job;

impl Job {
    /// Each process hears once of each signal and stamp, as soon as it has joined.
    pub(crate) fn pass_on_signals(&mut self, signals: &[((i32, Option<u32>), u64)]) {
        let Some(arena) = &self.arena else { return };
        for (rank, process) in &mut self.processes {
            let Some(pid) = process.running_as() else { continue };
            let is_meant =
                |(signal, only): (i32, Option<u32>)| (1..32).contains(&signal) && only.is_none_or(|it| it == rank.0);
            for &((signal, _), stamp) in signals.iter().filter(|(addressed, _)| is_meant(*addressed)) {
                if process.signal_stamps.get(&signal) >= Some(&stamp) {
                    continue;
                }
                process.signal_stamps.insert(signal, stamp);
                process.post(arena, &Mail::Signal(signal, stamp));
                // Mail is read only in MPI. But the signal itself would kill a replay that has yet to set its handler.
                if has_handler(pid, signal) {
                    // SAFETY: the value is not used as a pointer.
                    unsafe {
                        libc::sigqueue(pid as i32, signal, libc::sigval { sival_ptr: (Mail::STAMPED | stamp) as _ })
                    };
                }
            }
        }
    }
}

/// Whether the process catches the signal, and its first thread does not block it.
fn has_handler(pid: u32, signal: i32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let set =
        |name| status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix(name)?, 16).ok()).unwrap_or(0);
    (set("SigCgt:\t") & !set("SigBlk:\t")) >> (signal - 1) & 1 == 1
}
