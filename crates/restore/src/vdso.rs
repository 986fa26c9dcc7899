//! The kernel's own mappings: the vDSO and the data pages below it.
//!
//! The C library keeps pointers into the vDSO, and it cannot be made, so ours is moved to where the image had its own.
//! Under another kernel its functions lie elsewhere; then the image's copy is mapped, with each function turned into
//! the system call that it stands for.

use holdfast_image_format::addresses::{PARKING, USER_END};
use holdfast_image_format::kernel::Errno;
use holdfast_image_format::{Backing, Image, Region, Span, exported_functions, identity, syscall};

use crate::failure::OrFail;
use crate::system;

const SYSTEM_CALLS: [(&[u8], i64); 6] = [
    (b"__vdso_clock_gettime", libc::SYS_clock_gettime),
    (b"__vdso_clock_getres", libc::SYS_clock_getres),
    (b"__vdso_gettimeofday", libc::SYS_gettimeofday),
    (b"__vdso_time", libc::SYS_time),
    (b"__vdso_getcpu", libc::SYS_getcpu),
    (b"__vdso_getrandom", libc::SYS_getrandom),
];

/// Our kernel mappings, moved into the reserved addresses.
#[derive(Default)]
pub struct Parked {
    mappings: [Span; 8],
    count: usize,
    vdso_identity: Option<u64>,
}

/// Moves the kernel's mappings out of the way. If they are left there, they go when the restorer is unmapped.
pub fn park() -> Parked {
    let mut buffer = [0; 16 << 10];
    let maps = read_maps(&mut buffer).or_fail(format_args!("cannot read /proc/self/maps"));
    let mut parked = Parked::default();
    let mut free = PARKING;
    for line in maps.split(|&byte| byte == b'\n').filter_map(|line| str::from_utf8(line).ok()) {
        let Some(addresses) = kernel_mapping(line) else { continue };
        if line.ends_with("[vdso]") {
            // SAFETY: the vDSO is readable, and nothing writes to it.
            let code = unsafe { core::slice::from_raw_parts(addresses.start as *const u8, addresses.length as usize) };
            parked.vdso_identity = Some(identity(code));
        }
        shift(addresses, free);
        parked.mappings[parked.count] = Span { start: free, length: addresses.length };
        parked.count += 1;
        free += addresses.length;
    }
    parked
}

impl Parked {
    pub fn put_in_place(self, image: &Image) {
        let wanted = image.regions().filter(|region| region.backing == Backing::Kernel);
        let ours = self.mappings[..self.count].iter();
        let same_sizes = ours.clone().map(|span| span.length).eq(wanted.clone().map(|region| region.addresses.length));
        if same_sizes && wanted.clone().find_map(|region| code(image, region)).map(identity) == self.vdso_identity {
            ours.zip(wanted).for_each(|(&ours, region)| shift(ours, region.addresses.start));
        } else {
            wanted.for_each(|region| imitate(image, region).or_fail(format_args!("cannot imitate the vDSO")));
        }
    }
}

fn code<'a>(image: &Image<'a>, region: Region) -> Option<&'a [u8]> {
    image.runs(region.runs).next().map(|run| image.contents(run))
}

/// Data pages stay zero, which tells a thread that was stopped inside the vDSO that it must ask the kernel.
fn imitate(image: &Image, region: Region) -> Result<(), Errno> {
    let Span { start, length } = region.addresses;
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
    // SAFETY: the decoder checked that the region is outside the reserved addresses.
    let pages = unsafe {
        syscall!(libc::SYS_mmap, start, length, libc::PROT_READ | libc::PROT_WRITE, flags, -1i64, 0)?;
        core::slice::from_raw_parts_mut(start as *mut u8, length as usize)
    };
    let code = code(image, region).unwrap_or_default();
    pages[..code.len()].copy_from_slice(code);
    for (name, offset) in exported_functions(code).into_iter().flatten() {
        if let Some(&(_, number)) = SYSTEM_CALLS.iter().find(|(known, _)| *known == name) {
            let [low, high, ..] = number.to_le_bytes();
            let entry = pages.get_mut(offset..).and_then(|rest| rest.first_chunk_mut()).ok_or(Errno(libc::EINVAL))?;
            // mov eax, number; syscall; ret
            *entry = [0xb8, low, high, 0, 0, 0x0f, 0x05, 0xc3];
        }
    }
    // SAFETY: the region was mapped here, and `pages` is not used again.
    unsafe { syscall!(libc::SYS_mprotect, start, length, region.protection) }.map(drop)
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
