//! One rank's wrapper script, as it runs at the launcher. Its calls block, so they are errands.

mod start;

use std::cell::LazyCell;
use std::io::{self, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use holdfast_sandbox::Groups;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;
use rustix::net::sockopt::socket_peercred;
use rustix::net::{self, AddressFamily, RecvFlags, SocketAddrUnix, SocketFlags, SocketType};
use rustix::process::{self, Pid, PidfdFlags, WaitId, WaitIdOptions};
use serde_bytes::ByteBuf;

use super::commands::Commands;
use super::script_processes::{ScriptProcesses, parent_of};
use super::{disk, supervisor};
use crate::wire::command_setup::Limit;
use crate::wire::script::{self, Cue, Greeting, Inherited, Origin, Progress, Reached, SOCKET_VARIABLE, Setting};
use crate::wire::{FileId, frame};

pub(super) struct Script {
    /// No other has it.
    pub name: String,
    child: Child,
    groups: Groups,
    /// Where it began.
    folder: PathBuf,
    /// Readable once the script has ended.
    pidfd: OwnedFd,
    /// Its stdout and stderr, until their ends, and what has come on each since the last cue.
    output: [(Option<OwnedFd>, Vec<u8>); 2],
    stand_in: Option<UnixStream>,
    /// A thread takes its output between cues until this is dropped.
    pub drainer: Option<io::PipeWriter>,
}

/// A script reaches only sockets that were made in its sandbox. So `command` makes the launcher's as it starts, and sends it
/// to the one that is returned.
#[expect(unsafe_code, reason = "the socket is made between `fork` and `exec`")]
fn listen_in_sandbox(command: &mut Command, name: &str) -> io::Result<UnixStream> {
    let (address, (ours, theirs)) = (SocketAddrUnix::new_abstract_name(name.as_bytes())?, UnixStream::pair()?);
    let listen = move || {
        let listener = net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        net::bind(&listener, &address)?;
        net::listen(&listener, libc::SOMAXCONN)?;
        supervisor::send(&theirs, listener.as_fd())
    };
    // SAFETY: the closure only makes system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(listen) };
    Ok(ours)
}

impl Script {
    /// Runs `command` until it starts the MPI program or ends. Only rank 0's script reads the launcher's input.
    pub fn start(
        mut command: Command,
        rank: u32,
        commands: &Commands,
        terms: Option<supervisor::Terms>,
    ) -> io::Result<(Script, Progress)> {
        let mut name = [0; 8];
        rustix::rand::getrandom(&mut name, rustix::rand::GetRandomFlags::empty())?;
        let name = format!("holdfast-script-{:016x}", u64::from_le_bytes(name));
        let handed_over = listen_in_sandbox(&mut command, &name)?;
        command.env(SOCKET_VARIABLE, &name).stdout(Stdio::piped()).stderr(Stdio::piped());
        command.stdin(if rank == 0 { holdfast_sandbox::standard_input(&commands.policy)? } else { Stdio::null() });
        let folder = command.get_current_dir().map(PathBuf::from).unwrap_or_default();
        let (mut child, groups) = (commands.spawn_supervised(rank, command, terms).0?, commands.groups.clone());
        let listener = UnixListener::from(supervisor::receive(handed_over.as_fd(), RecvFlags::DONTWAIT)?);
        let pipes = [child.stdout.take().map(OwnedFd::from), child.stderr.take().map(OwnedFd::from)];
        let mut streams = vec![id_at_launcher(0).filter(|_| rank == 0)];
        for pipe in pipes.iter().flatten() {
            rustix::io::ioctl_fionbio(pipe, true)?;
            streams.push(Some(disk::status(rustix::fs::fstat(pipe)?).id));
        }
        let pidfd = process::pidfd_open(Pid::from_child(&child), PidfdFlags::empty())?;
        let output = pipes.map(|pipe| (pipe, Vec::new()));
        let mut script = Script { name, child, groups, folder, pidfd, output, stand_in: None, drainer: None };
        let mut locks = Vec::new();
        let gather = |pid, descriptors: &mut [_]| locks = super::script_locks::gather(pid, descriptors);
        let reached =
            script.await_program(listener, (&streams, &commands.limits_of_launch()), gather, |signals, pid| {
                commands.signals.follow(signals, rank, pid)
            })?;
        match script.is_waiting() {
            true => commands.locks.add_of_waiting(rank, locks),
            false => commands.locks.add(rank, locks, script.has_processes()),
        }
        let progress = script.progress(reached);
        Ok((script, progress))
    }

    /// Whether it will take another cue.
    pub fn is_waiting(&self) -> bool {
        self.stand_in.is_some()
    }

    /// Whether any is left in its group.
    pub fn has_processes(&self) -> bool {
        process::test_kill_process_group(Pid::from_child(&self.child)).is_ok()
    }

    /// Its stdout and stderr, if something that it has left running still has them, or has printed since the last cue.
    pub fn into_late_output(mut self) -> impl Iterator<Item = (usize, (Option<OwnedFd>, Vec<u8>))> {
        self.take_output();
        self.output.into_iter().enumerate().filter(|(_, (pipe, bytes))| pipe.is_some() || !bytes.is_empty())
    }

    /// Tells it of the program's end, and does not wait. Gives what is readable once the script has ended.
    pub fn resume(&mut self, code: i32) -> io::Result<OwnedFd> {
        // The script may have killed it.
        self.stand_in.take().ok_or(Errno::SRCH)?.write_all(&frame(&Cue::Exit { code })).ok();
        self.pidfd.try_clone()
    }

    pub fn follow(&mut self, cue: &Cue) -> io::Result<Progress> {
        let stand_in = self.stand_in.take().ok_or(Errno::SRCH)?;
        let is_gone = matches!(cue, Cue::Exit { .. }) && self.has_been_hung_up();
        (&stand_in).write_all(&frame(cue))?;
        if is_gone {
            return Err(Errno::SRCH.into());
        }
        let reached = if let Cue::Exit { .. } = cue {
            self.await_end()?
        } else {
            self.await_any(&[stand_in.as_fd()])?;
            Reached::Transferred(script::receive(self.stand_in.insert(stand_in))?)
        };
        Ok(self.progress(reached))
    }

    /// A duplicate of one of the stand-in's.
    pub fn share(&mut self, descriptor: i32) -> io::Result<OwnedFd> {
        let stand_in = self.stand_in.as_ref().ok_or(Errno::SRCH)?.try_clone()?;
        (&stand_in).write_all(&frame(&Cue::Share { descriptor }))?;
        self.await_any(&[stand_in.as_fd()])?;
        supervisor::receive(stand_in.as_fd(), RecvFlags::empty())
    }

    fn has_been_hung_up(&self) -> bool {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let status = process::waitid(WaitId::Pid(Pid::from_child(&self.child)), options).ok().flatten();
        status.is_some_and(|status| status.terminating_signal() == Some(libc::SIGHUP))
    }

    fn await_program(
        &mut self,
        listener: UnixListener,
        (streams, of_launch): (&[Option<FileId>], &[Limit]),
        gather_locks: impl FnOnce(Pid, &mut [(i32, Origin)]),
        relay: impl FnOnce(OwnedFd, Pid) -> io::Result<()>,
    ) -> io::Result<Reached> {
        let ended = self.pidfd.try_clone()?;
        let (stand_in, pid) = loop {
            if self.await_any(&[listener.as_fd(), ended.as_fd()])? == 1 {
                return self.await_end();
            }
            let (socket, _) = listener.accept()?;
            let peer = socket_peercred(&socket)?;
            if peer.uid == process::geteuid() {
                break (socket, peer.pid);
            }
        };
        drop(listener);
        self.await_any(&[stand_in.as_fd()])?;
        let signals = supervisor::receive(stand_in.as_fd(), RecvFlags::empty())?;
        let Greeting { mut invocation, folder, descriptors, limits, late, read_ahead } = script::receive(&stand_in)?;
        let others =
            LazyCell::new(|| ScriptProcesses::beside(pid, Pid::from_child(&self.child), &self.name, &self.groups));
        let is_file = descriptors.iter().any(|it| it.number == 0 && matches!(it.origin, Origin::File { .. }));
        let streams = [streams[0].filter(|_| !is_file || shares_input(pid)), streams[1], streams[2]];
        invocation.environment.extend(changed_limits(limits, of_launch));
        let mut descriptors = origins(&descriptors, &streams, |file| others.may_write(file));
        let masks =
            disk::mask_of(pid.as_raw_pid()).ok().zip(disk::mask_of("self").ok()).filter(|(own, ours)| own != ours);
        let is_needed = descriptors.iter().any(|(_, it)| matches!(it, Origin::Pipe { .. } | Origin::SharedFile { .. }));
        // Nothing is behind a here-document.
        let has_other_end = |flags| flags != OFlags::RDONLY.bits() || others.has_any();
        let has_pipes = descriptors.iter().any(|(_, it)| matches!(*it, Origin::Pipe { flags } if has_other_end(flags)));
        let is_replaced = pid == Pid::from_child(&self.child);
        let awaited = is_needed || !is_replaced || super::script_locks::must_wait(pid);
        self.stand_in = Some(stand_in);
        if awaited {
            // The script may unlock them, so the rank does not take them for its own.
            gather_locks(pid, &mut descriptors.clone());
            relay(signals, pid)?;
        } else {
            // The script has become the program, so nothing of it is left to wait.
            gather_locks(pid, &mut descriptors);
            self.stand_in.take().expect("just put").write_all(&frame(&Cue::Exit { code: 0 }))?;
            self.await_end()?;
        }
        let ends_so = |(text, name): (String, &ByteBuf)| {
            ends_with_program(&text, &String::from_utf8_lossy(name)) && !may_have_trap(self.child.id(), &text)
        };
        let is_child = parent_of(pid.as_raw_pid()) == Some(self.child.id() as i32);
        let is_last = awaited
            && (is_replaced && !has_pipes
                || is_child && self.text().zip(invocation.arguments.first()).is_some_and(ends_so));
        Ok(Reached::Program(
            Box::new(invocation),
            Setting { folder, descriptors, awaited, is_last, late, read_ahead, is_kept: false, masks },
        ))
    }

    /// Of the file that is its interpreter's first argument but for options.
    fn text(&self) -> Option<String> {
        let words = std::fs::read_to_string(format!("/proc/{}/cmdline", self.child.id())).ok()?;
        let path = self.folder.join(words.split('\0').skip(1).find(|word| !word.starts_with('-'))?);
        path.metadata().ok().filter(|it| it.is_file() && it.len() < 1 << 20)?;
        std::fs::read_to_string(path).ok()
    }

    fn await_end(&mut self) -> io::Result<Reached> {
        self.await_any(&[self.pidfd.try_clone()?.as_fd()])?;
        let status = self.groups.wait(&mut self.child)?;
        Ok(Reached::End { code: status.code().or(status.signal().map(|signal| 128 + signal)).unwrap_or(1) })
    }

    /// The index of the first of `awaited` to be readable. The script is not left to block on its output meanwhile.
    fn await_any(&mut self, awaited: &[BorrowedFd]) -> io::Result<usize> {
        loop {
            let pipes = self.output.iter().filter_map(|(pipe, _)| pipe.as_ref().map(AsFd::as_fd));
            let all = awaited.iter().copied().chain(pipes);
            let mut all: Vec<_> = all.map(|watched| PollFd::from_borrowed_fd(watched, PollFlags::IN)).collect();
            rustix::io::retry_on_intr(|| poll(&mut all, None))?;
            let ready = all[..awaited.len()].iter().position(|watched| !watched.revents().is_empty());
            self.take_output();
            if let Some(index) = ready {
                return Ok(index);
            }
        }
    }

    /// Keeps what it has printed for the next cue. Gives the pipes on which more may come.
    pub fn drain_output(&mut self) -> Vec<OwnedFd> {
        self.take_output();
        self.output.iter().filter_map(|(pipe, _)| pipe.as_ref()?.try_clone().ok()).collect()
    }

    fn take_output(&mut self) {
        for (pipe, bytes) in &mut self.output {
            pipe.take_if(|pipe| {
                let waiting = rustix::io::ioctl_fionread(&*pipe).unwrap_or(0);
                bytes.reserve(waiting as usize + 1);
                rustix::io::read(&*pipe, rustix::buffer::spare_capacity(bytes)) == Ok(0)
            });
        }
    }

    fn progress(&mut self, reached: Reached) -> Progress {
        let [stdout, stderr] = self.output.each_mut().map(|(_, bytes)| std::mem::take(bytes).into());
        Progress { reached, stdout, stderr }
    }
}

/// The variable for those of a program's `limits` that its script has changed.
fn changed_limits(limits: Vec<Limit>, of_launch: &[Limit]) -> Option<ByteBuf> {
    let text = script::text_of_limits(limits.into_iter().filter(|limit| !of_launch.contains(limit)));
    (!text.is_empty()).then(|| format!("{}={text}", script::LIMITS_VARIABLE).into_bytes().into())
}

/// Whether the last line of a shell script does nothing but start `program`. In doubt it is not so.
fn ends_with_program(text: &str, program: &str) -> bool {
    let name = |path: &str| path.trim_matches(['"', '\'']).rsplit('/').next().map(String::from);
    let mut lines = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
    let last = lines.next_back().unwrap_or_default().replace(">&", ">").replace("&>", ">");
    let starts_it =
        |line: &str| line.split_whitespace().find(|word| !word.contains('=')).and_then(name) == name(program);
    let has_its_path =
        |line: &str| line.split([' ', '\t', ';']).any(|word| word.contains('/') && name(word) == name(program));
    let is_continued = lines.clone().next_back().is_some_and(|line| line.ends_with(['\\', '|']));
    // It may be an earlier line that has started it, or one that has left something else running.
    let casts_doubt = |line: &str| {
        starts_it(line) || has_its_path(line) || line.contains("trap ") || line.ends_with('&') && !line.ends_with("&&")
    };
    starts_it(&last) && !last.contains([';', '&', '|']) && !is_continued && !lines.any(casts_doubt)
}

fn runs_other_text(text: &str) -> bool {
    const PREFIXES: [&str; 11] = ["!", "{", "if", "then", "elif", "else", "while", "until", "do", "command", "builtin"];
    let is_name = |word: &&str| !PREFIXES.contains(word) && !word.contains(['=', '<', '>']);
    let mut names =
        text.split(['\n', ';', '&', '|', ')']).filter_map(|command| command.split_whitespace().find(is_name));
    names.any(|name| matches!(name, "." | "source" | "eval"))
}

/// Whether another file than the script's `text` may have given its `shell` something to do at its exit. Bash then catches `SIGTERM`.
fn may_have_trap(shell: u32, text: &str) -> bool {
    if !std::fs::read_link(format!("/proc/{shell}/exe")).is_ok_and(|it| it.ends_with("bash")) {
        return runs_other_text(text);
    }
    let status = std::fs::read_to_string(format!("/proc/{shell}/status")).unwrap_or_default();
    let caught = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigCgt:")?.trim(), 16).ok());
    caught.is_none_or(|signals| signals >> (libc::SIGTERM - 1) & 1 == 1)
}

/// Whether the stdin of this process is the launcher's, and not another open of that file. The former shares its flags, of
/// which `O_NONBLOCK` means nothing to a file.
fn shares_input(process: Pid) -> bool {
    let look = || std::fs::read(format!("/proc/{}/fdinfo/0", process.as_raw_pid())).ok();
    let (Some(before), Ok(flags)) = (look(), fcntl_getfl(io::stdin())) else { return true };
    fcntl_setfl(io::stdin(), flags ^ OFlags::NONBLOCK).ok();
    let after = look();
    fcntl_setfl(io::stdin(), flags).ok();
    after != Some(before)
}

fn id_at_launcher(descriptor: i32) -> Option<FileId> {
    disk::status_at(format!("/proc/self/fd/{descriptor}").as_bytes(), true).ok().map(|status| status.id)
}

/// What each descriptor is to the rank, given what the script had as its standard `streams`.
fn origins(found: &[Inherited], streams: &[Option<FileId>], is_shared: impl Fn(FileId) -> bool) -> Vec<(i32, Origin)> {
    // Whatever leaked from the user's shell into the launcher is none of the program's business.
    let is_meant = |it: &&Inherited| it.number < 3 || id_at_launcher(it.number) != Some(it.id);
    let origin = |it: &Inherited| {
        let stream = streams.iter().position(|stream| *stream == Some(it.id)).map(|index| index as i32);
        let first = found.iter().filter(is_meant).find(|other| other.first == it.first).unwrap_or(it);
        match (stream, &it.origin) {
            (_, Origin::Null) => Origin::Null,
            (Some(stream), _) if stream != 0 || it.number == 0 => Origin::Standard(stream),
            (None, _) if first.number < it.number => Origin::Duplicate(first.number),
            (_, &Origin::File { ref path, flags, position })
                if flags as i32 & libc::O_ACCMODE != libc::O_RDONLY
                    && flags as i32 & libc::O_APPEND == 0
                    && is_shared(it.id) =>
            {
                Origin::SharedFile { path: path.clone(), flags, position, is_at_end: position >= it.size }
            }
            (_, origin) => origin.clone(),
        }
    };
    found.iter().filter(is_meant).map(|it| (it.number, origin(it))).collect()
}

#[test]
fn a_program_is_a_scripts_last_command_only_if_nothing_can_follow_it() {
    let is_last = |text| ends_with_program(text, "../bin/model");
    assert!(is_last("cd run\nN=2 \"$BIN/model\" < in > log 2>&1\n\n# done\n"));
    let others =
        ["./model\nmv log ..", "./model; ls", "./model | tee log", "trap 'rm x' EXIT\n./model", "sh inner ./model"];
    assert!(!others.into_iter().any(is_last));
    let subtle = [
        "./model a\nmv log ..\n./model -h",
        "sh inner \\\n ./model",
        "model() { ./model; ls; }\nmodel",
        "post &\n./model",
    ];
    assert!(!subtle.into_iter().any(is_last));
}

#[test]
fn a_dot_sources_a_file_only_as_a_commands_name() {
    assert!(
        [". ./site", "[ -e a ] && . a", "if true; then X=1 source a; fi", "eval $(a)"].into_iter().all(runs_other_text)
    );
    assert!(!["cd .", "cp ../deck . && ls", "# source code", "cp -r . source"].into_iter().any(runs_other_text));
}
