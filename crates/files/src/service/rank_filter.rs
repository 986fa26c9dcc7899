//! The seccomp filter over a rank and all that it starts. It picks whatever could change a job's file, or reach the rank, unseen.

use std::fs::File;
use std::os::unix::fs::FileExt;

use holdfast_image_format::supervision::{LOADER, LOOKS, POSITIONED, SIGNALS, STATUS_CHANGES, mark};
use libc::{BPF_JEQ, BPF_JGE, BPF_JSET, c_long, seccomp_notif};

use super::bpf::*;
use super::system_calls::{self, I386, NATIVE};
use crate::wire::supervisor::JOIN;

/// Calls from this number on are newer than the tables here, so nobody knows what they change.
const FIRST_UNKNOWN: u32 = 452;
/// The 32-bit calls that send signals or use a position, each with the native one that has its first three arguments.
#[rustfmt::skip]
const I386_OTHERS: [(u32, c_long); 13] = {
    use libc::*;
    [
        (37, SYS_kill), (238, SYS_tkill), (270, SYS_tgkill), (178, SYS_rt_sigqueueinfo), (335, SYS_rt_tgsigqueueinfo),
        (424, SYS_pidfd_send_signal), (19, SYS_lseek), (I386_LLSEEK, SYS_lseek), (180, SYS_pread64), (181, SYS_pwrite64),
        (334, SYS_pwritev), (93, SYS_ftruncate), (194, SYS_ftruncate),
    ]
};
/// But this one has its offset in two.
const I386_LLSEEK: u32 = 140;
/// glibc keeps this from programs. By it the MPI program asks its wrapper for the rank's place.
const OWN_SIGNAL: u32 = 32;
const ELF_HEADER: u32 = 64;
/// libc's `execve` makes its call within so many.
const WRAPPER_BYTES: u64 = 32;

/// It picks reads too, by which children come to depend on installed files.
pub(super) fn filter(is_restored: bool, has_archive: bool) -> Steps {
    // What a ring does cannot be seen. Programs do without one, as they must in most containers.
    let refused = [
        load(NUMBER),
        case(libc::SYS_io_uring_setup as u32, &[NO_SUCH_CALL]),
        test(BPF_JGE, FIRST_UNKNOWN, &[NO_SUCH_CALL]),
    ]
    .concat();
    let others = I386_OTHERS.map(|(number, _)| case(number, &[NOTIFY])).concat();
    let i386 = [refused.clone(), system_calls::i386_changes(), others, vec![ALLOW]].concat();
    let mut steps = [load(ARCHITECTURE), case(I386, &i386), refused].concat();
    steps.extend(has_archive.then(system_calls::overwrites::filter).unwrap_or_default());
    if !is_restored {
        steps.extend(allow_static_reads());
    }
    let mut picked = system_calls::changes(true);
    let programs_signal = |at| [when(argument(at), BPF_JEQ, OWN_SIGNAL, &[ALLOW]), only_if(at, BPF_JGE, 1)].concat();
    picked.extend(SIGNALS.map(|(number, at)| (number, programs_signal(at))));
    picked.extend(POSITIONED.map(|number| (number, positioned(number))));
    picked.extend(LOOKS.map(|(number, _)| (number, look(number))));
    picked.extend(STATUS_CHANGES.into_iter().filter(|_| is_restored).map(|number| (number, vec![NOTIFY])));
    for (number, then) in picked {
        let marked = when(argument(5) + UPPER, BPF_JEQ, (mark(number) >> 32) as u32, &[ALLOW]);
        assert_ne!(mark(number), 0, "call {number} has a mark");
        steps.extend(case(number as u32, &[marked, then].concat()));
    }
    steps.extend(case(libc::SYS_seccomp as u32, &only_if(0, BPF_JGE, JOIN)));
    steps.extend(case(libc::SYS_execve as u32, &[allow_first_exec(), vec![NOTIFY]].concat()));
    let if_static = when(INSTRUCTION + UPPER, BPF_JEQ, 0, &only_if(0, BPF_JEQ, libc::SIGCHLD as u32));
    steps.extend(case(libc::SYS_rt_sigaction as u32, &[if_static, vec![ALLOW]].concat()));
    let if_static = when(INSTRUCTION + UPPER, BPF_JEQ, 0, &maps_for_stores());
    steps.extend(case(libc::SYS_mmap as u32, &[if_static, vec![ALLOW]].concat()));
    steps.push(ALLOW);
    steps
}

