//! libc's functions that reach a name service. They are redirected, since all others call them: `getpwuid`, `getlogin`,
//! `getnameinfo`, `glob` and the like.

use holdfast_names::{AddressInfo, Answer, Database, Entry, Found, Key, Question};
use holdfast_rank::entry_point;
use libc::{c_char, c_int};
use std::collections::{BTreeMap, VecDeque};
use std::ffi::{CStr, CString};
use std::sync::Mutex;

use super::{answer, host_id, lock};
use crate::redirect::Table;

/// The `h_errno` that leaves the cause to `errno`.
const NETDB_INTERNAL: c_int = -1;

/// What each enumeration that is under way has yet to give.
static RESTS: Mutex<BTreeMap<Database, VecDeque<Entry>>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy)]
enum Parameter {
    Number,
    Text,
    /// Its length is the next.
    Address,
}

/// Each database has functions that find one entry by their keys, one that gives the next, and two that begin again.
macro_rules! databases {
    ($($database:ident: $($find:literal($($key:ident),+)),+; $next:literal, $set:literal, $end:literal;)*) => {
        vec![$(
            $((&[$find][..], entry_point!(|a: usize, b: usize, c: usize, d: usize, e: usize, f: usize, g: usize, h: usize| {
                // SAFETY: the caller keeps the contract of the function that this replaces.
                unsafe { find(Database::$database, $find, &[$(Parameter::$key),+], &[a, b, c, d, e, f, g, h]) }
            })),)+
            (&[$next][..], entry_point!(|a: usize, b: usize, c: usize, d: usize, e: usize| {
                // SAFETY: likewise.
                unsafe { next(Database::$database, $next, &[a, b, c, d, e]) }
            })),
            (&[$set, $end][..], entry_point!(|_none: usize| rewind(Database::$database))),
        )*]
    };
}

#[rustfmt::skip]
pub(super) fn table() -> Table {
    let databases = databases! {
        Aliases: c"getaliasbyname_r"(Text); c"getaliasent_r", c"setaliasent", c"endaliasent";
        Group: c"getgrnam_r"(Text), c"getgrgid_r"(Number); c"getgrent_r", c"setgrent", c"endgrent";
        Gshadow: c"getsgnam_r"(Text); c"getsgent_r", c"setsgent", c"endsgent";
        Hosts: c"gethostbyname_r"(Text), c"gethostbyname2_r"(Text, Number), c"gethostbyaddr_r"(Address, Number, Number);
            c"gethostent_r", c"sethostent", c"endhostent";
        Networks: c"getnetbyname_r"(Text), c"getnetbyaddr_r"(Number, Number); c"getnetent_r", c"setnetent", c"endnetent";
        Passwd: c"getpwnam_r"(Text), c"getpwuid_r"(Number); c"getpwent_r", c"setpwent", c"endpwent";
        Protocols: c"getprotobyname_r"(Text), c"getprotobynumber_r"(Number); c"getprotoent_r", c"setprotoent", c"endprotoent";
        Rpc: c"getrpcbyname_r"(Text), c"getrpcbynumber_r"(Number); c"getrpcent_r", c"setrpcent", c"endrpcent";
        Services: c"getservbyname_r"(Text, Text), c"getservbyport_r"(Number, Text); c"getservent_r", c"setservent", c"endservent";
        Shadow: c"getspnam_r"(Text); c"getspent_r", c"setspent", c"endspent";
    };
    let without_arguments = vec![
        (&[c"endnetgrent"][..], entry_point!(|_none: usize| rewind(Database::Netgroup))),
        (&[c"gethostid"][..], entry_point!(|_none: usize| host_id())),
    ];
    [databases, without_arguments, others()].concat()
}

macro_rules! functions {
    ($($name:literal: |$($argument:ident: $type:ty),+| $body:expr;)*) => {
        // SAFETY: the caller keeps the contract of the function that this replaces.
        vec![$((&[$name][..], entry_point!(|$($argument: $type),+| unsafe { $body }))),*]
    };
}

