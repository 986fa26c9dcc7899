//! Saving the address space.
//!
//! Programs, libraries and system files are at the same path on every machine, so of those only written pages are
//! saved. Any other file may be missing or changed by the time of a restore, so what is mapped of it is saved whole.
//! That comes back as a mapping of a nameless file, since anonymous memory would turn to zeros on `MADV_DONTNEED`.

use std::ffi::CStr;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};

use holdfast_image_format::addresses::{FILE_WINDOW, PAGE, WINDOW};
use holdfast_image_format::{Backing, Region, Source, SourceKind, Span, identity, syscall};
use rustix::fs::{FileType, Mode, OFlags};
use rustix::io::Errno;
use rustix::mm::{MapFlags, ProtFlags};

use crate::draft::Draft;
use crate::error::{Context, Failure};
use crate::maps::{self, Mapping};
use crate::pages::PageMap;
use crate::procfs;
use crate::sharing::is_segment;

const BOUNCE_BYTES: usize = 256 << 10;
const SYSTEM_FOLDERS: [&[u8]; 3] = [b"/usr/lib/", b"/usr/lib64/", b"/usr/share/"];

/// What of a mapping goes into the image.
#[derive(Clone, Copy, PartialEq)]
enum Contents {
    Nothing,
    /// Written pages, over a file.
    Written,
    /// Written pages, over zeros.
    WrittenUnlessZero,
    /// Every page, over zeros.
    AllUnlessZero,
    All,
}

struct Saver<'a, 'b> {
    draft: &'a mut Draft<'b>,
    /// `/proc/self/mem`, which reads protected pages too, and gives an error where a load would give `SIGBUS`.
    own_memory: OwnedFd,
    bounce: &'b mut [u8],
    /// Sources from this index on were met as mappings, and have no contents of their own.
    first_mapped_source: u64,
    stack: Range<u64>,
}

/// Saves all but `excluded` and our own addresses.
pub fn save(draft: &mut Draft, excluded: &[Range<usize>]) -> Result<(), Failure> {
    let scratch = draft.scratch;
    let mut pages = PageMap::open(scratch)?;
    let mappings = maps::parse(maps::read(scratch)?);
    let mut saver = Saver {
        stack: main_stack(mappings.clone()),
        own_memory: procfs::open(c"/proc/self/mem").to("open /proc/self/mem")?,
        bounce: scratch.bytes(BOUNCE_BYTES)?,
        first_mapped_source: draft.sources.len() as u64,
        draft,
    };
    for mapping in mappings {
        for addresses in maps::included(mapping.addresses, excluded) {
            let offset = mapping.offset + (addresses.start - mapping.addresses.start);
            saver.save(Mapping { addresses, offset, ..mapping }, &mut pages)?;
        }
    }
    Ok(())
}

/// Advice or a lock on part of the stack splits its mapping. Only one piece keeps the name, and the lowest must grow.
fn main_stack<'a>(mappings: impl Iterator<Item = Mapping<'a>>) -> Range<u64> {
    let mut pieces = 0..0;
    for mapping in mappings.filter(|mapping| mapping.inode == 0 && matches!(mapping.name, b"" | b"[stack]")) {
        let start = if mapping.addresses.start == pieces.end { pieces.start } else { mapping.addresses.start };
        pieces = start..mapping.addresses.end();
        if mapping.name == b"[stack]" {
            return pieces;
        }
    }
    0..0
}

/// Maps the file behind a private mapping once more, without the pages that the process has written. Needs Linux 5.13.
fn unwritten_view(addresses: Span) -> Option<Span> {
    let (Span { start, length }, aside, view) = (addresses, FILE_WINDOW, FILE_WINDOW + WINDOW / 2);
    let moving = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
    if length > WINDOW / 2 {
        return None;
    }
    // SAFETY: the window is ours. No other thread runs, and this one uses only its stack until the pages are back.
    unsafe {
        syscall!(libc::SYS_mremap, start, length, length, moving | libc::MREMAP_DONTUNMAP, aside).ok()?;
        let viewed = syscall!(libc::SYS_mremap, start, length, length, moving | libc::MREMAP_DONTUNMAP, view);
        syscall!(libc::SYS_mremap, aside, length, length, moving, start).expect("the pages go back where they were");
        viewed.ok().map(|start| Span { start, length })
    }
}