/// Such a mapping may change any part of a lent file. The library reports those of other programs.
fn maps_for_stores() -> Steps {
    let anonymous = when(argument(3), BPF_JSET, libc::MAP_ANONYMOUS as u32, &[ALLOW]);
    let shared = test(BPF_JSET, libc::MAP_SHARED as u32, &only_if(2, BPF_JSET, libc::PROT_WRITE as u32));
    [anonymous, shared].concat()
}

/// A static program lies in the lowest 4 GiB. Nothing retries its calls, and a shell takes `EINTR` for a missing file.
fn allow_static_reads() -> Steps {
    let opens = [(libc::SYS_open, 1), (libc::SYS_openat, 2)];
    let opens = opens.map(|(number, at)| case(number as u32, &only_if(at, BPF_JSET, system_calls::WRITING)));
    let looks = LOOKS.map(|(number, _)| case(number as u32, &[ALLOW]));
    [when(INSTRUCTION + UPPER, BPF_JEQ, 0, &[load(NUMBER), opens.concat(), looks.concat()].concat()), load(NUMBER)]
        .concat()
}

/// Whether a first run's look from there would not have been picked.
pub(super) fn is_static(call: &seccomp_notif) -> bool {
    call.data.instruction_pointer >> 32 == 0
}

/// The agent waits for that one, and would for good if the relay died meanwhile. It is known by the agent's own libc.
fn allow_first_exec() -> Steps {
    let entry = libc::execve as *const () as u64;
    allow_from(entry..entry + WRAPPER_BYTES)
}

/// A call from any other code is picked, or goes on to the next step.
fn allow_from(code: std::ops::Range<u64>) -> Steps {
    let within = [test(BPF_JGE, code.end as u32, &[NOTIFY]), test(BPF_JGE, code.start as u32, &[ALLOW])];
    when(INSTRUCTION + UPPER, BPF_JEQ, (code.start >> 32) as u32, &[load(INSTRUCTION), within.concat()].concat())
}

fn positioned(number: c_long) -> Steps {
    match number {
        libc::SYS_lseek => {
            let moves = [0, UPPER].map(|half| when(argument(1) + half, BPF_JGE, 1, &[NOTIFY])).concat();
            [moves, when(argument(2), BPF_JEQ, libc::SEEK_CUR as u32, &[ALLOW]), vec![NOTIFY]].concat()
        }
        // The loader reads libc's program headers so, in every process.
        libc::SYS_pread64 => [when(argument(3), BPF_JEQ, ELF_HEADER, &allow_from(LOADER)), vec![NOTIFY]].concat(),
        _ => vec![NOTIFY],
    }
}

/// But for `fstat`, which libc makes of these; and for the loader's, since only its `openat` can be repeated after a signal.
fn look(number: c_long) -> Steps {
    let flags = [(libc::SYS_newfstatat, 3), (libc::SYS_statx, 2)].into_iter().filter(|it| it.0 == number);
    let on_descriptor = flags.flat_map(|(_, at)| when(argument(at), BPF_JSET, libc::AT_EMPTY_PATH as u32, &[ALLOW]));
    on_descriptor.chain(allow_from(LOADER)).chain([NOTIFY]).collect()
}

/// The number and arguments of the native call that does the same, which for `mmap` is `pwrite`.
/// None for a 32-bit call that changes a name.
pub(super) fn as_native(call: &seccomp_notif) -> Option<(c_long, [u64; 6])> {
    let arguments @ [descriptor, upper, lower, _, origin, _] = call.data.args;
    match call.data.nr as u32 {
        number if call.data.arch == NATIVE && c_long::from(number) == libc::SYS_mmap => {
            Some((libc::SYS_pwrite64, [arguments[4], 0, 0, 0, 0, 0]))
        }
        number if call.data.arch == NATIVE => Some((number.into(), arguments)),
        I386_LLSEEK => Some((libc::SYS_lseek, [descriptor, upper << 32 | lower, origin, 0, 0, 0])),
        number => I386_OTHERS.iter().find(|it| it.0 == number).map(|it| (it.1, arguments)),
    }
}

/// Adds `SA_RESTART` to the kernel's `sigaction` at this address, so that a static shell's own children interrupt none of its calls.
pub(super) fn make_restarting(thread: u32, action: u64) -> std::io::Result<()> {
    let (memory, mut flags) = (File::options().read(true).write(true).open(format!("/proc/{thread}/mem"))?, [0; 8]);
    let at = action.wrapping_add(size_of::<libc::sighandler_t>() as u64);
    memory.read_exact_at(&mut flags, at)?;
    memory.write_all_at(&(u64::from_ne_bytes(flags) | libc::SA_RESTART as u64).to_ne_bytes(), at)
}
