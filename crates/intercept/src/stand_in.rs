//! The MPI program's process, when a script starts it at the launcher. None of the program runs in it: it says how it
//! was started, serves the script's pipes to the rank, and ends as the rank does.

mod pipes;

use holdfast_files::wire::script::{self, Cue, Greeting, Inherited, Invocation, Origin, SOCKET_VARIABLE, Transfer};
use holdfast_files::wire::{FileId, frame};
use rustix::fs::{FileType, OFlags, SeekFrom, fcntl_getfl, fcntl_setfl};
use rustix::io::FdFlags;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use rustix::process::{self, Resource, Signal};
use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::net::{SocketAddr, UnixStream};
use std::sync::OnceLock;

use crate::files::joining::first_input;
use crate::files::{borrowed, write_all};
use crate::{loaded, script_tools};

/// Among the variables for the rank, with the byte of a signal that the program is to start by ignoring.
pub(crate) const IGNORED: &[u8] = b"HOLDFAST_IGNORED=";
/// A larger input without a name is read like a pipe.
const COPY_MAX: u64 = 16 << 20;

/// Taken as the process is loaded, before it can change its folder or its descriptors.
static GREETING: OnceLock<(SocketAddr, Greeting)> = OnceLock::new();
/// Its last byte is 0, unless this process is killed.
static SIGNALS: OnceLock<OwnedFd> = OnceLock::new();

/// Whether this process belongs to a script at the launcher. If so, it gets ready to stand in.
pub(crate) fn prepare() -> bool {
    let Some(name) = std::env::var_os(SOCKET_VARIABLE) else { return false };
    if let (Ok(address), Ok(greeting)) = (SocketAddr::from_abstract_name(name.as_bytes()), greeting()) {
        GREETING.get_or_init(|| (address, greeting));
    }
    true
}

/// A process may prove to be the MPI program only in `MPI_Init`. It `is_likely` to if it is a Python, or is linked against MPI.
pub(crate) fn watch_inputs(is_likely: bool) {
    GREETING.get().inspect(|(_, greeting)| first_input::watch(&greeting.descriptors, is_likely));
}

/// Never returns, unless the script's one MPI program has been started already. One that is `late` has variables for its second run.
pub(crate) fn stand_in(late: Option<Vec<Vec<u8>>>) {
    let Some((address, greeting)) = GREETING.get() else { return };
    script_tools::refuse_watchers();
    let mut greeting = Greeting { late: late.is_some(), ..greeting.clone() };
    if greeting.late {
        let taken = first_input::take_back(&greeting.descriptors).unwrap_or_else(|problem| {
            eprintln!("holdfast: {}", late_refusal(&problem));
            // SAFETY: it has no preconditions.
            unsafe { libc::_exit(1) }
        });
        greeting.read_ahead = taken.into_iter().map(|(number, bytes)| (number, bytes.into())).collect();
    }
    let Ok(launcher) = UnixStream::connect_addr(address) else { return };
    if !rustix::net::sockopt::socket_peercred(&launcher).is_ok_and(|peer| peer.uid == process::geteuid()) {
        return;
    }
    // SAFETY: ignoring a signal has no preconditions.
    unsafe { libc::signal(libc::SIGPIPE, libc::SIG_IGN) };
    complete(&mut greeting.descriptors);
    greeting.invocation.environment.retain(|variable| !variable.starts_with(holdfast_rank::retrying::ADDED));
    greeting.invocation.environment.iter_mut().for_each(|variable| remove_retrying_library(variable));
    greeting.invocation.environment.extend(late.into_iter().flatten().map(Into::into));
    let code = serve(&launcher, greeting).unwrap_or_else(|_| {
        // The launcher has gone, and the script must not carry on as if the program had ended.
        process::kill_current_process_group(Signal::KILL).ok();
        1
    });
    // SAFETY: it has no preconditions.
    unsafe { libc::_exit(code) }
}

/// Runs in `MPI_Init`, in a process that was not seen to be the MPI program.
pub(crate) fn stand_in_late() {
    if std::env::var_os(SOCKET_VARIABLE).is_some() {
        match crate::files::joining::changes::leftovers() {
            Err(path) => {
                let problem =
                    format!("Its rank would run it again, and change {} twice", String::from_utf8_lossy(&path));
                eprintln!("holdfast: {}", late_refusal(&problem));
            }
            Ok(variables) => {
                stand_in(Some(variables));
                eprintln!(
                    "holdfast: this rank has already run an MPI program; start each with its own `holdfast run`, \
                 and give HOLDFAST_ATTACH=init to a helper that is only linked against MPI, such as ncdump"
                );
            }
        }
        // SAFETY: it has no preconditions.
        unsafe { libc::_exit(1) }
    }
}

