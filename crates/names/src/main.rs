//! `holdfast-names`: makes one lookup for a rank.

use holdfast_glibc as _;
use holdfast_names::{AddressInfo, Answer, Database, Entry, Found, Key, Question, decode, encode};
use std::ffi::{CStr, CString, c_char, c_int};
use std::io::{self, Read, Write};
use std::os::fd::FromRawFd;
use std::os::unix::net::UnixStream;
use std::ptr::{null, null_mut};

const FIRST_ROOM: usize = 64 << 10;

unsafe extern "C" {
    fn innetgr(group: *const c_char, host: *const c_char, user: *const c_char, domain: *const c_char) -> c_int;
    fn setnetgrent(group: *const c_char) -> c_int;
    fn getnetgrent_r(host: *mut usize, user: *mut usize, domain: *mut usize, room: *mut u8, size: usize) -> c_int;
    fn ether_hostton(name: *const c_char, address: *mut u8) -> c_int;
    fn ether_ntohost(name: *mut u8, address: *const u8) -> c_int;
    fn __h_errno_location() -> *mut c_int;
}

fn main() -> io::Result<()> {
    // SAFETY: nothing else uses the standard input.
    let (mut rank, mut bytes) = (unsafe { UnixStream::from_raw_fd(0) }, Vec::new());
    rank.read_to_end(&mut bytes)?;
    let question = decode(&bytes).ok_or(io::ErrorKind::InvalidData)?;
    // SAFETY: the rank's library names each function with its database and its kinds of keys.
    rank.write_all(&encode(&unsafe { answer(&question) }))
}

fn pointer(text: &Option<CString>) -> *const c_char {
    text.as_deref().map_or(null(), CStr::as_ptr)
}

/// For a call that has just returned this `code`.
fn outcome(code: impl Into<i64>, found: impl FnOnce() -> Found) -> Answer {
    // SAFETY: every thread has both variables.
    let (errno, h_errno) = unsafe { (*libc::__errno_location(), *__h_errno_location()) };
    Answer { code: code.into(), errno, h_errno, found: found() }
}

/// # Safety
/// Each function that the `question` names must be of its database, and take its keys.
unsafe fn answer(question: &Question) -> Answer {
    // SAFETY: the caller says so. No host's name is as long as the room, and an Ethernet address has six bytes.
    unsafe {
        match question {
            Question::One(database, function, keys) => entry(*database, function, keys),
            Question::All(database, function) => {
                let next = || match entry(*database, function, &[]).found {
                    Found::Entries(entries) => Some(entries),
                    _ => None,
                };
                outcome(0, || Found::Entries(std::iter::from_fn(next).flatten().collect()))
            }
            Question::Addresses(host, service, hints) => addresses(host, service, *hints),
            Question::Groups(user, group) => groups(user, *group),
            Question::IsInNetgroup(names) => {
                let [group, host, user, domain] = names.each_ref().map(pointer);
                outcome(innetgr(group, host, user, domain), Found::default)
            }
            Question::Netgroup(group) => outcome(setnetgrent(group.as_ptr()), netgroups_members),
            Question::EthernetAddress(name) => {
                let mut address = vec![0; 6];
                outcome(ether_hostton(name.as_ptr(), address.as_mut_ptr()), || Found::Bytes(address))
            }
            Question::EthernetHost(address) => {
                let mut name = vec![0; FIRST_ROOM];
                let code = ether_ntohost(name.as_mut_ptr(), address.as_ptr());
                outcome(code, || Found::Bytes(CStr::from_ptr(name.as_ptr().cast()).to_bytes_with_nul().into()))
            }
            Question::HostId => outcome(libc::gethostid(), Found::default),
        }
    }
}

