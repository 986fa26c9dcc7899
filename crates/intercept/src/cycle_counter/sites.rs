//! Finds the instructions that read the counter, and room for a jump at each.

use iced_x86::{Decoder, DecoderOptions, FlowControl, Instruction, Mnemonic};
use memchr::arch::x86_64::sse2::packedpair::Finder;
use std::collections::BTreeSet;
use std::ops::Range;

use super::functions;
use crate::loaded::Object;

pub(super) const JUMP_BYTES: usize = 5;
const READS: [&[u8]; 2] = [&[0x0f, 0x31], &[0x0f, 0x01, 0xf9]];
/// `shl rdx, 32`, which begins to join the counter's halves.
const JOINING: [u8; 4] = [0x48, 0xc1, 0xe2, 0x20];

/// Instructions in a row, with room for a jump, that are entered only at the first. Some read the counter.
pub(super) type Site = Vec<Instruction>;

pub(super) fn reads_counter(instruction: &Instruction) -> bool {
    matches!(instruction.mnemonic(), Mnemonic::Rdtsc | Mnemonic::Rdtscp)
}

pub(super) fn find(object: &Object) -> Vec<Site> {
    let mut suspects = BTreeSet::new();
    for (segment, read) in object.code().flat_map(|segment| READS.map(|read| (segment.clone(), read))) {
        let code = object.bytes(segment.clone()).unwrap_or_default();
        for offset in occurrences(code, read) {
            let at = segment.start + offset;
            // Assembly may lack unwind tables, but so do constants among the code, which two bytes cannot tell from it.
            let idiom = code[offset + read.len()..].starts_with(&JOINING).then(|| at..at + read.len() + JOINING.len());
            suspects.extend(functions::around(object, at).or(idiom).map(|it| (it.start, it.end)));
        }
    }
    suspects.into_iter().flat_map(|(start, end)| in_function(object, start..end)).collect()
}

/// `memmem` would pick its code by the processor, and a thread may be restored on another in the middle of this.
fn occurrences(code: &[u8], bytes: &[u8]) -> impl Iterator<Item = usize> {
    let finder = Finder::new(bytes).expect("every x86-64 has SSE2");
    let from = move |start: usize| match &code[start..] {
        rest if rest.len() < finder.min_haystack_len() => {
            Some(start + rest.windows(bytes.len()).position(|it| it == bytes)?)
        }
        rest => Some(start + finder.find(rest, bytes)?),
    };
    std::iter::successors(from(0), move |last| from(last + 1))
}

fn decode(object: &Object, code: Range<usize>) -> impl Iterator<Item = Instruction> {
    let (start, bytes) = (code.start as u64, object.bytes(code).unwrap_or_default());
    Decoder::with_ip(64, bytes, start, DecoderOptions::NONE).into_iter().take_while(|it| !it.is_invalid())
}

fn in_function(object: &Object, function: Range<usize>) -> Vec<Site> {
    // Most suspects have the bytes within another instruction.
    if !decode(object, function.clone()).any(|it| reads_counter(&it)) {
        return Vec::new();
    }
    let is_padding = |it: &Instruction| is_filler(it) && functions::around(object, it.ip() as usize).is_none();
    let padding = decode(object, function.end..function.end.next_multiple_of(16)).take_while(is_padding);
    let code = Vec::from_iter(decode(object, function.clone()).chain(padding));
    let targets = targets(object, &function, &code);
    let follows_only = |pair: &[Instruction]| {
        !targets.contains(&(pair[1].ip() as usize))
            && match pair[0].flow_control() {
                FlowControl::Next | FlowControl::ConditionalBranch => pair[1].mnemonic() != Mnemonic::Endbr64,
                _ => pair[1].ip() as usize >= function.end,
            }
    };
    let fits = |site: &[Instruction]| {
        site.iter().map(Instruction::len).sum::<usize>() >= JUMP_BYTES
            && site.iter().all(can_move)
            && site.windows(2).all(follows_only)
    };
    let (mut sites, mut done) = (Vec::<Site>::new(), 0);
    while let Some(read) = (done..code.len()).find(|index| reads_counter(&code[*index])) {
        let firsts = (done..=read).rev().take(JUMP_BYTES);
        let mut choices = firsts.flat_map(|first| (read + 1..=code.len()).take(JUMP_BYTES).map(move |end| first..end));
        let chosen = choices.find(|choice| fits(&code[choice.clone()]));
        done = chosen.as_ref().map_or(read + 1, |chosen| chosen.end);
        sites.extend(chosen.map(|chosen| code[chosen].to_vec()));
    }
    sites
}

fn is_filler(instruction: &Instruction) -> bool {
    matches!(instruction.mnemonic(), Mnemonic::Nop | Mnemonic::Int3)
}

fn can_move(instruction: &Instruction) -> bool {
    match instruction.flow_control() {
        FlowControl::Call => instruction.is_call_near(),
        FlowControl::IndirectCall => {
            instruction.is_call_near_indirect() && instruction.memory_base() != iced_x86::Register::RSP
        }
        FlowControl::Interrupt | FlowControl::XbeginXabortXend | FlowControl::Exception => is_filler(instruction),
        _ => true,
    }
}

/// Every address to which the function may jump, or the parts that the compiler has split off from it. Too many do no harm.
fn targets(object: &Object, function: &Range<usize>, code: &[Instruction]) -> BTreeSet<usize> {
    let jumps = code.iter().filter(|it| !it.is_call_near()).map(|it| it.near_branch_target() as usize);
    let parts = jumps.filter_map(|target| functions::around(object, target)).chain([function.clone()]);
    let parts = BTreeSet::from_iter(parts.map(|part| (part.start, part.end)));
    let mut named = BTreeSet::new();
    for it in parts.iter().flat_map(|&(start, end)| decode(object, start..end)) {
        let immediates = (0..it.op_count()).filter_map(|operand| it.try_immediate(operand).ok());
        named.extend(immediates.chain([it.near_branch_target(), it.memory_displacement64()]).map(|it| it as usize));
    }
    // Any of those may be a jump table, of addresses or of distances from itself.
    let is_code = |target: &usize| object.code().any(|segment| segment.contains(target));
    let mut targets = named.clone();
    for (table, bytes) in named.into_iter().map(|table| (table, object.bytes_from(table))) {
        let distant = |entry: &[u8; 4]| table.wrapping_add_signed(i32::from_le_bytes(*entry) as isize);
        targets.extend(bytes.as_chunks().0.iter().map(distant).take_while(is_code));
        targets.extend(bytes.as_chunks().0.iter().map(|entry| usize::from_le_bytes(*entry)).take_while(is_code));
    }
    // The loader has yet to fill in a new library's tables of addresses.
    targets.extend(object.relocated_addresses().filter(|address| function.contains(address)));
    targets
}
