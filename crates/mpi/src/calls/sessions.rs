//! Sessions, and their two process sets.

use std::rc::Rc;

use holdfast_mpi_bindings::call;

use super::arguments::{Array, Count, Nullable, Out, Text};
use super::environment;
use crate::communicator::Communicator;
use crate::errhandler::Errhandler;
use crate::error::{Result, error};
use crate::group::{self, Members};
use crate::info::{self, Hints, Info};
use crate::session::Session;
use crate::{abi, handles};

const THREAD_LEVEL: &[u8] = b"thread_level";
const THREAD_LEVELS: [&str; 4] =
    ["MPI_THREAD_SINGLE", "MPI_THREAD_FUNNELED", "MPI_THREAD_SERIALIZED", "MPI_THREAD_MULTIPLE"];
const PROCESS_SETS: [(&str, i32); 2] = [("mpi://WORLD", abi::COMM_WORLD), ("mpi://SELF", abi::COMM_SELF)];

/// The handler is looked up late, since the predefined ones exist only once the library is open.
#[call(Session_init, anytime)]
fn init(info: Nullable<Info>, errhandler: i32, session: Out<i32>) -> Result {
    let is_asked =
        |level: &&str| info.0.as_ref().is_some_and(|it| it.hints.borrow().get(THREAD_LEVEL) == Some(level.as_bytes()));
    let thread_level = THREAD_LEVELS.iter().position(is_asked).unwrap_or(abi::THREAD_MULTIPLE as usize);
    environment::open(thread_level as i32);
    // Threads may have been allowed only now.
    let _call = holdfast_rank::Call::ordered();
    let errhandler = handles::find::<Errhandler>(errhandler).and_then(Errhandler::suiting::<Session>);
    let errhandler = errhandler.inspect_err(|_| environment::close())?.into();
    session.set(handles::give(&handles::create(|handle| Session { handle, thread_level, errhandler })))
}

#[call(Session_finalize)]
fn finalize(session: Out<i32>) -> Result {
    session.free::<Session>(|_| Ok(())).map(|()| environment::close())
}

fn publish(key: &[u8], value: &str, info: Out<i32>) -> Result {
    info.set(info::publish(Hints(vec![(key.into(), value.into())])))
}

#[call(Session_get_info)]
fn get_info(session: Rc<Session>, info: Out<i32>) -> Result {
    publish(THREAD_LEVEL, THREAD_LEVELS[session.thread_level], info)
}

#[call(Session_get_num_psets)]
fn get_num_psets(_session: Rc<Session>, _info: Nullable<Info>, count: Out<i32>) -> Result {
    count.set(PROCESS_SETS.len() as i32)
}

#[call(Session_get_nth_pset)]
fn get_nth_pset(_session: Rc<Session>, _info: Nullable<Info>, index: i32, room: Out<i32>, name: Array<u8>) -> Result {
    let (text, _) = PROCESS_SETS.get(index as usize).ok_or_else(|| error!(Arg, "there is no process set {index}"))?;
    name.write_text(room.get().length()?, text.as_bytes())?;
    room.set(text.len() as i32 + 1)
}

fn members(name: &Text) -> Result<Members> {
    let name = name.bytes()?;
    let set = PROCESS_SETS.iter().find(|set| set.0.as_bytes().eq_ignore_ascii_case(name));
    let (_, comm) = set.ok_or_else(|| error!(Arg, "there is no process set {}", name.escape_ascii()))?;
    Ok(handles::find::<Communicator>(*comm)?.local.clone())
}

#[call(Session_get_pset_info)]
fn get_pset_info(_session: Rc<Session>, name: Text, info: Out<i32>) -> Result {
    publish(b"mpi_size", &members(&name)?.size().to_string(), info)
}

#[call(Group_from_session_pset)]
fn group_from_pset(_session: Rc<Session>, name: Text, group: Out<i32>) -> Result {
    group.set(group::publish(members(&name)?))
}
