//! Moves each site to a trampoline within a jump's reach of its object.

use iced_x86::{
    BlockEncoder, BlockEncoderOptions, Code, IcedError, Instruction, InstructionBlock, MemoryOperand, Mnemonic,
    Register,
};
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect, munmap};
use std::ops::Range;

use super::sites::{JUMP_BYTES, Site, reads_counter};
use crate::loaded::Object;
use crate::redirect;

/// The room for one site. It begins with two addresses: of our function, and of the site's end.
const SLOT: usize = 144;
const ADDRESSES: usize = 16;
/// A function may keep its data in so many bytes below the stack pointer.
const RED_ZONE: i64 = 128;
/// Free addresses are sought in so many steps of this size, on either side of the object.
const STEPS: usize = 1024;
const STEP: usize = 1 << 20;

/// Those of one object, which must be unloaded before this is dropped.
pub(super) struct Trampolines(Range<usize>);

impl Trampolines {
    /// A site that cannot be moved goes on reading the machine's counter.
    pub fn install(object: &Object, sites: &[Site]) -> Option<Trampolines> {
        sites.first()?;
        holdfast_rank::unnoticed::note_processor();
        let all = Trampolines::map_near(object.span(), sites.len() * SLOT)?;
        let slots = sites.iter().zip(all.0.clone().step_by(SLOT));
        let jumps = Vec::from_iter(slots.filter_map(|(site, slot)| {
            let bytes = assemble(site, slot as u64).ok().filter(|bytes| bytes.len() <= SLOT)?;
            // SAFETY: the slot is within the new mapping.
            unsafe { (slot as *mut u8).copy_from(bytes.as_ptr(), bytes.len()) };
            let from = site[0].ip() as usize;
            let [a, b, c, d] =
                i32::try_from((slot + ADDRESSES) as i64 - (from + JUMP_BYTES) as i64).ok()?.to_le_bytes();
            Some((from, [0xe9, a, b, c, d]))
        }));
        // SAFETY: the mapping is ours. Each jump lies within a site, whose code has yet to run, and leads to its equivalent.
        unsafe {
            mprotect(all.0.start as _, all.0.len(), MprotectFlags::READ | MprotectFlags::EXEC).ok()?;
            for (from, jump) in jumps {
                redirect::change_code(from..from + JUMP_BYTES, || (from as *mut [u8; JUMP_BYTES]).write(jump)).ok();
            }
        }
        Some(all)
    }

    /// Below the object if possible, since the heap grows above a program.
    fn map_near(object: Range<usize>, length: usize) -> Option<Trampolines> {
        let below = (1..=object.start.saturating_sub(length) / STEP).rev().take(STEPS);
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::FIXED_NOREPLACE);
        // SAFETY: the mapping replaces nothing.
        let map = |step: usize| unsafe { mmap_anonymous((step * STEP) as _, length, access, flags) }.ok();
        let start = below.chain((object.end.div_ceil(STEP)..).take(STEPS)).find_map(map)? as usize;
        Some(Trampolines(start..start + length))
    }
}

impl Drop for Trampolines {
    fn drop(&mut self) {
        // SAFETY: no code is left that jumps here.
        unsafe { munmap(self.0.start as _, self.0.len()) }.ok();
    }
}

fn assemble(site: &Site, slot: u64) -> Result<Vec<u8>, IcedError> {
    let [ours, end] = [slot, slot + 8].map(|at| MemoryOperand::with_base_displ(Register::RIP, at as i64));
    let move_stack =
        |by| Instruction::with2(Code::Lea_r64_m, Register::RSP, MemoryOperand::with_base_displ(Register::RSP, by));
    let mut code = Vec::new();
    for mut instruction in site.iter().copied() {
        if reads_counter(&instruction) {
            code.extend([move_stack(-RED_ZONE)?, Instruction::with1(Code::Call_rm64, ours)?, move_stack(RED_ZONE)?]);
            if instruction.mnemonic() == Mnemonic::Rdtscp {
                // The core's number would not replay.
                code.push(Instruction::with2(Code::Mov_r32_imm32, Register::ECX, 0)?);
            }
            continue;
        }
        if instruction.is_call_near() || instruction.is_call_near_indirect() {
            // It returns to the function itself, where an exception finds its handlers.
            code.push(Instruction::with1(Code::Push_rm64, end)?);
            instruction.set_code(if instruction.is_call_near() { Code::Jmp_rel32_64 } else { Code::Jmp_rm64 });
        }
        code.push(instruction);
    }
    code.push(Instruction::with1(Code::Jmp_rm64, end)?);
    let block = InstructionBlock::new(&code, slot + ADDRESSES as u64);
    let addresses =
        [super::in_place_of_rdtsc as *const () as u64, site[site.len() - 1].next_ip()].map(u64::to_le_bytes);
    Ok([addresses.as_flattened(), &BlockEncoder::encode(64, block, BlockEncoderOptions::NONE)?.code_buffer].concat())
}