/// Discards `written` pages for a moment, and gives the part of `room`, which is twice as long, that then has the file's
/// bytes. None if they are locked, or could not be put back.
fn read_behind(memory: &OwnedFd, written: Span, room: &mut [u8]) -> Option<Span> {
    let (Span { start, length }, memory, kept) = (written, memory.as_raw_fd(), room.as_mut_ptr() as u64);
    let original = Span { start: kept + length, length };
    assert!(2 * length <= room.len() as u64, "there is room for both");
    // SAFETY: the reads stay within `room`. No other thread runs, and this one uses only its stack until the pages are back.
    unsafe {
        let copy = |call: i64, buffer: u64| matches!(syscall!(call, memory, buffer, length, start), Ok(count) if count == length);
        (copy(libc::SYS_pread64, kept) && copy(libc::SYS_pwrite64, kept)).then_some(())?;
        let is_read = syscall!(libc::SYS_madvise, start, length, libc::MADV_DONTNEED).is_ok()
            && copy(libc::SYS_pread64, original.start);
        assert!(copy(libc::SYS_pwrite64, kept), "the pages go back where they were");
        is_read.then_some(original)
    }
}

fn is_swap_in_use() -> bool {
    // SAFETY: the structure has only integers, and the kernel writes one.
    unsafe {
        let mut machine: libc::sysinfo = std::mem::zeroed();
        syscall!(libc::SYS_sysinfo, &raw mut machine).is_err() || machine.freeswap != machine.totalswap
    }
}

impl Saver<'_, '_> {
    fn save(&mut self, mapping: Mapping, pages: &mut PageMap) -> Result<(), Failure> {
        let (backing, source, contents) = self.classify(mapping, pages)?;
        let readable = mapping.protection & libc::PROT_READ as u64 != 0;
        let keep_zeros = contents == Contents::Written;
        let region = |addresses: Span, protection| {
            let is_of_file = matches!(backing, Backing::Private | Backing::Shared);
            let offset = if is_of_file { mapping.offset + (addresses.start - mapping.addresses.start) } else { 0 };
            Region { addresses, protection, backing, source, offset, runs: Span::default() }
        };
        let mut rest = mapping.addresses;
        match contents {
            Contents::Nothing => {}
            // SAFETY: this is only the vDSO, which is readable.
            Contents::All => unsafe { self.draft.save(mapping.addresses.start, mapping.addresses) }?,
            Contents::AllUnlessZero => {
                // With no descriptor, all that the process can still reach of the file is what it has mapped.
                let length = match mapping.name {
                    name if name == b"/dev/zero (deleted)" || name.starts_with(b"[anon_shmem:") => {
                        self.save_touched(mapping.addresses)?
                    }
                    _ => self.save_gently(mapping.addresses.start, mapping.addresses, keep_zeros, true)?,
                };
                let size = &mut self.draft.sources[source as usize].size;
                *size = (*size).max(mapping.offset + length);
            }
            _ if !readable => pages.each_written(mapping.addresses, &mut |run| {
                self.save_gently(run.start, run, keep_zeros, false).map(drop)
            })?,
            _ => pages.each_used(mapping.addresses, &mut |mut run, is_swapped| {
                while is_swapped && let Some(guard) = self.first_guard(run) {
                    // SAFETY: these pages have just been read.
                    unsafe { save_pages(self.draft, run.start, Span::between(run.start, guard.start), keep_zeros) }?;
                    self.add_region(region(Span::between(rest.start, guard.start), mapping.protection))?;
                    // So it guards under any kernel.
                    self.add_region(region(guard, libc::PROT_NONE as u64))?;
                    (run, rest) = (Span::between(guard.end(), run.end()), Span::between(guard.end(), rest.end()));
                }
                // SAFETY: the pages are readable, and have been written so they are not beyond the end of a file.
                unsafe { save_pages(self.draft, run.start, run, keep_zeros) }
            })?,
        }
        self.add_region(region(rest, mapping.protection))
    }

