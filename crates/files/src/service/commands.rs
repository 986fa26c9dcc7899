//! The job's shell commands: those of `system`, and the filters that ranks write to by `popen`. Their calls block.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::sync::{Mutex, MutexGuard};

use holdfast_sandbox::{Groups, Policy, Sandbox};
use rustix::fs::{FlockOperation, MemfdFlags, flock, memfd_create};
use rustix::io::Errno;
use serde_bytes::ByteBuf;

use super::disk;
use crate::wire::{Answer, Variables};

/// No more of a script is searched for the files that it appends to.
const SCRIPT_MAX: u64 = 64 << 10;

/// A rank, and its number for a filter.
type FilterKey = (u32, u64);

pub(super) struct Commands {
    pub policy: Policy,
    pub groups: Groups,
    filters: Mutex<HashMap<FilterKey, Running>>,
    /// The output of commands that had left something running when they ended. None if there has been no such command.
    background: Mutex<Option<Vec<File>>>,
}

pub(super) struct Running {
    child: Child,
    /// Files rather than pipes, or a command that leaves something running would never be seen to end.
    output: [File; 2],
}

pub(super) fn shell(command: &[u8], folder: &[u8], variables: &Variables) -> Command {
    let mut shell = Command::new("/bin/sh");
    shell.arg("-c").arg(OsStr::from_bytes(command)).current_dir(OsStr::from_bytes(folder));
    for (name, value) in variables {
        match value {
            Some(value) => shell.env(OsStr::from_bytes(name), OsStr::from_bytes(value)),
            None => shell.env_remove(OsStr::from_bytes(name)),
        };
    }
    shell
}

/// The files that a command appends to, as far as that can be told without running it: those that follow `>>` or `tee -a` in it,
/// or in a shell script that it runs, which `open` gives.
pub(super) fn appended_to(
    command: &[u8],
    folder: &[u8],
    variables: &Variables,
    open: impl Fn(&[u8]) -> Option<File>,
) -> Vec<Vec<u8>> {
    let value = |name: &str| match variables.iter().find(|(other, _)| other == name.as_bytes()) {
        Some((_, value)) => String::from_utf8(value.clone()?).ok(),
        None => std::env::var(name).ok(),
    };
    let expand = |word: &str| {
        let mut parts = word.split('$');
        let start = parts.next()?.to_owned();
        parts.try_fold(start, |done, part| {
            let end = part.find(|it: char| !it.is_alphanumeric() && it != '_').unwrap_or(part.len());
            let braced = part.strip_prefix('{').and_then(|it| it.split_once('}'));
            let (name, rest) = braced.unwrap_or(part.split_at(end));
            Some(done + &value(name)? + rest)
        })
    };
    let name = |rest: &str| match rest.trim_start().split_at_checked(1)? {
        ("'", rest) => Some(rest.split_once('\'')?.0.to_owned()),
        ("\"", rest) => expand(rest.split_once('"')?.0),
        _ => expand(rest.trim_start().split(|it: char| it.is_whitespace() || ";&|<>)".contains(it)).next()?),
    };
    let path = |rest: &str| {
        let name = name(rest).filter(|name| !name.is_empty())?;
        Some(if name.starts_with('/') { name.into() } else { [folder, b"/", name.as_bytes()].concat() })
    };
    let script = |simple: &str| {
        let mut words = simple.split_whitespace();
        let first = words.next()?;
        let is_given = is_shell(first) || matches!(first, "." | "source");
        let word =
            if is_given { words.find(|word| !word.starts_with('-'))? } else { first.contains('/').then_some(first)? };
        let mut text = String::new();
        open(&path(word)?)?.take(SCRIPT_MAX).read_to_string(&mut text).ok()?;
        let interpreter = text.lines().next()?.strip_prefix("#!");
        let is_script = is_given || interpreter.is_none_or(|line| line.split_whitespace().any(is_shell));
        let lines = text.lines().filter(|line| is_script && !line.trim_start().starts_with('#'));
        Some(Vec::from_iter(lines).join("\n"))
    };
    let text = String::from_utf8_lossy(command);
    let scripts = Vec::from_iter(simple_commands(&text).filter_map(script));
    let in_scripts = || scripts.iter().flat_map(|script| simple_commands(script));
    let redirected = [&*text].into_iter().chain(in_scripts()).flat_map(|text| text.split(">>").skip(1));
    let copied = simple_commands(&text).chain(in_scripts()).flat_map(appended_by_tee);
    // What a script writes anew and then adds to is right when it has run again.
    let anew = Vec::from_iter(in_scripts().map(|simple| simple.replace(">>", " ")));
    let anew = Vec::from_iter(anew.iter().flat_map(|simple| simple.split('>').skip(1)).filter_map(path));
    redirected.chain(copied).filter_map(path).filter(|path| !anew.contains(path)).collect()
}

fn is_shell(word: &str) -> bool {
    matches!(word.rsplit('/').next(), Some("sh" | "bash" | "dash" | "ksh" | "zsh" | "csh" | "tcsh"))
}

/// Those before the first change of folder, after which names mean other files.
fn simple_commands(text: &str) -> impl Iterator<Item = &str> {
    let stays = |simple: &&str| !simple.split([' ', '\t', '(']).any(|word| matches!(word, "cd" | "pushd"));
    text.split([';', '&', '|', '\n']).take_while(stays)
}