/// # Safety
/// The `function` must be of that database, and take these keys.
unsafe fn entry(database: Database, function: &CStr, keys: &[Key]) -> Answer {
    type Lookup = unsafe extern "C" fn(usize, usize, usize, usize, usize, usize, usize, usize) -> c_int;
    let keys = Vec::from_iter(keys.iter().map(|key| match key {
        Key::Number(number) => *number as usize,
        Key::Text(text) => pointer(text) as usize,
        Key::Address(bytes) => bytes.as_ptr() as usize,
    }));
    let mut room = vec![0_u8; FIRST_ROOM];
    loop {
        let (mut words, mut found) = ([0_usize; Database::WORDS_MAX], 0_usize);
        // SAFETY: the caller says so, and a function ignores the arguments that follow its own.
        unsafe {
            let function = std::mem::transmute::<*mut libc::c_void, Lookup>(libc::dlsym(null_mut(), function.as_ptr()));
            let results =
                [words.as_mut_ptr() as usize, room.as_mut_ptr() as usize, room.len(), &raw mut found as usize];
            let all = [&keys[..], &results, &[__h_errno_location() as usize, 0, 0, 0]].concat();
            *libc::__errno_location() = 0;
            match function(all[0], all[1], all[2], all[3], all[4], all[5], all[6], all[7]) {
                libc::ERANGE => room.resize(2 * room.len(), 0),
                code if found == 0 => return outcome(code, Found::default),
                code => return outcome(code, || Found::Entries(vec![Entry::read(database, &words)])),
            }
        }
    }
}

fn addresses(host: &Option<CString>, service: &Option<CString>, hints: Option<[c_int; 4]>) -> Answer {
    const AI_IDN_OR_CANONIDN: c_int = 0xc0;
    // SAFETY: zeros are valid hints, and libc gives a list of valid structures.
    unsafe {
        let hints = hints.map(|[ai_flags, ai_family, ai_socktype, ai_protocol]| libc::addrinfo {
            ai_flags,
            ai_family,
            ai_socktype,
            ai_protocol,
            ..std::mem::zeroed()
        });
        if hints.is_some_and(|it| it.ai_flags & AI_IDN_OR_CANONIDN != 0) {
            libc::setlocale(libc::LC_CTYPE, c"".as_ptr());
        }
        let (mut first, hints) = (null_mut(), hints.as_ref().map_or(null(), std::ptr::from_ref));
        let code = libc::getaddrinfo(pointer(host), pointer(service), hints, &raw mut first);
        let all = std::iter::successors(first.as_ref(), |it| it.ai_next.as_ref()).map(|it| AddressInfo {
            kind: [it.ai_flags, it.ai_family, it.ai_socktype, it.ai_protocol],
            address: std::slice::from_raw_parts(it.ai_addr.cast(), it.ai_addrlen as usize).into(),
            name: it.ai_canonname.as_ref().map(|name| CStr::from_ptr(name).into()),
        });
        outcome(code, || if code == 0 { Found::Addresses(all.collect()) } else { Found::Nothing })
    }
}

fn groups(user: &CStr, group: u32) -> Answer {
    let mut count = 64;
    loop {
        let mut ids = vec![0; count as usize];
        // SAFETY: the list has room for so many.
        let code = unsafe { libc::getgrouplist(user.as_ptr(), group, ids.as_mut_ptr(), &raw mut count) };
        if code >= 0 || count as usize <= ids.len() {
            return outcome(code, || Found::Groups(ids[..code.max(0) as usize].into()));
        }
    }
}

fn netgroups_members() -> Found {
    let mut room = vec![0; FIRST_ROOM];
    let next = || {
        let [mut host, mut user, mut domain] = [0; 3];
        // SAFETY: libc points each of the three to a text in the room, or leaves it null.
        unsafe {
            let code = getnetgrent_r(&raw mut host, &raw mut user, &raw mut domain, room.as_mut_ptr(), room.len());
            (code == 1).then(|| Entry::read(Database::Netgroup, &[host, user, domain]))
        }
    };
    Found::Entries(std::iter::from_fn(next).collect())
}