    fn add_region(&mut self, region: Region) -> Result<(), Failure> {
        if region.addresses.length == 0 { Ok(()) } else { self.draft.add_region(region) }
    }

    /// The first region of `MADV_GUARD_INSTALL` among readable pages. Before Linux 6.15, only a read tells it from swap.
    fn first_guard(&self, swapped: Span) -> Option<Span> {
        let is_guard = |page| crate::marked::pread(&self.own_memory, &mut [0], page) == Err(Errno::IO);
        let mut pages = (swapped.start..swapped.end()).step_by(PAGE as usize);
        let start = pages.find(|&page| is_guard(page))?;
        Some(Span::between(start, pages.find(|&page| !is_guard(page)).unwrap_or(swapped.end())))
    }

    fn classify(&mut self, mapping: Mapping, pages: &mut PageMap) -> Result<(Backing, u64, Contents), Failure> {
        let name = mapping.name;
        let refuse = |what| Err(Failure::Mapping { address: mapping.addresses.start, what });
        let is_nameless = name.ends_with(b" (deleted)") || name.starts_with(b"[anon_shmem:");
        let is_writable = mapping.protection & libc::PROT_WRITE as u64 != 0;
        if name == b"[vdso]" {
            Ok((Backing::Kernel, 0, Contents::All))
        } else if name.starts_with(b"[vvar") {
            Ok((Backing::Kernel, 0, Contents::Nothing))
        } else if name == b"[uprobes]" {
            refuse("a tracer's probes")
        } else if self.stack.contains(&mapping.addresses.start)
            || crate::stack::MAIN.contains(&(mapping.addresses.start as usize))
            || crate::advice::grows_down(mapping.addresses.start)
        {
            Ok((Backing::Stack, 0, Contents::WrittenUnlessZero))
        } else if !mapping.shared && (mapping.inode == 0 || name == b"/dev/zero") {
            Ok((Backing::Anonymous, 0, Contents::WrittenUnlessZero))
        } else if name.starts_with(b"/SYSV") {
            refuse("System V shared memory")
        } else if mapping.shared && crate::sharing::is_constant((mapping.device, mapping.inode)) {
            self.shared_nameless(mapping)
        } else if mapping.shared && is_segment(name) && (is_nameless || !is_writable) {
            refuse("POSIX shared memory")
        } else if mapping.shared
            && (is_nameless || !is_writable && name.starts_with(b"/dev/shm/"))
            && crate::sharing::is_shared((mapping.device, mapping.inode))
        {
            refuse("memory that another process may share")
        } else if is_nameless && name != b"/[aio] (deleted)" {
            if mapping.shared { self.shared_nameless(mapping) } else { self.copy(mapping, pages) }
        } else if !name.starts_with(b"/") || is_nameless {
            refuse("a mapping of a kernel object")
        } else if mapping.shared && is_writable {
            refuse("a writable shared mapping of a file")
        } else {
            Ok(match self.installed(mapping)? {
                Some(source) if mapping.shared => (Backing::Shared, source, Contents::Nothing),
                Some(source) => (Backing::Private, source, Contents::Written),
                None => self.copy(mapping, pages)?,
            })
        }
    }