fn appended_by_tee(simple: &str) -> Vec<&str> {
    let words = simple.split_whitespace().take_while(|word| !word.contains(['<', '>', '#']));
    let (options, names): (Vec<_>, Vec<_>) = words.partition(|word| word.starts_with('-'));
    let appends = options.iter().any(|it| *it == "--append" || !it.starts_with("--") && it.contains('a'));
    match names.split_first() {
        Some((program, files)) if appends && program.rsplit('/').next() == Some("tee") => files.into(),
        _ => Vec::new(),
    }
}

impl Commands {
    pub fn new(policy: Policy) -> Commands {
        Commands { policy, groups: Groups::default(), filters: Mutex::default(), background: Mutex::default() }
    }

    pub fn spawn(&self, mut shell: Command, input: Stdio) -> io::Result<Running> {
        Sandbox::surround(&mut shell, &self.policy)?;
        let output = [unnamed_file()?, unnamed_file()?];
        shell.stdin(input).stdout(held(&output[0])?).stderr(held(&output[1])?);
        Ok(Running { child: self.groups.spawn(&mut shell)?, output })
    }

    /// Ends its input, and waits for it.
    pub fn finish(&self, Running { mut child, output }: Running) -> io::Result<Answer> {
        let status = self.groups.wait(&mut child)?;
        // Ctrl-C or a shutdown may be stopping the launcher too. The rank must not hear of that as the command's result.
        if status.signal().is_some() {
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
        let (stdout, stderr) = (contents(&output[0])?, contents(&output[1])?);
        output.into_iter().filter(is_held).for_each(|output| self.add_background(output));
        Ok(Answer::Ran { wait_status: status.into_raw(), stdout, stderr })
    }

    pub fn open_filter(&self, key: FilterKey, shell: Command) -> io::Result<()> {
        let running = self.spawn(shell, Stdio::piped())?;
        self.filters().insert(key, running);
        Ok(())
    }

    pub fn feed(&self, key: FilterKey, bytes: &[u8]) -> io::Result<()> {
        let mut running = self.filters().remove(&key).ok_or(Errno::SRCH)?;
        let written = running.child.stdin.as_mut().expect("it has a pipe").write_all(bytes);
        self.filters().insert(key, running);
        written
    }

    pub fn close_filter(&self, key: FilterKey) -> io::Result<Answer> {
        let running = self.filters().remove(&key).ok_or(Errno::SRCH)?;
        self.finish(running)
    }

    fn filters(&self) -> MutexGuard<'_, HashMap<FilterKey, Running>> {
        self.filters.lock().expect("a panic aborts")
    }

    /// Counts whatever writes to `pipe` as left running.
    pub fn await_end_of(&self, pipe: OwnedFd) -> io::Result<()> {
        let output = unnamed_file()?;
        let held = held(&output)?;
        rustix::io::ioctl_fionbio(&pipe, false)?;
        std::thread::Builder::new().spawn(move || {
            io::copy(&mut File::from(pipe), &mut io::sink()).ok();
            drop(held);
        })?;
        self.add_background(output);
        Ok(())
    }

    fn add_background(&self, output: File) {
        let mut background = self.background.lock().expect("a panic aborts");
        background.get_or_insert_default().retain(is_held);
        background.get_or_insert_default().push(output);
    }

    /// Whether anything still has a command's stdout or stderr open, which is what `mpiexec` waits for. None if nothing ever had.
    pub fn has_background(&self) -> Option<bool> {
        self.background.lock().expect("a panic aborts").as_ref().map(|outputs| outputs.iter().any(is_held))
    }
}

fn unnamed_file() -> io::Result<File> {
    Ok(memfd_create("command output", MemfdFlags::CLOEXEC)?.into())
}

/// Opens `file` again, with a lock that lasts until the last process has closed it.
fn held(file: &File) -> io::Result<File> {
    let held = File::options().write(true).open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
    flock(&held, FlockOperation::LockShared)?;
    Ok(held)
}

fn is_held(file: &File) -> bool {
    flock(file, FlockOperation::NonBlockingLockExclusive) == Err(Errno::WOULDBLOCK)
}

fn contents(file: &File) -> io::Result<ByteBuf> {
    Ok(disk::read(file, 0, file.metadata()?.len())?.into())
}

#[test]
fn the_files_that_a_command_appends_to_are_found() {
    let command = b"a >>log.$R; b >> \"/tmp/${R} x\" 2>>'$R' | c > d >> $(e) >>";
    let found = appended_to(command, b"/job", &vec![(b"R".into(), Some(b"7".into()))], |_| None);
    assert_eq!(found, [&b"/job/log.7"[..], b"/tmp/7 x", b"/job/$R"]);
}

#[test]
fn those_of_tee_and_of_scripts_are_found_until_the_folder_changes() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(
        folder.path().join("shell"),
        "#!/bin/sh\n# >> no\na > new; a >> new; a >> one\nb | tee -a two\ncd x\nc >> no\n",
    )
    .unwrap();
    std::fs::write(folder.path().join("other"), "#!/usr/bin/python3\na >> no\n").unwrap();
    let open = |path: &[u8]| File::open(folder.path().join(OsStr::from_bytes(path.strip_prefix(b"/job/")?))).ok();
    let command = b"./shell 1; ./other | tee no | tee -a three 2>no; (cd x; tee -a no)";
    assert_eq!(appended_to(command, b"/job", &Vec::new(), open), [&b"/job/one"[..], b"/job/three", b"/job/two"]);
}
