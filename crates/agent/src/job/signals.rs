//! Gives ranks the signals that their launcher passes on.

use holdfast_shm::Mail;

use super::Job;

impl Job {
    /// Each process hears once of each signal and stamp, as soon as it has joined.
    pub(crate) fn pass_on_signals(&mut self, signals: &[((i32, Option<u32>), u64)]) {
        let Some(arena) = &self.arena else { return };
        for (rank, process) in &mut self.processes {
            let Some(pid) = process.running_as() else { continue };
            for signal in 1..32 {
                let meant =
                    signals.iter().filter(|((it, only), _)| *it == signal && only.is_none_or(|it| it == rank.0));
                let stamp = meant.fold(0, |sum: u64, (_, number)| sum.wrapping_add(*number));
                if stamp.is_multiple_of(Mail::STAMPS) || process.signal_stamps.get(&signal) >= Some(&stamp) {
                    continue;
                }
                process.signal_stamps.insert(signal, stamp);
                process.post(arena, &Mail::Signal(signal, stamp));
                // Mail is read only in MPI. But the signal itself would kill a replay that has yet to set its handler.
                if has_handler(pid, signal) {
                    send_to_first_thread(pid, signal, Mail::STAMPED | stamp);
                }
            }
        }
    }
}

/// Sent to the process, it would interrupt another thread whenever the library blocks the first one's signals.
fn send_to_first_thread(pid: u32, signal: i32, value: u64) {
    let mut details = [0; size_of::<libc::siginfo_t>() / 8];
    details[..4].copy_from_slice(&[signal as u64, (libc::SI_QUEUE as u32).into(), 0, value]);
    // SAFETY: the kernel reads one `siginfo_t`.
    unsafe { libc::syscall(libc::SYS_rt_tgsigqueueinfo, pid, pid, signal, details.as_ptr()) };
}

/// Whether the process catches the signal, and its first thread does not block it.
fn has_handler(pid: u32, signal: i32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let set =
        |name| status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix(name)?, 16).ok()).unwrap_or(0);
    (set("SigCgt:\t") & !set("SigBlk:\t")) >> (signal - 1) & 1 == 1
}
