//! The kernel's own mappings: the vDSO and the data pages below it. The C library keeps pointers into them, and they
//! cannot be made, so ours are moved to where the image had its own.

use holdfast_image_format::addresses::{PARKING, USER_END};
use holdfast_image_format::kernel::Errno;
use holdfast_image_format::{Backing, Image, Span, identity, syscall};

use crate::failure::{OrFail, fail};
use crate::system;

/// Our kernel mappings, moved into the reserved addresses.
pub struct Parked {
    mappings: [Span; 8],
    count: usize,
}

/// Moves the kernel's mappings out of the way, having checked that they are like the image's.
pub fn park(image: &Image) -> Parked {
    let mut buffer = [0; 16 << 10];
    let maps = read_maps(&mut buffer).or_fail(format_args!("cannot read /proc/self/maps"));
    let mut parked = Parked { mappings: Default::default(), count: 0 };
    let mut vdso_identity = 0;
    let mut free = PARKING;
    for line in maps.split(|&byte| byte == b'\n').filter_map(|line| str::from_utf8(line).ok()) {
        let Some(addresses) = kernel_mapping(line) else { continue };
        if line.ends_with("[vdso]") {
            // SAFETY: the vDSO is readable, and nothing writes to it.
            let code = unsafe { core::slice::from_raw_parts(addresses.start as *const u8, addresses.length as usize) };
            vdso_identity = identity(code);
        }
        shift(addresses, free);
        parked.mappings[parked.count] = Span { start: free, length: addresses.length };
        parked.count += 1;
        free += addresses.length;
    }
    let lengths = parked.mappings[..parked.count].iter().map(|mapping| mapping.length);
    if vdso_identity != image.header.vdso_identity || !lengths.eq(wanted(image).map(|mapping| mapping.length)) {
        fail!("this machine's kernel is not the build under which the image was taken");
    }
    parked
}

impl Parked {
    pub fn put_in_place(self, image: &Image) {
        self.mappings.into_iter().zip(wanted(image)).for_each(|(ours, wanted)| shift(ours, wanted.start));
    }
}

fn wanted(image: &Image) -> impl Iterator<Item = Span> {
    image.regions().filter(|region| region.backing == Backing::Kernel).map(|region| region.addresses)
}

fn read_maps(buffer: &mut [u8]) -> Result<&[u8], Errno> {
    let maps = system::open(c"/proc/self/maps", libc::O_RDONLY)?;
    let mut length = 0;
    loop {
        let free = &mut buffer[length..];
        // SAFETY: the kernel writes at most the length given.
        match unsafe { syscall!(libc::SYS_read, maps, free.as_mut_ptr(), free.len()) }? {
            0 => break,
            count => length += count as usize,
        }
    }
    system::close(maps);
    Ok(&buffer[..length])
}

fn kernel_mapping(line: &str) -> Option<Span> {
    let mut fields = line.split_ascii_whitespace();
    let (start, end) = fields.next()?.split_once('-')?;
    let name = fields.nth(4)?;
    let addresses = Span::between(u64::from_str_radix(start, 16).ok()?, u64::from_str_radix(end, 16).ok()?);
    ((name == "[vdso]" || name.starts_with("[vvar")) && addresses.end() <= USER_END).then_some(addresses)
}

fn shift(from: Span, to: u64) {
    let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
    // SAFETY: this program never calls the vDSO, and nothing is mapped at the destination.
    unsafe { syscall!(libc::SYS_mremap, from.start, from.length, from.length, flags, to) }
        .or_fail(format_args!("cannot move the vDSO"));
}
