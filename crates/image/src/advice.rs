//! The flags of mappings, such as those of `madvise` and `mlock`. Each is restored, or changes nothing, or bars a snapshot.
//!
//! They are noted in a table of ours, and so reach a restored process as part of its memory.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use holdfast_image_format::{Span, syscall};
use rustix::io::Errno;

use crate::error::{Context, Failure};
use crate::maps::{self, Mapping};
use crate::procfs;
use crate::scratch::Scratch;

const SYS_MSEAL: i64 = 462;
/// By their names in `smaps`: the call that sets each, and its third argument.
const RESTORED: [(&[u8], i64, i32); 11] = [
    (b"wf", libc::SYS_madvise, libc::MADV_WIPEONFORK),
    (b"dc", libc::SYS_madvise, libc::MADV_DONTFORK),
    (b"dd", libc::SYS_madvise, libc::MADV_DONTDUMP),
    (b"hg", libc::SYS_madvise, libc::MADV_HUGEPAGE),
    (b"nh", libc::SYS_madvise, libc::MADV_NOHUGEPAGE),
    (b"mg", libc::SYS_madvise, libc::MADV_MERGEABLE),
    (b"sr", libc::SYS_madvise, libc::MADV_SEQUENTIAL),
    (b"rr", libc::SYS_madvise, libc::MADV_RANDOM),
    (b"lf", libc::SYS_mlock2, libc::MLOCK_ONFAULT as i32),
    // The pages that were in use are there already.
    (b"lo", libc::SYS_mlock2, libc::MLOCK_ONFAULT as i32),
    (b"sl", SYS_MSEAL, 0),
];
/// The first so many change results. Another machine may refuse the others.
const NEEDED: usize = 2;
/// The restorer sets this one.
const GROWS_DOWN: u64 = 1 << RESTORED.len();
/// These follow from the rights, the file or the pages, or are the kernel's bookkeeping.
const HARMLESS: &[u8] = b"rd wr ex sh mr mw me ms dw de ac nr ht sf sd mm dp gu";

/// The start, length and flags of each mapping that has any.
static KEPT: [[AtomicU64; 3]; 1 << 16] = [const { [const { AtomicU64::new(0) }; _] }; _];
static COUNT: AtomicUsize = AtomicUsize::new(0);

fn kept() -> &'static [[AtomicU64; 3]] {
    &KEPT[..COUNT.load(Relaxed)]
}

/// Before the memory is saved, but for what is `excluded`.
pub fn note(scratch: &Scratch, excluded: &[Range<usize>]) -> Result<(), Failure> {
    COUNT.store(0, Relaxed);
    let mut current = Mapping::default();
    procfs::each_line(c"/proc/self/smaps", scratch.bytes(64 << 10)?, |line| {
        let mut parts = maps::included(current.addresses, excluded);
        if let Some(names) = line.strip_prefix(b"VmFlags:") {
            parts.try_for_each(|part| keep(part, names))?;
        } else if let Some(key) = line.strip_prefix(b"ProtectionKey:") {
            // The kernel itself gives one to code that cannot be read.
            let is_programs = key.trim_ascii() != b"0" && current.protection != libc::PROT_EXEC as u64;
            if is_programs && let Some(part) = parts.next() {
                return Err(Failure::Mapping { address: part.start, what: "memory with a protection key" });
            }
        } else if !line.first().is_some_and(u8::is_ascii_uppercase) {
            let mapping = maps::parse(line).find(|mapping| !mapping.name.starts_with(b"[v")).unwrap_or_default();
            current = Mapping { name: b"", ..mapping };
        }
        Ok(())
    })
}

fn keep(addresses: Span, names: &[u8]) -> Result<(), Failure> {
    let (mut flags, refuse) = (0, |what| Err(Failure::Mapping { address: addresses.start, what }));
    for name in names.split(|&byte| byte == b' ').filter(|name| !name.is_empty()) {
        match name {
            _ if HARMLESS.split(|&byte| byte == b' ').any(|harmless| harmless == name) => {}
            _ if let Some(index) = RESTORED.iter().position(|it| it.0 == name) => flags |= 1 << index,
            b"gd" => flags |= GROWS_DOWN,
            b"pf" | b"io" => return refuse("a mapping of a device"),
            b"um" | b"uw" | b"ui" => return refuse("memory that userfaultfd serves"),
            b"ss" => return refuse("a shadow stack"),
            _ => return refuse("a mapping with an unknown flag"),
        }
    }
    if flags != 0 {
        let entry = KEPT.get(COUNT.load(Relaxed)).ok_or(Errno::NOBUFS).to("list so many mappings")?;
        entry.iter().zip([addresses.start, addresses.length, flags]).for_each(|(to, word)| to.store(word, Relaxed));
        COUNT.fetch_add(1, Relaxed);
    }
    Ok(())
}

/// Whether the mapping that begins there is one of `MAP_GROWSDOWN`.
pub fn grows_down(start: u64) -> bool {
    let found = kept().binary_search_by_key(&start, |[start, ..]| start.load(Relaxed));
    found.is_ok_and(|index| KEPT[index][2].load(Relaxed) & GROWS_DOWN != 0)
}

pub fn restore() -> Result<(), Failure> {
    for [start, length, flags] in kept().iter().map(|entry| entry.each_ref().map(|word| word.load(Relaxed))) {
        for (index, &(_, call, argument)) in RESTORED.iter().enumerate().filter(|(index, _)| flags >> index & 1 == 1) {
            // SAFETY: the mapping had that flag, and none of them changes its contents.
            let result = unsafe { syscall!(call, start, length, argument) };
            if index < NEEDED {
                result.to("keep memory from children")?;
            }
        }
    }
    Ok(())
}