    /// Saves what is mapped of a file as a source that serves this mapping alone.
    fn copy(&mut self, mapping: Mapping, pages: &mut PageMap) -> Result<(Backing, u64, Contents), Failure> {
        const NO_INODE: u64 = 0;
        let mut is_written = false;
        if !mapping.shared {
            pages.each_written(mapping.addresses, &mut |_| {
                is_written = true;
                Ok(())
            })?;
        }
        let view = is_written.then(|| unwritten_view(mapping.addresses)).flatten();
        let saved = match view {
            None if is_written => self.save_behind_written(mapping, pages),
            view => self.save_gently(mapping.offset, view.unwrap_or(mapping.addresses), false, true),
        };
        if let Some(view) = view {
            // SAFETY: the view is ours, and no longer used.
            unsafe { syscall!(libc::SYS_munmap, view.start, view.length) }.to("read a mapped file")?;
        }
        let size = mapping.offset + saved?;
        let source = Source { kind: SourceKind::Nameless, mode: 0o600, size, ..Source::default() };
        let contents = if is_written { Contents::Written } else { Contents::Nothing };
        Ok((Backing::Private, self.draft.add_source(NO_INODE, mapping.name, source)?, contents))
    }

    /// Saves the file behind a private mapping of which there is no [`unwritten_view`]. Gives its length.
    fn save_behind_written(&mut self, mapping: Mapping, pages: &mut PageMap) -> Result<u64, Failure> {
        const STEP: u64 = BOUNCE_BYTES as u64 / 2;
        let memory = crate::open(c"/proc/self/mem", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).ok();
        let (start, mut done) = (mapping.addresses.start, mapping.addresses.start);
        let in_file = |address: u64| mapping.offset + (address - start);
        pages.each_written(mapping.addresses, &mut |run| {
            self.save_gently(in_file(done), Span::between(done, run.start), false, true)?;
            done = run.end();
            (run.start..done).step_by(STEP as usize).try_for_each(|address| {
                let written = Span::between(address, done.min(address + STEP));
                match memory.as_ref().and_then(|memory| read_behind(memory, written, self.bounce)) {
                    // SAFETY: the bounce buffer is readable.
                    Some(original) => unsafe { save_pages(self.draft, in_file(address), original, false) },
                    None => self.save_gently(in_file(address), written, false, true).map(drop),
                }
            })
        })?;
        Ok(done - start + self.save_gently(in_file(done), Span::between(done, mapping.addresses.end()), false, true)?)
    }

    /// For anonymous shared memory, of which a read would allocate each page. Gives its length.
    fn save_touched(&mut self, addresses: Span) -> Result<u64, Failure> {
        const PAGES: u64 = 4096;
        for mut start in (addresses.start..addresses.end()).step_by((PAGES * PAGE) as usize) {
            let (mut resident, length) = ([1_u8; PAGES as usize], (addresses.end() - start).min(PAGES * PAGE));
            // SAFETY: the kernel writes a byte for each page.
            let _ = unsafe { syscall!(libc::SYS_mincore, start, length, resident.as_mut_ptr()) };
            // A page that is swapped out looks untouched.
            is_swap_in_use().then(|| resident.fill(1));
            for alike in resident[..(length / PAGE) as usize].chunk_by(|a, b| a & 1 == b & 1) {
                let pages = Span { start, length: alike.len() as u64 * PAGE };
                if alike[0] & 1 == 1 {
                    self.save_gently(start, pages, false, true)?;
                }
                start = pages.end();
            }
        }
        Ok(addresses.length)
    }

    fn shared_nameless(&mut self, mapping: Mapping) -> Result<(Backing, u64, Contents), Failure> {
        let index = match self.draft.find_source(SourceKind::Nameless, mapping.inode, mapping.name) {
            Some(open) if open < self.first_mapped_source => return Ok((Backing::Shared, open, Contents::Nothing)),
            Some(mapped) => mapped,
            None => {
                let source = Source { kind: SourceKind::Nameless, mode: 0o600, ..Source::default() };
                self.draft.add_source(mapping.inode, mapping.name, source)?
            }
        };
        Ok((Backing::Shared, index, Contents::AllUnlessZero))
    }