pub(crate) fn late_refusal(problem: &str) -> String {
    format!(
        "a script's program was not seen to use MPI until MPI_Init. {problem}. Start it with `python -m mpi4py`, or \
         put HOLDFAST_ATTACH=load before its command"
    )
}

fn serve(mut launcher: &UnixStream, mut greeting: Greeting) -> io::Result<i32> {
    pass_signals_on(launcher, &mut greeting.invocation)?;
    launcher.write_all(&frame(&greeting))?;
    let (mut placed, mut pipes) = (std::collections::BTreeSet::new(), pipes::Pipes::default());
    loop {
        let transfer: Transfer = match script::receive(launcher)? {
            Cue::Read { descriptor, wanted } => pipes.read(descriptor, wanted as usize),
            Cue::Write { descriptor, bytes } => write_all(borrowed(descriptor)?, &bytes).map(|()| Vec::new()),
            Cue::Seek { descriptor, offset, is_relative } => {
                placed.extend(greeting.descriptors.iter().filter(|it| it.number == descriptor).map(|it| it.first));
                let to = if is_relative { SeekFrom::Current(offset) } else { SeekFrom::Start(offset as u64) };
                match holdfast_rank::marked::seek(borrowed(descriptor)?, to) {
                    Err(rustix::io::Errno::SPIPE) => {
                        pipes.leave(descriptor, offset.unsigned_abs() as usize).map(|has_ended| vec![has_ended.into()])
                    }
                    moved => moved.map(|position| position.to_le_bytes().into()),
                }
            }
            Cue::Preview { descriptor } => pipes.preview(descriptor),
            Cue::Share { descriptor } => {
                send(launcher, borrowed(descriptor)?).or_else(|_| launcher.write_all(&[0]))?;
                continue;
            }
            Cue::Exit { code } => {
                // A rank that has crashed has not said where it stands, and the script must write on after what it wrote.
                let is_placed = |it: &Inherited| placed.contains(&it.first);
                for it in greeting.descriptors.iter().filter(|it| is_written_file(&it.origin) && !is_placed(it)) {
                    holdfast_rank::marked::seek(borrowed(it.number)?, SeekFrom::End(0)).ok();
                }
                pipes.take_all_given();
                pass_on(0);
                return Ok(code);
            }
            Cue::Start => unreachable!("the launcher follows that cue itself"),
        }
        .map(Into::into)
        .map_err(|error| error.raw_os_error());
        launcher.write_all(&frame(&transfer))?;
    }
}

extern "C" fn pass_on(signal: libc::c_int) {
    SIGNALS.get().map(|pipe| rustix::io::write(pipe, &[signal as u8]));
}

/// Sends the launcher a pipe with the numbers of the signals that come.
/// Only these signals can a replay get where the first run did.
fn pass_signals_on(launcher: &UnixStream, invocation: &mut Invocation) -> io::Result<()> {
    let (reader, writer) = rustix::pipe::pipe_with(rustix::pipe::PipeFlags::CLOEXEC)?;
    SIGNALS.get_or_init(|| writer);
    for signal in [libc::SIGUSR1, libc::SIGUSR2, libc::SIGALRM, libc::SIGQUIT].into_iter().chain(script::TERMINATING) {
        // SAFETY: the handler only makes a system call.
        let before = unsafe { libc::signal(signal, pass_on as *const () as usize) };
        if before == libc::SIG_IGN {
            invocation.environment.push([IGNORED, &[signal as u8]].concat().into());
        }
    }
    send(launcher, reader.as_fd())
}

fn send(launcher: &UnixStream, descriptor: BorrowedFd) -> io::Result<()> {
    let (mut space, descriptors) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [descriptor]);
    let mut rights = SendAncillaryBuffer::new(&mut space);
    rights.push(SendAncillaryMessage::ScmRights(&descriptors));
    Ok(rustix::net::sendmsg(launcher, &[io::IoSlice::new(&[0])], &mut rights, SendFlags::empty()).map(drop)?)
}

/// The launcher has added it for the script alone.
fn remove_retrying_library(variable: &mut Vec<u8>) {
    let entry = [b":", &loaded::own_folder()[..], b"/", holdfast_rank::retrying::LIBRARY].concat();
    if let Some(at) = variable.windows(entry.len()).position(|window| window == entry) {
        variable.drain(at..at + entry.len());
    }
}

fn is_written_file(origin: &Origin) -> bool {
    matches!(origin, Origin::File { flags, .. } if *flags as i32 & libc::O_ACCMODE != libc::O_RDONLY)
}

