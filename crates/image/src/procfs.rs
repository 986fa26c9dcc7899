//! Reading `/proc/self`. What returns a `String` allocates, and is only for error messages; nothing else does.

use std::ffi::CStr;
use std::io::Write;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

use rustix::fs::{CWD, Mode, OFlags, RawDir};
use rustix::io::{Errno, Result};

use crate::error::{Context, Failure};

pub const PATH_MAX: usize = 4096;

pub fn open(path: impl rustix::path::Arg) -> Result<OwnedFd> {
    crate::open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())
}

/// Reads as much of a file as fits.
pub fn read(path: impl rustix::path::Arg, buffer: &mut [u8]) -> Result<&[u8]> {
    let file = open(path)?;
    let mut length = 0;
    loop {
        match rustix::io::read(&file, &mut buffer[length..])? {
            0 => return Ok(&buffer[..length]),
            count => length += count,
        }
    }
}

/// For a file of any length. Each line must fit in the buffer.
pub fn each_line(
    path: &CStr,
    buffer: &mut [u8],
    mut visit: impl FnMut(&[u8]) -> std::result::Result<(), Failure>,
) -> std::result::Result<(), Failure> {
    const ACTION: &str = "read a list in /proc/self";
    let (file, mut length) = (open(path).to(ACTION)?, 0);
    while let count @ 1.. = rustix::io::read(&file, &mut buffer[length..]).to(ACTION)? {
        length += count;
        let whole = buffer[..length].iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
        buffer[..whole].split(|&byte| byte == b'\n').filter(|line| !line.is_empty()).try_for_each(&mut visit)?;
        buffer.copy_within(whole..length, 0);
        length -= whole;
    }
    if length == 0 { Ok(()) } else { Err(Errno::NOBUFS).to(ACTION) }
}

/// Reads a link, and leaves a zero byte after it.
pub fn read_link<'a>(path: &CStr, buffer: &'a mut [u8]) -> Result<&'a [u8]> {
    let length = rustix::fs::readlinkat_raw(CWD, path, &mut *buffer)?;
    *buffer.get_mut(length).ok_or(Errno::NAMETOOLONG)? = 0;
    Ok(&buffer[..length])
}

/// A path with a number in it.
pub struct NumberedPath([u8; 48]);

impl NumberedPath {
    fn new(text: std::fmt::Arguments) -> NumberedPath {
        let mut path = [0; _];
        (&mut path[..]).write_fmt(text).expect("the buffer holds any number");
        NumberedPath(path)
    }

    /// Through which a descriptor can be named or opened afresh.
    pub fn of_descriptor(number: RawFd) -> NumberedPath {
        NumberedPath::new(format_args!("/proc/self/fd/{number}"))
    }

    pub fn of_details(number: RawFd) -> NumberedPath {
        NumberedPath::new(format_args!("/proc/self/fdinfo/{number}"))
    }

    pub fn of_thread(tid: i32, file: &str) -> NumberedPath {
        NumberedPath::new(format_args!("/proc/self/task/{tid}/{file}"))
    }

    pub fn of_process(pid: i32, file: &str) -> NumberedPath {
        NumberedPath::new(format_args!("/proc/{pid}/{file}"))
    }

    pub fn get(&self) -> &CStr {
        CStr::from_bytes_until_nul(&self.0).expect("the buffer is longer than any path")
    }
}

pub fn descriptor_name(number: RawFd, buffer: &mut [u8]) -> Result<&[u8]> {
    read_link(NumberedPath::of_descriptor(number).get(), buffer)
}

/// Visits the numbers in a folder in rising order. Returns the descriptor that it used, which is closed by then.
pub fn each_number(folder: &CStr, mut visit: impl FnMut(i32)) -> Result<RawFd> {
    let folder = open(folder)?;
    let mut buffer = [MaybeUninit::uninit(); 1024];
    let mut entries = RawDir::new(&folder, &mut buffer);
    while let Some(entry) = entries.next() {
        if let Some(number) = entry?.file_name().to_str().ok().and_then(|name| name.parse().ok()) {
            visit(number);
        }
    }
    Ok(folder.as_raw_fd())
}

fn text(path: &str) -> String {
    String::from_utf8_lossy(read(path, &mut vec![0; 1 << 20]).unwrap_or_default()).into_owned()
}

pub fn task_name(id: i32) -> String {
    format!("{} {id}", text(&format!("/proc/{id}/comm")).trim_end())
}

pub fn children() -> Vec<String> {
    let mut names = Vec::new();
    let _ = each_number(c"/proc/self/task", |tid| {
        let children = text(&format!("/proc/self/task/{tid}/children"));
        names.extend(children.split_whitespace().filter_map(|pid| pid.parse().ok()).map(task_name));
    });
    names
}

pub fn mapping_name(address: u64) -> String {
    let maps = text("/proc/self/maps");
    let mapping = crate::maps::parse(maps.as_bytes()).find(|mapping| mapping.addresses.end() > address);
    String::from_utf8_lossy(mapping.map_or(&[][..], |mapping| mapping.name)).into_owned()
}