    /// The source for a mapped file, if it is one that every machine should have.
    fn installed(&mut self, mapping: Mapping) -> Result<Option<u64>, Failure> {
        if let Some(known) = self.draft.find_source(SourceKind::Installed, mapping.inode, mapping.name) {
            return Ok(Some(known));
        }
        self.bounce[..mapping.name.len()].copy_from_slice(mapping.name);
        self.bounce[mapping.name.len()] = 0;
        let path = CStr::from_bytes_until_nul(self.bounce).expect("a zero has just been written");
        let Ok(status) = crate::marked::stat(path) else { return Ok(None) };
        if FileType::from_raw_mode(status.st_mode) != FileType::RegularFile {
            return Err(Failure::Mapping { address: mapping.addresses.start, what: "a mapping of a device" });
        }
        let size = status.st_size as u64;
        let Ok(file) = procfs::open(path) else { return Ok(None) };
        if status.st_ino != mapping.inode || !(1..WINDOW).contains(&size) {
            return Ok(None);
        }
        let flags = MapFlags::PRIVATE | MapFlags::FIXED;
        // SAFETY: the window is ours, and the slice is not used after it is unmapped.
        let identity = unsafe {
            let window = rustix::mm::mmap(FILE_WINDOW as _, size as usize, ProtFlags::READ, flags, &file, 0)
                .to("read a mapped file")?;
            let contents = std::slice::from_raw_parts(window.cast::<u8>(), size as usize);
            let is_system_file = SYSTEM_FOLDERS.iter().any(|folder| mapping.name.starts_with(folder));
            let identity = (is_system_file || contents.starts_with(b"\x7fELF")).then(|| identity(contents));
            rustix::mm::munmap(window, size as usize).to("read a mapped file")?;
            identity
        };
        let source = |identity| Source { kind: SourceKind::Installed, size, identity, ..Source::default() };
        identity.map(|identity| self.draft.add_source(mapping.inode, mapping.name, source(identity))).transpose()
    }

    /// Saves, as the contents from `to` on, pages that a plain load might fault on.
    /// Those beyond the end of a file have no contents to lose. Gives the length of the others.
    fn save_gently(&mut self, to: u64, addresses: Span, keep_zeros: bool, file_may_end: bool) -> Result<u64, Failure> {
        let mut position = addresses.start;
        while position < addresses.end() {
            let wanted = BOUNCE_BYTES.min((addresses.end() - position) as usize);
            let length = match crate::marked::pread(&self.own_memory, &mut self.bounce[..wanted], position) {
                Err(Errno::IO) if file_may_end => break,
                read => read.to("read protected memory")? as u64,
            };
            let pages = Span { start: self.bounce.as_ptr() as u64, length };
            // SAFETY: the bounce buffer is readable.
            unsafe { save_pages(self.draft, to + (position - addresses.start), pages, keep_zeros) }?;
            position += length;
        }
        Ok(position - addresses.start)
    }
}

/// # Safety
/// The pages must be readable.
unsafe fn save_pages(draft: &mut Draft, position: u64, pages: Span, keep_zeros: bool) -> Result<(), Failure> {
    // SAFETY: the caller's promise.
    let mut save = |start: u64, end| unsafe { draft.save(position + (start - pages.start), Span::between(start, end)) };
    let mut unsaved = pages.start;
    for page in (pages.start..pages.end()).step_by(PAGE as usize) {
        // SAFETY: the caller's promise.
        if !keep_zeros && unsafe { is_zero(page) } {
            save(unsaved, page)?;
            unsaved = page + PAGE;
        }
    }
    save(unsaved, pages.end())
}

/// A page in use nearly always shows it in its first cache line, so this costs little more than that line.
///
/// # Safety
/// The page must be readable.
unsafe fn is_zero(page: u64) -> bool {
    // SAFETY: the caller's promise. Lines are read by value, since the page may be this very stack.
    let line = |index| unsafe { (page as *const [u64; 8]).add(index).read() };
    (0..PAGE as usize / 64).all(|index| line(index).iter().fold(0, |bits, word| bits | word) == 0)
}
