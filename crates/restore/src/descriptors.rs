//! Putting each descriptor back at its number.

use holdfast_image_format::kernel::Errno;
use holdfast_image_format::{Descriptor, Image, Origin, SourceKind, syscall};

use crate::failure::{self, OrFail, Shown};
use crate::sources::Sources;
use crate::system::{self, Fd};

/// Copies of the standard streams that we were started with. The process may have had them at other numbers.
pub struct Streams([Option<Fd>; 3]);

impl Streams {
    pub fn set_aside(floor: Fd) -> Streams {
        let copies = [0, 1, 2].map(|number| system::duplicate_above(number, floor).ok());
        if let Some(errors) = copies[2] {
            failure::report_to(errors);
        }
        Streams(copies)
    }

    pub fn close(self) {
        self.0.into_iter().flatten().for_each(system::close);
        failure::report_to(2);
    }
}

/// The lowest number above all that are to be filled.
pub fn floor(image: &Image) -> Fd {
    let filled = image.descriptors().filter(|descriptor| descriptor.origin != Origin::Provided);
    filled.map(|descriptor| descriptor.number as Fd + 1).fold(3, Fd::max)
}

pub fn is_provided(image: &Image, number: Fd) -> bool {
    image.descriptors().any(|descriptor| descriptor.number == number.into() && descriptor.origin == Origin::Provided)
}

pub fn restore(image: &Image, sources: &Sources, streams: &Streams) {
    // A standard stream that the process had closed stays closed, so that `open` returns the numbers it would have.
    (0..3).filter(|&number| !is_provided(image, number)).for_each(system::close);
    for descriptor in image.descriptors() {
        let number = descriptor.number as Fd;
        match descriptor.origin {
            Origin::Provided => Ok(()),
            Origin::Stream => streams.0[descriptor.target as usize].map_or(Ok(()), |stream| place(stream, number)),
            Origin::Duplicate => place(descriptor.target as Fd, number),
            Origin::Opened => {
                let name = image.name(image.source(descriptor.target));
                open(image, sources, descriptor).or_fail(format_args!("cannot open {}", Shown(name)));
                Ok(())
            }
        }
        .or_fail(format_args!("cannot restore descriptor {number}"));
        if descriptor.flags as i32 & libc::O_CLOEXEC != 0 {
            // This fails only for a descriptor that was not provided after all, which is the provider's business.
            let _ = system::control(number, libc::F_SETFD, libc::FD_CLOEXEC as u64);
        }
    }
    sources.set_modes(image);
}

fn place(from: Fd, number: Fd) -> Result<(), Errno> {
    // SAFETY: touches no memory.
    unsafe { syscall!(libc::SYS_dup2, from, number) }.map(drop)
}

fn open(image: &Image, sources: &Sources, descriptor: Descriptor) -> Result<(), Errno> {
    const KEPT: i32 = libc::O_ACCMODE | libc::O_APPEND | libc::O_SYNC | libc::O_PATH | libc::O_NOFOLLOW;
    let flags = descriptor.flags as i32;
    // Opening one end of a pipe would otherwise wait for the other.
    let opened = sources.reopen(image, descriptor.target, flags & KEPT | libc::O_NONBLOCK)?;
    if flags & libc::O_PATH == 0 {
        let packets = if image.source(descriptor.target).kind == SourceKind::Pipe { libc::O_DIRECT } else { 0 };
        system::control(opened, libc::F_SETFL, (flags & (libc::O_APPEND | libc::O_NONBLOCK | packets)) as u64)?;
    }
    if descriptor.offset != 0 {
        system::seek(opened, descriptor.offset)?;
    }
    if opened != descriptor.number as Fd {
        place(opened, descriptor.number as Fd)?;
        system::close(opened);
    }
    Ok(())
}
