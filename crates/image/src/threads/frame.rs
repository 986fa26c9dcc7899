//! Returning from a signal that was taken on another processor.
//!
//! The kernel saved the thread's vector registers with `xsave`, whose layout differs between vendors and whose size
//! differs between models. Given a frame larger than its own, it quietly restores only the lower 128 bits of each.

use std::arch::x86_64::{__cpuid, __cpuid_count};

/// The x87 and SSE state, and then the header that says which components follow.
const FIXED_PART: usize = 576;
const HEADER: usize = 512;
/// Where the kernel describes a frame: a magic word, the size with the end mark, the components, the size without.
const DESCRIPTION: usize = 464;
const DESCRIPTION_MAGIC: u32 = 0x4650_5853;
const END_MAGIC: u32 = 0x4650_5845;
const X87_AND_SSE: u64 = 0b11;
/// The upper halves of AVX, and the three parts of AVX-512. No ordinary program has live state in any other.
const VECTOR_COMPONENTS: [u32; 4] = [2, 5, 6, 7];

/// Where a processor puts each vector component; empty if it has none such.
#[derive(Clone, Copy)]
pub struct Layout([(usize, usize); VECTOR_COMPONENTS.len()]);

#[repr(C, align(64))]
struct Frame([u8; 4096]);

impl Layout {
    pub fn of_this_processor() -> Layout {
        let enabled = enabled_components();
        Layout(VECTOR_COMPONENTS.map(|component| {
            if enabled >> component & 1 == 0 {
                return (0, 0);
            }
            let leaf = __cpuid_count(0xd, component);
            (leaf.ebx as usize, leaf.eax as usize)
        }))
    }

    fn size(&self) -> usize {
        self.0.iter().map(|(offset, length)| offset + length).fold(FIXED_PART, usize::max)
    }
}

fn enabled_components() -> u64 {
    const OSXSAVE: u32 = 1 << 27;
    // SAFETY: the instruction exists wherever the system has turned `xsave` on.
    if __cpuid(1).ecx & OSXSAVE == 0 { 0 } else { unsafe { std::arch::x86_64::_xgetbv(0) } }
}

fn word<const N: usize>(frame: &[u8], offset: usize) -> [u8; N] {
    *frame[offset..].first_chunk().expect("the fixed part is always there")
}

/// The components that the kernel saved in the frame at `registers`, or `None` if it did not use `xsave`.
///
/// # Safety
/// It must be a signal's frame.
pub unsafe fn saved_components(registers: *const u8) -> Option<u64> {
    // SAFETY: even the oldest form has these bytes.
    let legacy = unsafe { std::slice::from_raw_parts(registers, HEADER) };
    let is_xsave = u32::from_ne_bytes(word(legacy, DESCRIPTION)) == DESCRIPTION_MAGIC;
    is_xsave.then(|| u64::from_ne_bytes(word(legacy, DESCRIPTION + 8)))
}

/// Whether [`return_on_this_processor`] keeps all the registers that are in use. It would drop those of AMX or APX.
///
/// # Safety
/// `interrupted` must be the context of the handler that is running.
pub unsafe fn is_portable(interrupted: *mut libc::ucontext_t) -> bool {
    /// Those of MPX and of protection keys may be marked as in use for any thread.
    const UNUSED: u64 = 1 << 3 | 1 << 4 | 1 << 9;
    let kept = VECTOR_COMPONENTS.iter().fold(X87_AND_SSE | UNUSED, |all, component| all | 1 << component);
    // SAFETY: the caller's promise, and a frame of `xsave` has a header.
    unsafe {
        let registers = (*interrupted).uc_mcontext.fpregs.cast::<u8>();
        saved_components(registers).is_none() || registers.add(HEADER).cast::<u64>().read() & !kept == 0
    }
}

fn convert(old: &[u8], from: Layout, to: Layout) -> Frame {
    let mut new = Frame([0; _]);
    new.0[..DESCRIPTION].copy_from_slice(&old[..DESCRIPTION]);
    let mut components = X87_AND_SSE;
    for ((component, (source, length)), (target, room)) in VECTOR_COMPONENTS.into_iter().zip(from.0).zip(to.0) {
        if length != 0 && length == room {
            new.0[target..][..length].copy_from_slice(&old[source..][..length]);
            components |= 1 << component;
        }
    }
    let in_use = u64::from_ne_bytes(word(old, HEADER)) & components;
    let size = to.size();
    let mut put = |offset: usize, bytes: &[u8]| new.0[offset..][..bytes.len()].copy_from_slice(bytes);
    put(DESCRIPTION, &DESCRIPTION_MAGIC.to_ne_bytes());
    put(DESCRIPTION + 4, &(size as u32 + 4).to_ne_bytes());
    put(DESCRIPTION + 8, &components.to_ne_bytes());
    put(DESCRIPTION + 16, &(size as u32).to_ne_bytes());
    put(HEADER, &in_use.to_ne_bytes());
    put(size, &END_MAGIC.to_ne_bytes());
    new
}

/// Returns from a signal whose frame was written with the layout `from`.
///
/// # Safety
/// `interrupted` must be the context of the handler that is running.
#[inline(never)]
pub unsafe fn return_on_this_processor(interrupted: *mut libc::ucontext_t, from: Layout) -> ! {
    // SAFETY: the old frame is as large as its layout says. The new one outlives this function, since no signal can
    // be taken on this stack before the kernel has read it.
    unsafe {
        let old = (*interrupted).uc_mcontext.fpregs.cast::<u8>();
        let mut new = saved_components(old)
            .map(|_| convert(std::slice::from_raw_parts(old, from.size()), from, Layout::of_this_processor()));
        if let Some(new) = &mut new {
            (*interrupted).uc_mcontext.fpregs = new.0.as_mut_ptr().cast();
        }
        std::arch::asm!("mov rsp, {}", "jmp {}", in(reg) interrupted, sym return_from_signal, options(noreturn))
    }
}

/// What a signal handler returns to.
///
/// # Safety
/// The stack pointer must be at a signal frame that the kernel will accept.
#[unsafe(naked)]
pub unsafe extern "C" fn return_from_signal() -> ! {
    std::arch::naked_asm!("mov rax, {}", "syscall", const libc::SYS_rt_sigreturn)
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTEL: Layout = Layout([(576, 256), (1088, 64), (1152, 512), (1664, 1024)]);
    const AMD: Layout = Layout([(576, 256), (832, 64), (896, 512), (1408, 1024)]);
    const WITHOUT_AVX512: Layout = Layout([(576, 256), (0, 0), (0, 0), (0, 0)]);

    fn frame_of(layout: Layout) -> Vec<u8> {
        let mut frame = vec![0; layout.size()];
        frame[HEADER..][..8].copy_from_slice(&0x2e7u64.to_ne_bytes());
        layout.0.iter().zip(1..).for_each(|(&(offset, length), fill)| frame[offset..][..length].fill(fill));
        frame
    }

    #[test]
    fn each_component_moves_to_the_other_vendors_offset() {
        for (from, to) in [(INTEL, AMD), (AMD, INTEL), (INTEL, WITHOUT_AVX512)] {
            let new = convert(&frame_of(from), from, to).0;
            assert_eq!(new[FIXED_PART..to.size()], frame_of(to)[FIXED_PART..]);
            assert_eq!(word(&new, to.size()), END_MAGIC.to_ne_bytes());
        }
    }

    #[test]
    fn the_header_claims_no_component_that_the_processor_lacks() {
        assert_eq!(word(&convert(&frame_of(INTEL), INTEL, WITHOUT_AVX512).0, HEADER), 0b111u64.to_ne_bytes());
    }
}
