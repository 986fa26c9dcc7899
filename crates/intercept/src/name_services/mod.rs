//! Lookups of users, groups, hosts and the like. Another process makes each, and its answer is recorded.
//!
//! So a rank never holds a socket or a cache of its machine's name services. `journal/name-services.md` has the reasons.

mod calls;
mod own_name;
mod process;

use holdfast_names::{Answer, Question, decode, encode};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use crate::clocks::{SECOND, real_time_of_day};
use crate::{from_program, random};

/// Among the keys of records. The bits below tell a question, and how often it has been asked.
const FIRST_KEY: u64 = 10 << 60;

/// Where the rank was when this program joined, since an earlier one may have asked the same.
static JOINED_AT: AtomicU64 = AtomicU64::new(0);

/// Takes libc's functions over, in a process that is the rank or may become it.
pub(crate) fn install() -> Result<(), String> {
    if holdfast_rank::under_agent() {
        JOINED_AT.store(holdfast_rank::position().0, Relaxed);
    }
    crate::redirect::redirect(&calls::table())
}

fn lock<T>(state: &Mutex<T>) -> MutexGuard<'_, T> {
    state.lock().expect("a panic aborts")
}

/// It is made of the address of the host's name, so the rank keeps that name from now on.
fn host_id() -> i64 {
    if from_program() {
        crate::identity::host();
    }
    answer(&Question::HostId).code
}

fn answer(question: &Question) -> Answer {
    if from_program() { own_name::answer(question, recorded) } else { look_up(question) }
}

/// The record is found by its question, so any thread may ask, and in any order.
fn recorded(question: &Question) -> Answer {
    static TIMES_ASKED: Mutex<BTreeMap<u64, u64>> = Mutex::new(BTreeMap::new());
    let hash = random::mix(encode(question));
    let times = *lock(&TIMES_ASKED).entry(hash).and_modify(|it| *it += 1).or_default();
    let key = FIRST_KEY + (random::mix((hash, times, JOINED_AT.load(Relaxed))) >> 4);
    let record = holdfast_rank::keyed_outcome(key, || Some(encode(&live(question))));
    record.and_then(|it| decode(&it)).expect("we made it")
}

fn live(question: &Question) -> Answer {
    if *question == Question::HostId
        && let Some(answer) = own_name::first_hosts_id(live)
    {
        return answer;
    }
    let answer = look_up(question);
    own_name::substitute(question, &answer.found, look_up).unwrap_or(answer)
}

/// An answer serves for a second, since an archiver asks for the owner of each file.
fn look_up(question: &Question) -> Answer {
    static RECENT: Mutex<(i64, BTreeMap<Vec<u8>, Answer>)> = Mutex::new((0, BTreeMap::new()));
    let (question, second) = (encode(question), real_time_of_day() / SECOND);
    // A forked child may lack the thread that has the lock.
    if let Ok(mut recent) = RECENT.try_lock() {
        if recent.0 != second {
            *recent = (second, BTreeMap::new());
        }
        if let Some(answer) = recent.1.get(&question) {
            return answer.clone();
        }
    }
    let answer = process::ask(&question).unwrap_or_else(|error| {
        let problem =
            format!("a rank cannot run {} to look up a user, group or host: {error}", holdfast_names::PROGRAM);
        holdfast_rank::abort(1, &format!("{problem}. Check its machine's installation, and its limits on processes"))
    });
    if let Ok(mut recent) = RECENT.try_lock() {
        recent.1.insert(question, answer.clone());
    }
    answer
}
