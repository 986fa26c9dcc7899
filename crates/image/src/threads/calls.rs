//! Which system call a signal has made fail.
//!
//! The signal says so, and for certain if its thread could be [traced](super::brief_trace). Otherwise its sender has looked just
//! before. For a thread that has lain down since, the number is sought in the code, or else taken from its last wait, if all
//! registers are as then.

use std::cell::Cell;
use std::ffi::{CStr, c_int, c_void};
use std::ops::Range;
use std::sync::OnceLock;

use holdfast_image_format::stop_signal::Sighting;
use libc::{REG_R8, REG_R9, REG_R10, REG_R12, REG_RBP, REG_RDI, REG_RDX, REG_RIP, REG_RSI, REG_RSP};

use crate::procfs::{self, NumberedPath};

pub type Registers = [i64; 23];

/// Some are empty.
type Segments = [Range<u64>; 16];

pub const SYSCALL: [u8; 2] = [0x0f, 0x05];

/// The code of glibc and of this library.
static KNOWN_CODE: OnceLock<Segments> = OnceLock::new();

thread_local! {
    /// The last call that was found. Once resumed, it goes by the name of `restart_syscall`.
    static LAST: Cell<Sighting> = const { Cell::new(Sighting::NONE) };
}

pub fn look_at(tid: i32) -> Sighting {
    look_in(NumberedPath::of_thread(tid, "syscall"))
}

/// A thread that mostly sleeps is seldom awake for several looks in its `file`.
pub fn look_in(file: NumberedPath) -> Sighting {
    let look = |_| Sighting::parse(procfs::read(file.get(), &mut [0; 256]).ok()?);
    (0..4).find_map(look).map_or(Sighting::NONE, |(seen, _)| seen)
}

/// What tells one call from another, in a [`Sighting`].
pub fn words(registers: &Registers) -> [i64; 8] {
    [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9, REG_RSP, REG_RIP].map(|it| registers[it as usize])
}

/// The number of the call that the calling thread has just left.
///
/// # Safety
/// The registers must be those with which it did.
pub unsafe fn number(seen: Sighting, registers: &Registers) -> Option<i64> {
    let words = words(registers);
    let last = LAST.get().number_if_same(words);
    // SAFETY: the caller's promise.
    let in_code = || unsafe { number_in_code(registers) };
    let number = match seen.number_if_same(words) {
        restart @ Some(libc::SYS_restart_syscall) => {
            let nameless = restart.filter(|_| is_programs_code(registers[REG_RIP as usize]));
            last.or_else(in_code).or(nameless)?
        }
        seen => seen.or_else(in_code).or(last)?,
    };
    LAST.set(Sighting::new(number as i32, words));
    Some(number)
}

/// # Safety
/// As for [`number`].
unsafe fn number_in_code(registers: &Registers) -> Option<i64> {
    let register = |name: i32| registers[name as usize];
    // SAFETY: this is code that the thread has just run.
    let code = unsafe { (register(REG_RIP) as *const [u8; 11]).sub(1).read_unaligned() };
    // SAFETY: it is given only a slot that the thread has just used.
    let slot =
        |base: i32, offset: u8| unsafe { ((register(base) + i64::from(offset as i8)) as *const i64).read_unaligned() };
    Some(match code.strip_suffix(&SYSCALL)? {
        // `mov eax, number`, perhaps with one `mov edi, [rsp + offset]` after it.
        [.., 0xb8, low, high, 0, 0] | [0xb8, low, high, 0, 0, 0x8b, 0x7c, 0x24, _] => {
            u16::from_le_bytes([*low, *high]).into()
        }
        // `mov rax, [rsp + offset]`, or the same with a frame pointer.
        [.., 0x48, 0x8b, 0x44, 0x24, offset] => slot(REG_RSP, *offset),
        [.., 0x48, 0x8b, 0x45, offset] => slot(REG_RBP, *offset),
        // `mov [rsp + 8], r11` in the stub for cancellable calls, where `holdfast_intercept` has put the number in r11.
        [.., 0x4c, 0x89, 0x5c, 0x24, 8] => slot(REG_RSP, 8),
        // `mov rax, r12`, where that makes a call for the program.
        [.., 0x4c, 0x89, 0xe0] => register(REG_R12),
        _ => return None,
    })
}

/// Prepares [`is_programs_code`]. The first call takes the loader's lock.
pub fn find_known_code() {
    /// # Safety
    /// Only the loader may call it.
    unsafe extern "C" fn visit(object: *mut libc::dl_phdr_info, _: usize, found: *mut c_void) -> c_int {
        // SAFETY: the loader describes an object, and passes on the segments.
        let (base, path, headers, found) = unsafe {
            let libc::dl_phdr_info { dlpi_addr, dlpi_name, dlpi_phdr, dlpi_phnum, .. } = *object;
            let headers = std::slice::from_raw_parts(dlpi_phdr, dlpi_phnum.into());
            (dlpi_addr, CStr::from_ptr(dlpi_name).to_bytes(), headers, &mut *found.cast::<Segments>())
        };
        let name = path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
        let is_glibcs =
            [&b"libc.so."[..], b"libpthread.so.", b"librt.so.", b"ld-linux"].iter().any(|it| name.starts_with(it));
        let segments = headers.iter().filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_X != 0);
        let segments = segments.map(|it| base + it.p_vaddr..base + it.p_vaddr + it.p_memsz);
        let known = segments.filter(|it| is_glibcs || it.contains(&(find_known_code as *const () as u64)));
        found.iter_mut().filter(|it| it.end == 0).zip(known).for_each(|(free, segment)| *free = segment);
        0
    }
    KNOWN_CODE.get_or_init(|| {
        let mut found = Segments::default();
        // SAFETY: `visit` takes those segments.
        unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut found).cast()) };
        found
    });
}

/// Elsewhere a call has its number in the code, or is made again if it is interrupted.
pub fn is_programs_code(address: i64) -> bool {
    KNOWN_CODE.get().is_some_and(|known| !known.iter().any(|code| code.contains(&(address as u64))))
}

/// Whether it lies in this library, which makes the calls of libc's `syscall` for the program.
pub fn is_own_code(address: i64) -> bool {
    let own =
        KNOWN_CODE.get().and_then(|known| known.iter().find(|code| code.contains(&(is_own_code as *const () as u64))));
    own.is_some_and(|code| code.contains(&(address as u64)))
}
