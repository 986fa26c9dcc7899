//! The lines of `/proc/self/maps`.

use std::ops::Range;

use holdfast_image_format::Span;
use holdfast_image_format::addresses::{PAGE, RESERVED, USER_END};
use rustix::io::Errno;

use crate::error::{Context, Failure};
use crate::procfs;
use crate::scratch::Scratch;

const BYTES_MAX: usize = 32 << 20;

#[derive(Clone, Copy, Debug, Default)]
pub struct Mapping<'a> {
    pub addresses: Span,
    /// `PROT_` flags.
    pub protection: u64,
    pub shared: bool,
    pub offset: u64,
    pub device: u64,
    /// Zero for anonymous private memory.
    pub inode: u64,
    pub name: &'a [u8],
}

pub fn read(scratch: &Scratch) -> Result<&[u8], Failure> {
    procfs::read(c"/proc/self/maps", scratch.bytes(BYTES_MAX)?)
        .and_then(|listing| if listing.len() < BYTES_MAX { Ok(listing) } else { Err(Errno::NOBUFS) })
        .to("read /proc/self/maps")
}

pub fn parse(maps: &[u8]) -> impl Iterator<Item = Mapping<'_>> + Clone {
    let lines = maps.split(|&byte| byte == b'\n').filter(|line| !line.is_empty());
    lines.map(|line| parse_line(line).expect("the kernel's format is fixed"))
}

fn parse_line(line: &[u8]) -> Option<Mapping<'_>> {
    let mut fields = line.splitn(6, |&byte| byte == b' ');
    let mut field = || str::from_utf8(fields.next()?).ok();
    let hexadecimal = |text| u64::from_str_radix(text, 16).ok();
    let ((start, end), access, offset, (major, minor), inode) =
        (field()?.split_once('-')?, field()?, field()?, field()?.split_once(':')?, field()?);
    let rights = [('r', libc::PROT_READ), ('w', libc::PROT_WRITE), ('x', libc::PROT_EXEC)];
    Some(Mapping {
        addresses: Span::between(hexadecimal(start)?, hexadecimal(end)?),
        protection: rights.iter().filter(|(letter, _)| access.contains(*letter)).map(|&(_, flag)| flag as u64).sum(),
        shared: access.ends_with('s'),
        offset: hexadecimal(offset)?,
        device: rustix::fs::makedev(hexadecimal(major)? as u32, hexadecimal(minor)? as u32),
        inode: inode.parse().ok()?,
        name: fields.next().unwrap_or_default().trim_ascii_start(),
    })
}

/// The stretches of `addresses` that are neither excluded nor ours. The kernel may have joined such memory to other memory.
pub fn included(addresses: Span, excluded: &[Range<usize>]) -> impl Iterator<Item = Span> {
    let mut rest = addresses;
    std::iter::from_fn(move || first_included(rest, excluded).inspect(|it| rest = Span::between(it.end(), rest.end())))
}

fn first_included(addresses: Span, excluded: &[Range<usize>]) -> Option<Span> {
    let whole_pages =
        |range: &Range<usize>| range.start as u64 / PAGE * PAGE..(range.end as u64).next_multiple_of(PAGE);
    let holes =
        excluded.iter().filter(|range| !range.is_empty()).map(whole_pages).chain([RESERVED, USER_END..u64::MAX]);
    let mut start = addresses.start;
    while let Some(hole) = holes.clone().find(|hole| hole.contains(&start)) {
        start = hole.end;
    }
    let end = holes.map(|hole| hole.start).filter(|&next| next > start).fold(addresses.end(), u64::min);
    (start < end).then(|| Span::between(start, end))
}
