//! A rank keeps its first host name, which another machine may not know. So what has been found for that is kept too.

use holdfast_names::{Answer, Database, Entry, Found, Key, Question, encode};
use std::collections::BTreeMap;
use std::ffi::{CStr, CString};
use std::net::IpAddr;
use std::sync::Mutex;

use super::lock;
use crate::identity;

#[derive(Default)]
struct Known {
    /// By their encoded questions.
    answers: BTreeMap<Vec<u8>, Answer>,
    /// Those that the answers have given for the host.
    names: Vec<CString>,
    addresses: Vec<IpAddr>,
}

static KNOWN: Mutex<Known> = Mutex::new(Known { answers: BTreeMap::new(), names: Vec::new(), addresses: Vec::new() });

/// Gives what `ask` does, unless the question is about the rank's own host.
pub(super) fn answer(question: &Question, ask: fn(&Question) -> Answer) -> Answer {
    if !lock(&KNOWN).is_about_host(question) {
        return ask(question);
    }
    if let Some(answer) = lock(&KNOWN).answers.get(&encode(question)) {
        return answer.clone();
    }
    let answer = ask(question);
    if !matches!((question, &answer.found), (Question::One(..) | Question::Addresses(..), Found::Nothing)) {
        lock(&KNOWN).keep(question, &answer);
    }
    answer
}

/// What stands in for a lookup about the rank's first host, if the rank is now on another, and has `found` nothing or that one.
pub(super) fn substitute(question: &Question, found: &Found, ask: fn(&Question) -> Answer) -> Option<Answer> {
    let (told, machine) = (identity::told_host_name()?, rustix::system::uname().nodename().to_owned());
    let known = Some(lock(&KNOWN)).filter(|it| told != machine.to_bytes() && it.is_about_host(question))?;
    let has_found_machine = address_in(question).is_some() && names_host(found, &machine);
    if !(matches!(found, Found::Nothing) || has_found_machine) {
        return None;
    }
    if let Some(address) = address_in(question) {
        let name = known.names.first().cloned().or(CString::new(told).ok())?;
        return Some(Answer {
            found: Found::Entries(vec![Entry::host(&name, vec![address.into()])]),
            ..Answer::default()
        });
    }
    let addresses = Vec::from_iter(known.addresses.iter().flat_map(|it| CString::new(it.to_string())));
    drop(known);
    addresses.into_iter().chain([machine]).find_map(|other| {
        let mut changed = question.clone();
        let name = std::mem::replace(name_in(&mut changed)?, other);
        let mut answer = ask(&changed);
        match &mut answer.found {
            Found::Entries(entries) => entries[0] = Entry::host(&name, entries[0].as_host()?.1.into()),
            Found::Addresses(all) => all.iter_mut().flat_map(|it| &mut it.name).for_each(|it| it.clone_from(&name)),
            _ => return None,
        }
        Some(answer)
    })
}

/// The host id that libc would make of the rank's first name, if the rank is now on another machine, and no file gives one.
pub(super) fn first_hosts_id(ask: fn(&Question) -> Answer) -> Option<Answer> {
    let told = identity::told_host_name().filter(|it| *it != rustix::system::uname().nodename().to_bytes())?;
    holdfast_rank::marked::stat(c"/etc/hostid").err()?;
    let question = Question::One(Database::Hosts, c"gethostbyname_r".into(), vec![Key::Text(CString::new(told).ok())]);
    let Found::Entries(entries) = ask(&question).found else { return None };
    let address = entries.first()?.as_host()?.1.first()?[..].try_into().ok()?;
    Some(Answer { code: i32::from_ne_bytes(address).rotate_left(16).into(), ..Answer::default() })
}

/// With or without its domain.
fn names_host(found: &Found, host: &CStr) -> bool {
    let short = |name: &CStr| name.to_bytes().split(|byte| *byte == b'.').next().map(<[u8]>::to_ascii_lowercase);
    let Found::Entries(entries) = found else { return false };
    entries.iter().filter_map(Entry::as_host).flat_map(|(names, _)| names).any(|name| short(&name) == short(host))
}

fn name_in(question: &mut Question) -> Option<&mut CString> {
    match question {
        Question::Addresses(name, ..) => name.as_mut(),
        Question::One(Database::Hosts, _, keys) => match keys.first_mut()? {
            Key::Text(name) => name.as_mut(),
            _ => None,
        },
        _ => None,
    }
}

fn address_in(question: &Question) -> Option<&[u8]> {
    match question {
        Question::One(Database::Hosts, _, keys) if let Some(Key::Address(address)) = keys.first() => Some(address),
        _ => None,
    }
}

fn parse(address: &[u8]) -> Option<IpAddr> {
    <[u8; 4]>::try_from(address).map(IpAddr::from).or(<[u8; 16]>::try_from(address).map(IpAddr::from)).ok()
}

/// The address in a `struct sockaddr_in` or `sockaddr_in6`.
fn host_of(socket: &[u8]) -> Option<IpAddr> {
    parse(socket.get(if socket.len() == size_of::<libc::sockaddr_in>() { 4..8 } else { 8..24 })?)
}

impl Known {
    fn is_about_host(&self, question: &Question) -> bool {
        let is_own = |name: &CStr| {
            let mut names = self.names.iter().map(|it| it.to_bytes()).chain(identity::told_host_name());
            names.any(|it| it.eq_ignore_ascii_case(name.to_bytes()))
        };
        *question == Question::HostId
            || name_in(&mut question.clone()).is_some_and(|name| is_own(name))
            || address_in(question).and_then(parse).is_some_and(|it| self.addresses.contains(&it))
    }

    fn keep(&mut self, question: &Question, answer: &Answer) {
        match &answer.found {
            Found::Entries(entries) => {
                for (names, addresses) in entries.iter().filter_map(Entry::as_host) {
                    self.names.extend(names);
                    self.addresses.extend(addresses.iter().filter_map(|it| parse(it)));
                }
            }
            Found::Addresses(all) => {
                self.names.extend(all.iter().filter_map(|it| it.name.clone()));
                self.addresses.extend(all.iter().filter_map(|it| host_of(&it.address)));
            }
            _ => {}
        }
        self.addresses.dedup();
        self.answers.insert(encode(question), answer.clone());
    }
}
