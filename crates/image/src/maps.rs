//! The lines of `/proc/self/maps`.

use holdfast_image_format::Span;
use rustix::io::Errno;

use crate::error::{Context, Failure};
use crate::procfs;
use crate::scratch::Scratch;

const BYTES_MAX: usize = 32 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Mapping<'a> {
    pub addresses: Span,
    /// `PROT_` flags.
    pub protection: u64,
    pub shared: bool,
    pub offset: u64,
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
    let ((start, end), access, offset, _device, inode) =
        (field()?.split_once('-')?, field()?, field()?, field()?, field()?);
    let rights = [('r', libc::PROT_READ), ('w', libc::PROT_WRITE), ('x', libc::PROT_EXEC)];
    Some(Mapping {
        addresses: Span::between(hexadecimal(start)?, hexadecimal(end)?),
        protection: rights.iter().filter(|(letter, _)| access.contains(*letter)).map(|&(_, flag)| flag as u64).sum(),
        shared: access.ends_with('s'),
        offset: hexadecimal(offset)?,
        inode: inode.parse().ok()?,
        name: fields.next().unwrap_or_default().trim_ascii_start(),
    })
}