#[rustfmt::skip]
fn others() -> Table {
    functions! {
        c"getaddrinfo": |host: usize, service: usize, hints: *const [c_int; 4], list: *mut *mut libc::addrinfo| {
            addresses(Question::Addresses(text(host), text(service), hints.as_ref().copied()), list)
        };
        c"getgrouplist": |user: usize, group: u32, into: *mut u32, count: *mut c_int| {
            let (ids, room) = (groups(user, group), count.read().max(0) as usize);
            ids.iter().take(room).enumerate().for_each(|(at, id)| into.add(at).write(*id));
            count.write(ids.len() as c_int);
            if ids.len() > room { -1 } else { ids.len() as c_int }
        };
        c"initgroups": |user: usize, group: u32| {
            let ids = groups(user, group);
            libc::setgroups(ids.len().min(libc::sysconf(libc::_SC_NGROUPS_MAX) as usize), ids.as_ptr())
        };
        c"innetgr": |group: usize, host: usize, user: usize, domain: usize| {
            answer(&Question::IsInNetgroup([group, host, user, domain].map(|it| text(it)))).code
        };
        c"setnetgrent": |group: usize| {
            let Answer { code, found, .. } = answer(&Question::Netgroup(text(group).unwrap_or_default()));
            lock(&RESTS).insert(Database::Netgroup, entries(found).into());
            code
        };
        c"getnetgrent_r": |host: *mut usize, user: *mut usize, domain: *mut usize, start: usize, size: usize| {
            let words = take_next(Database::Netgroup, room(start, size)).inspect_err(|it| set_errno(*it));
            words.iter().flatten().zip([host, user, domain]).for_each(|(word, into)| into.write(*word));
            c_int::from(words.is_ok())
        };
        c"ether_hostton": |name: usize, into: *mut u8| bytes(Question::EthernetAddress(text(name).unwrap_or_default()), into);
        c"ether_ntohost": |into: *mut u8, address: *const [u8; 6]| bytes(Question::EthernetHost(*address), into);
    }
}

fn set_errno(errno: c_int) {
    // SAFETY: every thread has one.
    unsafe { *libc::__errno_location() = errno };
}

/// # Safety
/// The address must be 0, or that of a C string.
unsafe fn text(address: usize) -> Option<CString> {
    // SAFETY: the caller says so.
    (address != 0).then(|| unsafe { CStr::from_ptr(address as *const c_char) }.into())
}

/// # Safety
/// So many bytes must be the caller's to write.
unsafe fn room<'a>(start: usize, size: usize) -> &'a mut [u8] {
    // SAFETY: the caller says so.
    if start == 0 { &mut [] } else { unsafe { std::slice::from_raw_parts_mut(start as *mut u8, size) } }
}

fn entries(found: Found) -> Vec<Entry> {
    if let Found::Entries(entries) = found { entries } else { Vec::new() }
}

/// # Safety
/// The `arguments` must be valid for the `function`, which begins with these `parameters`.
unsafe fn find(database: Database, function: &CStr, parameters: &[Parameter], arguments: &[usize]) -> c_int {
    // SAFETY: the caller says so.
    unsafe {
        let keys = parameters.iter().enumerate().map(|(at, parameter)| match parameter {
            Parameter::Number => Key::Number(arguments[at] as u32),
            Parameter::Text => Key::Text(text(arguments[at])),
            Parameter::Address => Key::Address(room(arguments[at], arguments[at + 1] as u32 as usize).into()),
        });
        let Answer { code, errno, h_errno, found } = answer(&Question::One(database, function.into(), keys.collect()));
        let results = &arguments[parameters.len()..];
        match entries(found).first().map(|entry| entry.lay_out(room(results[1], results[2]))) {
            Some(None) => give(database, results, None, [libc::ERANGE, libc::ERANGE, NETDB_INTERNAL]),
            words => give(database, results, words.flatten(), [code as c_int, errno, h_errno]),
        }
    }
}