fn greeting() -> io::Result<Greeting> {
    let strings = |path| -> io::Result<Vec<_>> {
        let bytes = std::fs::read(path)?;
        Ok(bytes.split_inclusive(|&byte| byte == 0).map(|text| text[..text.len() - 1].to_vec().into()).collect())
    };
    let mut invocation = Invocation {
        executable: std::env::current_exe()?.into_os_string().into_vec().into(),
        arguments: strings("/proc/self/cmdline")?,
        environment: strings("/proc/self/environ")?,
        libraries: loaded::own_folder().into(),
        stack_limit: process::getrlimit(Resource::Stack).current,
    };
    script_tools::add_valgrind(&mut invocation);
    let listing = holdfast_rank::open(c"/proc/self/fd", OFlags::CLOEXEC, rustix::fs::Mode::empty())?;
    let numbers =
        rustix::fs::Dir::new(listing)?.filter_map(|entry| entry.ok()?.file_name().to_str().ok()?.parse().ok());
    let descriptors = numbers.filter_map(examine).collect();
    let limits = crate::settings::limits(!0);
    Ok(Greeting {
        invocation,
        limits,
        folder: process::getcwd([])?.into_bytes().into(),
        descriptors,
        late: false,
        read_ahead: Vec::new(),
    })
}

fn examine(number: i32) -> Option<Inherited> {
    let file = borrowed(number).ok()?;
    rustix::io::fcntl_getfd(file).ok().filter(|flags| !flags.contains(FdFlags::CLOEXEC))?;
    let status = rustix::fs::fstat(file).ok()?;
    let flags = (rustix::fs::fcntl_getfl(file).ok()? & (OFlags::ACCMODE | OFlags::APPEND)).bits();
    let position = holdfast_rank::marked::tell(file).unwrap_or(0);
    let origin = match FileType::from_raw_mode(status.st_mode) {
        FileType::CharacterDevice if status.st_rdev == rustix::fs::makedev(1, 3) => Origin::Null,
        FileType::RegularFile | FileType::Directory if status.st_nlink > 0 => {
            let path = holdfast_rank::marked::readlink(format!("/proc/self/fd/{number}")).ok()?.into_bytes().into();
            Origin::File { path, flags, position }
        }
        _ => Origin::Pipe { flags },
    };
    let id = FileId { device: status.st_dev, inode: status.st_ino };
    Some(Inherited { number, id, first: number, size: status.st_size as u64, position, origin })
}

/// Does what is too dear for every process of a script: finds the duplicates, and copies the inputs that have no name.
fn complete(descriptors: &mut [Inherited]) {
    for index in 0..descriptors.len() {
        let first = descriptors[..index].iter().find(|earlier| are_duplicates(earlier, &descriptors[index]));
        descriptors[index].first = first.unwrap_or(&descriptors[index]).first;
    }
    for it in descriptors {
        copy_of(it).into_iter().for_each(|copy| it.origin = copy);
    }
}

/// None if it is another kind of file, or if the process has closed it since it was loaded.
fn regular_file(it: &Inherited) -> Option<BorrowedFd<'static>> {
    let (file, status) = borrowed(it.number).and_then(|file| Ok((file, rustix::fs::fstat(file)?))).ok()?;
    (status.st_ino == it.id.inode && FileType::from_raw_mode(status.st_mode).is_file()).then_some(file)
}

/// Two opens of one file have a position each. Duplicates share their flags, of which `O_NONBLOCK` means nothing to a file.
fn are_duplicates(one: &Inherited, other: &Inherited) -> bool {
    let probe = || {
        let (one, other) = regular_file(one).zip(regular_file(other))?;
        let (flags, before) = (fcntl_getfl(one).ok()?, fcntl_getfl(other).ok()?);
        fcntl_setfl(one, flags ^ OFlags::NONBLOCK).ok()?;
        let after = fcntl_getfl(other);
        fcntl_setfl(one, flags).ok()?;
        Some(after.ok()? != before)
    };
    one.id == other.id && probe().unwrap_or(one.origin == other.origin)
}

fn copy_of(it: &Inherited) -> Option<Origin> {
    let is_input = matches!(it.origin, Origin::Pipe { flags } if it.number == 0 || flags == OFlags::RDONLY.bits());
    let file = regular_file(it).filter(|_| is_input && it.size <= COPY_MAX)?;
    let mut contents = vec![0; it.size as usize];
    holdfast_rank::marked::pread(file, &mut contents[..], 0).ok().filter(|length| *length as u64 == it.size)?;
    Some(Origin::Copy { contents: contents.into(), position: it.position })
}
