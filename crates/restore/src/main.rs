//! `holdfast-restore FD [FOLDER...]`: becomes the process whose image is readable at descriptor `FD`. A program or library
//! that is not where the process had it is sought in each `FOLDER`.
//!
//! It must unmap everything but itself, so it has no C library and no heap, and is linked inside the checkpointer's
//! reserved addresses. It puts back descriptors and memory and jumps into the image, whose own code does the rest and
//! unmaps this program. On failure it prints one line and exits with 125.

#![no_std]
#![no_main]

mod bare;
mod descriptors;
mod failure;
mod memory;
mod sources;
mod system;
mod vdso;

use core::ffi::{CStr, c_char};

use holdfast_image_format::addresses::IMAGES;
use holdfast_image_format::{Image, Resume, syscall};

use crate::descriptors::Streams;
use crate::failure::{OrFail, fail};
use crate::sources::Sources;
use crate::system::Fd;

/// Runs on the restorer's own stack. `arguments` is what the kernel put on the original one.
extern "C" fn restore(arguments: *const usize) -> ! {
    system::block_signals();
    system::raise_descriptor_limit();
    let given = argument(arguments, 1).and_then(|text| text.to_str().ok()?.parse::<Fd>().ok());
    let given = given.unwrap_or_else(|| fail!("usage: holdfast-restore FD [FOLDER...]"));
    let bytes = system::view(given, IMAGES).or_fail(format_args!("cannot read an image at descriptor {given}"));
    let image = Image::decode(bytes).unwrap_or_else(|malformed| fail!("the image is damaged: {}", malformed.0));

    // Our own descriptors stay above all that the process had, out of their way.
    let floor = descriptors::floor(&image);
    let file = system::duplicate_above(given, floor).or_fail(format_args!("cannot move the image's descriptor"));
    let streams = Streams::set_aside(floor);
    if !descriptors::is_provided(&image, given) {
        system::close(given);
    }

    let sources = Sources::open(&image, floor, (2..).map_while(|index| argument(arguments, index)));
    memory::restore(&image, file, &sources);
    descriptors::restore(&image, &sources, &streams);
    sources.close();
    streams.close();
    system::close(file);
    resume(image.header.resume)
}

/// It lasts until the original stack is unmapped.
fn argument(arguments: *const usize, index: usize) -> Option<&'static CStr> {
    // SAFETY: the kernel put there the number of arguments, followed by that many pointers to strings.
    unsafe { (index < *arguments).then(|| CStr::from_ptr(*arguments.add(1 + index) as *const c_char)) }
}

fn resume(at: Resume) -> ! {
    const ARCH_SET_FS: u64 = 0x1002;
    // SAFETY: this program has no thread-local storage to lose.
    unsafe { syscall!(libc::SYS_arch_prctl, ARCH_SET_FS, at.thread_pointer) }
        .or_fail(format_args!("cannot set the thread pointer"));
    // SAFETY: the image's memory is in place, and its code expects to be entered so.
    unsafe {
        core::arch::asm!("mov rsp, {}", "jmp {}", in(reg) at.stack_pointer, in(reg) at.instruction_pointer, options(noreturn))
    }
}