/// # Safety
/// The `results` must be valid arguments for the `function`.
unsafe fn next(database: Database, function: &CStr, results: &[usize]) -> c_int {
    const HOST_NOT_FOUND: c_int = 1;
    if !lock(&RESTS).contains_key(&database) {
        let all = entries(answer(&Question::All(database, function.into())).found);
        lock(&RESTS).entry(database).or_insert(all.into());
    }
    // SAFETY: the caller says so.
    unsafe {
        // The end of an enumeration is told from a failure by an `errno` that has not changed.
        let errno = *libc::__errno_location();
        match take_next(database, room(results[1], results[2])) {
            Ok(words) => give(database, results, Some(words), [0, errno, 0]),
            Err(libc::ERANGE) => give(database, results, None, [libc::ERANGE, libc::ERANGE, NETDB_INTERNAL]),
            Err(code) => give(database, results, None, [code, errno, HOST_NOT_FOUND]),
        }
    }
}

/// An entry for which the `room` is too small stays the next.
fn take_next(database: Database, room: &mut [u8]) -> Result<Vec<usize>, c_int> {
    let mut rests = lock(&RESTS);
    let rest = rests.get_mut(&database).ok_or(libc::ENOENT)?;
    let words = rest.front().ok_or(libc::ENOENT)?.lay_out(room).ok_or(libc::ERANGE)?;
    rest.pop_front();
    Ok(words)
}

fn rewind(database: Database) {
    lock(&RESTS).remove(&database);
}

/// Stores an entry's `words`, if it has been found, and gives the `code`.
///
/// # Safety
/// The `results` must be the arguments of a function of that database, from its entry on.
unsafe fn give(
    database: Database,
    results: &[usize],
    words: Option<Vec<usize>>,
    [code, errno, h_errno]: [c_int; 3],
) -> c_int {
    // SAFETY: the caller says so.
    unsafe {
        (results[3] as *mut usize).write(if words.is_some() { results[0] } else { 0 });
        match words {
            Some(words) => (results[0] as *mut usize).copy_from(words.as_ptr(), words.len()),
            None if database.has_h_errno() => (results[4] as *mut c_int).write(h_errno),
            None => {}
        }
    }
    set_errno(errno);
    code
}

/// # Safety
/// `list` must be valid.
unsafe fn addresses(question: Question, list: *mut *mut libc::addrinfo) -> c_int {
    let Answer { code, errno, found, .. } = answer(&question);
    let Found::Addresses(all) = found else {
        set_errno(errno);
        return code as c_int;
    };
    let mut ai_next = std::ptr::null_mut();
    for AddressInfo { kind: [ai_flags, ai_family, ai_socktype, ai_protocol], address, name } in all.into_iter().rev() {
        // SAFETY: each block has room for the address after the structure, which is how `freeaddrinfo` expects it.
        unsafe {
            let block = libc::calloc(1, size_of::<libc::addrinfo>() + address.len()).cast::<libc::addrinfo>();
            let Some(info) = block.as_mut() else {
                libc::freeaddrinfo(ai_next);
                return libc::EAI_MEMORY;
            };
            block.add(1).cast::<u8>().copy_from(address.as_ptr(), address.len());
            (info.ai_flags, info.ai_family, info.ai_socktype, info.ai_protocol) =
                (ai_flags, ai_family, ai_socktype, ai_protocol);
            (info.ai_addr, info.ai_addrlen, info.ai_next) = (block.add(1).cast(), address.len() as u32, ai_next);
            info.ai_canonname = name.map_or(std::ptr::null_mut(), |it| libc::strdup(it.as_ptr()));
            ai_next = block;
        }
    }
    // SAFETY: the caller says so.
    unsafe { list.write(ai_next) };
    0
}

/// # Safety
/// `user` must be a C string.
unsafe fn groups(user: usize, group: u32) -> Vec<u32> {
    // SAFETY: the caller says so.
    let question = Question::Groups(unsafe { text(user) }.unwrap_or_default(), group);
    if let Found::Groups(ids) = answer(&question).found { ids } else { vec![group] }
}

/// # Safety
/// `into` must have room for the answer.
unsafe fn bytes(question: Question, into: *mut u8) -> c_int {
    let Answer { code, found, .. } = answer(&question);
    if let (0, Found::Bytes(bytes)) = (code, found) {
        // SAFETY: the caller says so.
        unsafe { into.copy_from(bytes.as_ptr(), bytes.len()) };
    }
    code as c_int
}
